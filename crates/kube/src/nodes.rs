//! `label`, `cordon`, `uncordon` and `drain`.
//!
//! A member can't start elsewhere without its data, so an eviction retires the pod's host. It is then answered as if a
//! disruption budget held it, which makes `kubectl drain` ask again, until that host is safe to stop.

use std::collections::BTreeMap;

use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Path, Query},
    http::{HeaderMap, StatusCode},
};
use ebb_api::{Command, Error, Need, OPERATOR_POD, PodSelection, Right};
use serde_json::{Value, json};

use crate::answer::{Answer, not_found, status};
use crate::backend::Backend;
use crate::gateway_pod::GATEWAY;
use crate::render::Kind;
use crate::write::{WriteOptions, current, read_only, updated};

pub async fn update<B: Backend>(
    Extension(app): Extension<B>,
    Path(name): Path<String>,
    Query(options): Query<WriteOptions>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer {
    let mut before = current(&app, Kind::Node, &name)?;
    let mut after = updated(before.clone(), &headers, &body)?;
    // `kubectl label` sends a patch even if it has nothing to change.
    if after == before {
        app.permit(&Need::new(Right::Operate, "label").of(&name)).await?;
        return Ok(Json(before));
    }
    let take_flag = |node: &mut Value| node.get_mut("spec")?.as_object_mut()?.remove("unschedulable");
    let (was_flagged, labels) = (take_flag(&mut before), take_label_changes(&mut before, &mut after)?);
    let flag = take_flag(&mut after).map_or(Some(false), |flag| flag.as_bool());
    let command = match flag.filter(|_| ["metadata", "spec"].iter().all(|key| before[key] == after[key])) {
        Some(flag) if !labels.is_empty() && was_flagged == Some(flag.into()) => {
            Command::Label { hosts: vec![name.clone()], labels }
        }
        Some(_) if !labels.is_empty() => {
            return Err(Error::invalid("change a node's labels and its cordon one at a time").into());
        }
        Some(true) => Command::Cordon { host: name.clone() },
        Some(false) => Command::Retire { hosts: vec![name.clone()], undo: true },
        None => return read_only(Kind::Node, Path(name)).await,
    };
    options.run(&app, command).await?;
    current(&app, Kind::Node, &name).map(Json)
}

fn take_label_changes(before: &mut Value, after: &mut Value) -> Answer<BTreeMap<String, Option<String>>> {
    let take = |node: &mut Value| {
        let labels =
            node.get_mut("metadata").and_then(Value::as_object_mut).and_then(|it| it.remove("labels"));
        serde_json::from_value::<BTreeMap<String, String>>(labels.unwrap_or(json!({})))
            .map_err(|error| Error::invalid(format!("labels: {error}")))
    };
    let (before, after) = (take(before)?, take(after)?);
    let changed = before.keys().chain(after.keys()).filter(|key| before.get(*key) != after.get(*key));
    Ok(changed.map(|key| (key.clone(), after.get(key).cloned())).collect())
}

pub async fn evict<B: Backend>(
    Extension(app): Extension<B>,
    Path(pod): Path<String>,
    Query(mut options): Query<WriteOptions>,
    body: Bytes,
) -> Answer<(StatusCode, Json<Value>)> {
    let eviction: Value = serde_json::from_slice(&body).unwrap_or_default();
    options.dry_run = options.dry_run.or(eviction["deleteOptions"]["dryRun"][0].as_str().map(Into::into));
    let evicted =
        || (StatusCode::CREATED, Json(json!({"kind": "Status", "apiVersion": "v1", "status": "Success"})));
    // It keeps its name when it moves, so its host may no longer be the one that is being drained.
    if pod == OPERATOR_POD {
        let command = Command::DeletePods { pods: PodSelection::Named(vec![pod]), new_addresses: false };
        return options.run(&app, command).await.map(|_| evicted());
    }
    let host = {
        let objects = &app.objects();
        let name = objects.pods.get(&pod).map(|it| &it.host).or(objects.volumes.get(&pod).map(|it| &it.host));
        let name = name.map(String::as_str).or(pod.strip_prefix(GATEWAY));
        name.and_then(|name| objects.hosts.get(name)).map(|host| (host.metadata.name.clone(), host.retiring))
    };
    if let Some((host, false)) = &host {
        options.terms.is_drain = true;
        options.run(&app, Command::Retire { hosts: vec![host.clone()], undo: false }).await?;
    }
    if options.dry_run.is_some() && host.is_some() {
        return Ok(evicted());
    }
    let awaited = app.hosts().await.into_iter().find(|row| {
        host.as_ref().is_some_and(|(host, _)| row.name == *host)
            && !(row.safe_to_stop && pod.starts_with(GATEWAY))
    });
    let row = awaited.ok_or_else(|| not_found(Kind::Pod, &pod))?;
    let why = format!(
        "{} is retiring, and {}",
        row.name,
        row.waiting_on.as_deref().unwrap_or("the pod has yet to move")
    );
    let code = StatusCode::TOO_MANY_REQUESTS;
    Ok((code, Json(status(code.as_u16(), "TooManyRequests", &why))))
}
