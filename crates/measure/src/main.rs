//! `ebb-measure`: every benchmark, each in a throwaway home, with its figures beside their targets.
//!
//! A missed target is reported. Only a wrong answer, or a run that can't finish, is a failure.

mod deep;
mod disk;
mod faults;
mod figure;
mod machines;
mod memory_cap;
mod operations;
mod questions;
mod rollout;
mod run;
mod scale;
mod shrinks;
mod traffic;
mod usage;
mod valkey;
mod volumes;

use std::cell::OnceCell;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand, ValueEnum};
use serde::Serialize;

use self::figure::Figure;
use ebb::lab::until_interrupted;
use ebb::output::{Format, note};
use ebb::view::{indent, table};
use run::Run;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Ebb's benchmarks on this machine, and prints each figure beside its target.
#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    elsewhere: Option<Elsewhere>,
    /// The program to measure [default: the `ebb` beside this one]
    #[arg(long, global = true, value_name = "FILE")]
    ebb: Option<PathBuf>,
    /// How to print the figures
    #[arg(short, long, global = true, default_value = "text", value_name = "FORMAT")]
    output: Format,
    /// Which to run [default: all but steady and those after it, which take much longer]
    #[arg(value_name = "NAME")]
    names: Vec<Benchmark>,
    /// Run every benchmark
    #[arg(long, conflicts_with = "names")]
    all: bool,
    /// Use sizes that fit a small machine; the targets are for the full sizes, and aren't judged
    #[arg(long, global = true)]
    quick: bool,
    /// Keep each shrink's full report and its plot in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Where to make the throwaway homes [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// A memory cgroup that you may write to, in which deep and churn cap each member at 512 MiB
    #[arg(long, value_name = "DIR")]
    cgroup: Option<PathBuf>,
    /// How many GB the larger members of deep hold. It needs 4.2 times as much disk
    #[arg(long, value_name = "GB", default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=700))]
    depth: u16,
    /// How many clusters fleet and rollout make [default: 40]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(6..))]
    clusters: Option<u8>,
}

#[derive(Subcommand)]
enum Elsewhere {
    /// The main job on the hosts that have joined $EBB_HOME's orchestrator. Deletes every pod there
    Machines(machines::Options),
    /// A shrink between machines that it makes on this one, each with a capped link and disk. Needs root
    Rig(machines::rig::Options),
    /// Clients' latency and the busiest host's work, by several releases in turn on the same machines
    Routes(machines::routes::Options),
    /// Send load, gauge a host or copy plain files, for `machines` and `routes`
    Worker(machines::worker::Options),
}

#[derive(Clone, Copy, PartialEq, PartialOrd, ValueEnum)]
enum Benchmark {
    /// The disk's synced write rate
    Disk,
    /// 90 to 54 members with 8 GB, under 150,000 writes/s and 30,000 reads/s
    Main,
    /// The same, with every pod deleted at half the bytes
    MainDeletion,
    /// 15 to 9 members with 1 GB of 1 KiB values, under 2,000 writes/s
    SmallShrink,
    /// Shrink time at three sizes, fitted as fixed seconds plus bytes over a rate
    Sizes,
    /// 15 members, 512 clients of one request each, then pipelined
    Writes,
    /// One client, and one hot key
    Single,
    /// From the death of all 15 members to the first acknowledged write
    Restart,
    /// Write stalls when a member or a zone crashes or freezes at full load
    Failover,
    /// Reads, and multi-key commands
    Reads,
    /// Values from 1 B to 8 MiB
    Values,
    /// `redis-benchmark --cluster`, which must be on PATH
    #[value(name = "redis-benchmark")]
    StockClient,
    /// Creation, status, a dry run, growth and a rolling config change
    Operations,
    /// Repair after the loss of a zone
    Repair,
    /// False failovers in 10 minutes of full load with drains
    Steady,
    /// Writes and reads beside Valkey Cluster, whose programs (9.1 or later) must be on PATH
    Valkey,
    /// 1,000 members shrunk to 600, with a zone lost and every pod deleted
    Thousand,
    /// What the control plane and an idle member use, at 90, 300 and 1,000 members
    ControlPlane,
    /// 40 clusters of 90 members, all shrinking at once
    Fleet,
    /// The same fleet shrinking four at a time, through a deletion of every pod and a halt at a broken cluster
    Rollout,
    /// One cluster shrinking alone, then three at once on the same hosts. Needs 17 GB of disk
    Neighbours,
    /// Members of 1 GB and of 10 GB: memory, restart, proof, drain and latency. Needs 42 GB of disk
    Deep,
    /// Members of 4 GB under more overwrites and deletions than they can take, for 30 minutes. Needs 20 GB of disk
    Churn,
}

#[derive(Serialize)]
struct Outcome {
    name: String,
    quick: bool,
    figures: Vec<Figure>,
    error: Option<String>,
}

