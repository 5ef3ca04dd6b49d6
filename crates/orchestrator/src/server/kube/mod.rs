//! Enough of the Kubernetes API for an unmodified `kubectl`.

mod conditions;
mod discovery;
mod nodes;
mod patch;
mod read;
mod render;
mod write;

use axum::{
    Json, Router,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use ebb_api::{Error, ErrorKind};
use render::Kind;
use serde_json::{Value, json};

use super::http_status;

const PODS: &str = "/api/v1/namespaces/default/pods";
const CLUSTERS: &str = "/apis/ebb/v1/clusters";

pub fn routes() -> Router {
    let list = |kind| get(move |app, options, headers| read::list(kind, app, options, headers));
    let item = |kind| {
        get(move |app, name, headers| read::get(kind, app, name, headers))
            .delete(move |app, name, options, body| write::delete(kind, app, name, options, body))
    };
    let mut router = discovery::routes();
    for (kind, path) in [(Kind::Pod, PODS), (Kind::Volume, "/apis/ebb/v1/volumes")] {
        let refuse = move |name| write::read_only(kind, name);
        router = router
            .route(path, list(kind))
            .route(&format!("{path}/{{name}}"), item(kind).put(refuse).patch(refuse));
    }
    let cluster = item(Kind::Cluster).put(write::update_cluster).patch(write::update_cluster);
    let scale = get(write::get_scale).put(write::update_scale).patch(write::update_scale);
    router
        .route("/api/v1/nodes", list(Kind::Node))
        .route("/api/v1/nodes/{name}", item(Kind::Node).put(nodes::update).patch(nodes::update))
        .route(&format!("{PODS}/{{name}}/eviction"), post(nodes::evict))
        .route("/api/v1/pods", list(Kind::Pod))
        .route("/api/v1/namespaces/{other}/pods", get(Json(Kind::Pod.as_list(Vec::new(), 0))))
        .route(&format!("{PODS}/{{name}}/log"), get(read::log))
        .route(CLUSTERS, list(Kind::Cluster).merge(post(write::create_cluster)))
        .route(&format!("{CLUSTERS}/{{name}}"), cluster)
        .route(&format!("{CLUSTERS}/{{name}}/scale"), scale)
        .fallback(async || {
            Failure(Error::not_found("Ebb has only pods (in namespace default), nodes, volumes and clusters"))
        })
}

type Answer<T = Json<Value>> = Result<T, Failure>;

/// An error as a Kubernetes `Status`.
struct Failure(Error);

pub fn failure(error: Error) -> Response {
    Failure(error).into_response()
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Failure(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Failure(Error { kind, message }) = self;
        let reason = match kind {
            ErrorKind::Invalid => "BadRequest",
            ErrorKind::Refused => "Forbidden",
            ErrorKind::NotFound => "NotFound",
            ErrorKind::Conflict => "Conflict",
            ErrorKind::NotLeader => "ServiceUnavailable",
            _ => "InternalError",
        };
        let code = http_status(kind);
        (code, Json(status(code.as_u16(), reason, &message))).into_response()
    }
}

fn status(code: u16, reason: &str, message: &str) -> Value {
    json!({"kind": "Status", "apiVersion": "v1", "status": "Failure", "code": code, "reason": reason, "message": message})
}

fn not_found(kind: Kind, name: &str) -> Error {
    Error::not_found(format!("{}s {name:?} not found", kind.name().to_lowercase()))
}
