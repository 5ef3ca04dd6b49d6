//! Records `ebb backup create` and `ebb restore`, which the operator carries out.

use ebb_api::{BackupRequest, Error, Manifest, Outcome, Restore, Result};
use ebb_protocol::backup::Location;
use rand::Rng;

use super::commands::{judged, said};
use super::{Transaction, specs::Asker};
use crate::lookup;

impl Transaction<'_> {
    pub(super) fn back_up(&mut self, name: &str, to: Option<String>, by: &str) -> Result<Outcome> {
        let mut cluster = lookup::whole_cluster(self.objects(), name)?.clone();
        let to = to.or_else(|| Some(cluster.spec.backup.clone()?.to));
        let to = to.ok_or_else(|| {
            Error::refused(format!("the spec of {name} has no backup; say where with --to"))
        })?;
        Location::parse(&to).map_err(Error::invalid)?;
        let message = format!("back {name} up to {to}");
        self.notice(Some(name), "Requested", format!("{message}, by {by}"));
        // An archive remembers it, and may outlive this store.
        let number = self.core.random.random_range(1..1 << 53);
        cluster.requests.backup = Some(BackupRequest { number, to, outcome: None });
        self.put_cluster(cluster);
        Ok(said(message))
    }

    pub(super) fn restore(&mut self, manifest: Manifest, restore: Restore, asker: Asker) -> Result<Outcome> {
        let name = manifest.metadata.name.clone();
        if self.objects().clusters.contains_key(&name) {
            return Err(Error::refused(format!(
                "{name} exists, and a restore never overwrites a cluster; choose a new name"
            )));
        }
        Location::parse(&restore.from).map_err(Error::invalid)?;
        let mut preview = self.apply(manifest, None, asker)?;
        let mut cluster = self.objects().clusters[&name].clone();
        preview.changes.push(format!("data: {} as of {}", restore.from, restore.at));
        cluster.requests.latest.what = format!("restore from {} as of {}", restore.from, restore.at);
        cluster.requests.restore = Some(restore);
        self.put_cluster(cluster);
        Ok(judged(vec![preview]))
    }
}
