//! `ebb up --convert`: takes over an installation that an earlier release left stopped.
//!
//! Releases before 0.5.0 signed no record, and a store that is lost or old needs what their keepers hold. So this is the
//! one place that reads an unsigned record. No host is let in until most keepers have shown theirs, and a person has
//! confirmed all that the store lacks. One transaction then signs those, and records an upgrade to this release that is
//! being finalized. That goes on as any finalize does: the keepers save it, every machine follows, and the format rises.
//!
//! Nothing is stored before that transaction, so an interrupted conversion reads the hosts again.

mod differences;
mod strangers;

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{
    Conversion, Error, Join, Outcome, RecordKey, RequestRecord, Restore, Result, StepChange, Subject,
    UpgradeStage, words,
};
use ebb_protocol::{COPIES, Time};

use self::differences::Differences;
pub use self::strangers::ADDS_NO_HOST;
pub(super) use self::strangers::Strangers;
use super::provenance::records_in;
use super::specs::Asker;
use super::{Core, Observations, Transaction};

const BY: &str = "the conversion";
/// Confirms that no sound copy of the root key is left.
const LOST_KEY: &str = "lost-key";

#[derive(Default)]
pub(super) enum Converting {
    #[default]
    No,
    /// The latest join of each host, and when the last host first came.
    Reading(BTreeMap<String, Join>, Time),
    /// The store has all that counts, and the keepers may have yet to save it.
    Signed,
}

impl Core {
    /// Takes the home's word that a conversion has begun, and has yet to end.
    pub fn converting(mut self, is_converting: bool) -> Core {
        let own = &self.settings.release;
        self.converting = match self.objects.upgrade() {
            _ if !is_converting => Converting::No,
            Some(upgrade) if upgrade.has_reached(own) => Converting::Signed,
            _ => {
                // Every machine would follow it to an earlier release.
                self.objects.records.remove(&RecordKey::Upgrade);
                Converting::Reading(BTreeMap::new(), self.listening_since)
            }
        };
        self
    }
}

