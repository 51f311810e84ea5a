//! The tests that an invariant is built from: those of the policy's conditions, and of the constants that it assigns.

use itertools::Itertools;
use metaroute_policy::{
    ABSENT, Action, ComponentId, ComponentKind, Condition, Domain, Operand, Operation, Program, Value,
};

use super::{Atom, Relation};

/// The number of constants of one component that yield atoms.
const MAX_CONSTANT_COUNT: usize = 24;

pub(super) fn list_atoms(program: &Program) -> Vec<Atom> {
    let mut tested = vec![Vec::new(); program.components.len()];
    program.denials.iter().for_each(|denial| collect_tested(&denial.condition, &mut tested));
    for action in program.components.iter().flat_map(|component| component.extend.list_descendants()) {
        if let Action::If { branches, .. } = action {
            branches.iter().for_each(|(condition, _)| collect_tested(condition, &mut tested));
        }
    }
    tested.into_iter().enumerate().flat_map(|(id, tested)| list_component_atoms(program, id, tested)).collect()
}

fn list_component_atoms(program: &Program, id: ComponentId, tested: Vec<Value>) -> Vec<Atom> {
    let component = &program.components[id];
    let [extended, originated] = [&component.extend, &component.originate].map(|action| list_assigned(program, action));
    let mut constants = [extended, tested, originated].concat();
    let relations: &[_] = match &component.kind {
        ComponentKind::Ranked(values) => {
            constants.extend(values);
            &[Relation::Equal]
        }
        ComponentKind::Number { .. } => {
            let bounds = constants.iter().copied().minmax().into_option();
            constants.splice(0..0, bounds.into_iter().flat_map(<[Value; 2]>::from));
            &[Relation::AtLeast, Relation::AtMost]
        }
        ComponentKind::Tags { .. } => &[Relation::Has],
        // The engine does not track a member that only a loop can repeat, so a proof must hold for any members.
        ComponentKind::Sequence { .. } => &[],
    };
    let constants = constants.into_iter().unique().take(MAX_CONSTANT_COUNT);
    let tests = constants.cartesian_product(relations).chain(component.absent.map(|_| (ABSENT, &Relation::Equal)));
    tests.map(|(value, &relation)| Atom { component: id, relation, value }).collect()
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
