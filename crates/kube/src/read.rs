//! `get`, with selectors and watches, and `logs`.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query},
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use ebb_api::{Error, LogPosition, Need, OPERATOR_POD, Right};
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::answer::{Answer, not_found};
use crate::backend::Backend;
use crate::render::{Event, Kind, Rendered};
use crate::{conditions, gateway_pod};

/// How often a watch of clusters or nodes has them judged again.
const JUDGEMENT_POLL: Duration = Duration::from_millis(500);
const PHASE: &str = "/status/phase";
const NODE: &str = "/spec/nodeName";
const LOG_POLL: Duration = Duration::from_millis(200);

#[derive(Deserialize, Default)]
#[serde(rename_all = "camelCase", default)]
pub struct ListOptions {
    watch: String,
    resource_version: String,
    field_selector: String,
    label_selector: String,
    send_initial_events: bool,
}

/// Terms of `a=b` and `a!=b`, as JSON pointers. Anything else is an error, since ignoring it could delete too much.
struct Selector(Vec<(String, bool, String)>);

impl Selector {
    fn parse(options: &ListOptions) -> Answer<Selector> {
        let fields = options.field_selector.split(',').map(|term| (term, true));
        let labels = options.label_selector.split(',').map(|term| (term, false));
        let parse = |(term, is_field): (&str, bool)| {
            let unsupported =
                || Error::invalid(format!("cannot select by {term:?}; write KEY=VALUE or KEY!=VALUE"));
            let (key, value) = term.split_once('=').ok_or_else(unsupported)?;
            let (key, equal) = key.strip_suffix('!').map_or((key, true), |key| (key, false));
            let pointer = match key.trim() {
                key @ ("metadata.name" | "metadata.namespace" | "spec.nodeName" | "status.phase")
                    if is_field =>
                {
                    format!("/{}", key.replace('.', "/"))
                }
                _ if is_field => return Err(unsupported()),
                key => format!("/metadata/labels/{}", key.replace('/', "~1")),
            };
            Ok((pointer, equal, value.trim_start_matches('=').trim().to_owned()))
        };
        let terms = fields.chain(labels).filter(|(term, _)| !term.is_empty());
        Ok(Selector(terms.map(parse).collect::<Result<_, _>>()?))
    }

    /// Keeps the items that match, complete with their conditions.
    async fn select<T>(&self, app: &impl Backend, items: Vec<(T, Rendered)>) -> Vec<(T, Rendered)> {
        let mut items = app.covered(items, |(_, item)| Vec::from_iter(item.cluster()));
        // Only clusters that may match are worth judging.
        items.retain(|(_, item)| self.matches(item, |pointer| pointer != PHASE));
        conditions::add(app, items.iter_mut().map(|(_, item)| item).collect()).await;
        items.retain(|(_, item)| self.matches(item, |_| true));
        items
    }

    fn node(&self) -> Option<&str> {
        self.0.iter().find(|(pointer, equal, _)| pointer == NODE && *equal).map(|(.., node)| node.as_str())
    }

    fn matches(&self, item: &Rendered, counts: fn(&str) -> bool) -> bool {
        let value_at = |pointer| item.object.pointer(pointer).and_then(Value::as_str);
        let mut terms = self.0.iter().filter(|(pointer, ..)| counts(pointer));
        terms.all(|(pointer, equal, value)| (value_at(pointer) == Some(value)) == *equal)
    }
}

/// Every object of the kind as this type of event, and the store's version.
fn every(kind: Kind, app: &impl Backend, event: &'static str) -> (Vec<Event>, u64) {
    let objects = &app.objects();
    (kind.list(objects).into_iter().map(|item| (event, item)).collect(), objects.version)
}

/// `kubectl` names its command, unless it is told not to.
fn may_be_a_drain(headers: &HeaderMap) -> bool {
    let command = headers.get("kubectl-command").and_then(|command| command.to_str().ok());
    command.is_none_or(|command| command.ends_with(" drain"))
}

