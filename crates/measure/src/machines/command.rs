//! The `ebb` program under test, called as a script would call it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::process::Command;

pub const NAME: &str = "measured";

pub struct Ebb(pub PathBuf);

/// The fields of `status` that every release has.
#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Status {
    pub converged: bool,
    pub database_up: bool,
    pub members: Vec<Member>,
    pub coordinator_health: Coordinators,
    pub shards: Shards,
    pub drain: Drain,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Shards {
    pub total: u32,
    pub fully_replicated: u32,
}

#[derive(Clone, Deserialize)]
pub struct Member {
    pub name: String,
    pub host: String,
    pub up: bool,
    pub bytes: u64,
}

#[derive(Clone, Deserialize)]
pub struct Coordinators {
    pub leader: Option<String>,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Drain {
    pub bytes_moved: u64,
    pub bytes_left: u64,
    pub eta_seconds: Option<f64>,
    /// These two came later.
    pub bytes_to_read_back: Option<u64>,
    pub pace_percent: Option<u8>,
}

impl Ebb {
    /// `line` is split at spaces.
    pub async fn run(&self, line: &str) -> Result<String> {
        let output = Command::new(&self.0).args(line.split(' ')).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "`ebb {line}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    pub async fn json(&self, line: &str) -> Result<Value> {
        self.parse(line).await
    }

    pub async fn status(&self) -> Result<Status> {
        self.parse(&format!("status {NAME}")).await
    }

    pub async fn endpoint(&self) -> Result<String> {
        let printed = self.run(&format!("endpoint {NAME}")).await?;
        Ok(printed.lines().next().context("no endpoint was printed")?.into())
    }

    pub async fn create(&self, spec: &str) -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        let document =
            format!("apiVersion: ebb/v1\nkind: Cluster\nmetadata: {{name: {NAME}}}\nspec: {{{spec}}}\n");
        std::fs::write(&file, document)?;
        self.run(&format!("apply --if-generation 0 -f {}", file.path().display())).await?;
        self.run(&format!("wait {NAME} --timeout 5m")).await.map(drop)
    }

    async fn parse<T: DeserializeOwned>(&self, line: &str) -> Result<T> {
        let printed = self.run(&format!("{line} -o json")).await?;
        serde_json::from_str(&printed).with_context(|| format!("cannot read what `ebb {line}` printed"))
    }
}
