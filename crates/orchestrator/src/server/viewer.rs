//! The read-only paths: the web page, its data, and metrics.

use std::sync::Arc;
use std::time::Instant;

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Request, State},
    http::{StatusCode, header},
    middleware::{self, Next},
    response::{Html, IntoResponse, Response},
    routing::get,
};
use ebb_api::{Error, Need, Right};
use serde_json::json;
use tokio::sync::Semaphore;

use super::app::App;
use super::gate::Routes;
use super::metrics::{self, Scope};
use super::replies::failure;

const PAGE: &str = concat!(
    include_str!("../../ui/page.html"),
    "<style>",
    include_str!("../../ui/page.css"),
    "</style><script>",
    include_str!("../../ui/page.js"),
    "</script>"
);
const POLICY: &str = "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; connect-src 'self'; \
                      img-src data:; frame-ancestors 'none'";
const EVENTS_SHOWN: usize = 12;
/// Each may ask every member of the fleet, and gather megabytes.
const MOST_AT_ONCE: usize = 16;

pub fn routes() -> Routes {
    // The address holds the key, so it is neither passed on nor cached.
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let page = |_: &str| Need::new(Right::Page, "ui").filtered();
    let metrics = |_: &str| Need::new(Right::Page, "metrics");
    Routes::default()
        .route("/", page, get((headers, Html(PAGE))))
        .route("/ui/v1/fleet", page, get(fleet))
        .route("/ui/v1/clusters/{name}", |name| Need::new(Right::Page, "ui").on(name), get(cluster))
        .route("/metrics", metrics, get(|app| scrape(app, Scope::All)))
        .route("/metrics/control", metrics, get(|app| scrape(app, Scope::Control)))
        .route("/metrics/hosts", metrics, get(hosts))
}

/// A person may have followed a link with an old key, and a browser would show them raw JSON.
pub async fn explain_denial(request: Request, next: Next) -> Response {
    let is_page = request.uri().path() == "/";
    let response = next.run(request).await;
    match response.status() {
        status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) if is_page => {
            (status, "This link's key is wrong, or has ended. Run `ebb ui` for a new link.\n").into_response()
        }
        _ => response,
    }
}

/// Bounds what a viewer can cost a controller, whether that answers or relays.
pub fn limited(routes: Routes) -> Routes {
    let turns = Arc::new(Semaphore::new(MOST_AT_ONCE));
    routes.map(|it| it.route_layer(middleware::from_fn_with_state(turns.clone(), take_turn)))
}

async fn take_turn(State(turns): State<Arc<Semaphore>>, request: Request, next: Next) -> Response {
    let Ok(_turn) = turns.try_acquire() else {
        let busy =
            format!("{MOST_AT_ONCE} requests for the web page or metrics are being answered; try again");
        let headers = [(header::RETRY_AFTER, "1")];
        return (StatusCode::TOO_MANY_REQUESTS, headers, Json(Error::failed(busy))).into_response();
    };
    let (mut head, _body) = request.into_parts();
    head.headers.remove(header::CONTENT_LENGTH);
    next.run(Request::from_parts(head, Body::empty())).await
}

async fn fleet(Extension(app): Extension<App>) -> Response {
    let (mut clusters, hosts) = tokio::join!(app.fleet(), app.service.hosts());
    clusters.iter_mut().for_each(|status| status.members.clear());
    let gateways = Vec::from_iter(clusters.iter().flat_map(|status| app.service.history.loads(&status.name)));
    let (rollouts, now) = (app.rollouts(), app.service.feed.now());
    Json(
        json!({"clusters": clusters, "hosts": hosts, "gateways": gateways, "rollouts": rollouts, "now": now}),
    )
    .into_response()
}

async fn cluster(Extension(app): Extension<App>, Path(name): Path<String>) -> Response {
    let service = &app.service;
    let status = match service.prompt_status(&name).await {
        Ok(status) => status,
        Err(error) => return failure(error),
    };
    if status.database_up {
        service.history.note_bytes_left(&name, status.drain.bytes_left);
    }
    let (events, diagnosis) = (app.events(Some(&name), 0).unwrap_or_default(), service.last_diagnosis(&name));
    Json(json!({
        "status": status,
        "findings": diagnosis.as_ref().map(|it| &it.findings),
        "members": diagnosis.as_ref().map_or(&[][..], |it| &it.symptoms.members),
        "gateways": service.history.loads(&name),
        "history": service.history.points(&name, Instant::now()),
        "events": Vec::from_iter(events.iter().rev().take(EVENTS_SHOWN)),
        "now": service.feed.now(),
    }))
    .into_response()
}

/// For Prometheus's discovery by HTTP, which keeps its last list when it gets an error.
async fn hosts(Extension(App { service, .. }): Extension<App>) -> Response {
    if service.collector.is_new() {
        return (StatusCode::SERVICE_UNAVAILABLE, "not all hosts have reported yet\n").into_response();
    }
    let (addresses, hosts) = (service.collector.metrics_addresses(), &service.feed.read().objects.hosts);
    // A retired host that is silent has been switched off.
    let is_in_use =
        |name: &String| hosts.get(name).is_some_and(|it| !it.forgotten && (it.ready || !it.retiring));
    let target = |(name, address)| json!({"targets": [address], "labels": {"instance": name}});
    Json(Vec::from_iter(addresses.into_iter().filter(|(name, _)| is_in_use(name)).map(target)))
        .into_response()
}

async fn scrape(Extension(app): Extension<App>, scope: Scope) -> Response {
    let text = metrics::scrape(&app.service, &app.controller.standing().rows, scope).await;
    ([(header::CONTENT_TYPE, ebb_monitor::CONTENT_TYPE)], text).into_response()
}
