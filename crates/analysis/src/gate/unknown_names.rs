//! Finds the router names and symbols that a policy quotes and its network lacks.

use metaroute_engine::Model;
use metaroute_policy::Scope;
use std::{collections::BTreeSet, sync::Arc};

/// Lists the unknown names of the change that the base lacks. Each array holds the base, then the changed model.
///
/// A name is known if the network has it with or without the events in force.
pub(crate) fn list_new_unknown_names(
    with_events: &[Arc<Model>; 2],
    without_events: Option<&[Arc<Model>; 2]>,
) -> Vec<String> {
    let [base_names, names] = [0, 1].map(|side| {
        let names = list_unknown_names(&with_events[side]);
        without_events.map(|models| &names & &list_unknown_names(&models[side])).unwrap_or(names)
    });
    names.difference(&base_names).cloned().collect()
}

fn list_unknown_names(model: &Model) -> BTreeSet<String> {
    let (program, network, bindings) = (model.declarations(), model.network(), model.bindings());
    let mut names = BTreeSet::new();
    if bindings.warnings().is_empty() {
        return names;
    }
    // The policy of a canary has these spellings, and its names are compared with those of the base.
    let symbols = program.list_normalized_symbols();
    for (id, attribute) in program.attributes.iter().enumerate() {
        let values: foldhash::HashSet<_> = match attribute.scope {
            _ if attribute.quoted_symbols.is_empty() => continue,
            Scope::Router => network.list_routers().map(|router| bindings.get_router_value(id, router)).collect(),
            Scope::Link => network.list_arcs().map(|arc| bindings.get_link_value(id, arc)).collect(),
            Scope::Origin => {
                (0..bindings.profile_count() as _).map(|profile| bindings.get_origin_value(id, profile)).collect()
            }
        };
        let unknown = attribute.quoted_symbols.iter().filter(|(symbol, _)| !values.contains(symbol));
        names.extend(unknown.map(|&(symbol, _)| format!("{attribute} {:?}", symbols[symbol as usize])));
    }
    names
}
