//! The tests that an invariant is built from: those of the policy's conditions, and of the constants that it assigns.

use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::{
    ABSENT, Action, ComponentId, ComponentKind, ComponentValue, Condition, Domain, Operand, Operation, Program, Value,
    Weight,
};

use super::{Atom, Relation};

/// The number of constants of one component that yield atoms before any weight has them.
const INITIAL_CONSTANT_COUNT: usize = 24;

/// The constants of a policy that have no atoms yet. However many there are, each gets its atoms once a weight has it.
pub(crate) struct UnusedConstants(HashSet<(ComponentId, Value)>);

impl UnusedConstants {
    /// Removes the constants that occur in `weight`, and returns their atoms.
    pub(super) fn take_atoms(&mut self, program: &Program, weight: &Weight) -> Vec<Atom> {
        let list_constants = |(id, value): (ComponentId, &ComponentValue)| match value {
            &ComponentValue::Scalar(scalar) => vec![(id, scalar)],
            ComponentValue::Set(tags) => tags.iter().map(|&tag| (id, tag)).collect(),
            ComponentValue::Absent | ComponentValue::Sequence(_) => Vec::new(),
        };
        let constants = weight.0.iter().enumerate().flat_map(list_constants).filter(|constant| self.0.remove(constant));
        constants.flat_map(|(id, value)| list_constant_atoms(program, id, value)).collect()
    }
}

/// Returns the initial atoms, and the constants that they leave out.
pub(crate) fn list_atoms(program: &Program) -> (Vec<Atom>, UnusedConstants) {
    let mut tested = vec![Vec::new(); program.components.len()];
    program.denials.iter().for_each(|denial| collect_tested(&denial.condition, &mut tested));
    for action in program.components.iter().flat_map(|component| component.extend.list_descendants()) {
        if let Action::If { branches, .. } = action {
            branches.iter().for_each(|(condition, _)| collect_tested(condition, &mut tested));
        }
    }
    let (mut atoms, mut unused) = (Vec::new(), HashSet::default());
    for (id, tested) in tested.into_iter().enumerate() {
        let mut constants = list_constants(program, id, tested).into_iter().unique();
        let initial = constants.by_ref().take(INITIAL_CONSTANT_COUNT);
        atoms.extend(initial.flat_map(|value| list_constant_atoms(program, id, value)));
        atoms.extend(program.components[id].absent.map(|_| Atom {
            component: id,
            relation: Relation::Equal,
            value: ABSENT,
        }));
        unused.extend(constants.map(|value| (id, value)));
    }
    (atoms, UnusedConstants(unused))
}

fn list_constants(program: &Program, id: ComponentId, tested: Vec<Value>) -> Vec<Value> {
    let component = &program.components[id];
    let [extended, originated] = [&component.extend, &component.originate].map(|action| list_assigned(program, action));
    let is_tested: HashSet<_> = tested.iter().copied().collect();
    let mut constants = [extended, tested, originated].concat();
    match &component.kind {
        ComponentKind::Ranked(values) => constants.extend(values),
        ComponentKind::Number { .. } => {
            let bounds = constants.iter().copied().minmax().into_option();
            constants.splice(0..0, bounds.into_iter().flat_map(<[Value; 2]>::from));
        }
        ComponentKind::Tags { .. } => constants.sort_by_key(|tag| !is_tested.contains(tag)),
        ComponentKind::Sequence { .. } => {}
    }
    constants
}

fn list_constant_atoms(program: &Program, component: ComponentId, value: Value) -> impl Iterator<Item = Atom> {
    let relations: &[_] = match program.components[component].kind {
        ComponentKind::Ranked(_) => &[Relation::Equal],
        ComponentKind::Number { .. } => &[Relation::AtLeast, Relation::AtMost],
        ComponentKind::Tags { .. } => &[Relation::Has],
        // The engine does not track a member that only a loop can repeat, so a proof must hold for any members.
        ComponentKind::Sequence { .. } => &[],
    };
    relations.iter().map(move |&relation| Atom { component, relation, value })
}

/// The bounds of the operands that `action` assigns. The general cases, which are written last, come first.
fn list_assigned(program: &Program, action: &Action) -> Vec<Value> {
    use Operation::{Insert, Maximum, Minimum, Remove, Set, SetMembers};
    let operands = action.list_descendants().flat_map(|action| match action {
        Action::Apply(Set(operand) | Minimum(operand) | Maximum(operand) | Insert(operand) | Remove(operand), _) => {
            std::slice::from_ref(operand)
        }
        Action::Apply(SetMembers(operands), _) => operands,
        _ => &[],
    });
    let list_bounds =
        |&operand: &Operand| match (operand, operand.get_attribute().map(|id| &program.attributes[id].domain)) {
            (Operand::Constant(value), _) => vec![value],
            (_, Some(&Domain::Integer { min, max })) => vec![min, max],
            _ => Vec::new(),
        };
    operands.flat_map(list_bounds).collect()
}

fn collect_tested(condition: &Condition, tested: &mut [Vec<Value>]) {
    match *condition {
        Condition::Not(ref operand) => collect_tested(operand, tested),
        Condition::All(ref operands) | Condition::Any(ref operands) => {
            operands.iter().for_each(|operand| collect_tested(operand, tested))
        }
        Condition::RouteCompare(id, _, Operand::Constant(value))
        | Condition::RouteHas(id, Operand::Constant(value))
            if value != ABSENT =>
        {
            tested[id].push(value)
        }
        _ => {}
    }
}
