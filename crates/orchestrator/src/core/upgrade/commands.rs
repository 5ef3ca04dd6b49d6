//! `ebb upgrade`: what it accepts, and what it refuses.

use ebb_api::{
    Effect, Error, Objects, Outcome, Preview, Release, Result, RolloutPace, Scope, Selection, StepChange,
    Upgrade, UpgradeCommand, UpgradeStage, Volume, version_numbers, words,
};
use ebb_protocol::format::{self, Format};

use crate::core::commands::said;
use crate::core::observations::Observations;
use crate::core::specs::Asker;
use crate::core::{Transaction, select};
use crate::lookup;

/// Release 0.4.0 writes format 1.
pub(crate) fn check_is_not_retired(version: &str) -> Result<()> {
    match version_numbers(version) >= [0, 5, 0] {
        true => Ok(()),
        false => Err(Error::refused(format!(
            "ebb {version} can't be part of this installation; start this machine with the orchestrator's program"
        ))),
    }
}

/// An earlier release catches up once it has joined. A later one may convert the host's disks.
pub(crate) fn check_host_version(objects: &Objects, own: &Release, version: &str) -> Result<()> {
    let newest =
        objects.upgrade().map_or(own, |upgrade| upgrade.release(upgrade.stage != UpgradeStage::RolledBack));
    let was_rolled_out =
        objects.upgrade().is_some_and(|it| it.to.to_string() == version || it.from.to_string() == version);
    // Without a record it would fetch no program, and no other host would understand it.
    let is_left_behind = objects.upgrade().is_none()
        && format::committed() > *own.formats.start()
        && version_numbers(version)[..2] < version_numbers(&own.version)[..2];
    match version_numbers(version) <= version_numbers(&newest.version) && !is_left_behind || was_rolled_out {
        true => Ok(()),
        false => Err(Error::refused(format!(
            "this is ebb {version}, and the installation runs {newest}; start this host with that program, and move \
             all of them with `ebb upgrade`"
        ))),
    }
}

fn check_successor(from: &Release, to: &Release, committed: Format) -> Result<()> {
    let ([major, minor, _], [next_major, next_minor, _]) =
        (version_numbers(&from.version), version_numbers(&to.version));
    let next = (next_major, next_minor);
    let why = if next < (major, minor) || *to.formats.end() < committed {
        format!("{to} is older than {from}, which the installation runs")
    } else if ![(major, minor), (major, minor + 1), (major + 1, 0)].contains(&next) {
        format!("{to} skips a version; go from {from} to the release after it first")
    } else if *to.formats.start() > committed {
        format!(
            "{to} can't write format {committed}, which is the committed one; run `ebb upgrade --finalize` first"
        )
    } else {
        return Ok(());
    };
    Err(Error::refused(why))
}

