//! Records `ebb backup create` and `ebb restore`, which the operator carries out.

use ebb_api::{BackupOutcome, BackupRequest, Cluster, Error, Manifest, Outcome, RecordKey, Restore, Result};
use ebb_protocol::backup::Location;
use rand::Rng;

use super::commands::{judged, said};
use super::{Transaction, specs::Asker};
use crate::lookup;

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
        Ok(said(message))
    }

    pub(super) fn disown_backups(&mut self, name: &str) -> Result<Outcome> {
        let mut cluster = lookup::cluster(self.objects(), name)?.clone();
        cluster.requests.backup_places.disown(cluster.spec.backup.as_ref());
        if let Some(request) = &mut cluster.requests.backup {
            request
                .outcome
                .get_or_insert(BackupOutcome::Failed("it was asked of this copy's original".into()));
        }
        self.put_cluster(cluster);
        Ok(said(format!("{name} leaves its original's backups alone")))
    }

    /// An old store has an old `keep`, and one that isn't saved may yet be lost.
    pub(super) fn check_may_prune(&self, cluster: &Cluster) -> Result<()> {
        if cluster.requests.adopted {
            return Err(Error::conflict(format!("the spec of {} may be an old one", cluster.name())));
        }
        self.check_no_request_is_missed()?;
        self.check_is_saved(&RecordKey::Cluster(cluster.id))
    }

    pub(super) fn restore(
        &mut self,
        mut manifest: Manifest,
        restore: Restore,
        asker: Asker,
    ) -> Result<Outcome> {
        let name = manifest.metadata.name.clone();
        if self.objects().clusters.contains_key(&name) {
            return Err(Error::refused(format!(
                "{name} exists, and a restore never overwrites a cluster; choose a new name"
            )));
        }
        Location::parse(&restore.from).map_err(Error::invalid)?;
        // Labels decide who may read a cluster, and older backups lack them.
        let original = self.objects().clusters.values().find(|it| it.id == restore.cluster);
        manifest.metadata.labels.extend(original.into_iter().flat_map(|it| it.metadata.labels.clone()));
        let mut preview = self.apply(manifest, None, asker)?;
        let mut cluster = self.objects().clusters[&name].clone();
        preview.changes.push(format!("data: {} as of {}", restore.from, restore.at));
        cluster.requests.latest.what = format!("restore from {} as of {}", restore.from, restore.at);
        cluster.requests.restore = Some(restore);
        self.put_cluster(cluster);
        Ok(judged(vec![preview]))
    }
}
