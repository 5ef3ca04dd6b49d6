//! Runs a cluster's backups, one job for each place, and its restore.

mod announcer;
pub mod holds;
mod job;
mod restore;
mod work;

use std::collections::BTreeMap;

use ebb_backup::{Members, Observed};
use ebb_net::admin::AdminClient;
use ebb_net::{Endpoint, OPERATOR};
use ebb_protocol::BootId;
use ebb_protocol::admin::AdminRequest;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tracing::Instrument;

use self::work::{Work, wanted};
use crate::Failure;
use crate::catch_up::CatchUp;
use crate::links::OrchestratorLink;

async fn ask_for_lulls(link: OrchestratorLink, peer_key: String, mut wanted: watch::Receiver<bool>) {
    let cluster = link.snapshots.borrow().cluster.id;
    let mut client = AdminClient::new(cluster, &peer_key, &link.session.keyring, Default::default());
    while wanted.changed().await.is_ok() {
        client.set_directory(ebb_plan::directory(&link.snapshots.borrow()));
        let request = AdminRequest::Lull(*wanted.borrow_and_update());
        let _ = client.request(&request).await;
    }
}

pub async fn tend(
    mut link: OrchestratorLink,
    peer_key: String,
    catch_up: CatchUp,
    observed: watch::Receiver<Observed>,
) -> Failure {
    let cluster = link.snapshots.borrow().cluster.id;
    let members = Members::new(Endpoint::new(cluster, OPERATOR, BootId(0), &peer_key, &link.session.keyring));
    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::new());
    tasks.spawn(ask_for_lulls(link.clone(), peer_key, members.wants_lull.subscribe()));
    loop {
        let snapshot = link.snapshots.borrow_and_update().clone();
        for work in wanted(&snapshot.cluster) {
            let (link, members) = (link.clone(), members.clone());
            running.entry(work.clone()).or_insert_with(|| match work {
                Work::Restore => tasks.spawn(restore::run(link, members).in_current_span()),
                Work::Backup(to) => tasks.spawn(
                    job::run(link, members, observed.clone(), to, catch_up.waiters()).in_current_span(),
                ),
            });
        }
        if !running.is_empty() {
            members.set_addresses(&ebb_plan::directory(&snapshot).members);
        }
        tokio::select! {
            Ok(()) = link.snapshots.changed() => {}
            Some(_) = tasks.join_next() => running.retain(|_, task| !task.is_finished()),
            else => std::future::pending().await,
        }
    }
}
