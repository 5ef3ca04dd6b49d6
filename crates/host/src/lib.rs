//! The processes that a host runs beside its members: the agent and the gateway, each a shell around the core in its
//! own crate.
//!
//! Every process is `ebb internal ROLE PATH`. The public modules say how those are found and where their files lie,
//! which `ebb-install` and `ebb-chaos` need as well.

mod agent;
pub mod files;
pub mod gateway;
pub mod host_dir;
pub mod limits;
pub mod memory;
mod mount;
mod ports;
pub mod process;
mod saver;
mod seal;
mod settings;
pub mod upgrade;

use std::path::Path;
use std::process::ExitCode;

pub use limits::reserve_descriptors;
pub use ports::PortRange;
pub use settings::{Layout, Settings, Setup};

/// Of the files that this crate writes.
pub const FORMAT: u32 = 1;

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

pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // Idle threads take tasks in turn, so by default two tasks a second would keep twenty alive.
    builder.thread_keep_alive(std::time::Duration::from_millis(750));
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

#[cfg(test)]
ebb_pins::pin! { json: Setup, Settings; }
