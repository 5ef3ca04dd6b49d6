//! File systems that really fill up. Each test runs again in a mount namespace of its own, which needs no root
//! and takes its mounts with it. They are tmpfs, or with `EBB_FULL_DISKS=ext4`, as root, ext4 on a loop device.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use ebb_check::{CallError, Client, Value};

use crate::support::{Ebb, PATIENCE, eventually, number};
use crate::trial::{HOSTS, TEN_MEMBERS, Trial};

const IN_NAMESPACE: &str = "EBB_TEST_IN_NAMESPACE";
const THREE_MEMBERS: &str = "members: 3, coordinators: 3, shards: 16";

fn wants_ext4() -> bool {
    std::env::var("EBB_FULL_DISKS").is_ok_and(|kind| kind == "ext4")
}

#[track_caller]
pub fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

pub fn in_namespace(test: impl FnOnce()) {
    if std::env::var_os(IN_NAMESPACE).is_some() {
        return test();
    }
    let user: &[&str] = if wants_ext4() { &[] } else { &["--map-current-user", "--keep-caps"] };
    // The homes can be removed only once their mounts have gone.
    let homes = tempfile::tempdir().unwrap();
    let mut again = Command::new("unshare");
    again.arg("--mount").args(user).arg(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
    run(again.env(IN_NAMESPACE, "1").env("TMPDIR", homes.path()));
}

pub struct Disk(PathBuf);

impl Disk {
    pub fn mount(ebb: &Ebb, folder: &str, mebibytes: u64) -> Disk {
        let path = ebb.home().join(folder);
        fs::create_dir_all(&path).unwrap();
        if wants_ext4() {
            let image = tempfile::NamedTempFile::new().unwrap();
            image.as_file().set_len(mebibytes << 20).unwrap();
            run(Command::new("mkfs.ext4").args(["-q", "-m0", "-b4096"]).arg(image.path()));
            run(Command::new("mount").arg("-oloop").args([image.path(), &path]));
        } else {
            run(Command::new("mount").args(["-ttmpfs", &format!("-osize={mebibytes}m"), "disk"]).arg(&path));
        }
        Disk(path)
    }

    /// Takes every free block, as another program might.
    fn fill(&self) {
        let mut filler = File::options().create(true).append(true).open(self.filler()).unwrap();
        for piece in [1 << 20, 1 << 10] {
            let mut writes = std::iter::repeat_with(|| filler.write_all(&vec![1; piece]));
            assert_eq!(writes.find_map(Result::err).unwrap().kind(), ErrorKind::StorageFull);
            filler.sync_all().unwrap();
        }
    }

    /// A member frees its mirrors and old logs once its disk is full. Until `during` ends, those blocks are taken too.
    fn keep_full(&self, during: impl FnOnce() + Send) {
        self.fill();
        std::thread::scope(|scope| {
            let during = scope.spawn(during);
            while !during.is_finished() {
                self.fill();
                std::thread::sleep(Duration::from_millis(2));
            }
        });
    }

    fn free(&self) {
        fs::remove_file(self.filler()).unwrap();
    }

    fn filler(&self) -> PathBuf {
        self.0.join("filler")
    }
}

fn three_small_disks() -> (Ebb, [Disk; 3]) {
    let ebb = Ebb::new();
    let disks = ["a", "b", "c"].map(|zone| Disk::mount(&ebb, &format!("hosts/{zone}-1/volumes"), 320));
    ebb.ok("up --hosts a=1,b=1,c=1");
    (ebb, disks)
}

pub fn await_status(ebb: &Ebb, part: &str) {
    eventually(&format!("status to say {part:?}"), || ebb.ok("status db").contains(part).then_some(()));
}

#[test]
fn clients_are_refused_before_they_fill_the_disks_and_can_delete_their_way_out() {
    in_namespace(|| {
        let (ebb, _disks) = three_small_disks();
        ebb.create("db", THREE_MEMBERS);
        let connect = |patience| Client::connect(&ebb.endpoint("db")).unwrap().with_patience(patience);
        let (mut hasty, mut patient) = (connect(Duration::from_secs(5)), connect(PATIENCE));
        let value = |key: &str| crate::support::noise(key.parse().unwrap(), 64 << 10);
        let keys = (0..).map(|number: u32| number.to_string());
        let keys = Vec::from_iter(keys.take_while(|key| match hasty.call(&["SET", key, &value(key)]) {
            Err(CallError::Refused(error)) if error.contains("OOM") => false,
            reply => reply.map(|_| true).unwrap(),
        }));
        eprintln!("{} MiB fitted", keys.len() / 16);
        await_status(&ebb, "the disk is nearly full");

        ebb.ok("delete pods --all");
        for key in &keys {
            assert_eq!(patient.call(&["GETDEL", key]), Ok(Value::Bulk(value(key).into())));
        }
        assert_eq!(patient.call(&["SET", "more", "data"]), Ok(Value::Status("OK".into())));
    });
}

#[test]
fn with_nowhere_else_to_go_a_full_disk_holds_writes_until_there_is_room() {
    in_namespace(|| {
        let (ebb, disks) = three_small_disks();
        let trial = Trial::start_on(ebb, THREE_MEMBERS);
        let mut client = Client::connect(&trial.url).unwrap().with_patience(PATIENCE);
        client.call(&["SET", "before", "kept"]).unwrap();
        for (disk, member, restarts) in [(&disks[0], "db-1", false), (&disks[1], "db-2", true)] {
            // Deletions are never refused, and those of long keys use up what the log has set aside.
            let keys = Vec::from_iter((0..1000).map(|number| format!("{{k}}{number:0>16000}")));
            keys.iter().for_each(|key| drop(client.call(&["SET", key, "v"]).unwrap()));
            let (ebb, url) = (&trial.ebb, &trial.url);
            let is_held = |keys: &[String]| {
                Client::connect(url).unwrap().call(&[&["DEL".into()], keys].concat()).is_err()
                    && ebb.ok(&format!("logs {member}")).contains("the disk is full, and writes wait")
            };
            disk.keep_full(|| {
                await_status(ebb, "the disk is nearly full");
                // The first may fit in a segment that is being written over.
                assert!(keys.chunks(200).any(is_held), "{member} never held a deletion and said why");
            });
            if restarts {
                trial.ebb.ok("delete pods --all");
            }
            assert_eq!(client.call(&["GET", "before"]), Ok(Value::Bulk("kept".into())));
            disk.free();
            trial.serves();
            trial.ebb.wait("db");
        }
        trial.finish(3);
    });
}

#[test]
fn every_disk_is_full_when_every_pod_restarts() {
    in_namespace(|| {
        let (ebb, disks) = three_small_disks();
        let trial = Trial::start_on(ebb, THREE_MEMBERS);
        for _ in 0..3 {
            disks.iter().for_each(Disk::fill);
            trial.ebb.ok("delete pods --all");
        }
        eventually("status to name the cause", || {
            let status = trial.ebb.ok("status db");
            (status.contains("the disk is nearly full") || status.contains("No space left")).then_some(())
        });
        disks.iter().for_each(Disk::free);
        trial.finish(3);
    });
}

/// All of the host's folder fills: its agent's records and its pods' logs too.
#[test]
fn a_coordinators_host_fills_up_and_the_others_carry_on() {
    in_namespace(|| {
        let ebb = Ebb::new();
        let disks = ["a-1", "a-2"].map(|host| Disk::mount(&ebb, &format!("hosts/{host}"), 320));
        ebb.ok(&format!("up --hosts {HOSTS}"));
        let trial = Trial::start_on(ebb, TEN_MEMBERS);
        let coordinator = trial.members(|member| member["zone"] == "a" && member["coordinator"] == true);
        let others = trial.members(|member| member["zone"] == "b").join(" ");
        let restarts = || {
            let pods = trial.ebb.list("get pods");
            pods.iter().filter(|pod| pod["zone"] == "a").map(|pod| number(&pod["restarts"])).sum::<u64>()
        };
        disks.iter().for_each(Disk::fill);
        await_status(&trial.ebb, "the disk is full on");
        // Enough for everything to have more to log than its last block holds.
        for _ in 0..10 {
            trial.ebb.ok(&format!("delete pods {others}"));
            trial.serves();
            disks.iter().for_each(Disk::fill);
        }
        assert_eq!(restarts(), 0, "a process died of a log line");

        // The coordinator's own log has room set aside, which is taken from it here.
        let volume =
            trial.ebb.list("get volumes").into_iter().find(|volume| volume["name"] == *coordinator[0]);
        let path = format!("{}/coordinator/log", volume.unwrap()["path"].as_str().unwrap());
        fs::remove_file(PathBuf::from(&path).with_file_name("room")).unwrap();
        let log = File::options().write(true).open(&path).unwrap();
        log.set_len(log.metadata().unwrap().len()).unwrap();
        drop(log);
        disks.iter().for_each(Disk::fill);
        let change_epochs = || {
            let before = std::fs::read(&path).unwrap();
            trial.ebb.ok(&format!("delete pods {others}"));
            trial.serves();
            disks.iter().for_each(Disk::fill);
            let has_no_room = before.iter().rev().take(16 << 10).any(|byte| *byte != 0);
            (has_no_room && before == std::fs::read(&path).unwrap()).then_some(())
        };
        eventually("the coordinator's log to wait for room", change_epochs);
        (0..3).for_each(|_| _ = change_epochs());
        assert_eq!(restarts(), 0, "its member goes on");
        disks.iter().for_each(Disk::free);
        trial.finish(10);
    });
}

#[test]
fn the_orchestrators_disk_fills_up_and_no_accepted_request_is_lost() {
    in_namespace(|| {
        let ebb = Ebb::new();
        let disk = Disk::mount(&ebb, "orchestrator", 32);
        disk.fill();
        let first = ebb.fails(1, &format!("up --hosts {HOSTS}"));
        assert!(first.contains("the disk is full") || first.contains("No space left"), "{first}");
        disk.free();
        ebb.ok(&format!("up --hosts {HOSTS}"));
        let trial = Trial::start_on(ebb, TEN_MEMBERS);
        trial.ebb.ok("pause db");
        // Its store has some room inside it, so the first requests still succeed.
        let mut accepted = 0;
        let refusal = (0..5).find_map(|_| {
            disk.fill();
            let outcome = (0..2000).find_map(|_| {
                let outcome =
                    trial.ebb.try_apply("db", &format!("{TEN_MEMBERS}, replaceAfter: {}s", 1000 + accepted));
                accepted += u64::from(outcome.code == Some(0));
                (outcome.code != Some(0)).then_some(outcome)
            });
            assert!(outcome.as_ref().is_some_and(|it| it.stderr.contains("No space left")), "{outcome:?}");
            eventually("it to stop", || (trial.ebb.run("get clusters").code != Some(0)).then_some(()));
            Some(trial.ebb.run("up")).filter(|up| up.code != Some(0))
        });
        assert!(refusal.as_ref().is_none_or(|up| up.stderr.contains("the disk is full")), "{refusal:?}");
        trial.serves();

        disk.free();
        eventually("it to go on by itself", || (trial.ebb.run("get clusters").code == Some(0)).then_some(()));
        trial.chaos("kill orchestrator");
        trial.ebb.ok("up");
        let stored = trial.ebb.list("get clusters").remove(0);
        assert!(stored["paused"] == true && stored["generation"].as_u64() > Some(accepted), "{stored}");
        trial.ebb.ok("resume db");
        trial.ebb.ok("scale db --members 7");
        trial.finish(7);
    });
}

#[test]
fn an_orchestrator_whose_syncs_fail_goes_on_once_they_work() {
    let trial = Trial::start_interposed(TEN_MEMBERS);
    let pid = number(&trial.ebb.list("get controllers")[0]["pid"]);
    let switch = trial.switch(&format!("{pid}.sync"));
    File::create(&switch).unwrap();
    trial.ebb.fails(1, "pause db");
    eventually("the cause", || {
        trial.ebb.run("get hosts").stderr.contains("can't write its store").then_some(())
    });
    fs::remove_file(switch).unwrap();
    eventually("it to go on by itself", || (trial.ebb.run("resume db").code == Some(0)).then_some(()));
    trial.finish(10);
}

#[test]
fn a_host_renews_its_certificate_on_a_full_disk() {
    in_namespace(|| {
        let ebb = Ebb::new();
        let disk = Disk::mount(&ebb, "hosts/c-1", 32);
        ebb.ok("up --hosts a=1,b=1,c=1");
        disk.fill();
        ebb.ok("ca --rotate");
        eventually("both steps of the rotation", || {
            let authority = ebb_tls::Authority::read(&ebb.home().join("recovery")).unwrap();
            let identity = ebb_tls::Identity::read(&ebb.home().join("hosts/c-1")).ok()?;
            (authority.steps == 2 && identity.certificates.issuer == authority.id).then_some(())
        });
    });
}

#[test]
fn controllers_whose_disks_fill_up_go_on_once_there_is_room() {
    in_namespace(|| {
        let ebb = Ebb::new();
        let disks = ["orchestrator", "controllers"].map(|folder| Disk::mount(&ebb, folder, 32));
        ebb.ok("up --hosts a=1,b=1,c=1 --controllers 3");
        ebb.create("db", THREE_MEMBERS);
        let ready = || {
            let rows = ebb.run("get controllers -o json").stdout;
            let rows: Vec<serde_json::Value> = serde_json::from_str(&rows).ok()?;
            let ready = rows.iter().filter(|row| row["ready"] == true).map(|row| number(&row["pid"]));
            Some(Vec::from_iter(ready)).filter(|pids| pids.len() == 3)
        };
        let before = eventually("the controllers to be ready", ready);

        disks.iter().for_each(Disk::fill);
        let spec = |seconds| format!("{THREE_MEMBERS}, replaceAfter: {seconds}s");
        let accepted = (0..2000).take_while(|it| ebb.try_apply("db", &spec(1000 + it)).code == Some(0));
        let accepted = accepted.count() as u64;
        assert!(accepted < 2000);

        disks.iter().for_each(Disk::free);
        assert_eq!(eventually("them to go on by themselves", ready), before);
        assert!(number(&ebb.list("get clusters")[0]["generation"]) > accepted);
        assert_eq!(ebb.try_apply("db", &spec(999)).code, Some(0));
    });
}
