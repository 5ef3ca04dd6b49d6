//! Runs a cluster's backups, one job for each place, and its restore.

mod job;
mod restore;

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Batch, Cluster, ErrorKind, Request, Write};
use ebb_backup::Members;
use ebb_net::{Endpoint, OPERATOR};
use ebb_protocol::BootId;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::Instrument;

use crate::catch_up::CatchUp;
use crate::links::OrchestratorLink;
use crate::pacing::RETRY;
use crate::{Failure, Orchestrator};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Restore,
    Backup(String),
}

pub async fn tend(mut link: OrchestratorLink, peer_key: String, catch_up: CatchUp) -> Failure {
    let cluster = link.snapshots.borrow().cluster.id;
    let members = Members::new(Endpoint::new(cluster, OPERATOR, BootId(0), &peer_key, &link.session.keyring));
    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::new());
    loop {
        let snapshot = link.snapshots.borrow_and_update().clone();
        for work in wanted(&snapshot.cluster) {
            let (link, members) = (link.clone(), members.clone());
            running.entry(work.clone()).or_insert_with(|| match work {
                Work::Restore => tasks.spawn(restore::run(link, members).in_current_span()),
                Work::Backup(to) => {
                    tasks.spawn(job::run(link, members, to, catch_up.waiters()).in_current_span())
                }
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

fn wanted(Cluster { spec, requests, state, .. }: &Cluster) -> BTreeSet<Work> {
    let asked = requests.backup.iter().filter(|it| it.outcome.is_none()).map(|it| &it.to);
    let places = spec.backup.iter().map(|it| &it.to).chain(asked);
    match requests.restore {
        _ if requests.deleted || !state.initialised => BTreeSet::new(),
        Some(_) => [Work::Restore].into(),
        None => places.map(|to| Work::Backup(to.trim_end_matches('/').into())).collect(),
    }
}

/// Tries until it is written, or another operator has taken over.
async fn write(link: &mut OrchestratorLink, writes: Vec<Write>) {
    loop {
        let snapshot = link.snapshots.borrow().clone();
        let Cluster { metadata, id, .. } = &snapshot.cluster;
        let decides = writes.iter().any(|write| !matches!(write, Write::Event { .. }));
        let batch = Batch {
            lease: link.lease(),
            cluster: metadata.name.clone(),
            cluster_id: *id,
            if_version: decides.then_some(metadata.resource_version),
            writes: writes.clone(),
        };
        match link.request(Request::Operate(batch)).await {
            Ok(_) => return,
            Err(error) if error.kind == ErrorKind::Fenced => std::future::pending().await,
            Err(_) => sleep(RETRY).await,
        }
    }
}

fn event(warning: bool, reason: &str, message: String) -> Write {
    tracing::info!("{message}");
    Write::Event { warning, reason: reason.into(), message }
}
