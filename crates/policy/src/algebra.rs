//! The tree of algebra expressions, and its lowering to components and denials.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use crate::{
    Action, Boundary, Comparison, Component, ComponentId, ComponentKind, ComponentValue, Condition, Denial, Hierarchy,
    Multipath, Operand, Operation, OverlayRules, Span, Value,
};

/// A type-checked algebra expression.
#[derive(Clone, Debug)]
pub struct Algebra {
    pub kind: AlgebraKind,
    /// The `let` or `policy` that binds the expression.
    pub name: Option<String>,
    pub span: Span,
    /// Its components in [`crate::Program::components`]. Its conditions may read others too.
    pub components: Range<ComponentId>,
    pub children: Vec<Algebra>,
}

/// The constructor of an [`Algebra`].
#[derive(Clone, Debug)]
pub enum AlgebraKind {
    /// No children. `component` has the actions as written; `constructor` is a name such as `distance`.
    Base {
        constructor: &'static str,
        component: Component,
    },
    /// `optional` around a base algebra. No children, because the actions may mention `absent`.
    Optional {
        constructor: &'static str,
        component: Component,
    },
    Lex,
    /// One child, whose weights it leaves as they are.
    Multipath(Multipath),
    /// The children are `OUTER` and `INNER`. The generated `keep` and reset have the span of this node.
    Scoped {
        condition: Condition,
    },
    /// One child, and at the root the generated components that follow it.
    Filter {
        denials: Arc<Vec<Denial>>,
    },
    /// The children are the generated level, the operand and the generated class.
    Hierarchy {
        hierarchy: Hierarchy,
        denials: Arc<Vec<Denial>>,
    },
    /// The children are the generated stage, the policy's algebra with its rules for internal links, and the generated
    /// components that follow it. It is the root.
    Boundary(Arc<Boundary>),
    /// The children are `OUTER`, the number of iBGP sessions, the IGP and further generated components.
    Overlay(OverlayRules),
    /// One child. Its overlay has the [`crate::Within`].
    Within,
    /// The first component is the ranked `selector`, whose i-th value makes the i-th child active.
    /// The components of the other children hold [`Component::get_best_value`].
    Union {
        selector: Component,
    },
}

