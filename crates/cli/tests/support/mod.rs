//! Runs the real `ebb` binary in a throwaway home, the way a user's script would.
//!
//! Dropping an [`Ebb`] stops its processes and removes its home. If the test is failing, it first prints
//! the status, the ledger and the end of each log. `EBB_KEEP_HOME=1` keeps a failed test's home.

#![allow(dead_code, reason = "the long faults use only a part of the harness")]

mod evidence;
mod slots;

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use ebb_check::{Bench, Connection, Endpoint, Pace, Report, Workload};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ebb");

/// Generous, so that only a real hang fails a test on a slow machine.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub const STAGES: [&str; 5] = ["marked", "excluded", "drained", "verified", "destroyed"];

const BREAKPOINTS: &str = "breakpoints";

pub struct Ebb {
    home: TempDir,
    ip: Ipv4Addr,
    _slot: Option<slots::Slot>,
}

/// An outside program, which is killed when this is dropped.
pub struct Tool(pub Child);

#[derive(Debug)]
pub struct Outcome {
    /// `None` if a signal ended the command.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ebb {
    /// An empty home. Waits until the machine has room for one more installation.
    pub fn new() -> Self {
        Self { _slot: Some(slots::take()), home: new_home(), ip: ebb_loopback::ip() }
    }

    /// An empty home that takes no turn: for a test's second home, or one that starts nothing.
    pub fn extra() -> Self {
        Self { _slot: None, home: new_home(), ip: ebb_loopback::ip() }
    }

    /// A running installation with three hosts in each of the zones `a` to `e`.
    pub fn up() -> Self {
        Self::up_with("a=3,b=3,c=3,d=3,e=3")
    }

    pub fn up_with(hosts: &str) -> Self {
        let ebb = Self::new();
        ebb.ok(&format!("up --hosts {hosts}"));
        ebb
    }

    /// The smallest installation, with the cluster `db`.
    pub fn with_three_members(shards: u32) -> Self {
        let ebb = Self::up_with("a=1,b=1,c=1");
        ebb.create("db", &format!("members: 3, coordinators: 3, shards: {shards}"));
        ebb
    }

    pub fn home(&self) -> &Path {
        self.home.path()
    }

    /// Puts what `line` starts on the test's [own address](ebb_loopback), unless it names one or the home has one.
    pub fn with_address(&self, line: &str) -> String {
        let words = Vec::from_iter(line.split_whitespace());
        let has = |flag| words.contains(&flag);
        // A machine that has only joined hosts refuses an `up` with flags.
        let is_new = !ebb_host::Setup::file(&ebb_api::Home::new(self.home()).expect("a home")).exists()
            && (has("--hosts") || !self.home().join("hosts").exists());
        match words.first().copied() {
            _ if has("--listen") || has("--advertise") => line.into(),
            Some("up" | "agent") if has("--join") => format!("{line} --advertise {}", self.ip),
            Some("up") if is_new => format!("{line} --listen {}:0", self.ip),
            _ => line.into(),
        }
    }

