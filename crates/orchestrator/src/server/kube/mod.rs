//! Enough of the Kubernetes API for an unmodified `kubectl`.

mod answer;
mod conditions;
mod discovery;
mod nodes;
mod patch;
mod read;
mod render;
mod write;

use axum::Json;
use axum::response::Response;
use axum::routing::{delete, get, post, put};
use ebb_api::{Error, Need, Right};
use render::Kind;

pub use self::answer::failure;
use self::discovery::{CLUSTERS, PODS, view};
use super::gate::{NeedOf, Routes};

/// A write is checked again as the command that it becomes.
pub fn routes() -> Routes {
    let list = |kind| get(move |app, options, headers| read::list(kind, app, options, headers));
    let item = |kind| get(move |app, name, headers| read::get(kind, app, name, headers));
    let deletion =
        |kind| delete(move |app, name, options, body| write::delete(kind, app, name, options, body));
    let view_member: NeedOf = |name| Need::new(Right::View, "get").on_members(&[name.into()]);
    let view_cluster: NeedOf = |name| Need::new(Right::View, "get").on(name);
    let delete_member: NeedOf = |name| Need::new(Right::Operate, "delete pods").on_members(&[name.into()]);
    // It may create the cluster, which no selector covers yet.
    let apply: NeedOf = |name| Need::new(Right::Operate, "apply").filtered().of(name);
    let mut routes = discovery::routes();
    for (kind, path) in [(Kind::Pod, PODS), (Kind::Volume, "/apis/ebb/v1/volumes")] {
        let (one, refuse) = (format!("{path}/{{name}}"), move |name| write::read_only(kind, name));
        routes = routes
            .route(path, view, list(kind))
            .route(&one, view_member, item(kind).put(refuse).patch(refuse))
            .route(&one, delete_member, deletion(kind));
    }
    let (node, cluster) = ("/api/v1/nodes/{name}", format!("{CLUSTERS}/{{name}}"));
    let (scale, eviction) = (format!("{cluster}/scale"), format!("{PODS}/{{name}}/eviction"));
    let change_node = deletion(Kind::Node).put(nodes::update).patch(nodes::update);
    let change_scale = put(write::update_scale).patch(write::update_scale);
    routes
        .route("/api/v1/nodes", view, list(Kind::Node))
        .route(node, view, item(Kind::Node))
        .route(node, |name| Need::new(Right::Operate, "cordon").of(name), change_node)
        .route(&eviction, |name| Need::new(Right::Operate, "retire").of(name), post(nodes::evict))
        .route("/api/v1/pods", view, list(Kind::Pod))
        .route("/api/v1/namespaces/{other}/pods", view, get(Json(Kind::Pod.as_list(Vec::new(), 0))))
        .route(&format!("{PODS}/{{name}}/log"), view_member, get(read::log))
        .route(CLUSTERS, view, list(Kind::Cluster))
        .route(CLUSTERS, apply, post(write::create_cluster))
        .route(&cluster, view, item(Kind::Cluster))
        .route(&cluster, apply, put(write::update_cluster).patch(write::update_cluster))
        .route(
            &cluster,
            |name| Need::new(Right::Administer, "delete cluster").on(name),
            deletion(Kind::Cluster),
        )
        .route(&format!("{cluster}/plan"), view_cluster, get(read::plan))
        .route(&scale, view_cluster, get(write::get_scale))
        .route(&scale, |name| Need::new(Right::Operate, "scale").on(name), change_scale)
}

pub async fn no_such_path() -> Response {
    failure(Error::not_found("Ebb has only pods (in namespace default), nodes, volumes and clusters"))
}
