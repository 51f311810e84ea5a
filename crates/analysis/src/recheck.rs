//! Checks incrementally derived routes against a run from empty tables, and that run against the reference evaluator.

use itertools::Itertools;
use metaroute_engine::Simulation;
use metaroute_network::DestinationId;

/// The reference evaluator visits every rule at each hop, so it checks only a sample.
const SAMPLE_DESTINATION_COUNT: usize = 4;
const SAMPLE_ROUTER_COUNT: usize = 32;

/// Describes the first fault of `recomputed`, or its first difference from one of `cached`, which have the same model.
pub(crate) fn find_mismatch(recomputed: &Simulation, cached: &[Simulation]) -> Option<String> {
    let network = recomputed.model().network();
    let format_route =
        |destination, router| format!("{} at {}", network.get_prefix(destination), network.get_router_name(router));
    let destinations: Vec<DestinationId> = recomputed.classes().iter().flatten().copied().collect();

    // A compilation takes as much memory as the policy, so only the slice with the first destination does this.
    if network.list_destinations().next().is_some_and(|first| recomputed.get_class(first).is_some())
        && !recomputed.model().policy().matches_sources()
    {
        metaroute_policy::memo::clear_cache();
        return Some("the compiled policy differs from a compilation with an empty cache".to_owned());
    }

    let step = destinations.len().div_ceil(SAMPLE_DESTINATION_COUNT).max(1);
    // The digest varies the sample between versions.
    let sample = destinations.iter().skip(recomputed.totals().digest as usize % step).step_by(step);
    let stride = network.router_count().div_ceil(SAMPLE_ROUTER_COUNT).max(1);
    let violations = sample.flat_map(|&destination| recomputed.recheck_routes(destination, stride));
    if let Some(violation) = recomputed.totals().violations.iter().cloned().chain(violations).next() {
        return Some(format!("{}: {}", format_route(violation.destination, violation.router), violation.kind));
    }

    cached.iter().find_map(|cached| {
        let classify = |&id: &DestinationId| Some((id, recomputed.get_class(id).zip(cached.get_class(id))?));
        let mut representatives = destinations.iter().filter_map(classify).unique_by(|&(_, classes)| classes);
        representatives.find_map(|(destination, (class, cached_class))| {
            let mut different_router = None;
            let (table, cached_table) = (recomputed.get_table(class), cached.get_table(cached_class));
            table.for_each_difference(cached_table, |router, _, _| different_router = Some(router));
            let find_tie = || table.list_tie_differences(cached_table).next().map(|arc| network.get_receiver(arc));
            let route = format_route(destination, different_router.or_else(find_tie)?);
            Some(format!("the cached route to {route} differs from a run from empty tables"))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::derivation::build_model;
    use metaroute_network::Network;
    use metaroute_policy::{Sources, compile};

    #[test]
    fn finds_a_route_that_a_repair_missed() {
        let network = Network::from_csv("name\na\nb", "router,neighbor\na,b", "prefix,router\n10.0.0.0/8,a").unwrap();
        let [recomputed, outdated] = ["a", "b"].map(|router| {
            let hops = "distance(max = 9) { originate 0  extend add 1 }";
            let text = format!("policy hops = filter({hops}) {{ deny neighbor.name == \"{router}\" }}");
            let model = build_model(compile(&Sources::from_text("hops.mr", text)).unwrap().into(), &network).unwrap();
            Simulation::converge(model, &[0], &Default::default())
        });
        assert_eq!(find_mismatch(&recomputed, std::slice::from_ref(&recomputed)), None);
        assert!(find_mismatch(&recomputed, &[recomputed.clone(), outdated]).unwrap().contains("10.0.0.0/8 at b"));
    }
}
