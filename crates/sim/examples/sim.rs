//! The simulator's command. It is an example, so that it is built as tests are, with guards that can be
//! switched off, and is never installed.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use ebb_protocol::guard::Guard;
use ebb_sim::sweep::{self, Crash, Victim};
use ebb_sim::{Broken, Summary};
use rayon::prelude::*;
use tracing::Level;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Switch this guard off
    #[arg(long, global = true, value_name = "GUARD", value_parser = parse_guard)]
    without: Option<Guard>,
    /// Threads to use [default: one for each core]
    #[arg(long, global = true, default_value_t = 0, hide_default_value = true)]
    jobs: usize,
    /// Add reports and client requests to a trace; twice, every message
    #[arg(short, long, global = true, action = clap::ArgAction::Count)]
    verbose: u8,
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds, and list those that break a promise
    Run {
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[command(flatten)]
        kind: Kind,
    },
    /// Run one seed, and print its trace
    Replay {
        seed: u64,
        #[command(flatten)]
        kind: Kind,
    },
    /// Crash the operator, and then everything, before and after each effect of a shrink
    Sweep {
        #[arg(default_value_t = 0)]
        seed: u64,
        /// Run only the crash before this step, and print its trace
        #[arg(long, requires = "victim")]
        before: Option<u64>,
        #[arg(long, requires = "before")]
        victim: Option<Victim>,
    },
}

#[derive(Clone, Copy, clap::Args)]
#[group(multiple = false)]
struct Kind {
    /// Draw only the faults under which this guard matters
    #[arg(long, value_name = "GUARD", value_parser = parse_guard)]
    stress: Option<Guard>,
    /// Make one replica slow for good, and nothing else go wrong
    #[arg(long)]
    limp: bool,
    /// Shrink a cluster in which a member that stays is sidelined
    #[arg(long)]
    slow_survivor: bool,
    /// Load one shard heavily, on slow disks and a lossy network
    #[arg(long)]
    rough: bool,
    /// Wait for convergence as soon as the faults end, and allow no failover after that
    #[arg(long)]
    aftermath: bool,
    /// Restart the quorum by force while its voters are away, and bring them back
    #[arg(long)]
    old_quorum: bool,
    /// The power fails, and one coordinator's machine stays dead. Another may be rolled back
    #[arg(long)]
    dead_machine: bool,
    /// Cut the power at one step of the creation
    #[arg(long)]
    creation: bool,
    /// Give up members that are only cut off, with clients on both sides
    #[arg(long)]
    both_sides: bool,
    /// Empty disks at any time, among crashes and power cuts
    #[arg(long)]
    wipes: bool,
    /// Damage every replica, and fail reads, among crashes and splits
    #[arg(long)]
    damage: bool,
    /// Damage every replica, and empty disks before that is mended
    #[arg(long)]
    lasting_damage: bool,
    /// Roll a change out over several clusters with toy databases
    #[arg(long)]
    fleet: bool,
    /// Have two people ask for changes with holds and windows, on a toy database
    #[arg(long)]
    limits: bool,
    /// Have two people and the autoscaler ask for sizes, on a toy database
    #[arg(long)]
    sizes: bool,
    /// Run three or five controllers by themselves
    #[arg(long)]
    controllers: bool,
    /// Hand clients over between gateways with a toy store
    #[arg(long)]
    connections: bool,
    /// Lose or put back the orchestrator's store after each of many commands
    #[arg(long)]
    stores: bool,
}

fn parse_guard(name: &str) -> Result<Guard, String> {
    let found = Guard::ALL.into_iter().find(|guard| format!("{guard:?}").eq_ignore_ascii_case(name));
    found.ok_or_else(|| format!("the guards are {:?}", Guard::ALL))
}

