//! What Ebb says when things are not well, on real processes.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use ebb_check::Client;
use rustix::process::Signal;

use crate::support::{BINARY, Ebb, Outcome, Tool, eventually, number, signal, text};

const FIVE_ZONES: &str = "a=1,b=1,c=1,d=1,e=1";

fn connect(ebb: &Ebb) -> TcpStream {
    TcpStream::connect(std::fs::read_to_string(ebb.home().join("orchestrator/address")).unwrap().trim())
        .unwrap()
}

fn ask_for_metrics(ebb: &Ebb) -> TcpStream {
    let key = std::fs::read_to_string(ebb.home().join("viewer-key")).unwrap();
    let mut stream = connect(ebb);
    stream.write_all(format!("GET /metrics?key={key} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    stream
}

fn answer(mut stream: TcpStream) -> String {
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    text
}

fn signal_members(ebb: &Ebb, which: Signal) {
    ebb.member_pods().iter().for_each(|pod| signal(number(&pod["pid"]) as i32, which));
}

#[test]
fn no_view_says_that_all_is_well_while_writes_are_refused() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 3, coordinators: 3, shards: 1, volumeSize: 64KiB");
    let (mut client, value, mut key) = (
        Client::connect(&ebb.endpoint("db")).unwrap().with_patience(Duration::from_secs(2)),
        crate::support::noise(0, 32 << 10),
        0,
    );
    eventually("a refusal", || {
        key += 1;
        let reply = client.call(&["SET", &key.to_string(), &value]);
        format!("{reply:?}").contains("OOM").then_some(())
    });

    let status = &ebb.list("status")[0];
    assert_eq!((text(&status["state"]), text(&status["safety"])), ("refusingWrites", "full"));
    assert!(status["converged"] == false && status["shards"]["writable"] == 0, "{status}");
    assert!(ebb.ok("status").contains("REFUSING WRITES"));
    assert!(ebb.fails(4, "wait db --timeout 0s").contains("volumeSize is reached"));
    let metrics = answer(ask_for_metrics(&ebb));
    for line in [r#"ebb_shards_writable{cluster="db"} 0"#, r#"state="refusingWrites"} 1"#] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }

    ebb.ok("scale db --members 3 --volume-size 1GiB");
    ebb.wait("db");
    assert_eq!(ebb.status("db")["safety"], "safe");
}

#[test]
fn the_zones_that_can_be_lost_allow_for_the_coordinators() {
    let ebb = Ebb::up_with(FIVE_ZONES);
    for (spec, zones) in [("coordinators: 3", 1), ("coordinators: 5", 2)] {
        ebb.create("db", &format!("members: 5, shards: 4, {spec}"));
        assert_eq!(ebb.status("db")["survivesZoneLosses"], zones, "{spec}");
    }
}

#[test]
fn shards_whose_disks_are_only_down_are_at_risk_and_need_no_recovery() {
    let ebb = Ebb::up_with("a=3,b=3,c=3");
    ebb.create("db", "members: 9, coordinators: 3, shards: 32");
    let status = ebb.status("db");
    let others =
        crate::support::items(&status["members"]).iter().filter(|member| member["coordinator"] == false);
    let others: Vec<_> = others.map(|member| text(&member["host"])).collect();
    ebb.ok(&format!("chaos down {}", others.join(" ")));
    let said = eventually("the shards to be blocked", || {
        Some(ebb.ok("status db")).filter(|said| said.contains("no full copy") && said.contains("try: ebb up"))
    });
    assert!(
        said.contains("AT RISK") && said.contains("REFUSING WRITES") && !said.contains("recover"),
        "{said}"
    );
}

#[test]
fn coordinators_that_cannot_be_reached_are_not_called_down() {
    let ebb = Ebb::with_three_members(4);
    signal_members(&ebb, Signal::STOP);
    let said =
        eventually("the silence to show", || Some(ebb.ok("status db")).filter(|said| said.contains("?/1")));
    assert!(said.contains("UNREACHABLE") && said.contains("can't reach the coordinators"), "{said}");
    assert!(!said.contains("database down") && !said.contains("database is down"), "{said}");

    signal_members(&ebb, Signal::CONT);
    ebb.wait("db");
    ebb.ok("chaos down b c");
    eventually("the outage to show", || (ebb.status("db")["state"] == "down").then_some(()));
}

#[test]
fn status_answers_and_pods_return_among_callers_that_are_idle_or_never_read() {
    let ebb = Ebb::new();
    let script = format!("ulimit -n 256 && exec \"$0\" {}", ebb.with_address("up --hosts a=1,b=1,c=1"));
    let mut up = Command::new("sh");
    up.args(["-c", &script, BINARY]).env("EBB_HOME", ebb.home());
    Outcome::from(up.output().unwrap()).exited(0, "up");
    ebb.create("db", "members: 3, coordinators: 3, shards: 4");

    // Each scrape now waits a second for the members.
    signal_members(&ebb, Signal::STOP);
    let scrapes: Vec<_> = (0..40).map(|_| ask_for_metrics(&ebb)).collect();
    let answers: Vec<_> = scrapes.into_iter().map(answer).collect();
    // Connections aren't served in the order in which they were opened.
    let (refused, served): (Vec<_>, Vec<_>) = answers.iter().partition(|it| it.starts_with("HTTP/1.0 429 "));
    assert!(!refused.is_empty() && refused.iter().all(|it| it.contains("try again")), "{refused:?}");
    assert!(!served.is_empty() && served.iter().all(|it| it.contains("ebb_cluster_up")), "{served:?}");

    let _crowd: Vec<_> = (0..300).flat_map(|_| [connect(&ebb), ask_for_metrics(&ebb)]).collect();
    ebb.ok("delete pods --all");
    ebb.wait("db");
}

#[test]
fn following_a_log_ends_once_its_member_is_gone() {
    let ebb = Ebb::with_three_members(4);
    let mut command = ebb.command("logs db-1 --follow");
    let mut follower = Tool(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    follower.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    ebb.ok("delete cluster db --destroy-data db");
    let ended = eventually("the command to end", || follower.0.try_wait().unwrap());
    let said = std::io::read_to_string(follower.0.stderr.take().unwrap()).unwrap();
    assert!(ended.code() == Some(1) && said.contains("no pod named"), "{ended}: {said}");
}

#[test]
fn the_key_bundle_alone_gives_a_new_orchestrator_the_old_identity() {
    let (old, new, remote) = (Ebb::new(), Ebb::extra(), Ebb::extra());
    old.ok("up --hosts none");
    let token = std::fs::read(old.home().join("token")).unwrap();
    std::fs::write(new.home().join("token"), &token).unwrap();
    assert!(new.fails(1, "up --hosts none").contains("recovery"));
    std::fs::remove_file(new.home().join("token")).unwrap();
    std::fs::copy(old.home().join("recovery"), new.home().join("recovery")).unwrap();
    let url = new.json("up --hosts none")["url"].clone();
    assert_eq!(std::fs::read(new.home().join("token")).unwrap(), token);
    remote.ok(&format!("connect {} --token-file {}", text(&url), old.home().join("token").display()));
}

#[test]
fn root_is_told_that_a_running_home_is_another_users() {
    const NOBODY: u32 = 65534;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can run a home as another user");
    }
    let ebb = Ebb::new();
    // The build's folder may be closed to others.
    let binary = ebb.home().join("ebb");
    std::fs::copy(BINARY, &binary).unwrap();
    std::os::unix::fs::chown(ebb.home(), Some(NOBODY), Some(NOBODY)).unwrap();
    let as_owner = |line: &str| {
        let mut command = Command::new(&binary);
        command
            .args(ebb.with_address(line).split(' '))
            .env("EBB_HOME", ebb.home())
            .uid(NOBODY)
            .gid(NOBODY)
            .current_dir("/");
        // Another thread's child may still hold the copy open for writing.
        Outcome::from(eventually("the copy to run", || command.output().ok())).exited(0, line);
    };
    as_owner("up --hosts none");
    for line in ["down", "up"] {
        assert!(ebb.fails(1, line).contains("sudo -u"), "{line}");
    }
    as_owner("down");
    assert_eq!(ebb.processes(), [0; 0]);
}

#[test]
fn a_dry_run_of_forget_does_not_say_that_it_forgot() {
    let ebb = Ebb::up_with("a=1,b=1");
    ebb.ok("chaos down b-1");
    let said = ebb.ok("forget b-1 --dry-run");
    assert!(said.contains("would forget b-1") && !said.contains("forgot"), "{said}");
}
