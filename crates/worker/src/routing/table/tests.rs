use std::collections::BTreeSet;

use metaroute_policy::compile;
use metaroute_protocol::{NetworkReference, Topology};

use super::*;
use crate::{Routing, RoutingInput, RoutingOutput, TableSet};

fn create_sources(extension: &str) -> metaroute_policy::Sources {
    let text = format!(
        "let marks = tags(0..9, rank = none) {{ originate {{2}}  extend keep }}
        policy example = lex(marks, distance(max = 255) {{ originate 0  extend {extension} }})"
    );
    metaroute_policy::Sources::from_text("test.mr", text)
}

fn create_tables() -> Box<TableSet> {
    let network = Network::from_csv("name\na\nb", "router,neighbor\na,b", "prefix,router\n10.0.0.0/8,a\n11.0.0.0/8,b");
    let (network, mut blobs) = (network.unwrap(), BlobStore::default());
    let placement = Placement::compute(&Topology::from(&network), &BTreeSet::from([1, 2].map(ShardId)));
    let active = Some(Configuration {
        version: 1,
        sources: blobs.insert(Blob::encode(&create_sources("add 1"))),
        epoch: 0,
        network: NetworkReference { inventory: blobs.insert(Blob::encode(&network)), event_batches: Vec::new() },
        placement: blobs.insert(Blob::encode(&placement)),
    });
    Box::new(TableSet { active, blobs, ..TableSet::default() })
}

/// Returns two configured workers with one router each. The first has miscompiled its sources to another layout.
fn create_workers(is_recompiled: bool) -> [Routing; 2] {
    let mut workers = [1, 2].map(|id| {
        let mut routing = Routing::new(ShardId(id), 0, Arc::default());
        routing.handle_input(RoutingInput::Configure(create_tables()));
        routing.run_step(Duration::ZERO);
        routing.handle_input(RoutingInput::PeerState(ShardId(3 - id), PeerState::Up { session: 1 }));
        routing
    });
    let mut policy = compile(&create_sources("if route.marks has 2 then add 1 else add 1")).unwrap();
    policy.sources = create_sources("add 1");
    let table = workers[0].active.as_mut().unwrap();
    let model = Model::new(policy.into(), table.network.clone()).unwrap();
    let setup = ShardSetup::new(model.into(), &table.placement.owners[0], ShardId(1), None);
    table.identity.encoding = Some(Encoding { hash: setup.compute_encoding_hash(), is_recompiled });
    table.setup = Some(setup.into());
    workers
}

/// Runs both workers until they are idle, and returns the size of the updates that they have sent.
fn run_workers(workers: &mut [Routing; 2]) -> usize {
    let mut byte_count = 0;
    for _ in 0..10_000 {
        let Some(index) = workers.iter_mut().position(|routing| routing.run_step(Duration::ZERO)) else {
            return byte_count;
        };
        while let Some(output) = workers[index].poll_output() {
            if let RoutingOutput::Message { message, .. } = output {
                byte_count += message.count_update_bytes();
                workers[1 - index].handle_input(RoutingInput::Message(ShardId(index as u32 + 1), message));
            }
        }
    }
    panic!("the workers do not become idle");
}

#[test]
fn workers_with_different_layouts_recompile_and_converge() {
    let mut workers = create_workers(false);
    run_workers(&mut workers);
    for Routing { status, .. } in workers {
        let totals = status.active.unwrap().convergence.unwrap().totals;
        assert_eq!((totals.routed_count, totals.violation_count, status.error), (2, 0, None));
    }
}

#[test]
fn workers_whose_layouts_stay_different_report_it_and_exchange_no_routes() {
    let mut workers = create_workers(true);
    assert_eq!(run_workers(&mut workers), 0);
    for Routing { status, .. } in workers {
        assert!(status.active.unwrap().convergence.is_none());
        assert!(status.error.unwrap().contains("encodes the routes of version 1 differently"));
    }
}

#[test]
fn panic_in_the_prepared_table_leaves_the_active_one() {
    let (mut workers, mut tables) = (create_workers(false), create_tables());
    run_workers(&mut workers);
    let active = tables.active.clone().unwrap();
    let mut placement: Placement = tables.blobs.decode(active.placement).unwrap();
    // The engine panics if a router has no owner.
    placement.owners = vec![vec![ShardId(1)]];
    tables.prepared =
        Some(Configuration { version: 2, placement: tables.blobs.insert(Blob::encode(&placement)), ..active });
    workers[0].handle_input(RoutingInput::Configure(tables));
    run_workers(&mut workers);
    let [Routing { status, .. }, _] = workers;
    assert!(status.error.unwrap().contains("version 2: the computation failed because of a bug"));
    assert!(status.prepared.is_none() && status.active.unwrap().convergence.is_some());
}
