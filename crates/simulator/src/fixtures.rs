//! Policies and networks that tests share.

use std::sync::Arc;

use metaroute_network::{GeneratorOptions, Network, generate_network};
use metaroute_policy::Policy;
use metaroute_testing::compile_policy;

pub(crate) fn load_policy(name: &str) -> Arc<Policy> {
    let path = format!("{}/../../examples/policies/accepted/{name}.mr", env!("CARGO_MANIFEST_DIR"));
    Arc::new(compile_policy(&std::fs::read_to_string(path).unwrap()))
}

pub(crate) fn create_network(router_count: usize, destination_count: usize) -> Network {
    let options = GeneratorOptions { router_count, region_count: 4, destination_count, demand_count: 0, seed: 1 };
    generate_network(options).unwrap().files.parse().unwrap()
}
