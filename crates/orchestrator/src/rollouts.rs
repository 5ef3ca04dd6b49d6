//! Shows the core the clusters that rollouts are at, again and again.

use std::time::Duration;

use ebb_api::{Reply, Request, Result, Rollout};
use tokio::time::{Instant, sleep};

use crate::{clusters_in_turn, service::Service};

const INTERVAL: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(2);

impl Service {
    pub async fn drive_rollouts(&self) -> ! {
        loop {
            self.feed.until(|view| view.objects.rollouts.values().any(Rollout::is_open).then_some(())).await;
            // It is refused while hosts rejoin after a restart.
            let _ = self.advance_rollouts().await;
            sleep(INTERVAL).await;
        }
    }

    pub async fn advance_rollouts(&self) -> Result<Reply> {
        let clusters = clusters_in_turn(&self.feed.read().objects);
        // A cluster whose data is moving has mostly had its step, and chosen its leavers.
        let observed =
            self.observe_with_shards(clusters, Instant::now() + PATIENCE, |seen| seen.balanced).await;
        Ok(self.writer.submit(Request::AdvanceRollouts, observed).await?.0)
    }
}
