//! The `ebb` command. The same binary is every process of an installation.
//!
//! The public modules are those that the benchmarks in `ebb-measure` share with the demo.

mod access;
mod args;
mod backup;
mod bench;
mod bundle;
mod change;
mod compare;
pub mod demo;
mod diagnose;
mod exit;
mod export;
mod flags;
mod gateway;
mod import;
mod install;
pub mod lab;
mod maintenance;
mod outage;
mod outcome;
pub mod output;
mod process;
mod read;
mod role;
mod selection;
mod upgrade;
pub mod view;
mod wait;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use ebb_api::{Client, Home};

use crate::args::{Action, Cli};
use crate::output::Format;
pub use exit::report;

pub fn main() -> ExitCode {
    ebb_host::reserve_descriptors();
    ebb_protocol::format::commit(*ebb_protocol::format::build().formats.start());
    let Cli { home, output: format, action } = match Cli::try_parse() {
        // Only now is the program's hash worth working out.
        Err(asked) if asked.kind() == clap::error::ErrorKind::DisplayVersion => {
            let shown = output::write(&format!("ebb {}\n", ebb_release::own()));
            return shown.map_or_else(|error| report(&error), |()| ExitCode::SUCCESS);
        }
        parsed => parsed.unwrap_or_else(|error| error.exit()),
    };
    let home = || Ok::<_, anyhow::Error>(Home::locate(home)?);
    let result = match action {
        Action::Internal { role, path } => return role::play(role, &path),
        Action::Install(action) => home().and_then(|home| install::run(&home, action, format)),
        Action::Change(action) => home().and_then(|home| block_on(change::run(&home, action, format))),
        Action::Read(action) => home().and_then(|home| block_on(read::run(&home, action, format))),
        Action::Diagnose(action) => {
            home().and_then(|home| block_on(diagnose::run(&Client::for_home(&home)?, action, format)))
        }
        Action::Access(action) => home().and_then(|home| block_on(access::run(&home, action, format))),
        Action::Gateway(options) => home().and_then(|home| gateway::run(home, options)),
        Action::Backup(action) => block_on(backup::run(home, action, format)),
        Action::Restore(options) => {
            home().and_then(|home| block_on(backup::restore(&Client::for_home(&home)?, options, format)))
        }
        Action::Import(options) => {
            home().and_then(|home| block_on(import::run(&Client::for_home(&home)?, options, format)))
        }
        Action::Export(export::Options { from: Some(folder), pattern, .. }) => {
            export::from_folder(&folder, pattern)
        }
        Action::Export(options) => {
            home().and_then(|home| block_on(export::run(&Client::for_home(&home)?, options)))
        }
        Action::Bench(options) => {
            home().and_then(|home| block_on(bench::run(&Client::for_home(&home)?, options, format)))
        }
        Action::Demo(options) => block_on(demo::run(options, format)),
        Action::Schema => Format::Json.print(&ebb_api::json_schema(), |_| String::new()),
        Action::Completions { shell } => completions(shell),
        Action::ManPages { folder } => clap_mangen::generate_to(Cli::command(), folder).map_err(Into::into),
    };
    result.map_or_else(|error| report(&error), |()| ExitCode::SUCCESS)
}

pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}

fn completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "ebb", &mut script);
    output::write(&String::from_utf8(script)?)
}
