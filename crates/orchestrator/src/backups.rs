//! Adds to a status what the operator has said of the cluster's backup or restore.

use std::time::Duration;

use ebb_api::{BackupStatus, Blocker, Cluster, Passes, Restore, State, Status};

/// `report` comes with its age.
pub fn add_to(
    status: &mut Status,
    cluster: &Cluster,
    report: Option<(Duration, Passes)>,
    operator_away: Duration,
) {
    let (age, Passes { backup, requested_backup, restore, .. }) =
        report.unwrap_or((operator_away, Passes::default()));
    if let Some(spec) = cluster.spec.backup.as_ref().filter(|_| !cluster.requests.deleted) {
        let own = backup.filter(|it| it.to == spec.to.trim_end_matches('/')).unwrap_or_default();
        let lag_seconds = ((own.lag_seconds + age.as_secs_f64()) * 10.0).round() / 10.0;
        let backup = BackupStatus { to: spec.to.clone(), lag_seconds, ..own };
        status.warnings.extend(backup.warning());
        status.backup = Some(backup);
    }
    status.backup_request.clone_from(&cluster.requests.backup);
    let open = cluster.requests.backup.as_ref().filter(|it| it.outcome.is_none());
    status.requested_backup =
        requested_backup.filter(|it| open.is_some_and(|open| open.to.trim_end_matches('/') == it.to));
    if cluster.requests.restore.is_some() && !cluster.requests.deleted {
        let restore = status.restore.insert(restore.unwrap_or_default());
        if cluster.requests.restore.as_ref().is_some_and(Restore::has_failed) {
            let cause = Restore::why_it_failed(cluster.name());
            (restore.failed, restore.trouble) = (true, Some(cause.clone()));
            status.waiting_on.insert(0, cause.clone());
            status.blockers.insert(0, Blocker { cause, ..Blocker::default() });
            status.state = State::Blocked;
        } else if let Some(cause) =
            restore.trouble.as_ref().map(|why| format!("the restore can't go on: {why}"))
        {
            let help = cluster
                .requests
                .restore
                .as_ref()
                .filter(|_| restore.failed)
                .map(|it| format!("ebb backup verify {}", it.from));
            status.waiting_on.insert(0, cause.clone());
            status.blockers.insert(0, Blocker { cause, help, ..Blocker::default() });
            status.state = State::Blocked;
        }
    }
}
