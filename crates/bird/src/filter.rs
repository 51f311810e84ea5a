//! The import filter of a session, from the core IR of one direction of a link.

use crate::encoding::{Encoding, encode_rank, render_member};
use crate::prefix_sets::PrefixSets;
use crate::render_block;
use indexmap::IndexMap;
use itertools::Itertools;
use metaroute_network::{ArcContext, Bindings, Network, OriginContext};
use metaroute_policy::ir::{Part, Predicate, Shared, Specializer, Statement, Translator, Update};
use metaroute_policy::{ComponentId, Context, DISCARD_TEST, Program};

const REJECT: &str = "reject;";
/// The name of the function that applies the `discard` rules, after the scope of its generation.
pub(crate) const DISCARD_SUFFIX: &str = "_apply_discards";

/// What a policy does to a route over one arc.
pub(crate) struct Extension {
    denials: Shared<Statement>,
    registers: Vec<Shared<Statement>>,
}

/// Returns the extension of each arc.
pub(crate) fn list_extensions(
    program: &Program,
    translator: &Translator,
    network: &Network,
    bindings: &Bindings,
) -> Vec<Extension> {
    let mut denials = Specializer::new(translator, Part::Denials);
    // The neighbor can run another version of the policy.
    let parts = (0..program.components.len()).map(Part::ExactExtend);
    let mut registers = parts.map(|part| Specializer::new(translator, part)).collect_vec();
    let specialize_arc = |arc| {
        let context = ArcContext { program, network, bindings, arc, prefix: Default::default() };
        let specialize = |specializer: &mut Specializer| {
            let id = specializer.specialize(&|operand| context.get_value(operand));
            specializer.get_statement(id).clone()
        };
        Extension { denials: specialize(&mut denials), registers: registers.iter_mut().map(specialize).collect() }
    };
    network.list_arcs().map(specialize_arc).collect()
}

/// Returns the `discard` rules of each router, unless the policy has none.
pub(crate) fn list_discards(
    program: &Program,
    translator: &Translator,
    network: &Network,
    bindings: &Bindings,
) -> Vec<Shared<Statement>> {
    if program.route_tests.is_empty() {
        return Vec::new();
    }
    let mut specializer = Specializer::new(translator, Part::RouteTest(DISCARD_TEST));
    let specialize_router = |router| {
        let context = OriginContext::for_router(program, bindings, router, Default::default());
        let id = specializer.specialize(&|operand| context.get_value(operand));
        specializer.get_statement(id).clone()
    };
    network.list_routers().map(specialize_router).collect()
}

pub(crate) struct SharedFunction {
    pub(crate) definition: String,
    pub(crate) call: String,
}

/// Renders the filters of one router.
pub(crate) struct FilterWriter<'a> {
    pub(crate) encoding: &'a Encoding,
    pub(crate) translator: &'a Translator,
    pub(crate) prefix_sets: PrefixSets<'a>,
    /// By the expression that each returns. A function calls only earlier ones.
    pub(crate) functions: IndexMap<String, SharedFunction>,
    /// The expression of each lookup in a VRP table.
    pub(crate) lookups: IndexMap<Predicate, String>,
}

impl<'a> FilterWriter<'a> {
    pub(crate) fn new(encoding: &'a Encoding, translator: &'a Translator) -> Self {
        Self {
            encoding,
            translator,
            prefix_sets: PrefixSets::new(&encoding.scope),
            functions: IndexMap::new(),
            lookups: IndexMap::new(),
        }
    }

    /// Returns a filter's variables and body. `assignments` apply to a route that it accepts.
    pub(crate) fn render_filter(&mut self, extension: &Extension, assignments: Vec<String>) -> String {
        let (encoding, scope) = (self.encoding, &self.encoding.scope);
        let mut declarations = "lclist old_communities; int rank; bool is_matched;".to_owned();
        let mut statements =
            vec![format!("if read_field(0) != {scope}_TAG then reject;\nold_communities = bgp_large_community;")];
        for id in 0..extension.registers.len() {
            let old = encoding.get_old_variable(id);
            declarations += &format!("\nint {old};");
            statements.push(format!("{old} = read_field({});", encoding.get_field_constant(id)));
        }
        statements.extend(self.render_statement(0, &extension.denials));
        for (id, statement) in extension.registers.iter().enumerate().filter(|(_, statement)| !statement.is_keep()) {
            statements.push(format!("rank = {};", encoding.get_old_variable(id)));
            statements.extend(self.render_statement(id, statement));
            statements.push(encoding.render_write(id, "rank"));
        }
        statements.extend(assignments);
        statements.push(format!("{scope}_store_rank({scope}_compare_with_own());\naccept;"));
        format!("{declarations}\n{}", render_block(statements))
    }

