//! A flowchart as a route map, whose entries jump forward with `on-match goto`.
//!
//! A `match` of FRR sees the `set`s of earlier entries, but a condition of a policy reads the original route. So a change is
//! deferred while a later test can see it, and the nodes in between are copied for each list of deferred changes.

use crate::flowchart::{ACCEPT, Change, Flowchart, Node, NodeId, REJECT, Test};
use crate::inventory::Family;
use crate::lists::{Lists, get_size_prefix};
use itertools::Itertools;
use metaroute_policy::{Program, Value};
use std::collections::{BTreeMap, HashMap};

/// The largest sequence number of a route map.
pub(crate) const MAX_ENTRY_COUNT: usize = 65_535;
/// The line that ends a test for the MED 0.
pub(crate) const RESTORE_MED: &str = "set metric -1";

/// Why a flowchart has no route map.
pub(crate) enum Failure {
    TooLarge,
    /// A sent route would not start with the own AS.
    MissingOwnAs,
}

/// A node, and the changes that have been deferred on the way to it.
type State = (NodeId, Vec<Change>);

struct Entry {
    is_permit: bool,
    lines: Vec<String>,
    /// Where a route that matches continues, unless that is the end.
    target: Option<State>,
}

pub(crate) struct RouteMapWriter<'a> {
    pub program: &'a Program,
    pub lists: &'a mut Lists,
    /// For an outbound route map: the AS that FRR prepends after it.
    pub own_as: Option<Value>,
    pub family: Family,
}

