//! `ebb rebalance`. Clients are spread only once the members have moved, since a new host has no gateway before.

use ebb_api::{Cluster, Effect, Preview, Result, Selection};

use super::{Transaction, specs::Asker};
use crate::lookup;

impl Transaction<'_> {
    pub(super) fn rebalance(&mut self, name: &str, asker: Asker) -> Result<Preview> {
        let (snapshot, observed) = self.view(lookup::running_cluster(self.objects(), name)?.clone(), asker);
        let admission = ebb_plan::rebalance(&snapshot, observed, self.now.wall)?;
        let mut cluster = snapshot.cluster;
        if admission.replace == cluster.requests.replace {
            self.spread_clients(&Selection::Named(vec![name.into()]), false)?;
            let generation = cluster.metadata.generation;
            return Ok(Preview {
                name: name.into(),
                generation,
                effect: Effect::Unchanged,
                ..admission.preview
            });
        }
        cluster.requests.replace = admission.replace;
        cluster.requests.spreads_after = Some(cluster.requests.latest.number + 1);
        Ok(self.begin_move(cluster, (admission.preview, admission.claims), "rebalance", asker))
    }

    /// Spreads the clients if the operation that has just ended had a rebalance in it.
    pub(super) fn finish_rebalance(&mut self, cluster: &mut Cluster) -> Result<()> {
        if cluster.requests.spreads_after.take().is_some() {
            self.spread_clients(&Selection::Named(vec![cluster.name().into()]), false)?;
        }
        Ok(())
    }
}
