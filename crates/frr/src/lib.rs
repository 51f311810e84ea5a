//! Export of a policy with `external` and `overlay` as configurations for FRR.
//!
//! Unlike the export for BIRD, it is ordinary BGP over OSPF: each component is a real attribute, and the `receive` and `send` of a
//! session are its route maps. So it refuses a policy whose order or rules BGP cannot express.

mod decision;
mod flowchart;
mod inventory;
mod lists;
mod regex;
mod route_map;
mod router;
mod rules;

pub use regex::WELL_KNOWN_COMMUNITIES;

use decision::Decision;
use inventory::Inventory;
use metaroute_network::{Bindings, Network, NetworkError};
use metaroute_policy::{Diagnostic, Diagnostics, Policy, Program, Span};
use rayon::prelude::*;

/// The reason why nothing was exported.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The diagnostics underline the sub-expression that BGP cannot express.
    #[error(transparent)]
    Inexpressible(Diagnostics),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("{0}")]
    UnsupportedNetwork(String),
}

/// The result of [`export_policy`].
pub struct Export {
    /// The file name and the configuration of each internal router.
    pub files: Vec<(String, String)>,
    pub warnings: Vec<String>,
}

type Refusal = Box<Diagnostic>;

fn refuse<T>(span: Span, subject: &str) -> Result<T, Refusal> {
    Err(Diagnostic::error(span, format!("FRR cannot express {subject}")).into())
}

/// What the configurations of all routers share.
struct Context<'a> {
    program: &'a Program,
    network: &'a Network,
    bindings: &'a Bindings,
    decision: Decision,
    inventory: Inventory,
}

/// Returns the configurations with which the internal routers of `network` run `policy`, which the prover must have accepted.
pub fn export_policy(policy: &Policy, network: &Network) -> Result<Export, ExportError> {
    let refuse_policy = |refusal: Refusal| {
        ExportError::Inexpressible(Diagnostics { items: vec![*refusal], sources: policy.sources.clone() })
    };
    let mut decision = Decision::new(policy, network).map_err(refuse_policy)?;
    // No session is closed: the routers count their prefixes themselves.
    let (program, bindings) = (&*policy.program, &network.bind_declarations(&policy.program, None)?);
    decision.collect_preferences(program, bindings);
    let inventory = Inventory::new(network, bindings).map_err(ExportError::UnsupportedNetwork)?;
    let context = Context { program, network, bindings, decision, inventory };
    let render =
        |&router| Ok((format!("{}.conf", network.get_router_name(router)), router::render_router(&context, router)?));
    let results: Vec<Result<_, Refusal>> = context.inventory.internal_routers.par_iter().map(render).collect();
    Ok(Export {
        files: results.into_iter().collect::<Result<_, _>>().map_err(refuse_policy)?,
        warnings: context.inventory.list_warnings(network),
    })
}
