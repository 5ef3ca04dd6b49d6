use std::num::NonZeroUsize;

use clap::Parser;
use ebb_drain_sim::{Job, Outcome};
use tracing_subscriber::filter::LevelFilter;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(flatten)]
    job: Job,
    /// Run this many seeds
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// Run this many of them at once
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
}

fn main() {
    let Arguments { job, runs, threads } = Arguments::parse();
    if job.verbose {
        let level = std::env::var("RUST_LOG").ok().and_then(|level| level.parse().ok());
        tracing_subscriber::fmt().without_time().with_max_level(level.unwrap_or(LevelFilter::INFO)).init();
    }
    let mut outcomes = Vec::new();
    for seeds in Vec::from_iter(job.seed..job.seed + runs).chunks(threads.get()) {
        std::thread::scope(|scope| {
            let start = |&seed| scope.spawn(move || (seed, Job { seed, ..job }.run()));
            for run in Vec::from_iter(seeds.iter().map(start)) {
                let (seed, outcome) = run.join().expect("the run has said why it failed");
                println!("seed {seed}: {outcome}");
                outcomes.push(outcome);
            }
        });
    }
    if runs > 1 {
        println!("mean: {}", Outcome::mean(&outcomes));
    }
}
