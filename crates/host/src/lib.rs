//! What runs on a machine besides the database: an agent and a gateway for each host, the clusters' endpoint,
//! and the commands that start, stop and disturb them.
//!
//! Every process is `ebb internal ROLE PATH`. An [`Installation`] starts the orchestrator, the agents and
//! the endpoint; an agent starts members, the operator and its gateway.

mod agent;
pub mod chaos;
mod files;
mod gateway;
mod host_dir;
mod installation;
mod limits;
mod memory;
mod ports;
mod process;
mod saver;

use std::path::Path;
use std::process::ExitCode;

pub use installation::{ConnectOptions, Guard, Installation, JoinOptions, Layout, UpOptions, UpReport};
pub use limits::reserve_descriptors;
pub use ports::PortRange;

/// Of the files that this crate writes.
const FORMAT: u32 = 1;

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

/// `ebb internal guard HOME`.
pub fn run_guard(home: &Path) -> ExitCode {
    serve(async { installation::stand_guard(home) })
}

fn serve(role: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    limits::raise();
    match block_on(role) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            tracing::error!("{error:#}");
            ExitCode::FAILURE
        }
    }
}

fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().max_blocking_threads(32).build().map_err(limits::explain)?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_background();
    outcome
}

/// Keeps a slow disk from holding up heartbeats and other pods.
async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

fn check_format(format: u32, file: &Path) -> anyhow::Result<()> {
    let file = file.display();
    anyhow::ensure!(format == FORMAT, "{file} has format {format}, which needs another version of ebb");
    Ok(())
}