impl Algebra {
    /// The constructor's name as it is written, such as `lex` or `distance`.
    pub fn get_constructor(&self) -> &'static str {
        match self.kind {
            AlgebraKind::Base { constructor, .. } => constructor,
            AlgebraKind::Optional { .. } => "optional",
            AlgebraKind::Lex => "lex",
            AlgebraKind::Multipath(_) => "multipath",
            AlgebraKind::Scoped { .. } => "scoped",
            AlgebraKind::Filter { .. } => "filter",
            AlgebraKind::Union { .. } => "union",
            AlgebraKind::Hierarchy { .. } => "hierarchy",
            AlgebraKind::Boundary(_) => "external",
            AlgebraKind::Overlay(_) => "overlay",
            AlgebraKind::Within => "within",
        }
    }

    /// Whether it is a component that the compiler has added.
    pub fn is_generated(&self) -> bool {
        matches!(&self.kind, AlgebraKind::Base { component, .. } if component.is_generated)
    }

    /// Returns the node of the component `id`, which the compiler has added.
    pub(crate) fn from_generated(id: ComponentId, component: Component) -> Self {
        let (name, span) = (Some(component.name.clone()), component.span);
        Self {
            kind: AlgebraKind::Base { constructor: "generated", component },
            name,
            span,
            components: id..id + 1,
            children: Vec::new(),
        }
    }

    /// Returns what a whole policy does at its external routers, if it has any.
    pub fn find_boundary(&self) -> Option<&Arc<Boundary>> {
        if let AlgebraKind::Boundary(boundary) = &self.kind { Some(boundary) } else { None }
    }

    /// Returns the first `multipath` within this expression, and its node.
    pub fn find_multipath(&self) -> Option<(Multipath, &Self)> {
        match self.kind {
            AlgebraKind::Multipath(multipath) => Some((multipath, self)),
            _ => self.children.iter().find_map(Self::find_multipath),
        }
    }

    /// This expression and all its sub-expressions, each before its operands.
    pub fn list_nodes(&self) -> Vec<&Self> {
        std::iter::once(self).chain(self.children.iter().flat_map(Self::list_nodes)).collect()
    }

    /// Lowers this expression on its own, without the effect of the operators around it.
    /// The i-th component returned has the id `self.components.start + i`.
    pub fn flatten(&self) -> (Vec<Component>, Vec<Denial>) {
        let mut parts: Vec<_> = self.children.iter().map(Self::flatten).collect();
        let keep = || Action::Apply(Operation::Keep, self.span);
        match &self.kind {
            AlgebraKind::Base { component, .. } | AlgebraKind::Optional { component, .. } => {
                return (vec![component.clone()], Vec::new());
            }
            AlgebraKind::Lex | AlgebraKind::Within | AlgebraKind::Multipath(_) => {}
            AlgebraKind::Boundary(boundary) => {
                let (components, denials) = &mut parts[1];
                boundary.apply_to_operand(components, denials)
            }
            AlgebraKind::Filter { denials } | AlgebraKind::Hierarchy { denials, .. } => {
                parts.push((Vec::new(), denials.to_vec()))
            }
            AlgebraKind::Overlay(rules) => {
                let distance = &mut parts[2].0[0];
                distance.extend = rules.lower_distance(distance.extend.clone());
                parts.push((Vec::new(), rules.build_denials()))
            }
            AlgebraKind::Scoped { condition } => {
                for outer in &mut parts[0].0 {
                    outer.extend = Action::build_if(condition, outer.extend.clone(), keep());
                }
                for inner in &mut parts[1].0 {
                    inner.extend = Action::build_if(condition, inner.build_reset(self.span), inner.extend.clone());
                }
                guard_denials(&mut parts[0].1, condition);
                guard_denials(&mut parts[1].1, &condition.clone().negate());
            }
            AlgebraKind::Union { selector } => {
                let ComponentKind::Ranked(arms) = &selector.kind else { unreachable!("a selector is ranked") };
                for (&arm, (components, denials)) in arms.iter().zip(&mut parts) {
                    self.guard_union_arm(selector, arm, components, denials);
                }
                parts.insert(0, (vec![selector.clone()], Vec::new()));
            }
        }
        let (components, denials): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        (components.into_iter().flatten().collect(), denials.into_iter().filter(|denials| !denials.is_empty()).concat())
    }

    /// An arm extends while it stays active and resets when the route leaves it, so a route enters
    /// it with the best weight.
    fn guard_union_arm(&self, selector: &Component, arm: Value, components: &mut [Component], denials: &mut [Denial]) {
        let is_originated = build_selection_condition(&selector.originate, arm);
        let is_active = Condition::RouteCompare(self.components.start, Comparison::Equal, Operand::Constant(arm));
        let stays_active = build_selection_condition(&selector.extend, arm);
        for component in components {
            let reset = component.build_reset(self.span);
            component.originate = Action::build_if(&is_originated, component.originate.clone(), reset.clone());
            let active_action = Action::build_if(&stays_active, component.extend.clone(), reset);
            component.extend = Action::build_if(&is_active, active_action, Action::Apply(Operation::Keep, self.span));
        }
        guard_denials(denials, &Condition::conjoin([is_active, stays_active]));
    }
}

impl Component {
    /// The action that sets [`Self::get_best_value`].
    pub fn build_reset(&self, span: Span) -> Action {
        let operation = match self.get_best_value() {
            ComponentValue::Absent => Operation::Clear,
            ComponentValue::Scalar(value) => Operation::Set(Operand::Constant(value)),
            ComponentValue::Set(_) | ComponentValue::Sequence(_) => Operation::SetMembers(Vec::new()),
        };
        Action::Apply(operation, span)
    }
}

pub(crate) fn guard_denials(denials: &mut [Denial], guard: &Condition) {
    for denial in denials {
        denial.condition = Condition::conjoin([guard.clone(), denial.condition.clone()]);
    }
}

/// The condition under which a selector's `action`, applied to `arm`, yields `arm`.
fn build_selection_condition(action: &Action, arm: Value) -> Condition {
    let guard = |condition, action| Condition::conjoin([condition, build_selection_condition(action, arm)]);
    match action {
        Action::If { branches, otherwise } => {
            let rules = branches.iter().map(|(test, action)| (test.clone(), build_selection_condition(action, arm)));
            Condition::select_first_match(&rules.collect_vec(), build_selection_condition(otherwise, arm))
        }
        Action::Match { operand, arms, default } => {
            let listed = arms.iter().map(|(value, action)| guard(Condition::In(*operand, vec![*value]), action));
            let is_unlisted = Condition::test_membership(*operand, arms.iter().map(|(value, _)| *value)).negate();
            Condition::disjoin(listed.chain(default.as_deref().map(|action| guard(is_unlisted, action))))
        }
        Action::Apply(Operation::Set(operand), _) => Condition::test_membership(*operand, [arm]),
        Action::Apply(Operation::Map(pairs), _) => Condition::Constant(pairs.contains(&(arm, arm))),
        Action::Apply(..) => Condition::Constant(true),
        Action::Steps(_) => unreachable!("the type checker rejects several actions in a selector"),
    }
}
