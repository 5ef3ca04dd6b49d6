//! What every handler of the port shares.

use std::sync::Arc;

use ebb_api::{Caller, Grant};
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

    /// The same for dated rows, which may be those of an earlier cluster with the same name.
    pub(super) fn history<T>(
        &self,
        mut rows: Vec<T>,
        of: impl Fn(&T) -> (&Option<String>, Timestamp),
    ) -> Vec<T> {
        if self.grant.selector.is_some() {
            let clusters = &self.service.feed.read().objects.clusters;
            let created =
                |name: &Option<String>| Some(clusters.get(name.as_ref()?)?.metadata.creation_timestamp);
            rows.retain(|row| created(of(row).0).is_some_and(|created| created <= of(row).1));
        }
        self.covered(rows, |row| Vec::from_iter(of(row).0.as_deref()))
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
