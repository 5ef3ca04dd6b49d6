//! The paths of the Kubernetes API, what each asks of its caller, and what their handlers may use.

use std::ops::Deref;

use axum::routing::{delete, get, post, put};
use axum::{Extension, Json};
use ebb_api::{
    Advice, Command, HostRow, LogChunk, LogPosition, Need, Objects, Outcome, Result, Right, Selection, Status,
};
use ebb_kube::discovery::{self, CLUSTERS, PODS};
use ebb_kube::{Backend, Event, Kind, Logged, nodes, read, write};

use super::app::App;
use super::gate::{NeedOf, Routes};
use crate::feed::View;

/// A write is checked again as the command that it becomes.
pub fn routes() -> Routes {
    let list =
        |kind| get(move |app: Extension<App>, options, headers| read::list(kind, app, options, headers));
    let item = |kind| get(move |app: Extension<App>, name, headers| read::get(kind, app, name, headers));
    let deletion = |kind| {
        delete(move |app: Extension<App>, name, options, body| write::delete(kind, app, name, options, body))
    };
    let view_member: NeedOf = |name| Need::new(Right::View, "get").on_members(&[name.into()]);
    let view_cluster: NeedOf = |name| Need::new(Right::View, "get").on(name);
    let delete_member: NeedOf = |name| Need::new(Right::Operate, "delete pods").on_members(&[name.into()]);
    // It may create the cluster, which no selector covers yet.
    let apply: NeedOf = |name| Need::new(Right::Operate, "apply").filtered().of(name);
    let mut routes = Routes::default().route("/openapi/v2", view, get(discovery::open_api_v2()));
    for (path, document) in discovery::documents() {
        routes = routes.route(path, view, get(Json(document)));
    }
    for (kind, path) in [(Kind::Pod, PODS), (Kind::Volume, "/apis/ebb/v1/volumes")] {
        let (one, refuse) = (format!("{path}/{{name}}"), move |name| write::read_only(kind, name));
        routes = routes
            .route(path, view, list(kind))
            .route(&one, view_member, item(kind).put(refuse).patch(refuse))
            .route(&one, delete_member, deletion(kind));
    }
    let (node, cluster) = ("/api/v1/nodes/{name}", format!("{CLUSTERS}/{{name}}"));
    let (scale, eviction) = (format!("{cluster}/scale"), format!("{PODS}/{{name}}/eviction"));
    let change_node = deletion(Kind::Node).put(nodes::update::<App>).patch(nodes::update::<App>);
    let change_scale = put(write::update_scale::<App>).patch(write::update_scale::<App>);
    routes
        .route("/api/v1/nodes", view, list(Kind::Node))
        .route(node, view, item(Kind::Node))
        .route(node, |name| Need::new(Right::Operate, "cordon").of(name), change_node)
        .route(&eviction, |name| Need::new(Right::Operate, "retire").of(name), post(nodes::evict::<App>))
        .route("/api/v1/pods", view, list(Kind::Pod))
        .route("/api/v1/namespaces/{other}/pods", view, get(Json(Kind::Pod.as_list(Vec::new(), 0))))
        .route(&format!("{PODS}/{{name}}/log"), view_member, get(read::log::<App>))
        .route(CLUSTERS, view, list(Kind::Cluster))
        .route(CLUSTERS, apply, post(write::create_cluster::<App>))
        .route(&cluster, view, item(Kind::Cluster))
        .route(&cluster, apply, put(write::update_cluster::<App>).patch(write::update_cluster::<App>))
        .route(
            &cluster,
            |name| Need::new(Right::Administer, "delete cluster").on(name),
            deletion(Kind::Cluster),
        )
        .route(&format!("{cluster}/plan"), view_cluster, get(read::plan::<App>))
        .route(&scale, view_cluster, get(write::get_scale::<App>))
        .route(&scale, |name| Need::new(Right::Operate, "scale").on(name), change_scale)
}

fn view(_: &str) -> Need {
    Need::new(Right::View, "get").filtered()
}

impl Backend for App {
    fn objects(&self) -> impl Deref<Target = Objects> {
        self.service.feed.objects()
    }

    async fn next_events(&self, kind: Kind, version: &mut u64) -> Option<Vec<Event>> {
        let look = |view: &View| {
            let Some(recent) = view.since(*version) else { return Some(None) };
            *version = view.objects.version;
            let recent = recent.map(|it| Logged {
                version: it.version,
                change: &it.change,
                created: it.created,
                removed: it.removed.as_ref(),
            });
            let events: Vec<_> = recent.flat_map(|logged| kind.events(&view.objects, &logged)).collect();
            (!events.is_empty()).then_some(Some(events))
        };
        self.service.feed.until(look).await
    }

    async fn hosts(&self) -> Vec<HostRow> {
        self.service.hosts().await
    }

    async fn status(&self, cluster: &str) -> Result<Status> {
        self.service.status(cluster).await
    }

    async fn plan(&self, clusters: &Selection) -> Result<Vec<Advice>> {
        self.service.plan(clusters).await
    }

    async fn log(&self, pod: &str, from: LogPosition) -> Result<LogChunk> {
        self.service.log(pod, from).await
    }

    fn has_selector(&self) -> bool {
        self.grant.selector.is_some()
    }

    fn covered<T>(&self, rows: Vec<T>, clusters_of: impl Fn(&T) -> Vec<&str>) -> Vec<T> {
        App::covered(self, rows, clusters_of)
    }

    async fn permit(&self, need: &Need) -> Result<()> {
        self.access().permit(need).await.map(drop)
    }

    async fn check_can_save(&self) -> Result<()> {
        self.service.check_keepers_can_save().await
    }

    async fn command(&self, command: Command, dry_run: bool) -> Result<Outcome> {
        self.access().command(command, dry_run).await
    }
}