/// `kubectl cordon` and `uncordon` exit 0 whatever becomes of their change, and fail only if they can't read the node.
async fn refuse_unsaved_cordon(kind: Kind, app: &impl Backend, headers: &HeaderMap) -> Answer<()> {
    let command = headers.get("kubectl-command").and_then(|command| command.to_str().ok());
    if kind == Kind::Node && command.is_some_and(|it| it.ends_with(" cordon") || it.ends_with(" uncordon")) {
        app.check_can_save().await?;
    }
    Ok(())
}

fn wants_table(headers: &HeaderMap) -> bool {
    headers
        .get(header::ACCEPT)
        .and_then(|accept| accept.to_str().ok())
        .is_some_and(|accept| accept.contains("as=Table"))
}

pub async fn get<B: Backend>(
    kind: Kind,
    Extension(app): Extension<B>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Answer {
    refuse_unsaved_cordon(kind, &app, &headers).await?;
    let version = app.objects().version;
    let item = conditions::complete(&app, kind, &name).await?;
    // Not at the gate, since `kubectl apply` creates a cluster only once it has been told that there is none.
    if kind == Kind::Cluster {
        app.permit(&Need::new(Right::View, "get").on(&name)).await?;
    }
    Ok(Json(if wants_table(&headers) { kind.as_table(vec![item], version) } else { item.object }))
}

/// What `ebb plan` says. It takes a search, so it is no part of the cluster's status.
pub async fn plan<B: Backend>(Extension(app): Extension<B>, Path(name): Path<String>) -> Answer {
    let plans = app.plan(&ebb_api::Selection::Named(vec![name.clone()])).await?;
    Ok(Json(json!(plans.first().ok_or_else(|| not_found(Kind::Cluster, &name))?)))
}

pub async fn list<B: Backend>(
    kind: Kind,
    Extension(app): Extension<B>,
    Query(options): Query<ListOptions>,
    headers: HeaderMap,
) -> Answer<Response> {
    refuse_unsaved_cordon(kind, &app, &headers).await?;
    let (selector, table) = (Selector::parse(&options)?, wants_table(&headers));
    if matches!(options.watch.as_str(), "true" | "1") {
        let watcher = Watcher { app, kind, selector, table, version: 0, statuses: BTreeMap::new() };
        return Ok(watch(watcher, &options).await);
    }
    let (mut items, version) = every(kind, &app, "ADDED");
    let mut draining = None;
    if let Some(node) = selector.node().filter(|_| kind == Kind::Pod) {
        let is_member =
            |(_, pod): &Event| pod.name() != OPERATOR_POD && selector.matches(pod, |it| it == NODE);
        // A drain cordons its node first, and must find the gateway whichever pods it selects.
        let is_cordoned = |host: &ebb_api::Host| host.cordoned || host.retiring;
        if may_be_a_drain(&headers) && app.objects().hosts.get(node).is_some_and(is_cordoned) {
            draining = gateway_pod::on(&app, node).await;
        } else if !items.iter().any(is_member) {
            items.extend(gateway_pod::on(&app, node).await.map(|pod| ("ADDED", pod)));
        }
    }
    let items =
        selector.select(&app, items).await.into_iter().map(|(_, item)| item).chain(draining).collect();
    let shape = if table { Kind::as_table } else { Kind::as_list };
    Ok(Json(shape(kind, items, version)).into_response())
}

struct Watcher<B> {
    app: B,
    kind: Kind,
    selector: Selector,
    table: bool,
    version: u64,
    /// Each object's status as last sent.
    statuses: BTreeMap<String, Value>,
}

impl<B: Backend> Watcher<B> {
    fn lines(&mut self, events: Vec<Event>) -> String {
        let line = |(event, item): Event| {
            if event == "DELETED" {
                self.statuses.remove(item.name());
            } else if self.kind != Kind::Volume {
                self.statuses.insert(item.name().into(), item.object["status"].clone());
            }
            let object = if self.table { self.kind.as_table(vec![item], self.version) } else { item.object };
            format!("{}\n", json!({"type": event, "object": object}))
        };
        events.into_iter().map(line).collect()
    }

    async fn everything(&mut self, with_bookmark: bool) -> String {
        let events;
        (events, self.version) = every(self.kind, &self.app, "ADDED");
        let mut lines = self.lines(self.selector.select(&self.app, events).await);
        if with_bookmark {
            let annotations = json!({"k8s.io/initial-events-end": "true"});
            let metadata = json!({"resourceVersion": self.version.to_string(), "annotations": annotations});
            let object = json!({"kind": self.kind.name(), "apiVersion": self.kind.api_version(), "metadata": metadata});
            lines += &format!("{}\n", json!({"type": "BOOKMARK", "object": object}));
        }
        lines
    }

    /// The next lines to send, which may be none. `None` if the changes that it needs are no longer kept.
    async fn news(&mut self) -> Option<String> {
        let kind = self.kind;
        let stored = self.app.next_events(kind, &mut self.version);
        let is_judged = matches!(kind, Kind::Cluster | Kind::Node);
        let patience = if is_judged { JUDGEMENT_POLL } else { Duration::MAX };
        let mut events = match timeout(patience, stored).await {
            Ok(events) => self.selector.select(&self.app, events?).await,
            Err(_) => Vec::new(),
        };
        if kind == Kind::Pod {
            // Most changes of a host leave its pods as they were.
            events.retain(|(event, item)| {
                *event != "MODIFIED" || self.statuses.get(item.name()) != Some(&item.object["status"])
            });
        }
        let mut lines = self.lines(events);
        if is_judged {
            let mut judged = self.selector.select(&self.app, every(kind, &self.app, "MODIFIED").0).await;
            // One that has changed in the store meanwhile comes in its turn.
            let stored_at =
                |item: &Rendered| item.object["metadata"]["resourceVersion"].as_str()?.parse().ok();
            judged.retain(|(_, item)| stored_at(item) <= Some(self.version));
            judged.retain(|(_, item)| self.statuses.get(item.name()) != Some(&item.object["status"]));
            lines += &self.lines(judged);
        }
        Some(lines)
    }
}

async fn watch(mut watcher: Watcher<impl Backend>, options: &ListOptions) -> Response {
    watcher.version = options.resource_version.parse().unwrap_or(0);
    let first = match watcher.version == 0 || options.send_initial_events {
        true => watcher.everything(options.send_initial_events).await,
        false => String::new(),
    };
    let rest = stream::unfold(Some(watcher), async |watcher| {
        let mut watcher = watcher?;
        let Some(lines) = watcher.news().await else {
            let expired =
                crate::answer::status(410, "Expired", "that resourceVersion is too old; list again");
            return Some((format!("{}\n", json!({"type": "ERROR", "object": expired})), None));
        };
        Some((lines, Some(watcher)))
    });
    let body = Body::from_stream(stream::iter([first]).chain(rest).map(Ok::<_, Infallible>));
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

#[derive(Deserialize, Default)]
#[serde(rename_all = "camelCase", default)]
pub struct LogOptions {
    follow: bool,
    tail_lines: Option<usize>,
    previous: bool,
    since_seconds: Option<u64>,
    since_time: Option<String>,
}

pub async fn log<B: Backend>(
    Extension(app): Extension<B>,
    Path(pod): Path<String>,
    Query(options): Query<LogOptions>,
) -> Answer<Body> {
    if options.previous || options.since_seconds.is_some() || options.since_time.is_some() {
        let advice = "a log runs on through restarts, and can be cut only by lines; use --tail";
        return Err(Error::invalid(advice).into());
    }
    let from = options.tail_lines.map_or(LogPosition::Offset(0), LogPosition::LastLines);
    let first = app.log(&pod, from).await?;
    let rest = stream::unfold((app, pod, first.next), move |(app, pod, offset)| async move {
        let chunk = app.log(&pod, LogPosition::Offset(offset)).await.ok()?;
        // The cluster's labels may have changed.
        if app.has_selector() {
            let need = Need::new(Right::View, "logs").on_members(std::slice::from_ref(&pod));
            app.permit(&need).await.ok()?;
        }
        if chunk.text.is_empty() {
            options.follow.then(|| tokio::time::sleep(LOG_POLL))?.await;
        }
        Some((chunk.text, (app, pod, chunk.next)))
    });
    Ok(Body::from_stream(stream::iter([first.text]).chain(rest).map(Ok::<_, Infallible>)))
}
