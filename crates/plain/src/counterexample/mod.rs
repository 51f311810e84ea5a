//! A bounded search for a small network on which a rejected policy misbehaves.

mod gadget;
mod mixed;
mod overlay;
mod values;

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use ipnet::IpNet;
use metaroute_network::{DestinationId, NetworkError, NetworkFiles};
use metaroute_policy::{Policy, Program};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;

use crate::DisputeWheel;
use crate::protocol::{Outcome, Protocol};
use crate::rules::Rules;
use crate::schedule::Schedule;
pub use mixed::{MixedCounterexample, find_mixed_counterexample};
use values::Candidates;

/// The number of random labelings of each gadget shape.
const TRIAL_COUNT: u64 = 200;
/// The number of schedules that each network runs under.
const SEED_COUNT: u64 = 4;
/// Ends the search for a policy that is too large to finish all trials quickly.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

/// The inputs of an extension that does not rank worse. Those that are omitted do not matter.
#[derive(Clone, Debug, Default)]
pub struct WitnessValues {
    /// Maps an operand such as `neighbor.region` to its value as a CSV cell: unquoted, and empty if absent.
    pub attributes: BTreeMap<String, String>,
    pub prefix: Option<IpNet>,
}

/// A network that loads with the rejected policy, and what running it shows.
#[derive(Clone, Debug)]
pub struct Counterexample {
    pub files: NetworkFiles,
    pub finding: Finding,
}

/// What a [`Counterexample`] shows. The seeds are those of [`crate::Options`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Finding {
    /// The routes never converge under the schedule of `seed`.
    Oscillation { seed: u64, dispute_wheel: DisputeWheel },
    /// The routes converge differently under the two `seeds`.
    TwoStableStates { seeds: [u64; 2] },
    /// The routes converge, but with `multipath` each of the two `routers` sends packets to the other.
    ForwardingLoop { routers: [String; 2] },
    /// The stable route of `neighbor` does not rank worse when `router` extends it.
    OffendingExtension { router: String, neighbor: String, before: String, after: String },
    /// A link with the attribute values of the witness, but no route whose extension offends.
    WitnessLink { router: String, neighbor: String },
}

/// Runs wheel-shaped networks of increasing size, labeled with the attribute values of `witness` and with others.
///
/// Fails only if none of them fits the policy's declarations.
pub fn find_counterexample(policy: &Policy, witness: &WitnessValues) -> Result<Counterexample, NetworkError> {
    let (program, start_time) = (&policy.program, Instant::now());
    let candidates = Candidates::new(program, witness);
    let run_overlay_trial = |trial| {
        let files = overlay::build_overlay_gadget(program, &candidates, &mut ChaCha8Rng::seed_from_u64(trial));
        run_network(program, files).ok()?.filter(|example| example.finding.is_unstable())
    };
    if let Some(example) = program.find_overlay().and_then(|_| (0..TRIAL_COUNT).find_map(run_overlay_trial)) {
        return Ok(example);
    }
    let (link_files, [router, neighbor]) = gadget::build_witness_link(&candidates);
    let link_result = run_network(program, link_files.clone());
    let mut fallback = link_result.as_ref().ok().cloned().flatten();
    for (shape_index, shape) in (0..).zip(gadget::list_shapes(program)) {
        let run_trial = |trial| {
            let rng = &mut ChaCha8Rng::seed_from_u64(shape_index * TRIAL_COUNT + trial);
            run_network(program, gadget::build_gadget(&candidates, shape, rng)).ok()?
        };
        let trials = (0..TRIAL_COUNT).into_par_iter().filter(|_| start_time.elapsed() < SEARCH_TIMEOUT);
        let examples: Vec<_> = trials.filter_map(run_trial).collect();
        match examples.into_iter().min_by_key(|example| example.finding.get_priority()) {
            Some(example) if example.finding.is_conclusive() => return Ok(example),
            example => fallback = fallback.or(example),
        }
    }
    let finding = Finding::WitnessLink { router, neighbor };
    fallback.map_or_else(|| link_result.map(|_| Counterexample { files: link_files, finding }), Ok)
}

fn run_network(program: &Program, files: NetworkFiles) -> Result<Option<Counterexample>, NetworkError> {
    let network = files.parse()?;
    let finding = run_schedules(Rules::new(program, &network, &network.bind(program)?, DestinationId(0)));
    Ok(finding.map(|finding| Counterexample { files, finding }))
}

