//! Records `ebb backup create` and `ebb restore`, which the operator carries out.

use std::collections::BTreeSet;

use ebb_api::{
    BackupOutcome, BackupRequest, Cluster, Error, Manifest, Outcome, RecordKey, RequestRecord, Restore,
    Result, SavedUsers, Secret, Subject,
};
use ebb_protocol::backup::Location;
use ebb_protocol::{COPIES, ClusterId};
use rand::Rng;

use super::commands::{judged, said};
use super::{Transaction, specs::Asker};
use crate::lookup;

/// How quickly a restore's rows go into a member, and into all those of one machine, if the bucket keeps up.
/// `journal/restore-through-the-log.md` has the measurements.
const RESTORED_BY_A_MEMBER: f64 = 70e6;
const RESTORED_BY_A_MACHINE: f64 = 700e6;
const SECONDS_TO_CREATE: f64 = 2.0;

impl Transaction<'_> {
    pub(super) fn back_up(
        &mut self,
        name: &str,
        to: Option<String>,
        takes_over: bool,
        by: &str,
    ) -> Result<Outcome> {
        let mut cluster = lookup::whole_cluster(self.objects(), name)?.clone();
        let to = to.or_else(|| Some(cluster.spec.backup.clone()?.to));
        let to = to.ok_or_else(|| {
            Error::refused(format!("the spec of {name} has no backup; say where with --to"))
        })?;
        Location::parse(&to).map_err(Error::invalid)?;
        let message = format!("back {name} up to {to}{}", if takes_over { ", taking it over" } else { "" });
        self.notice(Some(name), "Requested", format!("{message}, by {by}"));
        // An archive remembers it, and may outlive this store.
        let number = self.core.random.random_range(1..1 << 53);
        cluster.requests.backup = Some(BackupRequest { number, to, outcome: None, takes_over });
        self.put_cluster(cluster);
        Ok(Outcome { backup: Some(number), ..said(message) })
    }

    pub(super) fn disown_backups(&mut self, name: &str) -> Result<Outcome> {
        self.disown(lookup::cluster(self.objects(), name)?.clone());
        Ok(said(format!("{name} leaves its original's backups alone")))
    }

    /// The cluster of a record that is about to be adopted, if the record is from before it was known to be a copy.
    pub(super) fn copy_among(&self, record: &RequestRecord) -> Option<ClusterId> {
        let Subject::Cluster(record) = &record.subject else { return None };
        let (theirs, known) = (&record.requests.backup_places, self.cluster_by_id(record.id));
        let is_unaware = !theirs.is_copy && known.is_some_and(|it| it.requests.backup_places.is_copy);
        is_unaware.then_some(record.id)
    }

    pub(super) fn disown(&mut self, mut cluster: Cluster) {
        cluster.requests.backup_places.disown(cluster.spec.backup.as_ref());
        if let Some(request) = &mut cluster.requests.backup {
            request
                .outcome
                .get_or_insert(BackupOutcome::Failed("it was asked of this copy's original".into()));
        }
        self.put_cluster(cluster);
    }

    /// An old store has an old `keep`, and one that isn't saved may yet be lost.
    pub(super) fn check_may_prune(&self, cluster: &Cluster) -> Result<()> {
        if cluster.requests.adopted {
            return Err(Error::conflict(format!("the spec of {} may be an old one", cluster.name())));
        }
        self.check_no_request_is_missed()?;
        self.check_is_saved(&RecordKey::Cluster(cluster.id))
    }

    /// A store that is old or was lost lacks a cluster too, and an unsaved destruction may be undone.
    pub(super) fn check_is_destroyed(&self, id: ClusterId) -> Result<()> {
        if self.cluster_by_id(id).is_some() {
            return Err(Error::refused("the cluster exists"));
        }
        if !self.has_grave(id) {
            return Err(Error::conflict("the cluster isn't known to be destroyed"));
        }
        self.check_is_saved(&RecordKey::Cluster(id))
    }

    /// `None` for a copy, whose users may be older than those in its original's backups.
    pub(super) fn users_for_restores(&self, cluster: &Cluster) -> Option<SavedUsers> {
        let secret = self.objects().secrets.get(cluster.name());
        secret.filter(|_| !cluster.requests.backup_places.is_copy).map(Secret::saved_users)
    }

    /// A backup learns of a change of users late, or never. So the cluster that was backed up has the last word.
    fn still_valid(&self, mut saved: SavedUsers, original: ClusterId) -> Result<SavedUsers> {
        if saved.is_empty() {
            return Ok(saved);
        }
        self.check_no_request_is_missed()?;
        let latest =
            match (self.cluster_by_id(original), self.objects().subject(&RecordKey::Cluster(original))) {
                // Either may be the later, so a user stays only if both have the password.
                (Some(copy), _) if copy.requests.backup_places.is_copy => {
                    let own = self.objects().secrets[copy.name()].saved_users();
                    saved.retain(|name, user| own.get(name) == Some(user));
                    None
                }
                (Some(cluster), _) => self.users_for_restores(cluster),
                (None, Some(Subject::Grave(grave))) => grave.users.clone(),
                (None, _) => None,
            };
        let Some(mut latest) = latest else { return Ok(saved) };
        latest.retain(|name, _| saved.contains_key(name));
        Ok(latest)
    }

    pub(super) fn restore(
        &mut self,
        mut manifest: Manifest,
        restore: Restore,
        users: SavedUsers,
        asker: Asker,
    ) -> Result<Outcome> {
        let name = manifest.metadata.name.clone();
        if self.objects().clusters.contains_key(&name) {
            return Err(Error::refused(format!(
                "{name} exists, and a restore never overwrites a cluster; choose a new name"
            )));
        }
        Location::parse(&restore.from).map_err(Error::invalid)?;
        let users = self.still_valid(users, restore.cluster)?;
        // Labels decide who may read a cluster, and older backups lack them.
        let original = self.objects().clusters.values().find(|it| it.id == restore.cluster);
        manifest.metadata.labels.extend(original.into_iter().flat_map(|it| it.metadata.labels.clone()));
        let mut preview = self.apply_with(manifest, Some(restore.clone()), None, asker)?;
        let mut cluster = self.objects().clusters[&name].clone();
        preview.changes.push(format!("data: {} as of {}", restore.from, restore.at));
        let hosts = preview.joining.iter().filter_map(|it| self.objects().hosts.get(&it.host));
        let machines = BTreeSet::from_iter(hosts.map(|host| host.ip)).len().max(1) as f64;
        let rate =
            (RESTORED_BY_A_MEMBER * f64::from(cluster.spec.members)).min(RESTORED_BY_A_MACHINE * machines);
        preview.bytes_to_move = restore.bytes.saturating_mul(COPIES as u64);
        preview.eta_seconds = Some(SECONDS_TO_CREATE + preview.bytes_to_move as f64 / rate);
        if !users.is_empty() {
            preview.changes.push(format!("users: {}", ebb_api::words::list(users.keys())));
            self.restore_users(&name, users)?;
        }
        cluster.requests.latest.what = format!("restore from {} as of {}", restore.from, restore.at);
        self.put_cluster(cluster);
        self.move_restores();
        Ok(judged(vec![preview]))
    }
}
