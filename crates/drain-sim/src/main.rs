use clap::Parser;
use ebb_drain_sim::{Job, Outcome};

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(flatten)]
    job: Job,
    /// Run this many seeds, each on a thread
    #[arg(long, default_value_t = 1)]
    runs: u64,
}

fn main() {
    let Arguments { job, runs } = Arguments::parse();
    if job.verbose {
        tracing_subscriber::fmt().without_time().init();
    }
    std::thread::scope(|scope| {
        let start = |seed| scope.spawn(move || (seed, Job { seed, ..job }.run()));
        let mut outcomes = Vec::new();
        for run in (job.seed..job.seed + runs).map(start).collect::<Vec<_>>() {
            let (seed, outcome) = run.join().expect("the run has said why it failed");
            println!("seed {seed}: {outcome}");
            outcomes.push(outcome);
        }
        if runs > 1 {
            println!("mean: {}", Outcome::mean(&outcomes));
        }
    });
}
