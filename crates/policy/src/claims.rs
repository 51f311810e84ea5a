//! Claims that no route of some kind crosses a session with an external router.

use std::sync::{Arc, OnceLock};

use itertools::Itertools;

use crate::boundary::{ANNOUNCED, INSIDE};
use crate::ir::{Fingerprint, compute_fingerprint};
use crate::renumbering::Renumbering;
use crate::{
    ABSENT, Action, Attribute, AttributeId, Boundary, Comparison, ComponentId, ComponentKind, ComponentValue,
    Condition, Context, Direction, GuardIndex, MemberPattern, Operand, Operation, Policy, PrefixListId, Program, STAGE,
    Scope, Source, Sources, Span, Value, Weight, compile_submission,
};

/// The key in [`Sources::files`] of the claims. No path has it.
pub(crate) const CLAIMS_FILE: &str = "\u{7f}never";

/// A policy that has been compiled together with some conditions.
pub struct Claims {
    pub policy: Arc<Policy>,
    pub(crate) boundary: Arc<Boundary>,
    index: OnceLock<GuardIndex>,
}

/// The routes that contradict a claim on one session, and maybe others that exceed the bound of a component. Its conditions read only
/// the attributes that [`Claims::build_query_program`] adds.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ClaimQuery {
    /// What the claim says of such a route.
    pub claimed: Condition,
    /// The session refuses a route that meets any of these. None is a disjunction.
    pub prohibitions: Vec<Condition>,
    /// The components that have one possible value. No condition reads them.
    known: Vec<Option<ComponentValue>>,
}

/// Replaces the id of each prefix list and symbol by a key of its content.
pub(crate) struct ListKeys<'a>(pub &'a Program);

impl Renumbering for ListKeys<'_> {
    fn get_attribute(&self, id: AttributeId) -> &Attribute {
        &self.0.attributes[id]
    }

    fn get_kind(&self, id: ComponentId) -> &ComponentKind {
        &self.0.components[id].kind
    }

    fn map_symbol(&self, symbol: Value) -> Value {
        self.0.symbols.get(symbol as usize).map_or(symbol, |text| compute_fingerprint(text) as Value)
    }

    fn map_list(&self, id: PrefixListId) -> PrefixListId {
        self.0.prefix_lists[id].key() as PrefixListId
    }

    /// A query reads only the attributes that follow those of the policy.
    fn map_attribute_id(&self, id: AttributeId) -> AttributeId {
        self.0.attributes.len() - id
    }

    fn map_span(&self, span: Span) -> Span {
        span
    }
}

impl ComponentKind {
    /// Whether it is `tags(community, rank = none)`.
    pub fn is_unranked_communities(&self) -> bool {
        self.is_unranked_set() && matches!(self, Self::Tags { members, .. } if members.domain.is_community())
    }
}

impl ClaimQuery {
    /// Whether each component has one possible value.
    pub fn list_known_components(&self) -> Vec<bool> {
        self.known.iter().map(Option::is_some).collect()
    }
}

impl Condition {
    /// Identifies this condition among those of all programs that have the components of `program`.
    pub fn compute_content_key(&self, program: &Program) -> Fingerprint {
        compute_fingerprint(&ListKeys(program).map_condition(self))
    }
}

impl Claims {
    /// Compiles each condition of `claims` as that of a `deny` rule of the policy in `sources`.
    pub fn compile(sources: &Sources, claims: &[(Direction, &str)]) -> Result<Self, String> {
        let rules = claims.iter().map(|(direction, text)| format!("deny {} true and ({text})\n", direction.as_str()));
        let mut sources = sources.clone();
        let text = format!("let claims_of_assertions = filter(policy) {{\n{}}}", rules.format(""));
        sources.files.insert(CLAIMS_FILE.to_owned(), text.into());
        let policy = Arc::new(compile_submission(&sources).map_err(|errors| errors.items[0].message.clone())?);
        let boundary = policy.algebra.find_boundary().ok_or("the policy has no `external` declaration")?.clone();
        if boundary.claims.len() != claims.len() {
            return Err("expected one condition".to_owned());
        }
        Ok(Self { index: OnceLock::new(), policy, boundary })
    }

    fn load_index(&self) -> &GuardIndex {
        self.index.get_or_init(|| GuardIndex::new(&self.policy))
    }

    /// Whether a route that crosses the link of `context` leaves or enters the network in `direction`.
    pub fn is_session(&self, direction: Direction, context: &impl Context) -> bool {
        Direction::ALL.into_iter().all(|own| {
            let condition = &self.boundary.is_session[own as usize];
            self.policy.program.evaluate_condition(condition, &Weight(Vec::new()), context) == (own == direction)
        })
    }

