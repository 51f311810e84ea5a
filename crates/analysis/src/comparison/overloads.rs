//! Finds the links that a change pushes over a limit, under the demands of either version.

use super::traffic::TrafficComparison;
use crate::assertions::{UtilizationLimit, describe_failure};
use crate::gate::{SenderExemptions, StateFinding, Subject, format_count};
use crate::{AssertionResult, FindingKind, LinkLoad, Overloads};
use itertools::Itertools;
use metaroute_network::{ArcId, Network};
use metaroute_report::{MemberSet, format_link};

pub(super) struct LinkJudge<'a> {
    pub(super) matrices: Vec<&'a TrafficComparison<'a>>,
    pub(super) network: &'a Network,
    pub(super) exemptions: &'a SenderExemptions,
}

/// Link directions with the busiest first.
type Links = Vec<(ArcId, LinkLoad)>;

impl LinkJudge<'_> {
    /// Returns the selected links whose utilization exceeds `limit`: those on which it has risen, then the others.
    fn list_links_over(&self, limit: f64, is_selected: impl Fn(ArcId) -> bool) -> (Links, Links) {
        let links =
            self.matrices.iter().flat_map(|matrix| matrix.list_links_over(limit)).filter(|&(arc, ..)| is_selected(arc));
        let links = links.sorted_by(|(_, left_rose, left), (_, right_rose, right)| {
            right_rose.cmp(left_rose).then(right.utilization.unwrap_or(0.0).total_cmp(&left.utilization.unwrap_or(0.0)))
        });
        links
            .unique_by(|&(arc, ..)| arc)
            .map(|(arc, has_risen, link)| if has_risen { Ok((arc, link)) } else { Err((arc, link)) })
            .partition_result()
    }

    fn list_findings(
        &self,
        subject: Subject,
        links: &Links,
        summarize_count: impl Fn(u64) -> String,
    ) -> Vec<StateFinding> {
        let findings = [false, true].into_iter().filter_map(|is_allowed| {
            let links = links.iter().filter(|(arc, _)| {
                self.exemptions.allows_router(subject.get_kind(), self.network.get_receiver(*arc)) == is_allowed
            });
            let (count, detail) =
                (links.clone().count() as u64, format!(", such as {}", format_link(&links.clone().next()?.1)));
            let mut finding =
                StateFinding { count, detail, ..StateFinding::new(subject, is_allowed, summarize_count(count)) };
            // The bits of positive numbers have the order of the numbers.
            finding.members = Some(MemberSet::from_items(links.clone().map(|(_, link)| {
                let name = format!("the link from {} to {}", link.router, link.neighbor);
                (name, link.utilization.unwrap_or(link.load_mbps).to_bits())
            })));
            finding.extent.add_routers(links.map(|(arc, _)| (self.network, self.network.get_receiver(*arc))));
            Some(finding)
        });
        findings.collect()
    }

    /// Completes the `result` of a `max utilization` assertion.
    pub(super) fn check_utilization(
        &self,
        limit: &UtilizationLimit,
        result: &mut AssertionResult,
        findings: &mut Vec<StateFinding>,
    ) {
        let is_selected = |arc| limit.is_router_checked[self.network.get_receiver(arc).index()];
        let (new, preexisting) = self.list_links_over(limit.value, is_selected);
        findings.extend(self.list_findings(Subject::Assertion(limit.line), &new, |_| describe_failure(&result.text)));
        (result.violation_count, result.preexisting_count) =
            ((new.len() + preexisting.len()) as u64, preexisting.len() as u64);
        result.link = new.into_iter().chain(preexisting).next().map(|(_, link)| link);
        result.holds &= result.violation_count == 0;
        result.phase = (!result.holds).then_some(0);
        let unknown = self.matrices.iter().flat_map(|matrix| matrix.list_arcs_without_capacity());
        let unknown_count = unknown.filter(|&arc| is_selected(arc)).unique().count() as u64;
        if unknown_count > 0 {
            result.is_partial = true;
            result.warning =
                Some(format!("the capacity of {} with traffic is unknown", format_count(unknown_count, "link")));
        }
    }

    pub(super) fn find_overloads(&self, removes_demands: bool, findings: &mut Vec<StateFinding>) -> Overloads {
        let (links, _) = self.list_links_over(1.0, |_| true);
        findings.extend(self.list_findings(Subject::Overloads, &links, |count| {
            format!("the change overloads {}", format_count(count, "link"))
        }));
        let unjudged = self.matrices.iter().flat_map(|matrix| matrix.list_unjudged_links());
        let unjudged = unjudged.sorted_by(|(_, left), (_, right)| right.load_mbps.total_cmp(&left.load_mbps));
        findings.extend(self.list_findings(
            Subject::UnknownCapacities,
            &unjudged.unique_by(|&(arc, _)| arc).collect(),
            |count| format!("the change adds load to {} without `bandwidth_mbps`", format_count(count, "link")),
        ));
        let error = match self.matrices.iter().find_map(|matrix| matrix.find_removed_capacity()) {
            _ if removes_demands => Some("the change removes all demands".to_owned()),
            link => link.map(|link| {
                format!("the change removes the capacity of the link from {} to {}", link.router, link.neighbor)
            }),
        };
        findings.extend(error.iter().map(|error| {
            let is_allowed = self.exemptions.allows_all(FindingKind::Overload);
            StateFinding::new(
                Subject::RemovedMeasurements,
                is_allowed,
                format!("{error}, so it could hide an overload"),
            )
        }));
        Overloads { count: links.len() as u64, example: links.into_iter().next().map(|(_, link)| link), error }
    }
}
