//! The flat form of a policy, which every runtime executes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Dependency, Hierarchy, MemberPattern, Overlay, PrefixList, Span};

/// An integer, an index into the symbol table (enum values and symbols), or [`ABSENT`].
pub type Value = u64;
/// An index into [`Program::attributes`].
pub type AttributeId = usize;
/// An index into [`Program::components`].
pub type ComponentId = usize;
/// An index into [`Program::prefix_lists`].
pub type PrefixListId = usize;

/// The value of an optional attribute whose cell is empty.
pub const ABSENT: Value = Value::MAX;

/// A type-checked policy as one lexicographic product and one list of denials.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Program {
    /// Every declared attribute, and `router.name` if the policy reads it.
    pub attributes: Vec<Attribute>,
    /// The enum values (lower case) and symbols that the policy names. A network appends its others.
    pub symbols: Vec<String>,
    pub prefix_lists: Vec<PrefixList>,
    /// In lexicographic order: the first component is the most significant.
    pub components: Vec<Component>,
    /// An extension that meets any of these is prohibited. They do not apply to originations.
    pub denials: Vec<Denial>,
    /// Without it, a router forwards only to the neighbor whose route it selects.
    pub multipath: Option<Multipath>,
    /// Tests of the route that a router has selected, which read only `router`, `prefix` and `route`. One holds if any of its
    /// rules does. [`crate::DISCARD_TEST`] comes first, unless there are none, and then those of each [`Dependency`].
    pub route_tests: Vec<Vec<Denial>>,
}

/// A router forwards over each link whose route ties with the selected one in the first components.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Multipath {
    /// The number of components that must tie.
    pub component_count: usize,
    /// The most links that a router uses: the selected one, then the others in tie-break order.
    pub max_link_count: usize,
    /// A positive link attribute, in proportion to which traffic divides. Without it, traffic divides equally.
    pub weight: Option<AttributeId>,
}

impl Program {
    /// Whether both programs forward alike over equal routes in one network.
    pub fn has_same_multipath(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|program| {
            program.multipath.map(|Multipath { component_count, max_link_count, weight }| {
                (component_count, max_link_count, weight.map(|id| &program.attributes[id].name))
            })
        });
        own == other
    }

    /// Whether it spells each symbol as the cells of a network do.
    pub(crate) fn has_normal_symbols(&self) -> bool {
        self.symbols.iter().all(|symbol| metaroute_csv::normalize_unicode(symbol) == *symbol)
    }

    /// Returns [`Self::symbols`] in the Unicode form of a network's cells. They stay distinct: of several spellings of one
    /// text, only the one that a cell matches gets that form. That is the normalized one, or else the last.
    pub fn list_normalized_symbols(&self) -> Vec<String> {
        let mut symbols = self.symbols.clone();
        let mut spellings: foldhash::HashSet<_> = symbols.iter().cloned().collect();
        for symbol in symbols.iter_mut().rev().filter(|symbol| !symbol.is_ascii()) {
            let normalized = metaroute_csv::normalize_unicode(symbol).into_owned();
            if spellings.insert(normalized.clone()) {
                *symbol = normalized;
            }
        }
        symbols
    }
}

/// The table that an attribute is a column of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Link,
    Router,
    Origin,
}

/// A declared column of the network. Its serialized form has no spans.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attribute {
    pub scope: Scope,
    /// In lower case. See [`Self::get_column`].
    pub name: String,
    pub source: AttributeSource,
    pub domain: Domain,
    pub is_optional: bool,
    /// The declaration, or the first use of `router.name`.
    #[serde(skip)]
    pub span: Span,
    /// The quoted symbols that the policy uses as values of this attribute, each with its first use.
    #[serde(with = "without_spans")]
    pub quoted_symbols: Vec<(Value, Span)>,
}

