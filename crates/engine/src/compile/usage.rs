//! What the statements of one part do, as far as the layout depends on it.

use foldhash::{HashMap, HashSet};
use metaroute_policy::ir::{Member, OriginAs, Predicate, Rank, RuleList, Shared, Statement, Update};
use metaroute_policy::{ComponentId, poll_cancellation};

#[derive(Default)]
pub(crate) struct Usage {
    /// The members that a predicate names. `None` stands for all members of a register.
    pub(super) tested: HashSet<(ComponentId, Option<Member>)>,
    /// The rank and the set of each assignment.
    pub(super) assignments: HashSet<(Option<Rank>, Vec<Member>)>,
    pub(super) assigned: HashSet<Member>,
    /// The cost of each inserted member, and of each removed one.
    pub(super) inserted: HashMap<Member, u64>,
    pub(super) removed: HashMap<Member, u64>,
    pub(super) excluded: HashSet<Member>,
    /// The ranks of `AtLeast` and `AtMost`.
    pub(super) bounds: HashSet<Rank>,
    pub(super) has_lower_bound: bool,
    /// Whether a sum can prohibit a route.
    pub(super) has_addition: bool,
    /// Whether a rank can result that no statement names.
    pub(super) computes_ranks: bool,
}

#[derive(Default)]
struct Visitor<'a> {
    usage: Usage,
    lists: HashSet<&'a RuleList>,
    junctions: HashSet<&'a Shared<Vec<Predicate>>>,
}

impl Usage {
    pub(super) fn new<'a>(statements: impl IntoIterator<Item = &'a Shared<Statement>>) -> Self {
        let mut visitor = Visitor::default();
        for statement in statements {
            poll_cancellation();
            visitor.visit_statement(statement);
        }
        let assigned = visitor.usage.assignments.iter().flat_map(|(_, members)| members).cloned().collect();
        Self { assigned, ..visitor.usage }
    }

    /// Whether a statement can add `member` to a set, or if not `is_member`, take it out of one.
    pub(crate) fn can_set_membership(&self, member: &Member, is_member: bool) -> bool {
        match is_member {
            true => self.inserted.contains_key(member) || self.assigned.contains(member),
            false => self.removed.contains_key(member) || !self.assignments.is_empty(),
        }
    }

    /// Whether every statement leaves its register unchanged, unless it prohibits the route.
    pub(crate) fn keeps_register(&self) -> bool {
        !self.computes_ranks && self.bounds.is_empty() && self.assignments.is_empty()
    }

    fn add_update(&mut self, update: &Update) {
        self.computes_ranks |= !matches!(update, Update::AtLeast(_) | Update::AtMost(_));
        self.has_lower_bound |= matches!(update, Update::AtLeast(_));
        match update {
            Update::AtLeast(rank) | Update::AtMost(rank) => _ = self.bounds.insert(*rank),
            Update::Add { saturates, .. } => self.has_addition |= !saturates,
            Update::Insert { member, cost } => _ = self.inserted.insert(member.clone(), *cost),
            Update::Remove { member, cost } => _ = self.removed.insert(member.clone(), *cost),
            Update::Exclude(member) => _ = self.excluded.insert(member.clone()),
            Update::Map(_) | Update::Scale { .. } => {}
        }
    }
}

impl<'a> Visitor<'a> {
    fn visit_statement(&mut self, statement: &'a Statement) {
        match statement {
            Statement::Sequence(statements) => statements.iter().for_each(|statement| self.visit_statement(statement)),
            Statement::FirstMatch { lists, otherwise } => {
                self.visit_lists(lists);
                self.visit_statement(otherwise);
            }
            Statement::EveryMatch { lists } => self.visit_lists(lists),
            Statement::Prohibit => {}
            Statement::Assign { rank, members } => _ = self.usage.assignments.insert((*rank, members.clone())),
            Statement::Update(update) => self.usage.add_update(update),
        }
    }

    fn visit_predicate(&mut self, predicate: &'a Predicate) {
        match predicate {
            Predicate::Not(operand) => self.visit_predicate(operand),
            Predicate::All(operands) | Predicate::Any(operands) if self.junctions.insert(operands) => {
                operands.iter().for_each(|operand| self.visit_predicate(operand))
            }
            Predicate::Has { register, member } => _ = self.usage.tested.insert((*register, Some(member.clone()))),
            Predicate::Authorizes(_, OriginAs::Member(register)) => _ = self.usage.tested.insert((*register, None)),
            _ => {}
        }
    }

    fn visit_lists(&mut self, lists: &'a [RuleList]) {
        for list in lists {
            for rule in if self.lists.insert(list) { list.as_slice() } else { &[] } {
                self.visit_predicate(&rule.predicate);
                self.visit_statement(&rule.statement);
            }
        }
    }
}
