//! The packed homes, and what must hold of each once it is open.

use std::fs;
use std::net::TcpListener;
use std::ops::Deref;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use ebb_files::stamp::Stamp;
use redis::Commands;
use serde_json::Value;

use crate::support::{Ebb, STAGES, eventually, items, number, text};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade");

/// A home whose processes were killed halfway through a shrink of `db` from 7 members to 5.
pub struct Fixture {
    ebb: Ebb,
    _turn: TcpListener,
}

impl Deref for Fixture {
    type Target = Ebb;

    fn deref(&self) -> &Ebb {
        &self.ebb
    }
}

impl Fixture {
    /// As its machine would have it after a reboot.
    pub fn unpack(name: &str) -> Fixture {
        let fixture = Fixture::unpack_as_copy(name);
        fit_stamps(fixture.home());
        fixture
    }

    pub fn unpack_as_copy(name: &str) -> Fixture {
        let tar = || {
            let mut tar = Command::new("tar");
            tar.args(["--extract", "--gzip", "--file", &format!("{ARCHIVES}/{name}.tar.gz")]);
            tar
        };
        let address = tar().args(["--to-stdout", "./orchestrator/address"]).output().unwrap().stdout;
        let ip = String::from_utf8(address).unwrap().split_once(':').unwrap().0.to_owned();
        // Two copies of a home would take each other's members for their own, so whoever holds this port goes first.
        let _turn = loop {
            match TcpListener::bind((ip.as_str(), 9999)) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                    std::thread::sleep(Duration::from_millis(100))
                }
                bound => break bound.unwrap(),
            }
        };
        let ebb = Ebb::new();
        assert!(tar().current_dir(ebb.home()).status().unwrap().success());
        Fixture { ebb, _turn }
    }

    pub fn lose_store(&self) {
        fs::remove_file(self.home().join("orchestrator/store.redb")).unwrap();
    }

    /// It is from before the shrink and the protection, and before any upgrade.
    pub fn put_back_old_store(&self) {
        fs::copy(self.home().join("old-store.redb"), self.home().join("orchestrator/store.redb")).unwrap();
    }

    /// Runs a conversion that must list something, and returns the list and the flag that confirms it.
    pub fn listed_by(&self, line: &str) -> (String, String) {
        let refusal = self.fails(3, line);
        let flag = refusal.split('`').find(|it| it.starts_with("--confirm ")).expect(&refusal).to_owned();
        (refusal, flag)
    }

    pub fn saved(&self, name: &str) -> String {
        fs::read_to_string(self.home().join(name)).unwrap()
    }

    /// Everything that was acknowledged is there: the size, any protection, the password and the data.
    pub fn check_is_whole(&self, is_protected: bool) {
        eventually("every shard to have its 3 copies", || {
            (self.status("db")["shards"]["fullyReplicated"] == 4).then_some(())
        });
        assert_eq!(number(&self.status("db")["desiredMembers"]), 5);
        assert_eq!(self.list("get clusters")[0]["spec"]["deletionProtection"] == true, is_protected);
        if is_protected {
            assert!(self.fails(3, "delete cluster db --destroy-data db").contains("deletionProtection"));
        }
        assert_eq!(self.endpoint("db").split('@').next(), self.saved("endpoint.txt").split('@').next());
        self.check_data();
    }

    pub fn finish_shrink(&self, is_protected: bool) {
        self.apply("db", &format!("members: 5, shards: 4, deletionProtection: {is_protected}"));
        self.wait("db");
        assert_eq!(self.member_pods().len(), 5);
        self.check_data();
    }

    /// For a home whose store was sound, once the shrink has finished.
    pub fn check_history(&self) {
        let saved = |name| items(&serde_json::from_str(&self.saved(name)).unwrap()).to_vec();
        assert_begins_with(&self.list("ledger db"), &saved("ledger.json"), ["member", "stage", "at"]);
        assert_begins_with(&self.list("events db"), &saved("events.json"), ["reason", "message", "at"]);
        assert_eq!(Vec::from_iter(self.stages("db").into_values()), [STAGES; 4]);
    }

    /// Other replicas would make up for a disk or a coordinator's log that didn't open, but not silently.
    pub fn check_logs(&self) {
        for pod in self.list("get pods") {
            let log = self.ok(&format!("logs {}", text(&pod["name"])));
            assert!(!log.contains("ERROR") && !log.contains("damaged") && !log.contains("panicked"), "{log}");
        }
    }

    pub fn check_data(&self) {
        let client = redis::cluster::ClusterClient::new([self.endpoint("db")]).unwrap();
        let mut connection = eventually("a connection", || client.get_connection().ok());
        let mut get = |key: &str| eventually(key, || connection.get::<_, Option<String>>(key).ok());
        for key in 0..700 {
            let expected = match (key, key % 3) {
                (600.., _) => Some(format!("third-{key}")),
                (_, 0) => Some(format!("second-{key}")),
                (_, 1) => None,
                _ => Some(format!("first-{key}-{}", "0".repeat(2000))),
            };
            assert_eq!(get(&format!("key-{key}")), expected);
        }
        assert_eq!(get("counter").as_deref(), Some("1275"));
    }
}

/// Unpacking makes every stamp show a copy.
fn fit_stamps(folder: &Path) {
    Stamp::imitate_snapshot(folder).unwrap();
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries.filter(|it| it.file_type().unwrap().is_dir()).for_each(|it| fit_stamps(&it.path()));
}

#[track_caller]
fn assert_begins_with(now: &[Value], then: &[Value], fields: [&str; 3]) {
    let rows = |list: &[Value]| {
        Vec::from_iter(list.iter().map(|row| fields.map(|field| text(&row[field]).to_owned())))
    };
    assert_eq!(rows(&now[..then.len()]), rows(then));
}
