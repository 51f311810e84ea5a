//! Hashes of the conditions and actions of one program, which are comparable with those of other versions.

use super::intervals::Intervals;
use foldhash::HashMap;
use foldhash::quality::RandomState;
use metaroute_policy::{
    ABSENT, Action, Component, ComponentId, ComponentKind, Condition, Domain, Node, NodeCache, NodeResults, Operand,
    Operation, Policy, Program, Scope, Source, Value, poll_cancellation,
};
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, LazyLock};

/// Identifies an attribute, a component of the route, or an uninterpreted condition.
pub(super) type Variable = u64;

/// The hashes of `keep` and of `prohibit`.
pub(super) const KEEP: u64 = 0;
pub(super) const PROHIBIT: u64 = 1;

/// The hash of an action with more nodes is stored. Those of smaller ones are computed again.
const MAX_RECOMPUTED_NODE_COUNT: usize = 16;

#[inline]
pub(super) fn compute_hash(value: impl Hash) -> u64 {
    static STATE: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    STATE.hash_one(value)
}

/// Stands for a symbol or an enum value in all versions. It is never [`ABSENT`].
pub(super) fn compute_symbol_key(text: &str) -> Value {
    compute_hash(text) >> 1
}

/// The aspect of an action that one search compares.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Projection {
    /// Every operation other than `prohibit` is `keep`.
    Prohibitions,
    /// Omits each branch whose action is `prohibit`.
    Operations,
}

impl Projection {
    /// Whether it omits a branch whose action has `hash`.
    pub(super) fn omits_branch(self, hash: u64) -> bool {
        self == Self::Operations && hash == PROHIBIT
    }
}

const PROJECTIONS: [Projection; 2] = [Projection::Prohibitions, Projection::Operations];

/// A compiled policy, with the hashes of its larger actions.
pub(super) struct Version {
    pub(super) policy: Policy,
    pub(super) program: Arc<Program>,
    symbol_keys: Vec<Value>,
    /// By attribute: its variable as a link, router or origin attribute, and as a neighbor attribute.
    attribute_variables: Vec<[Variable; 2]>,
    route_variables: Vec<Variable>,
    action_hashes: ActionHashes,
    node_cache: NodeCache,
    /// The hash of the variables, on which those of all nodes depend.
    context: u64,
}

/// By the identity of the action, and whether its values are symbols. It lacks those that are in `node_cache`.
type ActionHashes = HashMap<([usize; 2], bool), [u64; 2]>;

struct ConditionHash(u64);

/// The state of the one pass over a program.
#[derive(Default)]
struct HashPass {
    action_hashes: Option<ActionHashes>,
    node_count: usize,
}

impl Version {
    pub(super) fn new(policy: Policy) -> Self {
        let program = policy.program.clone();
        let attributes = program.attributes.iter();
        let mut version = Self {
            policy,
            symbol_keys: program.symbols.iter().map(|symbol| compute_symbol_key(symbol)).collect(),
            attribute_variables: attributes
                .map(|attribute| [0, 1].map(|side| compute_hash((side, attribute.scope, &attribute.name))))
                .collect(),
            route_variables: program.components.iter().map(|component| compute_hash(&component.name)).collect(),
            action_hashes: ActionHashes::default(),
            program,
            node_cache: NodeCache::default(),
            context: 0,
        };
        version.context = compute_hash((&version.attribute_variables, &version.route_variables));
        let mut pass = HashPass { action_hashes: Some(ActionHashes::default()), node_count: 0 };
        for component in &version.program.components {
            for action in [&component.originate, &component.extend] {
                version.hash_subtree(action, component.kind.has_symbols(), &mut pass);
            }
        }
        Self { action_hashes: pass.action_hashes.unwrap_or_default(), ..version }
    }

    #[inline]
    pub(super) fn get_variable(&self, operand: Operand) -> Variable {
        match operand.get_attribute() {
            Some(id) => self.attribute_variables[id][usize::from(matches!(operand, Operand::Neighbor(_)))],
            None => compute_hash(operand),
        }
    }

    pub(super) fn get_source_variable(&self, source: Source) -> Variable {
        match source {
            Source::Route(id) => self.route_variables[id],
            Source::Operand(operand) => self.get_variable(operand),
        }
    }

    /// Yields each way to read an attribute, with its name in the language.
    pub(super) fn list_operands(&self) -> impl Iterator<Item = (Operand, String)> {
        self.program.attributes.iter().enumerate().flat_map(|(id, attribute)| {
            let operands = match attribute.scope {
                Scope::Link => vec![(Operand::Link(id), "link")],
                Scope::Router => vec![(Operand::Router(id), "router"), (Operand::Neighbor(id), "neighbor")],
                Scope::Origin => vec![(Operand::Origin(id), "origin")],
            };
            operands.into_iter().map(|(operand, scope)| (operand, format!("{scope}.{}", attribute.name)))
        })
    }

