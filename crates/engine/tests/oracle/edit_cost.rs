//! The work that an edit causes, counted in runs of a class.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_engine::{Classes, Model, Progress, Simulation};
use metaroute_network::{DestinationId, GeneratorOptions, Network, generate_network};
use metaroute_policy::{Cancellation, Policy, Sources, compile};
use metaroute_testing::{LongLists, create_rng, for_each_seed};

use crate::history::compute_encoding_hash;
use crate::{assert_stable_state, converge_simulation, derive_model, list_destinations};

const COMPONENTS: &str = "
attribute link.relation: enum(customer, peer, provider, internal)
attribute router.asn: 0..4_294_967_295
let hops = distance(max = 255) { originate 0  extend add 1 }
let origin_as = tags(router.asn, rank = none) { originate {router.asn}  extend keep }
";

fn create_network() -> Network {
    let options = GeneratorOptions { destination_count: 100, ..GeneratorOptions::SMALL };
    generate_network(options).unwrap().files.parse().unwrap()
}

fn compile_files(root: &str, files: &[(&str, &str)]) -> Arc<Policy> {
    let mut sources = Sources::from_text("main.mr", root);
    sources.files.extend(files.iter().map(|&(path, text)| (path.into(), text.into())));
    Arc::new(compile(&sources).unwrap_or_else(|diagnostics| panic!("{diagnostics}")))
}

fn format_filter(rules: &str) -> String {
    format!("{COMPONENTS}policy main = filter(lex(hops, origin_as)) {{ {rules} }}")
}

/// Returns the number of runs of a class, and the digest.
fn measure_edit(base: &Simulation, policy: &Arc<Policy>) -> (u64, u64) {
    let (network, progress) = (base.model().network(), Progress::default());
    let simulation = base.apply_model(derive_model(base, policy, network), &list_destinations(network), &progress);
    assert_stable_state(&simulation);
    (progress.get_counts().0, simulation.totals().digest)
}

#[test]
fn new_entry_of_a_large_table_runs_only_the_class_that_it_covers() {
    let network = create_network();
    let blocks = (0..20_000).map(|index| format!("100.{}.{}.0/24", index / 256, index % 256)).collect_vec();
    let vrps: String = blocks.iter().zip(1..).map(|(block, asn)| format!("AS{asn},{block},24\n")).collect();
    let (vrps, prefix) = (format!("ASN,IP Prefix,Max Length\n{vrps}"), network.get_prefix(DestinationId(7)));
    let tables = [
        (
            "rpki_invalid(\"vrps.csv\", route.origin_as)",
            "vrps.csv",
            vrps,
            format!("AS0,{prefix},{}", prefix.prefix_len()),
        ),
        ("prefix in prefixes(\"bogons.txt\") exact", "bogons.txt", blocks.join("\n"), format!("\n{prefix}")),
    ];
    for (condition, path, table, entry) in tables {
        let source = format_filter(&format!("deny link.relation != peer and (route.hops > 99 or {condition})"));
        let base = converge_simulation(&compile_files(&source, &[(path, &table)]), &network);
        let (run_count, digest) = measure_edit(&base, &compile_files(&source, &[(path, &(table + &entry))]));
        assert_ne!(digest, base.totals().digest);
        assert_eq!(run_count, 1);
    }
}

#[test]
fn cost_and_digest_do_not_depend_on_how_a_policy_is_written() {
    let network = create_network();
    let list_forms = |destinations: &[u32]| {
        let list =
            format!("[{}] exact", destinations.iter().map(|&id| network.get_prefix(DestinationId(id))).format(", "));
        let rules =
            format!("deny link.relation == peer and route.hops > 3  deny link.relation != peer and prefix in {list}");
        let inlined = format_filter(&rules);
        let definitions = format!(
            "let blocked = {list}  let is_blocked = prefix in blocked
            let on_peers(condition) = link.relation == peer and condition
            let elsewhere(condition) = link.relation != peer and condition"
        );
        let factored = format_filter("deny on_peers(route.hops > 3) or elsewhere(is_blocked)");
        let root = factored.replace(COMPONENTS, "import \"rules.mr\" import \"components.mr\" ");
        let reordered = COMPONENTS.lines().rev().join("\n");
        [
            compile_files(&inlined, &[]),
            compile_files(&inlined.replace(" and ", " # a comment\n    and "), &[]),
            compile_files(&inlined.replace("hops", "length").replace("main", "renamed"), &[]),
            compile_files(&format!("{definitions}{factored}"), &[]),
            compile_files(&root, &[("rules.mr", &definitions), ("components.mr", &reordered)]),
        ]
    };
    let (originals, edited) = (list_forms(&[3, 5]), list_forms(&[3, 5, 7]));
    let base = converge_simulation(&originals[0], &network);
    let edited_digest = converge_simulation(&edited[0], &network).totals().digest;
    assert_ne!(edited_digest, base.totals().digest);
    for (original, edited) in originals.iter().zip(&edited) {
        assert_eq!(measure_edit(&base, original), (0, base.totals().digest));
        assert_eq!(measure_edit(&base, edited), (1, edited_digest));
        assert_eq!(measure_edit(&converge_simulation(original, &network), edited), (1, edited_digest));
    }
}

