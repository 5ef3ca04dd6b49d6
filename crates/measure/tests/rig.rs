//! The rig at its quick size. Nothing here depends on how fast it runs.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_ebb-measure");
/// Uses each of the kernel's facilities that the rig does.
const PROBE: &str = "test -w /sys/fs/cgroup/blkio/blkio.throttle.read_bps_device
    test -w /sys/fs/cgroup/memory/memory.limit_in_bytes
    test -w /sys/fs/cgroup/cpu/cpu.cfs_quota_us
    test -r /sys/fs/cgroup/cpuacct/cpuacct.usage
    mount -t tmpfs tmpfs /run
    mkfs.ext4 -q /run/image 8M
    mount -o loop,X-mount.mkdir /run/image /run/disk
    ip link add lan type bridge
    ip link add name near master lan type veth peer name far
    tc qdisc add dev near root tbf rate 1mbit burst 128k latency 20ms
    setpriv --pdeathsig KILL true";

fn can_run() -> bool {
    let probe =
        Command::new("unshare").args(["--net", "--mount", "--pid", "--fork", "sh", "-ec", PROBE]).status();
    if !probe.is_ok_and(|status| status.success()) {
        eprintln!("skipped, since the rig needs root, iproute2, loop devices, tbf and cgroups v1");
        return false;
    }
    let ebb = Path::new(PROGRAM).with_file_name("ebb");
    assert!(ebb.exists(), "build ebb first, with `cargo build --workspace --bins`");
    true
}

fn start(flags: &str) -> Child {
    let mut command = Command::new(PROGRAM);
    command.args(["rig", "--quick", "--output", "json", "--clients", "1"]).args(flags.split(' '));
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[test]
fn a_shrink_on_the_rig_is_measured_through_a_deletion_while_another_run_is_interrupted() {
    if !can_run() {
        return;
    }
    // Slow links leave time for the deletion.
    let (measured, mut interrupted) = (start("links --link 2MB --deletion"), start("disks"));
    let mut notes = BufReader::new(interrupted.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.any(|note| note == "Writing the data"));
    let cgroups = cgroups_of_the_run(interrupted.id());
    assert!(cgroups.iter().all(|group| Path::new(group).exists()), "{cgroups:?}");
    kill_process(Pid::from_child(&interrupted), Signal::TERM).unwrap();
    assert!(!interrupted.wait().unwrap().success());
    // The kernel removes no cgroup that still has a process.
    assert!(cgroups.iter().all(|group| !Path::new(group).exists()), "{cgroups:?}");

    let outcome = outcome_of(measured.wait_with_output().unwrap());
    let figure = |name: &str| figure(&outcome, name);
    assert!(figure("keys read back, all right") > 30_000.0, "{outcome}");
    assert!(figure("largest replica to move") > 0.015, "the large shard stayed: {outcome}");
    assert!(figure("time over the roofline") > 0.8, "the links carried more than their caps: {outcome}");
    assert!(figure("written for each byte to move") > 0.9, "the copies missed the disks: {outcome}");
}

#[test]
fn routes_are_measured_with_a_shared_connection_and_with_a_pool() {
    if !can_run() {
        return;
    }
    let flags = "routes --output json --local --members 5 --clients 1 --addresses 2 --connections 1,50 --rate 40 \
        --rounds 1 --warm-up 0s --length 2s";
    // The run itself fails on a wrong answer, or a key that can't be read back.
    let outcome = outcome_of(Command::new(PROGRAM).args(flags.split(' ')).output().unwrap());
    for way in ["1, default", "1, default locally", "50, default", "50, default locally"] {
        assert!(figure(&outcome, &format!("2 x {way}: busiest host's packets")) > 0.0, "{outcome}");
    }
}

fn outcome_of(output: Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn figure(outcome: &Value, name: &str) -> f64 {
    let found = outcome["figures"].as_array().unwrap().iter().find(|figure| figure["name"] == name);
    found.and_then(|figure| figure["value"].as_f64()).unwrap_or_else(|| panic!("no {name}: {outcome}"))
}

/// The run holds them open.
fn cgroups_of_the_run(pid: u32) -> Vec<String> {
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let open = open.filter_map(|file| file.ok()?.path().read_link().ok()?.to_str().map(str::to_owned));
    let cgroups = Vec::from_iter(open.filter(|path| path.starts_with("/sys/fs/cgroup")));
    assert!(cgroups.len() >= 3, "{cgroups:?}");
    cgroups
}
