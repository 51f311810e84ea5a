//! The checks of advertisements, against messages that are lost, altered or stale.

use super::message::{UpdateHeader, read_section, write_section};
use super::{
    CheckpointId, InitialState, MissingSessions, OpenGroup, Shard, ShardAudit, ShardPlan, ShardRun, ShardSetup,
};
use super::{ShardId, UpdateError};
use crate::{Model, Selection};
use metaroute_network::{DestinationId, Network, RouterId};
use metaroute_testing::compile_policy;
use std::sync::Arc;

const LAST_PHASE: usize = ShardRun::PHASE_COUNT - 1;

/// A run with one group, in the last phase.
struct TestRun {
    run: ShardRun,
    group: OpenGroup,
}

impl TestRun {
    fn run_sweep(&mut self, messages: &[(ShardId, &[u8])]) -> Result<Vec<(ShardId, Vec<u8>)>, UpdateError> {
        for &(worker, message) in messages {
            self.group.receive_message(&self.run, worker, &message.to_vec().into())?;
        }
        let messages = self.group.run_blocks(&self.run, usize::MAX)?.unwrap();
        Ok(messages.into_iter().map(|(worker, message)| (worker, message.into())).collect())
    }

    fn finish(mut self) -> Shard {
        assert!(self.group.close_blocks(&self.run, usize::MAX));
        self.run.finish(None)
    }
}

/// Shard 0 hosts the origin `a`, shard 1 hosts `b`, and shard 2 hosts `c` and `d`, which form a triangle with `b`.
fn start_runs() -> [TestRun; 3] {
    let source = "attribute link.cost: 1..9\npolicy cost = distance(max = 99) { originate 0  extend add link.cost }";
    let links = "router,neighbor,cost\na,b,1\nb,c,1\nc,d,1\nb,d,9";
    let network = Network::from_csv("name\na\nb\nc\nd", links, "prefix,router\n10.0.0.0/8,a").unwrap();
    let model = Arc::new(Model::new(Arc::new(compile_policy(source)), network).unwrap());
    [0, 1, 2].map(|local| {
        let setup = Arc::new(ShardSetup::new(model.clone(), &[0, 1, 2, 2].map(ShardId), ShardId(local), None));
        let run = ShardRun::new(
            CheckpointId::default(),
            ShardPlan::new(setup, MissingSessions::default(), []),
            [].into(),
            InitialState::EmptyTables,
        );
        TestRun { group: OpenGroup::new(&run, 0, LAST_PHASE), run }
    })
}

/// Returns the advertisement of `b` to shard 2.
fn advertise_origin(runs: &mut [TestRun; 3]) -> Vec<u8> {
    let (_, message) = runs[0].run_sweep(&[]).unwrap().remove(0);
    runs[1].run_sweep(&[(ShardId(0), &message)]).unwrap().remove(0).1
}

/// Delivers `message` to shard 2, and its answer. Returns the imbalances of the closing audits and of new audits.
fn list_imbalances(mut runs: [TestRun; 3], message: Vec<u8>) -> [Vec<[u32; 2]>; 2] {
    for (_, answer) in runs[2].run_sweep(&[(ShardId(1), &message)]).unwrap() {
        assert_eq!(runs[1].run_sweep(&[(ShardId(2), &answer)]), Ok(Vec::new()));
    }
    let mut audits = <[ShardAudit; 2]>::default();
    for run in runs {
        let shard = run.finish();
        audits[0].merge(shard.closing_audit());
        audits[1].merge(&shard.run_audit());
    }
    audits.map(|audit| audit.imbalances.into_keys().map(|session| session.map(|shard| shard.0)).collect())
}

#[test]
fn the_audit_compares_what_was_received_with_what_was_selected() {
    let mut runs = start_runs();
    let message = advertise_origin(&mut runs);
    assert!(list_imbalances(runs, message).iter().all(Vec::is_empty));

    let mut runs = start_runs();
    advertise_origin(&mut runs);
    assert_eq!(list_imbalances(runs, Vec::new()), [[[1, 2]]; 2], "a lost advertisement");

    let mut runs = start_runs();
    let mut message = advertise_origin(&mut runs);
    let weight_index = message.len() - 5;
    message[weight_index] ^= 0x10;
    assert_eq!(list_imbalances(runs, message)[0], [[1, 2]], "an altered weight");
}

#[test]
#[expect(clippy::unusual_byte_groupings, reason = "each group of digits is a hop")]
fn a_path_must_lead_to_an_origin() {
    // The links of `b` to `c`, which is no origin, and to nothing; a path that returns to `b`; and one without an end.
    for (path, router) in [(0b1_01, 2), (0b1_11, 1), (0b1_00_0_00, 0), (0b10, 1)] {
        let mut runs = start_runs();
        let mut message = advertise_origin(&mut runs);
        assert_eq!(message.pop(), Some(0b1_00), "the path is one hop, over the first link");
        message.push(path);
        let [.., mut run] = runs;
        run.run_sweep(&[(ShardId(1), &message)]).unwrap();
        assert_eq!(run.finish().closing_audit().totals.violations[0].router, RouterId(router));
    }
    let mut runs = start_runs();
    let message = advertise_origin(&mut runs);
    assert_eq!(
        runs[2].run_sweep(&[(ShardId(1), &message[..message.len() - 1])]),
        Err(UpdateError::Malformed(ShardId(1)))
    );
}

#[test]
fn a_router_refuses_a_path_that_contains_it() {
    let mut runs = start_runs();
    let message = advertise_origin(&mut runs);
    let (_, path_through_b) = runs[2].run_sweep(&[(ShardId(1), &message)]).unwrap().remove(0);
    let (mut update, mut withdrawal) = (Vec::new(), Vec::new());
    UpdateHeader { router: RouterId(0), withdrawn: 1, offered: 0 }.encode(&mut update);
    write_section(&mut withdrawal, 0, &update);

    let [_, mut run, _] = runs;
    let messages = run.run_sweep(&[(ShardId(2), &path_through_b), (ShardId(0), &withdrawal)]).unwrap();
    let [(ShardId(2), message)] = &messages[..] else { panic!("expected one message, to shard 2: {messages:?}") };
    let header = UpdateHeader::decode(&mut read_section(&mut &message[..]).unwrap().1).unwrap();
    assert_eq!((header.router, header.withdrawn, header.offered), (RouterId(1), 1, 0));
    assert_eq!(run.finish().get_selection(RouterId(1), DestinationId(0)), Selection::Prohibited);
}
