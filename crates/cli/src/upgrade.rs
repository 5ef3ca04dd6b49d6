//! `ebb upgrade`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::{ArgGroup, Args};
use ebb_api::{
    Client, Command, Error, LARGEST_PROGRAM, Period, RolloutPace, Selection, UpgradeCommand, UpgradeRow,
    UpgradeStage,
};
use tokio::time::{Instant, sleep};

use crate::flags::DryRun;
use crate::output::Format;

const POLL: Duration = Duration::from_millis(20);
const FINAL_WITHIN: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(group = ArgGroup::new("step").required(true))]
pub struct Options {
    /// The new program. Controllers, agents and gateways move to it first, and then the clusters
    #[arg(long, value_name = "FILE", group = "step")]
    to: Option<PathBuf>,
    /// Go back to the program before
    #[arg(long, group = "step", conflicts_with_all = ["names", "selector", "at_once", "soak"])]
    rollback: bool,
    /// Let the new release use its new formats, after which there is no way back
    #[arg(long, group = "step", conflicts_with_all = ["names", "selector", "at_once", "soak"])]
    finalize: bool,
    /// Move only these clusters, in this order [default: all]
    #[arg(value_name = "NAME", conflicts_with = "selector")]
    names: Vec<String>,
    /// Move only the clusters whose labels match, such as tier=silver
    #[arg(short = 'l', long, value_name = "SELECTOR")]
    selector: Option<String>,
    /// How many clusters move at a time
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    at_once: u32,
    /// How long each cluster must stay well with the new program
    #[arg(long, value_name = "TIME", default_value = "5s")]
    soak: Period,
    #[command(flatten)]
    mode: DryRun,
}

pub async fn run(client: &Client, options: Options, format: Format) -> Result<()> {
    let Options { to, finalize, names, selector, at_once, soak, mode: DryRun { dry_run }, .. } = options;
    let command = match to {
        Some(file) => {
            let named = if names.is_empty() { Selection::All } else { Selection::Named(names) };
            let clusters = selector.map_or(named, Selection::Labelled);
            let program = read_program(&file)?;
            client.select(clusters.clone()).await?;
            let release = client.send_program(program, dry_run).await?;
            UpgradeCommand::To { release, clusters, pace: RolloutPace { at_once, soak } }
        }
        None if finalize => UpgradeCommand::Finalize,
        None => UpgradeCommand::RollBack,
    };
    if finalize {
        // An orchestrator that has just started has yet to hear what each machine runs.
        await_upgrade(client, |it| {
            it.stage != UpgradeStage::Upgraded || it.waiting_on.is_none() || it.failure.is_some()
        })
        .await?;
    }
    let outcome = client.command(Command::Upgrade(command), dry_run).await?;
    if finalize && !dry_run && outcome.unsaved.is_none() {
        await_upgrade(client, |upgrade| upgrade.stage.is_at_rest() && upgrade.waiting_on.is_none()).await?;
    }
    crate::outcome::show(outcome, format)
}

async fn await_upgrade(client: &Client, is_met: impl Fn(&UpgradeRow) -> bool) -> Result<()> {
    let deadline = Instant::now() + FINAL_WITHIN;
    while !client.upgrade().await?.iter().all(&is_met) && Instant::now() < deadline {
        sleep(POLL).await;
    }
    Ok(())
}

fn read_program(file: &Path) -> Result<Vec<u8>, Error> {
    let unreadable = |error| Error::invalid(format!("cannot read {}: {error}", file.display()));
    let found = std::fs::metadata(file).map_err(unreadable)?;
    if !found.is_file() || found.len() > LARGEST_PROGRAM as u64 {
        return Err(Error::refused(format!("{} is not a file of at most 1 GiB", file.display())));
    }
    std::fs::read(file).map_err(unreadable)
}
