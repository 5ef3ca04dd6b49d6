//! Who has yet to run what an upgrade's record says.

use std::time::Duration;

use ebb_api::{Daemon, DaemonReport, DaemonState, Host, Pod, Upgrade, UpgradeStage};
use ebb_protocol::Time;

use crate::core::Transaction;

/// Longer than a machine takes to notice that its new program hangs, and to be back with the old one.
const TRIAL: Duration = Duration::from_secs(20);

impl Transaction<'_> {
    /// The daemons that are present, each with its zone. A controller has none.
    pub(super) fn present_daemons(&self, upgrade: &Upgrade) -> Vec<(Daemon, String)> {
        let is_recent = |at: &Time, has_moved: bool| {
            let may_be_on_trial = has_moved && upgrade.stage == UpgradeStage::Machines;
            let silent_at = *at + self.core.settings.host_timeout;
            self.now.monotonic < silent_at
                || may_be_on_trial
                    && self.core.upgrade.stepped_at < silent_at
                    && self.now.monotonic < *at + TRIAL
        };
        let is_present = |host: &&Host| {
            !host.forgotten
                && (host.ready
                    || self
                        .core
                        .heard
                        .get(&host.metadata.name)
                        .is_some_and(|at| is_recent(at, upgrade.zones.contains(&host.zone))))
        };
        let controllers = self
            .core
            .upgrade
            .controllers
            .iter()
            .filter(|(it, at)| is_recent(at, upgrade.controllers.contains(it)));
        let controllers = controllers.map(|(&at, _)| (Daemon::Controller(at), Daemon::Endpoint(at), ""));
        let hosts =
            self.objects().hosts.values().filter(is_present).map(|Host { metadata, zone, .. }| {
                (Daemon::Agent(metadata.name.clone()), Daemon::Gateway(metadata.name.clone()), zone.as_str())
            });
        let mut daemons = Vec::new();
        for (first, gateway, zone) in controllers.chain(hosts) {
            let has_gateway = self.core.upgrade.reports.get(&first).is_some_and(|report| report.has_gateway);
            daemons.push((first, zone.into()));
            daemons.extend(has_gateway.then(|| (gateway, zone.into())));
        }
        daemons
    }

    pub(super) fn report_of(&self, daemon: &Daemon, upgrade: &Upgrade) -> Option<&DaemonReport> {
        let is_current = |it: &Upgrade| (it.attempt, it.format) == (upgrade.attempt, upgrade.format);
        self.core.upgrade.reports.get(daemon).filter(|report| report.record.upgrade().is_some_and(is_current))
    }

    /// Unless `needs_word`, a daemon that hasn't reported since the orchestrator started is taken to be in step.
    pub(super) fn laggard(&self, upgrade: &Upgrade, needs_word: bool) -> Option<String> {
        let objects = self.objects();
        let of_daemon = |(daemon, zone): (Daemon, String)| {
            let wanted = upgrade.release(upgrade.has_moved(&daemon, &zone));
            let joined_with =
                if let Daemon::Agent(name) = &daemon { &objects.hosts[name].version } else { &None };
            let is_behind = joined_with.as_ref().is_some_and(|version| *version != wanted.to_string());
            let is_awaited = needs_word || is_behind || self.core.upgrade.reports.contains_key(&daemon);
            match self.report_of(&daemon, upgrade) {
                None => is_awaited.then(|| format!("{daemon} has yet to report")),
                Some(report) if report.runs == upgrade.from && upgrade.stage.is_undone() => None,
                Some(DaemonReport {
                    state: DaemonState::Waiting(why) | DaemonState::Failed(why), ..
                }) => Some(format!("{daemon}: {why}")),
                Some(report) => (report.runs != *wanted).then(|| format!("{daemon} has yet to run {wanted}")),
            }
        };
        let of_pod = |pod: &Pod| {
            let wanted = match pod.cluster() {
                Some(cluster) => upgrade.release_of_cluster(objects.clusters.get(cluster)?.id),
                None => upgrade.release(upgrade.zones.contains(&pod.zone)),
            };
            let is_awaited = objects.hosts.get(&pod.host)?.ready && upgrade.stage != UpgradeStage::Sending;
            (is_awaited && pod.status.runs_another_than(wanted))
                .then(|| format!("{} has yet to run {wanted}", pod.metadata.name))
        };
        self.present_daemons(upgrade)
            .into_iter()
            .find_map(of_daemon)
            .or_else(|| objects.pods.values().find_map(of_pod))
    }
}