    /// Returns the values that the declaration of the attribute `operand` allows.
    pub(super) fn compute_domain(&self, operand: Operand) -> Intervals {
        let attribute = &self.program.attributes[operand.get_attribute().expect("the operand is an attribute")];
        let ranges = match &attribute.domain {
            Domain::Integer { min, max } => vec![(*min, *max)],
            Domain::Enum(values) => values.iter().map(|&value| [self.convert_value(value, true); 2].into()).collect(),
            Domain::Symbol { .. } => vec![(0, ABSENT - 1)],
        };
        ranges.into_iter().chain(attribute.is_optional.then_some((ABSENT, ABSENT))).collect()
    }

    pub(super) fn has_symbols(&self, operand: Operand) -> bool {
        operand.get_attribute().is_some_and(|id| !matches!(self.program.attributes[id].domain, Domain::Integer { .. }))
    }

    /// Whether a comparison with the component `id` compares symbols.
    pub(super) fn is_ranked(&self, id: ComponentId) -> bool {
        matches!(self.program.components[id].kind, ComponentKind::Ranked(_))
    }

    #[inline]
    pub(super) fn convert_value(&self, value: Value, is_symbol: bool) -> Value {
        if is_symbol && value != ABSENT { self.symbol_keys[value as usize] } else { value }
    }

    #[inline]
    fn convert_operand(&self, operand: Operand, is_symbol: bool) -> u64 {
        match operand {
            Operand::Constant(value) => self.convert_value(value, is_symbol),
            _ => self.get_variable(operand),
        }
    }

    fn load_hashes<'n, N: Node, R: Send + Sync + 'static>(
        &self,
        nodes: impl Iterator<Item = &'n N>,
        has_symbols: bool,
        compute: impl FnMut(&N) -> R,
    ) -> NodeResults<R> {
        let identify_list = |list: usize| self.program.prefix_lists[list].key();
        self.node_cache.load_results(nodes, ((self.context, has_symbols), identify_list), compute)
    }

