//! `max utilization N%`, which only the merged loads of all slices can decide.

use super::{Assertions, Rule};
use crate::AssertionResult;
use crate::comparison::TrafficComparison;
use crate::selector::select_routers;

impl Assertions {
    /// Completes the results of the assertions about utilization.
    pub(crate) fn check_utilization(&self, traffic: &TrafficComparison, results: &mut [AssertionResult]) {
        for assertion in &self.items {
            let Rule::Utilization(limit) = assertion.rule else { continue };
            let Some(result) = results.iter_mut().find(|result| result.line == assertion.line) else { continue };
            let (is_sender_checked, _) = select_routers(&assertion.routers, traffic.network);
            let [new, preexisting] =
                traffic.count_links_over(limit, |arc| is_sender_checked[traffic.network.get_receiver(arc) as usize]);
            (result.violation_count, result.preexisting_count) = (new.count + preexisting.count, preexisting.count);
            result.link = new.example.or(preexisting.example);
            result.holds &= result.violation_count == 0;
            result.phase = (!result.holds).then_some(0);
        }
    }
}
