//! HTTP: who may call, and which paths there are.

mod app;
mod certified;
mod controllers;
mod gate;
mod identity;
mod kube;
mod leader;
mod listen;
mod metrics;
mod programs;
mod replies;
mod retired;
mod rpc;
mod unsent;
mod viewer;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::middleware::{from_fn, from_fn_with_state};
use ebb_api::{ControllerPlace, Home};
use gate::Routes;
use tokio::sync::Semaphore;

use self::app::{Front, LARGEST_BODY};
use crate::access::HomeTokens;
use crate::controller::Controller;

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
        let viewer = viewer::limited(relayed(viewer::routes())).guarded(&front, replies::failure);
        let viewer = viewer.layer(from_fn(viewer::explain_denial));
        let rpc = rpc::routes()
            .merge(identity::routes())
            .merge(programs::leaders_routes())
            .map(|it| it.route_layer(from_fn_with_state(front.clone(), leader::lead_or_refuse)))
            .merge(controllers::routes(&front))
            .merge(programs::routes(ebb_release::Programs::of(&front.controller.home)))
            .map(|it| it.route_layer(from_fn_with_state(front.clone(), leader::name_controllers)))
            .guarded(&front, replies::failure);
        let kube = relayed(kube::routes()).guarded(&front, ebb_kube::failure);
        let api = rpc.merge(kube).layer(DefaultBodyLimit::max(LARGEST_BODY));
        let secure = viewer.clone().merge(api).fallback(ebb_kube::no_such_path);
        let secure = secure.layer(from_fn_with_state(front.controller.clone(), certified::identify));
        listen::serve(listener, front.controller.issuer.clone(), secure, viewer).await
    }
}
