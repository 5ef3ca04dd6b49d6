//! HTTP: who may call, and which paths there are.

mod certified;
mod controllers;
mod gate;
mod identity;
mod kube;
mod leader;
mod listen;
mod metrics;
mod programs;
mod rpc;
mod unsent;
mod viewer;

use std::sync::Arc;

use axum::{extract::DefaultBodyLimit, http::StatusCode, middleware::from_fn_with_state};
use ebb_api::{Caller, ControllerPlace, ErrorKind, Grant, Home};
use gate::Routes;
use tokio::sync::Semaphore;

use crate::{
    access::{self, Access, HomeTokens},
    controller::Controller,
    service::Service,
};

const LARGEST_BODY: usize = 16 << 20;

/// What a request gets once this controller is known to lead.
#[derive(Clone)]
struct App {
    service: Arc<Service>,
    controller: Arc<Controller>,
    front: Arc<Front>,
    caller: Caller,
    grant: Grant,
}

impl App {
    fn access(&self) -> Access<'_> {
        Access { service: &self.service, home_tokens: &self.front.home_tokens, caller: &self.caller }
    }

    /// Leaves out the rows that concern a cluster which the caller's selector doesn't cover.
    fn covered<T>(&self, mut rows: Vec<T>, clusters_of: impl Fn(&T) -> Vec<&str>) -> Vec<T> {
        if self.grant.selector.is_some() {
            let objects = &self.service.feed.read().objects;
            rows.retain(|row| clusters_of(row).iter().all(|name| access::covers(&self.grant, name, objects)));
        }
        rows
    }

    async fn fleet(&self) -> Vec<ebb_api::Status> {
        self.covered(self.service.fleet().await, |status| vec![&status.name])
    }

    fn rollouts(&self) -> Vec<ebb_api::RolloutRow> {
        let rows = self.service.feed.read().objects.rollout_rows();
        self.covered(rows, |row| row.clusters.iter().map(|step| step.name.as_str()).collect())
    }
}

struct Front {
    controller: Arc<Controller>,
    home_tokens: HomeTokens,
    /// For questions to the leader, which strangers can cause.
    admissions: Semaphore,
    /// Where a browser on this machine finds the web page.
    page_address: std::net::SocketAddr,
}

/// The API's port, bound but not yet served.
pub struct Port {
    listener: tokio::net::TcpListener,
    address: std::net::SocketAddr,
}

impl Port {
    pub fn bind(home: &Home) -> anyhow::Result<Port> {
        // Other controllers know this one by its address.
        let listener = listen::bind_remembered(&home.address_file(), home.raft_log().exists())?;
        let address = listener.local_addr()?;
        tracing::info!("listening on {address}");
        Ok(Port { listener, address })
    }

    pub fn place(&self, home: &Home) -> ControllerPlace {
        ControllerPlace::in_home(home, self.address)
    }

    pub async fn serve(self, controller: Arc<Controller>) {
        let (Port { listener, mut address }, shared) = (self, controller.issuer.shared());
        if address.ip().is_unspecified() {
            address.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
        }
        let root_key = controller.settings.root_key.clone();
        let front = Arc::new(Front {
            home_tokens: HomeTokens::new(
                root_key,
                shared.viewer_key.clone(),
                shared.old.clone().map(|old| old.token),
            ),
            admissions: Semaphore::new(leader::ADMISSIONS_AT_ONCE),
            page_address: address,
            controller,
        });
        let relayed = |routes: Routes| {
            routes.map(|it| it.route_layer(from_fn_with_state(front.clone(), leader::lead_or_relay)))
        };
        let viewer = viewer::limited(relayed(viewer::routes())).guarded(&front, rpc::failure);
        let rpc = rpc::routes()
            .merge(identity::routes())
            .merge(programs::leaders_routes())
            .map(|it| it.route_layer(from_fn_with_state(front.clone(), leader::lead_or_refuse)))
            .merge(controllers::routes(&front))
            .merge(programs::routes(ebb_release::Programs::of(&front.controller.home)))
            .map(|it| it.route_layer(from_fn_with_state(front.clone(), leader::name_controllers)))
            .guarded(&front, rpc::failure);
        let kube = relayed(kube::routes()).guarded(&front, kube::failure);
        let api = rpc.merge(kube).layer(DefaultBodyLimit::max(LARGEST_BODY));
        let secure = viewer.clone().merge(api).fallback(kube::no_such_path);
        let secure = secure.layer(from_fn_with_state(front.controller.clone(), certified::identify));
        listen::serve(listener, front.controller.issuer.clone(), secure, viewer).await
    }
}

fn http_status(kind: ErrorKind) -> StatusCode {
    match kind {
        ErrorKind::Invalid => StatusCode::BAD_REQUEST,
        ErrorKind::Refused => StatusCode::FORBIDDEN,
        ErrorKind::NotFound => StatusCode::NOT_FOUND,
        ErrorKind::Conflict | ErrorKind::Fenced | ErrorKind::NotJoined => StatusCode::CONFLICT,
        ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
        ErrorKind::NotLeader => StatusCode::SERVICE_UNAVAILABLE,
        ErrorKind::Unreachable | ErrorKind::Failed => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
