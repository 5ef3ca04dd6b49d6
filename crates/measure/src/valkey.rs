//! Ebb beside Valkey Cluster, with 15 storage processes each, under `valkey-benchmark`. Answers aren't checked.
//!
//! Valkey has 5 primaries with 2 replicas each and `appendfsync always`. `WAITAOF 1 2` follows each pipeline of its writes,
//! so that they wait for three disks as Ebb's do. Its reads aren't linearizable, and all its data is in memory.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ebb_api::{ClusterSpec, Size};
use ebb_check::Endpoint;
use itertools::Itertools;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::Figure;
use crate::run::Run;
use crate::usage::cpu_seconds;
use ebb::demo::NAME;

const PROCESSES: u32 = 15;
const SET: &str = "set k:{tag}:__rand_int__ __data__";
const GET: &str = "get k:{tag}:__rand_int__";
/// The client has a tag for each slot, and this many keys with each.
const FEW_KEYS: u64 = 20;
const MANY_KEYS: u64 = 300;
/// A member's part of the few keys fits in it, and its part of the many is 6 times as much.
const CACHE: Size = Size(32 << 20);
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Writes,
    Reads,
    ReadsPastTheCache,
}

/// With how many clients, how deep, and the target for Ebb's rate over Valkey's.
const LOADS: [(Kind, u32, u32, Option<f64>); 6] = [
    (Kind::Writes, 512, 1, Some(2.5)),
    (Kind::Writes, 64, 64, Some(2.0)),
    (Kind::Reads, 512, 1, Some(1.0)),
    (Kind::Reads, 64, 64, Some(0.6)),
    (Kind::ReadsPastTheCache, 512, 1, None),
    (Kind::ReadsPastTheCache, 64, 64, None),
];

struct Server {
    /// The client's flags for it.
    flags: String,
    pids: Vec<u32>,
    needs_waitaof: bool,
}

struct Served {
    per_second: f64,
    p99_ms: f64,
    cpu_micros: f64,
}

pub async fn compare(run: &Run) -> Result<Vec<Figure>> {
    call("valkey-benchmark --version").await?;
    let (ours, theirs) = (ebb(run).await?, valkey(run).await?);
    let mut figures = Vec::new();
    for ((kind, clients, depth, target), ours, theirs) in itertools::izip!(LOADS, ours, theirs) {
        let kind = match kind {
            Kind::Writes => "writes",
            Kind::Reads => "reads",
            Kind::ReadsPastTheCache => "reads past Ebb's cache",
        };
        let load = format!("{kind}, {clients} clients x {depth} deep");
        let ratio = Figure::new(format!("{load}, Ebb over Valkey"), ours.per_second / theirs.per_second, "x");
        figures.push(target.into_iter().fold(ratio, Figure::at_least));
        for (name, Served { per_second, p99_ms, cpu_micros }) in [("Ebb", ours), ("Valkey", theirs)] {
            figures.extend([
                Figure::new(format!("{load}, {name}"), per_second, "/s"),
                Figure::new(format!("{load}, {name}, p99"), p99_ms, "ms"),
                Figure::new(format!("{load}, {name}, processor time"), cpu_micros, "us"),
            ]);
        }
    }
    Ok(figures)
}

/// The password is that of a throwaway cluster, and can only be given as an argument.
async fn ebb(run: &Run) -> Result<Vec<Served>> {
    let (lab, mut spec) = (run.lab()?, ClusterSpec::new(PROCESSES));
    spec.config.cache_size = CACHE;
    lab.create(NAME, spec).await?;
    let Endpoint { address, password, .. } = Endpoint::parse(&lab.client.endpoint(NAME).await?)?;
    let flags = format!("-h {} -p {} -a {password}", address.ip(), address.port());
    serve(run, &Server { flags, pids: processes_in(lab.home.root())?, needs_waitaof: false }).await
}

fn processes_in(home: &Path) -> Result<Vec<u32>> {
    let names_home = |words: Vec<String>| words.iter().any(|word| Path::new(word).starts_with(home));
    let all = procfs::process::all_processes()?.flatten();
    Ok(all
        .filter(|process| process.cmdline().is_ok_and(names_home))
        .map(|process| process.pid as u32)
        .collect())
}