    /// Returns the function that makes a route a blackhole if `test` prohibits it. Its name is the scope and `suffix`.
    pub(crate) fn render_blackhole_function(&mut self, suffix: &str, comment: &str, test: &Statement) -> String {
        let (encoding, ids) = (self.encoding, 0..self.encoding.registers.len());
        let declarations = ids.clone().map(|id| format!(" int {};", encoding.get_old_variable(id))).join("");
        let reads = ids
            .map(|id| format!("{} = read_field({});", encoding.get_old_variable(id), encoding.get_field_constant(id)));
        let test = format!("if {} then dest = RTD_BLACKHOLE;", self.render_predicate(&test.to_prohibition()));
        format!(
            "# {comment}\nfunction {}{suffix}()\nlclist old_communities;{declarations}\n{}",
            encoding.scope,
            render_block(itertools::chain!(["old_communities = bgp_large_community;".to_owned()], reads, [test]))
        )
    }

    fn render_statement(&mut self, id: ComponentId, statement: &Statement) -> Vec<String> {
        let rules = statement.list_rules();
        let branches = rules
            .map(|rule| (self.render_predicate(&rule.predicate), self.render_statement(id, &rule.statement)))
            .collect_vec();
        let render_if = |(expression, body)| format!("if {expression} then {}", render_block(body));
        match statement {
            Statement::Sequence(steps) => steps.iter().flat_map(|step| self.render_statement(id, step)).collect(),
            Statement::FirstMatch { otherwise, .. } if branches.iter().all(|(_, body)| *body == [REJECT]) => {
                branches.into_iter().map(render_if).chain(self.render_statement(id, otherwise)).collect()
            }
            Statement::FirstMatch { otherwise, .. } => render_branches(branches, self.render_statement(id, otherwise)),
            Statement::EveryMatch { .. } => branches.into_iter().map(render_if).collect(),
            Statement::Prohibit => vec![REJECT.to_owned()],
            Statement::Assign { rank, members } => {
                let assignment = format!("rank = {};", encode_rank(*rank));
                std::iter::once(assignment).chain(self.encoding.render_member_assignment(id, members)).collect()
            }
            Statement::Update(update) => {
                let register = self.encoding.registers[id];
                let body = vec![render_update(self.encoding, id, update)];
                if register.absent.is_some() { vec![render_if(("rank != ABSENT".to_owned(), body))] } else { body }
            }
        }
    }
}

fn render_update(encoding: &Encoding, id: ComponentId, update: &Update) -> String {
    let get_max_rank = || encoding.registers[id].max_rank.expect("only insertions and removals update a sum of costs");
    match *update {
        Update::Map(ref pairs) => {
            let arms = pairs.iter().map(|(from, to)| format!("{from}: rank = {to}; "));
            format!("case rank {{ {}else: reject; }}", arms.format(""))
        }
        Update::Add { amount, saturates } => render_addition(amount, get_max_rank(), saturates),
        Update::AtLeast(bound) => format!("if rank < {bound} then rank = {bound};"),
        Update::AtMost(bound) => format!("if rank > {bound} then rank = {bound};"),
        Update::Scale { factor, scale } => {
            format!("rank = {max} - multiply_ratio({max} - rank, {factor}, {scale});", max = get_max_rank())
        }
        Update::Insert { ref member, cost } => {
            let member = render_member(id, member);
            let body = render_block([format!("bgp_large_community.add({member});\nrank = rank + {cost};")]);
            format!("if {member} !~ bgp_large_community then {body}")
        }
        Update::Remove { ref member, cost } => {
            let member = render_member(id, member);
            let body = render_block([format!("bgp_large_community.delete({member});\nrank = rank - {cost};")]);
            format!("if {member} ~ bgp_large_community then {body}")
        }
        Update::RemoveMatching(ref pattern) => encoding
            .render_pattern(id, pattern)
            .map_or(String::new(), |set| format!("bgp_large_community.delete({set});")),
        Update::Exclude(ref member) => format!("if {} ~ bgp_large_community then reject;", render_member(id, member)),
    }
}

/// Runs the statements of the first branch whose expression holds. Each `else if` would take a frame of BIRD's stack.
/// A branch sets `is_matched` last, so nested chains share the variable.
fn render_branches(branches: Vec<(String, Vec<String>)>, otherwise: Vec<String>) -> Vec<String> {
    let branches = match branches.into_iter().at_most_one() {
        Ok(None) => return otherwise,
        Ok(Some((expression, body))) => {
            return vec![format!("if {expression} then {} else {}", render_block(body), render_block(otherwise))];
        }
        Err(branches) => branches,
    };
    let mut statements = vec!["is_matched = false;".to_owned()];
    for (expression, mut body) in branches {
        body.push("is_matched = true;".to_owned());
        statements.push(format!("if !is_matched && ({expression}) then {}", render_block(body)));
    }
    statements.push(format!("if !is_matched then {}", render_block(otherwise)));
    statements
}

/// Tests before it adds, because BIRD's arithmetic wraps silently.
fn render_addition(amount: u64, max: u64, saturates: bool) -> String {
    let on_overflow = if saturates { format!("rank = {max};") } else { REJECT.to_owned() };
    match max.checked_sub(amount) {
        Some(limit) => format!("if rank > {limit} then {on_overflow} else rank = rank + {amount};"),
        None => on_overflow,
    }
}
