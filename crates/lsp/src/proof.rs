//! The prover's results for an open policy.

use itertools::Itertools;
use metaroute_policy::{Algebra, Diagnostic, Policy, Reference, Span};
use metaroute_prover::{Proof, Rejection, prove};

pub(crate) struct ProvedPolicy {
    policy: Policy,
    proof: Proof,
}

impl ProvedPolicy {
    pub(crate) fn new(policy: Policy) -> Self {
        Self { proof: prove(&policy), policy }
    }

    /// The rejection, if any, and the compiler's warnings.
    pub(crate) fn list_diagnostics(&self) -> Vec<Diagnostic> {
        let rejection = Rejection::explain(&self.policy, &self.proof).map(|rejection| rejection.diagnostic);
        rejection.into_iter().chain(self.policy.warnings.iter().cloned()).collect()
    }

    /// The properties of the algebra that `reference` names, or else of the one whose constructor is at `cursor`.
    pub(crate) fn describe_algebra(&self, cursor: Span, reference: Option<&Reference>) -> Option<String> {
        let is_match = |node: &Algebra| match reference {
            // Only a definition has a body. A parameter stands for another algebra in each call.
            Some(reference) if reference.declaration == reference.target => false,
            Some(reference) if reference.declaration.contains(self.policy.body_span) => true,
            Some(reference) => node.name.as_deref() == Some(self.policy.sources.get_text(reference.target)),
            None => Span { end: node.span.start + node.get_constructor().len() as u32, ..node.span }.contains(cursor),
        };
        let (node, proof) = find_node(&self.policy.algebra, &self.proof, &is_match)?;
        let verdicts = proof.to_properties().list_verdicts().map(|(name, verdict)| format!("  {name}: {verdict}"));
        let clauses = proof.invariant.iter().flat_map(|invariant| invariant.format_clauses(&self.policy.program));
        Some(format!(
            "{}\n{}",
            node.get_constructor(),
            verdicts.into_iter().chain(clauses.map(|clause| format!("  invariant: {clause}"))).join("\n")
        ))
    }
}

fn find_node<'a>(
    node: &'a Algebra,
    proof: &'a Proof,
    is_match: &impl Fn(&Algebra) -> bool,
) -> Option<(&'a Algebra, &'a Proof)> {
    if is_match(node) {
        return Some((node, proof));
    }
    let mut written = node.children.iter().zip(&proof.children).filter(|(child, _)| !child.is_generated());
    written.find_map(|(child, proof)| find_node(child, proof, is_match))
}
