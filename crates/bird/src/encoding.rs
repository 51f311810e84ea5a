//! Weights as 32-bit numbers in large communities, and the limits that follow.
//!
//! Register `id` has one community `(MARK, 2 * id + 1, rank)`. Each of its members adds `(MARK, 2 * id + 2, member)`.

use crate::limits::{ABSENT_RANK, compute_max_ranks, get_members};
use crate::multipath::FORWARDING_RANK_SUFFIX;
use crate::rank::{KEY_VARIABLES, RankLayout};
use crate::{ExportError, render_block, sanitize_identifier};
use itertools::Itertools;
use metaroute_network::hash_text;
use metaroute_policy::ir::{Member, Rank, Register};
use metaroute_policy::{AbsentRank, CommunityRange, ComponentId, Diagnostic, MemberPattern, Program};

pub(crate) struct Encoding {
    /// The start of every global identifier of the generation.
    pub(crate) scope: String,
    pub(crate) registers: Vec<Register>,
    /// For each register, a unique BIRD identifier.
    names: Vec<String>,
    has_members: Vec<bool>,
    /// The symbols that are communities, sorted.
    communities: Vec<String>,
    pub(crate) layout: RankLayout,
}

impl Encoding {
    /// `symbols` are those of the policy and the network.
    pub(crate) fn new(
        program: &Program,
        registers: Vec<Register>,
        symbols: &[String],
        generation: u32,
    ) -> Result<Self, Box<Diagnostic>> {
        let layout = RankLayout::new(&program.components, compute_max_ranks(program, symbols.len() as u64)?)?;
        let components = program.components.iter().enumerate();
        let names = components.map(|(id, component)| format!("{id}_{}", sanitize_identifier(&component.name)));
        let has_members = program.components.iter().map(|component| get_members(component).is_some()).collect();
        let communities = symbols
            .iter()
            .filter(|symbol| CommunityRange::parse_community(symbol).is_some())
            .cloned()
            .sorted()
            .collect();
        Ok(Self {
            has_members,
            communities,
            scope: format_scope(generation),
            registers,
            names: names.collect(),
            layout,
        })
    }

    pub(crate) fn render_field_constants(&self) -> String {
        (0..self.names.len()).map(|id| format!("define {} = {};", self.get_field_constant(id), 2 * id + 1)).join("\n")
    }

    pub(crate) fn render_rank_function(&self) -> String {
        format!(
            "# Stores the rank of the route's weight in the attributes that BIRD compares.\n\
             # own_order is 1 for the router's own origination, 0 for a route that beats it, and otherwise 2.\n\
             function {}_store_rank(int own_order)\n{}",
            self.scope,
            self.render_rank_body(self.registers.len())
        )
    }

    pub(crate) fn render_forwarding_rank_function(&self, component_count: usize) -> String {
        format!(
            "# Stores the rank in the components that must tie for `multipath`.\n\
             function {}{FORWARDING_RANK_SUFFIX}(int own_order)\n{}",
            self.scope,
            self.render_rank_body(component_count)
        )
    }

    /// Computes the three keys from the first `component_count` components of the route's weight. Smaller keys are better.
    fn render_rank_body(&self, component_count: usize) -> String {
        let mut statements = Vec::from(KEY_VARIABLES.map(|key| format!("{key} = 0;")));
        for (id, (register, max)) in self.registers.iter().zip(&self.layout.max_ranks).enumerate().take(component_count)
        {
            statements.push(self.render_read(id));
            // Routers with another inventory or version can add members that this export does not know.
            statements
                .extend(register.max_rank.is_none().then(|| format!("if rank > {max} && rank != ABSENT then reject;")));
            statements.extend(register.absent.map(|absent| match absent {
                AbsentRank::Best => "if rank = ABSENT then rank = 0; else rank = rank + 1;".to_owned(),
                AbsentRank::Worst => format!("if rank = ABSENT then rank = {max} + 1;"),
            }));
            statements.extend(self.layout.render_digits(id));
        }
        statements.push(
            "preference = 65535 - 3 * major_key - own_order;\n\
             bgp_local_pref = 4294967295 - middle_key;\n\
             bgp_med = minor_key;"
                .to_owned(),
        );
        format!("int rank; int major_key; int middle_key; int minor_key;\n{}", render_block(statements))
    }

