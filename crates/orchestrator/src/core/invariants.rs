//! What every transaction leaves true. A breach is a fault in this crate, and must not reach the store.

use ebb_api::{Change, Cluster, ClusterSpec, Objects};

/// `undo` holds what each of the transaction's changes replaced.
pub(super) fn check(objects: &Objects, undo: &[Change]) {
    for change in undo {
        match change {
            Change::Volume(name, before) => {
                match (objects.volumes.get(name), before) {
                    (Some(volume), _) => assert!(
                        objects.clusters.get(&volume.cluster).is_some_and(|it| it.id == volume.cluster_id),
                        "volume {name} belongs to no cluster"
                    ),
                    (None, Some(volume)) => assert!(
                        objects.tombstones.contains_key(&volume.metadata.uid)
                            || was_pending_at_last(undo, name),
                        "volume {name} is gone without a tombstone"
                    ),
                    (None, None) => {}
                }
                check_pod(objects, name);
            }
            Change::Pod(name, _) => check_pod(objects, name),
            Change::Cluster(name, before) => match (objects.clusters.get(name), before) {
                (None, _) => assert!(objects.volumes_of(name).next().is_none(), "{name} left volumes behind"),
                (Some(now), Some(before)) if now.id == before.id => {
                    assert!(
                        now.metadata.generation >= before.metadata.generation,
                        "{name} lost a generation"
                    );
                    assert!(
                        now.state.next_member >= before.state.next_member,
                        "{name} would use an id again"
                    );
                    assert!(
                        now.state.initialised >= before.state.initialised,
                        "{name} would be created again"
                    );
                }
                (Some(_), _) => assert!(objects.secrets.contains_key(name), "{name} has no secret"),
            },
            Change::Lease(before) => assert!(objects.lease.number >= before.number, "the lease went back"),
            _ => {}
        }
    }
}

/// This is asked where a request replaces a spec, and not of every transaction, since an invalid spec that 0.6.0 stored
/// may come back from the keepers.
pub(super) fn check_new_spec(cluster: &Cluster, new: &ClusterSpec) {
    let is_kept = cluster.metadata.generation > 0 && *new == cluster.spec;
    assert!(is_kept || new.validate().is_ok(), "{} would get an invalid spec", cluster.name());
}

/// Such a volume has no folder. It may have become pending in this very transaction.
fn was_pending_at_last(undo: &[Change], name: &str) -> bool {
    let last = undo.iter().rfind(|change| matches!(change, Change::Volume(it, _) if it == name));
    matches!(last, Some(Change::Volume(_, Some(volume))) if volume.is_pending)
}

fn check_pod(objects: &Objects, name: &str) {
    if let Some(pod) = objects.pods.get(name).filter(|pod| pod.cluster().is_some()) {
        let volume = objects.volumes.get(name);
        assert!(
            volume.is_some_and(|volume| volume.host == pod.host),
            "pod {name} is not where its volume is"
        );
    }
}
