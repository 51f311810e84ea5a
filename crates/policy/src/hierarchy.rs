//! `hierarchy`: valley-free routing with any local preferences within two bands (Gao and Rexford).
//!
//! Two generated components surround the operand. The *level*, which ranks first, is the height of the router's AS in the
//! hierarchy for a preference in the upper band, and otherwise [`LEVEL_COUNT`] plus its depth. So at one router it orders routes
//! as their preferences do, or not at all, and each link between two ASes makes it worse. The *class*, which ranks last, is 0
//! for an own or a customer's route, and otherwise 1.
//!
//! An `overlay` is one AS, and settles whatever its preferences are. There the level is constant, and the class is a flag that
//! does not rank. `send` reads it only if `receive` can leave the bands.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Action, AttributeId, Comparison, ComponentId, Condition, Denial, Operand, Operation, Scope, Source, Span, Value,
};

/// The number of ASes in the longest chain of providers.
pub const LEVEL_COUNT: Value = 256;

/// What the neighbor is to the router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Relation {
    Customer,
    Peer,
    Provider,
    Internal,
}

impl Relation {
    pub const ALL: [Self; 4] = [Self::Customer, Self::Peer, Self::Provider, Self::Internal];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Customer => "customer",
            Self::Peer => "peer",
            Self::Provider => "provider",
            Self::Internal => "internal",
        }
    }

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|relation| relation.as_str() == name)
    }
}

/// What a `hierarchy` requires of a network. It names attributes, so that it means the same in every version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hierarchy {
    /// The router attribute that identifies an AS.
    pub as_column: String,
    pub customers_above: Value,
    /// Whether the policy has an `overlay`.
    pub is_single_as: bool,
    pub preference_columns: BTreeSet<PreferenceColumn>,
}

/// An attribute that can become the preference. Each of its values must be in the band of `relation`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PreferenceColumn {
    pub scope: Scope,
    pub name: String,
    pub is_of_neighbor: bool,
    /// `None` for an origination, which needs the upper band.
    pub relation: Option<Relation>,
    /// Whether `receive` assigns it, rather than `extend` or `originate`.
    pub is_received: bool,
}

/// The bands that the result of an action on the preference can be in.
#[derive(Clone, Copy, Default)]
struct Bands {
    can_be_upper: bool,
    can_be_lower: bool,
    can_be_kept: bool,
}

impl Bands {
    const KEPT: Self = Self { can_be_upper: false, can_be_lower: false, can_be_kept: true };

    fn union(self, other: Self) -> Self {
        Self {
            can_be_upper: self.can_be_upper || other.can_be_upper,
            can_be_lower: self.can_be_lower || other.can_be_lower,
            can_be_kept: self.can_be_kept || other.can_be_kept,
        }
    }

    fn append_step(self, next: Self) -> Self {
        if next.can_be_kept { Self { can_be_kept: self.can_be_kept, ..self.union(next) } } else { next }
    }
}

/// Builds the rules of the generated components.
pub(crate) struct HierarchyLowering {
    pub span: Span,
    pub relation_attribute: AttributeId,
    /// The declared values of that attribute.
    pub relations: Vec<(Relation, Value)>,
    pub as_attribute: AttributeId,
    pub customers_above: Value,
    /// The router attributes that are the level in the upper band, and in the lower.
    pub level_attributes: [AttributeId; 2],
    pub level: ComponentId,
    pub class: ComponentId,
    pub is_single_as: bool,
}

/// What the generated components do on the links that one action of the preference covers.
pub(crate) struct LinkRules {
    /// Those of the level and of the class.
    pub actions: [Action; 2],
    pub denials: Vec<Denial>,
    /// Each attribute that the action can assign on a link between two ASes. The denials prohibit a route if one is in the wrong
    /// band, which binding excludes.
    pub columns: BTreeSet<(Operand, Relation)>,
    /// The first relation to another AS on which the preference can be in the wrong band.
    pub deviating_relation: Option<Relation>,
}

impl HierarchyLowering {
    /// Returns the `originate` of the level and of the class. `columns` are the attributes that the preference can originate.
    pub(crate) fn build_originations(&self, columns: &[Operand]) -> [Action; 2] {
        let is_outside = Condition::disjoin(columns.iter().map(|&operand| self.test_other_band(operand, true)));
        let level =
            if self.is_single_as { self.apply(Operation::Set(Operand::Constant(0))) } else { self.set_level(true) };
        [level, Action::build_if(&is_outside, self.apply(Operation::Prohibit), self.set_class(false))]
    }

