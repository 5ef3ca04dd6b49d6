//! Which past changes can be undone.

use ebb_api::{ChangeRow, Cluster, ClusterSpec, Objects, PastChange, Revision};

/// What an undo of the change goes back to, or why there is nothing.
pub fn undoing(cluster: &Cluster, history: &[PastChange], change: &PastChange) -> Result<Revision, String> {
    let name = cluster.name();
    let Some(before) = &change.before else { return Err("it created or restored the cluster".into()) };
    let is_latest = change.last_request == cluster.requests.latest.number;
    if is_latest && cluster.requests.origin.is_some() {
        return Err(format!("it is still running, and `ebb cancel {name}` takes it back"));
    } else if change.was_cancelled() {
        return Err("it was cancelled".into());
    }
    let mut last = change;
    for later in history.iter().filter(|it| it.number > change.number) {
        if !later.was_cancelled() || later.finished_at.is_none() {
            return Err(format!(
                "a later change has intervened: {}, {}",
                later.number,
                later.what.join(", then ")
            ));
        }
        last = later;
    }
    // The config may have been rolled back since, or the store may be an old copy.
    if last.last_request != cluster.requests.latest.number || !change.after.is_like(&cluster.revision()) {
        return Err("a later change has intervened".into());
    }
    let mut before = before.clone();
    before.spec = with_guards_of(&cluster.spec, before.spec);
    match before.is_like(&change.after) && change.retired.is_empty() {
        true if change.kept_its_spec() => {
            Err("it changed no key of the spec, and left no retired host".into())
        }
        true => {
            Err("it changed only deletionProtection, tls, backup or onceWindow, which no undo changes".into())
        }
        false => Ok(before),
    }
}

/// Returns `spec` with the present safeguards. Only a spec that names them changes these keys, in either direction.
pub(crate) fn with_guards_of(present: &ClusterSpec, spec: ClusterSpec) -> ClusterSpec {
    let ClusterSpec { deletion_protection, tls, backup, once_window, .. } = present.clone();
    ClusterSpec { deletion_protection, tls, backup, once_window, ..spec }
}

/// Oldest first.
pub fn history_rows(objects: &Objects, cluster: &Cluster) -> Vec<ChangeRow> {
    let history = objects.history_of(cluster.name());
    let row = |change: &PastChange| ChangeRow {
        cluster: cluster.name().into(),
        number: change.number,
        what: change.what.join(", then "),
        by: change.by.clone(),
        rollout: change.rollout.clone(),
        started_at: change.started_at,
        finished_at: change.finished_at,
        changes: change
            .before
            .iter()
            .flat_map(|before| crate::preview::changes(before, &change.after))
            .collect(),
        retired_hosts: change.retired.clone(),
        not_undoable: undoing(cluster, history, change).err(),
    };
    history.iter().map(row).collect()
}