impl RouteMapWriter<'_> {
    pub(crate) fn render(&mut self, name: &str, chart: &Flowchart, start: NodeId) -> Result<String, Failure> {
        // The states that some entry leads to. The greatest is next, so that each jump is forward.
        let mut pending = BTreeMap::from([(start, vec![Vec::new()])]);
        let (mut entries, mut first_entries) = (Vec::<Entry>::new(), HashMap::new());
        while let Some((id, change_lists)) = pending.pop_last() {
            for deferred in change_lists.into_iter().unique() {
                let state = (id, deferred);
                // A jump to the next entry is a fall-through.
                entries.pop_if(|last| last.lines.is_empty() && last.target.as_ref() == Some(&state));
                first_entries.insert(state.clone(), entries.len());
                let count = entries.len();
                self.append_entries(chart, state, &mut entries)?;
                for (id, deferred) in entries[count..].iter().filter_map(|entry| entry.target.clone()) {
                    pending.entry(id).or_default().push(deferred);
                }
                if entries.len() > MAX_ENTRY_COUNT {
                    return Err(Failure::TooLarge);
                }
            }
        }
        let mut text = String::new();
        for (entry, sequence) in entries.iter().zip(1..) {
            let jump = entry.target.as_ref().map(|target| match first_entries[target] + 1 {
                next if next == sequence + 1 => "on-match next".to_owned(),
                next => format!("on-match goto {next}"),
            });
            text += &format!("route-map {name} {} {sequence}\n", if entry.is_permit { "permit" } else { "deny" });
            text.extend(entry.lines.iter().chain(&jump).map(|line| format!(" {line}\n")));
            text += "exit\n";
        }
        // The optimization reorders entries by their prefix lists, and then misses the target of a jump.
        Ok(format!("{text}no route-map {name} optimization\n"))
    }

    /// Appends the entries of `state`, after which no route falls through.
    fn append_entries(
        &mut self,
        chart: &Flowchart,
        (mut id, mut deferred): State,
        entries: &mut Vec<Entry>,
    ) -> Result<(), Failure> {
        while let Node::Change { change, next } = &chart.nodes[id] {
            defer_change(&mut deferred, change);
            id = *next;
        }
        if id == ACCEPT {
            self.remove_own_as(&mut deferred)?;
        }
        let is_sent = self.own_as.is_some();
        let is_due = |change: &mut Change| {
            id == ACCEPT || !(change.is_visible_to(chart, id) || is_sent && matches!(change, Change::Prepend(_)))
        };
        // FRR runs the `set`s of one entry in an order of its own, so each has an entry, unless it is the only one of its kind.
        let due = deferred.extract_if(.., is_due).collect_vec();
        let is_simple = |change: &&Change| {
            matches!(change, Change::Normalize | Change::SetPreference(_) | Change::SetMed(_) | Change::Prepend(_))
        };
        let simple_lines = due.iter().filter(is_simple).flat_map(|change| self.render_change(change)).collect_vec();
        let others = due.iter().filter(|change| !is_simple(change)).map(|change| self.render_change(change));
        let groups = [simple_lines].into_iter().chain(others).filter(|lines| !lines.is_empty());
        let mut groups = groups.update(|lines| lines.push("on-match next".to_owned())).collect_vec();
        let mut last_lines = Vec::new();
        if id == ACCEPT
            && let Some(lines) = groups.pop()
        {
            last_lines = lines[..lines.len() - 1].to_vec();
        }
        entries.extend(groups.into_iter().map(|lines| Entry { is_permit: true, lines, target: None }));
        let create_jump = |lines, next| match next {
            REJECT => Entry { is_permit: false, lines, target: None },
            ACCEPT if deferred.is_empty() && !is_sent => Entry { is_permit: true, lines, target: None },
            _ => Entry { is_permit: true, lines, target: Some((next, deferred.clone())) },
        };
        match &chart.nodes[id] {
            // FRR refuses `match metric 0`, so these entries add 1 for the test. `import` recognizes them.
            Node::Test { test: Test::Med(0), then, otherwise } => {
                let steps = [
                    (&["set metric +1", "on-match next"][..], None),
                    (&["match metric 1", RESTORE_MED], Some(*then)),
                    (&[RESTORE_MED], Some(*otherwise)),
                ];
                entries.extend(steps.map(|(lines, next)| Entry {
                    is_permit: true,
                    lines: lines.iter().map(|&line| line.to_owned()).collect(),
                    target: next.map(|next| (next, deferred.clone())),
                }));
            }
            Node::Test { test, then, otherwise } => {
                entries.extend([create_jump(vec![self.render_test(test)], *then), create_jump(Vec::new(), *otherwise)])
            }
            _ => entries.push(Entry { is_permit: id == ACCEPT, lines: last_lines, target: None }),
        }
        Ok(())
    }

    fn remove_own_as(&self, changes: &mut [Change]) -> Result<(), Failure> {
        let Some(own_as) = self.own_as else { return Ok(()) };
        let prepended =
            changes.iter_mut().find_map(|change| if let Change::Prepend(asns) = change { Some(asns) } else { None });
        prepended
            .filter(|asns| asns.first() == Some(&own_as))
            .map(|asns| _ = asns.remove(0))
            .ok_or(Failure::MissingOwnAs)
    }

    fn render_test(&mut self, test: &Test) -> String {
        match test {
            Test::Prefix(id) => {
                let name = self.lists.define_prefixes(&self.program.prefix_lists[*id], self.family);
                format!("match {} address prefix-list {name}", self.family.get_keyword())
            }
            Test::Path(expressions) => format!("match as-path {}", self.lists.define_paths(expressions)),
            Test::Communities(ranges) => {
                let (size, name) = self.lists.define_communities(ranges);
                format!("match {size}community {name}")
            }
            Test::Preference(value) => format!("match local-preference {value}"),
            Test::Med(value) => format!("match metric {value}"),
            Test::Rpki { is_valid } => format!("match rpki {}", if *is_valid { "valid" } else { "invalid" }),
        }
    }

    fn render_change(&mut self, change: &Change) -> Vec<String> {
        vec![match change {
            Change::Normalize => return vec!["set origin igp".to_owned(), "set weight 0".to_owned()],
            Change::PreferGlobalNextHop => "set ipv6 next-hop prefer-global".to_owned(),
            Change::SetPreference(value) => format!("set local-preference {value}"),
            Change::SetMed(value) => format!("set metric {value}"),
            // FRR refuses `set metric +0`.
            Change::AddMed(0) => return Vec::new(),
            Change::AddMed(value) => format!("set metric +{value}"),
            Change::Prepend(asns) if asns.is_empty() => return Vec::new(),
            Change::Prepend(asns) => format!("set as-path prepend {}", asns.iter().join(" ")),
            Change::InsertCommunity(community) => {
                format!("set {}community {community} additive", get_size_prefix(community))
            }
            Change::RemoveCommunities(ranges) => {
                let (size, name) = self.lists.define_communities(ranges);
                format!("set {size}comm-list {name} delete")
            }
            Change::Discard if self.family == Family::Ipv4 => {
                format!("set ip next-hop {}", self.family.get_discard_address())
            }
            Change::Discard => format!("set ipv6 next-hop global {}", self.family.get_discard_address()),
            Change::ClearCommunities => {
                return vec!["set community none".to_owned(), "set large-community none".to_owned()];
            }
        }]
    }
}

/// Appends `change` to `deferred`, which then has at most one `SetPreference`, `SetMed` and `Prepend`.
fn defer_change(deferred: &mut Vec<Change>, change: &Change) {
    let mut change = change.clone();
    deferred.retain(|earlier| match (earlier, &mut change) {
        (Change::Prepend(earlier), Change::Prepend(asns)) => {
            asns.extend(earlier);
            false
        }
        (Change::SetPreference(_), Change::SetPreference(_))
        | (Change::SetMed(_) | Change::AddMed(_), Change::SetMed(_)) => false,
        _ => true,
    });
    deferred.push(change);
}
