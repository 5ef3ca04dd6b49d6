//! `ebb gateway`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use ebb_api::Home;
use ebb_host::gateway::local::{self, Settings};
use tracing::Level;

use crate::process::{abort_on_panic, start_logging};

/// It runs until SIGTERM. On SIGUSR2 it becomes the program that is now in its file, and closes no connection.
#[derive(clap::Args)]
pub struct Options {
    cluster: String,
    /// Where clients connect. Any address but loopback takes only TLS, with the home's clients.pem
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:6379")]
    listen: SocketAddr,
    /// The orchestrator [default: that of `ebb connect`]
    #[arg(long, value_name = "URL")]
    connect: Option<String>,
    /// From `ebb token create --role gateway` [default: that of `ebb connect`]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// How many may serve clients. Each has its own link to every member
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=8))]
    threads: u8,
}

pub fn run(home: Home, Options { cluster, listen, connect, token_file, threads }: Options) -> Result<()> {
    abort_on_panic();
    // The allocator would clear 2 MiB for each thread.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    start_logging(Level::INFO);
    let token_file = token_file.unwrap_or_else(|| home.token_file());
    local::run(Settings { home, cluster, listen, url: connect, token_file, threads: threads.into() })
}
