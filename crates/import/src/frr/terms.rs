//! Converts a route map to the terms of the policy language.
//!
//! A `match` sees the `set`s of earlier entries, but a condition reads the original route. So the entries are executed
//! symbolically, with the changes that a later `match` can see. The resulting graph is written as nested `if`s, and as a `do`
//! wherever all its branches join, so that a series of `on-match next` entries keeps its size.

use super::condition::Condition;
use super::definitions::{Kind, format_items};
use super::lists::{Lists, format_omissions};
use super::route_map::{Change, Entry, Match, RouteMap, find_med, find_preference, format_term, test_communities};
use foldhash::HashMap;
use indexmap::IndexSet;
use itertools::Itertools;
use metaroute_policy::Direction;

/// Limits the states of the execution and the branches of the text. Only jumps that cross each other multiply them.
const MAX_STEP_COUNT: usize = 200_000;

/// An index into [`Converter::nodes`]. A node leads only to smaller ones.
type NodeId = usize;
const REJECT: NodeId = 0;
const ACCEPT: NodeId = 1;

#[derive(PartialEq, Eq, Hash)]
enum Node {
    End(bool),
    Test { condition: Condition, then: NodeId, otherwise: NodeId },
    Step { text: String, next: NodeId },
}

/// A route map, and the index of an entry.
type Frame<'a> = (&'a RouteMap<'a>, usize);

/// The frames that a route has yet to pass, and the changes that they can see.
type State<'a> = (Vec<(*const RouteMap<'a>, usize)>, Vec<Change>);

/// The conversion has exceeded [`MAX_STEP_COUNT`]. It has the name of the route map.
pub(super) struct TooLarge(pub String);

struct Converter<'a, 'l> {
    lists: &'a Lists<'l>,
    direction: Direction,
    name: &'a str,
    nodes: IndexSet<Node>,
    /// By node: the nearest later one that each accepted route passes.
    joins: Vec<NodeId>,
    results: HashMap<State<'a>, NodeId>,
    step_count: usize,
}

/// Returns the text of the terms that run `route_map`, and then `next_map` on each accepted route. It is a name, unless it is trivial.
pub(super) fn convert_route_map<'a>(
    lists: &'a Lists,
    direction: Direction,
    route_map: &'a RouteMap<'a>,
    next_map: Option<&'a RouteMap<'a>>,
) -> Result<String, TooLarge> {
    let mut converter = Converter {
        lists,
        direction,
        name: route_map.name,
        nodes: IndexSet::from([Node::End(false), Node::End(true)]),
        joins: vec![REJECT, ACCEPT],
        results: HashMap::default(),
        step_count: 0,
    };
    let frames = next_map.into_iter().chain([route_map]).map(|own| (own, 0)).collect_vec();
    let start = converter.execute_entries(&frames, Vec::new())?;
    let body = converter.format_region(start, ACCEPT)?;
    let statements = route_map.entries.iter().flat_map(|entry| entry.statements).copied();
    let descriptions = statements.clone().filter(|statement| statement.words[0] == "description");
    let descriptions = descriptions.map(|statement| format!("#{}\n", &statement.format_text()["description".len()..]));
    let comment = descriptions.collect::<String>() + &format_omissions(statements);
    if start <= ACCEPT && comment.is_empty() {
        return Ok(body);
    }
    Ok(lists.shared.definitions.borrow_mut().define(Kind::RouteMap, [lists.router, route_map.name], comment, body))
}

/// Whether a `match` of `entries`, or of a route map that they call, can see `change`.
fn can_see(entries: &[Entry], change: &Change) -> bool {
    entries.iter().any(|entry| {
        entry.matches.iter().any(|(own, _)| own.can_see(change))
            || entry.call.iter().any(|called| can_see(&called.entries, change))
    })
}

fn is_visible(frames: &[Frame], change: &Change) -> bool {
    frames.iter().any(|&(route_map, index)| can_see(&route_map.entries[index..], change))
}

/// Whether `route_map` makes a change that is visible in `frames`.
fn has_visible_change(route_map: &RouteMap, frames: &[Frame]) -> bool {
    route_map.entries.iter().any(|entry| {
        entry.changes.iter().any(|change| is_visible(frames, change))
            || entry.call.iter().any(|called| has_visible_change(called, frames))
    })
}

