//! The encoding of a [`Placement`], which with one plane is that of release 0.6.0.
//!
//! That release had no roster: each shard was on the worker of the same number, and standbys were members without routers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Blob, BlobError, Host, LogPosition, Placement, Roster, ShardId, SharedValue, WorkerId};

const PLANE_SEPARATOR: ShardId = ShardId(u32::MAX);

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredPlacement {
    /// Those of each plane, with [`PLANE_SEPARATOR`] between two planes.
    owners: Vec<ShardId>,
    /// The address, which later releases leave empty, and the neighbors.
    members: BTreeMap<ShardId, (String, BTreeSet<ShardId>)>,
}

impl From<Placement> for StoredPlacement {
    fn from(Placement { owners, members }: Placement) -> Self {
        let members = members.into_iter().map(|(shard, member)| (shard, (String::new(), member.neighbors)));
        Self { owners: owners.join(&PLANE_SEPARATOR), members: members.collect() }
    }
}

impl From<StoredPlacement> for Placement {
    fn from(StoredPlacement { owners, members }: StoredPlacement) -> Self {
        let mut placement = Self::from_owners(owners.split(|&shard| shard == PLANE_SEPARATOR).map(Vec::from).collect());
        let shards = BTreeSet::from_iter(placement.members.keys().copied());
        for (shard, (_, neighbors)) in members {
            placement.members.entry(shard).and_modify(|member| member.neighbors = &neighbors & &shards);
        }
        placement.connect_components();
        placement
    }
}

impl SharedValue for Placement {
    fn build_tree(&self) -> Blob {
        Blob::encode(self)
    }

    fn decode_tree(blob: &Blob) -> Option<Self> {
        blob.decode().ok()
    }
}

impl Roster {
    /// Returns the roster that a `placement` of release 0.6.0 or earlier implies.
    pub fn from_old_placement(position: LogPosition, placement: &Blob) -> Result<Self, BlobError> {
        let StoredPlacement { owners, members } = placement.decode()?;
        Ok(Self {
            position,
            hosts: owners.into_iter().map(|shard| (shard, Host::new(WorkerId::from_shard(shard)))).collect(),
            addresses: members
                .into_iter()
                .map(|(shard, (address, _))| (WorkerId::from_shard(shard), address))
                .collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    #[test]
    fn standbys_of_an_old_placement_are_in_its_roster_but_in_no_shard() {
        // Only standby 2 connected the two hosts.
        let members = [(1, vec![2]), (2, vec![1, 3]), (3, vec![2])];
        let members = members.map(|(id, neighbors)| {
            (ShardId(id), (format!("host-{id}:1"), neighbors.into_iter().map(ShardId).collect()))
        });
        let blob = Blob::encode(&StoredPlacement {
            owners: vec![ShardId(1), ShardId(3), ShardId(3)],
            members: members.into(),
        });
        let placement: Placement = blob.decode().unwrap();
        let expected = [(1, 3), (3, 1)].map(|(shard, neighbor)| {
            (ShardId(shard), Member { neighbors: [ShardId(neighbor)].into(), ..Member::default() })
        });
        assert_eq!(placement.members, expected.into());
        assert_eq!(Blob::encode(&placement).decode::<Placement>().unwrap(), placement);

        let roster = Roster::from_old_placement(LogPosition::default(), &blob).unwrap();
        assert_eq!(roster.hosts, [1, 3].map(|number| (ShardId(number), Host::new(WorkerId(number)))).into());
        assert_eq!((roster.addresses[&WorkerId(2)].as_str(), roster.has_standbys()), ("host-2:1", true));
    }
}