/// Where a network has the values of an attribute.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AttributeSource {
    /// The cell of the column that has its name.
    Cell,
    /// One item of a cell that lists at most `count`, or absent if it has fewer. The attributes for the items of one
    /// column are consecutive. The items of a set are sorted and distinct.
    Item { column: String, index: usize, count: usize, is_set: bool },
    /// The height of the router's AS in the network's hierarchy, or else [`crate::LEVEL_COUNT`] plus its depth. The
    /// attribute for the depth directly follows that for the height. `is_external` reads only `router`.
    Level { hierarchy: Hierarchy, is_height: bool, is_external: Condition },
    /// The link attribute of this name, in the other direction of the link.
    Reversed(String),
    /// 1 in both directions of a session on which `receive` accepts more routes than its `max_prefixes`, and otherwise 0.
    /// Unlike any other, it depends on the rules.
    ClosedSession,
    /// The index of the router in the order of names.
    RouterIndex,
    /// The [`crate::LinkRole`] in `overlay`. `is_external` reads only `router`.
    LinkRole { overlay: Overlay, is_external: Condition },
    /// 1 at a router where an `aggregate` or `advertise` rule suppresses its prefixes. It depends on the stable routes to other
    /// prefixes, so a network binds it to 0 and the engine resolves it.
    Dependency(Dependency),
}

impl AttributeSource {
    /// Returns the condition of `external`, if the values depend on it.
    pub fn find_external_condition(&self) -> Option<&Condition> {
        match self {
            Self::Level { is_external, .. } | Self::LinkRole { is_external, .. } => Some(is_external),
            _ => None,
        }
    }
}

impl Attribute {
    /// Returns the built-in `router.name`, which is first used at `span`.
    pub(crate) fn from_router_name(span: Span) -> Self {
        Self {
            scope: Scope::Router,
            name: "name".to_owned(),
            source: AttributeSource::Cell,
            domain: Domain::Symbol { capacity: u32::MAX.into() },
            is_optional: false,
            span,
            quoted_symbols: Vec::new(),
        }
    }

    /// Versions compare attributes by name, and a set has its items in another order than a sequence.
    pub fn format_item_name(column: &str, index: usize, is_set: bool) -> String {
        if is_set { format!("{column}{{{index}}}") } else { format!("{column}[{index}]") }
    }

    /// Returns the name of its column, unless it has none or an earlier attribute stands for that.
    pub fn get_column(&self) -> Option<&str> {
        match &self.source {
            AttributeSource::Cell => Some(&self.name),
            AttributeSource::Item { column, index, .. } => (*index == 0).then_some(column),
            _ => None,
        }
    }
}

mod without_spans {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Span, Value};

    pub(super) fn serialize<S: Serializer>(symbols: &[(Value, Span)], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(symbols.iter().map(|(symbol, _)| symbol))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(Value, Span)>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().map(|symbol| (symbol, Span::default())).collect())
    }
}

/// A set of values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Domain {
    /// `min..=max`.
    Integer {
        min: Value,
        max: Value,
    },
    Enum(Vec<Value>),
    /// Any text, with at most `capacity` distinct values in a network.
    Symbol {
        capacity: u64,
    },
}

impl Domain {
    /// The symbols that are the text of a community or a large community. No `symbol(N)` has this capacity.
    pub const COMMUNITY: Self = Self::Symbol { capacity: crate::limits::MAX_INTEGER };

    pub fn is_community(&self) -> bool {
        *self == Self::COMMUNITY
    }
}

/// The possible members of a tag set or sequence.
///
/// An integer or enum member may come from any attribute whose domain lies within `domain`. A symbol
/// is either a value of `attribute` or a constant, which the network may lack.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberDomain {
    pub domain: Domain,
    /// The attribute that `domain` was taken from. Always present for symbols, and never for communities.
    pub attribute: Option<AttributeId>,
}

