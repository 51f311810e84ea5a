//! The base algebras: their parameters, weights and actions.

use std::rc::Rc;

use super::{Checker, Term, ValueType};
use crate::ends::End;
use crate::limits::{MAX_INTEGER, MAX_SCALE, MAX_SEQUENCE_LENGTH, MAX_TAG_COST};
use crate::syntax::ast::{Call, ExprKind};
use crate::{AbsentRank, Action, Component, ComponentId, ComponentKind, Domain, Preference, Span, Value};

/// A base algebra, and the actions that it has besides `keep` and `prohibit`.
pub(super) struct Constructor {
    pub name: &'static str,
    pub actions: &'static [&'static str],
}

pub(super) const BASE_CONSTRUCTORS: [Constructor; 10] = [
    Constructor { name: "ranked", actions: &["map", "set", "do"] },
    Constructor { name: "distance", actions: &["add", "set", "do"] },
    Constructor { name: "bandwidth", actions: &["limit", "set", "do"] },
    Constructor { name: "maximum", actions: &["raise", "set", "do"] },
    Constructor { name: "reliability", actions: &["multiply", "set", "do"] },
    Constructor { name: "local_preference", actions: &["set", "do"] },
    Constructor { name: "origin_preference", actions: &[] },
    Constructor { name: "tags", actions: &["insert", "remove", "set", "do"] },
    Constructor { name: "sequence", actions: &["prepend", "set", "do"] },
    Constructor { name: "simple_sequence", actions: &["prepend", "set", "do"] },
];

/// The ranked component that selects the active arm of a union.
pub(super) const UNION_SELECTOR: Constructor = Constructor { name: "union", actions: &["map", "set"] };

/// A component that the compiler adds.
const GENERATED: Constructor = Constructor { name: "generated", actions: &[] };
const COUNTER: Constructor = Constructor { name: "counter", actions: &[] };

/// A component without its actions. Cloning is cheap.
#[derive(Clone)]
pub(super) struct Signature {
    /// `None` until the component is bound or given a generated name.
    pub name: Option<String>,
    pub span: Span,
    pub constructor: &'static Constructor,
    pub kind: Rc<ComponentKind>,
    /// The type of a scalar weight, or of a member of a tag set or sequence.
    pub value_type: Rc<ValueType>,
    pub absent: Option<AbsentRank>,
    pub saturates: bool,
    /// The sequence, and the end of it, that this generated set has.
    pub end: Option<(ComponentId, End)>,
}

impl Signature {
    fn new(span: Span, constructor: &'static Constructor, kind: ComponentKind, value_type: Rc<ValueType>) -> Self {
        Self {
            name: None,
            span,
            constructor,
            kind: Rc::new(kind),
            value_type,
            absent: None,
            saturates: false,
            end: None,
        }
    }

    pub(super) fn from_generated_number(name: &str, max: Value, span: Span) -> Self {
        let kind = ComponentKind::Number { max, preference: Preference::Smaller };
        Self { name: Some(name.to_owned()), ..Self::new(span, &GENERATED, kind, ValueType::from_max(max, span)) }
    }

    /// A generated number that reports show.
    pub(super) fn from_counter(name: &str, max: Value, span: Span) -> Self {
        Self { constructor: &COUNTER, ..Self::from_generated_number(name, max, span) }
    }

    /// A generated set that does not rank, and has at most the member 1.
    pub(super) fn from_generated_flag(name: &str, span: Span) -> Self {
        let number = Self::from_generated_number(name, 1, span);
        let kind =
            ComponentKind::Tags { members: number.value_type.to_member_domain(), costs: Vec::new(), default_cost: 0 };
        Self { kind: Rc::new(kind), ..number }
    }

    /// Returns the set for one end of this component, which has `id`, if it is a sequence.
    pub(super) fn to_end(&self, id: ComponentId, end: End) -> Option<Self> {
        let ComponentKind::Sequence { members, .. } = &*self.kind else { return None };
        let kind = ComponentKind::Tags { members: members.clone(), costs: Vec::new(), default_cost: 0 };
        let name = format!("{} {}", self.name.as_ref()?, if end == End::First { "first" } else { "last" });
        Some(Self {
            name: Some(name),
            end: Some((id, end)),
            ..Self::new(self.span, &GENERATED, kind, self.value_type.clone())
        })
    }

    pub(super) fn to_component(&self, originate: Action, extend: Action) -> Option<Component> {
        let (name, kind) = (self.name.clone()?, (*self.kind).clone());
        let is_generated = self.constructor.name == GENERATED.name;
        Some(Component { name, span: self.span, kind, absent: self.absent, is_generated, originate, extend })
    }

