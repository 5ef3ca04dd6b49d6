//! What a backup and a restore both need from the operator.

use std::collections::BTreeSet;

use ebb_api::{Batch, Cluster, ErrorKind, Request, Write};
use tokio::time::sleep;

use crate::Orchestrator;
use crate::links::OrchestratorLink;
use crate::pacing::RETRY;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Work {
    Restore,
    Backup(String),
}

pub(super) fn wanted(Cluster { spec, requests, state, .. }: &Cluster) -> BTreeSet<Work> {
    let asked = requests.backup.iter().filter(|it| it.outcome.is_none()).map(|it| &it.to);
    let places = spec.backup.iter().map(|it| &it.to).chain(asked);
    match requests.restore {
        _ if requests.deleted || !state.initialised => BTreeSet::new(),
        Some(_) => [Work::Restore].into(),
        None => places.map(|to| Work::Backup(to.trim_end_matches('/').into())).collect(),
    }
}

/// Tries until it is written, or another operator has taken over.
pub(super) async fn write(link: &mut OrchestratorLink, writes: Vec<Write>) {
    loop {
        let snapshot = link.snapshots.borrow().clone();
        match write_once(link, &snapshot.cluster, writes.clone()).await {
            Ok(()) => return,
            Err(_) => sleep(RETRY).await,
        }
    }
}

/// Fails if the cluster has changed since. Never returns once another operator has taken over.
pub(super) async fn write_once(
    link: &mut OrchestratorLink,
    Cluster { metadata, id, .. }: &Cluster,
    writes: Vec<Write>,
) -> ebb_api::Result<()> {
    let decides = writes.iter().any(|write| !matches!(write, Write::Event { .. }));
    let batch = Batch {
        lease: link.lease(),
        cluster: metadata.name.clone(),
        cluster_id: *id,
        if_version: decides.then_some(metadata.resource_version),
        writes,
    };
    match link.request(Request::Operate(batch)).await {
        Err(error) if error.kind == ErrorKind::Fenced => std::future::pending().await,
        reply => reply.map(drop),
    }
}

pub(super) fn event(warning: bool, reason: &str, message: String) -> Write {
    tracing::info!("{message}");
    Write::Event { warning, reason: reason.into(), message }
}
