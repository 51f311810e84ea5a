//! `external`: routers that announce fixed routes and pass none on.
//!
//! A generated component, the *stage*, ranks first. It worsens on each session with an external router, so `receive` and `send`
//! may do anything to the other components, and no route enters the network twice.

use crate::renumbering::Renumbering;
use crate::{
    Action, Attribute, AttributeId, AttributeSource, Comparison, Component, ComponentId, ComponentKind, Condition,
    Denial, Operand, Operation, PrefixListId, Span, Value,
};
use std::cell::RefCell;
use std::collections::BTreeMap;

/// The id and the name of the stage.
pub const STAGE: ComponentId = 0;
pub const STAGE_NAME: &str = "external stage";

/// The values of the stage.
pub const ANNOUNCED: Value = 0;
pub const INSIDE: Value = 1;
pub(crate) const SENT: Value = 2;

/// The way in which a route crosses a session with an external router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Direction {
    Receive,
    Send,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Receive, Self::Send];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Receive => "receive",
            Self::Send => "send",
        }
    }

    /// Ignores the case of `name`.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|direction| direction.as_str().eq_ignore_ascii_case(name))
    }
}

/// The `NAME` of `as bgp.NAME`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BgpAttribute {
    LocalPreference,
    Path,
    Communities,
    Med,
}

/// What a policy does at external routers. As in any extension, `router` is the end of the link that learns the route.
#[derive(Clone, Debug)]
pub struct Boundary {
    /// The condition of the first `external`.
    pub span: Span,
    pub bgp_attributes: BTreeMap<ComponentId, BgpAttribute>,
    /// For each direction, the condition that the sender, or else the receiver, is external.
    pub(crate) is_session: [Condition; 2],
    /// The link attribute with [`AttributeSource::ClosedSession`].
    pub(crate) closed: AttributeId,
    /// One for each component after the stage.
    pub(crate) rules: Vec<SessionRules>,
    pub(crate) denials: Vec<(Direction, Denial)>,
    /// See [`crate::Claims`].
    pub(crate) claims: Vec<(Direction, Denial)>,
    /// Each sequence, with the ids that are reserved for its first and its last member.
    pub(crate) ends: Vec<(ComponentId, [ComponentId; 2])>,
}

#[derive(Clone, Debug)]
pub(crate) struct SessionRules {
    /// Replaces `originate` at an external router.
    pub announce: Option<Action>,
    /// Indexed by [`Direction`].
    pub actions: [Action; 2],
}

impl Boundary {
    fn test_direction(&self, direction: Direction) -> &Condition {
        &self.is_session[direction as usize]
    }

    fn dispatch_link(&self, actions: [Action; 2], internal: Action) -> Action {
        let branches = self.is_session.clone().into_iter().zip(actions).collect();
        let session =
            Action::build_first_match(branches, |branch| &branch.0, Action::Apply(Operation::Keep, self.span));
        Action::build_if(&Condition::disjoin(self.is_session.clone()).negate(), internal, session)
    }

    /// Returns the `originate` and the `extend` of the stage.
    pub(crate) fn build_stage_rules(&self) -> [Action; 2] {
        let set = |stage| Action::Apply(Operation::Set(Operand::Constant(stage)), self.span);
        [
            Action::build_if(self.test_direction(Direction::Send), set(ANNOUNCED), set(INSIDE)),
            self.dispatch_link([set(INSIDE), set(SENT)], Action::Apply(Operation::Keep, self.span)),
        ]
    }

    /// Restricts the rules of the operand to internal links, and adds those for sessions.
    pub(crate) fn apply_to_operand(&self, components: &mut [Component], denials: &mut Vec<Denial>) {
        for (component, SessionRules { announce, actions }) in components.iter_mut().zip(self.rules.clone()) {
            if let Some(announce) = announce {
                let originate = component.originate.clone();
                component.originate = Action::build_if(self.test_direction(Direction::Send), announce, originate);
            }
            component.extend = self.dispatch_link(actions, component.extend.clone());
        }
        let is_session = Condition::disjoin(self.is_session.clone());
        crate::algebra::guard_denials(denials, &is_session.clone().negate());
        let guard = |guard: &Condition, condition| Condition::conjoin([guard.clone(), condition]);
        let compare_stage = |comparison, stage| Condition::RouteCompare(STAGE, comparison, Operand::Constant(stage));
        let [is_received, is_sent] = &self.is_session;
        let generated = [
            guard(is_received, is_sent.clone()),
            guard(is_received, compare_stage(Comparison::NotEqual, ANNOUNCED)),
            // An internal router has no other stage, which the prover cannot know.
            guard(&is_received.clone().negate(), compare_stage(Comparison::NotEqual, INSIDE)),
            guard(&is_session, Condition::test_membership(Operand::Link(self.closed), [1])),
        ];
        denials.extend(generated.map(|condition| Denial { condition, span: self.span }));
        denials.extend(self.denials.iter().map(|(direction, denial)| Denial {
            condition: guard(self.test_direction(*direction), denial.condition.clone()),
            span: denial.span,
        }));
    }
}

/// Converts rules that are written from the sender's point of view: it swaps `router` and `neighbor`, and reads each link
/// attribute in the other direction.
pub(crate) struct Reversal<'a> {
    pub attributes: &'a [Attribute],
    pub kinds: Vec<&'a ComponentKind>,
    /// The link attributes that have been read. Their reversed copies get the ids after those of `attributes`.
    pub reversed: RefCell<Vec<AttributeId>>,
}

impl Reversal<'_> {
    pub(crate) fn list_reversed_attributes(&self) -> Vec<Attribute> {
        let reverse = |original: &Attribute| Attribute {
            name: format!("reversed {}", original.name),
            source: AttributeSource::Reversed(original.name.clone()),
            quoted_symbols: Vec::new(),
            ..original.clone()
        };
        self.reversed.borrow().iter().map(|&id| reverse(&self.attributes[id])).collect()
    }
}

impl Renumbering for Reversal<'_> {
    fn get_attribute(&self, id: AttributeId) -> &Attribute {
        &self.attributes[id]
    }

    fn get_kind(&self, id: ComponentId) -> &ComponentKind {
        self.kinds[id]
    }

    fn map_symbol(&self, symbol: Value) -> Value {
        symbol
    }

    fn map_list(&self, id: PrefixListId) -> PrefixListId {
        id
    }

    fn map_span(&self, span: Span) -> Span {
        span
    }

    fn map_operand(&self, operand: Operand, _: bool) -> Operand {
        match operand {
            Operand::Router(id) => Operand::Neighbor(id),
            Operand::Neighbor(id) => Operand::Router(id),
            Operand::Link(id) => {
                let mut reversed = self.reversed.borrow_mut();
                let index = reversed.iter().position(|&other| other == id).unwrap_or_else(|| {
                    reversed.push(id);
                    reversed.len() - 1
                });
                Operand::Link(self.attributes.len() + index)
            }
            Operand::Constant(_) | Operand::Origin(_) => operand,
        }
    }
}
