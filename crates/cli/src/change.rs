//! Commands that ask the orchestrator for a change. It alone judges them, so `kubectl` meets the same refusals.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{IsTerminal, Read, stderr, stdin};
use std::path::Path;

use anyhow::{Context, Result};
use ebb_api::{
    Action, Client, Command, Error, Home, Manifest, Outcome, PodSelection, Preview, RecoveryRequest, Resize,
    Shown, Terms, parse_manifests, validate_name,
};
use ebb_host::files;
use serde::{Deserialize, Serialize};

use crate::args::{Change, Delete};
use crate::flags::{DryRun, Limits};
use crate::outcome::show;
use crate::output::{self, Format};
use crate::selection::Clusters;
use crate::{maintenance, view};

const FOR_REAL: DryRun = DryRun { dry_run: false };
const LARGEST_SPEC_FILE: u64 = 4 << 20;

pub async fn run(home: &Home, change: Change, format: Format) -> Result<()> {
    let asks = matches!(change, Change::Apply { yes, .. } | Change::Scale { yes, .. } | Change::Undo { yes, .. } if !yes.yes);
    let each = |clusters: Clusters, action| Command::Each { clusters: clusters.into(), action };
    let forced = |command: Command, force| if force { Command::Forced(command.into()) } else { command };
    let limited = |command: Command, limits: Limits| {
        let terms = Terms { limits: limits.into(), ..Terms::default() };
        if terms == Terms::default() { command } else { Command::With { command: command.into(), terms } }
    };
    let (command, DryRun { dry_run }) = match change {
        Change::Apply { file, if_generation, force, limits, pace, mode, .. } => {
            let apply = Command::Apply { manifests: read_manifests(&file)?, if_generation };
            (limited(forced(pace.of(apply), force), limits), mode)
        }
        Change::Scale {
            clusters,
            members,
            zones,
            coordinator_zones,
            drain_rate,
            volume_size,
            retire,
            force,
            limits,
            pace,
            mode,
            ..
        } => {
            let resize = Resize {
                members,
                zones,
                coordinator_zones,
                drain_rate,
                volume_size,
                retire,
                ..Resize::default()
            };
            (limited(forced(pace.of(each(clusters, Action::Scale(resize))), force), limits), mode)
        }
        Change::Retire { hosts, undo, limits, pace, mode } => {
            (limited(pace.of(Command::Retire { hosts, undo }), limits), mode)
        }
        Change::Replace { name, members, hold, mode } => {
            (limited(Command::Replace { cluster: name, members }, Limits { hold, ..Limits::default() }), mode)
        }
        Change::Undo { clusters, change, force, limits, pace, mode, .. } => {
            (limited(forced(pace.of(each(clusters, Action::Undo { change })), force), limits), mode)
        }
        Change::Label { words, limits, mode } => (limited(labelling(words)?, limits), mode),
        Change::Cancel { clusters, mode } => (each(clusters, Action::Cancel), mode),
        Change::Pause(clusters) => (each(clusters, Action::Pause), FOR_REAL),
        Change::Resume(clusters) => (each(clusters, Action::Resume), FOR_REAL),
        Change::Rebalance { clusters, limits, pace, mode } => {
            (limited(pace.of(each(clusters, Action::Rebalance)), limits), mode)
        }
        Change::Maintenance(maintenance::Options {
            hosts,
            period: Some(period),
            force,
            rolling: false,
            mode,
            ..
        }) => (forced(Command::Maintenance { hosts, duration: period.0, run: None }, force), mode),
        Change::Maintenance(options) => {
            return maintenance::roll(&Client::for_home(home)?, options, format).await;
        }
        Change::Upgrade(options) => {
            return crate::upgrade::run(&Client::for_home(home)?, options, format).await;
        }
        Change::Forget { hosts, controller: true, .. } => {
            let [name] = &hosts[..] else {
                return Err(Error::invalid("forget one controller at a time").into());
            };
            Client::for_home(home)?.forget_controller(name).await?;
            let outcome = Outcome { messages: vec![format!("forgot {name}")], ..Outcome::default() };
            return format.print(&outcome, view::change::outcome);
        }
        Change::Forget { hosts, mode, .. } => (Command::Forget { hosts }, mode),
        Change::Delete(Delete::Pods { all, pods, new_addresses }) => {
            let pods = if all { PodSelection::All } else { PodSelection::Named(pods) };
            (Command::DeletePods { pods, new_addresses }, FOR_REAL)
        }
        Change::Delete(Delete::Cluster { name, destroy_data }) => {
            (Command::DeleteCluster { cluster: name, destroy_data }, FOR_REAL)
        }
        Change::Recover { name, accept_data_loss, give_up, switched_off, mode } => {
            let request = RecoveryRequest { dry_run: mode.dry_run, give_up, switched_off, shown: None };
            return recover(home, &name, accept_data_loss, request, format).await;
        }
    };
    let client = Client::for_home(home)?;
    if asks && !dry_run && stdin().is_terminal() && stderr().is_terminal() {
        confirm(&client.command(command.clone(), true).await?)?;
    }
    show(client.command(command, dry_run).await?, format)
}

