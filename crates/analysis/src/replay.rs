//! Recomputes the weight of a path with the reference evaluator, because tables store only selections. It serves
//! explanations alone: no slice of a verdict uses it.

use crate::error::{AnalysisError, Result};
use crate::path::Path;
use crate::{SourceLine, abbreviate_text};
use itertools::Itertools;
use metaroute_engine::Model;
use metaroute_network::{ArcContext, ArcId, Bindings, DestinationId, Network, OriginContext};
use metaroute_policy::{GuardIndex, Policy, Prohibition, Span, Weight};
use std::sync::Arc;

pub(crate) const ELIMINATION_REASON: &str = "eliminated by a better MED from the same neighboring AS";

pub(crate) struct PathEvaluator {
    pub(crate) policy: Arc<Policy>,
    pub(crate) network: Network,
    pub(crate) bindings: Bindings,
    guards: GuardIndex,
}

impl PathEvaluator {
    pub(crate) fn new(model: &Model) -> Self {
        Self::from_bindings(model.policy().clone(), model.network(), model.bindings().clone())
    }

    /// It shares the columns that `base` declares in the same way.
    pub(crate) fn bind(policy: Arc<Policy>, network: &Network, base: Option<&Self>) -> Result<Self> {
        let base = base.and_then(|Self { policy, network: old, bindings, .. }| {
            let same_bindings = old.shares_attributes_with(network).then(|| bindings.clone());
            let update_bindings = || network.update_origin_bindings(&policy.program, (old, bindings));
            Some((&*policy.program, same_bindings.or_else(update_bindings)?))
        });
        let bindings = network.rebind(&policy.program, base.as_ref().map(|(program, bindings)| (*program, bindings)));
        Ok(Self::from_bindings(policy, network, bindings.map_err(AnalysisError::from_input)?))
    }

    fn from_bindings(policy: Arc<Policy>, network: &Network, bindings: Bindings) -> Self {
        Self { guards: GuardIndex::new(&policy), policy, network: network.clone(), bindings }
    }

    /// Returns the weight of `path`, or the first prohibition on it. Its last router must originate `destination`.
    pub(crate) fn evaluate_path(&self, destination: DestinationId, path: &Path) -> Result<Weight, Prohibition> {
        let (Self { network, bindings, .. }, program) = (self, &self.policy.program);
        let origin = path.list_routers(network).next_back();
        let originations = network.get_originations(destination);
        // Only a table that fails the audit has a path with no origination.
        let origination = *(originations.iter().find(|origination| Some(origination.router) == origin))
            .ok_or(Prohibition { span: self.policy.body_span })?;
        let context = OriginContext { program, bindings, origination, prefix: network.get_prefix(destination) };
        let weight = self.guards.originate(&context)?;
        path.arcs.iter().try_rfold(weight, |weight, &arc| self.extend_weight(destination, &weight, arc))
    }

    pub(crate) fn extend_weight(
        &self,
        destination: DestinationId,
        weight: &Weight,
        arc: ArcId,
    ) -> Result<Weight, Prohibition> {
        let (Self { network, bindings, .. }, program) = (self, &self.policy.program);
        self.guards
            .extend(weight, &ArcContext { program, network, bindings, arc, prefix: network.get_prefix(destination) })
    }

    /// Whether `prohibition` is the elimination by another route's MED, and no rule.
    pub(crate) fn is_elimination(&self, prohibition: Prohibition) -> bool {
        let within = self.bindings.overlay().and_then(|bound| bound.overlay.within);
        within.is_some_and(|within| self.policy.program.components[within.med].span == prohibition.span)
    }

    /// Returns the rule by which the first router of `path` discards the packets of that route.
    pub(crate) fn find_discard(&self, destination: DestinationId, path: &Path) -> Option<Span> {
        let (program, prefix) = (&self.policy.program, self.network.get_prefix(destination));
        let context = OriginContext::for_router(program, &self.bindings, path.router, prefix);
        program.find_discard((prefix, &self.evaluate_path(destination, path).ok()?, path.arcs.is_empty()), &context)
    }

    /// Returns an `aggregate` or `advertise` rule that would prohibit `path` if it suppressed its prefixes wherever it applies.
    pub(crate) fn find_dependency(&self, destination: DestinationId, path: &Path) -> Option<Span> {
        let (program, prefix) = (&self.policy.program, self.network.get_prefix(destination));
        let rules = program.list_dependencies().filter(|(_, rule)| rule.kind.controlled_prefixes().contains(&prefix));
        let suppressions =
            rules.cartesian_product(path.list_routers(&self.network).collect_vec()).filter(|&((_, rule), router)| {
                let context = OriginContext::for_router(program, &self.bindings, router, prefix);
                program.run_route_test(rule.router_test(), &Weight(Vec::new()), &context).is_some()
            });
        let suppressions = suppressions.map(|((id, _), router)| (id, router)).collect_vec();
        let bindings = (!suppressions.is_empty()).then(|| self.bindings.with_suppressions(suppressions))?;
        Some(
            Self::from_bindings(self.policy.clone(), &self.network, bindings)
                .evaluate_path(destination, path)
                .err()?
                .span,
        )
    }

    pub(crate) fn locate_source(&self, span: Span) -> SourceLine {
        let location = self.policy.sources.locate_span(span);
        let [line, end_line] = [location.line, location.end_line].map(|number| number as u32);
        SourceLine { file: location.file, line, end_line, text: abbreviate_text(&location.text) }
    }
}
