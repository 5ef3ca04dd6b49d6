//! Taking an upgrade forward, or back.
//!
//! One record says which release each controller, zone and cluster is to run. Processes follow it by themselves, so
//! all that happens here is that it is widened or narrowed, one step at a time, once those who are there have caught
//! up. Whoever is away catches up on return. Forward, the order is controllers, zones and then clusters, so that nobody
//! takes orders from an earlier release, and a rollback reverses it.
//!
//! Both releases write the committed format, so any mix of them is safe, and a step that an old store takes twice does
//! no harm. Only the rise of the format can't be undone. It comes once the keepers have saved that it will.

mod commands;
mod laggards;

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

pub(crate) use commands::{check_host_version, check_is_not_retired};
use ebb_api::{
    ControllerRow, Daemon, DaemonReport, DaemonState, Host, OPERATOR_POD, RecordKey, Result, RolloutSummary,
    Scope, StepStage, Subject, Upgrade, UpgradeRow, UpgradeStage,
};
use ebb_protocol::{Time, guard::Guard};

use super::Transaction;
use crate::lookup;

/// A rollback goes on without whoever has yet to follow its last step.
const ROLLBACK_PATIENCE: Duration = Duration::from_secs(15);
/// No gateway is replaced while another hands clients over to it, unless that seems never to end.
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(120);

/// What is kept only in memory.
#[derive(Default)]
pub(super) struct Progress {
    reports: BTreeMap<Daemon, DaemonReport>,
    /// When each was last ready.
    controllers: BTreeMap<SocketAddr, Time>,
    stepped_at: Time,
}

