//! What a change is compared with.

use metaroute_engine::Model;
use metaroute_network::Network;
use metaroute_policy::ir::CompiledPolicy;
use std::sync::Arc;

/// The policy and the network that a change is compared with.
#[derive(Clone)]
pub struct BaseVersion {
    pub policy: Arc<CompiledPolicy>,
    pub network: Network,
}

impl From<&Model> for BaseVersion {
    fn from(model: &Model) -> Self {
        Self { policy: model.compiled_policy().clone(), network: model.network().clone() }
    }
}