fn main() -> ExitCode {
    let Arguments { command, without, jobs, verbose } = Arguments::parse();
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(jobs).start_handler(move |_| Guard::switch_off(without));
    pool.build_global().expect("no pool exists yet");
    Guard::switch_off(without);
    let level = [Level::INFO, Level::DEBUG, Level::TRACE][usize::from(verbose.min(2))];
    let held = match command {
        Command::Run { seeds, first, kind } => run(first..first.saturating_add(seeds), kind),
        Command::Replay { seed, kind } => replay(level, || run_seed(seed, kind)),
        Command::Sweep { seed, before: Some(before_step), victim: Some(victim) } => {
            replay(level, || sweep::shrink(seed, Some(Crash { before_step, victim })))
        }
        Command::Sweep { seed, .. } => run_sweep(seed),
    };
    if held { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(level: Level, run: impl FnOnce() -> Result<Summary, Broken>) -> bool {
    ebb_sim::trace::print(level);
    let outcome = run();
    match &outcome {
        Ok(summary) => println!("every promise held, in {} steps", summary.steps),
        Err(broken) => println!("{broken}"),
    }
    outcome.is_ok()
}

fn run_seed(seed: u64, kind: Kind) -> Result<Summary, Broken> {
    match kind.stress {
        Some(guard) => ebb_sim::guards::stress(guard, seed),
        None if kind.limp => ebb_sim::limp(seed),
        None if kind.slow_survivor => ebb_sim::slow_survivor(seed),
        None if kind.aftermath => ebb_sim::aftermath(seed),
        None if kind.dead_machine => ebb_sim::dead_machine(seed),
        None if kind.creation => ebb_sim::creation::cut_short(seed),
        None if kind.old_quorum => ebb_sim::old_quorum(seed),
        None if kind.both_sides => ebb_sim::both_sides(seed),
        None if kind.wipes => ebb_sim::wipes(seed),
        None if kind.damage => ebb_sim::guards::damage(seed),
        None if kind.lasting_damage => ebb_sim::guards::lasting_damage(seed),
        None if kind.fleet => ebb_sim::fleet::run(seed),
        None if kind.limits => ebb_sim::fleet::limits::run(seed),
        None if kind.sizes => ebb_sim::fleet::sizes::run(seed),
        None if kind.stores => ebb_sim::stores::run(seed),
        None if kind.rough => ebb_sim::rough(seed),
        None if kind.connections => ebb_sim::connections::run(seed),
        None if kind.controllers => ebb_sim::controllers::run(&[], seed).map(Summary::from),
        None => ebb_sim::run(seed),
    }
}

fn run(seeds: std::ops::Range<u64>, kind: Kind) -> bool {
    let (began, count) = (Instant::now(), seeds.end - seeds.start);
    let run_one = |seed| run_seed(seed, kind).inspect_err(|broken| println!("seed {seed}: {broken}")).ok();
    let passed: Vec<Summary> = seeds.par_bridge().filter_map(run_one).collect();
    let total = |figure: fn(&Summary) -> u64| passed.iter().map(figure).sum::<u64>();
    println!(
        "{} of {count} seeds broke a promise, in {:.0?}. The others ran {} steps, {:.1} simulated hours, {} faults \
         and requests, {} acknowledged writes and {} removals; {} needed `ebb recover`, {} of them with no coordinator's log.",
        count - passed.len() as u64,
        began.elapsed(),
        total(|run| run.steps),
        total(|run| run.length.as_secs()) as f64 / 3600.0,
        total(|run| run.faults.into()),
        total(|run| run.acknowledged_writes),
        total(|run| run.ledger.values().filter(|stages| stages.contains(&ebb_api::Stage::Destroyed)).count()
            as u64),
        total(|run| run.needed_recovery.into()),
        total(|run| run.lost_every_log.into()),
    );
    passed.len() as u64 == count
}

fn run_sweep(seed: u64) -> bool {
    let Ok(sweep) = sweep::sweep(seed).inspect_err(|broken| println!("with no crash: {broken}")) else {
        return false;
    };
    sweep.undisturbed.effects.iter().for_each(|effect| println!("step {:>6}: {}", effect.step, effect.what));
    sweep.failures.iter().for_each(|(crash, broken)| println!("{crash:?}: {broken}"));
    let (effects, failed) = (sweep.undisturbed.effects.len(), sweep.failures.len());
    println!("{effects} effects; {failed} of {} runs broke a promise or ended differently", sweep.runs);
    sweep.failures.is_empty()
}
