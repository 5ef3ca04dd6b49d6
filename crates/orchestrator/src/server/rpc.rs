//! The two paths that `ebb` itself calls.

use std::time::Instant;

use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, rejection::JsonRejection},
    response::{IntoResponse, Response},
    routing::post,
};
use ebb_api::{ClusterRow, Error, QUERY_PATH, Query, REQUEST_PATH, Request, Result, VolumeRow};
use serde::Serialize;

use super::{App, http_status};
use crate::lookup::in_member_order;

/// Enough for a gateway's list of 60,000 clients.
const MOST_QUERY_BYTES: usize = 16 << 20;

pub fn routes() -> Router {
    // A join is as large as the labels on its host's disk, and a host that is refused could never shrink them.
    let request = post(request).layer(DefaultBodyLimit::disable());
    Router::new()
        .route(REQUEST_PATH, request)
        .route(QUERY_PATH, post(query).layer(DefaultBodyLimit::max(MOST_QUERY_BYTES)))
}

pub fn failure(error: Error) -> Response {
    (http_status(error.kind), Json(error)).into_response()
}

pub fn unreadable(rejection: JsonRejection) -> Error {
    Error::invalid(format!("the orchestrator cannot read the request: {}", rejection.body_text()))
}

pub fn json(value: impl Serialize) -> Response {
    Json(value).into_response()
}

async fn request(Extension(app): Extension<App>, body: Result<Json<Request>, JsonRejection>) -> Response {
    let reply = async { app.service.request(body.map_err(unreadable)?.0).await };
    reply.await.map_or_else(failure, json)
}

async fn query(Extension(app): Extension<App>, body: Result<Json<Query>, JsonRejection>) -> Response {
    async { answer(&app, body.map_err(unreadable)?.0).await }.await.unwrap_or_else(failure)
}

async fn answer(app: &App, query: Query) -> Result<Response> {
    let service = &app.service;
    let view = || service.feed.read();
    Ok(match query {
        Query::Ping => json(std::process::id()),
        Query::Hosts => json(service.hosts().await),
        Query::Pods => json(service.pods().await),
        Query::Volumes => rows::<_, VolumeRow>(in_member_order(&view().objects.volumes)),
        Query::Clusters => rows::<_, ClusterRow>(
            view().objects.clusters.values().filter(|cluster| !cluster.requests.deleted),
        ),
        Query::Rollouts => json(view().objects.rollout_rows()),
        Query::Upgrade => json(service.advance_upgrade(app.controller.rows()).await?),
        Query::CheckVersion(version) => json(crate::core::check_host_version(
            &view().objects,
            &app.controller.settings.release,
            &version,
        )?),
        Query::WantsProgram(hash) => json(service.wants_program(&app.controller.home, hash).await),
        Query::Select(clusters) => json(crate::select(&view().objects, &clusters)?),
        Query::Destroyed(mut clusters) => {
            clusters.retain(|id| view().graves.contains_key(id));
            json(clusters)
        }
        Query::Ledger { cluster } => {
            let id = view().last_cluster_named(&cluster)?;
            json(service.feed.ledger(id)?)
        }
        Query::Changes { filter, after, wait } => json(service.changes(&filter, after, wait).await?),
        Query::Status { cluster } => json(service.prompt_status(&cluster).await?),
        Query::NextStatus { cluster, after, patience } => {
            json(service.next_status(&cluster, after, patience).await?)
        }
        Query::Fleet => json(service.fleet().await),
        Query::Shards { cluster } => json(service.shards(&cluster).await?),
        Query::Events { cluster, after } => json(service.events(cluster.as_deref(), after)?),
        Query::Endpoint { cluster } => json(service.endpoint(&cluster).await?),
        Query::Recover { cluster, request, by } => json(service.recover(&cluster, request, &by).await?),
        Query::Log { pod, from } => json(service.log(&pod, from).await?),
        Query::LogRequests { host } => json(service.relay.collect_log_requests(&host).await),
        Query::LogAnswer { id, chunk } => {
            service.relay.answer_log(id, chunk);
            json(())
        }
        Query::Metrics(metrics) => {
            service.note_operator(metrics).await;
            json(())
        }
        Query::GatewayMetrics(report) => {
            for cluster in service.history.note_report(&report, Instant::now(), service.feed.now()) {
                let service = service.clone();
                tokio::spawn(async move { service.sample_drain(&cluster).await });
            }
            let inquiries = service.inquiries.collect(&report.from);
            service.collector.note_gateway(report);
            json(inquiries)
        }
        Query::Findings { id, findings } => {
            service.inquiries.answer(id, findings);
            json(())
        }
        Query::Top { cluster, by } => json(service.top(&cluster, by).await?),
        Query::Clients { cluster } => json(service.clients(&cluster).await?),
        Query::KillClient { cluster, id } => json(service.kill_client(&cluster, &id).await?),
        Query::Slowlog { cluster } => json(service.slowlog(&cluster).await?),
        Query::EndpointIps => json(app.controller.standing().endpoint_ips),
        Query::UiLink => json(&*app.ui_link),
    })
}

fn rows<T, Row: From<T> + Serialize>(objects: impl Iterator<Item = T>) -> Response {
    json(objects.map(Row::from).collect::<Vec<_>>())
}
