//! The reuse of audits.

use std::collections::BTreeSet;

use metaroute_network::{Event, Network};
use metaroute_policy::Sources;
use metaroute_protocol::{Blob, BlobStore, Configuration, NetworkReference, Placement, Topology};

use super::*;
use crate::{Routing, RoutingInput, TableSet};

/// Only a reused audit has this `routed_count`.
const MARKED_COUNT: u64 = 1000;

fn create_tables(events: &[Event]) -> Box<TableSet> {
    let network = Network::from_csv("name\na\nb", "router,neighbor\na,b", "prefix,router\n10.0.0.0/8,a").unwrap();
    let sources = Sources::from_text("hops.mr", "policy hops = distance(max = 9) { originate 0  extend add 1 }");
    let placement = Placement::compute(&Topology::from(&network), &BTreeSet::from([ShardId(1)]));
    let mut blobs = BlobStore::default();
    let [sources, inventory, batch, placement] =
        [Blob::encode(&sources), Blob::encode(&network), Blob::encode(&events), Blob::encode(&placement)]
            .map(|blob| blobs.insert(blob));
    let network = NetworkReference { inventory, event_batches: vec![batch] };
    let active = Configuration { version: 1, sources, epoch: events.len() as u64, network, placement };
    Box::new(TableSet { active: Some(active), blobs, ..TableSet::default() })
}

/// Returns `routed_count` of an audit at `now`, and then marks the cached audit.
fn run_audit(routing: &mut Routing, now: Duration) -> u64 {
    let request = ReadRequest { query: Query::Audit, min_version: 0, min_epoch: 0, timeout: Duration::MAX };
    let mut routed_count = None;
    for input in [None, Some(RoutingInput::Read(1, request))] {
        input.into_iter().for_each(|input| routing.handle_input(input));
        while routing.run_step(now) {
            while let Some(output) = routing.poll_output() {
                if let RoutingOutput::Read(_, result) = output {
                    routed_count = Some(result.unwrap().report.audit.totals.routed_count);
                }
            }
        }
    }
    routing.reads.cached_audit.as_mut().unwrap().report.audit.totals.routed_count = MARKED_COUNT;
    routed_count.unwrap()
}

#[test]
fn audit_is_reused_only_for_the_same_state_and_for_a_limited_time() {
    let mut routing = Routing::new(ShardId(1), 1, Arc::default());
    routing.handle_input(RoutingInput::Configure(create_tables(&[])));
    assert_eq!(run_audit(&mut routing, Duration::ZERO), 2);
    assert_eq!(run_audit(&mut routing, MAX_AUDIT_AGE / 2), MARKED_COUNT);
    assert_eq!(run_audit(&mut routing, MAX_AUDIT_AGE), 2);

    let events = [Event::LinkDown { router: "a".into(), neighbor: "b".into() }];
    for create_input in [RoutingInput::Configure, RoutingInput::Rebuild] {
        routing.handle_input(create_input(create_tables(&events)));
        assert_eq!(run_audit(&mut routing, MAX_AUDIT_AGE), 1);
    }
}

#[test]
fn read_that_started_before_a_restore_accepts_the_lower_version() {
    let (mut routing, mut tables) = (Routing::new(ShardId(1), 1, Arc::default()), create_tables(&[]));
    let request = ReadRequest { query: Query::Audit, min_version: 2, min_epoch: 5, timeout: Duration::MAX };
    routing.handle_input(RoutingInput::Read(1, request));
    tables.active.as_mut().unwrap().epoch = 6;
    routing.handle_input(RoutingInput::Configure(tables));
    let mut outputs = Vec::new();
    while routing.run_step(Duration::ZERO) {
        outputs.extend(std::iter::from_fn(|| routing.poll_output()));
    }
    assert!(outputs.iter().any(|output| matches!(output, RoutingOutput::Read(1, Ok(_)))));
}
