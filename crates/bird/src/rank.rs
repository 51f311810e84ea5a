//! The order of weights, as mixed-radix numbers in the three attributes that BIRD compares.

use crate::limits::create_refusal;
use itertools::Itertools;
use metaroute_policy::{Component, ComponentId, Diagnostic};

/// A generation uses the upper half of the preferences. The lower half is for the routes of the one before.
pub(crate) const PREFERENCES_PER_GENERATION: u64 = 1 << 15;
/// The number of values in `preference`, `bgp_local_pref` and `bgp_med`. Each value of the first takes three
/// preferences: BIRD compares a static route with a BGP route by nothing else, so it needs one in between.
const CAPACITIES: [u64; 3] = [PREFERENCES_PER_GENERATION / 3, 1 << 32, 1 << 32];
pub(crate) const KEY_VARIABLES: [&str; 3] = ["major_key", "middle_key", "minor_key"];

/// `rank / divisor` of a component, which is less than `radix`. A later digit holds the remainder.
struct Digit {
    component: ComponentId,
    key_index: usize,
    radix: u64,
    divisor: u64,
}

pub(crate) struct RankLayout {
    pub(crate) max_ranks: Vec<u64>,
    digits: Vec<Digit>,
}

impl RankLayout {
    pub(crate) fn new(components: &[Component], max_ranks: Vec<u64>) -> Result<Self, Box<Diagnostic>> {
        let count_ranks = |(component, max): (&Component, &u64)| max + 1 + u64::from(component.absent.is_some());
        let rank_counts = components.iter().zip(&max_ranks).map(count_ranks).collect_vec();
        // A component that lies within one attribute is easier to read on a router.
        let id = match assign_digits(&rank_counts, false).or_else(|_| assign_digits(&rank_counts, true)) {
            Ok(digits) => return Ok(Self { max_ranks, digits }),
            Err(id) => id,
        };
        let count_bits = |counts: &[u64]| counts.iter().map(|&count| (count as f64).log2()).sum::<f64>();
        let label = format!(
            "the ranking needs {:.1} bits up to here; preference, local preference and MED hold at most {:.1}",
            count_bits(&rank_counts[..=id]),
            count_bits(&CAPACITIES)
        );
        Err(Box::new(create_refusal(&components[id], label).with_help("lower a `max`, or remove a component")))
    }

    /// Returns the statements that append the variable `rank` to the keys.
    pub(crate) fn render_digits(&self, id: ComponentId) -> impl Iterator<Item = String> {
        self.digits.iter().filter(move |digit| digit.component == id).map(
            |&Digit { key_index, radix, divisor, .. }| {
                let key = KEY_VARIABLES[key_index];
                match divisor {
                    1 => format!("{key} = {key} * {radix} + rank;"),
                    _ => format!(
                        "{key} = {key} * {radix} + rank / {divisor};\nrank = rank - rank / {divisor} * {divisor};"
                    ),
                }
            },
        )
    }
}

/// Returns the digits, or the first component that does not fit.
fn assign_digits(rank_counts: &[u64], can_split: bool) -> Result<Vec<Digit>, ComponentId> {
    let (mut digits, mut key_index, mut capacity) = (Vec::new(), 0, CAPACITIES[0]);
    for (component, &rank_count) in rank_counts.iter().enumerate() {
        let mut radix = rank_count;
        while radix > capacity {
            if can_split && capacity > 1 {
                let divisor = radix.div_ceil(capacity);
                digits.push(Digit { component, key_index, radix: capacity, divisor });
                radix = divisor;
            }
            key_index += 1;
            capacity = *CAPACITIES.get(key_index).ok_or(component)?;
        }
        // A radix of 2^32 is no BIRD literal, and multiplies a key that is still 0.
        digits.push(Digit { component, key_index, radix: radix.min(u32::MAX.into()), divisor: 1 });
        capacity /= radix;
    }
    Ok(digits)
}
