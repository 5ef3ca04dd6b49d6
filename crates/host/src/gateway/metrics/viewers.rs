//! Who may read a host's metrics. The orchestrator says so whenever it can, and its last word stands while it is away.

use std::path::PathBuf;
use std::time::Duration;

use ebb_api::{Client, Viewer};
use ebb_protocol::users::Verifier;
use jiff::Timestamp;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::files;
use crate::runtime::off_thread;

/// While nobody scrapes. Until it has the list, it asks at the pace of a scrape.
const ASK_EVERY: Duration = Duration::from_secs(30);
/// However many call, strangers too, the orchestrator is asked no more often than this, and given this long.
const LEAST_GAP: Duration = Duration::from_secs(1);

pub(super) struct Viewers {
    file: PathBuf,
    /// With the end of the last attempt to renew them.
    known: Mutex<(Option<Instant>, Vec<Viewer>)>,
}

impl Viewers {
    pub async fn open(file: PathBuf) -> Self {
        let path = file.clone();
        let saved = off_thread(move || files::read_json(&path)).await.unwrap_or_default();
        Viewers { file, known: Mutex::new((None, saved)) }
    }

    pub async fn keep_current(&self, client: &Client) -> ! {
        loop {
            sleep(if self.current(client).await.is_empty() { 3 * LEAST_GAP } else { ASK_EVERY }).await;
        }
    }

    pub async fn admit(&self, token: &[u8], client: &Client) -> bool {
        let (shown, viewers) = (Verifier::of(token), self.current(client).await);
        let now = client.credential_time().unwrap_or_else(Timestamp::now);
        viewers.iter().any(|viewer| viewer.verifier == shown && viewer.expires.is_none_or(|end| now < end))
    }

    async fn current(&self, client: &Client) -> Vec<Viewer> {
        let (asked_at, viewers) = &mut *self.known.lock().await;
        if asked_at.is_none_or(|at| at.elapsed() >= LEAST_GAP) {
            // Before the wait too, since a caller that hangs up cancels it.
            *asked_at = Some(Instant::now());
            if let Ok(Ok(latest)) = timeout(LEAST_GAP, client.viewers()).await
                && latest != *viewers
            {
                viewers.clone_from(&latest);
                let file = self.file.clone();
                // An old list must not outlive a restart, so without the new one there is none.
                let save = move || {
                    files::save_json(&file, &latest).inspect_err(|_| drop(std::fs::remove_file(&file)))
                };
                off_thread(save)
                    .await
                    .unwrap_or_else(|error| warn!("cannot save who may read the metrics: {error:#}"));
            }
            *asked_at = Some(Instant::now());
        }
        viewers.clone()
    }
}
