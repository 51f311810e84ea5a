//! Judges routes that another protocol has converged.

use super::{DryRun, SliceRun, count_lost_routes};
use crate::base_cache::BaseCache;
use crate::error::{AnalysisError, Result};
use crate::gate::list_new_unknown_names;
use crate::{DryRunReport, Scenario, Slice};
use metaroute_engine::Simulation;

impl DryRun<'_> {
    /// Checks the assertions on the routes of each phase, and compares them with the base, which must be accepted.
    pub fn judge_routes(self, phases: &[Simulation]) -> Result<DryRunReport> {
        if self.assertions.list_survival_checks().next().is_some() {
            return Err(AnalysisError::Input("`survives` requires an accepted policy and the default protocol".into()));
        }

        self.validate_assertions()?;
        let mut run = SliceRun::new(&self, Slice::WHOLE.into(), Vec::new());
        let (bases, mut scenario) = (
            BaseCache::default(),
            self.base.clone().map(|base| Scenario::new(base.network, base.policy, self.version)),
        );
        let mut initial_base = None;
        for (index, simulation) in phases.iter().enumerate() {
            let (model, mut base) = (simulation.model(), None);
            run.record_phase(simulation.totals().clone(), self.version, run.start, model.network())?;
            if let Some(scenario) = &mut scenario {
                if let Some(previous) = index.checked_sub(1) {
                    run.output
                        .warnings
                        .extend(scenario.apply_phase_to_base(&self.events.file, &self.events.phases[previous]));
                }
                let version = super::BaseVersion { policy: scenario.policy.clone(), network: scenario.network.clone() };
                let destinations: Vec<_> = model.network().list_destinations().collect();
                let base = base.insert(bases.load_base(
                    &version,
                    model.network(),
                    &run.slices,
                    &destinations,
                    self.progress,
                )?);
                if index == 0 {
                    run.output.unknown_names =
                        list_new_unknown_names(&[base.simulation.model().clone(), model.clone()], None);
                }
            }
            let base_lost_count = base.as_ref().map_or(0, |base| {
                count_lost_routes(initial_base.get_or_insert_with(|| base.simulation.clone()), &base.simulation)
            });
            let lost_counts = [base_lost_count, count_lost_routes(&phases[0], simulation)];
            run.compare_state(Some(index as u32), base.as_ref(), simulation, lost_counts)?;
        }
        self.finish_output(run.output)
    }
}
