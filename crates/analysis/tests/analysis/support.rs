//! Fixtures, and helpers that run jobs.

use ipnet::IpNet;
use metaroute_analysis::*;
use metaroute_engine::{Model, Simulation};
use metaroute_network::{EventScript, GeneratedNetwork, GeneratorOptions, Network, generate_network};
use metaroute_policy::{Sources, compile};
use std::{collections::BTreeMap, sync::Arc};

/// The path of each route, by prefix and router.
pub(crate) type Routes = BTreeMap<(IpNet, String), Vec<String>>;

pub(crate) fn load_example(name: &str) -> Arc<Sources> {
    let path = format!("{}/../../examples/policies/accepted/{name}.mr", env!("CARGO_MANIFEST_DIR"));
    Arc::new(Sources::from_text(format!("{name}.mr"), std::fs::read_to_string(path).unwrap()))
}

/// Returns a policy that ranks by `order` of `delay` and `hops`, with `rules` on line 6.
pub(crate) fn create_policy(order: &str, rules: &str) -> Arc<Sources> {
    let body = if rules.is_empty() { format!("lex({order})") } else { format!("filter(lex({order})) {{\n{rules}\n}}") };
    let text = format!(
        "attribute link.delay_us: 0..500_000
        attribute router.region: symbol(64)
        let delay = distance(max = 16_000_000) {{ originate 0  extend add link.delay_us }}
        let hops = distance(max = 255) {{ originate 0  extend add 1 }}
        policy test = {body}"
    );
    Arc::new(Sources::from_text("test.mr", text))
}

/// From `a` to the origin `c`: directly with delay 10, or through `b` with delay 2. `d` is attached to `a` alone.
pub(crate) fn create_triangle() -> Network {
    let routers = "name,region\na,west\nb,north\nc,east\nd,west";
    let links = "router,neighbor,delay_us\na,b,1\nb,c,1\na,c,10\nd,a,1";
    Network::from_csv(routers, links, "prefix,router\n10.0.0.0/8,c\n10.1.0.0/16,c").unwrap()
}

pub(crate) fn generate_files(seed: u64) -> GeneratedNetwork {
    generate_network(GeneratorOptions {
        router_count: 72,
        region_count: 8,
        destination_count: 100,
        demand_count: 0,
        seed,
    })
    .unwrap()
}

pub(crate) fn create_dry_run(
    policy: &Arc<Sources>,
    base: Option<&Arc<Sources>>,
    events: &str,
    assertions: &str,
) -> Job {
    let task = Task::DryRun {
        skips_inventory: false,
        version: 1,
        sweep: None,
        base: base.cloned(),
        events: EventScript::parse("events.txt", events).unwrap(),
        assertions: Assertions::parse("intent.txt", assertions).unwrap(),
        overrides: Overrides::default(),
    };
    Job { policy: policy.clone(), task }
}

/// Runs `job` in `count` slices. Each output passes through postcard, as it does in a cluster.
pub(crate) fn run_slices(
    executor: &Executor,
    state: &NetworkState,
    job: &Job,
    count: u32,
) -> Result<JobReport, AnalysisError> {
    let mut outputs = (0..count).map(|index| {
        let slice = Slice { index, count };
        let output = executor.run_slice(state, job, slice, &Progress::default())?.omit_repeated_parts(slice);
        Ok(postcard::from_bytes::<JobOutput>(&postcard::to_stdvec(&output).unwrap()).unwrap())
    });
    let mut merged = outputs.next().unwrap()?;
    outputs.try_for_each(|output| merged.merge(output?))?;
    match merged.finish(job, &state.network)? {
        JobReport::NextTask(task) => run_slices(executor, state, &Job { policy: job.policy.clone(), task }, count),
        report => Ok(report),
    }
}

pub(crate) fn run_job(network: &Network, job: &Job, slice_count: u32) -> Result<JobReport, AnalysisError> {
    let job = postcard::from_bytes(&postcard::to_stdvec(job).unwrap()).unwrap();
    run_slices(&Executor::new(), &NetworkState { epoch: 0, network: network.clone() }, &job, slice_count)
}

/// Returns the report without the fields that describe the work done rather than the routes.
pub(crate) fn normalize_dry_run(report: JobReport) -> DryRunReport {
    let JobReport::DryRun(mut report) = report else { panic!("expected a dry run: {report:?}") };
    for phase in &mut report.phases {
        assert!(phase.is_successful(), "{phase:?}");
        (phase.convergence_seconds, phase.route_change_count, phase.destination_class_count) = (0.0, 0, 0);
    }
    *report
}

pub(crate) fn run_dry_run(network: &Network, job: &Job, slice_count: u32) -> DryRunReport {
    normalize_dry_run(run_job(network, job, slice_count).unwrap())
}

/// Runs the dry run `job` on the second of `networks`, with its base on the first.
pub(crate) fn run_change([old_network, network]: [&Network; 2], job: &Job, slice_count: u32) -> DryRunReport {
    let (executor, state) = (Executor::new(), NetworkState { epoch: 0, network: network.clone() });
    let mut outputs = Slice::list_all(slice_count)
        .into_iter()
        .map(|slice| executor.run_slice_against(&state, old_network, job, slice, &Progress::default()).unwrap());
    let mut merged = outputs.next().unwrap();
    outputs.for_each(|output| merged.merge(output).unwrap());
    normalize_dry_run(merged.finish_against(job, network, old_network).unwrap())
}

/// Returns the path of every prefix at every live router. A prohibited one has an empty path.
pub(crate) fn compute_routes(network: &Network, sources: &Sources) -> Routes {
    let model = Model::new(Arc::new(compile(sources).unwrap()), network.clone()).unwrap();
    let destinations: Vec<_> = network.list_destinations().collect();
    let simulation = Simulation::converge(Arc::new(model), &destinations, &Progress::default());
    let lookups: Vec<_> = network.prefixes().iter().copied().map(Lookup::Prefix).collect();
    list_routes(
        network,
        &lookups,
        |router, _| network.is_router_live(router).then_some(1),
        |router, destination| simulation.get_fib_entry(router, destination),
    )
    .map(|row| ((row.prefix, row.router), row.path.split_whitespace().map(str::to_owned).collect()))
    .collect()
}

pub(crate) fn get_next_hop(path: &[String]) -> &str {
    path.get(1).or(path.first()).map_or("", String::as_str)
}

pub(crate) fn classify_paths(old: &[String], new: &[String]) -> Option<ChangeKind> {
    match (get_next_hop(old), get_next_hop(new)) {
        (old, new) if old == new => None,
        (_, "") => Some(ChangeKind::Lost),
        ("", _) => Some(ChangeKind::Gained),
        _ => Some(ChangeKind::Changed),
    }
}

pub(crate) fn get_region<'a>(network: &'a Network, router_name: &str) -> &'a str {
    network.get_router_attribute(network.find_router(router_name).unwrap(), "region").unwrap()
}
