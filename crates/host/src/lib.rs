//! The processes that a host runs beside its members: the agent and the gateway, each a shell around the core in its
//! own crate.
//!
//! Every process is `ebb internal ROLE PATH`. The public modules say how those are found and where their files lie,
//! which `ebb-install` and `ebb-chaos` need as well.

mod agent;
pub mod databases;
pub mod files;
mod format;
pub mod gateway;
pub mod host_dir;
pub mod limits;
pub mod memory;
mod mount;
mod port_range;
mod ports;
pub mod process;
mod runtime;
mod saver;
mod seal;
mod seal_file;
mod settings;
pub mod upgrade;

use std::path::Path;
use std::process::ExitCode;

pub use format::FORMAT;
pub use limits::reserve_descriptors;
pub use port_range::PortRange;
pub use runtime::block_on;
pub use settings::{Layout, Settings, Setup};

/// `ebb internal agent FILE`.
pub fn run_agent(settings: &Path) -> ExitCode {
    serve(agent::run(settings))
}

/// `ebb internal endpoint HOME`.
pub fn run_endpoint(home: &Path) -> ExitCode {
    serve(gateway::run_endpoint(home))
}

/// `ebb internal gateway FILE`, with the agent's file.
pub fn run_gateway(settings: &Path) -> ExitCode {
    serve(gateway::run_on_host(settings))
}

/// `ebb internal fallback PATH`, with the path of the controller or the agent that it watches.
pub fn run_fallback(path: &Path) -> ExitCode {
    serve(upgrade::run_fallback(path))
}

/// `ebb internal inspect HOST`, which fails if this program can't read that host's volumes.
pub fn run_inspection(host: &Path) -> ExitCode {
    agent::inspect(host)
        .inspect_err(|error| eprintln!("{error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

/// Runs a role until it ends, and logs why if it fails.
pub fn serve(role: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    limits::raise();
    match block_on(role) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            tracing::error!("{error:#}");
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
ebb_pins::pin! { json: Setup, Settings; }