fn run_schedules(rules: Rules) -> Option<Finding> {
    let (mut first_selections, mut finding) = (Vec::new(), None);
    for seed in 0..SEED_COUNT {
        let schedule = Schedule::new(rules.network.arc_count(), seed);
        let mut protocol = Protocol::new(rules, &schedule);
        if let Outcome::Oscillating { period } = protocol.run_rounds(|| false) {
            return Some(Finding::Oscillation {
                seed,
                dispute_wheel: DisputeWheel::from_oscillation(&mut protocol, period),
            });
        } else if seed == 0 {
            first_selections = protocol.list_selections();
            finding = find_forwarding_loop(&protocol).or_else(|| find_offending_extension(&protocol));
        } else if protocol.list_selections() != first_selections {
            finding = Some(Finding::TwoStableStates { seeds: [0, seed] });
        }
    }
    finding
}

fn find_forwarding_loop(protocol: &Protocol) -> Option<Finding> {
    let rules @ Rules { program, network, .. } = Some(&protocol.rules).filter(|rules| rules.upgrade.is_none())?;
    program.multipath.filter(|multipath| multipath.max_link_count > 1)?;
    let is_branch = |arc| {
        let [own, offered] =
            [network.get_receiver(arc), network.get_sender(arc)].map(|id| &protocol.routes[id.index()]);
        let routes = own.as_ref().filter(|own| own.source.is_some()).zip(rules.extend_route(arc, offered));
        routes.is_some_and(|(own, offer)| program.is_forwarding_tie(&own.weight, &offer.weight))
    };
    let arcs = network.list_links().map(|link| link.arcs()).find(|arcs| arcs.iter().copied().all(is_branch))?;
    Some(Finding::ForwardingLoop {
        routers: arcs.map(|arc| network.get_router_name(network.get_receiver(arc)).to_owned()),
    })
}

fn find_offending_extension(protocol: &Protocol) -> Option<Finding> {
    let rules @ Rules { program, network, .. } = Some(&protocol.rules).filter(|rules| rules.upgrade.is_none())?;
    network.list_arcs().find_map(|arc| {
        let entry = &protocol.routes[network.get_sender(arc).index()];
        let (route, extension) = (entry.as_ref()?, rules.extend_route(arc, entry)?);
        program.compare(&extension.weight, &route.weight).is_le().then(|| Finding::OffendingExtension {
            router: network.get_router_name(extension.router).to_owned(),
            neighbor: network.get_router_name(route.router).to_owned(),
            before: rules.format_weight(route),
            after: rules.format_weight(&extension),
        })
    })
}

impl Finding {
    /// Whether the network oscillates or has two stable states.
    pub fn is_unstable(&self) -> bool {
        matches!(self, Self::Oscillation { .. } | Self::TwoStableStates { .. })
    }

    fn is_conclusive(&self) -> bool {
        self.is_unstable() || matches!(self, Self::ForwardingLoop { .. })
    }

    /// Lower for more convincing evidence.
    fn get_priority(&self) -> (u8, u64, usize) {
        match self {
            Self::Oscillation { seed, dispute_wheel } => (0, *seed, dispute_wheel.rim.len()),
            Self::TwoStableStates { .. } => (1, 0, 0),
            Self::ForwardingLoop { .. } => (2, 0, 0),
            Self::OffendingExtension { .. } | Self::WitnessLink { .. } => (3, 0, 0),
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Oscillation { seed, dispute_wheel } => {
                write!(formatter, "Under `simulate --allow-unsafe --seed {seed}`, {dispute_wheel}")
            }
            Self::TwoStableStates { seeds: [first, second] } => write!(
                formatter,
                "The network has two stable states: compare `simulate --allow-unsafe --seed {first}` with `--seed {second}`."
            ),
            Self::ForwardingLoop { routers: [first, second] } => write!(
                formatter,
                "The routes settle, but {first} and {second} each tie through the other, and send it packets: see their \
                 next hops under `simulate --allow-unsafe --routes-out`."
            ),
            Self::OffendingExtension { router, neighbor, before, after } => write!(
                formatter,
                "No oscillation was found. The network shows the offending extension: {router} extends the route of \
                 {neighbor} from ({before}) to ({after}), which does not rank worse."
            ),
            Self::WitnessLink { router, neighbor } => write!(
                formatter,
                "No oscillation was found, nor a route that reaches an offending weight. The link over which {router} \
                 learns from {neighbor} has the attribute values of the witness."
            ),
        }
    }
}