impl Run {
    async fn benchmark(&self, benchmark: Benchmark, name: &str) -> Result<Vec<Figure>> {
        match benchmark {
            Benchmark::Disk => disk::figures(self).await,
            Benchmark::Main => shrinks::main_job(self, name).await,
            Benchmark::MainDeletion => shrinks::main_job_with_deletion(self, name).await,
            Benchmark::SmallShrink => shrinks::small(self, name).await,
            Benchmark::Sizes => shrinks::sizes(self, name).await,
            Benchmark::Writes => traffic::writes(self).await,
            Benchmark::Single => traffic::single(self).await,
            Benchmark::Restart => faults::restart(self).await,
            Benchmark::Failover => faults::failover(self).await,
            Benchmark::Reads => traffic::reads(self).await,
            Benchmark::Values => traffic::values(self).await,
            Benchmark::StockClient => traffic::redis_benchmark(self).await,
            Benchmark::Operations => operations::everyday(self).await,
            Benchmark::Repair => faults::repair(self).await,
            Benchmark::Steady => faults::steady(self).await,
            Benchmark::Valkey => valkey::compare(self).await,
            Benchmark::Thousand => shrinks::thousand(self, name).await,
            Benchmark::ControlPlane => scale::control_plane(self).await,
            Benchmark::Fleet => scale::fleet(self).await,
            Benchmark::Rollout => rollout::rollout(self).await,
            Benchmark::Neighbours => scale::neighbours(self).await,
            Benchmark::Deep => deep::depths(self).await,
            Benchmark::Churn => deep::churn(self).await,
        }
    }
}

fn main() -> ExitCode {
    ebb_host::reserve_descriptors();
    ebb::block_on(run(Options::parse())).map_or_else(|error| ebb::report(&error), |()| ExitCode::SUCCESS)
}

async fn run(options: Options) -> Result<()> {
    let Options { elsewhere, ebb, output: format, mut names, all, quick, out, dir, cgroup, depth, clusters } =
        options;
    if let Some(Elsewhere::Worker(options)) = &elsewhere {
        machines::worker::run(options);
    }
    let executable = ebb.unwrap_or(std::env::current_exe()?.with_file_name("ebb"));
    let find_executable = || executable.canonicalize().context("cannot find ebb; build it, or give --ebb");
    if let Some(Elsewhere::Routes(options)) = &elsewhere {
        let routes = options.routes(find_executable)?;
        let figures = match (options.listen, &options.inside) {
            (Some(listen), _) => until_interrupted(machines::routes::run(options, &routes, listen)).await?,
            (None, Some(enclosure)) => machines::rig::routes::run(options, routes, enclosure).await?,
            (None, None) => return machines::rig::run_enclosed().await,
        };
        return format.print(&Outcome { name: "routes".into(), quick, figures, error: None }, text);
    }
    let executable = find_executable()?;
    if let Some(Elsewhere::Machines(options)) = &elsewhere {
        let figures = until_interrupted(machines::run(&executable, options)).await?;
        return format.print(&Outcome { name: "machines".into(), quick, figures, error: None }, text);
    }
    if let Some(Elsewhere::Rig(options)) = &elsewhere {
        let Some(enclosure) = &options.inside else { return machines::rig::run_enclosed().await };
        let figures = machines::rig::run(&executable, options, enclosure, quick).await?;
        return format.print(&Outcome { name: options.name(), quick, figures, error: None }, text);
    }
    if names.is_empty() {
        names.extend(Benchmark::value_variants().iter().filter(|name| all || **name < Benchmark::Steady));
    }
    if let Some(out) = &out {
        std::fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    }
    let parent = dir.unwrap_or_else(std::env::temp_dir);
    let run = Run {
        executable,
        quick,
        parent,
        cgroup,
        depth_gb: depth,
        clusters,
        out,
        disk_mb_per_second: OnceCell::new(),
    };
    let mut outcomes = Vec::new();
    for benchmark in names {
        let name = benchmark.to_possible_value().expect("none is skipped").get_name().to_owned();
        note(&format!("Measuring {name}"));
        let result = until_interrupted(async { Ok(run.benchmark(benchmark, &name).await) }).await?;
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        let outcome = Outcome { name, quick, figures: result.unwrap_or_default(), error };
        // A long run shows each result as it comes, so that an interruption loses none.
        match format {
            Format::Text => format.print(&outcome, text)?,
            Format::Json | Format::Yaml => note(&text(&outcome)),
        }
        outcomes.push(outcome);
    }
    format.print(&outcomes, |_| String::new())?;
    let failed: Vec<_> =
        outcomes.iter().filter(|outcome| outcome.error.is_some()).map(|outcome| &*outcome.name).collect();
    ensure!(failed.is_empty(), "these did not count: {}", failed.join(", "));
    Ok(())
}

fn text(outcome: &Outcome) -> String {
    let body = match &outcome.error {
        Some(error) => format!("FAILED: {error}"),
        None => table([""; 4], outcome.figures.iter().map(|figure| figure.cells(!outcome.quick))),
    };
    format!("{}{}\n{}\n", outcome.name, if outcome.quick { " (reduced size)" } else { "" }, indent(&body))
}