    /// Yields the [`Self::hash_condition`] of each of `conditions`.
    pub(super) fn hash_conditions<'c>(
        &self,
        conditions: impl DoubleEndedIterator<Item = &'c Condition> + ExactSizeIterator + Clone,
    ) -> impl DoubleEndedIterator<Item = u64> + ExactSizeIterator {
        let hashes =
            self.load_hashes(conditions.clone(), false, |condition| ConditionHash(self.hash_condition(condition)));
        conditions.enumerate().map(move |(index, condition)| {
            hashes.get_result(index).map_or_else(|| self.hash_condition(condition), |hash| hash.0)
        })
    }

    /// Has the [`Self::hash_action`] of the children of `action`, if there are many.
    pub(super) fn load_child_hashes(&self, action: &Action, has_symbols: bool) -> NodeResults<[u64; 2]> {
        self.load_hashes(action.list_children(), has_symbols, |child| self.hash_action(child, has_symbols))
    }

    pub(super) fn hash_condition(&self, condition: &Condition) -> u64 {
        let content = match *condition {
            Condition::Constant(value) => value.into(),
            Condition::Not(ref operand) => self.hash_condition(operand),
            Condition::All(ref operands) | Condition::Any(ref operands) => {
                self.hash_conditions(operands.iter()).fold(0, u64::wrapping_add)
            }
            Condition::Compare(left, comparison, right) => {
                let is_symbol = self.has_symbols(left) || self.has_symbols(right);
                compute_hash((
                    self.convert_operand(left, is_symbol),
                    comparison,
                    self.convert_operand(right, is_symbol),
                ))
            }
            Condition::In(operand, ref values) => {
                let is_symbol = self.has_symbols(operand);
                let values = values.iter().map(|&value| compute_hash(self.convert_value(value, is_symbol)));
                compute_hash((self.get_variable(operand), values.fold(0, u64::wrapping_add)))
            }
            Condition::PrefixIn(list) => self.program.prefix_lists[list].key(),
            Condition::Authorizes(list, source) => {
                compute_hash((self.program.prefix_lists[list].key(), self.get_source_variable(source)))
            }
            Condition::RouteCompare(id, comparison, operand) => {
                compute_hash((self.route_variables[id], comparison, self.convert_operand(operand, self.is_ranked(id))))
            }
            Condition::RouteMatches(id, ref pattern) => compute_hash((self.route_variables[id], pattern)),
            Condition::RouteHas(id, operand) => {
                let is_symbol = self.program.components[id].kind.has_symbols();
                compute_hash((self.route_variables[id], self.convert_operand(operand, is_symbol)))
            }
        };
        compute_hash((std::mem::discriminant(condition), content))
    }

    /// Returns the hash of each [`Projection`] of `action`. `has_symbols` describes the values of its component.
    pub(super) fn hash_action(&self, action: &Action, has_symbols: bool) -> [u64; 2] {
        self.hash_subtree(action, has_symbols, &mut HashPass::default())
    }

    fn hash_subtree(&self, action: &Action, has_symbols: bool, pass: &mut HashPass) -> [u64; 2] {
        let identity = match action {
            Action::Apply(Operation::Keep, _) => return [KEEP; 2],
            Action::Apply(Operation::Prohibit, _) => return [PROHIBIT; 2],
            Action::Apply(operation, _) => return [KEEP, self.hash_operation(operation, has_symbols)],
            _ => action.get_identity().unwrap_or_default(),
        };
        let (key, first_node_count) = ((identity, has_symbols), pass.node_count);
        if let Some(&hashes) = pass.action_hashes.as_ref().unwrap_or(&self.action_hashes).get(&key) {
            pass.node_count += MAX_RECOMPUTED_NODE_COUNT;
            return hashes;
        }
        let cached = self.load_child_hashes(action, has_symbols);
        let mut hash_child = |(index, child): (usize, &Action)| {
            pass.node_count += 1;
            cached.get_result(index).copied().unwrap_or_else(|| self.hash_subtree(child, has_symbols, pass))
        };
        let hashes = match action {
            Action::Apply(..) => unreachable!("an operation has no children"),
            Action::Steps(steps) => steps.iter().enumerate().map(hash_child).fold([KEEP; 2], |totals, step| {
                [0, 1].map(|index| match (totals[index], step[index]) {
                    (KEEP, hash) | (hash, KEEP) => hash,
                    pair => compute_hash(pair),
                })
            }),
            Action::If { branches, otherwise } => {
                let default = hash_child((branches.len(), otherwise));
                let children = branches.iter().map(|branch| &branch.1).enumerate().map(hash_child);
                let branches = self.hash_conditions(branches.iter().map(|branch| &branch.0)).zip(children);
                hash_branches(branches, default, |condition, child, rest, _| {
                    if child == rest { rest } else { compute_hash((condition, child, rest)) }
                })
            }
            Action::Match { operand, arms, default } => {
                let (variable, is_symbol) = (self.get_variable(*operand), self.has_symbols(*operand));
                let default = default.as_deref().map_or([KEEP; 2], |default| hash_child((arms.len(), default)));
                let arms = (arms.iter().enumerate())
                    .map(|(index, (value, child))| (self.convert_value(*value, is_symbol), hash_child((index, child))));
                // The sum is independent of the order of the arms.
                hash_branches(arms, default, |value, child, rest, default| {
                    if child == default { rest } else { rest.wrapping_add(compute_hash((variable, value, child))) }
                })
            }
        };
        if let Some(stored) = &mut pass.action_hashes
            && pass.node_count - first_node_count > MAX_RECOMPUTED_NODE_COUNT
        {
            poll_cancellation();
            stored.insert(key, hashes);
        }
        hashes
    }

    fn hash_operation(&self, operation: &Operation, has_symbols: bool) -> u64 {
        let mut operation = operation.clone();
        operation.for_each_operand(|operand, is_count| {
            *operand = Operand::Constant(self.convert_operand(*operand, has_symbols && !is_count));
        });
        if let Operation::Map(pairs) = &mut operation {
            pairs
                .iter_mut()
                .for_each(|pair| *pair = (self.convert_value(pair.0, true), self.convert_value(pair.1, true)));
            pairs.sort_unstable();
        }
        compute_hash(operation)
    }

    /// Hashes the order of the weights of `component`, and the cost of each member.
    pub(super) fn hash_order(&self, component: &Component) -> u64 {
        let convert = |value| self.convert_value(value, component.kind.has_symbols());
        let kind = match &component.kind {
            ComponentKind::Ranked(values) => values.iter().fold(0, |hash, &value| compute_hash((hash, convert(value)))),
            ComponentKind::Tags { costs, default_cost, .. } => costs
                .iter()
                .map(|&(member, cost)| compute_hash((convert(member), cost)))
                .fold(*default_cost, u64::wrapping_add),
            ComponentKind::Sequence { max_length, is_simple, .. } => compute_hash((max_length, is_simple)),
            kind @ ComponentKind::Number { .. } => compute_hash(kind),
        };
        compute_hash((kind, component.absent))
    }
}

/// Folds the branches from the last, without those that a projection omits. `combine` receives the hashes of the
/// condition, the action, the later branches and the default.
fn hash_branches(
    branches: impl DoubleEndedIterator<Item = (u64, [u64; 2])>,
    default: [u64; 2],
    combine: impl Fn(u64, u64, u64, u64) -> u64,
) -> [u64; 2] {
    branches.rfold(default, |rest, (condition, child)| {
        PROJECTIONS.map(|projection| {
            let (child, rest) = (child[projection as usize], rest[projection as usize]);
            if projection.omits_branch(child) {
                rest
            } else {
                combine(condition, child, rest, default[projection as usize])
            }
        })
    })
}
