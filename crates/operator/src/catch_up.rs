//! Lets a removal wait for the cluster's backups, since a leaver may have the only log that goes on from theirs.

use std::time::Duration;

use tokio::sync::{broadcast, mpsc};
use tokio::time::timeout;

pub const PATIENCE: Duration = Duration::from_secs(10);

/// A backup drops it once it has all that was committed when it came, or if its store fails.
pub type Waiter = mpsc::Sender<()>;
pub type Waiters = broadcast::Receiver<Waiter>;

#[derive(Clone)]
pub struct CatchUp(broadcast::Sender<Waiter>);

impl Default for CatchUp {
    fn default() -> Self {
        Self(broadcast::Sender::new(16))
    }
}

impl CatchUp {
    pub fn ask(&self) -> impl Future<Output = ()> + use<> {
        let (waiter, mut all_dropped) = mpsc::channel(1);
        drop(self.0.send(waiter));
        async move { _ = timeout(PATIENCE, all_dropped.recv()).await }
    }

    pub fn waiters(&self) -> Waiters {
        self.0.subscribe()
    }
}
