//! After `ebb recover` has given up tokens of `ONCE`, members refuse unknown ones for a window. Those of release 0.4.0
//! don't, so no cluster goes back to it meanwhile.

use ebb_api::Upgrade;
use ebb_protocol::{ClusterId, format::Format};
use jiff::Timestamp;

use crate::core::Transaction;

/// Releases that know this format refuse them.
const REFUSED_SINCE: Format = 2;

impl Transaction<'_> {
    pub(in crate::core) fn note_lost_tokens(&mut self, name: &str) {
        if let Some(mut upgrade) = self.objects().upgrade().filter(|it| !it.stage.is_final()).cloned() {
            upgrade.tokens_lost_at.insert(name.into(), self.now.wall);
            self.put_upgrade(upgrade);
        }
    }

    /// `None` if no lost tokens keep the cluster from going back.
    pub(super) fn stays_for_tokens(&self, upgrade: &Upgrade, id: ClusterId) -> Option<String> {
        let cluster = self.cluster_by_id(id).filter(|_| upgrade.clusters.contains(&id))?;
        let lost_at = upgrade.tokens_lost_at.get(cluster.name())?;
        let until = lost_at.checked_add(cluster.spec.once_window().0).unwrap_or(Timestamp::MAX);
        (*upgrade.from.formats.end() < REFUSED_SINCE && self.now.wall < until).then(|| format!(
                "{} can't go back before {until:.0}: a recovery gave up tokens of ONCE, and {} would run their \
                 repeats. Wait, or shorten its onceWindow",
            cluster.name(), upgrade.from
        ))
    }
}