/// No host's name has a `=` in it, or ends in `-`.
fn labelling(words: Vec<String>) -> Result<Command, Error> {
    let (mut hosts, mut labels) = (Vec::new(), BTreeMap::new());
    for word in words {
        match (word.split_once('='), word.strip_suffix('-')) {
            (Some((key, value)), _) => drop(labels.insert(key.to_owned(), Some(value.to_owned()))),
            (None, Some(key)) => drop(labels.insert(key.to_owned(), None)),
            (None, None) => hosts.push(word),
        }
    }
    if labels.is_empty() {
        return Err(Error::invalid(format!(
            "none of {} is a label; write KEY=VALUE, or KEY- to remove one",
            hosts.join(", ")
        )));
    }
    Ok(Command::Label { hosts, labels })
}

/// Shows the plan and asks, if it takes over half of a cluster's members away.
fn confirm(plan: &Outcome) -> Result<()> {
    let halves = |cluster: &&Preview| {
        let after: u32 = cluster.zones.iter().map(|zone| zone.members_after).sum();
        2 * after < cluster.members_before
    };
    let halved = Vec::from_iter(plan.clusters.iter().filter(halves).map(|cluster| &cluster.name));
    if halved.is_empty() {
        return Ok(());
    }
    output::note(view::change::plan(plan).trim_end());
    output::note(&format!(
        "This removes over half of the members of {}. Go on? [y/N]",
        view::units::some_of(&halved)
    ));
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(Error::refused("not confirmed, so nothing changed").into()),
    }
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
    mut request: RecoveryRequest,
    format: Format,
) -> Result<()> {
    if let Some(other) = accepted.filter(|accepted| accepted != name) {
        let message = format!("--accept-data-loss names {other:?}, but the cluster to recover is {name:?}");
        return Err(Error::refused(message).into());
    }
    validate_name("cluster", name)?;
    // It is kept here because it is this person's, and must outlive the orchestrator.
    let path = home.shown_recovery(name);
    let is_bound = !request.dry_run && path.try_exists()?;
    let again = || format!("run `ebb recover {name} --dry-run` again");
    let last = is_bound.then(|| files::read_json::<ShownFile>(&path)).transpose().with_context(again)?;
    let client = Client::for_home(home)?;
    request.shown = last.map(|file| file.shown);
    let mut is_first = true;
    let progress = |seconds: u64| {
        if std::mem::take(&mut is_first) || seconds.is_multiple_of(5) {
            eprintln!("waiting for the leases of the members that were given up to end: {seconds} s left");
        }
    };
    let mut recovery = client.recover(name, request, progress).await?;
    let shown = recovery.shown.take();
    format.print(&recovery, view::change::recovery)?;
    if (recovery.dry_run || !recovery.shards_at_risk.is_empty()) && path.try_exists()? {
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    let saved = shown.map_or(Ok(()), |shown| files::save_json(&path, &ShownFile { format: 1, shown }));
    saved.context("the command won't be held to this dry run")
}

#[derive(Serialize, Deserialize)]
struct ShownFile {
    format: u32,
    shown: Shown,
}
