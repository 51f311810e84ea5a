//! The order of weights, as mixed-radix numbers in the three attributes that BIRD compares.

use crate::encoding::{Encoding, create_refusal};
use crate::render_block;
use itertools::Itertools;
use metaroute_policy::{AbsentRank, Component, ComponentId, Diagnostic};

/// A generation uses the upper half of the preferences. The lower half is for the routes of the one before.
pub(crate) const PREFERENCES_PER_GENERATION: u64 = 1 << 15;
/// The number of values in `preference`, `bgp_local_pref` and `bgp_med`. Each value of the first takes three
/// preferences: BIRD compares a static route with a BGP route by nothing else, so it needs one in between.
const CAPACITIES: [u64; 3] = [PREFERENCES_PER_GENERATION / 3, 1 << 32, 1 << 32];
const KEY_VARIABLES: [&str; 3] = ["major_key", "middle_key", "minor_key"];

/// `rank / divisor` of a component, which is less than `radix`. A later digit holds the remainder.
struct Digit {
    component: ComponentId,
    key_index: usize,
    radix: u64,
    divisor: u64,
}

pub(crate) struct RankLayout {
    max_ranks: Vec<u64>,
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

    /// Returns the function that computes the three keys from the route's weight. Smaller keys are better.
    pub(crate) fn render_function(&self, encoding: &Encoding) -> String {
        let mut statements = Vec::from(KEY_VARIABLES.map(|key| format!("{key} = 0;")));
        for (id, (register, max)) in encoding.registers.iter().zip(&self.max_ranks).enumerate() {
            statements.push(encoding.render_read(id));
            // Routers with another inventory or version can add members that this export does not know.
            statements
                .extend(register.max_rank.is_none().then(|| format!("if rank > {max} && rank != ABSENT then reject;")));
            statements.extend(register.absent.map(|absent| match absent {
                AbsentRank::Best => "if rank = ABSENT then rank = 0; else rank = rank + 1;".to_owned(),
                AbsentRank::Worst => format!("if rank = ABSENT then rank = {max} + 1;"),
            }));
            statements.extend(self.render_digits(id));
        }
        statements.push(
            "preference = 65535 - 3 * major_key - own_order;\n\
             bgp_local_pref = 4294967295 - middle_key;\n\
             bgp_med = minor_key;"
                .to_owned(),
        );
        format!(
            "# Stores the rank of the route's weight in the attributes that BIRD compares.\n\
             # own_order is 1 for the router's own origination, 0 for a route that beats it, and otherwise 2.\n\
             function {}_store_rank(int own_order)\n\
             int rank; int major_key; int middle_key; int minor_key;\n{}",
            encoding.scope,
            render_block(statements)
        )
    }

    /// Returns the statements that append the variable `rank` to the keys.
    fn render_digits(&self, id: ComponentId) -> impl Iterator<Item = String> {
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
