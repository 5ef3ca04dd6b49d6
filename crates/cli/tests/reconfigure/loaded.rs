//! One cluster with data in it and checked load on it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::path::Path;
use std::time::Duration;

use ebb_check::{Bench, Counts, Pace, Workload};
use serde_json::Value;

use crate::support::{Ebb, STAGES, eventually, items, number, text};

pub const FIVE_ZONES: &str = "a=2,b=2,c=2,d=2,e=2";
/// Slow enough that a test can act while a drain is under way.
pub const SLOW: &str = "drainRate: 64KiB";

pub struct Loaded {
    bench: Bench,
    ebb: Ebb,
}

impl Deref for Loaded {
    type Target = Ebb;

    fn deref(&self) -> &Ebb {
        &self.ebb
    }
}

pub fn names(list: &Value) -> BTreeSet<String> {
    items(list).iter().map(|item| text(item.get("name").unwrap_or(item)).to_owned()).collect()
}

pub fn words<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    names.into_iter().map(String::as_str).collect::<Vec<_>>().join(" ")
}

impl Loaded {
    /// The cluster is named `db`.
    pub fn start(hosts: &str, spec: &str) -> Loaded {
        let ebb = Ebb::up_with(hosts);
        ebb.create("db", &format!("shards: 16, {spec}"));
        let (pace, threads) = (Pace::Open { rate: 400 }, Some(1));
        let workload = Workload { pace, threads, counters: 50, ..Workload::default() }.with_data(2 << 20);
        let bench = Bench::connect(&ebb.endpoint("db"), workload).unwrap();
        bench.preload().unwrap();
        bench.start("load");
        Loaded { bench, ebb }
    }

    pub fn while_idle(&self, check: impl FnOnce()) {
        self.bench.stop();
        check();
        let before = self.counts().writes;
        self.bench.start("more load");
        eventually("the load to resume", || (self.counts().writes > before).then_some(()));
    }

    pub fn counts(&self) -> Counts {
        self.bench.progress().counts
    }

    pub fn spec(&self) -> Value {
        self.list("get clusters")[0]["spec"].take()
    }

    pub fn members(&self) -> BTreeSet<String> {
        names(&self.status("db")["members"])
    }

    pub fn members_with(&self, key: &str, value: &str) -> BTreeSet<String> {
        let volumes = self.list("get volumes").into_iter().filter(|volume| volume[key] == value);
        volumes.map(|volume| text(&volume["member"]).to_owned()).collect()
    }

    pub fn coordinators(&self) -> BTreeSet<String> {
        names(&self.status("db")["coordinators"])
    }

    /// The members for which the ledger has ever recorded this stage.
    pub fn reached(&self, stage: &str) -> BTreeSet<String> {
        let members = self.stages("db").into_iter().filter(|(_, stages)| stages.iter().any(|at| at == stage));
        members.map(|(member, _)| member).collect()
    }

    pub fn await_stage(&self, stage: &str, members: usize) {
        eventually(stage, || (self.reached(stage).len() >= members).then_some(()));
    }

    pub fn await_waiting_on(&self, words: &str) {
        eventually(words, || self.status("db")["waitingOn"].to_string().contains(words).then_some(()));
    }

    /// Checks that the cluster converges and stays so with nothing leaked, and that every answer was right.
    pub fn finish(self) -> Counts {
        eventually("convergence", || (self.status("db")["converged"] == true).then_some(()));
        let settled = || ["get pods", "get volumes", "get clusters", "ledger db"].map(|what| self.list(what));
        let before = settled();
        std::thread::sleep(Duration::from_millis(1500));
        let report = self.bench.finish().unwrap();
        assert!(report.passed(), "{:?} {:?} {:#?}", report.counts, report.read_back, report.violations);
        assert!(report.counts.writes > 0);

        let status = self.status("db");
        assert_eq!(status["converged"], true, "it did not stay converged: {}", status["waitingOn"]);
        assert_eq!(settled()[1..], before[1..], "the operator did not come to rest");
        self.assert_as_specified(&status);
        self.assert_nothing_leaked(&status);
        self.assert_ledger_in_order();
        report.counts
    }

    fn assert_as_specified(&self, status: &Value) {
        let (spec, members) = (self.spec(), items(&status["members"]));
        assert_eq!(members.len() as u64, number(&spec["members"]));
        assert!(members.iter().all(|member| member["up"] == true && member["config"] == spec["config"]));
        for (zone, count) in spec["zones"].as_object().into_iter().flatten() {
            assert_eq!(members.iter().filter(|member| member["zone"] == *zone).count() as u64, number(count));
        }
        let retiring: Vec<_> =
            self.list("get hosts").into_iter().filter(|host| host["retiring"] == true).collect();
        assert!(members.iter().all(|member| retiring.iter().all(|host| host["name"] != member["host"])));

        let zone_of: BTreeMap<_, _> =
            members.iter().map(|member| (text(&member["name"]), text(&member["zone"]))).collect();
        let seats: Vec<_> = items(&status["coordinators"]).iter().map(|name| zone_of[text(name)]).collect();
        let required = spec["coordinatorZones"].as_u64().unwrap_or(number(&spec["coordinators"]));
        assert_eq!(seats.len() as u64, number(&spec["coordinators"]));
        assert!(seats.iter().collect::<BTreeSet<_>>().len() as u64 >= required, "{seats:?}");
        for shard in self.list("shards db") {
            let full = items(&shard["replicas"]).iter().filter(|replica| replica["full"] == true);
            assert_eq!(
                full.map(|replica| zone_of[text(&replica["member"])]).collect::<BTreeSet<_>>().len(),
                3
            );
        }
    }

    fn assert_nothing_leaked(&self, status: &Value) {
        let (members, volumes) = (names(&status["members"]), self.list("get volumes"));
        assert_eq!(names(&volumes.clone().into()), members);
        assert_eq!(&names(&self.json("get pods")) - &members, ["ebb-operator".to_owned()].into());

        let is_member = |pid: &i32| {
            std::fs::read_to_string(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|line| line.contains("\0member\0"))
        };
        assert_eq!(self.processes().into_iter().filter(is_member).count(), members.len());
        for host in self.list("get hosts").iter().filter(|host| host["ready"] == true) {
            let folder = self.home().join("hosts").join(text(&host["name"])).join("volumes");
            for path in std::fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()) {
                let owned = volumes.iter().any(|volume| Path::new(text(&volume["path"])) == path);
                // An agent empties its trash in the background.
                if path.file_name().unwrap().to_string_lossy().starts_with(".trash-") {
                    eventually("the trash to be emptied", || (!path.exists()).then_some(()));
                }
                assert!(owned || !path.is_dir(), "{} was left behind", path.display());
            }
        }
    }

    /// Each removal has all five stages in order, or some of the first three and then `cancelled`.
    fn assert_ledger_in_order(&self) {
        for (member, stages) in self.stages("db") {
            for removal in stages.split_inclusive(|stage| stage == "cancelled") {
                let (last, before) = removal.split_last().unwrap();
                let cancelled = last == "cancelled" && before.len() <= 3 && before == &STAGES[..before.len()];
                assert!(cancelled || removal == STAGES, "{member} went through {stages:?}");
            }
        }
    }
}
