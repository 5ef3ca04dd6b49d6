//! One JSON file for a bug report. It holds only what a viewer may read, so it has no password, value or key's name.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_api::{Client, Diagnosis, LogPosition, OPERATOR_POD};
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::timeout;

const LOG_LINES: usize = 200;
const LOGS_AT_ONCE: usize = 32;
/// A silent host must not hold up a report about it.
const LOG_PATIENCE: Duration = Duration::from_secs(5);

/// A part that can't be read has its error instead, since the rest is still worth sending.
fn part(answer: ebb_api::Result<impl Serialize>) -> Value {
    answer.map_or_else(|error| json!({"error": error.message}), |it| json!(it))
}

/// `diagnosis` must name no hash tag.
pub async fn write(client: &Client, diagnosis: &Diagnosis, path: &Path) -> Result<()> {
    let status = &diagnosis.symptoms.status;
    let name = &status.name;
    let pods = status.members.iter().map(|member| member.name.as_str()).chain([OPERATOR_POD]);
    let log = async |pod: &str| {
        let chunk = timeout(LOG_PATIENCE, client.log(pod, LogPosition::LastLines(LOG_LINES))).await;
        let chunk = chunk.unwrap_or_else(|_| Err(ebb_api::Error::failed("its host did not answer")));
        (pod.to_owned(), part(chunk.map(|it| Vec::from_iter(it.text.lines().map(str::to_owned)))))
    };
    let logs = stream::iter(pods).map(log).buffer_unordered(LOGS_AT_ONCE).collect::<BTreeMap<_, _>>();
    let (logs, slowlog) = tokio::join!(logs, client.slowlog(name, None));
    let slowlog = slowlog.map(|mut it| {
        it.rows.iter_mut().for_each(|row| row.key = None);
        it
    });
    // Labels and annotations are a person's own text, and could hold anything.
    let spec =
        client.clusters().await.map(|rows| rows.into_iter().find(|it| it.name == *name).map(|it| it.spec));
    let own_pods = client.pods().await.map(|mut rows| {
        rows.retain(|row| row.cluster.as_ref().is_none_or(|cluster| cluster == name));
        rows
    });
    let hosts = client.hosts().await.map(|mut rows| {
        rows.iter_mut().for_each(|row| row.labels.clear());
        rows
    });
    let bundle = json!({
        "version": ebb_release::own().to_string(),
        "diagnosis": diagnosis,
        "spec": part(spec),
        "hosts": part(hosts),
        "pods": part(own_pods),
        "shards": part(client.shards(name).await),
        "history": part(client.history(Some(name.clone())).await),
        "ledger": part(client.ledger(name).await),
        "events": part(client.events(Some(name), 0).await),
        "slowlog": part(slowlog),
        "logs": logs,
    });
    let mut options = OpenOptions::new();
    let file = options.write(true).create(true).truncate(true).mode(0o600).open(path);
    file.and_then(|mut it| writeln!(it, "{bundle:#}"))
        .with_context(|| format!("cannot write {}", path.display()))
}
