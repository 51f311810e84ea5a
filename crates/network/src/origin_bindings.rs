//! Updates the bindings of a policy after announcements and withdrawals. Only the cells of new profiles are parsed.

use crate::bindings::count_items;
use crate::declaration::parse_cell;
use crate::{Bindings, Network, ProfileId};
use itertools::Itertools;
use metaroute_policy::{ABSENT, Attribute, AttributeSource, Domain, Program, Scope, Value};

/// If more profiles than this have come into use or out of it, binding all is cheaper than searching for their values.
const MAX_CHANGED_PROFILE_COUNT: usize = 512;

impl Network {
    /// Returns the result of [`Self::bind_declarations`] from `bindings`, which `program` has in `old`. It shares all but the
    /// columns of origins. Returns `None` if more than a few originations differ, or if a symbol, a warning or an error may.
    pub fn update_origin_bindings(&self, program: &Program, (old, bindings): (&Self, &Bindings)) -> Option<Bindings> {
        let has_same_warning = |attribute: &Attribute| match &attribute.source {
            AttributeSource::Dependency(rule) => self.find_missing_prefix(rule) == old.find_missing_prefix(rule),
            _ => true,
        };
        let is_similar = self.shares_link_attributes_with(old) && self.shares_origin_ids_with(old);
        (is_similar && program.attributes.iter().all(has_same_warning)).then_some(())?;
        let profile_count = self.origins.attributes.profile_count();
        let (added, removed): (Vec<_>, Vec<_>) = (0..profile_count.max(bindings.profile_count) as ProfileId)
            .filter(|&profile| self.origins.uses_profile(profile) != old.origins.uses_profile(profile))
            .take(MAX_CHANGED_PROFILE_COUNT + 1)
            .partition(|&profile| self.origins.uses_profile(profile));
        let (used, unused): (Vec<_>, Vec<_>) =
            (0..profile_count as ProfileId).partition(|&profile| self.origins.uses_profile(profile));
        let has_originations = !used.is_empty() && used.len() + removed.len() > added.len();
        (has_originations && added.len() + removed.len() <= MAX_CHANGED_PROFILE_COUNT).then_some(())?;

        let mut updated = bindings.clone();
        updated.profile_count = profile_count;
        for (id, attribute) in program.attributes.iter().enumerate() {
            let Some(name) = attribute.get_column().filter(|_| attribute.scope == Scope::Origin) else { continue };
            let rows: Vec<_> = added
                .iter()
                .map(|&profile| self.parse_origin_cell(program, bindings, (attribute, name), profile))
                .collect::<Option<_>>()?;
            for (index, id) in (id..id + count_items(attribute)).enumerate() {
                let (old_column, mut column) = (&bindings.values[id], bindings.values[id].to_vec());
                column.resize(profile_count, ABSENT);
                added.iter().zip(&rows).for_each(|(&profile, row)| column[profile as usize] = row[index]);
                unused.iter().for_each(|&profile| column[profile as usize] = column[used[0] as usize]);
                let list_values = |profiles: &[ProfileId], column: &[Value]| {
                    profiles.iter().map(|&profile| column[profile as usize]).sorted_unstable().dedup().collect_vec()
                };
                let (old_values, values) = (list_values(&removed, old_column), list_values(&added, &column));
                let has_same_values = old_values.iter().all(|value| values.contains(value) || column.contains(value))
                    && values.iter().all(|value| old_values.contains(value) || old_column.contains(value));
                // Which symbols are in use decides their capacity and their warnings.
                (has_same_values || !matches!(attribute.domain, Domain::Symbol { .. })).then_some(())?;
                updated.values[id] = column.into();
                match has_same_values {
                    true => _ = updated.origin_value_sets.entry(id).or_insert_with(|| old_column.clone()),
                    false => _ = updated.origin_value_sets.remove(&id),
                }
            }
        }
        Some(updated)
    }

    /// Returns the value of each item of the column `name`, unless one is invalid or a symbol that `bindings` lack.
    fn parse_origin_cell(
        &self,
        program: &Program,
        bindings: &Bindings,
        (attribute, name): (&Attribute, &str),
        profile: ProfileId,
    ) -> Option<Vec<Value>> {
        let Some(column) = self.origins.attributes.find_column(name) else {
            return Some(vec![ABSENT; count_items(attribute)]);
        };
        let find_symbol = |text: &str| Some(bindings.symbols().iter().position(|symbol| symbol == text)? as Value);
        let (text, mut values) = (self.origins.attributes.get_text(profile, column), Vec::new());
        parse_cell(program, attribute, text, find_symbol, &mut values).ok().map(|()| values)
    }
}