    /// `line` is split at white space.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command
            .args(self.with_address(line).split_whitespace())
            .env("EBB_HOME", self.home())
            .stdin(Stdio::null());
        command.env(ebb_breakpoint::FOLDER_VARIABLE, self.home().join(BREAKPOINTS));
        // Tests hold the operator for as long as they need, and a restart would hide a real hang.
        command.env("EBB_OPERATOR_TIMEOUT", "1h");
        command
    }

    pub fn run(&self, line: &str) -> Outcome {
        self.command(line).output().expect("run ebb").into()
    }

    pub fn run_with_input(&self, line: &str, input: impl AsRef<[u8]>) -> Outcome {
        let mut command = self.command(line);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().expect("run ebb");
        child.stdin.take().expect("stdin is piped").write_all(input.as_ref()).expect("write to ebb");
        child.wait_with_output().expect("wait for ebb").into()
    }

    /// Runs a command that must succeed, and returns its standard output.
    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.run(line).exited(0, line).stdout
    }

    /// Runs a command that must exit with `code`, and returns its standard error.
    #[track_caller]
    pub fn fails(&self, code: i32, line: &str) -> String {
        self.run(line).exited(code, line).stderr
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        let text = self.ok(&format!("{line} -o json"));
        serde_json::from_str(&text).unwrap_or_else(|error| panic!("`ebb {line}` printed {text:?}: {error}"))
    }

    #[track_caller]
    pub fn list(&self, line: &str) -> Vec<Value> {
        items(&self.json(line)).to_vec()
    }

    /// `spec` is the inside of a YAML mapping, such as `members: 9, shards: 16`.
    pub fn try_apply(&self, name: &str, spec: &str) -> Outcome {
        self.run_with_input("apply -f -", document(name, spec))
    }

    #[track_caller]
    pub fn apply(&self, name: &str, spec: &str) {
        self.try_apply(name, spec).exited(0, "apply");
    }

    /// Applies a spec and waits for it to converge.
    #[track_caller]
    pub fn create(&self, name: &str, spec: &str) {
        self.apply(name, spec);
        self.wait(name);
    }

    #[track_caller]
    pub fn wait(&self, name: &str) {
        self.ok(&format!("wait {name} --timeout {}s", PATIENCE.as_secs()));
    }

    #[track_caller]
    pub fn status(&self, name: &str) -> Value {
        self.json(&format!("status {name}"))
    }

    #[track_caller]
    pub fn endpoint(&self, name: &str) -> String {
        self.ok(&format!("endpoint {name}")).trim().to_owned()
    }

    #[track_caller]
    pub fn member_pods(&self) -> Vec<Value> {
        self.list("get pods").into_iter().filter(|pod| pod["role"] == "member").collect()
    }

    /// Null if there is no such pod.
    #[track_caller]
    pub fn pod(&self, name: &str) -> Value {
        self.list("get pods").into_iter().find(|pod| pod["name"] == name).unwrap_or_default()
    }

    /// Each member in the ledger, with the stages recorded for it, oldest first.
    #[track_caller]
    pub fn stages(&self, name: &str) -> std::collections::BTreeMap<String, Vec<String>> {
        let mut stages = std::collections::BTreeMap::<_, Vec<_>>::new();
        for record in self.list(&format!("ledger {name}")) {
            stages.entry(text(&record["member"]).to_owned()).or_default().push(text(&record["stage"]).into());
        }
        stages
    }

    /// The live processes that run one of Ebb's roles for this home, found without asking Ebb.
    pub fn processes(&self) -> Vec<i32> {
        processes_under(self.home())
    }

    /// Makes the first process that reaches this step stop there. Only a debug build has breakpoints.
    pub fn break_at(&self, step: &str) {
        let folder = self.home().join(BREAKPOINTS);
        std::fs::create_dir_all(&folder)
            .and_then(|()| std::fs::write(folder.join(step), ""))
            .expect("arm a breakpoint");
    }

    /// Waits until every armed step has been reached, and returns the pid of a stopped process.
    #[track_caller]
    pub fn await_break(&self) -> i32 {
        let is_stopped = |pid: &i32| {
            let stat = procfs::process::Process::new(*pid).and_then(|process| process.stat());
            stat.is_ok_and(|stat| stat.state == 'T')
        };
        eventually("a process to reach its breakpoint", || {
            let armed = std::fs::read_dir(self.home().join(BREAKPOINTS)).expect("a step is armed").count();
            self.processes().into_iter().find(is_stopped).filter(|_| armed == 0)
        })
    }

    /// Writes `mebibytes` of values, then keeps up a light checked load until [`check`] ends it.
    #[track_caller]
    pub fn load(&self, name: &str, mebibytes: u64) -> Bench {
        let workload = steady(300).with_data(mebibytes << 20);
        let load = Bench::connect(&self.endpoint(name), workload).expect("connect");
        load.preload().expect("write the data");
        load.start("test");
        load
    }

    /// `kill -9` of the orchestrator, the agents and every pod. They are frozen first, so that all stop at
    /// the same step and none restarts another.
    pub fn kill_everything(&self) {
        eventually("every process to die", || {
            let processes = self.processes();
            processes.iter().for_each(|&pid| signal(pid, Signal::STOP));
            processes.iter().for_each(|&pid| signal(pid, Signal::KILL));
            processes.is_empty().then_some(())
        });
    }
}

impl Drop for Ebb {
    fn drop(&mut self) {
        if std::thread::panicking() {
            evidence::print(self);
            self.home.disable_cleanup(std::env::var_os("EBB_KEEP_HOME").is_some());
        }
        self.run("down");
        self.processes().into_iter().for_each(|pid| signal(pid, Signal::KILL));
    }
}

