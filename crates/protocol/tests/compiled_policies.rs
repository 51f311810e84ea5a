//! A worker that receives each version as a patch must have the policy and the routes of one that compiles the sources.

use std::sync::Arc;

use metaroute_engine::{Model, Progress, ShardSetup, Simulation};
use metaroute_network::{GeneratorOptions, Network, generate_network};
use metaroute_policy::ir::{CompiledPolicy, EncodedNode};
use metaroute_policy::{Sources, compile};
use metaroute_protocol::{Blob, BlobPatch, Bytes, ShardId};
use metaroute_testing::{EditSequence, LongLists, VersionChain, create_rng, for_each_seed};

/// The last version of a leader and a worker.
#[derive(Default)]
struct Nodes {
    blobs: Option<[Blob; 2]>,
    simulation: Option<Simulation>,
}

fn compute_encoding_hash(model: &Arc<Model>) -> u64 {
    ShardSetup::new(model.clone(), &vec![ShardId(0); model.network().router_count()], ShardId(0), None)
        .compute_encoding_hash()
}

impl Nodes {
    /// Returns the number of bytes that the worker receives.
    fn transfer_policy(&mut self, sources: &Sources) -> (CompiledPolicy, u64) {
        let sent = Blob::from_value(sources.clone()).compile_policy().unwrap();
        let patch = self.blobs.as_ref().and_then(|[old, copy]| Some((BlobPatch::compute(old, &sent)?, copy)));
        let (received, byte_count) = match patch {
            Some((patch, old)) => (patch.apply(old).unwrap(), patch.blob.id().length),
            None => (Blob::from(Bytes::from(sent.clone())), sent.id().length),
        };
        let policy = CompiledPolicy::decode(&received, sources.clone().into()).unwrap();
        self.blobs = Some([sent, received]);
        (policy, byte_count)
    }

    fn assert_version(&mut self, sources: &Sources, network: &Network) {
        let policy = Arc::new(self.transfer_policy(sources).0);
        let recompiled = policy.recompile().expect("the received policy differs from its sources");
        let expected = Arc::new(Model::build(recompiled.into(), network.clone(), None).unwrap());
        let base = self.simulation.take();
        let model = Model::build(policy, network.clone(), base.as_ref().map(|base| &**base.model())).unwrap();
        let (model, destinations) = (Arc::new(model), Vec::from_iter(network.list_destinations()));
        let [warnings, expected_warnings] =
            [&model, &expected].map(|model| model.compiled_policy().format_warnings(model.bindings().warnings()));
        assert_eq!(warnings, expected_warnings);
        assert_eq!(compute_encoding_hash(&model), compute_encoding_hash(&expected), "the layout differs");
        let simulation = match base {
            Some(base) => base.apply_model(model, &destinations, &Progress::default()),
            None => Simulation::converge(model, &destinations, &Progress::default()),
        };
        let expected = Simulation::converge(expected, &destinations, &Progress::default());
        assert_eq!(
            (simulation.totals().digest, &expected.totals().violations[..]),
            (expected.totals().digest, &[][..])
        );
        self.simulation = Some(simulation);
    }
}

fn create_network() -> Network {
    generate_network(GeneratorOptions { destination_count: 6, ..GeneratorOptions::SMALL })
        .unwrap()
        .files
        .parse()
        .unwrap()
}

#[test]
fn each_version_of_a_random_chain_equals_its_sources() {
    for_each_seed(80, |seed| {
        let (mut chain, mut nodes) = (VersionChain::new(seed), Nodes::default());
        for _ in 0..20 {
            nodes.assert_version(&chain.policy.sources, &chain.network);
            chain.apply_random_change();
        }
    });
}

#[test]
fn each_version_with_named_lists_equals_its_sources() {
    for_each_seed(32, |seed| {
        let (mut sequence, mut nodes) = (EditSequence::new(seed), Nodes::default());
        for _ in 0..if sequence.policy.program.denials.len() > 50 { 6 } else { 25 } {
            nodes.assert_version(&sequence.policy.sources, &sequence.network);
            sequence.edit_policy();
        }
    });
}

#[test]
fn refresh_of_a_list_that_all_rules_read_changes_no_rule() {
    let encode_rules = |definition: &str, entry: &str| {
        let rules: String =
            (0..100).map(|index| format!("deny router.name == \"r{index}\" and prefix in bogons\n")).collect();
        let text = format!(
            "let bogons = {}
            policy main = filter(distance(max = 9) {{ originate 0  extend add 1 }}) {{ {rules} }}",
            definition.replace("ENTRY", entry)
        );
        let sources = Sources::new("main.mr", [("main.mr".into(), text), ("list.txt".into(), entry.into())].into());
        EncodedNode::children(&Blob::from_value(sources).compile_policy().unwrap()).last().unwrap().id()
    };
    for definition in ["prefixes(\"list.txt\") orlonger", "[ENTRY, 192.0.2.0/24]"] {
        assert_eq!(encode_rules(definition, "10.0.0.0/8"), encode_rules(definition, "11.0.0.0/8"), "{definition}");
    }
}

#[test]
fn each_version_of_long_lists_equals_its_sources() {
    let network = create_network();
    for_each_seed(6, |seed| {
        let (rng, mut nodes) = (&mut create_rng(seed), Nodes::default());
        let mut lists = LongLists::new(rng, &network, 2000);
        for _ in 0..10 {
            nodes.assert_version(&lists.to_sources(), &network);
            lists.apply_edit(rng);
        }
    });
}

#[test]
fn edit_of_a_rule_and_a_list_is_a_small_patch_and_shares_the_other_lists() {
    let create_sources = |extra_rule: &str, extra_entry: &str| {
        let format_rule = |index| {
            format!("deny router.name == \"r{index}\" and prefix in [10.{}.{}.0/24]\n", index / 256, index % 256)
        };
        let rules: Vec<_> = (0..10_000).map(format_rule).collect();
        let entries: String = (0..30_000).map(|index| format!("11.{}.{}.0/24\n", index / 256, index % 256)).collect();
        let (before, after) = (rules[..4_000].concat(), rules[4_000..].concat());
        let text = format!(
            "policy main = filter(distance(max = 9) {{ originate 0  extend add 1 }}) {{
                {before} {extra_rule} {after} deny prefix in prefixes(\"list.txt\") exact }}"
        );
        Sources::new("main.mr", [("main.mr".into(), text), ("list.txt".into(), entries + extra_entry)].into())
    };
    let (mut nodes, edited) = (Nodes::default(), create_sources("deny prefix in [12.0.0.0/8] exact", "11.7.7.128/25"));
    let (old, whole_count) = nodes.transfer_policy(&create_sources("", ""));
    let (new, patch_count) = nodes.transfer_policy(&edited);
    assert!(whole_count > 500_000 && patch_count < whole_count / 100, "{whole_count} and {patch_count} bytes");
    assert!(new.shares_declarations_with(&old));
    assert!(std::ptr::eq(old.prefix_lists()[9_000].ranges(), new.prefix_lists()[9_001].ranges()));
    assert_eq!(new.load_policy().program, compile(&edited).unwrap().program);
}

#[test]
fn policy_that_differs_from_its_sources_fails_the_recheck() {
    let [sources, other] = [1, 2].map(|amount| {
        Sources::from_text("main.mr", format!("policy main = distance(max = 9) {{ originate 0  extend add {amount} }}"))
    });
    let blob = Blob::from_value(other).compile_policy().unwrap();
    assert!(CompiledPolicy::decode(&blob, sources.into()).unwrap().recompile().is_none());
}
