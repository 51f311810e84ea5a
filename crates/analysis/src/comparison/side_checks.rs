//! Checks the assertions on all routers of one side, for a block of packet classes at a time.

use super::side::{ClassSummary, Side, ViolationSummary};
use crate::assertions::{AssertionOutputs, Checks, LaneChecker};
use crate::forwarding::Forwarding;
use crate::gate::Exemptions;
use crate::path::list_names;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_engine::{LANE_COUNT, LaneMask};
use metaroute_network::DestinationId;
use metaroute_policy::poll_cancellation;
use rayon::prelude::*;
use std::borrow::Cow;
use std::cell::OnceCell;
use std::sync::Mutex;

/// Fewer classes are checked faster one by one.
const MIN_CLASS_COUNT: usize = LANE_COUNT / 4;

/// The packet classes in the lanes.
struct CheckedBlock<'a> {
    /// By lane, like `forwardings`: some destinations of the class.
    groups: &'a [&'a [DestinationId]],
    forwardings: Vec<Forwarding<'a>>,
    /// By check.
    selected_lanes: Vec<LaneMask>,
}

impl Side {
    /// Counts every violation as new, for a simulation that has no base.
    pub(super) fn count_violations(&self, exemptions: &Exemptions) -> AssertionOutputs {
        let (network, checks, groups) = (self.classes.network(), &self.index.checks, self.group_destinations());
        let select_checks = |group: &[DestinationId]| {
            let mut selected = checks.select_checks(group.iter().copied());
            selected.remove(Checks::LEAK_INDEX);
            selected
        };
        let groups = groups.par_iter().filter(|group| !select_checks(group).is_clear()).collect();
        let outputs = self.check_blocks(groups, select_checks, |checker, block, outputs: &mut AssertionOutputs| {
            checker.needs_margins = false;
            // By lane, and by whether a check without `to` judges packets.
            let all_prefixes: [[OnceCell<Vec<_>>; 2]; LANE_COUNT] = Default::default();
            checker.check_lanes(&block.forwardings, &block.selected_lanes, |index, violations| {
                let check = &checks.items[index];
                let list_prefixes = |lane: usize| {
                    let members = block.groups[lane].iter().filter(|&&member| self.is_checked(index, member));
                    let list_prefixes = || members.map(|&member| network.get_prefix(member)).sorted().collect_vec();
                    match check.selects_all_prefixes() {
                        true => {
                            Cow::from(all_prefixes[lane][usize::from(check.judges_packets)].get_or_init(list_prefixes))
                        }
                        false => Cow::from(list_prefixes()),
                    }
                };
                let list_paths = |lane: usize, router| {
                    let path = checks.trace_violation(index, &block.forwardings[lane], router);
                    [Vec::new(), list_names(path.as_ref(), network)]
                };
                exemptions.count_lanes(violations, list_prefixes, list_paths, &mut outputs.get_counters(index).new);
            });
        });
        outputs.fold(AssertionOutputs::default(), |mut outputs, other| {
            outputs.merge(other);
            outputs
        })
    }

    /// Prepares the results of [`Self::load_summary`] for `destinations`, if many are missing.
    pub(super) fn load_summaries(&self, destinations: impl Iterator<Item = DestinationId>) {
        let missing = destinations.filter(|&id| self.get_summary_cell(id).get().is_none());
        let missing = missing.unique_by(|&id| self.classes.get_class(id)).collect_vec();
        if missing.len() < MIN_CLASS_COUNT {
            return;
        }
        let select_checks = |group: &[DestinationId]| self.select_class_checks(group[0]);
        _ = self.check_blocks(missing.chunks(1).collect(), select_checks, |checker, block, (): &mut ()| {
            // A concurrent comparison may have been faster.
            if block.groups.iter().all(|group| self.get_summary_cell(group[0]).get().is_some()) {
                return;
            }
            let mut lane_violations = vec![Vec::new(); block.groups.len()];
            let margins = checker.check_lanes(&block.forwardings, &block.selected_lanes, |check_index, violations| {
                for (lane, count, worst) in violations.summarize_lanes() {
                    lane_violations[lane].push(ViolationSummary { check_index, count, worst });
                }
            });
            for (group, mut violations, margins) in itertools::izip!(block.groups, lane_violations, margins) {
                violations.sort_unstable_by_key(|summary| summary.check_index);
                self.get_summary_cell(group[0]).get_or_init(|| ClassSummary { violations, margins });
            }
        });
    }

    /// Calls `check_block` for `groups`, each of one packet class. Returns the accumulator of each thread.
    fn check_blocks<T: Default + Send>(
        &self,
        mut groups: Vec<&[DestinationId]>,
        select_checks: impl Fn(&[DestinationId]) -> FixedBitSet + Sync,
        check_block: impl Fn(&mut LaneChecker, &CheckedBlock, &mut T) + Sync,
    ) -> std::vec::IntoIter<T> {
        let (checks, arcs) = (&self.index.checks, self.index.load_arcs());
        // The classes of a simulation are in the order of their origins.
        groups.sort_by_key(|group| self.classes.simulations[0].get_class(group[0]));
        let idle_states = Mutex::new(Vec::new());
        let lock_states = || idle_states.lock().expect("no thread panics with the lock");
        groups.par_chunks(LANE_COUNT).with_max_len(1).for_each(|groups| {
            poll_cancellation();
            let idle_state = lock_states().pop();
            let (mut checker, mut output) =
                idle_state.unwrap_or_else(|| (LaneChecker::new(checks, arcs), T::default()));
            let mut selected_lanes = vec![0; checks.items.len()];
            let selections = groups.iter().zip(0..).map(|(group, lane)| (select_checks(group), 1 << lane));
            let selections = selections.coalesce(|left, right| {
                if left.0 == right.0 { Ok((left.0, left.1 | right.1)) } else { Err((left, right)) }
            });
            selections.for_each(|(indexes, lanes): (_, LaneMask)| {
                indexes.ones().for_each(|index| selected_lanes[index] |= lanes)
            });
            let classes = groups.iter().map(|group| self.classes.get_class(group[0]));
            let forwardings = classes.map(|class| self.classes.get_forwarding(class, true)).collect();
            check_block(&mut checker, &CheckedBlock { groups, forwardings, selected_lanes }, &mut output);
            lock_states().push((checker, output));
        });
        lock_states().drain(..).map(|(_, output)| output).collect_vec().into_iter()
    }
}
