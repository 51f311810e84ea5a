//! A few prefixes of each list that a formula tests. One of them usually completes a violation, at a cost that does not
//! depend on the size of the lists.

use std::borrow::Cow;

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::{Comparison, ComponentKind, Condition, Operand, PrefixList, Program, Source};

use super::formula::{Formula, Formulas};
use crate::prefix_classes::{DEFAULT_PREFIX, get_next_address};

const RANGES_PER_LIST: usize = 8;
const MAX_SAMPLE_SIZE: usize = 256;

/// Returns some prefixes, each with the formula that gives the tests of the prefix among `atoms` their results for it.
pub(super) fn build_prefix_choices(
    formulas: &mut Formulas,
    program: &Program,
    atoms: &[Condition],
) -> Vec<(IpNet, Formula)> {
    let tests = atoms.iter().filter_map(|atom| match *atom {
        Condition::PrefixIn(id) | Condition::Authorizes(id, _) => Some((atom, &program.prefix_lists[id])),
        _ => None,
    });
    let tests = tests.collect_vec();
    let sample = [DEFAULT_PREFIX].into_iter().chain(tests.iter().flat_map(|(_, list)| sample_prefixes(list)));
    let build_choice = |prefix| {
        let build_requirement = |&(test, list): &(&Condition, &PrefixList)| {
            let expected = match *test {
                Condition::Authorizes(_, source) => {
                    let origins = list.list_origins(&prefix).map(|asn| build_origin_test(program, source, asn));
                    let matches = origins.map(|test| formulas.build_atom(Cow::Owned(test))).collect_vec();
                    formulas.any(matches)
                }
                _ => Formula::from_bool(list.contains(&prefix)),
            };
            let actual = formulas.build_atom(Cow::Owned(test.clone()));
            let agreements = [formulas.all([actual, expected]), formulas.all([!actual, !expected])];
            formulas.any(agreements)
        };
        let requirements = tests.iter().map(build_requirement).collect_vec();
        (prefix, formulas.all(requirements))
    };
    sample.unique().take(MAX_SAMPLE_SIZE).map(build_choice).collect()
}

/// For evenly spaced ranges: the first prefix, and the first after the block.
fn sample_prefixes(list: &PrefixList) -> impl Iterator<Item = IpNet> {
    list.ranges().iter().step_by(1 + list.ranges().len() / RANGES_PER_LIST).flat_map(|range| {
        [range.prefix.addr(), get_next_address(range.prefix)]
            .map(|address| IpNet::new_assert(address, range.min_length).trunc())
    })
}

fn build_origin_test(program: &Program, source: Source, asn: u32) -> Condition {
    let asn = Operand::Constant(asn.into());
    match source {
        Source::Route(id) if matches!(program.components[id].kind, ComponentKind::Tags { .. }) => {
            Condition::RouteHas(id, asn)
        }
        _ => source.build_comparison(Comparison::Equal, asn),
    }
}
