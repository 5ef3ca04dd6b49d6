//! Commands that ask the orchestrator for a change. It alone judges them, so `kubectl` meets the same refusals.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Result;
use ebb_api::{Client, Command, Error, Home, Manifest, PodSelection, Scale, parse_manifests};

use crate::args::{Change, Delete, DryRun};
use crate::output::{self, Format};
use crate::view;

const FOR_REAL: DryRun = DryRun { dry_run: false };
const LARGEST_SPEC_FILE: u64 = 4 << 20;

pub async fn run(home: &Home, change: Change, format: Format) -> Result<()> {
    let (command, DryRun { dry_run }) = match change {
        Change::Apply { file, if_generation, mode } => {
            (Command::Apply { manifests: read_manifests(&file)?, if_generation }, mode)
        }
        Change::Scale { name, members, zones, coordinator_zones, drain_rate, volume_size, mode } => {
            let scale = Scale { members, zones, coordinator_zones, drain_rate, volume_size };
            (Command::Scale { cluster: name, scale }, mode)
        }
        Change::Retire { hosts, undo, mode } => (Command::Retire { hosts, undo }, mode),
        Change::Replace { name, members, mode } => (Command::Replace { cluster: name, members }, mode),
        Change::Cancel { name, mode } => (Command::Cancel { cluster: name }, mode),
        Change::Pause { name } => (Command::Pause { cluster: name, paused: true }, FOR_REAL),
        Change::Resume { name } => (Command::Pause { cluster: name, paused: false }, FOR_REAL),
        Change::Maintenance { hosts, period } => {
            (Command::Maintenance { hosts, duration: period.0 }, FOR_REAL)
        }
        Change::Forget { host, mode } => (Command::Forget { host }, mode),
        Change::Delete(Delete::Pods { all, pods, new_addresses }) => {
            let pods = if all { PodSelection::All } else { PodSelection::Named(pods) };
            (Command::DeletePods { pods, new_addresses }, FOR_REAL)
        }
        Change::Delete(Delete::Cluster { name, destroy_data }) => {
            (Command::DeleteCluster { cluster: name, destroy_data }, FOR_REAL)
        }
        Change::Recover { name, accept_data_loss, mode } => {
            return recover(home, &name, accept_data_loss, mode, format).await;
        }
    };
    let outcome = Client::for_home(home)?.command(command, dry_run).await?;
    let warnings =
        outcome.warnings.iter().chain(outcome.clusters.iter().flat_map(|preview| &preview.warnings));
    warnings.for_each(|warning| output::note(&format!("warning: {warning}")));
    format.print(&outcome, view::change::outcome)
}

fn read_manifests(file: &Path) -> Result<Vec<Manifest>, Error> {
    let from_stdin = file == Path::new("-");
    let name = if from_stdin { "standard input".into() } else { file.display().to_string() };
    let unreadable = |error| Error::invalid(format!("cannot read {name}: {error}"));
    let source: Box<dyn Read> =
        if from_stdin { Box::new(std::io::stdin()) } else { Box::new(File::open(file).map_err(unreadable)?) };
    let mut bytes = Vec::new();
    if source.take(LARGEST_SPEC_FILE).read_to_end(&mut bytes).map_err(unreadable)? as u64 == LARGEST_SPEC_FILE
    {
        return Err(Error::invalid(format!("{name} is 4 MiB or more, which is too large for a spec")));
    }
    parse_manifests(&bytes).map_err(|error| Error::new(error.kind, format!("{name}: {error}")))
}

async fn recover(
    home: &Home,
    name: &str,
    accepted: Option<String>,
    mode: DryRun,
    format: Format,
) -> Result<()> {
    if let Some(other) = accepted.filter(|accepted| accepted != name) {
        let message = format!("--accept-data-loss names {other:?}, but the cluster to recover is {name:?}");
        return Err(Error::refused(message).into());
    }
    let recovery = Client::for_home(home)?.recover(name, mode.dry_run).await?;
    format.print(&recovery, view::change::recovery)
}
