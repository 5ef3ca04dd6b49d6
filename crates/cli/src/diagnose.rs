//! `ebb top`, `ebb clients` and `ebb slowlog`.

use anyhow::{Context, Result};
use clap::{Subcommand, ValueEnum};
use ebb_api::{Client, Gathered};
use ebb_protocol::traffic::Grouping;

use crate::output::{self, Format};
use crate::view::units::some_of;
use crate::view::{addresses, traffic};

/// Commands that ask a cluster's gateways.
#[derive(Subcommand)]
pub enum Diagnose {
    /// Show the busiest members, shards, keys or clients of about the last 30 s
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
        /// How many to show
        #[arg(long, value_name = "N", default_value = "20", value_parser = clap::value_parser!(u16).range(1..=1000))]
        limit: u16,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum By {
    Member,
    Shard,
    Key,
    Client,
}

pub async fn run(client: &Client, action: Diagnose, format: Format) -> Result<()> {
    match action {
        Diagnose::Top { name, by, limit } => {
            let by = match by {
                By::Member => Grouping::Member,
                By::Shard => Grouping::Shard,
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
        Diagnose::Slowlog { name, limit } => {
            format.print(&first_rows(client.slowlog(&name).await?, limit.into())[..], traffic::slowlog)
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
