//! The command line.

use std::collections::BTreeMap;
use std::path::PathBuf;

use clap::{ArgGroup, Parser, Subcommand, ValueEnum};
use ebb_api::{DrainRate, Period, Retirement, Size};

use crate::flags::{DryRun, Limits, Yes, zone_counts};
use crate::output::Format;
use crate::selection::{Clusters, Pace};

const EXIT_CODES: &str = "Exit codes:
  0  done
  1  failed
  2  wrong usage, or a spec that doesn't parse or validate
  3  refused as unsafe or impossible; nothing changed
  4  `wait` ran out of time";

/// A replicated key-value store that can be shrunk while it serves, and the operator that runs it.
#[derive(Parser)]
#[command(name = "ebb", version, after_help = EXIT_CODES)]
pub struct Cli {
    /// The folder that holds the installation [default: $EBB_HOME, else ~/.ebb]
    #[arg(long, global = true, value_name = "DIR", help_heading = "Global options")]
    pub home: Option<PathBuf>,
    /// How to print the result
    #[arg(short, long, global = true, default_value = "text", ignore_case = true)]
    #[arg(value_name = "FORMAT", help_heading = "Global options")]
    pub output: Format,
    #[command(subcommand)]
    pub action: Action,
}

#[derive(Subcommand)]
pub enum Action {
    /// Shrink a throwaway cluster under load, delete every pod midway, and check every promise
    Demo(crate::demo::Options),
    #[command(flatten)]
    Install(Install),
    #[command(flatten)]
    Change(Change),
    #[command(flatten)]
    Read(Read),
    #[command(flatten)]
    Diagnose(crate::diagnose::Diagnose),
    #[command(flatten)]
    Access(crate::access::Access),
    /// Serve a cluster's clients on this machine, one network hop from their data
    Gateway(crate::gateway::Options),
    /// Make, list and check backups
    #[command(subcommand)]
    Backup(crate::backup::Backup),
    /// Make a new cluster from a backup, as of one instant
    Restore(crate::backup::RestoreOptions),
    /// Write a cluster's keys, as of one instant, as Redis commands
    Export(crate::export::Options),
    /// Load an export, or the keys of a Redis or Valkey server
    Import(crate::import::Options),
    /// Put load on a cluster, check every answer, and read back every acknowledged write
    Bench(crate::bench::Options),
    /// Print the JSON Schema of a spec, for editors
    Schema,
    /// Print the script that completes ebb's commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages into a folder, for packages
    #[command(hide = true)]
    ManPages { folder: PathBuf },
    /// What `ebb up` and the agents start
    #[command(hide = true)]
    Internal { role: Role, path: PathBuf },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Role {
    Orchestrator,
    Operator,
    Member,
    Agent,
    Endpoint,
    Gateway,
    Tunnel,
    Reaper,
    Fallback,
    /// Uses a backup's folder for a member or the operator.
    Folder,
    /// These two only answer a question of the release before.
    Describe,
    Inspect,
}

/// Commands that act on this machine's processes.
#[derive(Subcommand)]
pub enum Install {
    /// Start the orchestrator, the agents and the operator, or whichever of them are missing
    Up(ebb_install::UpOptions),
    /// Stop every process of this home, and keep all data
    Down,
    /// Make this machine a host of an orchestrator elsewhere
    Agent(ebb_install::JoinOptions),
    /// Send this home's commands to an orchestrator on another machine
    Connect(ebb_install::ConnectOptions),
    /// Print a kubeconfig with which kubectl reaches this orchestrator
    Kubeconfig,
    /// What that kubeconfig has kubectl run, if there are several controllers
    #[command(hide = true)]
    KubectlToken,
    /// Inject a fault into this home's own processes and disks
    #[command(subcommand)]
    Chaos(ebb_chaos::Fault),
}

/// Commands that ask the orchestrator for a change.
#[derive(Subcommand)]
pub enum Change {
    /// Record a spec and print what changes, or refuse it
    Apply {
        /// YAML or JSON; `-` is standard input
        #[arg(short, long = "filename", visible_alias = "file", value_name = "FILE")]
        file: PathBuf,
        /// Refuse unless the cluster is at this generation (0: it must not exist)
        #[arg(long, value_name = "N")]
        if_generation: Option<u64>,
        /// Apply it even if that undoes a later `ebb scale`, or leaves too few members for the present load
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        pace: Pace,
        #[command(flatten)]
        yes: Yes,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Grow or shrink clusters, or change their drain rate, their volume size or a running change's limits
    #[command(group = ArgGroup::new("change").required(true).multiple(true).args(["window", "max_p99", "hold"]))]
    Scale {
        #[command(flatten)]
        clusters: Clusters,
        /// The new number of members [default: the sum of --zones, or as now]
        #[arg(long, value_name = "N", group = "change")]
        members: Option<u32>,
        /// Members in each zone [default: the present proportions]
        #[arg(long, value_name = "a=9,b=9,...", value_parser = zone_counts, group = "change")]
        zones: Option<BTreeMap<String, u32>>,
        /// Distinct zones that the coordinators must span
        #[arg(long, value_name = "N", group = "change")]
        coordinator_zones: Option<u32>,
        /// A cap on the bytes a second copied into each member, or `auto` [default: as now]
        #[arg(long, value_name = "RATE", group = "change", overrides_with = "drain_rate")]
        drain_rate: Option<DrainRate>,
        /// Each member's capacity [default: as now]
        #[arg(long, value_name = "SIZE", value_parser = Size::parse_large, group = "change", overrides_with = "volume_size")]
        volume_size: Option<Size>,
        /// Also retire these hosts, so that data moves once; `auto` retires those that the shrink empties
        #[arg(long, value_name = "HOST,...|auto", value_parser = retirement)]
        retire: Option<Retirement>,
        /// Shrink even if the members that stay couldn't carry the present load
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        pace: Pace,
        #[command(flatten)]
        yes: Yes,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Move coordinators and members off these hosts, in every cluster
    Retire {
        #[arg(required = true, value_name = "HOST")]
        hosts: Vec<String>,
        /// Let the hosts be used again
        #[arg(long, conflicts_with = "at_once")]
        undo: bool,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        pace: Pace,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Set or remove hosts' labels; a cluster leaves the hosts that its hostSelector then no longer matches
    Label {
        /// Hosts, then KEY=VALUE to set a label, or KEY- to remove one
        #[arg(required = true, num_args = 2.., value_name = "HOST|KEY=VALUE|KEY-")]
        words: Vec<String>,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Add a new member for each of these, and remove these through the ledger
    Replace {
        name: String,
        #[arg(required = true, value_name = "MEMBER")]
        members: Vec<String>,
        /// Keep them for this long once they are drained, so that `cancel` can still keep them
        #[arg(long, value_name = "TIME")]
        hold: Option<Period>,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Move members from crowded hosts to emptier ones, and spread clients over the gateways
    Rebalance {
        #[command(flatten)]
        clusters: Clusters,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        pace: Pace,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Go back to the spec that the running operation started from, and leave any rollout
    Cancel {
        #[command(flatten)]
        clusters: Clusters,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Reverse a finished change or rollout, and take back the hosts that it retired
    Undo {
        #[command(flatten)]
        clusters: Clusters,
        /// Its number in `ebb history` [default: the latest]
        #[arg(long, value_name = "N")]
        change: Option<u64>,
        /// Shrink even if the members that stay couldn't carry the present load
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        pace: Pace,
        #[command(flatten)]
        yes: Yes,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Hold drains, restarts and removals; pods and lost replicas are still restored
    Pause(Clusters),
    /// Release what `pause` holds, and let a halted rollout go on
    Resume(Clusters),
    /// Hand off these hosts' primaries and clients, and hold back copies and replacement for a while
    Maintenance(crate::maintenance::Options),
    /// Move the installation to another release while it serves, go back, or make that final
    Upgrade(crate::upgrade::Options),
    /// Drop hosts that are gone for good; their members leave through the ledger
    Forget {
        #[arg(required = true, value_name = "HOST")]
        hosts: Vec<String>,
        /// The name is that of a controller which has stopped, as in `ebb get controllers`
        #[arg(long, conflicts_with = "dry_run")]
        controller: bool,
        #[command(flatten)]
        mode: DryRun,
    },
    /// Delete pods, or stop a cluster
    #[command(subcommand)]
    Delete(Delete),
    /// Last resort: go on from the best copies left, which may lose acknowledged writes
    Recover {
        name: String,
        /// The cluster's name once more
        #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
        accept_data_loss: Option<String>,
        /// Go on without these members, which are away; `unknown` stands for any that a lost store can't name
        #[arg(long, value_name = "MEMBER,...", value_delimiter = ',')]
        give_up: Vec<String>,
        /// State that the machines of those members are off, and stay off until they can reach the others
        #[arg(long, requires = "give_up")]
        switched_off: bool,
        #[command(flatten)]
        mode: DryRun,
    },
}

#[derive(Subcommand)]
pub enum Delete {
    /// Kill pods and remove their objects; volumes stay, and the pods are recreated
    #[command(alias = "pod")]
    Pods {
        /// Every pod of every cluster, and the operator
        #[arg(long, conflicts_with = "pods")]
        all: bool,
        #[arg(value_name = "POD", required_unless_present = "all")]
        pods: Vec<String>,
        /// Give the recreated pods different addresses
        #[arg(long)]
        new_addresses: bool,
    },
    /// Stop a cluster and keep its volumes; applying its spec again brings the data back
    #[command(alias = "clusters")]
    Cluster {
        name: String,
        /// Also destroy its data, for good; takes the cluster's name once more
        #[arg(long, value_name = "NAME")]
        destroy_data: Option<String>,
    },
}

/// Commands that change nothing.
#[derive(Subcommand)]
pub enum Read {
    /// Show progress until the newest spec has converged
    Wait {
        #[command(flatten)]
        clusters: Clusters,
        /// Instead, wait until each of these hosts is safe to stop
        #[arg(long, value_name = "HOST", num_args = 1.., value_delimiter = ',', group = "Clusters")]
        hosts: Vec<String>,
        /// Exit with 4 after this long [default: after 10m without progress]
        #[arg(long, value_name = "TIME")]
        timeout: Option<Period>,
    },
    /// Show the fleet, one cluster, or the clusters of a rollout
    Status {
        name: Option<String>,
        /// Keep showing it as it changes
        #[arg(short, long)]
        watch: bool,
        /// List every member, however many there are
        #[arg(long, requires = "name")]
        members: bool,
    },
    /// Show every removal: who asked, each stage's time, and the proofs
    Ledger { name: String },
    /// Show each cluster's least safe size, what limits it, and when it will be full
    Plan {
        /// Clusters [default: all]
        #[arg(value_name = "NAME")]
        names: Vec<String>,
        /// The clusters whose labels match, such as tier=gold,region!=eu
        #[arg(short = 'l', long, value_name = "SELECTOR", conflicts_with = "names")]
        selector: Option<String>,
        #[arg(long, hide = true, conflicts_with_all = ["names", "selector"])]
        all: bool,
    },
    /// List past changes, and which of them `undo` can reverse
    History { name: Option<String> },
    /// Show the shard map
    Shards { name: String },
    /// Check now, as Ebb does daily, that the replicas of each shard hold the same rows
    Compare { name: String },
    /// Show what has happened, oldest first
    Events {
        name: Option<String>,
        /// Keep printing events as they happen
        #[arg(short, long, visible_alias = "watch", short_alias = 'w')]
        follow: bool,
    },
    /// Print a pod's log
    Logs {
        pod: String,
        /// Keep printing as the log grows
        #[arg(short, long)]
        follow: bool,
        /// Start this many lines from the end
        #[arg(long, value_name = "LINES")]
        tail: Option<usize>,
    },
    /// List the orchestrator's objects
    Get { kind: Kind },
    /// Print the address and password that Redis clients connect with
    Endpoint {
        name: String,
        /// Also list the hosts' gateways, from any of which a client can start
        #[arg(long)]
        all: bool,
        /// As rediss://, for a client that trusts what `ebb ca` prints
        #[arg(long)]
        tls: bool,
    },
    /// Open the read-only web page
    Ui {
        /// Only print the link
        #[arg(long)]
        no_open: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Kind {
    #[value(alias = "pod")]
    Pods,
    #[value(alias = "volume")]
    Volumes,
    #[value(aliases = ["host", "nodes", "node"])]
    Hosts,
    #[value(alias = "cluster")]
    Clusters,
    #[value(alias = "controller")]
    Controllers,
    #[value(alias = "rollout")]
    Rollouts,
    #[value(alias = "token")]
    Tokens,
}

fn retirement(text: &str) -> Result<Retirement, String> {
    let hosts = Vec::from_iter(text.split(',').map(|host| host.trim().to_owned()));
    match text {
        "auto" => Ok(Retirement::Auto),
        _ if hosts.iter().any(String::is_empty) => {
            Err("write `auto`, or hosts with commas between them".into())
        }
        _ => Ok(Retirement::Hosts(hosts)),
    }
}
