//! BGP communities, and patterns that match many members of a tag set or sequence.

use std::fmt;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Program, Value};

/// The inclusive bounds of each field of a community (RFC 1997) or a large community (RFC 8092).
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommunityRange(Vec<[u32; 2]>);

impl CommunityRange {
    /// `None` stands for `*`. Fails with the cause unless the fields are those of a community or large community.
    pub(crate) fn new(fields: &[Option<[u64; 2]>]) -> Result<Self, String> {
        let max = match fields.len() {
            2 => u16::MAX.into(),
            3 => u32::MAX.into(),
            count => return Err(format!("a community has 2 fields and a large community 3, but this has {count}")),
        };
        let check_field = |field: &Option<[u64; 2]>| match field.unwrap_or([0, max]) {
            [first, last] if first > last => Err(format!("the range {first}..{last} is empty")),
            [_, last] if last > max => Err(format!("the field {last} exceeds {max}")),
            bounds => Ok(bounds.map(|bound| bound as u32)),
        };
        fields.iter().map(check_field).try_collect().map(Self)
    }

    /// Parses one community, such as `65535:666`.
    pub fn parse_community(text: &str) -> Option<Self> {
        let parse_field = |field: &str| Some(Some([field.parse().ok().filter(|_| !field.starts_with('+'))?; 2]));
        Self::new(&text.split(':').map(parse_field).collect::<Option<SmallVec<[_; 3]>>>()?).ok()
    }

    pub fn fields(&self) -> &[[u32; 2]] {
        &self.0
    }

    /// Whether it has exactly one community, whose text is then its [`fmt::Display`] form.
    pub fn is_single(&self) -> bool {
        self.0.iter().all(|[first, last]| first == last)
    }

    /// The texts of its first and last community.
    pub(crate) fn list_bounds(&self) -> [String; 2] {
        [0, 1].map(|side| self.0.iter().map(|bounds| bounds[side]).join(":"))
    }

    fn includes(&self, other: &Self) -> bool {
        self.0.len() == other.0.len()
            && self.0.iter().zip(&other.0).all(|(own, other)| own[0] <= other[0] && other[1] <= own[1])
    }
}

impl fmt::Display for CommunityRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_field = |&[first, last]: &[u32; 2]| match first == last {
            true => first.to_string(),
            false => format!("{first}..{last}"),
        };
        formatter.write_str(&self.0.iter().map(format_field).join(":"))
    }
}

/// A set of members that is too large to list. It does not depend on the numbering of symbols.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberPattern {
    /// Inclusive bounds, sorted and disjoint.
    Integers(Arc<[[Value; 2]]>),
    /// It matches the symbols that are the text of one of these communities.
    Communities(Arc<[CommunityRange]>),
}

impl MemberPattern {
    pub fn contains_integer(&self, value: Value) -> bool {
        self.find_integer_range(value).is_some()
    }

    /// Returns the bounds of the range that contains `value`.
    pub fn find_integer_range(&self, value: Value) -> Option<[Value; 2]> {
        let Self::Integers(ranges) = self else { return None };
        ranges.get(ranges.partition_point(|&[_, last]| last < value)).copied().filter(|&[first, _]| first <= value)
    }

    /// Whether each range of `other` is within one range of this pattern.
    pub fn includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Communities(own), Self::Communities(ranges)) => {
                ranges.iter().all(|range| own.iter().any(|own| own.includes(range)))
            }
            (_, Self::Integers(ranges)) => {
                ranges.iter().all(|&[first, last]| self.find_integer_range(first).is_some_and(|own| last <= own[1]))
            }
            _ => false,
        }
    }

    pub fn contains_symbol(&self, text: &str) -> bool {
        let Self::Communities(ranges) = self else { return false };
        CommunityRange::parse_community(text)
            .is_some_and(|community| ranges.iter().any(|range| range.includes(&community)))
    }

    /// `get_symbol` returns the text of a symbol, if that is known.
    pub fn contains_value<'a>(&self, value: Value, get_symbol: impl FnOnce(Value) -> Option<&'a str>) -> bool {
        match self {
            Self::Integers(_) => self.contains_integer(value),
            Self::Communities(_) => get_symbol(value).is_some_and(|text| self.contains_symbol(text)),
        }
    }
}

impl Program {
    /// Whether `value` is an integer or one of [`Self::symbols`] that `pattern` matches.
    pub fn is_match(&self, pattern: &MemberPattern, value: Value) -> bool {
        pattern.contains_value(value, |symbol| self.symbols.get(symbol as usize).map(String::as_str))
    }
}

/// Returns the sorted, disjoint ranges that have the integers of `ranges`.
pub(crate) fn merge_ranges(ranges: impl IntoIterator<Item = [Value; 2]>) -> Vec<[Value; 2]> {
    let merge_pair = |left: [Value; 2], right: [Value; 2]| match right[0] <= left[1] + 1 {
        true => Ok([left[0], left[1].max(right[1])]),
        false => Err((left, right)),
    };
    ranges.into_iter().sorted_unstable().coalesce(merge_pair).collect()
}
