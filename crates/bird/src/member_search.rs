//! A disjunction with one clause for each member of a set, such as the origin validation of a tag set.

use crate::encoding::get_member_field;
use crate::filter::{FilterWriter, SharedFunction};
use crate::render_block;
use itertools::Itertools;
use metaroute_policy::ComponentId;
use metaroute_policy::ir::{Member, Predicate};

const MIN_CLAUSE_COUNT: usize = 32;

/// Returns the register, member and prefix test of `has MEMBER and prefix in LIST`.
fn split_clause(clause: &Predicate) -> Option<(ComponentId, u32, &Predicate)> {
    let Predicate::All(operands) = clause else { return None };
    let [Predicate::Has { register, member: Member::Integer(member) }, test @ Predicate::PrefixIn(_)] = &operands[..]
    else {
        return None;
    };
    Some((*register, (*member).try_into().ok()?, test))
}

impl FilterWriter<'_> {
    /// Returns the call of a function that evaluates only the clauses of the route's members, if `clauses` has that form.
    pub(crate) fn render_member_search(&mut self, clauses: &[Predicate]) -> Option<String> {
        let clauses: Vec<_> = clauses.iter().map(split_clause).collect::<Option<_>>()?;
        let field = get_member_field(clauses.iter().map(|clause| clause.0).all_equal_value().ok()?);
        if clauses.len() < MIN_CLAUSE_COUNT || !clauses.iter().map(|clause| clause.1).all_unique() {
            return None;
        }
        let sorted = clauses.into_iter().sorted_unstable_by_key(|clause| clause.1);
        let tests = sorted.map(|(_, member, test)| (member, self.render_predicate(test))).collect_vec();
        let search =
            format!("if item.asn = MARK && item.data1 = {field} && (\n{}\n) then return true;", render_search(&tests));
        let name = format!("{}_test{}", self.encoding.scope, self.functions.len());
        let function = self.functions.entry(search).or_insert_with_key(|search| SharedFunction {
            definition: format!(
                "function {name}(lclist members)\n{}",
                render_block([format!("for lc item in members do {{ {search} }}\nreturn false;")])
            ),
            call: format!("{name}(old_communities)"),
        });
        Some(function.call.clone())
    }
}

/// A binary search in the sorted `tests`. It is one expression, because BIRD 2 parses 50,000 branches too slowly.
fn render_search(tests: &[(u32, String)]) -> String {
    if let [(member, test)] = tests {
        return format!("item.data2 = {member} && ({test})");
    }
    let (lower, upper) = tests.split_at(tests.len() / 2);
    let (pivot, lower, upper) = (upper[0].0, render_search(lower), render_search(upper));
    format!("(item.data2 < {pivot} && ({lower})) ||\n(item.data2 >= {pivot} && ({upper}))")
}