    /// `action` is the `receive` of the preference if `is_received`, and otherwise its `extend`.
    pub(crate) fn build_link_rules(&self, action: &Action, is_received: bool) -> LinkRules {
        let (mut level_arms, mut class_arms, mut denials) = (Vec::new(), Vec::new(), Vec::new());
        let (mut columns, mut deviating_relation) = (BTreeSet::new(), None);
        for &(relation, value) in &self.relations {
            let bands = self.find_bands(action, (relation, value), &mut columns);
            let (can_deviate, usual_action) = match relation {
                Relation::Customer => (bands.can_be_lower, self.set_level(true)),
                Relation::Internal => (bands.can_be_upper || bands.can_be_lower, self.apply(Operation::Keep)),
                _ => (bands.can_be_upper || bands.can_be_kept, self.set_level(false)),
            };
            deviating_relation =
                deviating_relation.or((can_deviate && relation != Relation::Internal).then_some(relation));
            level_arms.push((value, if can_deviate { self.follow_preference(action, relation) } else { usual_action }));
            let is_lost = matches!(relation, Relation::Peer | Relation::Provider);
            class_arms.push((value, if is_lost { self.set_class(true) } else { self.apply(Operation::Keep) }));
            let is_relation = Condition::test_membership(Operand::Link(self.relation_attribute), [value]);
            let own = columns.iter().filter(|column| column.1 == relation);
            let is_outside = own.map(|&(operand, _)| self.test_other_band(operand, relation == Relation::Customer));
            let is_invalid =
                if is_received { self.test_wrong_as(relation) } else { self.build_denial(relation, can_deviate) };
            let condition = Condition::conjoin([is_relation, Condition::disjoin(is_outside.chain([is_invalid]))]);
            denials.push(Denial { condition, span: self.span });
        }
        let dispatch = |arms: Vec<_>| Action::Match {
            operand: Operand::Link(self.relation_attribute),
            arms: arms.into(),
            default: None,
        };
        let level = if self.is_single_as { self.apply(Operation::Keep) } else { dispatch(level_arms) };
        LinkRules { actions: [level, dispatch(class_arms)], denials, columns, deviating_relation }
    }

    /// Returns the `deny send` of the routes of peers and providers. If `keeps_bands`, the preference tells them.
    pub(crate) fn build_send_denial(&self, keeps_bands: bool) -> Denial {
        let upstream = self.relations.iter().filter(|entry| matches!(entry.0, Relation::Peer | Relation::Provider));
        let is_upstream =
            Condition::test_membership(Operand::Link(self.relation_attribute), upstream.map(|entry| entry.1));
        let is_valley = match (keeps_bands, self.is_single_as) {
            (true, _) => Condition::RouteCompare(
                self.level + 1,
                Comparison::LessOrEqual,
                Operand::Constant(self.customers_above),
            ),
            (false, true) => Condition::RouteHas(self.class, Operand::Constant(1)),
            (false, false) => Condition::RouteCompare(self.class, Comparison::NotEqual, Operand::Constant(0)),
        };
        Denial { condition: Condition::conjoin([is_upstream, is_valley]), span: self.span }
    }

    fn set_class(&self, is_upstream: bool) -> Action {
        self.apply(match self.is_single_as {
            true => Operation::SetMembers(Vec::from_iter(is_upstream.then_some(Operand::Constant(1)))),
            false => Operation::Set(Operand::Constant(is_upstream.into())),
        })
    }

    /// Only the test of the class prohibits a route of a stable state. The other tests give the prover what binding has
    /// checked, and refuse a route that is left from a hierarchy with other heights.
    fn build_denial(&self, relation: Relation, can_deviate: bool) -> Condition {
        let [height, depth] = self.level_attributes.map(Operand::Router);
        let compare_level = |comparison, bound| Condition::RouteCompare(self.level, comparison, bound);
        let exceeds_height =
            |comparison| Condition::conjoin([self.test_upper_band(), compare_level(comparison, height)]);
        let is_valley = Condition::RouteCompare(self.class, Comparison::NotEqual, Operand::Constant(0));
        let is_wrong_as = self.test_wrong_as(relation);
        Condition::disjoin(match relation {
            Relation::Customer => vec![is_wrong_as, is_valley, exceeds_height(Comparison::GreaterOrEqual)],
            Relation::Peer => vec![is_wrong_as, is_valley],
            Relation::Provider => vec![is_wrong_as, compare_level(Comparison::GreaterOrEqual, depth)],
            Relation::Internal if can_deviate => {
                vec![is_wrong_as, exceeds_height(Comparison::Greater), compare_level(Comparison::Greater, depth)]
            }
            Relation::Internal => vec![is_wrong_as],
        })
    }

    /// The condition that the ASes of a link contradict its `relation`.
    fn test_wrong_as(&self, relation: Relation) -> Condition {
        let [own_as, neighbor_as] = [Operand::Router, Operand::Neighbor].map(|build| build(self.as_attribute));
        let is_same_as = Condition::Compare(own_as, Comparison::Equal, neighbor_as);
        if relation == Relation::Internal { is_same_as.negate() } else { is_same_as }
    }

    fn apply(&self, operation: Operation) -> Action {
        Action::Apply(operation, self.span)
    }

    fn set_level(&self, is_upper: bool) -> Action {
        self.apply(Operation::Set(Operand::Router(self.level_attributes[usize::from(!is_upper)])))
    }