    /// Returns the program without its rules, with the `symbols` of a network, and with two further attributes for each
    /// sequence: its first and its last member.
    pub fn build_query_program(&self, symbols: &[String]) -> Program {
        let mut program = Program { symbols: symbols.to_vec(), denials: Vec::new(), ..(*self.policy.program).clone() };
        for &(id, _) in &self.boundary.ends {
            let ComponentKind::Sequence { members, .. } = &program.components[id].kind else { continue };
            let end = Attribute {
                scope: Scope::Link,
                name: String::new(),
                domain: members.domain.clone(),
                is_optional: true,
                ..Attribute::from_router_name(self.boundary.span)
            };
            program.attributes.extend([end.clone(), end]);
        }
        program
    }

    /// Yields each sequence, and for both of its ends the generated component and the attribute in a query.
    fn list_ends(&self) -> impl Iterator<Item = (ComponentId, [(ComponentId, Operand); 2])> {
        let first_ids = (self.policy.program.attributes.len()..).step_by(2);
        self.boundary.ends.iter().zip(first_ids).map(|(&(sequence, [first, last]), id)| {
            (sequence, [(first, Operand::Link(id)), (last, Operand::Link(id + 1))])
        })
    }

    /// Whether the cells of the session of `context` and the constants of an announcement make the claim at `index` false.
    pub fn is_vacuous(&self, index: usize, context: &impl Context) -> bool {
        let (direction, claim) = &self.boundary.claims[index];
        let session = Session { claims: self, context, known: &self.list_known_values(*direction, context) };
        session.specialize_condition(&claim.condition) == Condition::Constant(false)
    }

    /// Returns the query for the claim at `index`, on the session of `context`. Unless it `reads_actions`, only the `deny` rules
    /// prohibit a route.
    pub fn build_query(&self, index: usize, context: &impl Context, reads_actions: bool) -> ClaimQuery {
        let (program, (direction, claim)) = (&self.policy.program, &self.boundary.claims[index]);
        let context = OpenSession(context, &self.boundary);
        let known = self.list_known_values(*direction, &context);
        let session = Session { claims: self, context: &(self.load_index(), &context), known: &known };
        let denials = session.select_rules(&program.denials, |denial| &denial.condition);
        let actions = program.components.iter().enumerate().filter(|_| reads_actions);
        let prohibitions = (denials.into_iter().map(|denial| session.specialize_condition(&denial.condition)))
            .chain(actions.map(|(id, component)| session.test_prohibition(&component.extend, Some(id))));
        let prohibitions = prohibitions.flat_map(|condition| match condition {
            Condition::Any(operands) => operands.to_vec(),
            Condition::Constant(false) => Vec::new(),
            _ => vec![condition],
        });
        ClaimQuery {
            claimed: session.specialize_condition(&claim.condition),
            prohibitions: prohibitions.collect(),
            known,
        }
    }

    /// Returns the condition that holds for each route of `query`.
    pub fn build_condition(&self, query: &ClaimQuery) -> Condition {
        let is_accepted = Condition::disjoin(query.prohibitions.iter().cloned()).negate();
        let sequences = self.list_ends().filter(|&(id, _)| query.known[id].is_none());
        let ends = sequences.map(|(id, ends)| test_ends(id, ends.map(|(_, operand)| operand)));
        Condition::conjoin([query.claimed.clone(), is_accepted].into_iter().chain(ends))
    }

    /// In an announcement, a component that is no BGP attribute has the value that it originates, which usually is a constant.
    fn list_known_values(&self, direction: Direction, context: &impl Context) -> Vec<Option<ComponentValue>> {
        let program = &self.policy.program;
        let mut known = vec![None; program.components.len()];
        known[STAGE] = Some(ComponentValue::Scalar(if direction == Direction::Receive { ANNOUNCED } else { INSIDE }));
        let ids = (STAGE + 1..).zip(&self.boundary.rules).filter(|_| direction == Direction::Receive);
        for (id, _) in ids.filter(|(_, rules)| rules.announce.is_none()) {
            let component = &program.components[id];
            let read = |operand| match operand {
                Operand::Router(id) => Some(context.get_value(Operand::Neighbor(id))),
                Operand::Constant(value) => Some(value),
                _ => None,
            };
            known[id] = match (&component.originate, &component.kind) {
                (Action::Apply(Operation::Clear, _), _) => Some(ComponentValue::Absent),
                (&Action::Apply(Operation::Set(operand), _), _) => {
                    read(operand).filter(|&value| value != ABSENT).map(ComponentValue::Scalar)
                }
                (Action::Apply(Operation::SetMembers(members), _), ComponentKind::Tags { .. }) => {
                    members.iter().map(|&member| read(member)).collect::<Option<_>>().map(ComponentValue::Set)
                }
                _ => None,
            };
        }
        known
    }

