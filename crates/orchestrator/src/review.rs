//! Shows the core what has been measured of each cluster, again and again, and says what size that calls for.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::{Advice, Error, Measured, Request, Result, Selection};
use tokio::time::{Instant, sleep};

use crate::service::Service;

/// Two reports of each gateway, so that most of what a review sees came after the one before it.
const INTERVAL: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(2);

impl Service {
    pub async fn review_clusters(&self) -> ! {
        loop {
            sleep(INTERVAL).await;
            let names = BTreeSet::from_iter(self.feed.read().objects.clusters.keys().cloned());
            let observed = self.observe_all(names.clone(), Instant::now() + PATIENCE).await;
            let measure = |name: String| {
                let is_reachable = !self.collector.gateways(&name).is_empty();
                (name.clone(), Measured { p99_micros: self.history.take_p99_micros(&name), is_reachable })
            };
            // It is refused while hosts rejoin after a restart.
            let _ =
                self.writer.submit(Request::Review(names.into_iter().map(measure).collect()), observed).await;
        }
    }

    pub async fn plan(&self, clusters: &Selection) -> Result<Vec<Advice>> {
        let names = crate::select(&self.feed.read().objects, clusters)?;
        let observed = self.observe_all(names.iter().cloned().collect(), Instant::now() + PATIENCE).await;
        // A search tries many sizes, which must hold up no transaction.
        let (objects, now) = (self.feed.read().objects.clone(), self.feed.now());
        let advise = move || {
            let snapshots = names.iter().filter_map(|name| objects.snapshot(name));
            Vec::from_iter(
                snapshots.map(|it| ebb_plan::advise(&objects, &it, observed.get(it.cluster.name()), now)),
            )
        };
        let mut plans =
            tokio::task::spawn_blocking(advise).await.map_err(|error| Error::failed(error.to_string()))?;
        plans.iter_mut().for_each(|plan| plan.notes.extend(self.overload_warning(&plan.name)));
        Ok(plans)
    }
}