impl Transaction<'_> {
    pub(super) fn check_is_converted(&self) -> Result<()> {
        match self.core.converting {
            Converting::Reading(..) => {
                Err(Error::conflict("the installation waits for `ebb up --convert` on a control machine"))
            }
            _ => Ok(()),
        }
    }

    /// Keeps what a host shows, and turns it away, while hosts are being read.
    pub(super) fn hold_for_conversion(&mut self, join: &Join) -> Result<()> {
        if let Converting::Reading(joins, last_came) = &mut self.core.converting
            && joins.insert(join.host.clone(), join.clone()).is_none()
        {
            *last_came = self.now.monotonic;
        }
        self.check_is_converted()
    }

    /// Whether it is of an upgrade that the conversion replaces.
    pub(super) fn is_left_behind(&self, record: &RequestRecord) -> bool {
        !matches!(self.core.converting, Converting::No)
            && matches!(&record.subject, Subject::Upgrade(it) if !it.has_reached(&self.core.settings.release))
    }

    /// Whether the conversion has dealt with it. A keeper that has only such records has been read.
    pub(super) fn is_converted(&self, record: &RequestRecord) -> bool {
        let is_dealt_with = record.serial <= self.objects().serial(&record.subject.key())
            || matches!(record.subject, Subject::Grave(_) | Subject::Upgrade(_));
        matches!(self.core.converting, Converting::Signed) && is_dealt_with
    }

    pub(super) fn convert(&mut self, asked: &Conversion) -> Result<Outcome> {
        let has_arrived = |this: &Self| {
            this.objects().upgrade().is_some_and(|it| it.has_reached(&this.core.settings.release))
        };
        let Converting::Reading(joins, last_came) = &self.core.converting else {
            let advice = "the leading controller isn't converting; run `ebb down` on every control machine, and \
                          then `ebb up --convert` on each";
            return has_arrived(self).then(Outcome::default).ok_or_else(|| Error::refused(advice));
        };
        let joins = Vec::from_iter(joins.values().filter(|it| !asked.without.contains(&it.host)));
        let is_quiet = self.is_long_ago(Some(last_came));
        self.check_hosts_are_read(&joins, asked, is_quiet)?;
        self.check_root_key(&joins, asked)?;

        let signed = joins.iter().flat_map(|it| records_in(it)).filter(|it| it.signed.is_some());
        let mut signed = Vec::from_iter(signed.filter_map(|it| it.verified(&self.core.settings.root_key)));
        // Most keepers saved signed records before the format rose, so any unsigned one is stale or forged.
        let are_all_signed =
            signed.iter().filter_map(RequestRecord::upgrade).any(|it| it.stage == UpgradeStage::Finalized);
        signed.retain(|it| !self.is_left_behind(it));
        let differences = Differences::find(self, if are_all_signed { &[] } else { &joins }, &signed);
        let (strangers, read) = (self.core.strangers.among(&joins), joins.iter().map(|it| it.host.as_str()));
        let read = Vec::from_iter(read).join(", ");
        let code_of = |hosts: &_| differences.code(hosts, &self.core.settings.root_key);
        let is_confirmed = |hosts: &_| code_of(hosts).is_none_or(|code| asked.confirmed.contains(&code));
        let Some(confirmed) = self.core.strangers.confirmed(&strangers, is_confirmed) else {
            let code = code_of(&self.core.strangers.places(&strangers)).unwrap_or_default();
            let lines = [differences.lines, self.core.strangers.list(&strangers)].concat();
            return Err(Error::refused(format!(
                "hosts hold requests that the store lacks, so it was lost or is old. They are unsigned, so a host \
                 may have forged them:\n{}\nThese hosts were read: {read}. If each line is as you expect, repeat the \
                 command with `--confirm {code}`. To leave out what some hosts say, add `--without HOST,...`",
                lines.join("\n"),
            )));
        };

        let Differences { records, mut warnings, .. } = differences;
        let records = [signed, records].concat();
        let users = self.users_in_circulation(&records);
        self.adopt_records(&Join { records, ..Join::new("the keepers", "") });
        self.outrank_lost_users(users);
        warnings.extend(self.list_strangers(&strangers, &confirmed));
        if !has_arrived(self) {
            self.cancel_upgrades()?;
            warnings.extend(self.fail_restores());
            self.finalize_this_release(BY);
        }
        warnings.iter().for_each(|warning| self.warn(None, "Converted", warning.clone()));
        self.core.converting = Converting::Signed;
        Ok(Outcome { warnings, ..Outcome::default() })
    }

    /// Most keepers have every request that was acknowledged. The other hosts get a moment too, since the more have
    /// spoken, the more a forgery stands out.
    fn check_hosts_are_read(&self, joins: &[&Join], asked: &Conversion, is_quiet: bool) -> Result<()> {
        let (hosts, join_of) = (&self.objects().hosts, |name: &str| joins.iter().find(|it| it.host == name));
        let is_awaited = |name: &str| {
            join_of(name).is_none()
                && !asked.without.contains(name)
                && !hosts.get(name).is_some_and(|it| it.forgotten)
        };
        let lists = joins.iter().flat_map(|it| &it.records).chain(self.objects().records.values());
        let lists = lists.filter_map(|record| match &record.subject {
            Subject::Keepers(keepers) => Some((record.serial, keepers)),
            _ => None,
        });
        let keepers = lists.max_by_key(|(serial, _)| *serial).map(|(_, keepers)| keepers);
        let known = keepers.into_iter().flat_map(|it| it.hosts().map(|(name, _)| name));
        let known = known.chain(hosts.keys().chain(&asked.started).map(String::as_str));
        let awaited = BTreeSet::from_iter(known.filter(|name| is_awaited(name)));

        let has_shown_its_copy =
            |name: &str| join_of(name).is_some_and(|it| !it.records_may_be_old && !it.records.is_empty());
        let are_enough = match keepers {
            Some(it) => {
                it.is_read_quorum(has_shown_its_copy) || !it.hosts().any(|(name, _)| is_awaited(name))
            }
            // Releases before 0.4.0 saved a request on any hosts of so many zones.
            None => {
                let zones =
                    BTreeSet::from_iter(awaited.iter().flat_map(|it| hosts.get(*it)).map(|it| &it.zone));
                zones.len() < COPIES
            }
        };
        let is_blind = hosts.is_empty() && self.core.replaces_lost_store;
        if is_blind && (joins.is_empty() || !is_quiet) && awaited.is_empty() {
            return Err(Error::conflict("the store was lost, so it waits for hosts to show what they keep"));
        }
        if awaited.is_empty() || are_enough && is_quiet && !asked.started.iter().any(|it| is_awaited(it)) {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "hosts have yet to show what they keep: {}. Start their agents, or name any that are gone for good \
             with `--without`",
            words::list(awaited)
        )))
    }

    /// The key bundle of 0.4.0 has no checksum. With a damaged key, no sound copy would accept what is signed now.
    fn check_root_key(&self, joins: &[&Join], asked: &Conversion) -> Result<()> {
        let records =
            joins.iter().flat_map(|it| records_in(it)).chain(self.objects().records.values().cloned());
        let secrets = Vec::from_iter(records.filter_map(|record| match record.subject {
            Subject::Cluster(it) if !it.secret.encrypted_password.is_empty() => Some(it.secret),
            _ => None,
        }));
        let opens_one = secrets.iter().any(|it| it.default_password(&self.core.settings.root_key).is_some());
        if secrets.is_empty() || opens_one || asked.confirmed.iter().any(|it| it == LOST_KEY) {
            return Ok(());
        }
        Err(Error::refused(format!(
            "the key in this home's `recovery` file opens no cluster's password, so the file is damaged. Run `ebb \
             down`, put your copy of it there, and repeat the command. If there is no copy, repeat it with \
             `--confirm {LOST_KEY}`, and then rotate each cluster's user `default`"
        )))
    }

    fn cancel_upgrades(&mut self) -> Result<()> {
        let observed = Observations::new();
        let asker = Asker::new(BY, &observed);
        let open = self.objects().rollouts.values().filter(|it| it.is_open());
        let upgrades = open.filter(|it| it.steps.iter().any(|step| step.change == StepChange::Upgrade));
        Vec::from_iter(upgrades.cloned())
            .into_iter()
            .try_for_each(|it| self.cancel_rollout(it, asker).map(drop))
    }

    /// Members of 0.4.0 may have loaded old values. Only a restore in a later format has a hold.
    fn fail_restores(&mut self) -> Vec<String> {
        let mut warnings = Vec::new();
        for mut cluster in Vec::from_iter(self.objects().clusters.values().cloned()) {
            if let Some(restore) = cluster.requests.restore.as_mut().filter(|it| it.hold.is_none()) {
                restore.fail();
                warnings.push(Restore::why_it_failed(cluster.name()));
                self.put_cluster(cluster);
            }
        }
        warnings
    }
}