impl Transaction<'_> {
    pub(in crate::core) fn obey_upgrade(
        &mut self,
        command: UpgradeCommand,
        dry_run: bool,
        asker: Asker,
    ) -> Result<Outcome> {
        // A request that this store has missed may have raised the format.
        self.check_no_request_is_missed()?;
        let upgrade = self.objects().upgrade().cloned().unwrap_or_else(|| self.as_installed());
        let message = match command {
            UpgradeCommand::To { release, clusters, pace } => {
                return self.upgrade_to(upgrade, release, (&clusters, pace), dry_run, asker);
            }
            UpgradeCommand::Finalize => return self.finalize(upgrade, dry_run, asker),
            UpgradeCommand::RollBack if upgrade.from == upgrade.to => {
                "there has been no upgrade to roll back".into()
            }
            UpgradeCommand::RollBack if upgrade.stage.is_final() => {
                format!("the upgrade to {} is finalized, so it can't be rolled back", upgrade.to)
            }
            UpgradeCommand::RollBack => {
                let verb = match upgrade.stage {
                    UpgradeStage::RolledBack => "already back on",
                    _ if dry_run => "would go back to",
                    _ => "going back to",
                };
                let outcome = said(format!("{verb} {}", upgrade.from));
                return self.roll_back(upgrade, None, asker.by).map(|()| outcome);
            }
        };
        Err(Error::refused(message))
    }

    /// For a conversion, which has nothing to roll back to.
    pub(in crate::core) fn finalize_this_release(&mut self, by: &str) {
        let upgrade = Upgrade { stage: UpgradeStage::Finalizing, ..self.as_installed() };
        self.notice(None, "Upgrade", format!("finalizing {}, by {by}", upgrade.to));
        self.put_upgrade(upgrade);
    }

    /// Stands in for the record of an installation that has had no upgrade.
    fn as_installed(&mut self) -> Upgrade {
        let own = self.core.settings.release.clone();
        let committed =
            self.core.settings.features.committed().clamp(*own.formats.start(), *own.formats.end());
        let upgrade = Upgrade::new(self.new_uid(), own.clone(), own.clone(), committed);
        let (controllers, zones, clusters) = (Scope::All, Scope::All, Scope::All);
        let signatures = vec![self.core.settings.root_key.sign_program(&own.hash)];
        Upgrade { stage: UpgradeStage::Upgraded, controllers, zones, clusters, signatures, ..upgrade }
    }

    fn upgrade_to(
        &mut self,
        last: Upgrade,
        to: Release,
        (selection, pace): (&Selection, RolloutPace),
        dry_run: bool,
        asker: Asker,
    ) -> Result<Outcome> {
        let mut names = select(self.objects(), selection)?;
        let running = last.release(!last.stage.is_undone()).clone();
        let is_moved = |name: &String| {
            self.objects().clusters.get(name).is_some_and(|it| last.clusters.contains(&it.id))
        };
        let mut upgrade = match last.stage {
            UpgradeStage::Upgraded if to == last.to && to != last.from => {
                names.retain(|name| !is_moved(name));
                Upgrade { attempt: self.new_uid(), stage: UpgradeStage::Sending, rollout: None, ..last }
            }
            stage if stage.is_at_rest() && to == running => return self.confirm_running(&to),
            UpgradeStage::RolledBack if last.earlier.last() == Some(&to) => {
                let outcome = said(format!("{} back to {to}", if dry_run { "would go" } else { "going" }));
                let previous = Upgrade { attempt: self.new_uid(), ..last.previous() };
                return self.roll_back(previous, None, asker.by).map(|()| outcome);
            }
            stage if stage.is_at_rest() && !stage.is_final() && last.earlier.contains(&to) => {
                return Err(Error::refused(format!(
                    "go back one release at a time: `ebb upgrade --rollback`, and then `--to` each of {}",
                    words::list(last.earlier.iter().rev().map(Release::to_string))
                )));
            }
            UpgradeStage::Upgraded if to == last.from => {
                return Err(Error::refused(format!(
                    "{to} is the program before; `ebb upgrade --rollback` goes back to it"
                )));
            }
            UpgradeStage::Upgraded if self.left_behind(&last).next().is_some() => {
                return Err(self.clusters_left_behind(&last));
            }
            stage if stage.is_at_rest() => {
                check_successor(&running, &to, last.format)?;
                let mut earlier = if last.stage.is_final() { Vec::new() } else { last.earlier };
                earlier.extend(
                    Some(last.from).filter(|it| last.stage == UpgradeStage::Upgraded && *it != running),
                );
                let sign = |it: &Release| self.core.settings.root_key.sign_program(&it.hash);
                let old =
                    earlier.iter().chain([&running]).map(sign).filter(|it| last.signatures.contains(it));
                let signatures = old.chain([sign(&to)]).collect();
                Upgrade { signatures, earlier, ..Upgrade::new(self.new_uid(), running, to, last.format) }
            }
            stage => {
                let is_listed = |name: &String| {
                    self.objects().step_of(name).is_some_and(|it| it.1.change == StepChange::Upgrade)
                };
                if stage.is_advancing()
                    && to == last.to
                    && names.iter().all(|it| is_moved(it) || is_listed(it))
                {
                    self.put_upgrade(last);
                    return Ok(said(format!("already upgrading to {to}")));
                }
                return Err(under_way(&last));
            }
        };
        let what = format!("from {} to {}", upgrade.from, upgrade.to);
        self.notice(None, "Upgrade", format!("{what}, by {}", asker.by));
        self.put_upgrade(upgrade.clone());
        let changes = names.into_iter().map(|name| (name, StepChange::Upgrade)).collect();
        let mut outcome = self.admit_steps(format!("upgrade to {}", upgrade.to), changes, pace, asker)?;
        upgrade.rollout = outcome.rollout.as_ref().map(|rollout| rollout.summary.name.clone());
        self.put_upgrade(upgrade);
        outcome.messages.push(match dry_run {
            true => format!("would upgrade {what}"),
            false => format!("upgrading {what}; `ebb wait --all` follows it"),
        });
        outcome.warnings.extend(self.absent_hosts());
        Ok(outcome)
    }

    /// The orchestrator may have been started with the new program by hand, and then nobody has the old one to send.
    fn confirm_running(&self, release: &Release) -> Result<Outcome> {
        let mut hosts =
            self.objects().hosts.values().filter(|host| host.ready && self.objects().upgrade().is_none());
        match hosts
            .find_map(|host| Some((host, host.version.as_ref().filter(|it| **it != release.to_string())?)))
        {
            Some((host, version)) => Err(Error::refused(format!(
                "the orchestrator runs {release} already, but {} runs {version}; start the orchestrator with that \
                 program first",
                host.metadata.name
            ))),
            None => Ok(said(format!("the installation runs {release} already"))),
        }
    }

    /// A rollout's step.
    pub(in crate::core) fn upgrade_cluster(&mut self, name: &str) -> Result<Preview> {
        let generation = lookup::running_cluster(self.objects(), name)?.metadata.generation;
        let upgrade = self.objects().upgrade().filter(|upgrade| upgrade.stage.is_advancing());
        let Upgrade { from, to, .. } = upgrade.ok_or(Error::refused("no upgrade is under way"))?;
        let changes = vec![format!("version: {from} -> {to}")];
        let restarts = self.objects().pods_of(name).count() as u32;
        self.move_cluster(name, true);
        Ok(Preview {
            name: name.into(),
            generation,
            effect: Effect::Changed,
            changes,
            restarts,
            ..Preview::default()
        })
    }

    /// A person's rollback also clears the `failure` of one that came by itself.
    pub(in crate::core) fn roll_back(
        &mut self,
        mut upgrade: Upgrade,
        failure: Option<String>,
        by: &str,
    ) -> Result<()> {
        if !upgrade.stage.is_undone() {
            upgrade.stage = UpgradeStage::RollingBack;
            let why = failure.as_ref().map_or(format!(", by {by}"), |why| format!(": {why}"));
            self.warn(
                None,
                "UpgradeRolledBack",
                format!("going back from {} to {}{why}", upgrade.to, upgrade.from),
            );
        }
        let rollout = upgrade.rollout.as_ref().and_then(|name| self.objects().rollouts.get(name)).cloned();
        self.put_upgrade(Upgrade { failure, ..upgrade });
        let observed = Observations::new();
        let asker = Asker::new(by, &observed);
        rollout.filter(|it| it.is_open()).map_or(Ok(()), |it| self.cancel_rollout(it, asker).map(drop))
    }

    fn finalize(&mut self, mut upgrade: Upgrade, dry_run: bool, asker: Asker) -> Result<Outcome> {
        match upgrade.stage {
            UpgradeStage::Finalizing | UpgradeStage::Finalized => {}
            UpgradeStage::Upgraded
                if upgrade.from == upgrade.to && *upgrade.to.formats.end() == upgrade.format =>
            {
                return Err(Error::refused("there has been no upgrade to finalize"));
            }
            UpgradeStage::Upgraded => {
                self.check_all_have_moved(&upgrade, asker.observed)?;
                (upgrade.stage, upgrade.clusters) = (UpgradeStage::Finalizing, Scope::All);
                self.notice(None, "Upgrade", format!("finalizing {}, by {}", upgrade.to, asker.by));
            }
            // It went back to a release that had never been finalized itself.
            UpgradeStage::RolledBack
                if *upgrade.from.formats.end() > upgrade.format || !upgrade.earlier.is_empty() =>
            {
                return self.finalize(upgrade.previous(), dry_run, asker);
            }
            UpgradeStage::RolledBack => {
                return Err(Error::refused(format!("the upgrade to {} was rolled back", upgrade.to)));
            }
            _ => return Err(under_way(&upgrade)),
        }
        let verb = if dry_run { "would finalize" } else { "finalized" };
        let outcome = said(format!("{verb} {}, with no way back", upgrade.to));
        self.put_upgrade(upgrade);
        Ok(Outcome { warnings: Vec::from_iter(self.absent_hosts()), ..outcome })
    }

    /// The new formats would cut off whatever still runs the earlier program.
    fn check_all_have_moved(&self, upgrade: &Upgrade, observed: &Observations) -> Result<()> {
        let objects = self.objects();
        if self.left_behind(upgrade).next().is_some() {
            return Err(self.clusters_left_behind(upgrade));
        }
        // Daemons report only on a stored record. Without one, the rise itself waits for them.
        if let Some(why) = self.laggard(upgrade, objects.upgrade().is_some()) {
            return Err(Error::refused(format!("not everything runs {} yet: {why}", upgrade.to)));
        }
        for (member, Volume { cluster, host, member: id, .. }) in &objects.volumes {
            let is_attended = objects.hosts.get(host).is_some_and(|it| it.ready);
            if objects.pods.get(member).map_or(is_attended, |pod| !pod.status.runs_another_than(&upgrade.to))
            {
                continue;
            }
            let why = match observed.get(cluster) {
                Some(seen) if seen.members.iter().any(|it| it.spec.id == *id && it.up) => {
                    format!("{member} still serves")
                }
                None if lookup::running_cluster(objects, cluster).is_ok() => {
                    format!("{cluster} doesn't answer, so {member} may be running")
                }
                _ => continue,
            };
            return Err(Error::refused(format!("{why} with the earlier program; start the agent of {host}")));
        }
        Ok(())
    }

    fn left_behind(&self, upgrade: &Upgrade) -> impl Iterator<Item = &str> {
        let running = self.objects().clusters.values().filter(|it| !it.requests.deleted);
        running.filter(|it| !upgrade.clusters.contains(&it.id)).map(|it| it.name())
    }

    fn clusters_left_behind(&self, upgrade: &Upgrade) -> Error {
        Error::refused(format!(
            "the upgrade to {} has left out {}; give `ebb upgrade --to` that file again, or roll it back",
            upgrade.to,
            words::list(self.left_behind(upgrade))
        ))
    }

    fn absent_hosts(&self) -> Option<String> {
        let absent = self.objects().hosts.iter().filter(|(_, host)| !host.ready && !host.forgotten);
        let names = Some(words::list(absent.map(|(name, _)| name))).filter(|names| !names.is_empty())?;
        Some(format!("hosts that are away catch up when they return: {names}"))
    }
}

fn under_way(upgrade: &Upgrade) -> Error {
    let what = if upgrade.stage.is_undone() { "the rollback from" } else { "the upgrade to" };
    Error::refused(format!("{what} {} is under way; `ebb wait --all` follows it", upgrade.to))
}
