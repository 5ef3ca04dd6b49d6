//! `ebb compare`.

use std::time::Duration;

use anyhow::{Result, ensure};
use ebb_api::words::{count, list};
use ebb_api::{Client, ComparisonStatus, ErrorKind};

use crate::output::{Format, Progress};

pub async fn run(client: &Client, name: &str, format: Format) -> Result<()> {
    let mut progress = Progress::new();
    let round = loop {
        match client.compare(name).await {
            // The orchestrator has waited some seconds before it says so.
            Err(error) if error.kind == ErrorKind::Conflict => {
                progress.show(|| error.message.clone(), || error.message.clone());
            }
            round => break round?,
        }
    };
    let found = loop {
        let status = client.status(name).await?;
        if status.comparison.shards_left == 0
            && status.comparison.as_of.is_some_and(|at| at.as_millisecond() >= round)
        {
            break status.comparison;
        }
        let line = || {
            let why = status.waiting_on.last().map(|wait| format!("; {wait}")).unwrap_or_default();
            format!("{} left to compare{why}", count(status.comparison.shards_left as usize, "shard"))
        };
        progress.show(line, line);
        tokio::time::sleep(Duration::from_millis(250)).await;
    };
    drop(progress);
    format.print(&found, text)?;
    ensure!(found.mismatches.is_empty(), "replicas differ; see `ebb status {name}`");
    Ok(())
}

fn text(found: &ComparisonStatus) -> String {
    if found.mismatches.is_empty() {
        return "the replicas of every shard hold the same rows\n".into();
    }
    let lines = found.mismatches.iter();
    lines.map(|it| format!("shard {}: no replica agrees with {}\n", it.shard, list(&it.members))).collect()
}
