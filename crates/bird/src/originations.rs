//! The static routes of a router, and their comparison with learned routes.

use crate::encoding::encode_rank;
use crate::prefix_sets::{render_set, render_set_test};
use crate::{Export, render_block};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Bindings, Network, OriginContext};
use metaroute_policy::ir::{Member, Rank, Translator};
use metaroute_policy::{AbsentRank, Component, ComponentValue, Program};
use std::collections::BTreeMap;

/// The rank, or `None` for `absent`, and the members.
type RegisterValue = (Option<Rank>, Vec<Member>);
/// The prefixes that a router originates, by IP version and weight. No order depends on that of the inventory's rows.
pub(crate) type OwnRoutes = BTreeMap<(u8, Vec<RegisterValue>), Vec<IpNet>>;

/// Returns the originations that the policy does not prohibit, for each router.
pub(crate) fn list_own_routes(
    program: &Program,
    translator: &Translator,
    network: &Network,
    bindings: &Bindings,
) -> Vec<OwnRoutes> {
    let translate_value = |(component, value): (&Component, &ComponentValue)| {
        let members = match value {
            ComponentValue::Absent => return (None, Vec::new()),
            ComponentValue::Scalar(_) => Vec::new(),
            ComponentValue::Set(members) => members.iter().collect(),
            ComponentValue::Sequence(members) => members.iter().collect(),
        };
        let members = members.into_iter().map(|&member| translator.get_member(component, member));
        (Some(component.rank_value(value) - 1), members.sorted().dedup().collect())
    };
    let mut routes = vec![OwnRoutes::new(); network.router_count()];
    for (&prefix, destination) in network.prefixes().iter().zip(network.list_destinations()).sorted_unstable() {
        let version = if prefix.addr().is_ipv4() { 4 } else { 6 };
        for &origination in network.get_originations(destination) {
            if let Ok(weight) = program.originate(&OriginContext { program, bindings, origination, prefix }) {
                let values = program.components.iter().zip(&weight.0).map(translate_value).collect();
                routes[origination.router.index()].entry((version, values)).or_default().push(prefix);
            }
        }
    }
    routes
}

impl Export<'_> {
    /// Returns the statements of the filter that gives its weight to each own route whose prefix `is_selected`.
    pub(crate) fn render_own_filter(
        &self,
        own_routes: &OwnRoutes,
        version: u8,
        is_selected: impl Fn(&IpNet) -> bool,
    ) -> Vec<String> {
        let scope = &self.encoding.scope;
        let groups = own_routes.iter().filter(|((group_version, _), _)| *group_version == version);
        let groups =
            groups.map(|((_, values), prefixes)| (values, prefixes.iter().copied().filter(&is_selected).collect_vec()));
        let cases = groups.filter(|(_, prefixes)| !prefixes.is_empty()).map(|(values, prefixes)| {
            let stores = values.iter().enumerate().flat_map(|(id, (rank, members))| {
                let store = self.encoding.render_write(id, encode_rank(*rank));
                std::iter::once(store).chain(self.encoding.render_member_assignment(id, members))
            });
            let end = format!("write_field(0, {scope}_TAG);\n{scope}_store_rank(1);\naccept;");
            format!("if {} then {}", render_prefix_test(version, &prefixes), render_block(stores.chain([end])))
        });
        cases.chain(["reject;".to_owned()]).collect()
    }

    /// One protocol holds all prefixes of an IP version but the sorted `aggregates`, so that a change of weight withdraws none.
    pub(crate) fn render_originations(&self, own_routes: &OwnRoutes, version: u8, aggregates: &[IpNet]) -> String {
        let (scope, is_static) = (&self.encoding.scope, |prefix: &IpNet| aggregates.binary_search(prefix).is_err());
        let groups = own_routes.iter().filter(|((group_version, _), _)| *group_version == version);
        let filter = render_block(self.render_own_filter(own_routes, version, is_static));
        let channel = render_block([format!("table {scope}_table{version};\nimport filter {filter};")]);
        let routes = groups
            .flat_map(|(_, prefixes)| prefixes)
            .filter(|prefix| is_static(prefix))
            .sorted()
            .map(|prefix| format!("route {prefix} unreachable;"));
        let body = render_block(std::iter::once(format!("ipv{version} {channel};")).chain(routes));
        format!("protocol static {scope}_own{version} {body}")
    }

    /// BIRD ranks a static route against BGP routes by `preference` alone, so the filter compares whole weights.
    pub(crate) fn render_own_comparison(&self, own_routes: &OwnRoutes) -> String {
        let groups = own_routes.iter().map(|((version, values), prefixes)| {
            let comparisons = values.iter().enumerate().map(|(id, &(rank, _))| {
                let comparison = render_rank_comparison(rank, self.encoding.registers[id].absent);
                format!("{}\n{comparison}", self.encoding.render_read(id))
            });
            format!("if {} then {}", render_prefix_test(*version, prefixes), render_block(comparisons))
        });
        format!(
            "# Returns 0 if the weight beats this router's own origination of the prefix, and otherwise 2.\n\
             function {}_compare_with_own()\nint rank;\n{}",
            self.encoding.scope,
            render_block(groups.chain(["return 2;".to_owned()]))
        )
    }
}

fn render_prefix_test(version: u8, prefixes: &[IpNet]) -> String {
    let literal = render_set(prefixes.iter());
    render_set_test(version, &literal, &literal)
}

/// Returns a statement of `compare_with_own` that returns unless `rank` ties with `own`.
fn render_rank_comparison(own: Option<Rank>, absent: Option<AbsentRank>) -> String {
    // ABSENT is the largest number.
    let number = encode_rank(own);
    let is_better = match (own, absent) {
        (None, Some(AbsentRank::Best)) => "false".to_owned(),
        (_, Some(AbsentRank::Best)) => format!("rank < {number} || rank = ABSENT"),
        _ => format!("rank < {number}"),
    };
    format!("if rank != {number} then {{ if {is_better} then return 0; return 2; }}")
}
