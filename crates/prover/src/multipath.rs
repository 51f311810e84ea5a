//! The obligation of `multipath`: every extension is strictly worse in the components that must tie.
//!
//! Each next hop then ranks strictly better in those than the router does, so the branches of all routers have no cycle.
//! The obligation is the strict monotonicity of a policy in which the later components are *frozen*: no link changes them.

use std::ops::Range;

use metaroute_policy::{Action, Algebra, AlgebraKind, Component, ComponentId, Condition, Operation, Policy, Program};

use crate::Finding;
use crate::budget::{Budget, WORK_LIMIT};
use crate::decision::decide_verdict;
use crate::encode::Layout;
use crate::search::Search;
use crate::summary::{Summarizer, reads_components};

/// A policy that is strictly monotonic only if the branches of another cannot loop.
pub(crate) struct FrozenPolicy {
    pub program: Program,
    algebra: Algebra,
    /// Whether no other component reads a frozen one, so that all others have the weights of real routes.
    has_exact_weights: bool,
}

impl FrozenPolicy {
    /// Returns `None` if `policy` has no `multipath`, or if no later component ranks routes.
    pub(crate) fn new(policy: &Policy) -> Option<Self> {
        let count = policy.program.multipath?.component_count;
        // A generated component ties whenever those before it do.
        let is_frozen = |&id: &ComponentId| {
            let component = &policy.program.components[id];
            !component.is_generated && !Summarizer::new(&policy.program, id, id..id + 1).has_one_rank()
        };
        let frozen: Vec<_> = (count..policy.program.components.len()).filter(is_frozen).collect();
        if frozen.is_empty() {
            return None;
        }
        let reads_frozen = |condition: &Condition| frozen.iter().any(|&id| reads_components(condition, &(id..id + 1)));
        let mut program = Program::clone(&policy.program);
        program.denials.retain(|denial| !reads_frozen(&denial.condition));
        for &id in &frozen {
            let component = &mut program.components[id];
            // A witness omits generated components.
            (component.extend, component.is_generated) = (Action::Apply(Operation::Keep, component.span), true);
        }
        let has_frozen_test = |action: &Action| matches!(action, Action::If { branches, .. } if branches.iter().any(|(test, _)| reads_frozen(test)));
        let has_exact_weights =
            !program.components.iter().any(|component| component.extend.list_descendants().any(has_frozen_test));
        Some(Self { algebra: replace_later_nodes(&policy.algebra, &program, count), program, has_exact_weights })
    }

    pub(crate) fn decide_strict_monotonicity(&self) -> Finding {
        let layout = Layout::new(&self.program, &self.algebra);
        let [_, finding] = match self.has_exact_weights {
            true => decide_verdict(&layout, &self.algebra).findings,
            // An invariant could assume that a frozen component keeps the weight of its origination.
            false => Search::new(&layout, &self.algebra, true).decide_monotonicity(&mut Budget(WORK_LIMIT)),
        };
        finding
    }
}

/// Returns `node`, with the components of `program` instead of each sub-expression after the first `count` components.
fn replace_later_nodes(node: &Algebra, program: &Program, count: usize) -> Algebra {
    let create_node = |kind, components: Range<ComponentId>, children| Algebra {
        kind,
        name: None,
        span: node.span,
        components,
        children,
    };
    if node.components.start < count {
        let children = node.children.iter().map(|child| replace_later_nodes(child, program, count));
        return create_node(node.kind.clone(), node.components.clone(), children.collect());
    }
    let create_leaf = |id: ComponentId| {
        let component: Component = program.components[id].clone();
        create_node(AlgebraKind::Base { constructor: "generated", component }, id..id + 1, Vec::new())
    };
    create_node(AlgebraKind::Lex, node.components.clone(), node.components.clone().map(create_leaf).collect())
}