    /// The condition that `operand` is present, and not in the band that `is_upper` selects.
    fn test_other_band(&self, operand: Operand, is_upper: bool) -> Condition {
        let comparison = if is_upper { Comparison::LessOrEqual } else { Comparison::Greater };
        Source::Operand(operand).build_comparison(comparison, Operand::Constant(self.customers_above))
    }

    fn test_upper_band(&self) -> Condition {
        Condition::RouteCompare(self.level, Comparison::Less, Operand::Constant(LEVEL_COUNT))
    }

    /// Returns the action that gives the level the band of the result of `extend`. With it, even a rejected policy ranks
    /// routes as its operand does.
    fn follow_preference(&self, extend: &Action, relation: Relation) -> Action {
        let select_level = |is_upper| Action::build_if(&is_upper, self.set_level(true), self.set_level(false));
        let kept = (relation != Relation::Internal).then(|| select_level(self.test_upper_band()));
        Action::build_steps(kept.into_iter().chain([self.convert_assignments(extend, relation)]), self.span)
    }

    fn convert_assignments(&self, action: &Action, relation: Relation) -> Action {
        action.replace_leaves(&mut |leaf| match *leaf {
            Action::Steps(ref steps) => {
                Action::build_steps(steps.iter().map(|step| self.convert_assignments(step, relation)), self.span)
            }
            Action::Apply(Operation::Set(operand), _) => {
                Action::build_if(&self.test_assignment(operand, relation), self.set_level(true), self.set_level(false))
            }
            _ => self.apply(Operation::Keep),
        })
    }

    /// The condition that `operand` is in the upper band, on a link that has `relation`.
    fn test_assignment(&self, operand: Operand, relation: Relation) -> Condition {
        if operand.get_attribute().is_some() && relation != Relation::Internal {
            return Condition::Constant(relation == Relation::Customer);
        }
        Source::Operand(operand).build_comparison(Comparison::Greater, Operand::Constant(self.customers_above))
    }

    /// Follows each branch of `action` that the relation of the link does not exclude.
    fn find_bands(
        &self,
        action: &Action,
        link @ (relation, value): (Relation, Value),
        columns: &mut BTreeSet<(Operand, Relation)>,
    ) -> Bands {
        let mut visit = |action| self.find_bands(action, link, columns);
        match *action {
            Action::If { ref branches, ref otherwise } => {
                let mut bands = Bands::default();
                for (condition, branch) in branches.iter() {
                    match self.decide_condition(condition, link) {
                        Some(true) => return bands.union(visit(branch)),
                        Some(false) => {}
                        None => bands = bands.union(visit(branch)),
                    }
                }
                bands.union(visit(otherwise))
            }
            Action::Match { operand, ref arms, ref default } if operand == Operand::Link(self.relation_attribute) => {
                let arm = arms.iter().find(|(pattern, _)| *pattern == value).map(|(_, arm)| arm);
                visit(arm.or(default.as_deref()).expect("a match is exhaustive"))
            }
            Action::Match { .. } => action.list_children().map(visit).fold(Bands::default(), Bands::union),
            Action::Steps(ref steps) => steps.iter().map(visit).fold(Bands::KEPT, Bands::append_step),
            Action::Apply(Operation::Set(operand), _) => {
                if operand.get_attribute().is_some() && relation != Relation::Internal {
                    columns.insert((operand, relation));
                }
                let test = self.test_assignment(operand, relation);
                let [can_be_upper, can_be_lower] = [false, true].map(|result| test != Condition::Constant(result));
                Bands { can_be_upper, can_be_lower, can_be_kept: false }
            }
            Action::Apply(Operation::Prohibit, _) => Bands::default(),
            Action::Apply(..) => Bands::KEPT,
        }
    }

    /// Returns the value of `condition` if the relation of the link determines it.
    fn decide_condition(&self, condition: &Condition, link @ (relation, value): (Relation, Value)) -> Option<bool> {
        let subject = Operand::Link(self.relation_attribute);
        let ends = [Operand::Router(self.as_attribute), Operand::Neighbor(self.as_attribute)];
        match *condition {
            Condition::Constant(result) => Some(result),
            Condition::Not(ref operand) => Some(!self.decide_condition(operand, link)?),
            Condition::All(ref operands) | Condition::Any(ref operands) => {
                let deciding = matches!(condition, Condition::Any(_));
                let mut result = Some(!deciding);
                for operand in operands.iter() {
                    match self.decide_condition(operand, link) {
                        Some(value) if value == deciding => return Some(deciding),
                        value => result = result.and(value),
                    }
                }
                result
            }
            Condition::In(operand, ref values) if operand == subject => Some(values.contains(&value)),
            Condition::Compare(left, comparison, Operand::Constant(right)) if left == subject => {
                Some(comparison.evaluate(value, right))
            }
            Condition::Compare(left, comparison @ (Comparison::Equal | Comparison::NotEqual), right)
                if [left, right] == ends || [right, left] == ends =>
            {
                Some((comparison == Comparison::Equal) == (relation == Relation::Internal))
            }
            _ => None,
        }
    }
}