    /// Converts a solution of `query` to a route. `read_end` gives the values of its attributes.
    pub fn complete_route(&self, query: &ClaimQuery, mut route: Weight, read_end: impl Fn(Operand) -> Value) -> Weight {
        for (value, known) in route.0.iter_mut().zip(&query.known) {
            known.iter().for_each(|known| value.clone_from(known));
        }
        for (id, ends) in self.list_ends() {
            let members = ends.map(|(_, operand)| read_end(operand));
            if let ComponentValue::Sequence(sequence) = &mut route.0[id]
                && !sequence.is_empty()
            {
                let others = sequence.iter().copied().filter(|member| !members.contains(member)).unique();
                let mut arranged = std::iter::once(members[0]).chain(others).collect_vec();
                if sequence.len() > 1 {
                    arranged.resize(arranged.len().max(sequence.len() - 1), members[0]);
                    arranged.push(members[1]);
                }
                *sequence = arranged;
            }
            for ((end, _), member) in ends.into_iter().zip(members) {
                let set = ComponentValue::Set(Some(member).filter(|&member| member != ABSENT).into_iter().collect());
                route.0.get_mut(end).into_iter().for_each(|value| value.clone_from(&set));
            }
        }
        route
    }

    /// Returns `route` as text: of an announcement, only the BGP attributes. A symbol past `symbols` is `other`.
    pub fn format_route(&self, direction: Direction, route: &Weight, symbols: &[String]) -> String {
        let components = self.policy.program.components.iter().zip(&route.0).skip(STAGE + 1).zip(&self.boundary.rules);
        let shown = components.filter(|(_, rules)| direction == Direction::Send || rules.announce.is_some());
        let mut fields = shown.map(|((component, value), _)| {
            let count =
                value.list_members().max().filter(|_| component.kind.has_symbols()).map_or(0, |max| max as usize + 1);
            let symbols = symbols.iter().map(String::as_str).pad_using(count, |_| "other").collect_vec();
            format!("{}={}", component.name, component.format_value(value, &symbols))
        });
        crate::sanitize_text(&fields.join(" "))
    }

    /// Whether the reference evaluator agrees that `route` contradicts the claim at `index`.
    pub fn is_contradicted(&self, index: usize, route: &Weight, context: &impl Context) -> bool {
        let context = OpenSession(context, &self.boundary);
        self.policy.program.evaluate_condition(&self.boundary.claims[index].1.condition, route, &context)
            && self.load_index().extend(route, &context).is_ok()
    }
}

/// The condition that `ends` are the first and the last member of the sequence `id`.
fn test_ends(id: ComponentId, ends: [Operand; 2]) -> Condition {
    let exceeds = |length| Condition::RouteCompare(id, Comparison::Greater, Operand::Constant(length));
    let are_absent = ends.map(|end| Condition::test_membership(end, [ABSENT]));
    let can_differ = Condition::disjoin([exceeds(1), Condition::Compare(ends[0], Comparison::Equal, ends[1])]);
    Condition::disjoin([
        Condition::conjoin(are_absent.into_iter().chain([exceeds(0).negate()])),
        Condition::conjoin(ends.map(|end| Condition::RouteHas(id, end)).into_iter().chain([can_differ])),
    ])
}

/// A session that its `max_prefixes` has not closed, since the neighbor can change its announcements.
pub(crate) struct OpenSession<'a, C>(pub &'a C, pub &'a Boundary);

impl<C: Context> Context for OpenSession<'_, C> {
    fn get_value(&self, operand: Operand) -> Value {
        if operand == Operand::Link(self.1.closed) { 0 } else { self.0.get_value(operand) }
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.0.is_prefix_in(list)
    }

    fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
        self.0.is_origin_authorized(list, asn)
    }

    fn get_symbol(&self, symbol: Value) -> Option<&str> {
        self.0.get_symbol(symbol)
    }
}

/// Replaces the attributes in rules by their values on one link.
struct Session<'a> {
    claims: &'a Claims,
    context: &'a dyn Context,
    known: &'a [Option<ComponentValue>],
}

