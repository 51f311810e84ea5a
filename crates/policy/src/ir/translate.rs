//! The meaning of each base algebra in the core IR.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::compiled::{CompiledPolicy, Rules};
use super::term::{ActionKind, ConditionKind, InputMask, get_input_bit};
use super::{ListReference, ListTable, Member, OriginAs, Predicate, Rank, Register, Statement, Update};
use crate::{
    ABSENT, Action, AttributeId, AttributeSource, Comparison, Component, ComponentId, ComponentKind, ComponentValue,
    Domain, MemberDomain, Operand, Operation, Preference, PrefixList, Program, Scope, Source, Value, hash_content,
};

/// One program as terms, and what translating them needs. In both, a symbol is its *key*: a hash of its text.
#[derive(Clone)]
pub struct Translator {
    pub(super) rules: Arc<Rules>,
    pub(super) lists: Arc<ListTable>,
    pub(super) attributes: Vec<Declaration>,
    /// Without their actions and the domains of their members.
    pub(super) components: Vec<Component>,
    pub(super) symbol_keys: Arc<[Value]>,
    /// By key. It is empty unless some set holds symbols.
    symbols: Arc<HashMap<Value, Arc<str>>>,
    /// What an extension can read, and what an origination can.
    pub(super) link_operands: Vec<Operand>,
    pub(super) origin_operands: Vec<Operand>,
    /// Those of `link_operands` that have each bit of an input mask.
    pub(super) link_inputs: Vec<SmallVec<[Operand; 1]>>,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Declaration {
    scope: Scope,
    name: String,
    /// The same cell is read differently as an integer, an enum value and a symbol.
    domain: std::mem::Discriminant<Domain>,
    pub(super) is_symbol: bool,
}

/// Identifies a symbol in every process. It is never [`ABSENT`].
pub(super) fn compute_symbol_key(text: &str) -> Value {
    hash_content(text.as_bytes()) as Value >> 1
}

pub(super) fn get_rank(component: &Component, value: Value) -> Rank {
    component.rank_value(&ComponentValue::Scalar(value)) - 1
}

fn convert_component(component: &Component, symbol_keys: &[Value]) -> Component {
    let (mut kind, has_symbols) = (component.kind.clone(), component.kind.has_symbols());
    let convert_value = |value: &mut Value| *value = if has_symbols { symbol_keys[*value as usize] } else { *value };
    match &mut kind {
        ComponentKind::Ranked(values) => values.iter_mut().for_each(convert_value),
        ComponentKind::Tags { costs, .. } => {
            costs.iter_mut().for_each(|(member, _)| convert_value(member));
            costs.sort_unstable();
        }
        _ => {}
    }
    if let ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } = &mut kind {
        let domain = if has_symbols { Domain::Symbol { capacity: 0 } } else { Domain::Integer { min: 0, max: 0 } };
        *members = MemberDomain { domain, attribute: None };
    }
    let [originate, extend] = [(); 2].map(|()| Action::Apply(Operation::Keep, component.span));
    Component { name: String::new(), kind, originate, extend, ..*component }
}

impl Translator {
    /// `symbols` extends [`Program::symbols`] with those of the network.
    pub fn new(program: &Program, symbols: &[String]) -> Self {
        let lists = ListTable::new(program.prefix_lists.clone());
        Self::build(program, symbols, lists, |symbol_keys| Rules::new(program, symbol_keys).into())
    }

    /// As [`Self::new`], for the program of `policy`.
    pub fn from_compiled(policy: &CompiledPolicy, symbols: &[String]) -> Self {
        Self::build(policy.declarations(), symbols, policy.lists.clone(), |_| policy.rules.clone())
    }

    /// Returns the translator of `policy`, which has the same declarations and symbols as this one.
    pub fn replace_rules(&self, policy: &CompiledPolicy) -> Self {
        Self { rules: policy.rules.clone(), lists: policy.lists.clone(), ..self.clone() }
    }