#[test]
fn rule_for_one_origin_as_runs_only_the_classes_that_originate_it() {
    let network = create_network();
    let list_asns = |destination| {
        network
            .get_originations(destination)
            .iter()
            .map(|entry| network.get_router_attribute(entry.router, "asn").unwrap())
    };
    let (asn, base) = (
        list_asns(DestinationId(7)).next().unwrap(),
        converge_simulation(&compile_files(&format_filter("deny false"), &[]), &network),
    );
    let expected = base.classes().iter().filter(|destinations| list_asns(destinations[0]).contains(&asn)).count();
    assert!(expected < base.classes().len());
    let (run_count, _) =
        measure_edit(&base, &compile_files(&format_filter(&format!("deny route.origin_as has {asn}")), &[]));
    assert_eq!(run_count, expected as u64);
}

#[test]
fn edit_of_every_link_attempts_no_repair() {
    let base = converge_simulation(&compile_files(&format_filter("deny route.hops > 99"), &[]), &create_network());
    let (run_count, _) = measure_edit(&base, &compile_files(&format_filter("deny route.hops > 2"), &[]));
    assert_eq!(run_count, base.classes().len() as u64);
}

#[test]
fn edits_of_lists_of_several_chunks_give_the_stable_state() {
    let options = GeneratorOptions { destination_count: 6, ..GeneratorOptions::SMALL };
    let network = generate_network(options).unwrap().files.parse().unwrap();
    for_each_seed(8, |seed| {
        let rng = &mut create_rng(seed);
        let mut policy = LongLists::new(rng, &network, 2000);
        let mut simulation = converge_simulation(&compile(&policy.to_sources()).unwrap().into(), &network);
        for _ in 0..12 {
            policy.apply_edit(rng);
            let edited = compile(&policy.to_sources()).unwrap().into();
            simulation = simulation.apply_model(
                derive_model(&simulation, &edited, &network),
                &list_destinations(&network),
                &Progress::default(),
            );
            let expected = converge_simulation(&edited, &network);
            assert_eq!(simulation.totals().digest, expected.totals().digest);
            assert_eq!(compute_encoding_hash(simulation.model()), compute_encoding_hash(expected.model()));
        }
        assert_stable_state(&simulation);
    });
}

#[test]
fn links_share_a_group_of_rules_only_if_it_cannot_tell_them_apart() {
    let options = GeneratorOptions { destination_count: 4, ..GeneratorOptions::SMALL };
    let network: Network = generate_network(options).unwrap().files.parse().unwrap();
    let format_rule = |(index, comparison): (u32, &str)| {
        let (metric, prefix) = (index * 7 % 101, network.get_prefix(DestinationId(index % 4)));
        let action = if index % 300 == 0 { "(if link.metric == 10 then keep else add link.delay_us)" } else { "add 1" };
        format!("if link.metric {comparison} {metric} and prefix in [{prefix}] then {action} else keep,")
    };
    let rules = (0..2500).zip(["<", "<=", ">", ">=", "!="].into_iter().cycle()).map(format_rule).join("\n");
    let source = format!(
        "attribute link.metric: 0..1_000_000  attribute link.delay_us: 0..500_000
        policy main = distance(max = 1_000_000_000) {{ originate 0  extend do {{ add 1, {rules} }} }}"
    );
    assert_stable_state(&converge_simulation(&compile_files(&source, &[]), &network));
}

#[test]
fn no_stage_finishes_after_a_cancellation() {
    let (network, cancellation) = (create_network(), Cancellation::default());
    let [old, new] =
        ["deny route.hops > 9", "deny prefix in [10.0.0.0/8]"].map(|rule| compile_files(&format_filter(rule), &[]));
    let (base, destinations) = (converge_simulation(&old, &network), list_destinations(&network));
    let model = derive_model(&base, &new, &network);
    let stages: [&dyn Fn(); 5] = [
        &|| _ = Model::new(new.clone(), network.clone()),
        &|| _ = derive_model(&base, &new, &network),
        &|| _ = Classes::new_unordered(&model, &destinations),
        &|| _ = base.model().list_affected_destinations(&model, &destinations),
        &|| _ = base.apply_model(model.clone(), &destinations, &Progress::default()),
    ];
    cancellation.cancel();
    for (index, run_stage) in stages.iter().enumerate() {
        let result = cancellation.run(|| {
            run_stage();
            panic!("stage {index} finished although the flag is set")
        });
        assert!(result.is_err());
    }
}
