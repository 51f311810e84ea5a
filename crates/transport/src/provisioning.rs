//! Creation of a cluster's configuration and credentials.

use crate::{
    CONFIG_FILE_NAME, ClusterConfig, NodeConfig, NodeId, Settings, allocate_local_nodes, choose_loopback_address,
    config::FORMAT_VERSION, generate_token, hash_token,
};
use anyhow::ensure;
use std::path::{Path, absolute};

/// The number of controllers in a cluster.
pub const CONTROLLER_COUNT: u32 = 3;

/// Writes `cluster.toml` and `credentials/` for a new cluster of `nodes` in `directory`.
pub fn create_cluster(directory: &Path, nodes: Vec<NodeConfig>, settings: Settings) -> anyhow::Result<ClusterConfig> {
    let admin_token = generate_token();
    let config = ClusterConfig {
        format_version: FORMAT_VERSION,
        cluster_id: format!("{:016x}", rand::random::<u64>()),
        admin_token_sha256: hash_token(&admin_token),
        settings,
        nodes,
        path: absolute(directory.join(CONFIG_FILE_NAME))?,
    };
    ensure!(!config.path.exists(), "{} already exists", config.path.display());
    config.validate()?;
    let credentials = config.credentials();
    credentials.create_authority()?;
    config.nodes.iter().try_for_each(|node| credentials.issue_certificate(node))?;
    // Written last, so that an attempt that is interrupted earlier can be repeated.
    credentials.write_admin_token(&admin_token)?;
    config.save()?;
    Ok(config)
}

/// Calls [`create_cluster`] for three controllers and `worker_count` workers on a loopback address of their own.
pub fn create_local_cluster(directory: &Path, worker_count: u32, settings: Settings) -> anyhow::Result<ClusterConfig> {
    let controllers = (1..=CONTROLLER_COUNT).map(NodeId::controller);
    let ids: Vec<_> = controllers.chain((1..=worker_count).map(NodeId::worker)).collect();
    create_cluster(directory, allocate_local_nodes(choose_loopback_address(), &ids, &[])?, settings)
}

/// Issues a certificate for `node` and saves it in `config`, replacing any node with its ID.
pub fn add_node(config: &mut ClusterConfig, node: NodeConfig) -> anyhow::Result<()> {
    config.credentials().issue_certificate(&node)?;
    config.nodes.retain(|other| other.id != node.id);
    config.nodes.push(node);
    config.nodes.sort_by_key(|node| node.id);
    config.save()
}

/// Writes to `output_directory` what a machine that runs `ids` needs: the configuration, the authority's certificate
/// and no keys but those nodes'. With no `ids` it is a client's bundle and holds no secret.
pub fn write_bundle(config: &ClusterConfig, ids: &[NodeId], output_directory: &Path) -> anyhow::Result<()> {
    let mut copy = ClusterConfig { path: absolute(output_directory.join(CONFIG_FILE_NAME))?, ..config.clone() };
    copy.nodes.iter_mut().for_each(|node| node.data_directory = None);
    config.credentials().copy_identities(ids, &copy.credentials())?;
    copy.save()
}