impl<'a> Converter<'a, '_> {
    fn count_step(&mut self) -> Result<(), TooLarge> {
        self.step_count += 1;
        if self.step_count > MAX_STEP_COUNT { Err(TooLarge(self.name.to_owned())) } else { Ok(()) }
    }

    fn add_node(&mut self, node: Node, join: NodeId) -> NodeId {
        let (id, is_new) = self.nodes.insert_full(node);
        self.joins.extend(is_new.then_some(join));
        id
    }

    fn add_step(&mut self, text: Option<String>, next: NodeId) -> NodeId {
        match text {
            Some(text) if text == "prohibit" => REJECT,
            Some(text) if text != "keep" && next != REJECT => self.add_node(Node::Step { text, next }, next),
            _ => next,
        }
    }

    fn add_test(&mut self, condition: Condition, then: NodeId, otherwise: NodeId) -> NodeId {
        if then == otherwise {
            return then;
        }
        let mut ends = [then, otherwise].map(|id| if id == REJECT { then.max(otherwise) } else { id });
        while ends[0] != ends[1] {
            let later = usize::from(ends[1] > ends[0]);
            ends[later] = self.joins[ends[later]];
        }
        self.add_node(Node::Test { condition, then, otherwise }, ends[0])
    }

    /// Returns the node for a route with `changes` that passes `frames`, from the last to the first.
    fn execute_frames(&mut self, frames: &[Frame<'a>], mut changes: Vec<Change>) -> Result<NodeId, TooLarge> {
        changes.retain(|change| is_visible(frames, change));
        let Some((&(route_map, index), callers)) = frames.split_last() else { return Ok(ACCEPT) };
        // A whole route map that is independent of the others keeps its name.
        if index == 0
            && !changes.iter().any(|change| can_see(&route_map.entries, change))
            && !has_visible_change(route_map, callers)
        {
            let (text, next) = (
                convert_route_map(self.lists, self.direction, route_map, None)?,
                self.execute_frames(callers, changes)?,
            );
            return Ok(self.add_step(Some(text), next));
        }
        self.execute_entries(frames, changes)
    }

    fn execute_entries(&mut self, frames: &[Frame<'a>], changes: Vec<Change>) -> Result<NodeId, TooLarge> {
        let (&(route_map, first_index), callers) = frames.split_last().expect("there is a frame");
        let create_key = |index| {
            let frames = callers.iter().copied().chain([(route_map, index)]);
            (frames.map(|(own, index)| (std::ptr::from_ref(own), index)).collect(), changes.clone())
        };
        let (mut reached, mut result) = (Vec::new(), REJECT);
        for (index, entry) in route_map.entries.iter().enumerate().skip(first_index) {
            if let Some(&known) = self.results.get(&create_key(index)) {
                result = known;
                break;
            }
            self.count_step()?;
            reached.push((index, entry, entry.test_matches(|own| self.test_match(own, &changes))));
            if reached[reached.len() - 1].2 == Condition::Constant(true) {
                break;
            }
        }
        for (index, entry, condition) in reached.into_iter().rev() {
            let mut then = REJECT;
            if entry.is_permit && condition != Condition::Constant(false) {
                let continuation = entry.next_index.map(|next_index| (route_map, next_index));
                let frames =
                    callers.iter().copied().chain(continuation).chain(entry.call.iter().map(|called| (&**called, 0)));
                let next = self.execute_frames(&frames.collect_vec(), [&changes[..], &entry.changes].concat())?;
                then = self.add_step(format_term(&entry.changes), next);
            }
            result = match condition {
                Condition::Constant(holds) => {
                    if holds {
                        then
                    } else {
                        result
                    }
                }
                condition => self.add_test(condition, then, result),
            };
            self.results.insert(create_key(index), result);
        }
        Ok(result)
    }

    /// Returns the condition on the original route under which `own` holds after `changes`, if there is one.
    fn test_match(&self, own: &Match, changes: &[Change]) -> Option<Condition> {
        let is_changed = changes.iter().any(|change| own.can_see(change));
        let is_received = self.direction == Direction::Receive;
        Some(match *own {
            Match::Prefix(ref list) => list.condition.clone(),
            Match::Path(ref condition, _) | Match::Communities(_, ref condition) if !is_changed => condition.clone(),
            Match::Communities(ref list, _) => test_communities(list, changes),
            Match::Preference(value) => match find_preference(changes) {
                Some(preference) => Condition::Constant(preference == value),
                None if is_received => return None,
                None => Condition::new(format!("route.preference == {value}")),
            },
            Match::Med(value, is_kept) => match find_med(changes) {
                (Some(base), sum) => Condition::Constant(base.saturating_add(sum) == value),
                // An outbound `set metric +N` starts from 0.
                (None, sum) if !is_received && is_changed => Condition::Constant(sum == value),
                (None, _) if !is_received && !is_kept => return None,
                (None, sum) => value
                    .checked_sub(sum)
                    .map_or(Condition::Constant(false), |value| Condition::new(format!("route.med == {value}"))),
            },
            Match::Path(..) | Match::Tag(_) | Match::Unsupported => return None,
        })
    }

    /// Returns the node at which the `if` of the test `id` ends, within a region that ends at `end`.
    fn find_end_of_test(&self, mut id: NodeId, end: NodeId) -> NodeId {
        // The branch beside a rejection continues the same `if`.
        while let Node::Test { then, otherwise, .. } = self.nodes[id]
            && id != end
            && then.min(otherwise) == REJECT
        {
            id = then.max(otherwise);
        }
        if id == end { end } else { self.joins[id] }
    }

    /// Returns the terms for the nodes from `id` up to `end`.
    fn format_region(&mut self, mut id: NodeId, end: NodeId) -> Result<String, TooLarge> {
        let mut steps = Vec::new();
        while id != end {
            self.count_step()?;
            let (text, next) = match &self.nodes[id] {
                Node::End(_) => ("prohibit".to_owned(), end),
                Node::Step { text, next } => (text.clone(), *next),
                Node::Test { .. } => {
                    let join = self.find_end_of_test(id, end);
                    (self.format_tests(id, join)?, join)
                }
            };
            steps.push(text);
            id = next;
        }
        Ok(if steps.len() > 1 {
            format_items(["do { ", " }"], &steps)
        } else {
            steps.pop().unwrap_or("keep".to_owned())
        })
    }

    /// Returns a chain of `else if` from the test `id` up to `join`.
    fn format_tests(&mut self, mut id: NodeId, join: NodeId) -> Result<String, TooLarge> {
        let mut text = String::new();
        while let Node::Test { ref condition, then, otherwise } = self.nodes[id]
            && id != join
            && self.find_end_of_test(id, join) == join
        {
            text += &format!("if {condition} then ");
            text += &match self.format_region(then, join)? {
                branch if branch.starts_with("if ") => format_items(["do { ", " }"], &[branch]),
                branch => branch,
            };
            text += "\nelse ";
            id = otherwise;
        }
        text += &self.format_region(id, join)?;
        Ok(if text.len() <= 100 && text.lines().count() == 2 { text.replace('\n', " ") } else { text })
    }
}
