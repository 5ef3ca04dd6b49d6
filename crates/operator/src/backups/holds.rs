//! Ends the holds of restores that are over. One that stays only keeps old backups, and their writer warns of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ebb_api::{Batch, ErrorKind, Grave, Objects, Request, Restore, Subject, Write};
use ebb_backup::Archive;
use ebb_protocol::ClusterId;
use tokio::time::sleep;

use crate::links::Session;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The destroyed clusters whose holds this operator has seen to.
#[derive(Default)]
pub struct Abandoned(BTreeSet<ClusterId>);

impl Abandoned {
    pub fn release(&mut self, session: &Arc<Session>, objects: &Objects) {
        let earlier = std::mem::take(&mut self.0);
        for record in objects.records.values() {
            if let Subject::Grave(Grave { id, restore: Some(restore), .. }) = &record.subject {
                self.0.insert(*id);
                if !earlier.contains(id) {
                    tokio::spawn(release_once_saved(session.clone(), *id, restore.clone()));
                }
            }
        }
    }
}

/// A destruction that isn't saved may yet be undone.
async fn release_once_saved(
    session: Arc<Session>,
    cluster_id: ClusterId,
    Restore { from, step, hold, .. }: Restore,
) {
    loop {
        let (lease, writes) = (session.lease.load(Ordering::SeqCst), vec![Write::AbandonRestore]);
        let batch = Batch { lease, cluster: String::new(), cluster_id, if_version: None, writes };
        match session.client.request(Request::Operate(batch)).await {
            Ok(_) => return release(from, step, hold).await,
            Err(error) if error.kind == ErrorKind::Refused => return,
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

/// Returns after one try. If that fails, others follow ever more rarely.
pub(super) async fn release(from: String, step: u64, hold: Option<u64>) {
    let Some(hold) = hold else { return };
    if let Err(error) = release_once(&from, step, hold).await {
        tracing::warn!("cannot end the restore's hold: {error}");
        tokio::spawn(async move {
            let mut pause = RETRY_AFTER;
            while release_once(&from, step, hold).await.is_err() {
                sleep(pause).await;
                pause *= 2;
            }
        });
    }
}

async fn release_once(from: &str, step: u64, hold: u64) -> ebb_backup::Result<()> {
    Archive::open(from).await?.release(step, hold).await
}