async fn valkey(run: &Run) -> Result<Vec<Served>> {
    let folder = tempfile::tempdir_in(&run.parent)?;
    let (ip, free) = (ebb_loopback::ip(), ebb_loopback::ports(2 * PROCESSES as u16));
    let (mut servers, mut ports) = (Vec::new(), Vec::new());
    for (port, peers_port) in free.tuples() {
        let own = folder.path().join(port.to_string());
        std::fs::create_dir(&own)?;
        let flags = format!(
            "--bind {ip} --cluster-announce-ip {ip} --port {port} --cluster-port {peers_port} --cluster-enabled yes \
             --appendonly yes --appendfsync always --repl-diskless-sync-delay 0"
        );
        let mut command = Command::new("valkey-server");
        command.args(flags.split(' ')).args(["--save", ""]).current_dir(own).stdout(Stdio::null());
        let server = command.kill_on_drop(true).spawn().context("cannot run valkey-server")?;
        await_info(ip, port, &[&format!("process_id:{}\r", server.id().unwrap_or(0))]).await?;
        servers.push(server);
        ports.push(port);
    }
    let nodes = ports.iter().map(|port| format!("{ip}:{port}")).join(" ");
    call(&format!("valkey-cli --cluster create {nodes} --cluster-replicas 2 --cluster-yes")).await?;
    for port in &ports {
        await_info(ip, *port, &["master_link_status:up", "connected_slaves:2"]).await?;
    }
    // A primary takes no writes in its first 2 s.
    sleep(Duration::from_secs(2)).await;
    let pids = servers.iter().filter_map(|server| server.id()).collect();
    serve(run, &Server { flags: format!("-h {ip} -p {}", ports[0]), pids, needs_waitaof: true }).await
}

async fn await_info(ip: Ipv4Addr, port: u16, any_of: &[&str]) -> Result<()> {
    let wait = async {
        while !call(&format!("valkey-cli -h {ip} -p {port} info"))
            .await
            .is_ok_and(|info| any_of.iter().any(|it| info.contains(it)))
        {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE / 10, wait)
        .await
        .with_context(|| format!("Valkey on port {port} never showed {any_of:?}"))
}

async fn serve(run: &Run, server: &Server) -> Result<Vec<Served>> {
    let client =
        format!("valkey-benchmark {} --cluster --csv --threads {} -d 256", server.flags, run.sized(8, 2));
    let (seconds, mut keys, mut all) = (run.sized(5, 1), FEW_KEYS, Vec::new());
    let used = || server.pids.iter().filter_map(|pid| Some(cpu_seconds(*pid).ok()?.0)).sum::<f64>();
    for (kind, clients, depth, _) in LOADS {
        if kind == Kind::ReadsPastTheCache && keys == FEW_KEYS {
            keys = run.sized(MANY_KEYS, FEW_KEYS + 1);
            call(&format!("{client} -c 64 -P 64 -r {keys} -n {} -- {SET}", keys * 16_384 * 3 / 2)).await?;
        }
        // The client counts a `WAITAOF` as a request.
        let (commands, share) = match kind {
            Kind::Writes if server.needs_waitaof => {
                (format!("-- {depth} {SET} ; waitaof 1 2 0"), f64::from(depth) / f64::from(depth + 1))
            }
            Kind::Writes => (format!("-P {depth} -- {SET}"), 1.0),
            Kind::Reads | Kind::ReadsPastTheCache => (format!("-P {depth} -- {GET}"), 1.0),
        };
        let before = used();
        let table = call(&format!("{client} --duration {seconds} -r {keys} -c {clients} {commands}")).await?;
        let cell = |column| table.lines().last()?.split("\",\"").nth(column)?.parse::<f64>().ok();
        let (rate, p99_ms) = cell(1).zip(cell(6)).with_context(|| format!("no rate in {table:?}"))?;
        let per_second = rate * share;
        all.push(Served {
            per_second,
            p99_ms,
            cpu_micros: (used() - before) * 1e6 / per_second / f64::from(seconds),
        });
    }
    Ok(all)
}

/// No word of it has a space.
async fn call(line: &str) -> Result<String> {
    let (program, arguments) = line.split_once(' ').expect("each has arguments");
    let output = Command::new(program).args(arguments.split(' ')).kill_on_drop(true).output();
    let output = timeout(PATIENCE, output)
        .await?
        .with_context(|| format!("cannot run {program}; is it installed?"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
