//! Adds to a status what the operator has said of the cluster's backup or restore.

use std::time::Duration;

use ebb_api::{BackupStatus, Blocker, Cluster, OperatorMetrics, Passes, Restore, State, Status};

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

/// An operator that has just started knows how far a backup is behind only once it has read that backup. Until then the lag
/// that was reported `age` ago goes on growing. `place` gives the place that a cluster's spec names.
pub fn carry_lags(
    earlier: &OperatorMetrics,
    age: Duration,
    later: &mut OperatorMetrics,
    place: impl Fn(&str) -> Option<String>,
) {
    for (name, passes) in &earlier.clusters {
        let is_wanted = |it: &&BackupStatus| place(name).is_some_and(|to| to.trim_end_matches('/') == it.to);
        let Some(known) = passes.backup.as_ref().filter(is_wanted) else { continue };
        let unread = || BackupStatus { to: known.to.clone(), ..BackupStatus::default() };
        let backup = later.clusters.entry(name.clone()).or_default().backup.get_or_insert_with(unread);
        if backup.latest.is_none() && backup.to == known.to {
            backup.lag_seconds = backup.lag_seconds.max(known.lag_seconds + age.as_secs_f64());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(latest: Option<jiff::Timestamp>, lag_seconds: f64) -> OperatorMetrics {
        let backup = Some(BackupStatus { to: "file:///a".into(), latest, lag_seconds, ..Default::default() });
        let clusters = [("db".into(), Passes { backup, ..Default::default() })].into();
        OperatorMetrics { clusters, ..Default::default() }
    }

    #[test]
    fn a_lag_outlasts_its_operator_until_the_next_has_read_the_backup() {
        let read = Some(jiff::Timestamp::UNIX_EPOCH);
        for (mut later, to, lag) in [
            (OperatorMetrics::default(), "file:///a/", 95.0),
            (report(None, 1.0), "file:///a", 95.0),
            (report(read, 1.0), "file:///a", 1.0),
            (report(None, 1.0), "file:///b", 1.0),
        ] {
            carry_lags(&report(read, 90.0), Duration::from_secs(5), &mut later, |_| Some(to.into()));
            assert_eq!(later.clusters["db"].backup.as_ref().unwrap().lag_seconds, lag);
        }
    }
}
