//! Random events.

use metaroute_network::{Event, Network};
use metaroute_policy::Scope;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::network::generate_prefix;
use crate::schema::Column;
use crate::{Schema, TestRng};

/// A random event that is valid in the current state of `network` and fits `schema`.
pub fn generate_event(rng: &mut TestRng, schema: &Schema, network: &Network) -> Event {
    loop {
        if let Some(event) = try_generate_event(rng, schema, network) {
            return event;
        }
    }
}

/// Returns `None` if the network has no subject for the chosen kind of event.
fn try_generate_event(rng: &mut TestRng, schema: &Schema, network: &Network) -> Option<Event> {
    let get_name = |router| network.get_router_name(router).to_owned();
    let get_ends = |arc| (get_name(network.get_receiver(arc)), get_name(network.get_sender(arc)));
    let (routers, arcs) = (network.list_routers(), network.list_arcs());
    let destination = network.list_destinations().choose(rng);
    Some(match rng.random_range(0..16) {
        0..=2 => {
            let (router, neighbor) = get_ends(arcs.choose(rng)?);
            Event::LinkDown { router, neighbor }
        }
        3 | 4 => {
            let (router, neighbor) = get_ends(arcs.filter(|&arc| !network.is_arc_up(arc)).choose(rng)?);
            Event::LinkUp { router, neighbor }
        }
        5 | 6 => {
            let (router, neighbor) = get_ends(arcs.choose(rng)?);
            let columns: Vec<_> = schema.list_columns(Scope::Link).filter(|_| rng.random()).collect();
            let attributes = Some(generate_assignments(rng, columns)).filter(|pairs| !pairs.is_empty())?;
            Event::LinkSet { router, neighbor, attributes }
        }
        7 => Event::RouterCrash { router: get_name(routers.choose(rng)?) },
        8 | 9 => Event::RouterRestart {
            router: get_name(routers.filter(|&router| !network.is_router_live(router)).choose(rng)?),
        },
        10 | 11 => {
            let origin = network.get_originations(destination?).choose(rng)?.router;
            Event::Withdraw {
                prefix: network.get_prefix(destination?),
                router: rng.random_bool(0.7).then(|| get_name(origin)),
            }
        }
        12 | 13 => {
            let prefix = if rng.random_bool(0.7) { network.get_prefix(destination?) } else { generate_prefix(rng) };
            let replaced = network.get_originations(destination?).choose(rng).filter(|_| rng.random());
            let router = get_name(replaced.map(|origination| origination.router).or(routers.choose(rng))?);
            Event::Announce {
                prefix,
                router,
                attributes: generate_assignments(rng, schema.list_columns(Scope::Origin)),
            }
        }
        14 => {
            let attribute = schema.list_columns(Scope::Router).choose(rng)?.name.clone();
            let value = network.get_router_attribute(routers.choose(rng)?, &attribute)?.to_owned();
            Event::Isolate { attribute, values: vec![value] }
        }
        _ if network.is_isolated() => Event::Heal,
        _ => {
            // An arc from an origin most often carries the route.
            let (prefix, origin) =
                (network.get_prefix(destination?), network.get_originations(destination?).choose(rng)?.router);
            let withdrawn =
                network.list_destinations().find_map(|id| Some((id, network.list_withdrawn_arcs(id).next()?)));
            if let Some((id, arc)) = withdrawn.filter(|_| rng.random()) {
                let (neighbor, router) = get_ends(arc);
                return Some(Event::AnnounceOnSession { prefix: network.get_prefix(id), router, neighbor });
            }
            let is_any_sender = rng.random::<bool>();
            let (neighbor, router) =
                get_ends(arcs.filter(|&arc| is_any_sender || network.get_sender(arc) == origin).choose(rng)?);
            Event::WithdrawOnSession { prefix, router, neighbor }
        }
    })
}

fn generate_assignments<'a>(rng: &mut TestRng, columns: impl IntoIterator<Item = &'a Column>) -> Vec<(String, String)> {
    let pairs = columns.into_iter().map(|column| (column.name.clone(), column.generate_cell(rng)));
    pairs.filter(|(_, value)| !value.is_empty()).collect()
}
