//! `ebb demo`, at its default size.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Ebb, Outcome, eventually, items, number, processes_under, signal, text};

/// The demo makes its own home, inside the test's.
fn demo(ebb: &Ebb, flags: &str) -> Command {
    let mut command = ebb.command(&format!("demo {flags}"));
    command.env("TMPDIR", ebb.home());
    command
}

fn is_tidy(ebb: &Ebb) -> bool {
    processes_under(ebb.home()).is_empty() && std::fs::read_dir(ebb.home()).unwrap().count() == 0
}

fn start_and_reach(ebb: &Ebb, step: &str) -> Child {
    let mut child = demo(ebb, "--data 8MiB --before 1s").stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().starts_with(step)), "the demo ended before {step:?}");
    child
}

#[test]
fn it_shrinks_under_load_survives_the_deletion_of_every_pod_and_leaves_nothing_behind() {
    let (ebb, elsewhere) = (Ebb::new(), tempfile::tempdir().unwrap());
    let plot = elsewhere.path().join("plot.svg");
    let outcome = Outcome::from(demo(&ebb, "-o json --plot").arg(&plot).output().unwrap()).exited(0, "demo");
    let report: Value = serde_json::from_str(&outcome.stdout).unwrap();

    let held = items(&report["checks"]).iter().filter(|check| check["held"] == true);
    assert_eq!(
        held.map(|check| text(&check["name"])).collect::<Vec<_>>(),
        [
            "Saved",
            "Destroyed only on proof",
            "Linearizable",
            "Zone spread",
            "Convergence",
            "Mass deletion",
            "Hosts handed back"
        ]
    );
    assert_eq!((number(&report["setup"]["members"]), number(&report["setup"]["to"])), (15, 9));
    assert!(number(&report["deletion"]["bytesMoved"]) > 0 && number(&report["deletion"]["bytesLeft"]) > 0);
    // Versions are compared by these, so they must stay.
    for figure in [
        "/shrinkSeconds",
        "/drainMbPerSecond",
        "/movedOverLeast",
        "/balance",
        "/coordinatorsMoved",
        "/deletion/writableSeconds",
        "/latency/before/writes/p99Ms",
        "/latency/windows/0/reads/p99Ms",
        "/latency/worstWriteP99Ms",
        "/timeline/drain/0/atSeconds",
        "/timeline/latency/0/seconds",
    ] {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} is missing");
    }
    assert!(std::fs::read_to_string(plot).unwrap().contains("every pod deleted"));
    assert!(is_tidy(&ebb));
}

#[test]
fn ctrl_c_in_mid_shrink_leaves_nothing_behind() {
    let ebb = Ebb::new();
    let mut child = start_and_reach(&ebb, "Deleting every pod");
    signal(child.id() as i32, Signal::INT);
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert!(is_tidy(&ebb));
}

#[test]
fn even_kill_9_leaves_nothing_behind() {
    let ebb = Ebb::new();
    let mut child = start_and_reach(&ebb, "Writing");
    child.kill().unwrap();
    child.wait().unwrap();
    eventually("the home to be cleaned up", || is_tidy(&ebb).then_some(()));
}

#[test]
fn a_size_that_is_no_shrink_is_wrong_usage() {
    let ebb = Ebb::extra();
    for flags in ["--members 9 --to 15", "--to 4", "--members 0", "--data 0", "--rate 0", "--skew=-1"] {
        Outcome::from(demo(&ebb, flags).output().unwrap()).exited(2, flags);
    }
    assert!(is_tidy(&ebb));
}