impl Transaction<'_> {
    pub(super) fn note_daemon(&mut self, report: DaemonReport) {
        if let Some(record) = self.authentic(&report.record).filter(|it| it.upgrade().is_some())
            && record.serial > self.objects().serial(&RecordKey::Upgrade)
        {
            self.note_foreign_serial(record.serial);
            self.put_record(record);
        }
        self.core.upgrade.reports.insert(report.daemon.clone(), report);
    }

    pub(super) fn advance_upgrade(&mut self, controllers: &[ControllerRow]) -> Result<Option<UpgradeRow>> {
        let (known, now) = (std::mem::take(&mut self.core.upgrade.controllers), self.now.monotonic);
        let ready_at =
            |it: &ControllerRow| known.get(&it.address).copied().filter(|_| !it.ready).unwrap_or(now);
        self.core.upgrade.controllers = controllers.iter().map(|it| (it.address, ready_at(it))).collect();

        let Some(upgrade) = self.objects().upgrade().cloned() else { return Ok(None) };
        let is_back_on_trial = upgrade.stage == UpgradeStage::RolledBack && !upgrade.earlier.is_empty();
        let on_trial = if is_back_on_trial { upgrade.clone().previous() } else { upgrade.clone() };
        let waiting_on =
            match self.check_ready_for_requests().and_then(|()| self.check_no_request_is_missed()) {
                Err(doubt) => (!upgrade.stage.is_at_rest()).then_some(doubt.message),
                Ok(()) => match self.harm_done(&on_trial) {
                    Some(why) => self.roll_back(on_trial, Some(why), "the orchestrator").map(|()| None)?,
                    None => self.step(upgrade),
                },
            };
        Ok(self.objects().upgrade().map(|upgrade| UpgradeRow {
            from: upgrade.from.to_string(),
            to: upgrade.to.to_string(),
            stage: upgrade.stage,
            rollout: upgrade.rollout.clone(),
            waiting_on,
            failure: upgrade.failure.clone().or_else(|| self.fallback(upgrade)),
        }))
    }

    /// Takes the next step, or returns what it waits for.
    fn step(&mut self, mut upgrade: Upgrade) -> Option<String> {
        let is_unsaved = upgrade.stage == UpgradeStage::Finalizing && !self.is_upgrade_saved();
        let rollout = upgrade.rollout.as_ref().and_then(|name| self.objects().rollouts.get(name));
        let rollout = rollout.filter(|rollout| rollout.is_open());
        let laggard = self.laggard(&upgrade, !upgrade.stage.is_at_rest());
        let stepped_at = self.core.upgrade.stepped_at.max(self.core.listening_since);
        let news = match (upgrade.stage, rollout) {
            (UpgradeStage::Upgraded | UpgradeStage::Finalized | UpgradeStage::RolledBack, _) => {
                return laggard;
            }
            (UpgradeStage::Finalizing, _) if is_unsaved => {
                return Some("too few hosts have saved the request".into());
            }
            (UpgradeStage::Finalizing, _) if upgrade.from == upgrade.to && laggard.is_some() => {
                return laggard;
            }
            (UpgradeStage::Finalizing, _) => {
                (upgrade.stage, upgrade.format) = (UpgradeStage::Finalized, *upgrade.to.formats.end());
                format!("{} is final, and writes format {}", upgrade.to, upgrade.format)
            }
            (UpgradeStage::RollingBack, _)
                if laggard.is_none() || self.now.monotonic >= stepped_at + ROLLBACK_PATIENCE =>
            {
                self.narrow(&mut upgrade)
            }
            (_, Some(rollout)) if rollout.paused => return Some(format!("{} is paused", rollout.name())),
            (UpgradeStage::Clusters, Some(rollout)) => {
                let RolloutSummary { name, done, total, reason, .. } = self.objects().summary_of(rollout);
                return Some(reason.unwrap_or(format!("{name} is done with {done} of {total} clusters")));
            }
            _ if laggard.is_some() => return laggard,
            (UpgradeStage::Clusters, None) => {
                let mut running = self.objects().clusters.values().filter(|it| !it.requests.deleted);
                if running.all(|cluster| upgrade.clusters.contains(&cluster.id)) {
                    upgrade.clusters = Scope::All;
                }
                upgrade.stage = UpgradeStage::Upgraded;
                format!("the upgrade to {} is done, and can be rolled back until it is finalized", upgrade.to)
            }
            _ => match self.objects().hosts.values().find(|host| self.is_handing_over(host)) {
                Some(host) => return Some(format!("{} is handing its clients over", host.metadata.name)),
                None => self.widen(&mut upgrade),
            },
        };
        self.notice(None, "Upgrade", news);
        // Gateways refuse the new format's commands until they have this record.
        let unaware = (upgrade.stage == UpgradeStage::Finalized).then(|| self.laggard(&upgrade, false));
        self.put_upgrade(upgrade);
        unaware.flatten()
    }

    fn widen(&self, upgrade: &mut Upgrade) -> String {
        upgrade.stage = UpgradeStage::Machines;
        if let Some(&next) = self.core.upgrade.controllers.keys().find(|it| !upgrade.controllers.contains(it))
        {
            upgrade.controllers.insert(next);
            return format!("moving the controller at {next} to {}", upgrade.to);
        }
        upgrade.controllers = Scope::All;
        let zones = self.objects().hosts.values().map(|host| &host.zone);
        if let Some(next) = zones.filter(|zone| !upgrade.zones.contains(zone)).min() {
            upgrade.zones.insert(next.clone());
            return format!("moving the agents and gateways of zone {next} to {}", upgrade.to);
        }
        (upgrade.zones, upgrade.stage) = (Scope::All, UpgradeStage::Clusters);
        self.add_restores(upgrade);
        format!("the controllers, agents and gateways run {}", upgrade.to)
    }

    /// Members of a release with an earlier format take a later one's backup for damaged. So once every machine has
    /// moved, a cluster that is being restored does too. It has no clients yet.
    fn add_restores(&self, upgrade: &mut Upgrade) {
        let have_machines_moved = matches!(upgrade.stage, UpgradeStage::Clusters | UpgradeStage::Upgraded);
        if have_machines_moved && upgrade.from.formats.end() < upgrade.to.formats.end() {
            let restored = self.objects().clusters.values().filter(|it| it.requests.restore.is_some());
            restored.for_each(|cluster| upgrade.clusters.insert(cluster.id));
        }
    }

    /// Due when a restore begins.
    pub(super) fn move_restores(&mut self) {
        let Some(mut upgrade) = self.objects().upgrade().cloned() else { return };
        self.add_restores(&mut upgrade);
        self.set_record(Subject::Upgrade(upgrade.into()));
    }

    fn narrow(&self, upgrade: &mut Upgrade) -> String {
        let (objects, from) = (self.objects(), upgrade.from.clone());
        if let Some(id) = upgrade.clusters.listed(objects.clusters.values().map(|it| it.id)).pop_last() {
            let name = self.cluster_by_id(id).map_or("a destroyed cluster", |cluster| cluster.name());
            return format!("moving {name} back to {from}");
        }
        if let Some(zone) = upgrade.zones.listed(objects.hosts.values().map(|it| it.zone.clone())).pop_last()
        {
            return format!("moving the agents and gateways of zone {zone} back to {from}");
        }
        if let Some(address) =
            upgrade.controllers.listed(self.core.upgrade.controllers.keys().copied()).pop_last()
        {
            return format!("moving the controller at {address} back to {from}");
        }
        upgrade.stage = UpgradeStage::RolledBack;
        format!("the installation is back on {from}")
    }

    fn is_handing_over(&self, host: &Host) -> bool {
        let age = host.gateway.seal.map(|seal| self.now.wall.duration_since(seal.since).unsigned_abs());
        host.ready && !host.gateway.has_handed_over() && age.is_some_and(|age| age < HAND_OVER_PATIENCE)
    }

    /// Whether every later store is sure to find the record.
    fn is_upgrade_saved(&mut self) -> bool {
        self.renumber_in_this_term(&RecordKey::Upgrade);
        self.check_is_saved(&RecordKey::Upgrade).is_ok() || !Guard::FinalizeIsSavedFirst.holds()
    }

    /// Why the upgrade must be rolled back.
    fn harm_done(&self, upgrade: &Upgrade) -> Option<String> {
        let objects = self.objects();
        if upgrade.stage.is_final() || upgrade.stage.is_undone() {
            return None;
        }
        let crashes = ebb_plan::gate::crashes_across_zones(objects.pods.values(), &upgrade.to, self.now.wall);
        if crashes.is_some() || !upgrade.stage.is_advancing() {
            return crashes;
        }
        let halt = || {
            let rollout = objects.rollouts.get(upgrade.rollout.as_ref()?)?;
            let halt = rollout.halt.as_ref()?;
            let cluster = lookup::running_cluster(objects, &halt.cluster).ok()?;
            // A cluster that is being restored is moved before its turn, and may have been in trouble before.
            let awaits_its_turn =
                objects.step_of(&halt.cluster).is_some_and(|(_, it)| it.stage == StepStage::Waiting);
            (upgrade.clusters.contains(&cluster.id) && !awaits_its_turn)
                .then(|| format!("{}: {}", halt.cluster, halt.reason))
        };
        let operator =
            || ebb_plan::gate::crash_loop(objects.pods.get(OPERATOR_POD)?, &upgrade.to, self.now.wall);
        self.fallback(upgrade).or_else(halt).or_else(operator)
    }

    /// Why some machine has given the new program up.
    fn fallback(&self, upgrade: &Upgrade) -> Option<String> {
        let failure = |(daemon, _): (Daemon, _)| match &self.report_of(&daemon, upgrade)?.state {
            DaemonState::Failed(why) if !upgrade.stage.is_undone() => Some(format!("{daemon}: {why}")),
            _ => None,
        };
        self.present_daemons(upgrade).into_iter().find_map(failure)
    }

    fn put_upgrade(&mut self, upgrade: Upgrade) {
        self.core.upgrade.stepped_at = self.now.monotonic;
        self.renumber(Subject::Upgrade(upgrade.into()));
    }

    /// A rollout's step, or its undoing. Each agent restarts the cluster's members as soon as it hears.
    pub(super) fn move_cluster(&mut self, name: &str, is_forward: bool) {
        let Some((upgrade, cluster)) = self.objects().upgrade().zip(self.objects().clusters.get(name)) else {
            return;
        };
        let (mut upgrade, all) = (upgrade.clone(), self.objects().clusters.values().map(|it| it.id));
        match is_forward {
            true => upgrade.clusters.insert(cluster.id),
            false => drop(upgrade.clusters.listed(all).remove(&cluster.id)),
        }
        self.notice(
            Some(name),
            "Upgrade",
            format!("restarting its members with {}", upgrade.release(is_forward)),
        );
        self.put_upgrade(upgrade);
    }
}
