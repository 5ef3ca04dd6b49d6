//! Shows the core what has been measured of each cluster, again and again.

use std::time::Duration;

use ebb_api::{Measured, Request};
use tokio::time::{Instant, sleep};

use crate::{core::clusters_to_review, service::Service};

/// Two reports of each gateway, so that most of what a review sees came after the one before it.
const INTERVAL: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(2);

impl Service {
    pub async fn review_clusters(&self) -> ! {
        loop {
            sleep(INTERVAL).await;
            let names = Vec::from_iter(self.feed.read().objects.clusters.keys().cloned());
            let measure = |name: String| {
                let measured = Measured { p99_micros: self.history.take_p99_micros(&name) };
                (name, measured)
            };
            let request = Request::Review(names.into_iter().map(measure).collect());
            let clusters = clusters_to_review(&self.feed.read().objects);
            if !clusters.is_empty() {
                // It is refused while hosts rejoin after a restart.
                let _ = self
                    .writer
                    .submit(request, self.observe_all(clusters, Instant::now() + PATIENCE).await)
                    .await;
            }
        }
    }
}