    fn build(
        program: &Program,
        symbols: &[String],
        lists: Arc<ListTable>,
        build_rules: impl FnOnce(&[Value]) -> Arc<Rules>,
    ) -> Self {
        let symbol_keys: Arc<[_]> = symbols.iter().map(|symbol| compute_symbol_key(symbol)).collect();
        let has_symbol_set =
            |component: &Component| component.kind.has_symbols() && !matches!(component.kind, ComponentKind::Ranked(_));
        let members = if program.components.iter().any(has_symbol_set) { symbols } else { &[] };
        let (mut attributes, mut link_operands, mut origin_operands) = (Vec::new(), Vec::new(), Vec::new());
        for (id, crate::Attribute { scope, name, domain, source, .. }) in program.attributes.iter().enumerate() {
            let is_symbol = !matches!(domain, Domain::Integer { .. });
            attributes.push(Declaration {
                scope: *scope,
                name: name.clone(),
                domain: std::mem::discriminant(domain),
                is_symbol,
            });
            match scope {
                Scope::Link => link_operands.push(Operand::Link(id)),
                Scope::Origin => origin_operands.push(Operand::Origin(id)),
                // There can be thousands, which would slow every link down.
                Scope::Router if matches!(source, AttributeSource::Dependency(rule) if rule.kind.is_aggregate()) => {
                    origin_operands.push(Operand::Router(id))
                }
                Scope::Router => {
                    link_operands.extend([Operand::Router(id), Operand::Neighbor(id)]);
                    origin_operands.push(Operand::Router(id));
                }
            }
        }
        let list_inputs =
            |bit: u32| link_operands.iter().copied().filter(|&operand| get_input_bit(operand) == 1 << bit).collect();
        Self {
            rules: build_rules(&symbol_keys),
            components: program.components.iter().map(|component| convert_component(component, &symbol_keys)).collect(),
            symbols: Arc::new(
                symbol_keys.iter().zip(members).map(|(&key, symbol)| (key, symbol.as_str().into())).collect(),
            ),
            link_inputs: (0..InputMask::BITS).map(list_inputs).collect(),
            lists,
            attributes,
            symbol_keys,
            link_operands,
            origin_operands,
        }
    }

    /// Returns a form of `value` of `attribute` that is the same in every version.
    #[inline]
    pub fn convert_value(&self, attribute: AttributeId, value: Value) -> Value {
        if self.attributes[attribute].is_symbol && value != ABSENT { self.symbol_keys[value as usize] } else { value }
    }

    /// Returns a list that a rule of this program reads.
    pub fn get_list<'a>(&'a self, reference: &'a ListReference) -> &'a PrefixList {
        self.lists.find_list(reference).expect("a program has the lists of its rules")
    }

    /// Identifies each of [`Program::route_tests`], among programs with the same attributes and components.
    pub fn list_route_test_fingerprints(&self) -> Vec<super::Fingerprint> {
        self.rules.terms.route_tests.iter().map(|term| term.fingerprint()).collect()
    }

    /// The number of rules in the program.
    pub fn rule_count(&self) -> usize {
        self.rules.terms.rule_count
    }

    /// Whether `register` is positive in every route that has crossed a link, and 0 only as the best rank.
    pub fn is_hop_count(&self, register: ComponentId) -> bool {
        let (component, extension) = (&self.components[register], &self.rules.terms.parts[register].kind);
        matches!(component.kind, ComponentKind::Number { max: 1.., preference: Preference::Smaller })
            && component.absent.is_none()
            && matches!(extension, ActionKind::Apply(Operation::Add { operand: Operand::Constant(1..), .. }))
    }

    /// Whether both programs declare the same attributes in the same order, whatever their bounds.
    pub fn has_same_attributes(&self, other: &Self) -> bool {
        self.attributes == other.attributes
    }

    /// Whether a condition on the route means the same in both programs, which have the same registers.
    pub(super) fn has_same_order(&self, other: &Self) -> bool {
        self.components.iter().zip(&other.components).all(|(own, other)| match (&own.kind, &other.kind) {
            (ComponentKind::Tags { members: own, .. }, ComponentKind::Tags { members: other, .. }) => own == other,
            (own, other) => own == other,
        })
    }

    /// Returns the register of each component.
    pub fn list_registers(&self) -> Vec<Register> {
        let create_register = |component: &Component| Register {
            max_rank: match &component.kind {
                ComponentKind::Ranked(values) => Some(values.len() as u64 - 1),
                ComponentKind::Number { max, .. } | ComponentKind::Sequence { max_length: max, .. } => Some(*max),
                ComponentKind::Tags { .. } => None,
            },
            absent: component.absent,
        };
        self.components.iter().map(create_register).collect()
    }

