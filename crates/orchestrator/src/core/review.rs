//! What follows from the measurements that the orchestrator takes every few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Cluster, Measured, Objects, Result};
use ebb_plan::Steering;

use super::{Observations, Transaction};

/// The clusters whose fresh observations [`ebb_api::Request::Review`] needs.
pub fn clusters_to_review(objects: &Objects) -> BTreeSet<String> {
    objects.clusters.values().filter(|it| is_steered(it)).map(|it| it.name().to_owned()).collect()
}

fn is_steered(cluster: &Cluster) -> bool {
    let has_objective = cluster.requests.origin.is_some() && cluster.limits().max_p99.is_some();
    !cluster.requests.deleted && (has_objective || cluster.state.throttle.is_some())
}

impl Transaction<'_> {
    pub(super) fn review(
        &mut self,
        measured: BTreeMap<String, Measured>,
        observed: &Observations,
    ) -> Result<()> {
        self.check_ready_for_requests()?;
        for (name, measured) in measured {
            self.steer_drain(&name, &measured, observed);
        }
        Ok(())
    }

    fn steer_drain(&mut self, name: &str, measured: &Measured, observed: &Observations) -> Option<()> {
        self.objects().clusters.get(name).filter(|it| is_steered(it))?;
        let (mut snapshot, p99) =
            (self.objects().snapshot(name)?, measured.p99_micros.map(Duration::from_micros));
        let Steering { throttle, event } =
            ebb_plan::steer(&snapshot, observed.get(name)?, p99, self.now.wall)?;
        snapshot.cluster.state.throttle = throttle;
        self.put_cluster(snapshot.cluster);
        event.map(|(warning, reason, message)| self.event(Some(name), warning, reason, message))
    }
}
