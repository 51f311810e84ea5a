//! A feed of events that is folded into snapshots.

use metaroute_network::{Event, GeneratorOptions, Network, generate_network};
use metaroute_protocol::{Blob, BlobPatch, BlobStore, EventHistory, NetworkCache, NetworkReference};
use metaroute_testing::RouteFeed;

fn create_inventory() -> Network {
    generate_network(GeneratorOptions::SMALL).unwrap().files.parse().unwrap()
}

/// Returns the reference of `history`, and only the blobs that it names.
fn store_history(inventory: &Blob, history: &EventHistory) -> (NetworkReference, BlobStore) {
    let event_batches = history.list_blobs().map(Blob::id).collect();
    let blobs = history.list_blobs().chain([inventory]).map(|blob| Blob::from(bytes::Bytes::from(blob.clone())));
    (NetworkReference { inventory: inventory.id(), event_batches }, blobs.collect())
}

#[test]
fn a_node_that_follows_the_feed_and_one_that_starts_from_a_snapshot_have_the_same_network() {
    let mut network = create_inventory();
    let (inventory, cache) = (Blob::from_value(network.clone()), NetworkCache::default());
    let (mut feed, mut history, mut folded) = (RouteFeed::new(&network, 1), EventHistory::default(), None);
    for index in 0..300 {
        let mut events = Vec::from_iter(feed.by_ref().take(index % 7));
        let router = network.get_router_name(network.list_routers().next().unwrap());
        let fault = format!("router-{} {router}", if index % 100 < 50 { "crash" } else { "restart" });
        events.extend((index % 50 == 0).then(|| fault.parse::<Event>().unwrap()));
        events.iter().for_each(|event| network.apply(event).unwrap());
        history.push_batch(&events);
        if index % 70 == 0 {
            folded = Some((EventHistory::from_network(&network, history.compute_name()), history.compute_name()));
        } else if let Some((snapshot, name)) = folded.take_if(|_| index % 70 == 5) {
            let last_name = history.compute_name();
            assert!(history.replace_start(&snapshot, name));
            assert_eq!(history.compute_name(), last_name);
        }
        let (reference, blobs) = store_history(&inventory, &history);
        assert!(reference.event_batches.len() <= 17, "{} blobs", reference.event_batches.len());
        let expected = network.list_events_in_force();
        assert_eq!(network.summarize_events().1, expected.len());
        for cache in [&cache, &NetworkCache::default()] {
            let actual = cache.load_network(&reference, &blobs).unwrap();
            assert_eq!((actual.prefixes(), &actual.list_events_in_force()), (network.prefixes(), &expected));
        }
    }
}

#[test]
fn a_snapshot_of_a_cached_state_is_not_read_and_differs_from_the_next_by_its_events() {
    let mut network = create_inventory();
    let (inventory, cache) = (Blob::from_value(network.clone()), NetworkCache::default());
    let (mut feed, mut history) = (RouteFeed::new(&network, 2), EventHistory::default());
    let [old, new] = [30_000, 5].map(|count| {
        let events = Vec::from_iter(feed.by_ref().take(count));
        events.iter().for_each(|event| network.apply(event).unwrap());
        history.push_batch(&events);
        EventHistory::from_network(&network, history.compute_name())
    });
    let [before, after] = [&history, &new].map(|history| {
        let (reference, blobs) = store_history(&inventory, history);
        cache.load_network(&reference, &blobs).unwrap()
    });
    assert!(before.shares_state_with(&after));
    let [old, new] = [&old, &new].map(|history| history.get_snapshot().unwrap());
    let patch_length = BlobPatch::compute(old, new).unwrap().blob.id().length;
    assert!(new.id().length > 100_000 && patch_length < 5_000, "{patch_length} of {} bytes", new.id().length);
    assert_eq!(network.summarize_events().0.len(), 100);
}

#[test]
fn a_new_inventory_with_the_same_destinations_copies_the_route_events_of_its_predecessor() {
    let mut files = generate_network(GeneratorOptions::SMALL).unwrap().files;
    let (mut old, removed_row) = (files.parse().unwrap(), files.links.lines().last().unwrap().to_owned());
    files.links = files.links.replace(&removed_row, "");
    let inventories = [old.clone(), files.parse().unwrap()].map(Blob::from_value);
    let (mut feed, mut history, cache) = (RouteFeed::new(&old, 3), EventHistory::default(), NetworkCache::default());
    let link = Vec::from_iter(removed_row.split(',').take(2)).join(" ");
    for (index, fault) in [format!("link-down {link}"), format!("link-up {link}")].iter().enumerate() {
        let events = Vec::from_iter(feed.by_ref().take(200).chain([fault.parse().unwrap()]));
        events.iter().for_each(|event| old.apply(event).unwrap());
        history.push_batch(&events);
        if index == 0 {
            history = EventHistory::from_network(&old, history.compute_name());
        }
    }
    let (reference, blobs) = store_history(&inventories[0], &history);
    let cached = cache.load_network(&reference, &blobs).unwrap();

    let network = files.parse().unwrap().copy_route_events(&old).unwrap();
    let history = history.replace_topology(&network, history.compute_name().derive(inventories[1].id())).unwrap();
    let (reference, blobs) = store_history(&inventories[1], &history);
    let [copied, replayed] =
        [&cache, &NetworkCache::default()].map(|cache| cache.load_network(&reference, &blobs).unwrap());
    assert!(std::ptr::eq(copied.prefixes(), cached.prefixes()), "the events were applied again");
    for actual in [copied, replayed] {
        assert_eq!(actual.link_count(), old.link_count() - 1);
        assert_eq!((actual.prefixes(), actual.list_events_in_force()), (old.prefixes(), old.list_events_in_force()));
    }
    files.destinations = files.destinations.replace(files.destinations.lines().last().unwrap(), "");
    assert!(files.parse().unwrap().copy_route_events(&old).is_none());
}
