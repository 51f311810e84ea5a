//! Authors who edit old versions and roll back, and the check that no confirmed edit is lost.

use std::collections::{BTreeMap, BTreeSet};

use metaroute_analysis::FindingKind;
use metaroute_controller::leader::{Request, Response, Submission, Write};
use metaroute_controller::state::State;
use metaroute_network::{Network, NetworkFiles};
use metaroute_policy::Sources;
use metaroute_protocol::{Allowance, Base, Blob, Overrides, RolloutRequest};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::controllers::Cluster;

/// Each edit adds a definition, a column or both, with this prefix and its request ID as their name.
const MARKER_PREFIX: &str = "edit_";

/// The markers in a policy, and in an inventory.
type Markers = [BTreeSet<String>; 2];

#[derive(Default)]
pub(crate) struct EditHistory {
    /// The policy and the inventory of each version that workers were told to run.
    contents: BTreeMap<u64, [Blob; 2]>,
    /// By version, each request that its client saw committed.
    confirmed: BTreeMap<u64, RolloutRequest>,
    request_count: u64,
    /// The commits of more than one version.
    pub(crate) batch_count: usize,
}

impl EditHistory {
    pub(crate) fn record_version(&mut self, state: &State) {
        self.batch_count += usize::from(state.rollouts.get(1).is_some_and(|rollout| rollout.record.is_some()));
        let active = state.get_active().unwrap();
        self.contents
            .insert(active.version, [active.sources, active.network.inventory].map(|id| state.blobs.get(id).unwrap()));
    }

    fn read_version(&self, version: u64) -> (Sources, NetworkFiles) {
        let [policy, inventory] = &self.contents[&version];
        (policy.decode_shared().unwrap(), inventory.decode_shared::<Network>().unwrap().to_files())
    }

    /// Every version has exactly the confirmed edits that no rollback has removed.
    pub(crate) fn check_markers(&self) {
        let mut expected = BTreeMap::from([(0, Markers::default())]);
        for (&version, request) in &self.confirmed {
            let mut markers = expected.last_key_value().unwrap().1.clone();
            markers[0].extend(request.policy.as_ref().map(|_| request.request_id.clone()));
            markers[1].extend(request.network.as_ref().map(|_| request.request_id.clone()));
            if let Some(target) = request.rollback_version {
                let part_count = 1 + usize::from(request.rollback_inventory);
                markers[..part_count].clone_from_slice(&expected.range(..=target).next_back().unwrap().1[..part_count]);
            }
            expected.insert(version, markers);
        }
        assert!(
            self.confirmed.keys().last() <= self.contents.keys().last(),
            "P6: a confirmed version is not committed"
        );
        for &version in self.contents.keys() {
            let (policy, network) = self.read_version(version);
            let actual = [&policy.files[&policy.root], &network.routers].map(|text| {
                text.split([' ', ',', '\n'])
                    .filter(|word| word.starts_with(MARKER_PREFIX))
                    .map(str::to_owned)
                    .collect::<BTreeSet<_>>()
            });
            assert_eq!(&actual, expected.range(..=version).next_back().unwrap().1, "the edits in version {version}");
        }
    }
}

impl Cluster {
    /// Submits an edit of a random version, or a rollback to it.
    pub(crate) fn start_edit(&mut self) {
        let edits = &mut self.leader.history.edits;
        edits.request_count += 1;
        let (marker, version) =
            (format!("{MARKER_PREFIX}{}", edits.request_count), *edits.contents.keys().choose(&mut self.rng).unwrap());
        let (mut policy, mut network) = edits.read_version(version);
        policy.files.get_mut(&policy.root).unwrap().insert_str(0, &format!("let {marker} = 1\n"));
        network.routers = network.routers.replacen('\n', &format!(",{marker}\n"), 1);
        let mut request = RolloutRequest {
            request_id: marker.clone(),
            overrides: Overrides {
                allow: [FindingKind::Diversion, FindingKind::Leak, FindingKind::UnknownName]
                    .map(Allowance::from)
                    .into(),
                ..Overrides::from_allow_loss(true)
            },
            timeout: (*[0.2, 20.0, 20.0].choose(&mut self.rng).unwrap()).try_into().unwrap(),
            base: Base { base_version: Some(version), ..Base::default() },
            ..RolloutRequest::default()
        };
        let choice = self.rng.random_range(0..10);
        match choice {
            0 => {
                (request.rollback_version, request.rollback_inventory) =
                    (request.base.base_version.take(), self.rng.random())
            }
            1 => request.network = Some(network.into_shared()),
            2 => (request.policy, request.network) = (Some(policy), Some(network.into_shared())),
            3 => {
                // Only the dry run finds that the network lacks this column.
                policy.files.get_mut(&policy.root).unwrap().insert_str(0, "attribute link.missing: 0..1\n");
                request.policy = Some(policy);
            }
            _ => request.policy = Some(policy),
        }
        let submission =
            Box::new(Submission::prepare(marker, request.clone(), self.leader.state.get_committed_policy()).unwrap());
        self.start_client(
            move || Request::Write(Write::RollOut(submission.clone())),
            move |cluster, response| {
                let Ok(Response::Verdict(verdict)) = response else { panic!("expected a verdict: {response:?}") };
                let (edits, reason) = (&mut cluster.leader.history.edits, verdict.reason.unwrap_or_default());
                if let Some(version) = verdict.version.filter(|_| verdict.is_unchanged) {
                    let [target, newest] =
                        [request.rollback_version.unwrap(), version].map(|own| edits.read_version(own));
                    assert!(
                        target.0 == newest.0 && (!request.rollback_inventory || target.1 == newest.1),
                        "version {version}"
                    );
                } else if let Some(version) = verdict.version {
                    assert!(choice != 3 && edits.confirmed.insert(version, request).is_none(), "version {version}");
                } else {
                    let is_expected = choice == 3 || reason.contains("the timeout of") || reason.contains("`isolate`");
                    assert!(is_expected, "a harmless edit was refused: {reason}");
                }
            },
        );
    }
}
