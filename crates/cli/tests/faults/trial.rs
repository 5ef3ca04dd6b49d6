//! A cluster of real processes under two checked loads, for a scenario to harm.

#![allow(dead_code, reason = "the short and the long scenarios use different parts")]

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ebb_check::Bench;
use ebb_check::history::Recorder;
use serde_json::Value;

use crate::support::{Ebb, Outcome, PATIENCE, STAGES, eventually, items, number, steady, text};

pub const HOSTS: &str = "a=2,b=2,c=2,d=2,e=2";
pub const TEN_MEMBERS: &str = "members: 10, shards: 20";
/// Copies are slow enough that a fault lands in the middle of a shrink.
pub const TEN_SLOW_MEMBERS: &str = "members: 10, shards: 20, drainRate: 1MiB";

pub struct Trial {
    // Before `ebb`, so that the loads end first.
    bench: Bench,
    recorder: Recorder,
    pub ebb: Ebb,
    pub url: String,
    /// The first of each shard.
    slots: Vec<u16>,
}

impl Trial {
    /// The cluster is named `db`, and has two hosts in each of the zones `a` to `e`.
    pub fn start(spec: &str) -> Self {
        Self::start_on(Ebb::up_with(HOSTS), spec)
    }

    /// With `interpose.c` in every process, so that [`Trial::switch`] works.
    pub fn start_interposed(spec: &str) -> Self {
        let ebb = Ebb::new();
        let library = ebb.home().join("interpose.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/interpose.c");
        let built =
            Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status();
        assert!(built.expect("a C compiler is at hand").success());
        let mut up = ebb.command(&format!("up --hosts {HOSTS}"));
        up.env("LD_PRELOAD", library).env("EBB_TEST_FAULTS", ebb.home());
        Outcome::from(up.output().unwrap()).exited(0, "up");
        Self::start_on(ebb, spec)
    }

    pub fn start_on(ebb: Ebb, spec: &str) -> Self {
        ebb.create("db", spec);
        let url = ebb.endpoint("db");
        let bench = Bench::connect(&url, steady(500).with_data(8 << 20)).unwrap();
        bench.preload().unwrap();
        bench.start("faults");
        let recorder = Recorder::start(&url, 1).unwrap();
        let slots = ebb.list("shards db").iter().map(|shard| number(&shard["slots"][0]) as u16).collect();
        let trial = Self { bench, recorder, ebb, url, slots };
        trial.serves();
        trial
    }

    #[track_caller]
    pub fn chaos(&self, fault: &str) {
        eprintln!(
            "{} chaos {fault}: {}",
            jiff::Timestamp::now(),
            self.ebb.ok(&format!("chaos {fault}")).trim()
        );
    }

    /// One of the files that `interpose.c` obeys.
    pub fn switch(&self, name: &str) -> PathBuf {
        self.ebb.home().join(name)
    }

    /// Waits until every shard takes a write, and both loads have had more answers.
    #[track_caller]
    pub fn serves(&self) {
        ebb_check::probe(&self.url, &self.slots, PATIENCE).unwrap();
        let answers = || [self.bench.progress().counts.writes as usize, self.recorder.answered()];
        let before = answers();
        eventually("the loads to get answers", || {
            answers().iter().zip(before).all(|(&now, before)| now >= before + 200).then_some(())
        });
    }

    /// Starts a shrink, and returns once data is moving.
    pub fn begin_shrink(&self, members: u32) {
        self.ebb.ok(&format!("scale db --members {members}"));
        self.await_status("data to move", |status| number(&status["drain"]["bytesMoved"]) > 0);
    }

    #[track_caller]
    pub fn await_status(&self, what: &str, holds: impl Fn(&Value) -> bool) {
        eventually(what, || holds(&self.ebb.status("db")).then_some(()));
    }

    #[track_caller]
    pub fn await_log(&self, pod: &str, part: &str) {
        eventually(&format!("{pod} to log {part:?}"), || {
            self.ebb.ok(&format!("logs {pod}")).contains(part).then_some(())
        });
    }

    pub fn leader(&self) -> String {
        eventually("a leader", || {
            self.ebb.status("db")["coordinatorHealth"]["leader"].as_str().map(String::from)
        })
    }

    /// The members that pass the test, as `status` shows them.
    pub fn members(&self, wanted: impl Fn(&Value) -> bool) -> Vec<String> {
        let status = self.ebb.status("db");
        items(&status["members"])
            .iter()
            .filter(|member| wanted(member))
            .map(|member| text(&member["name"]).into())
            .collect()
    }

    /// A member that is staying, and leads some shards.
    pub fn a_primary(&self) -> String {
        self.members(|member| member["stage"].is_null() && number(&member["primaries"]) > 0).remove(0)
    }

    pub fn pid(&self, pod: &str) -> Option<u64> {
        self.ebb.pod(pod)["pid"].as_u64()
    }

    pub fn volume(&self, member: &str) -> PathBuf {
        text(&self.ebb.list("get volumes").iter().find(|row| row["member"] == member).unwrap()["path"]).into()
    }

    /// Volumes whose folders still hold something.
    pub fn volumes_on_disk(&self) -> usize {
        let has_files =
            |row: &&Value| fs::read_dir(text(&row["path"])).is_ok_and(|mut files| files.next().is_some());
        self.ebb.list("get volumes").iter().filter(has_files).count()
    }

    /// The cluster must converge on this many members, with no write lost and no answer wrong.
    #[track_caller]
    pub fn finish(self, members: usize) {
        self.serves();
        self.ebb.wait("db");
        assert_eq!(
            (self.members(|member| member["up"] == true).len(), self.volumes_on_disk()),
            (members, members)
        );
        for (member, stages) in self.ebb.stages("db") {
            assert_eq!(stages, STAGES, "the ledger of {member}");
        }
        let report = self.bench.finish().unwrap();
        assert!(report.passed(), "{:?}\n{:#?}", report.read_back, report.violations);
        let history = self.recorder.finish().unwrap_or_else(|error| panic!("{error:#}"));
        eprintln!("{:?}, longest stall {} ms; {history:?}", report.counts, report.longest_write_stall_ms);
    }
}
