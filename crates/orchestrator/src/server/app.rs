//! What every handler of the port shares.

use std::sync::Arc;

use ebb_api::{AuditRow, Cluster, Event};
use ebb_api::{Caller, Grant};
use ebb_protocol::ClusterId;
use jiff::Timestamp;
use tokio::sync::Semaphore;

use crate::access::{Access, HomeTokens};
use crate::controller::Controller;
use crate::core::policy;
use crate::service::Service;

pub(super) const LARGEST_BODY: usize = 16 << 20;

/// What a request gets once this controller is known to lead.
#[derive(Clone)]
pub(super) struct App {
    pub service: Arc<Service>,
    pub controller: Arc<Controller>,
    pub front: Arc<Front>,
    pub caller: Caller,
    pub grant: Grant,
}

impl App {
    pub(super) fn access(&self) -> Access<'_> {
        Access { service: &self.service, home_tokens: &self.front.home_tokens, caller: &self.caller }
    }

    /// Leaves out the rows that concern a cluster which the caller's selector doesn't cover.
    pub(super) fn covered<T>(&self, mut rows: Vec<T>, clusters_of: impl Fn(&T) -> Vec<&str>) -> Vec<T> {
        if self.grant.selector.is_some() {
            let objects = &self.service.feed.read().objects;
            rows.retain(|row| clusters_of(row).iter().all(|name| policy::covers(&self.grant, name, objects)));
        }
        rows
    }

    /// The same for a dated row, which may be that of an earlier cluster with the same name.
    fn may_see(&self, name: &Option<String>, id: Option<ClusterId>, at: Timestamp) -> bool {
        let objects = &self.service.feed.read().objects;
        // Earlier releases noted no id.
        let is_its_own = |it: &Cluster| id.map_or(it.metadata.creation_timestamp <= at, |id| id == it.id);
        let cluster = name.as_ref().and_then(|name| objects.clusters.get(name));
        self.grant.selector.is_none()
            || cluster.is_some_and(|it| is_its_own(it) && policy::covers(&self.grant, it.name(), objects))
    }

    pub(super) fn events(&self, cluster: Option<&str>, after: u64) -> ebb_api::Result<Vec<Event>> {
        let mut events = self.service.events(cluster, after)?;
        events.retain_mut(|it| self.may_see(&it.cluster, it.cluster_id.take(), it.at));
        Ok(events)
    }

    pub(super) fn audit(&self, since: Option<std::time::Duration>) -> Vec<AuditRow> {
        let mut rows = self.service.feed.audit_rows(since);
        rows.retain_mut(|it| self.may_see(&it.cluster, it.cluster_id.take(), it.at));
        rows
    }

    pub(super) async fn fleet(&self) -> Vec<ebb_api::Status> {
        self.covered(self.service.fleet().await, |status| vec![&status.name])
    }

    pub(super) fn rollouts(&self) -> Vec<ebb_api::RolloutRow> {
        let rows = self.service.feed.read().objects.rollout_rows();
        self.covered(rows, |row| row.clusters.iter().map(|step| step.name.as_str()).collect())
    }
}

pub(super) struct Front {
    pub controller: Arc<Controller>,
    pub home_tokens: HomeTokens,
    /// For questions to the leader, which strangers can cause.
    pub admissions: Semaphore,
    /// Where a browser on this machine finds the web page.
    pub page_address: std::net::SocketAddr,
}