    /// Returns the variable that holds a register's rank in the neighbor's route.
    pub(crate) fn get_old_variable(&self, id: ComponentId) -> String {
        format!("old{}", self.names[id])
    }

    /// Returns the constant that holds the field of a register's rank.
    pub(crate) fn get_field_constant(&self, id: ComponentId) -> String {
        format!("{}_FIELD{}", self.scope, self.names[id])
    }

    /// Returns the statements that replace the members of register `id`.
    pub(crate) fn render_member_assignment(&self, id: ComponentId, members: &[Member]) -> Vec<String> {
        let deletion =
            self.has_members[id].then(|| format!("bgp_large_community.delete([(MARK, {}, *)]);", get_member_field(id)));
        let additions = members.iter().map(|member| format!("bgp_large_community.add({});", render_member(id, member)));
        deletion.into_iter().chain(additions).collect()
    }

    /// Returns the set of the communities that stand for the matching members of register `id`, unless it is empty.
    pub(crate) fn render_pattern(&self, id: ComponentId, pattern: &MemberPattern) -> Option<String> {
        let items = match pattern {
            MemberPattern::Integers(ranges) => {
                let render_range =
                    |&[first, last]: &[u64; 2]| format!("(MARK, {}, {first}..{last})", get_member_field(id));
                ranges.iter().map(render_range).join(", ")
            }
            MemberPattern::Communities(_) => {
                let matches = self.communities.iter().filter(|text| pattern.contains_symbol(text));
                matches.map(|text| render_member(id, &Member::Symbol(text.as_str().into()))).join(", ")
            }
        };
        (!items.is_empty()).then(|| format!("[{items}]"))
    }

    /// Returns the statement that loads a register's rank from the route into the variable `rank`.
    pub(crate) fn render_read(&self, id: ComponentId) -> String {
        format!("rank = read_field({});", self.get_field_constant(id))
    }

    /// Returns the statement that stores `rank` in the route.
    pub(crate) fn render_write(&self, id: ComponentId, rank: impl std::fmt::Display) -> String {
        format!("write_field({}, {rank});", self.get_field_constant(id))
    }
}

pub(crate) fn format_scope(generation: u32) -> String {
    format!("g{generation}")
}

pub(crate) fn encode_rank(rank: Option<Rank>) -> u64 {
    rank.unwrap_or(ABSENT_RANK)
}

pub(crate) fn get_member_field(id: ComponentId) -> usize {
    2 * id + 2
}

/// A hash keeps the code of a symbol the same when the inventory changes.
fn encode_text(text: &str) -> u32 {
    hash_text(text) as u32
}

pub(crate) fn check_symbol_codes(symbols: &[String]) -> Result<(), ExportError> {
    let codes = symbols.iter().map(|symbol| (encode_text(symbol), symbol)).sorted_unstable();
    match codes.tuple_windows().find(|(first, second)| first.0 == second.0) {
        Some(((_, first), (_, second))) => Err(ExportError::UnsupportedNetwork(format!(
            "symbols {first:?} and {second:?} have the same 32-bit hash; rename one of them"
        ))),
        None => Ok(()),
    }
}

/// Returns the community that stands for `member` of register `id`.
pub(crate) fn render_member(id: ComponentId, member: &Member) -> String {
    let field = get_member_field(id);
    match member {
        Member::Integer(value) => format!("(MARK, {field}, {value})"),
        Member::Symbol(text) => format!("(MARK, {field}, {} /* {} */)", encode_text(text), sanitize_identifier(text)),
    }
}