    /// Translates a test of the prefix or the route.
    pub(super) fn translate_atom(&self, atom: &ConditionKind, read: &impl Fn(Operand) -> Value) -> Predicate {
        match *atom {
            ConditionKind::PrefixIn(ref list) => Predicate::PrefixIn(list.clone()),
            ConditionKind::Authorizes(ref table, Source::Operand(operand)) => u32::try_from(read(operand))
                .map_or(Predicate::Constant(false), |asn| {
                    Predicate::Authorizes(table.clone(), OriginAs::Constant(asn))
                }),
            ConditionKind::Authorizes(ref table, Source::Route(register)) => {
                let origin = match self.components[register].kind {
                    ComponentKind::Tags { .. } => OriginAs::Member(register),
                    _ => OriginAs::Rank { register, zero: get_rank(&self.components[register], 0) },
                };
                Predicate::Authorizes(table.clone(), origin)
            }
            ConditionKind::RouteCompare(id, comparison, operand) => self.compare_measure(id, comparison, read(operand)),
            ConditionKind::RouteHas(id, operand) if !self.can_be_member(id, read(operand)) => {
                Predicate::Constant(false)
            }
            ConditionKind::RouteHas(register, operand) => {
                Predicate::Has { register, member: self.resolve_member(&self.components[register], read(operand)) }
            }
            ConditionKind::RouteMatches(register, ref pattern) => {
                Predicate::HasMatch { register, pattern: pattern.clone() }
            }
            _ => unreachable!("{atom:?} is compound or reads only attributes"),
        }
    }

    /// A guard has conditions of an earlier version, which may name a symbol that this program and its network lack.
    fn can_be_member(&self, register: ComponentId, value: Value) -> bool {
        value != ABSENT && (!self.components[register].kind.has_symbols() || self.symbols.contains_key(&value))
    }

    fn compare_measure(&self, register: ComponentId, comparison: Comparison, value: Value) -> Predicate {
        let component = &self.components[register];
        let (first, last) = match (comparison, value) {
            (Comparison::NotEqual, _) => return self.compare_measure(register, Comparison::Equal, value).negate(),
            (Comparison::Equal, ABSENT) if component.absent.is_some() => return Predicate::IsAbsent(register),
            (_, ABSENT) | (Comparison::Less, 0) => return Predicate::Constant(false),
            (Comparison::Equal, _) => (value, value),
            (Comparison::Less, _) => (0, value - 1),
            (Comparison::LessOrEqual, _) => (0, value),
            (Comparison::Greater, _) => (value + 1, Rank::MAX),
            (Comparison::GreaterOrEqual, _) => (value, Rank::MAX),
        };
        let ranks = match component.kind {
            ComponentKind::Ranked(ref values) => {
                values.iter().position(|&ranked| ranked == value).map(|rank| (rank as Rank, rank as Rank))
            }
            ComponentKind::Number { max, preference: Preference::Larger } => {
                max.checked_sub(first).map(|worst| (max.saturating_sub(last), worst))
            }
            _ => Some((first, last)),
        };
        ranks.map_or(Predicate::Constant(false), |(min, max)| Predicate::RankIn { register, min, max })
    }

    /// Returns the rank that `operation` assigns, and appends the sorted set to `members`. Returns `None` for `prohibit`.
    pub(super) fn translate_assignment(
        &self,
        component: &Component,
        operation: &Operation,
        read: &impl Fn(Operand) -> Value,
        members: &mut Vec<Member>,
    ) -> Option<Option<Rank>> {
        Some(match operation {
            Operation::Prohibit => return None,
            Operation::Clear => None,
            &Operation::Set(operand) => {
                Some(read(operand)).filter(|&value| value != ABSENT).map(|value| get_rank(component, value))
            }
            Operation::SetMembers(operands) => {
                let mut values: SmallVec<[_; 8]> = operands.iter().copied().map(read).collect();
                values.sort_unstable();
                values.dedup();
                members.extend(values.iter().map(|&value| self.resolve_member(component, value)));
                members.sort_unstable();
                Some(match component.kind {
                    ComponentKind::Sequence { .. } => operands.len() as Rank,
                    _ => values.iter().map(|&value| component.kind.get_member_cost(value)).sum(),
                })
            }
            _ => unreachable!("{operation:?} is not an assignment"),
        })
    }

