//! Times the operations on a network: `cargo run --release --example benchmark_network -- DIR POLICY`.

use metaroute_network::{EventScript, Network, ScriptLineKind};
use metaroute_policy::Sources;
use std::{error::Error, path::PathBuf, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_COUNT: usize = 15;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [directory, policy] = &arguments[..] else { return Err("usage: benchmark_network DIR POLICY".into()) };
    let network = measure_operation("load", || Network::load(directory))?;
    let events_path = Some(directory.join("events.txt")).filter(|path| path.exists());
    let script = measure_operation("load events", || events_path.as_ref().map(EventScript::load)).transpose()?;
    let script = script.unwrap_or_default();
    let changed = measure_operation("apply all events", || {
        let mut changed = network.clone();
        for step in script.phases.iter().flat_map(|phase| &phase.steps) {
            if let ScriptLineKind::Event(event) = &step.kind {
                changed.apply(event)?;
            }
        }
        Ok::<_, Box<dyn Error>>(changed)
    })?;
    measure_operation("list events in force", || changed.list_events_in_force());
    let bytes = measure_operation("encode", || postcard::to_stdvec(&changed))?;
    measure_operation("decode", || postcard::from_bytes::<Network>(&bytes))?;
    println!("encoded size: {} bytes", bytes.len());
    let program = metaroute_policy::compile(&Sources::load(policy)?)?.program;
    measure_operation("bind", || network.bind(&program))?;
    measure_operation("validate events", || script.validate(&network, &[&program], |_| true))?;
    Ok(())
}

fn measure_operation<T>(name: &str, operation: impl Fn() -> T) -> T {
    let mut milliseconds = Vec::new();
    let results = (0..RUN_COUNT).map(|_| {
        let start = Instant::now();
        let result = operation();
        milliseconds.push(start.elapsed().as_secs_f64() * 1e3);
        result
    });
    let result = results.reduce(|_, last| last).expect("RUN_COUNT is positive");
    let first = milliseconds[0];
    milliseconds.sort_by(f64::total_cmp);
    println!(
        "{name:22} first {first:8.2} ms  best {:8.2} ms  median {:8.2} ms",
        milliseconds[0],
        milliseconds[RUN_COUNT / 2]
    );
    result
}
