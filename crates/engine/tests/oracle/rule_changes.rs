//! A link that an edit's guard does not select must have the same tests and operations in both versions.

use std::collections::BTreeSet;

use metaroute_engine::Model;
use metaroute_network::{ArcContext, ArcId, GeneratorOptions, Network, RouterId, generate_network};
use metaroute_policy::ir::{
    Fingerprint, Part, Predicate, ProgramDifference, SiteTable, Specializer, Statement, Translator, compute_fingerprint,
};
use metaroute_policy::{Context, Operand, Policy, Value, compile};
use metaroute_testing::{LongLists, VersionChain, compile_policy, create_rng, for_each_seed};

fn collect_tests(predicate: &Predicate, leaves: &mut BTreeSet<Fingerprint>) {
    match predicate {
        Predicate::Not(operand) => collect_tests(operand, leaves),
        Predicate::All(operands) | Predicate::Any(operands) => {
            operands.iter().for_each(|operand| collect_tests(operand, leaves))
        }
        _ => _ = leaves.insert(compute_fingerprint(predicate)),
    }
}

fn collect_leaves(statement: &Statement, leaves: &mut BTreeSet<Fingerprint>) {
    for rule in statement.list_rules() {
        collect_tests(&rule.predicate, leaves);
        collect_leaves(&rule.statement, leaves);
    }
    match statement {
        Statement::Sequence(steps) => steps.iter().for_each(|step| collect_leaves(step, leaves)),
        Statement::FirstMatch { otherwise, .. } => collect_leaves(otherwise, leaves),
        Statement::EveryMatch { .. } => {}
        _ => _ = leaves.insert(compute_fingerprint(statement)),
    }
}

fn read_arc(model: &Model, arc: ArcId) -> impl Fn(Operand) -> Value {
    let (program, network, bindings) = (&model.policy().program, model.network(), model.bindings());
    move |operand| ArcContext { program, network, bindings, arc, prefix: Default::default() }.get_value(operand)
}

struct Arcs<'a>(&'a Model);

impl SiteTable for Arcs<'_> {
    type Site = ArcId;

    fn list_sites(&self) -> Vec<ArcId> {
        self.0.network().list_arcs().collect()
    }

    fn find_sites(&self, operand: Operand, values: &[Value]) -> Vec<ArcId> {
        self.0.network().list_arcs().filter(|&arc| values.contains(&self.read_site(arc)(operand))).collect()
    }

    fn read_site(&self, arc: ArcId) -> impl Fn(Operand) -> Value {
        read_arc(self.0, arc)
    }
}

/// Returns the number of selected arcs, summed over the parts, unless the registers differ.
fn assert_rule_changes(policies: [&Policy; 2], network: &Network) -> Option<usize> {
    let models = policies.map(|policy| Model::new(policy.clone().into(), network.clone()).ok());
    let [old, new] = [models[0].as_ref()?, models[1].as_ref()?];
    let translators = [old, new].map(|model| Translator::new(&model.policy().program, model.bindings().symbols()));
    let difference = ProgramDifference::from_rules(&translators[0], &translators[1])?;
    let parts = (0..difference.parts.len() - 1).map(Part::Extend).chain([Part::Denials]);
    let count_selected = |(part, guard): (_, &metaroute_policy::ir::Guard)| {
        let selected = guard.select_sites(&translators[1], &Arcs(new));
        let mut specializers = translators.each_ref().map(|translator| Specializer::new(translator, part));
        for arc in network.list_arcs().filter(|arc| selected.binary_search(arc).is_err()) {
            let reads = [old, new].map(|model| read_arc(model, arc));
            let [old_leaves, leaves] = [0, 1].map(|side| {
                let (id, mut leaves) = (specializers[side].specialize(&reads[side]), BTreeSet::new());
                collect_leaves(specializers[side].get_statement(id), &mut leaves);
                leaves
            });
            let has_same_inputs = guard.has_same_inputs((&translators[0], &reads[0]), (&translators[1], &reads[1]));
            assert!(old_leaves == leaves || !has_same_inputs, "{part:?} of arc {arc} has changed");
        }
        selected.len()
    };
    Some(parts.zip(&difference.parts).map(count_selected).sum())
}

fn create_network() -> Network {
    generate_network(GeneratorOptions { destination_count: 6, ..GeneratorOptions::SMALL })
        .unwrap()
        .files
        .parse()
        .unwrap()
}

#[test]
fn random_edits_change_only_selected_arcs() {
    for_each_seed(150, |seed| {
        let mut chain = VersionChain::new(seed);
        for _ in 0..20 {
            let old = chain.policy.clone();
            chain.apply_random_change();
            assert_rule_changes([&old, &chain.policy], &chain.network);
        }
    });
}

#[test]
fn edits_of_long_lists_change_only_selected_arcs() {
    let network = create_network();
    for_each_seed(12, |seed| {
        let rng = &mut create_rng(seed);
        // At a tenth of 80, edits move lists across the length from which they are indexed.
        let mut lists = LongLists::new(rng, &network, if seed % 3 == 0 { 2000 } else { 80 });
        for _ in 0..12 {
            let old = compile(&lists.to_sources()).unwrap();
            lists.apply_edit(rng);
            assert_rule_changes([&old, &compile(&lists.to_sources()).unwrap()], &network).unwrap();
        }
    });
}

#[test]
fn edit_for_one_router_selects_only_its_arcs() {
    let network = create_network();
    let test = format!("router.name == {:?}", network.get_router_name(RouterId(3)));
    let create_policy = |(action, denial): (&str, &str)| {
        let [action, denial] = [action, denial].map(|text| text.replace("TEST", &test));
        let hops = format!("distance(max = 99) {{ originate 0  extend {action} }}");
        compile_policy(&format!(
            "let hops = {hops}  policy main = filter(hops) {{ deny router.name == \"x\" {denial} }}"
        ))
    };
    let versions = [
        ("add 1", ""),
        ("if TEST then add 2 else add 1", ""),
        ("if TEST and route.hops > 3 then add 1 else add 1", ""),
        ("do { add 1, if TEST then add 2 else keep }", ""),
        ("add 1", "or (TEST and prefix in [10.0.0.0/8])"),
        ("add 1", "deny TEST"),
    ];
    let policies = versions.map(create_policy);
    for policy in &policies[1..] {
        for pair in [[&policies[0], policy], [policy, &policies[0]]] {
            assert_eq!(assert_rule_changes(pair, &network), Some(network.get_incoming_arcs(RouterId(3)).len()));
        }
    }
}
