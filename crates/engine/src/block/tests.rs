use super::{Block, WeightReferences};
use crate::compile::PROHIBITED_KEY;
use crate::recheck::recheck_table;
use crate::simd::{InstructionSet, Word};
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT, PROHIBITED_SLOT};
use crate::{ClassId, Classes, LANE_COUNT, Model, Table, ViolationKind};
use itertools::Itertools;
use metaroute_network::{DestinationId, GeneratorOptions, Network, RouterId, generate_network};
use metaroute_policy::{Sources, compile};
use std::sync::Arc;

const POLICY: &str = "
    attribute router.region: symbol(8)
    let regions = tags(router.region, rank = count) { originate {router.region}  extend insert router.region }
    policy test = lex(regions, distance(max = 15) { originate 0  extend add 1 })";

/// The triangle `a b c` with the tail `c d e`. Router `a` originates one prefix.
fn create_triangle() -> Model {
    let routers = "name,region\na,x\nb,x\nc,y\nd,y\ne,z";
    let network = Network::from_csv(routers, "router,neighbor\na,b\na,c\nb,c\nc,d\nd,e", "prefix,router\n10.0.0.0/8,a");
    Model::new(Arc::new(compile(&Sources::from_text("test.mr", POLICY)).unwrap()), network.unwrap()).unwrap()
}

fn load_first_block(model: &Model) -> Block {
    let classes = Classes::new(model, &model.network().list_destinations().collect_vec());
    let mut block = Block::new(model, model.full_graph());
    block.load_classes(
        model,
        model.full_graph(),
        &classes,
        &ClassId::list_first(classes.len()).rev().take(LANE_COUNT).collect_vec(),
    );
    block
}

fn converge_first_block(model: &Model, instruction_set: InstructionSet) -> Block {
    let mut block = Block { instruction_set, ..load_first_block(model) };
    block.converge(model, model.full_graph());
    block
}

/// Returns the violations after `corrupt` has changed word `index` of the route of `router`.
fn audit_corrupt_word(router: RouterId, index: usize, corrupt: impl Fn(u64) -> u64) -> Vec<(RouterId, ViolationKind)> {
    let model = create_triangle();
    let results = InstructionSet::list_supported().iter().map(|&instruction_set| {
        let mut block = converge_first_block(&model, instruction_set);
        let word = &mut block.get_routes_mut(&model, router.0)[index].0[0];
        *word = corrupt(*word);
        block.audit(&model, model.full_graph()).remove(0).violations
    });
    results.collect_vec().into_iter().all_equal_value().unwrap()
}

fn corrupt_slot(model: &Model, router: RouterId, slot: u32) -> Table {
    let mut table = converge_first_block(model, InstructionSet::list_supported()[0])
        .save_tables(model, model.full_graph(), false)
        .remove(0);
    Arc::make_mut(&mut table.words)[0] = table.words[0] & !(0xff << (8 * router.0)) | u64::from(slot) << (8 * router.0);
    table
}

fn audit_corrupt_slot(router: RouterId, slot: u32) -> Vec<(RouterId, ViolationKind)> {
    let model = create_triangle();
    let mut block = load_first_block(&model);
    block.restore_tables(&model, model.full_graph(), &[Some(Arc::new(corrupt_slot(&model, router, slot)))]);
    block.audit(&model, model.full_graph()).remove(0).violations.into_iter().sorted_by_key(|entry| entry.0).collect()
}

#[test]
fn audit_accepts_converged_routes() {
    assert_eq!(audit_corrupt_word(RouterId(4), 0, |key| key), []);
    assert_eq!(audit_corrupt_slot(RouterId(4), FIRST_ARC_SLOT), []);
}

#[test]
fn audit_finds_a_selection_that_is_not_best() {
    assert_eq!(audit_corrupt_slot(RouterId(2), FIRST_ARC_SLOT + 1), [(RouterId(2), ViolationKind::NotBest)]);
}

#[test]
fn audit_finds_a_missing_route() {
    assert_eq!(audit_corrupt_word(RouterId(4), 0, |_| PROHIBITED_KEY), [(RouterId(4), ViolationKind::NotBest)]);
}

#[test]
fn audit_finds_a_wrong_rank_or_tag() {
    let one_hop = create_triangle().layout.slot_mask + 1;
    assert_eq!(audit_corrupt_word(RouterId(4), 0, |key| key - one_hop), [(RouterId(4), ViolationKind::WrongExtension)]);
    assert_eq!(audit_corrupt_word(RouterId(4), 1, |tags| tags ^ 1), [(RouterId(4), ViolationKind::WrongExtension)]);
}

