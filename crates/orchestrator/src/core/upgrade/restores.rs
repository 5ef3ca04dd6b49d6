//! Members of release 0.4.0 restore old values from a backup that was taken after a split, and check no digest. So no
//! restore is left to them.

use ebb_api::{Error, Result, Upgrade, version_numbers};
use ebb_protocol::{ClusterId, format::Format};

use crate::core::Transaction;

/// Releases that know this format read every backup rightly.
const SOUND_SINCE: Format = 2;
const FIRST_SOUND_VERSION: [u32; 3] = [0, 5, 0];

fn may_misread(upgrade: &Upgrade) -> bool {
    *upgrade.from.formats.end() < SOUND_SINCE
}

impl Transaction<'_> {
    /// Has a new cluster start on the new release, even if others have yet to move.
    pub(in crate::core) fn choose_release_for_restore(&mut self, id: ClusterId) -> Result<()> {
        // A host may not have followed an upgrade, or there may be no record of one.
        let is_old = |version: &String| version_numbers(version) < FIRST_SOUND_VERSION;
        let mut hosts = self.objects().hosts.iter();
        if let Some((name, _)) =
            hosts.find(|(_, it)| !it.forgotten && it.version.as_ref().is_some_and(is_old))
        {
            return Err(Error::refused(format!(
                "{name} runs a release that can restore old values; upgrade it first, or run `ebb forget {name}` if it is gone"
            )));
        }
        let Some(mut upgrade) = self.objects().upgrade().filter(|it| may_misread(it)).cloned() else {
            return Ok(());
        };
        if !upgrade.has_moved_every_zone() {
            return Err(Error::refused(format!(
                "{} can restore old values, so a restore needs every machine upgraded to {}; `ebb wait --all` follows \
                 what is under way",
                upgrade.from, upgrade.to
            )));
        }
        if !upgrade.clusters.contains(&id) {
            upgrade.clusters.insert(id);
            self.put_upgrade(upgrade);
        }
        Ok(())
    }

    /// `None` if no restore keeps the cluster from going back.
    pub(super) fn stays_for_restore(&self, upgrade: &Upgrade, id: ClusterId) -> Option<String> {
        let cluster =
            self.cluster_by_id(id).filter(|_| may_misread(upgrade) && upgrade.clusters.contains(&id))?;
        cluster.requests.restore.is_some().then(|| {
            format!(
                "{} can't go back while it is being restored, since {} can restore old values. Wait, or destroy it",
                cluster.name(),
                upgrade.from
            )
        })
    }
}
