//! `ebb diagnose`, `ebb top`, `ebb clients` and `ebb slowlog`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Subcommand, ValueEnum};
use ebb_api::{Client, Gathered, Period};
use ebb_protocol::traffic::Grouping;

use crate::output::{self, Format};
use crate::view::units::some_of;
use crate::view::{addresses, diagnosis, traffic};

/// Commands that ask a cluster's gateways.
#[derive(Subcommand)]
pub enum Diagnose {
    /// Watch a cluster for a few seconds, and name the likely cause of slow or failing requests
    #[command(name = "diagnose")]
    Cause {
        name: String,
        /// Also write a JSON file for a bug report, with logs and events, but no passwords, keys or values
        #[arg(long, value_name = "FILE")]
        bundle: Option<PathBuf>,
    },
    /// Show the busiest members, shards, hash tags, keys or clients of about the last 30 s
    Top {
        name: String,
        /// What to count requests by
        #[arg(long, default_value = "member")]
        by: By,
        /// How many to show
        #[arg(long, value_name = "N", default_value = "20", value_parser = clap::value_parser!(u16).range(1..=1000))]
        limit: u16,
    },
    /// List the connections at all of a cluster's gateways, or close one
    Clients {
        name: String,
        /// Show each address with its gateway and its load instead
        #[arg(long, conflicts_with = "kill")]
        by_address: bool,
        /// Close this connection. Its client may connect again, and resend a write that has run
        #[arg(long, value_name = "ID")]
        kill: Option<String>,
        /// Show which connection would be closed, and change nothing
        #[arg(long, requires = "kill")]
        dry_run: bool,
    },
    /// Show the slowest requests of the last 10 minutes, and where each waited
    Slowlog {
        name: String,
        /// Show only those of this last stretch of time, such as 2m
        #[arg(long, value_name = "TIME")]
        since: Option<Period>,
        /// How many to show
        #[arg(long, value_name = "N", default_value = "20", value_parser = clap::value_parser!(u16).range(1..=1000))]
        limit: u16,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum By {
    Member,
    Shard,
    Tag,
    Key,
    Client,
}

pub async fn run(client: &Client, action: Diagnose, format: Format) -> Result<()> {
    match action {
        Diagnose::Cause { name, bundle } => {
            let found = client.diagnose(&name, bundle.is_none()).await?;
            format.print(&found, diagnosis::text)?;
            if let Some(path) = bundle {
                crate::bundle::write(client, &found, &path).await?;
                output::note(&format!("wrote {}", path.display()));
            }
            Ok(())
        }
        Diagnose::Top { name, by, limit } => {
            let by = match by {
                By::Member => Grouping::Member,
                By::Shard => Grouping::Shard,
                By::Tag => Grouping::Tag,
                By::Key => Grouping::Key,
                By::Client => Grouping::Client,
            };
            format.print(&first_rows(client.top(&name, by).await?, limit.into())[..], traffic::top)
        }
        Diagnose::Clients { name, by_address: true, .. } => {
            let rows = addresses::of(first_rows(client.clients(&name).await?, usize::MAX));
            format.print(&rows[..], addresses::text)
        }
        Diagnose::Clients { name, kill: None, .. } => {
            format.print(&first_rows(client.clients(&name).await?, usize::MAX)[..], traffic::clients)
        }
        Diagnose::Clients { name, kill: Some(id), dry_run: true, .. } => {
            let found =
                first_rows(client.clients(&name).await?, usize::MAX).into_iter().find(|row| row.id == id);
            let row = found.with_context(|| format!("{name} has no client {id}"))?;
            format.print(&[row], |[row]| format!("would close {id}, from {}\n", row.info.address))
        }
        Diagnose::Clients { name, kill: Some(id), .. } => {
            let row = client.kill_client(&name, &id).await?;
            format.print(&[row], |[row]| format!("closed {id}, from {}\n", row.info.address))
        }
        Diagnose::Slowlog { name, since, limit } => {
            let rows = client.slowlog(&name, since.map(|it| it.0)).await?;
            format.print(&first_rows(rows, limit.into())[..], traffic::slowlog)
        }
    }
}

pub fn first_rows<Row>(Gathered { mut rows, silent }: Gathered<Row>, most: usize) -> Vec<Row> {
    if !silent.is_empty() {
        output::note(&format!("warning: this leaves out gateways that did not answer: {}", some_of(&silent)));
    }
    rows.truncate(most);
    rows
}
