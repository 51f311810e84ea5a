//! The order of weights, as mixed-radix numbers in the three attributes that BIRD compares.

use crate::encoding::{Encoding, create_refusal};
use metaroute_policy::{AbsentRank, Component, ComponentId, ComponentKind, Diagnostic, Preference};

/// The number of values in `preference`, `bgp_local_pref` and `bgp_med`. Each value of the first takes three
/// preferences: BIRD compares a static route with a BGP route by nothing else, so it needs one in between.
const CAPACITIES: [u64; 3] = [65_535 / 3, 1 << 32, 1 << 32];
const KEY_VARIABLES: [&str; 3] = ["major_key", "middle_key", "minor_key"];

/// `rank / divisor` of a component, which is less than `radix`. A later digit holds the remainder.
struct Digit {
    component: ComponentId,
    key_index: usize,
    radix: u64,
    divisor: u64,
}

pub(crate) struct RankLayout {
    max_measures: Vec<u64>,
    digits: Vec<Digit>,
}

impl RankLayout {
    pub(crate) fn new(components: &[Component], max_measures: &[u64]) -> Result<Self, Box<Diagnostic>> {
        let count_ranks = |(component, max): (&Component, &u64)| max + 1 + u64::from(component.absent.is_some());
        let rank_counts: Vec<_> = components.iter().zip(max_measures).map(count_ranks).collect();
        // A component that lies within one attribute is easier to read on a router.
        match assign_digits(&rank_counts, false).or_else(|_| assign_digits(&rank_counts, true)) {
            Ok(digits) => Ok(Self { max_measures: max_measures.to_vec(), digits }),
            Err(id) => {
                let count_bits = |counts: &[u64]| counts.iter().map(|&count| (count as f64).log2()).sum::<f64>();
                let label = format!(
                    "the ranking needs {:.1} bits up to here; preference, local preference and MED hold at most {:.1}",
                    count_bits(&rank_counts[..=id]),
                    count_bits(&CAPACITIES)
                );
                Err(Box::new(create_refusal(&components[id], label).with_help("lower a `max`, or remove a component")))
            }
        }
    }

    /// Returns statements that compute the three keys from the route's weight. Smaller keys are better.
    pub(crate) fn render_keys(&self, components: &[Component], encoding: &Encoding) -> Vec<String> {
        let mut statements = Vec::from(KEY_VARIABLES.map(|key| format!("{key} = 0;")));
        for (id, (component, max)) in components.iter().zip(&self.max_measures).enumerate() {
            let rank = match component.kind {
                ComponentKind::Number { preference: Preference::Larger, .. } => format!("{max} - measure"),
                _ => "measure".to_owned(),
            };
            let if_absent = "if measure = ABSENT then measure";
            statements.push(encoding.render_read(id));
            statements.extend(match component.absent {
                Some(AbsentRank::Best) => Some(format!("{if_absent} = 0; else measure = {rank} + 1;")),
                Some(AbsentRank::Worst) => Some(format!("{if_absent} = {max} + 1; else measure = {rank};")),
                None => (rank != "measure").then(|| format!("measure = {rank};")),
            });
            for &Digit { key_index, radix, divisor, .. } in self.digits.iter().filter(|digit| digit.component == id) {
                let key = KEY_VARIABLES[key_index];
                if divisor == 1 {
                    statements.push(format!("{key} = {key} * {radix} + measure;"));
                } else {
                    statements.push(format!("{key} = {key} * {radix} + measure / {divisor};"));
                    statements.push(format!("measure = measure - measure / {divisor} * {divisor};"));
                }
            }
        }
        statements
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