/// One factor of the lexicographic product. Its serialized form has no span and no actions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Component {
    /// Unique in the program.
    pub name: String,
    #[serde(skip)]
    pub span: Span,
    pub kind: ComponentKind,
    /// How the weight `absent` ranks, if the component is optional.
    pub absent: Option<AbsentRank>,
    /// The compiler has added it. It changes no selection, except at an external router, and reports omit it.
    pub is_generated: bool,
    /// Contains only `Set`, `SetMembers`, `Clear` and `Prohibit`, and never reads the route.
    #[serde(skip, default = "Action::create_keep")]
    pub originate: Action,
    #[serde(skip, default = "Action::create_keep")]
    pub extend: Action,
}

/// The weights of a component, and their order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ComponentKind {
    /// Enum values, best first. The weight is the value, not its index.
    Ranked(Vec<Value>),
    /// `0..=max`.
    Number { max: Value, preference: Preference },
    /// Sets; a smaller sum of costs is better. `costs` holds `(member, cost)`, sorted by member.
    Tags { members: MemberDomain, costs: Vec<(Value, u64)>, default_cost: u64 },
    /// Sequences; shorter is better. Prepending a member of a simple sequence is prohibited.
    Sequence { members: MemberDomain, max_length: u64, is_simple: bool },
}

/// Which of two numbers is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Preference {
    Smaller,
    Larger,
}

/// Whether `absent` ranks strictly before or strictly after every other weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AbsentRank {
    Best,
    Worst,
}

/// A `deny` rule, or a rule of a route test.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Denial {
    pub condition: Condition,
    pub span: Span,
}

/// A value that does not depend on the route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Operand {
    Constant(Value),
    Link(AttributeId),
    /// An attribute of the router that selects.
    Router(AttributeId),
    /// An attribute of the router that offers.
    Neighbor(AttributeId),
    Origin(AttributeId),
}

/// How a component's weight is computed. A clone shares its sub-actions and conditions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// The action of the first branch whose condition holds, or `otherwise`. There is at least one branch, no
    /// condition is a constant, and `otherwise` is not an `If`.
    If {
        branches: Arc<[(Condition, Action)]>,
        otherwise: Arc<Action>,
    },
    /// `arms` has distinct values, which may include [`ABSENT`]. Without `default` they are exhaustive.
    Match {
        operand: Operand,
        arms: Arc<[(Value, Action)]>,
        default: Option<Arc<Action>>,
    },
    /// Two or more actions, each on the result of the one before.
    Steps(Arc<[Action]>),
    Apply(Operation, Span),
}

/// A primitive action. Only `Prohibit`, `Set` and `SetMembers` act on an absent weight.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Keep,
    Prohibit,
    /// Makes the weight absent.
    Clear,
    /// For ranked values and numbers. The only operation whose operand may be an optional attribute.
    Set(Operand),
    /// Replaces a tag set, or a sequence (whose length becomes the operand count).
    SetMembers(Vec<Operand>),
    /// `(from, to)` pairs of ranked values. A value that is not listed is prohibited.
    Map(Vec<(Value, Value)>),
    /// A sum over the component's `max` is `max` if `saturates`, and is otherwise prohibited.
    Add {
        operand: Operand,
        saturates: bool,
    },
    Minimum(Operand),
    /// The operand never exceeds the component's `max`.
    Maximum(Operand),
    /// `floor(weight * operand / scale)`, where `operand <= scale <= 10^9`.
    Multiply {
        operand: Operand,
        scale: u64,
    },
    Insert(Operand),
    Remove(Operand),
    /// Removes each matching tag from a set in which no tag has a cost.
    RemoveMatching(MemberPattern),
    /// Prepends `operand` `count` times. A length over `max_length` is prohibited; a count of 0 is `Keep`.
    Prepend {
        operand: Operand,
        count: Operand,
        /// Exempts it from the rule of a simple sequence. Only [`crate::Policy::mix_version`] sets it.
        allows_repeat: bool,
    },
}