#[test]
fn audit_finds_a_stale_path() {
    assert_eq!(
        audit_corrupt_slot(RouterId(3), PROHIBITED_SLOT),
        [(RouterId(3), ViolationKind::NotBest), (RouterId(4), ViolationKind::WrongExtension)]
    );
    assert_eq!(audit_corrupt_slot(RouterId(4), ORIGINATED_SLOT), [(RouterId(4), ViolationKind::WrongExtension)]);
}

#[test]
fn audit_finds_a_forwarding_loop() {
    let expected = [(RouterId(3), ViolationKind::ForwardingLoop), (RouterId(4), ViolationKind::ForwardingLoop)];
    assert_eq!(audit_corrupt_slot(RouterId(3), FIRST_ARC_SLOT + 1), expected);
}

#[test]
fn recheck_finds_a_selection_that_is_not_best() {
    let model = create_triangle();
    assert_eq!(recheck_table(&model, DestinationId(0), &corrupt_slot(&model, RouterId(2), FIRST_ARC_SLOT), 1), []);
    assert_eq!(
        recheck_table(&model, DestinationId(0), &corrupt_slot(&model, RouterId(2), FIRST_ARC_SLOT + 1), 1),
        [(RouterId(2), ViolationKind::NotBest)]
    );
}

#[test]
fn all_instruction_sets_give_the_same_tables() {
    let network = generate_network(GeneratorOptions::SMALL).unwrap().files.parse().unwrap();
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/policies/accepted")).unwrap();
    let paths =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("mr".as_ref())).collect_vec();
    assert!(!paths.is_empty());
    for path in paths {
        let model = Model::new(Arc::new(compile(&Sources::load(&path).unwrap()).unwrap()), network.clone()).unwrap();
        let mut results = InstructionSet::list_supported().iter().map(|&instruction_set| {
            let tables = converge_first_block(&model, instruction_set).save_tables(&model, model.full_graph(), false);
            assert!(tables.iter().all(|table| table.findings.violations.is_empty()), "{path:?} on {instruction_set:?}");
            tables.into_iter().map(|table| (table.words, table.findings.hash_sum)).collect_vec()
        });
        assert!(results.all_equal(), "{path:?}");
    }
}

/// Unless links change sets, an id has only enough bits for the distinct sets of a block.
#[test]
fn a_received_set_gets_no_new_id_if_no_link_changes_sets() {
    let members = (0..100).join(", ");
    let source = format!(
        "attribute router.asn: 0..99
        let origin_as = tags(router.asn, rank = none) {{ originate {{router.asn}}  extend keep }}
        let hops = distance(max = 15) {{ originate 0  extend add 1 }}
        policy test = filter(lex(hops, origin_as)) {{ deny router.asn == 1 and route.origin_as has any [{members}] }}"
    );
    let network = Network::from_csv(
        &format!("name,asn\n{}", (0..100).map(|router| format!("n{router},{router}")).join("\n")),
        &format!("router,neighbor\n{}", (1..100).map(|router| format!("n0,n{router}")).join("\n")),
        &format!("prefix,router\n{}", (0..100).map(|router| format!("10.{router}.0.0/16,n{router}")).join("\n")),
    );
    let model = Model::new(Arc::new(compile(&Sources::from_text("test.mr", &source)).unwrap()), network.unwrap());
    let model = model.unwrap();
    assert!(!model.layout.changes_interned_sets);
    let (block, node) =
        (converge_first_block(&model, InstructionSet::list_supported()[0]), model.full_graph().get_node(RouterId(0)));
    let (mut references, mut bytes, lanes) = (WeightReferences::default(), Vec::new(), block.used_lanes());
    references.reset(&model);
    block.encode_weights(&model, (node, lanes), &mut references, &mut bytes);
    references.reset(&model);
    block.decode_weights(&model, &mut &bytes[..], lanes, &mut references).unwrap();
    let [bits] = model.layout.dynamic_sets[..] else { panic!("`origin_as` must be interned") };
    let list_ids = |row: &[Word]| row[bits.word].0.map(|word| word & bits.mask);
    assert_eq!(list_ids(&references.row), list_ids(block.get_routes(&model, node)));
}
