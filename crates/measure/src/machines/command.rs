//! The `ebb` program under test, called as a script would call it.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::process::Command;

pub const NAME: &str = "measured";

pub struct Ebb {
    pub program: PathBuf,
    /// `None` for the usual one.
    pub home: Option<PathBuf>,
}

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
    pub sidelined: bool,
    pub bytes: u64,
}

#[derive(Clone, Deserialize)]
pub struct Coordinators {
    pub leader: Option<String>,
}

#[derive(Deserialize, Serialize)]
pub struct Shard {
    /// The first and the last.
    pub slots: [u16; 2],
    pub replicas: Vec<Replica>,
}

#[derive(Deserialize, Serialize)]
pub struct Replica {
    pub member: String,
    pub full: bool,
}

#[derive(Deserialize, Serialize)]
pub struct Address {
    pub address: IpAddr,
    /// Of the gateways that serve it.
    pub hosts: Vec<String>,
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

impl Status {
    pub fn host_of(&self, member: &str) -> Result<String> {
        let found = self.members.iter().find(|it| it.name == member);
        Ok(found.with_context(|| format!("{member} is not a member"))?.host.clone())
    }

    pub fn leaders_host(&self) -> Result<String> {
        self.host_of(self.coordinator_health.leader.as_ref().context("there is no leader")?)
    }
}

impl Ebb {
    pub fn at(program: &Path) -> Ebb {
        Ebb { program: program.into(), home: None }
    }

    pub async fn run(&self, line: &str) -> Result<String> {
        let home = self.home.as_ref().map(|home| format!("--home {} ", home.display()));
        output_of(&self.program, &(home.unwrap_or_default() + line)).await
    }

    pub async fn ready_hosts(&self) -> Result<usize> {
        let hosts = self.json("get hosts").await?;
        Ok(hosts.as_array().into_iter().flatten().filter(|host| host["ready"] == true).count())
    }

    pub async fn json(&self, line: &str) -> Result<Value> {
        self.parse(line).await
    }

    pub async fn status(&self) -> Result<Status> {
        self.parse(&format!("status {NAME}")).await
    }

    pub async fn shards(&self) -> Result<Vec<Shard>> {
        self.parse(&format!("shards {NAME}")).await
    }

    /// Fails in releases before 0.6.0.
    pub async fn addresses(&self) -> Result<Vec<Address>> {
        self.parse(&format!("clients {NAME} --by-address")).await
    }

    /// The hosts whose members this command would remove.
    pub async fn leavers(&self, scale: &str) -> Result<Vec<String>> {
        let preview = self.json(&format!("{scale} --dry-run")).await?;
        let leaving = preview["clusters"][0]["leaving"].as_array().into_iter().flatten();
        Ok(leaving.filter_map(|leaver| leaver["host"].as_str().map(String::from)).collect())
    }

    pub async fn volumes(&self) -> Result<Vec<PathBuf>> {
        #[derive(Deserialize)]
        struct Volume {
            path: PathBuf,
        }
        Ok(self.parse::<Vec<Volume>>("get volumes").await?.into_iter().map(|volume| volume.path).collect())
    }

    /// Writes `record` to `file`, with the events so far.
    pub async fn record(&self, file: &Path, mut record: Value) -> Result<()> {
        record["events"] = self.json("events").await?;
        std::fs::write(file, record.to_string()).with_context(|| format!("cannot write {}", file.display()))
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

/// Runs a program, which must succeed. `line` is split at spaces.
pub async fn output_of(program: impl AsRef<Path>, line: &str) -> Result<String> {
    let (program, name) = (program.as_ref(), program.as_ref().display());
    let output = Command::new(program).args(line.split(' ')).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {name}"))?;
    ensure!(output.status.success(), "`{name} {line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
