//! `get`, with selectors and watches, and `logs`.

use std::{convert::Infallible, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::{Path, Query, State},
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use ebb_api::{Error, LogPosition};
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    Answer, not_found,
    render::{Kind, Rendered},
};
use crate::{feed::View, server::App};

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

    fn matches(&self, item: &Rendered) -> bool {
        let value_at = |pointer| item.object.pointer(pointer).and_then(Value::as_str);
        self.0.iter().all(|(pointer, equal, value)| (value_at(pointer) == Some(value)) == *equal)
    }
}

fn wants_table(headers: &HeaderMap) -> bool {
    headers
        .get(header::ACCEPT)
        .and_then(|accept| accept.to_str().ok())
        .is_some_and(|accept| accept.contains("as=Table"))
}

pub async fn get(kind: Kind, State(app): State<App>, Path(name): Path<String>, headers: HeaderMap) -> Answer {
    let objects = &app.service.feed.read().objects;
    let item = kind.get(objects, &name).ok_or_else(|| not_found(kind, &name))?;
    Ok(Json(if wants_table(&headers) { kind.as_table(vec![item], objects.version) } else { item.object }))
}

pub async fn list(
    kind: Kind,
    State(app): State<App>,
    Query(options): Query<ListOptions>,
    headers: HeaderMap,
) -> Answer<Response> {
    let (selector, table) = (Selector::parse(&options)?, wants_table(&headers));
    if matches!(options.watch.as_str(), "true" | "1") {
        return Ok(watch(app, Watcher { kind, selector, table, version: 0 }, &options));
    }
    let objects = &app.service.feed.read().objects;
    let items = kind.list(objects).into_iter().filter(|item| selector.matches(item)).collect();
    let shape = if table { Kind::as_table } else { Kind::as_list };
    Ok(Json(shape(kind, items, objects.version)).into_response())
}

struct Watcher {
    kind: Kind,
    selector: Selector,
    table: bool,
    version: u64,
}

impl Watcher {
    fn lines(&self, events: impl Iterator<Item = (&'static str, Rendered)>) -> String {
        let line = |(event, item): (_, Rendered)| {
            let object = if self.table { self.kind.as_table(vec![item], self.version) } else { item.object };
            format!("{}\n", json!({"type": event, "object": object}))
        };
        events.filter(|(_, item)| self.selector.matches(item)).map(line).collect()
    }

    fn everything(&mut self, view: &View, with_bookmark: bool) -> String {
        self.version = view.objects.version;
        let mut lines = self.lines(self.kind.list(&view.objects).into_iter().map(|item| ("ADDED", item)));
        if with_bookmark {
            let annotations = json!({"k8s.io/initial-events-end": "true"});
            let metadata = json!({"resourceVersion": self.version.to_string(), "annotations": annotations});
            let object = json!({"kind": self.kind.name(), "apiVersion": self.kind.api_version(), "metadata": metadata});
            lines += &format!("{}\n", json!({"type": "BOOKMARK", "object": object}));
        }
        lines
    }

    /// The next lines to send, if there are any yet, and whether the watch can go on after them.
    fn news(&mut self, view: &View) -> Option<(String, bool)> {
        let Some(recent) = view.since(self.version) else {
            let expired = super::status(410, "Expired", "that resourceVersion is too old; list again");
            return Some((format!("{}\n", json!({"type": "ERROR", "object": expired})), false));
        };
        self.version = view.objects.version;
        let lines = self.lines(recent.filter_map(|logged| self.kind.event(&view.objects, logged)));
        (!lines.is_empty()).then_some((lines, true))
    }
}

fn watch(app: App, mut watcher: Watcher, options: &ListOptions) -> Response {
    watcher.version = options.resource_version.parse().unwrap_or(0);
    let from_nothing = watcher.version == 0 || options.send_initial_events;
    let first =
        from_nothing.then(|| watcher.everything(&app.service.feed.read(), options.send_initial_events));
    let rest = stream::unfold(Some((app, watcher)), async |state| {
        let (app, mut watcher) = state?;
        let (lines, goes_on) = app.service.feed.until(|view| watcher.news(view)).await;
        Some((lines, goes_on.then_some((app, watcher))))
    });
    let body = Body::from_stream(stream::iter(first).chain(rest).map(Ok::<_, Infallible>));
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

pub async fn log(
    State(app): State<App>,
    Path(pod): Path<String>,
    Query(options): Query<LogOptions>,
) -> Answer<Body> {
    if options.previous || options.since_seconds.is_some() || options.since_time.is_some() {
        let advice = "a log runs on through restarts, and can be cut only by lines; use --tail";
        return Err(Error::invalid(advice).into());
    }
    let from = options.tail_lines.map_or(LogPosition::Offset(0), LogPosition::LastLines);
    let first = app.service.log(&pod, from).await?;
    let rest = stream::unfold((app, pod, first.next), move |(app, pod, offset)| async move {
        let chunk = app.service.log(&pod, LogPosition::Offset(offset)).await.ok()?;
        if chunk.text.is_empty() {
            options.follow.then(|| tokio::time::sleep(LOG_POLL))?.await;
        }
        Some((chunk.text, (app, pod, chunk.next)))
    });
    Ok(Body::from_stream(stream::iter([first.text]).chain(rest).map(Ok::<_, Infallible>)))
}
