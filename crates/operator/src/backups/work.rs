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

pub(super) fn event(warning: bool, reason: &str, message: String) -> Write {
    tracing::info!("{message}");
    Write::Event { warning, reason: reason.into(), message }
}