impl Drop for Tool {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Outcome {
    #[track_caller]
    pub fn exited(self, code: i32, what: &str) -> Self {
        assert_eq!(self.code, Some(code), "`ebb {what}`\nstdout: {}\nstderr: {}", self.stdout, self.stderr);
        self
    }
}

impl From<std::process::Output> for Outcome {
    fn from(output: std::process::Output) -> Self {
        Self {
            code: output.status.code(),
            stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
            stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
        }
    }
}

/// This many requests a second, none of which is given up on before the test is.
pub fn steady(rate: u64) -> Workload {
    Workload { pace: Pace::Open { rate }, give_up_after: PATIENCE, ..Workload::default() }
}

/// A connection straight to a member, which retries nothing.
#[track_caller]
pub fn log_in_at(pod: &Value, url: &str) -> Connection {
    log_in(text(&pod["address"]).parse().expect("an address"), url)
}

#[track_caller]
pub fn log_in(address: SocketAddr, url: &str) -> Connection {
    let password = Endpoint::parse(url).expect("a URL from `ebb endpoint`").password;
    Connection::log_in(address, &password, PATIENCE).expect("log in")
}

/// A connection that is never redirected.
#[track_caller]
pub fn log_in_as_proxy(url: &str) -> Connection {
    dial_as_proxy(&ebb_check::Dialler::plain(url).expect("a URL from `ebb endpoint`"))
}

#[track_caller]
pub fn dial_as_proxy(dialler: &ebb_check::Dialler) -> Connection {
    let Endpoint { address, password } = dialler.endpoint.clone();
    let mut connection = dialler.open(address, PATIENCE).expect("connect");
    let reply = connection.call(&["AUTH", "proxy", &password]).expect("log in");
    assert_eq!(reply, ebb_check::Value::Status("OK".into()));
    connection.call(&["CLIENT", "NO-TIMEOUT", "ON"]).expect("log in");
    connection
}

/// The addresses of the hosts' live gateways, in order.
#[track_caller]
pub fn gateways(url: &str) -> Vec<SocketAddr> {
    ebb_check::Dialler::plain(url).and_then(|dialler| dialler.gateways()).expect("a map")
}

/// The row of `ebb shards` that holds the key.
pub fn shard_of<'a>(shards: &'a [Value], key: &str) -> &'a Value {
    let slot = u64::from(ebb_protocol::slots::slot_of(key.as_bytes()));
    shards.iter().find(|shard| slot <= number(&shard["slots"][1])).expect("shards cover every slot")
}

/// A number from the environment, for longer runs.
pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a whole number"))
}

/// Ends a load, and fails unless every answer was right and every acknowledged write reads back.
#[track_caller]
pub fn check(load: Bench) -> Report {
    let report = load.finish().expect("read back");
    assert!(report.passed(), "{:?}\n{:?}\n{:#?}", report.counts, report.read_back, report.violations);
    report
}

fn new_home() -> TempDir {
    tempfile::Builder::new().prefix("ebb-test-").tempdir().expect("make a home")
}

pub fn document(name: &str, spec: &str) -> String {
    format!("apiVersion: ebb/v1\nkind: Cluster\nmetadata:\n  name: {name}\nspec: {{{spec}}}\n")
}

/// Polls until `attempt` gives a value.
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A process that has already gone is no error.
pub fn signal(pid: i32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid).expect("a pid is positive"), signal);
}

/// The live `ebb internal ROLE PATH` processes whose path is inside `folder`.
pub fn processes_under(folder: &Path) -> Vec<i32> {
    let runs_a_role = |pid: &i32| {
        let line = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let words: Vec<_> = line.split('\0').collect();
        matches!(words[..], [_, "internal", _, path, ..] if Path::new(path).starts_with(folder))
    };
    let entries = std::fs::read_dir("/proc").expect("list processes").flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter(runs_a_role).collect()
}

#[track_caller]
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is not text"))
}

#[track_caller]
pub fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is not a whole number"))
}

#[track_caller]
pub fn items(value: &Value) -> &[Value] {
    value.as_array().unwrap_or_else(|| panic!("{value} is not a list"))
}

/// Text that a table can't compress.
pub fn noise(seed: u64, length: usize) -> String {
    use rand::SeedableRng;
    use rand::distr::{Alphanumeric, SampleString};
    Alphanumeric.sample_string(&mut rand::rngs::SmallRng::seed_from_u64(seed), length)
}