/// A predicate on the attributes, the prefix and the route before extension.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    Constant(bool),
    Not(Arc<Condition>),
    All(Arc<[Condition]>),
    Any(Arc<[Condition]>),
    Compare(Operand, Comparison, Operand),
    /// The values are sorted and distinct.
    In(Operand, Vec<Value>),
    PrefixIn(PrefixListId),
    /// Whether the VRP table lets the AS originate the prefix. Of a tag set, any member suffices.
    Authorizes(PrefixListId, Source),
    /// Compares [`Component::measure_value`] with the operand.
    RouteCompare(ComponentId, Comparison, Operand),
    /// False if the weight or the operand is absent.
    RouteHas(ComponentId, Operand),
    /// Whether any member of the tag set or sequence matches.
    RouteMatches(ComponentId, MemberPattern),
}

/// What a condition reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Route(ComponentId),
    Operand(Operand),
}

/// A comparison operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    /// Applies the operator. [`ABSENT`] equals itself, and any ordering comparison with it is false.
    pub fn evaluate(self, left: Value, right: Value) -> bool {
        match self {
            Self::Equal => left == right,
            Self::NotEqual => left != right,
            _ if left == ABSENT || right == ABSENT => false,
            Self::Less => left < right,
            Self::LessOrEqual => left <= right,
            Self::Greater => left > right,
            Self::GreaterOrEqual => left >= right,
        }
    }
}

impl Operation {
    /// Appends the operands that the operation reads.
    pub(crate) fn collect_operands(&self, operands: &mut Vec<Operand>) {
        self.clone().for_each_operand(|operand, _| operands.push(*operand));
    }

    /// Calls `visit` with each operand, and with whether it is a count instead of a value of the component.
    pub fn for_each_operand(&mut self, mut visit: impl FnMut(&mut Operand, bool)) {
        use Operation::*;
        match self {
            Set(operand)
            | Add { operand, .. }
            | Minimum(operand)
            | Maximum(operand)
            | Multiply { operand, .. }
            | Insert(operand)
            | Remove(operand) => visit(operand, false),
            Prepend { operand, count, .. } => {
                visit(operand, false);
                visit(count, true);
            }
            SetMembers(members) => members.iter_mut().for_each(|member| visit(member, false)),
            Keep | Prohibit | Clear | Map(_) | RemoveMatching(_) => {}
        }
    }
}

impl Operand {
    /// The attribute that the operand reads, unless it is a constant.
    pub fn get_attribute(self) -> Option<AttributeId> {
        match self {
            Self::Constant(_) => None,
            Self::Link(id) | Self::Router(id) | Self::Neighbor(id) | Self::Origin(id) => Some(id),
        }
    }

    /// Replaces the id of the attribute that the operand reads.
    pub(crate) fn map_attribute(mut self, map: impl FnOnce(AttributeId) -> AttributeId) -> Self {
        if let Self::Link(id) | Self::Router(id) | Self::Neighbor(id) | Self::Origin(id) = &mut self {
            *id = map(*id);
        }
        self
    }
}

impl ComponentKind {
    /// Whether the scalars or members are indexes into the symbol table, and not integers.
    pub fn has_symbols(&self) -> bool {
        match self {
            Self::Ranked(_) => true,
            Self::Number { .. } => false,
            Self::Tags { members, .. } | Self::Sequence { members, .. } => {
                !matches!(members.domain, Domain::Integer { .. })
            }
        }
    }

    /// Whether this is a tag set in which no tag has a cost.
    pub fn is_unranked_set(&self) -> bool {
        matches!(self, Self::Tags { costs, default_cost: 0, .. } if costs.iter().all(|&(_, cost)| cost == 0))
    }

    /// The cost of `member` in a tag set; 0 for other kinds.
    pub fn get_member_cost(&self, member: Value) -> u64 {
        let Self::Tags { costs, default_cost, .. } = self else { return 0 };
        costs.binary_search_by_key(&member, |&(value, _)| value).map_or(*default_cost, |index| costs[index].1)
    }
}