    pub(super) fn from_ranked_values(
        term: Term,
        call: &Call,
        constructor: &'static Constructor,
        values: Vec<Value>,
    ) -> Self {
        let value_type = Rc::new(ValueType::new(Domain::Enum(values.clone()), term.locate_span(call.callee.span)));
        Self::new(term.span(), constructor, ComponentKind::Ranked(values), value_type)
    }
}

impl<'a> Checker<'a> {
    /// Checks the arguments of a base algebra.
    pub(super) fn check_signature(
        &mut self,
        term: Term<'a>,
        call: &'a Call,
        constructor: &'static Constructor,
    ) -> Option<Signature> {
        match constructor.name {
            "ranked" => {
                Some(Signature::from_ranked_values(term, call, constructor, self.check_enum_arguments(term, call)?))
            }
            "tags" => {
                let ([domain, rank], _) = self.bind_arguments(term, call, ["domain", "rank"], None)?;
                let member_type = self.check_member_type(domain)?;
                let (costs, default_cost) = self.check_tag_costs(rank, &member_type)?;
                let kind = ComponentKind::Tags { members: member_type.to_member_domain(), costs, default_cost };
                Some(Signature::new(term.span(), constructor, kind, member_type))
            }
            "sequence" | "simple_sequence" => {
                let ([domain, max_length], _) = self.bind_arguments(term, call, ["domain", "max_length"], None)?;
                let member_type = self.check_member_type(domain)?;
                let max_length = self.check_integer(max_length, "`max_length`", 1..=MAX_SEQUENCE_LENGTH)?;
                let is_simple = constructor.name == "simple_sequence";
                let kind = ComponentKind::Sequence { members: member_type.to_member_domain(), max_length, is_simple };
                Some(Signature::new(term.span(), constructor, kind, member_type))
            }
            _ => self.check_number_signature(term, call, constructor),
        }
    }

    fn check_number_signature(
        &mut self,
        term: Term<'a>,
        call: &'a Call,
        constructor: &'static Constructor,
    ) -> Option<Signature> {
        let (mut preference, option) = match constructor.name {
            "distance" => (Preference::Smaller, Some("overflow")),
            "origin_preference" => (Preference::Smaller, Some("prefer")),
            "local_preference" => (Preference::Larger, Some("prefer")),
            "maximum" => (Preference::Smaller, None),
            _ => (Preference::Larger, None),
        };
        let (parameter, range) =
            if constructor.name == "reliability" { ("scale", 1..=MAX_SCALE) } else { ("max", 0..=MAX_INTEGER) };
        let ([bound], argument) = self.bind_arguments(term, call, [parameter], option)?;
        let max = self.check_integer(bound, &format!("`{parameter}`"), range)?;
        let mut saturates = false;
        match option.zip(argument) {
            Some(("overflow", argument)) => {
                saturates = self.check_choice(argument, [("prohibit", false), ("saturate", true)])?
            }
            Some((_, argument)) => {
                preference =
                    self.check_choice(argument, [("smaller", Preference::Smaller), ("larger", Preference::Larger)])?;
            }
            None => {}
        }
        let kind = ComponentKind::Number { max, preference };
        Some(Signature {
            saturates,
            ..Signature::new(term.span(), constructor, kind, ValueType::from_max(max, bound.span()))
        })
    }

    /// Returns the listed costs, sorted by member, and the cost of every other member.
    fn check_tag_costs(&mut self, rank: Term<'a>, member_type: &ValueType) -> Option<(Vec<(Value, u64)>, u64)> {
        let keywords = ["count", "none"];
        let rank = self.expand_unless(rank, |_, name| keywords.contains(&name))?;
        match (rank.kind(), rank.as_name()) {
            (_, Some("count")) => Some((Vec::new(), 1)),
            (_, Some("none")) => Some((Vec::new(), 0)),
            (ExprKind::Cost(rows), _) => {
                let check_cost = |checker: &mut Self, cost, _| checker.check_integer(cost, "a cost", 0..=MAX_TAG_COST);
                let (mut costs, default_cost) = self.check_table(rank, rows, member_type, None, check_cost)?;
                costs.sort_unstable();
                Some((costs, default_cost.unwrap_or(0)))
            }
            _ => self.report_mismatch(rank, "`count`, `none` or `cost { ... }`", &keywords),
        }
    }
}