    /// Returns the statements to run in sequence. `part` is the index of the component, or follows those.
    pub(super) fn translate_operation(
        &self,
        part: usize,
        operation: &Operation,
        read: &impl Fn(Operand) -> Value,
    ) -> Vec<Statement> {
        // A rule that an earlier one shadows is specialized too, and may read an attribute that the earlier one narrows.
        let mut operands = Vec::new();
        operation.collect_operands(&mut operands);
        let is_unreachable =
            !matches!(operation, Operation::Set(_)) && operands.into_iter().map(read).contains(&ABSENT);
        if is_unreachable || *operation == Operation::Prohibit {
            return vec![Statement::Prohibit];
        }
        let component = &self.components[part];
        let get_rank = |value| get_rank(component, value);
        let get_member = |operand| self.resolve_member(component, read(operand));
        let get_cost = |operand| component.kind.get_member_cost(read(operand));
        let updates = match (operation, &component.kind) {
            (Operation::Keep, _) => Vec::new(),
            (Operation::Clear | Operation::Set(_) | Operation::SetMembers(_), _) => {
                let mut members = Vec::new();
                let rank = self.translate_assignment(component, operation, read, &mut members).flatten();
                return vec![Statement::Assign { rank, members }];
            }
            (Operation::Map(pairs), ComponentKind::Ranked(values))
                if pairs.iter().filter(|(from, to)| from == to).count() == values.len() =>
            {
                Vec::new()
            }
            (Operation::Map(pairs), _) => {
                vec![Update::Map(pairs.iter().map(|&(from, to)| (get_rank(from), get_rank(to))).collect())]
            }
            (&Operation::Add { operand, saturates }, _) => vec![Update::Add { amount: read(operand), saturates }],
            (
                &(Operation::Minimum(operand) | Operation::Maximum(operand)),
                &ComponentKind::Number { max, preference },
            ) => {
                let worsens = matches!(operation, Operation::Maximum(_)) == (preference == Preference::Smaller);
                let bound = get_rank(read(operand).min(max));
                vec![if worsens { Update::AtLeast(bound) } else { Update::AtMost(bound) }]
            }
            (&Operation::Multiply { operand, scale }, _) => vec![Update::Scale { factor: read(operand), scale }],
            (&Operation::Insert(tag), _) => vec![Update::Insert { member: get_member(tag), cost: get_cost(tag) }],
            (&Operation::Remove(tag), _) => vec![Update::Remove { member: get_member(tag), cost: get_cost(tag) }],
            (Operation::RemoveMatching(pattern), _) => vec![Update::RemoveMatching(pattern.clone())],
            (&Operation::Prepend { count, .. }, _) if read(count) == 0 => Vec::new(),
            (&Operation::Prepend { operand, count, allows_repeat }, kind) => {
                let is_simple = matches!(kind, ComponentKind::Sequence { is_simple: true, .. });
                let exclusion = (is_simple && !allows_repeat).then(|| Update::Exclude(get_member(operand)));
                let insertion = Update::Insert { member: get_member(operand), cost: 0 };
                exclusion
                    .into_iter()
                    .chain([insertion, Update::Add { amount: read(count), saturates: false }])
                    .collect()
            }
            (_, kind) => unreachable!("the type checker rejects {operation:?} on {kind:?}"),
        };
        updates.into_iter().map(Statement::Update).collect()
    }

    /// Returns the rank, which is `None` for `absent`, and the set of the register that holds `value` of `component`.
    pub fn translate_weight(&self, component: &Component, value: &ComponentValue) -> (Option<Rank>, Vec<Member>) {
        let mut members = Vec::from_iter(value.list_members().map(|member| self.get_member(component, member)));
        members.sort_unstable();
        members.dedup();
        ((*value != ComponentValue::Absent).then(|| component.rank_value(value) - 1), members)
    }

    /// Returns the member that `value` stands for in the set or sequence `component`.
    pub fn get_member(&self, component: &Component, value: Value) -> Member {
        self.resolve_member(
            component,
            if component.kind.has_symbols() { self.symbol_keys[value as usize] } else { value },
        )
    }

    /// As [`Self::get_member`], for a symbol's key.
    #[inline]
    pub(super) fn resolve_member(&self, component: &Component, value: Value) -> Member {
        if component.kind.has_symbols() { Member::Symbol(self.symbols[&value].clone()) } else { Member::Integer(value) }
    }
}
