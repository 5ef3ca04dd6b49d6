//! The conditions of clusters and nodes. They come from the same fresh judgements as `ebb` shows, so they can change
//! with no change in the store.

use ebb_api::{HostRow, State, Status};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::answer::{Answer, not_found};
use crate::backend::Backend;
use crate::render::{Kind, Rendered};

/// Completes those of the items that are clusters or nodes.
pub async fn add(app: &impl Backend, mut items: Vec<&mut Rendered>) {
    let nodes = Vec::from_iter(items.extract_if(.., |item| item.object["kind"] == Kind::Node.name()));
    let hosts = if nodes.is_empty() { Vec::new() } else { app.hosts().await };
    for node in nodes {
        if let Ok(index) = hosts.binary_search_by_key(&node.name(), |host| &host.name) {
            complete_node(node, &hosts[index]);
        }
    }
    items.retain(|item| item.object["kind"] == Kind::Cluster.name());
    let mut judging = Vec::new();
    for item in &items {
        judging.push(app.status(item.name()));
    }
    let statuses = join_all(judging).await;
    for (item, status) in items.into_iter().zip(statuses) {
        let Ok(status) = status else { continue };
        item.object["status"]["observedGeneration"] = status.generation.into();
        item.object["status"]["conditions"] = conditions(&status);
        item.set_phase(phase(status.state));
    }
}

fn complete_node(node: &mut Rendered, host: &HostRow) {
    let status = if host.safe_to_stop { "True" } else { "False" };
    let condition = json!({"type": "SafeToStop", "status": status, "message": host.waiting_on});
    node.object["status"]["conditions"].as_array_mut().expect("a node has conditions").push(condition);
    let cells =
        [("Members", json!(host.members)), ("Clients", json!(host.clients)), ("Safe-To-Stop", json!(status))];
    cells.into_iter().for_each(|(heading, value)| node.set_cell(Kind::Node, heading, value));
}

fn phase(state: State) -> String {
    match state {
        State::Converged => "Settled".into(),
        State::Creating | State::Converging => "Changing".into(),
        other => format!("{other:?}"),
    }
}

/// The messages hold no figure that changes, which would make `kubectl diff` find a difference.
fn conditions(status: &Status) -> Value {
    let condition = |name: &str, holds: Option<bool>, message: Option<&String>| {
        json!({
            "type": name,
            "status": holds.map_or("Unknown", |holds| if holds { "True" } else { "False" }),
            "observedGeneration": status.generation,
            "reason": phase(status.state),
            "message": message.map_or("", String::as_str),
        })
    };
    let undone = status.rollback.as_ref();
    let undone = undone
        .map(|it| format!("the config of generation {} was rolled back: {}", it.from_generation, it.reason));
    let advice = (!status.is_settled()).then(|| format!("`ebb status {}` says why", status.name));
    let is_writable = status.shards.total > 0 && status.shards.writable == status.shards.total;
    json!([
        condition("Settled", Some(status.is_settled()), undone.as_ref().or(advice.as_ref())),
        condition("RolledBack", Some(undone.is_some()), undone.as_ref()),
        condition("Writable", status.database_up.then_some(is_writable), None),
    ])
}

pub async fn complete(app: &impl Backend, kind: Kind, name: &str) -> Answer<Rendered> {
    let mut item = kind.get(&app.objects(), name).ok_or_else(|| not_found(kind, name))?;
    add(app, vec![&mut item]).await;
    Ok(item)
}
