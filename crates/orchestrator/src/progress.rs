//! Keeps `bytesMoved` from ever going back. A figure is stored before it is shown, so whichever controller answers next
//! has it, even while the database is down.

use std::time::Duration;

use ebb_api::{Cluster, Moved, Request, Status};
use tokio::time::timeout;

use crate::{Observations, service::Service};

/// On a slower disk, `status` shows the figure before.
const PATIENCE: Duration = Duration::from_millis(200);
/// An operation's total is worth waiting for.
const FINAL_PATIENCE: Duration = Duration::from_secs(5);

impl Service {
    /// The most that has been shown for the cluster's latest operation.
    pub fn stored_bytes_moved(&self, cluster: &Cluster) -> u64 {
        let since = cluster.state.operation.as_ref().map(|operation| operation.started_at);
        let objects = &self.feed.read().objects;
        objects.moved.get(cluster.name()).filter(|moved| Some(moved.since) == since).map_or(0, |it| it.bytes)
    }

    pub async fn store_bytes_moved(&self, cluster: &Cluster, status: &mut Status) {
        let bytes = status.drain.bytes_moved;
        // A request that the operator has yet to take up starts from zero.
        let Some(operation) =
            cluster.state.operation.as_ref().filter(|it| it.finished_at.is_none() || bytes > 0)
        else {
            return;
        };
        if bytes > self.stored_bytes_moved(cluster) {
            let (cluster, moved) = (cluster.name().into(), Moved { since: operation.started_at, bytes });
            let patience = if operation.finished_at.is_some() { FINAL_PATIENCE } else { PATIENCE };
            let _ = timeout(
                patience,
                self.writer.submit(Request::NoteMoved { cluster, moved }, Observations::new()),
            )
            .await;
        }
        status.drain.bytes_moved = self.stored_bytes_moved(cluster);
    }
}
