//! Forwarding by longest match, and the comparison of two states.

mod cases;
mod edits;
mod gate;
mod multipath;
mod parallel_links;
mod properties;
mod random;
mod traffic;
mod walker;
mod zones;

use crate::support::run_job;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_engine::{Model, Simulation};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::{Sources, compile};
use std::sync::Arc;

type State<'a> = (&'a Network, &'a Arc<Sources>);

fn build_model((network, sources): State) -> Model {
    Model::new(Arc::new(compile(sources).unwrap()), network.clone()).unwrap()
}

fn converge_state(state: State, destinations: &[DestinationId]) -> Simulation {
    Simulation::converge(Arc::new(build_model(state)), destinations, &Progress::default())
}

/// Compares in `count` slices that separate neighboring prefixes. Each base has judged other input before, so a
/// result that is wrongly cached shows.
fn compare_states(
    base: Option<State>,
    changed: State,
    assertions: &str,
    allowed_loss: &[IpNet],
    count: u32,
) -> Comparison {
    let (assertions, progress) = (Assertions::parse("intent.txt", assertions).unwrap(), &Progress::default());
    let allow_loss_to = allowed_loss.iter().map(|block| block.to_string().parse().unwrap()).collect();
    let overrides = Overrides { allow_loss_to, ..Overrides::default() };
    let mut outputs = (0..count).map(|index| {
        let destinations = changed.0.list_destinations().filter(|id| id.0 % count == index).collect_vec();
        let base = base.map(|base| {
            let simulation =
                converge_state(base, &list_base_destinations(base.0, changed.0, &destinations, Slice { index, count }));
            let base = Base::new(simulation.clone());
            for assertions in [&Assertions::default(), &assertions] {
                compare_simulations(Some(&base), &simulation, assertions, &Overrides::default(), progress).unwrap();
            }
            base
        });
        let simulation = converge_state(changed, &destinations);
        let output = compare_simulations(base.as_ref(), &simulation, &assertions, &overrides, progress).unwrap();
        postcard::from_bytes::<ComparisonOutput>(&postcard::to_stdvec(&output).unwrap()).unwrap()
    });
    let mut merged = outputs.next().unwrap();
    outputs.for_each(|output| merged.merge(output));
    if let Some(base) = base {
        merged.explain_changes([&build_model(base), &build_model(changed)]);
    }
    merged.finish(&assertions, changed.0)
}

fn explain_packet(network: &Network, policy: &Arc<Sources>, router: &str, destination: &str) -> Explanation {
    let task = Task::Explain(ExplainQuery { router: router.into(), destination: destination.into() });
    match run_job(network, &Job { policy: policy.clone(), task }, 1).unwrap() {
        JobReport::Explain(explanation) => explanation,
        report => panic!("expected an explanation: {report:?}"),
    }
}
