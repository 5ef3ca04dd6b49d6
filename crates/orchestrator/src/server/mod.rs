//! HTTP: who may call, and which paths there are.

mod controllers;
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

use axum::{
    Extension, Router,
    extract::{DefaultBodyLimit, Request, State},
    http::{StatusCode, header},
    middleware::{self, Next},
    response::Response,
};
use ebb_api::{ControllerPlace, Credentials, Error, ErrorKind, Home, SharedIdentity};
use identity::Identity;
use subtle::ConstantTimeEq;

use crate::{controller::Controller, service::Service};

const LARGEST_BODY: usize = 16 << 20;

/// What a request gets once this controller is known to lead.
#[derive(Clone)]
struct App {
    service: Arc<Service>,
    controller: Arc<Controller>,
    /// The address of the web page, with its key.
    ui_link: Arc<str>,
}

struct Front {
    controller: Arc<Controller>,
    shared_identity: SharedIdentity,
    ui_link: Arc<str>,
}

/// The API's port, bound but not yet served.
pub struct Port {
    identity: Identity,
    listener: tokio::net::TcpListener,
    address: std::net::SocketAddr,
}

impl Port {
    pub fn bind(home: &Home) -> anyhow::Result<Port> {
        let identity = Identity::load_or_create(home)?;
        // Other controllers know this one by its address.
        let listener = listen::bind_remembered(&home.address_file(), home.raft_log().exists())?;
        let address = listener.local_addr()?;
        tracing::info!("listening on {address}");
        Ok(Port { identity, listener, address })
    }

    pub fn place(&self, home: &Home) -> ControllerPlace {
        ControllerPlace::in_home(home, self.address)
    }

    pub fn credentials(&self) -> Credentials {
        self.identity.credentials.clone()
    }

    pub async fn serve(self, controller: Arc<Controller>) {
        let Port { identity: Identity { credentials, shared, tls }, listener, mut address } = self;
        if address.ip().is_unspecified() {
            address.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
        }
        let (token, viewer_key) = (credentials.token, shared.viewer_key.clone());
        let ui_link = format!("http://{address}/?key={viewer_key}").into();
        let front = Arc::new(Front { controller, shared_identity: shared, ui_link });
        let relayed = |routes: Router| {
            routes.route_layer(middleware::from_fn_with_state(front.clone(), leader::lead_or_relay))
        };
        let guarded = |routes: Router, keys: Vec<String>| {
            routes.layer(middleware::from_fn_with_state(Arc::from(keys), require_key))
        };
        let viewer = guarded(viewer::limited(relayed(viewer::routes())), vec![token.clone(), viewer_key]);
        let rpc = rpc::routes()
            .route_layer(middleware::from_fn_with_state(front.clone(), leader::lead_or_refuse))
            .merge(controllers::routes(front.clone()))
            .merge(programs::routes(ebb_release::Programs::of(&front.controller.home)))
            .route_layer(middleware::from_fn_with_state(front.clone(), leader::name_controllers));
        let api = rpc.merge(relayed(kube::routes())).layer(DefaultBodyLimit::max(LARGEST_BODY));
        let secure = viewer.clone().reset_fallback().merge(guarded(api, vec![token]));
        listen::serve(listener, tls, secure, viewer).await
    }
}

/// Runs before any of the body is read. A link cannot carry a header, so the key may also be the query.
/// The first of `keys` is the token.
async fn require_key(
    State(keys): State<Arc<[String]>>,
    Extension(caller): Extension<Arc<listen::Caller>>,
    request: Request,
    next: Next,
) -> Response {
    let bearer = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    let given = bearer.or_else(|| request.uri().query()?.as_bytes().strip_prefix(b"key="));
    if let Some(key) = given.and_then(|given| keys.iter().position(|key| given.ct_eq(key.as_bytes()).into()))
    {
        if key == 0 {
            caller.note_token();
        }
        return next.run(request).await;
    }
    let advice = "wrong token; use the `token` file in the orchestrator's home, or `ebb ui` for the web page";
    rpc::failure(Error::new(ErrorKind::Unauthorized, advice))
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