impl Session<'_> {
    fn select_rules<'r, Rule>(&self, rules: &'r [Rule], get_condition: impl Fn(&Rule) -> &Condition) -> Vec<&'r Rule> {
        match rules.first().and_then(|first| self.context.select_rules(get_condition(first))) {
            Some(indexes) => indexes.iter().map(|&index| &rules[index as usize]).collect(),
            None => rules.iter().collect(),
        }
    }

    fn find_end(&self, id: ComponentId) -> Option<Operand> {
        self.claims.list_ends().flat_map(|(_, ends)| ends).find_map(|(end, operand)| (end == id).then_some(operand))
    }

    fn specialize_condition(&self, condition: &Condition) -> Condition {
        let program = &self.claims.policy.program;
        let read = |operand: Operand| Operand::Constant(operand.evaluate(self.context));
        let evaluate = |route| Condition::Constant(program.evaluate_condition(condition, &Weight(route), self.context));
        match *condition {
            Condition::Constant(_) | Condition::PrefixIn(_) => condition.clone(),
            Condition::Not(ref operand) => self.specialize_condition(operand).negate(),
            Condition::All(ref operands) => {
                Condition::conjoin(operands.iter().map(|own| self.specialize_condition(own)))
            }
            Condition::Any(ref operands) => {
                Condition::disjoin(operands.iter().map(|own| self.specialize_condition(own)))
            }
            Condition::Compare(..) | Condition::In(..) => evaluate(Vec::new()),
            Condition::Authorizes(list, Source::Operand(operand)) => {
                Condition::Authorizes(list, Source::Operand(read(operand)))
            }
            Condition::Authorizes(list, source @ Source::Route(id)) => {
                Condition::Authorizes(list, self.find_end(id).map_or(source, Source::Operand))
            }
            Condition::RouteCompare(id, ..) | Condition::RouteHas(id, _) | Condition::RouteMatches(id, _)
                if let Some(value) = &self.known[id] =>
            {
                evaluate(vec![value.clone(); id + 1])
            }
            Condition::RouteCompare(id, comparison, operand) => Condition::RouteCompare(id, comparison, read(operand)),
            Condition::RouteHas(id, operand) => match (self.find_end(id), read(operand)) {
                (_, Operand::Constant(ABSENT)) => Condition::Constant(false),
                (Some(end), member) => Condition::Compare(end, Comparison::Equal, member),
                (None, member) => Condition::RouteHas(id, member),
            },
            Condition::RouteMatches(id, MemberPattern::Integers(ref ranges)) if let Some(end) = self.find_end(id) => {
                let compare = |comparison, bound| Condition::Compare(end, comparison, Operand::Constant(bound));
                Condition::disjoin(ranges.iter().map(|&[min, max]| {
                    Condition::conjoin([
                        compare(Comparison::GreaterOrEqual, min),
                        compare(Comparison::LessOrEqual, max),
                    ])
                }))
            }
            Condition::RouteMatches(..) => condition.clone(),
        }
    }

    /// Returns a condition under which `action` prohibits a route. `input` is its component, unless a step may have changed that.
    fn test_prohibition(&self, action: &Action, input: Option<ComponentId>) -> Condition {
        let program = &self.claims.policy.program;
        match (action, input.map(|id| (id, &program.components[id]))) {
            (Action::If { branches, otherwise }, _) => {
                let mut rules = Vec::new();
                for (condition, action) in self.select_rules(branches, |branch| &branch.0) {
                    match self.specialize_condition(condition) {
                        Condition::Constant(false) => {}
                        Condition::Constant(true) => {
                            return Condition::select_first_match(&rules, self.test_prohibition(action, input));
                        }
                        test => rules.push((test, self.test_prohibition(action, input))),
                    }
                }
                Condition::select_first_match(&rules, self.test_prohibition(otherwise, input))
            }
            (Action::Match { operand, arms, default }, _) => {
                let value = operand.evaluate(self.context);
                let arm = self.context.find_arm(arms, value);
                self.test_prohibition(arm.or(default.as_deref()).expect("a match is exhaustive"), input)
            }
            (Action::Steps(steps), _) => Condition::disjoin(
                steps.iter().enumerate().map(|(index, step)| self.test_prohibition(step, input.filter(|_| index == 0))),
            ),
            (Action::Apply(Operation::Prohibit, _), _) => Condition::Constant(true),
            (Action::Apply(Operation::Map(pairs), _), Some((id, _))) => {
                let differs = |value| Condition::RouteCompare(id, Comparison::NotEqual, Operand::Constant(value));
                self.specialize_condition(&Condition::conjoin(
                    pairs.iter().map(|pair| pair.0).chain([ABSENT]).map(differs),
                ))
            }
            (&Action::Apply(Operation::Prepend { operand, count, allows_repeat: false }, _), Some((id, component)))
                if matches!(component.kind, ComponentKind::Sequence { is_simple: true, .. })
                    && count.evaluate(self.context) > 0 =>
            {
                self.specialize_condition(&Condition::RouteHas(id, operand))
            }
            (Action::Apply(..), _) => Condition::Constant(false),
        }
    }
}
