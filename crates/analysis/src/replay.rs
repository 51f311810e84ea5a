//! Recomputes the weight of a path with the reference evaluator, because tables store only selections.

use crate::SourceLine;
use crate::path::Path;
use metaroute_engine::Model;
use metaroute_network::{ArcContext, ArcId, DestinationId, OriginContext};
use metaroute_policy::{GuardIndex, Prohibition, Span, Weight};
use metaroute_report::abbreviate_text;
use std::sync::{Arc, OnceLock};

/// The index of one policy's rules, which the first evaluator that needs it builds.
pub(crate) type SharedGuards = Arc<OnceLock<GuardIndex>>;

pub(crate) struct PathEvaluator<'a> {
    model: &'a Model,
    guards: SharedGuards,
}

impl<'a> PathEvaluator<'a> {
    pub(crate) fn new(model: &'a Model) -> Self {
        Self::with_guards(model, Arc::default())
    }

    pub(crate) fn with_guards(model: &'a Model, guards: SharedGuards) -> Self {
        Self { model, guards }
    }

    fn load_guards(&self) -> &GuardIndex {
        self.guards.get_or_init(|| GuardIndex::new(self.model.policy()))
    }

    /// Returns the weight of `path`, or the first prohibition on it. Its last router must originate `destination`.
    pub(crate) fn evaluate_path(&self, destination: DestinationId, path: &Path) -> Result<Weight, Prohibition> {
        let (network, bindings, program) = (self.model.network(), self.model.bindings(), &self.model.policy().program);
        let origin = path.list_routers(network).next_back();
        let originations = network.get_originations(destination);
        // Only a table that fails the audit has a path with no origination.
        let origination = *(originations.iter().find(|origination| Some(origination.router) == origin))
            .ok_or(Prohibition { span: self.model.policy().body_span })?;
        let context = OriginContext { program, bindings, origination, prefix: network.get_prefix(destination) };
        let weight = self.load_guards().originate(&context)?;
        path.arcs.iter().try_rfold(weight, |weight, &arc| self.extend_weight(destination, &weight, arc))
    }

    pub(crate) fn extend_weight(
        &self,
        destination: DestinationId,
        weight: &Weight,
        arc: ArcId,
    ) -> Result<Weight, Prohibition> {
        let (network, bindings, program) = (self.model.network(), self.model.bindings(), &self.model.policy().program);
        self.load_guards()
            .extend(weight, &ArcContext { program, network, bindings, arc, prefix: network.get_prefix(destination) })
    }
}

pub(crate) fn locate_source(model: &Model, span: Span) -> SourceLine {
    let location = model.policy().sources.locate_span(span);
    let [line, end_line] = [location.line, location.end_line].map(|number| number as u32);
    SourceLine { file: location.file, line, end_line, text: abbreviate_text(&location.text) }
}
