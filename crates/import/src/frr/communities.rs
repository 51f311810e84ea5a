//! Sets of communities.

use super::condition::format_range;
use itertools::Itertools;
use metaroute_frr::WELL_KNOWN_COMMUNITIES;
use std::fmt;

/// The inclusive bounds of each field of a community or a large community.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct Pattern(pub Vec<[u32; 2]>);

/// Returns the largest value of a field in a community with `field_count` fields.
pub(super) fn get_field_max(field_count: usize) -> u32 {
    if field_count == 2 { u16::MAX.into() } else { u32::MAX }
}

impl Pattern {
    /// Returns the pattern of all communities with `field_count` fields.
    pub(super) fn create_wildcard(field_count: usize) -> Self {
        Self(vec![[0, get_field_max(field_count)]; field_count])
    }

    /// Parses one community or large community, or FRR's name of one.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let fields: Vec<u32> = match WELL_KNOWN_COMMUNITIES.iter().find(|(_, name)| *name == text) {
            Some((fields, _)) => fields.to_vec(),
            None => text.split(':').map(str::parse).try_collect().ok()?,
        };
        let is_valid =
            (2..=3).contains(&fields.len()) && fields.iter().all(|&field| field <= get_field_max(fields.len()));
        is_valid.then(|| Self(fields.into_iter().map(|field| [field; 2]).collect()))
    }

    pub(super) fn overlaps(&self, other: &Self) -> bool {
        self.0.len() == other.0.len()
            && self.0.iter().zip(&other.0).all(|(own, other)| own[0] <= other[1] && other[0] <= own[1])
    }

    /// Returns patterns for the communities that `other` lacks.
    fn subtract(&self, other: &Self) -> Vec<Self> {
        if !self.overlaps(other) {
            return vec![self.clone()];
        }
        let (mut rest, mut parts) = (self.clone(), Vec::new());
        for (index, (&[first, last], &[other_first, other_last])) in self.0.iter().zip(&other.0).enumerate() {
            let below = (first < other_first).then(|| [first, other_first - 1]);
            for bounds in below.into_iter().chain((other_last < last).then(|| [other_last + 1, last])) {
                rest.0[index] = bounds;
                parts.push(rest.clone());
            }
            rest.0[index] = [first.max(other_first), last.min(other_last)];
        }
        parts
    }
}

/// Returns patterns for the communities of `patterns` that `removed` lacks.
pub(super) fn subtract_patterns(patterns: Vec<Pattern>, removed: &[Pattern]) -> Vec<Pattern> {
    removed.iter().fold(patterns, |patterns, other| patterns.iter().flat_map(|own| own.subtract(other)).collect())
}

pub(super) fn have_overlap(patterns: &[Pattern], others: &[Pattern]) -> bool {
    patterns.iter().any(|own| others.iter().any(|other| own.overlaps(other)))
}

impl fmt::Display for Pattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = [0, get_field_max(self.0.len())];
        self.0
            .iter()
            .map(|bounds| if *bounds == all { "*".to_owned() } else { format_range(bounds) })
            .format(":")
            .fmt(formatter)
    }
}
