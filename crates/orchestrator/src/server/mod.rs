//! HTTP: who may call, and which paths there are.

mod identity;
mod kube;
mod listen;
mod metrics;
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
use ebb_api::{Error, ErrorKind, Home};
use identity::Identity;
use subtle::ConstantTimeEq;

use crate::service::Service;

/// Room for an agent's join with thousands of volumes.
const LARGEST_BODY: usize = 16 << 20;

#[derive(Clone)]
struct App {
    service: Arc<Service>,
    /// The address of the web page, with its key.
    ui_link: Arc<str>,
}

/// Binds the API's port, and returns the future that serves it.
pub fn bind(home: &Home, service: Arc<Service>) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let Identity { token, viewer_key, tls } = Identity::load_or_create(home)?;
    let listener = listen::bind_remembered(&home.address_file())?;
    let mut address = listener.local_addr()?;
    tracing::info!("listening on {address}");
    if address.ip().is_unspecified() {
        address.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
    }
    let app = App { service, ui_link: format!("http://{address}/?key={viewer_key}").into() };
    let guarded = |routes: Router<App>, keys: Vec<String>| {
        routes.layer(middleware::from_fn_with_state(Arc::from(keys), require_key)).with_state(app.clone())
    };
    let viewer = guarded(viewer::routes(), vec![token.clone(), viewer_key]);
    let api =
        guarded(rpc::routes().merge(kube::routes()).layer(DefaultBodyLimit::max(LARGEST_BODY)), vec![token]);
    Ok(listen::serve(listener, tls, viewer.clone().reset_fallback().merge(api), viewer))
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
        ErrorKind::Unreachable | ErrorKind::Failed => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
