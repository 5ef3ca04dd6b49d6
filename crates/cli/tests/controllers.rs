//! A replicated orchestrator, on real processes. A home with a loopback address of its own stands for a machine.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use ebb_api::{Client, Home, Reply, Request};
use ebb_protocol::admin::Proof;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Ebb, Outcome, STAGES, Tool, check, eventually, number, signal, text};

const SMALL: &str = "members: 3, coordinators: 3, shards: 4";

fn leader(ebb: &Ebb) -> Value {
    ebb.list("get controllers").into_iter().find(|row| row["leader"] == true).expect("one leads")
}

fn await_ready(ebb: &Ebb, count: usize) -> Vec<Value> {
    eventually("the controllers to be ready", || {
        let rows = ebb.list("get controllers");
        (rows.len() == count && rows.iter().all(|row| row["ready"] == true)).then_some(rows)
    })
}

fn pids(rows: &[Value]) -> Vec<u64> {
    rows.iter().map(|row| number(&row["pid"])).collect()
}

fn send(row: &Value, what: Signal) {
    signal(number(&row["pid"]) as i32, what);
}

fn is_paused(ebb: &Ebb) -> bool {
    ebb.status("db")["paused"] == true
}

fn join(other: &Ebb, url: &str, number: u8) -> Ebb {
    let (machine, ip) = (Ebb::extra(), ebb_loopback::machine(number));
    machine.ok(&format!("up --join {url} --token-file {}/token --advertise {ip}", other.home().display()));
    machine
}

fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn kubectl_command(ebb: &Ebb, line: &str) -> Command {
    let mut command = Command::new("kubectl");
    command.args(line.split_whitespace()).env("KUBECONFIG", "kubeconfig").env("HOME", ebb.home());
    command.current_dir(ebb.home());
    command
}

fn kubectl(ebb: &Ebb, line: &str) -> String {
    Outcome::from(kubectl_command(ebb, line).output().expect("run kubectl")).exited(0, line).stdout
}

/// Three control machines, a machine of hosts, and a person's. The last two were told only the first one's URL.
struct Site {
    _agents: Vec<Tool>,
    hosts: Ebb,
    person: Ebb,
    controllers: Vec<Ebb>,
}

impl Site {
    fn grow(spec: &str) -> Site {
        let (first, hosts, person) = (Ebb::new(), Ebb::extra(), Ebb::extra());
        let url =
            text(&first.json(&format!("up --hosts none --listen {}:0", ebb_loopback::machine(11)))["url"])
                .to_owned();
        let token = person.home().join("given");
        fs::copy(first.home().join("token"), &token).unwrap();
        let agent = |zone| {
            let line =
                format!("agent --join {url} --token-file {} --zone {zone} --name {zone}", token.display());
            Tool(hosts.command(&line).stderr(Stdio::null()).spawn().unwrap())
        };
        let _agents = Vec::from(["a", "b", "c", "d", "e"].map(agent));
        person.ok(&format!("connect {url} --token-file {}", token.display()));
        eventually("the hosts to join", || (person.list("get hosts").len() == 5).then_some(()));
        person.create("db", spec);
        let before = (person.endpoint("db"), pids(&person.list("get hosts")), pids(&person.member_pods()));

        let controllers = vec![join(&first, &url, 12), join(&first, &url, 13), first];
        await_ready(&person, 3);
        assert_eq!(
            before,
            (person.endpoint("db"), pids(&person.list("get hosts")), pids(&person.member_pods()))
        );
        Site { _agents, hosts, person, controllers }
    }

    /// Its processes are frozen, so that like a machine without power it closes no connection.
    fn destroy_leader(&mut self) -> Ebb {
        let pid = number(&leader(&self.person)["pid"]) as i32;
        let index = self.controllers.iter().position(|machine| machine.processes().contains(&pid)).unwrap();
        let machine = self.controllers.remove(index);
        machine.processes().into_iter().for_each(|pid| signal(pid, Signal::STOP));
        machine
    }
}

#[test]
fn a_shrink_finishes_after_the_leaders_machine_is_destroyed_and_every_pod_is_deleted() {
    let mut site = Site::grow("members: 10, shards: 20, drainRate: 1MiB");
    let (url, agents) = (site.person.endpoint("db"), pids(&site.person.list("get hosts")));
    let load = site.person.load("db", 8);
    let began = Instant::now();
    site.person.ok("scale db --members 6");
    eventually("data to move", || {
        (number(&site.person.status("db")["drain"]["bytesMoved"]) > 0).then_some(())
    });
    let mut wait = Tool(site.person.command("wait db --timeout 120s").stdout(Stdio::null()).spawn().unwrap());

    let dead = site.destroy_leader();
    let destroyed = Instant::now();
    site.person.ok("resume db");
    eprintln!("commands were served after {:.2?}", destroyed.elapsed());
    site.person.ok("delete pods --all");
    assert!(wait.0.wait().unwrap().success(), "a `wait` goes on through the change of leader");
    eprintln!("the shrink took {:.2?}", began.elapsed());
    let stages = site.person.stages("db");
    assert!(stages.len() == 4 && stages.values().all(|stages| *stages == STAGES), "{stages:?}");

    let moved =
        eventually("the endpoint to move", || Some(site.person.endpoint("db")).filter(|new| *new != url));
    let password_and_port =
        |url: &str| (url.split('@').next().unwrap().to_owned(), url.rsplit(':').next().unwrap().to_owned());
    assert_eq!(password_and_port(&moved), password_and_port(&url));
    assert!(!crate::support::gateways(&moved).is_empty());

    // Its replacement takes its place, so that one more machine can be lost.
    let survivor = format!("https://{}", text(&leader(&site.person)["address"]));
    site.controllers.push(join(&site.person, &survivor, 14));
    await_ready(&site.person, 3);
    let also_dead = site.destroy_leader();
    site.person.ok("scale db --members 7");
    site.person.wait("db");
    assert_eq!(pids(&site.person.list("get hosts")), agents);
    drop((dead, also_dead));
    check(load);
}

#[test]
fn kubectl_goes_on_with_the_same_kubeconfig_whichever_controllers_machine_is_destroyed() {
    let mut site = Site::grow(SMALL);
    fs::write(site.person.home().join("kubeconfig"), site.person.ok("kubeconfig")).unwrap();
    let mut dead = Vec::new();
    // In the end, no machine that the kubeconfig names is left.
    for round in 0..3 {
        let first = site.controllers.remove(0);
        first.processes().into_iter().for_each(|pid| signal(pid, Signal::STOP));
        dead.push(first);
        kubectl(&site.person, &format!("label cluster db round{round}=done"));
        let survivor = format!("https://{}", text(&leader(&site.person)["address"]));
        site.controllers.push(join(&site.person, &survivor, 20 + round));
        await_ready(&site.person, 3);
    }
    site.person.ok("down");
    assert!(site.person.processes().is_empty());
    assert!(kubectl(&site.person, "get clusters -l round0=done,round1=done,round2=done").contains("db"));
}

/// The operator's agent stops with the controller, as it would on one machine.
#[test]
fn a_shrink_finishes_when_the_operator_dies_with_the_leading_controllers_machine() {
    let mut site = Site::grow("members: 10, shards: 20, drainRate: 1MiB");
    let load = site.person.load("db", 8);
    site.person.ok("scale db --members 6");
    eventually("data to move", || {
        (number(&site.person.status("db")["drain"]["bytesMoved"]) > 0).then_some(())
    });
    let operator = site.person.pod("ebb-operator");
    let host = text(&operator["host"]).to_owned();
    let agent = site.person.list("get hosts").into_iter().find(|row| row["name"] == host).unwrap();
    let _dead = site.destroy_leader();
    let destroyed = Instant::now();
    [&operator, &agent].into_iter().for_each(|row| send(row, Signal::STOP));
    site.person.ok("resume db");
    eventually("the operator to run elsewhere", || {
        let operator = site.person.pod("ebb-operator");
        (operator["host"] != host && operator["pid"].is_number()).then_some(())
    });
    eprintln!("the operator ran again after {:.2?}", destroyed.elapsed());
    eventually("the leavers to go", || {
        (site.person.stages("db").values().filter(|stages| **stages == STAGES).count() == 4).then_some(())
    });
    [&operator, &agent].into_iter().for_each(|row| send(row, Signal::CONT));
    site.person.wait("db");
    check(load);
}

#[test]
fn an_agent_that_restarts_while_its_only_url_is_dead_finds_the_others() {
    let mut site = Site::grow(SMALL);
    let settings = site.hosts.home().join("hosts/a/agent.json");
    eventually("it to learn of them", || {
        let known = fs::read_to_string(settings.with_file_name("controller-addresses")).ok()?;
        (known.split(',').count() == 3).then_some(())
    });
    drop(site.controllers.pop());
    site._agents.remove(0);
    let url = serde_json::from_slice::<Value>(&fs::read(settings).unwrap()).unwrap()["url"].clone();
    let line = format!(
        "agent --join {} --token-file {}/token --zone a --name a",
        text(&url),
        site.hosts.home().display()
    );
    let agent = Tool(site.hosts.command(&line).stderr(Stdio::null()).spawn().unwrap());
    eventually("it to join", || (site.person.list("get hosts")[0]["pid"] == agent.0.id()).then_some(()));
}

#[test]
fn three_on_one_machine_survive_each_ones_death_and_kubectl_reaches_the_leader_through_any() {
    let ebb = Ebb::with_three_members(4);
    assert_eq!(await_ready(&ebb, 1)[0]["leader"], true);
    ebb.fails(2, "up --controllers 2");
    ebb.ok("up --controllers 3");
    fs::write(ebb.home().join("kubeconfig"), ebb.ok("kubeconfig")).unwrap();
    for (round, row) in await_ready(&ebb, 3).iter().enumerate() {
        kubectl(&ebb, &format!("--context {} label cluster db round{round}=done", text(&row["name"])));
    }
    for round in 0..3 {
        send(&leader(&ebb), Signal::KILL);
        ebb.ok(if round % 2 == 0 { "pause db" } else { "resume db" });
        assert!(ebb.run("status db").stderr.contains("is not ready"));
        assert_eq!(ebb.json("up")["started"].as_array().unwrap().len(), 1);
        assert_eq!(is_paused(&ebb), round % 2 == 0);
    }
    let first = fs::read_to_string(ebb.home().join("orchestrator.pid")).unwrap();
    assert_eq!(first.trim(), await_ready(&ebb, 3)[0]["pid"].to_string());

    ebb.kill_everything();
    assert!(ebb.fails(1, "status db").contains("`ebb up`"));
    ebb.ok("up");
    assert!(is_paused(&ebb));
    assert!(kubectl(&ebb, "get clusters -l round0=done,round1=done,round2=done").contains("db"));
    ebb.ok("down");
    assert!(ebb.processes().is_empty());
}

#[test]
fn a_question_that_is_open_while_one_controller_becomes_three_is_answered() {
    let ebb = Ebb::with_three_members(4);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // Unlike a home's client, this one has no file in which to read of the other controllers.
    let client = Client::for_url(text(&ebb.json("up")["url"]), &ebb.home().join("token")).unwrap();
    let status = runtime.block_on(client.status("db")).unwrap();
    let question = runtime.spawn(async move { client.next_status(&status, Duration::from_secs(5)).await });
    ebb.ok("up --controllers 3");
    assert_eq!(runtime.block_on(question).unwrap().unwrap().name, "db");
}

#[test]
fn a_leader_that_has_lost_the_others_answers_nothing() {
    let ebb = Ebb::new();
    ebb.ok("up --hosts a=1,b=1,c=1 --controllers 3");
    ebb.create("db", SMALL);
    let followers = Vec::from_iter(await_ready(&ebb, 3).into_iter().filter(|row| row["leader"] == false));
    followers.iter().for_each(|row| send(row, Signal::STOP));
    // What was already on its way to the leader has arrived by then.
    std::thread::sleep(Duration::from_millis(50));
    assert!(ebb.fails(1, "get clusters").contains("--recover-controllers"));
    followers.iter().for_each(|row| send(row, Signal::CONT));
    ebb.ok("pause db");
}

#[test]
fn a_controller_with_an_old_or_empty_disk_catches_up_and_never_answers_from_it() {
    let ebb = Ebb::with_three_members(4);
    let (own, copies) = (ebb.home().join("orchestrator"), tempfile::tempdir().unwrap());
    let (alone, early) = (copies.path().join("alone"), copies.path().join("early"));
    ebb.ok("chaos kill orchestrator");
    copy(&own, &alone);
    ebb.ok("up --controllers 3");
    ebb.ok("chaos kill orchestrator");
    copy(&own, &early);
    ebb.ok("up");
    ebb.ok("pause db");
    for old in [Some(&early), Some(&alone), None] {
        send(&await_ready(&ebb, 3)[0], Signal::KILL);
        ebb.ok("get clusters");
        match old {
            Some(old) => copy(old, &own),
            None => fs::remove_dir_all(&own).unwrap(),
        }
        // A copy from before the growth comes with no word of the others.
        fs::remove_file(ebb.home().join("controller-addresses")).unwrap();
        if old != Some(&alone) {
            fs::copy(
                ebb.home().join("controllers/2/controller-addresses"),
                ebb.home().join("controller-addresses"),
            )
            .unwrap();
        }
        ebb.ok("up");
        await_ready(&ebb, 3);
        assert!(is_paused(&ebb), "{old:?}");
        assert!(!ebb.ok("events").contains("Adopted"), "{old:?}");
    }
}

#[test]
fn a_controller_whose_disk_is_rolled_back_catches_up_with_or_without_its_high_water_mark() {
    let ebb = Ebb::with_three_members(4);
    let (own, early) = (ebb.home().join("orchestrator/raft"), ebb.home().join("early"));
    ebb.ok("up --controllers 3");
    ebb.ok("chaos kill orchestrator");
    copy(&own, &early);
    ebb.ok("up");
    ebb.ok("pause db");
    for has_rebooted in [false, true] {
        send(&await_ready(&ebb, 3)[0], Signal::KILL);
        ebb.ok("get clusters");
        copy(&early, &own);
        ebb_files::stamp::Stamp::imitate_snapshot(&own).unwrap();
        if has_rebooted {
            fs::remove_file(ebb.home().join("orchestrator/marks/controller")).unwrap();
        }
        ebb.ok("up");
        await_ready(&ebb, 3);
        assert!(is_paused(&ebb) && !ebb.ok("events").contains("Adopted"), "{has_rebooted}");
    }
}

#[test]
fn the_last_controller_goes_on_alone_only_when_told_to() {
    let mut site = Site::grow(SMALL);
    site.person.ok("pause db");
    let last = site.controllers.remove(0);
    assert!(last.fails(3, "up --recover-controllers").contains("leader"));
    assert!(last.fails(3, "forget --controller controller-1").contains("running"));
    site.controllers.clear();
    last.fails(1, "get clusters");

    last.ok("up --recover-controllers");
    let url = format!("https://{}", text(&await_ready(&last, 1)[0]["address"]));
    assert!(is_paused(&site.person));
    let _new = [join(&last, &url, 15), join(&last, &url, 16)];
    await_ready(&site.person, 3);
    site.person.ok("resume db");
    site.person.ok("scale db --members 4");
    site.person.wait("db");
}

fn kept_logs(home: &Path) -> usize {
    let files = fs::read_dir(home.join("orchestrator/raft")).unwrap();
    files
        .filter(|file| file.as_ref().unwrap().file_name().to_string_lossy().starts_with("log.before-"))
        .count()
}

#[test]
fn the_controllers_go_on_from_the_best_log_that_any_of_them_has() {
    let mut site = Site::grow(SMALL);
    site.person.ok("pause db");
    let events = site.person.list("events");
    site.controllers.pop();
    let [first, second] = &site.controllers[..] else { unreachable!("two are left") };
    first.ok("down");
    fs::remove_dir_all(first.home().join("orchestrator/raft")).unwrap();

    first.ok("up --recover-controllers");
    await_ready(first, 2);
    assert_eq!(site.person.list("events")[..events.len()], events);
    assert_eq!(kept_logs(second.home()), 1);
}

#[test]
fn controllers_that_were_only_silent_give_way_even_once_the_survivor_is_gone() {
    let mut site = Site::grow(SMALL);
    let old = await_ready(&site.person, 3);
    old[1..].iter().for_each(|row| send(row, Signal::STOP));
    let survivor = site.controllers.pop().unwrap();
    eventually("the survivor to miss the others", || {
        (survivor.command("up --recover-controllers").output().unwrap().status.success()).then_some(())
    });
    let url = format!("https://{}", text(&await_ready(&survivor, 1)[0]["address"]));
    let _new = [join(&survivor, &url, 15), join(&survivor, &url, 16)];
    await_ready(&site.person, 3);
    site.person.ok("pause db");
    drop(survivor);

    old[1..].iter().for_each(|row| send(row, Signal::CONT));
    let urls = Vec::from_iter(old[1..].iter().map(|row| text(&row["address"])));
    let list = site.person.home().join("controller-addresses");
    let everyone = format!("{}, {}", urls.join(", "), fs::read_to_string(&list).unwrap());
    eventually("the old logs to be set aside", || {
        fs::write(&list, &everyone).unwrap();
        assert!(is_paused(&site.person));
        site.controllers.iter().all(|machine| kept_logs(machine.home()) == 1).then_some(())
    });
}

/// Its file is as a trial copy leaves it, with a controller that has stopped since.
fn laptop_of_a_trial(ebb: &Ebb, lineage: u64) -> (Ebb, String) {
    let (laptop, token) = (Ebb::extra(), ebb.home().join("token"));
    let address = text(&leader(ebb)["address"]).parse().unwrap();
    let connect = format!("connect {address} --token-file {}", token.display());
    laptop.ok(&connect);
    let stopped = (ebb_loopback::machine(17), ebb_loopback::address().port()).into();
    let installation = ebb_api::Credentials::read(&token).unwrap().installation();
    let list = Home::new(laptop.home()).unwrap().controller_list();
    list.write_with(&[address, stopped], installation, lineage).unwrap();
    (laptop, connect)
}

#[test]
fn a_laptop_that_knows_a_trials_controllers_deposes_no_lone_original() {
    let ebb = Ebb::up_with("none");
    let (laptop, _) = laptop_of_a_trial(&ebb, 0);
    assert_eq!(leader(&laptop), leader(&ebb));
}

#[test]
fn a_laptop_that_knows_a_trials_lineage_costs_the_original_no_log() {
    let ebb = Ebb::up_with("none --controllers 3");
    let (laptop, connect) = laptop_of_a_trial(&ebb, 1 << 40);
    let refusal = laptop.fails(1, "get controllers");
    assert_eq!(["", "controllers/2", "controllers/3"].map(|it| kept_logs(&ebb.home().join(it))), [0; 3]);
    assert!(refusal.contains("`ebb connect`"), "{refusal}");
    laptop.ok(&connect);
    await_ready(&laptop, 3);
}

#[test]
fn a_home_of_another_installation_cannot_join() {
    let (one, other) = (Ebb::up_with("none"), Ebb::extra());
    let url = text(&one.json("up")["url"]).to_owned();
    other.ok("up --hosts none");
    let line = format!("up --join {url} --token-file {}/token", one.home().display());
    assert!(other.fails(3, &line).contains("another installation"));
    one.fails(3, &line);
    await_ready(&one, 1);
}

#[test]
fn a_request_whose_sync_fails_is_not_acknowledged_by_a_lone_controller_and_one_of_three_gives_way() {
    let ebb = Ebb::new();
    let library = ebb.home().join("interpose.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/interpose.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status();
    assert!(built.expect("a C compiler is at hand").success());
    let up = |options: &str| {
        let mut up = ebb.command(&format!("up {options}"));
        up.env("LD_PRELOAD", &library).env("EBB_TEST_FAULTS", ebb.home());
        Outcome::from(up.output().unwrap()).exited(0, "up");
    };
    let fail_syncs = || {
        let pid = number(&leader(&ebb)["pid"]) as i32;
        fs::write(ebb.home().join(format!("{pid}.sync")), "").unwrap();
        pid
    };
    let mend = |pid| fs::remove_file(ebb.home().join(format!("{pid}.sync"))).unwrap();
    up("--hosts a=1,b=1,c=1");
    ebb.create("db", SMALL);
    let pid = fail_syncs();
    ebb.fails(1, "pause db");
    mend(pid);
    eventually("it to go on by itself", || (ebb.run("resume db").code == Some(0)).then_some(()));

    up("--controllers 3");
    ebb.ok("resume db");
    let pid = fail_syncs();
    ebb.run("pause db");
    eventually("another to lead", || (leader(&ebb)["pid"] != pid).then_some(()));
    ebb.ok("pause db");
    mend(pid);
    assert!(await_ready(&ebb, 3).iter().any(|row| row["pid"] == pid));
    assert!(is_paused(&ebb));
}

#[test]
fn controllers_agree_on_a_new_clusters_endpoint_at_once_and_any_of_them_serves_the_page_and_watches() {
    let first = Ebb::up_with("a=1,b=1,c=1");
    let url = text(&first.json("up")["url"]).to_owned();
    let others = [join(&first, &url, 1), join(&first, &url, 17)];
    let follower =
        others.iter().find(|home| !home.processes().contains(&(number(&leader(home)["pid"]) as i32)));
    let link = follower.unwrap().ok("ui --no-open");
    let (address, key) = link.trim().trim_start_matches("http://").split_once('/').unwrap();
    assert_ne!(address, leader(&first)["address"]);
    let (mut stream, mut metrics) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET /metrics{key} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut metrics).unwrap();
    assert!(metrics.contains(r#"ebb_controller_ready{controller="controller-3"} 1"#), "{metrics}");

    fs::write(first.home().join("kubeconfig"), first.ok("kubeconfig")).unwrap();
    let seen = first.home().join("seen");
    let mut watch = kubectl_command(&first, "get clusters --watch");
    let _watch = Tool(watch.stdout(fs::File::create(&seen).unwrap()).spawn().unwrap());
    let names = ["one", "two", "three"];
    let endpoints = names.map(|name| {
        first.apply(name, SMALL);
        first.endpoint(name)
    });
    for (name, endpoint) in names.iter().zip(endpoints) {
        first.wait(name);
        assert_eq!(first.endpoint(name), endpoint);
        assert!(!crate::support::gateways(&endpoint).is_empty());
    }
    eventually("the watch to see them", || {
        fs::read_to_string(&seen).unwrap().contains("three").then_some(())
    });
}

#[test]
fn a_lease_outlives_its_leader_and_a_ticket_does_not() {
    let ebb = Ebb::new();
    let mut up = ebb.command("up --hosts a=1,b=1,c=1 --controllers 3");
    Outcome::from(up.env("EBB_TICKET_LIFETIME", "1h").output().unwrap()).exited(0, "up");
    ebb.create("db", SMALL);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::for_home(&Home::new(ebb.home()).unwrap()).unwrap();
    let objects = runtime.block_on(client.objects()).unwrap();
    let (lease, members) = (objects.lease.number, BTreeSet::from([objects.volumes["db-1"].member]));
    let take = || {
        let take = Request::TakeTicket { lease, cluster: "db".into(), members: members.clone() };
        let Ok(Reply::Ticket(ticket)) = runtime.block_on(client.request(take)) else { panic!("no ticket") };
        ticket
    };
    // A ticket is checked before the ledger, which has no removal to destroy anything for.
    let spend = |ticket| {
        let proof = Proof { nonce: 1, map_version: 1, ..Proof::default() };
        let destroy = Request::Destroy { cluster: "db".into(), members: members.clone(), ticket, proof };
        runtime.block_on(client.request(destroy)).unwrap_err().message
    };
    let old = take();
    assert!(spend(old.clone()).contains("the ledger"));

    let paused = leader(&ebb);
    send(&paused, Signal::STOP);
    ebb.ok("resume db");
    send(&paused, Signal::CONT);
    runtime.block_on(client.ping()).unwrap();
    assert!(spend(old).contains("void"));
    assert!(spend(take()).contains("the ledger"));
}

#[test]
fn five_survive_two_and_can_become_three() {
    let ebb = Ebb::new();
    ebb.ok("up --hosts a=1,b=1,c=1 --controllers 5");
    let rows = await_ready(&ebb, 5);
    let sixth = format!(
        "up --join https://{} --token-file {}/token",
        text(&rows[0]["address"]),
        ebb.home().display()
    );
    assert!(Ebb::extra().fails(3, &sixth).contains("the most"));
    rows[..2].iter().for_each(|row| send(row, Signal::KILL));
    ebb.create("db", SMALL);
    eventually("it to count as stopped", || {
        (ebb.run("forget --controller controller-1").code == Some(0)).then_some(())
    });
    assert_eq!(pids(&await_ready(&ebb, 3)), pids(&rows[2..]));
}

#[test]
fn the_fifth_controller_takes_another_port_if_the_one_chosen_for_it_is_taken() {
    let ebb = Ebb::new();
    let taken = TcpListener::bind((ebb_loopback::ip(), ebb_api::CHOSEN_PORTS.start)).unwrap();
    let fifth = Home::new(ebb.home()).unwrap().of_controller(5);
    fifth.create().unwrap();
    fs::write(fifth.address_file(), taken.local_addr().unwrap().to_string()).unwrap();
    ebb.ok("up --hosts none --controllers 5");
    await_ready(&ebb, 5);
}

#[test]
fn a_controller_that_cannot_start_keeps_nothing_else_from_starting() {
    let ebb = Ebb::with_three_members(4);
    ebb.ok("up --controllers 3");
    let address = await_ready(&ebb, 3)[2]["address"].clone();
    ebb.ok("down");
    let _taken = TcpListener::bind(text(&address)).unwrap();
    assert!(ebb.fails(1, "up").contains("cannot listen"));
    ebb.wait("db");
}

#[test]
fn a_home_that_has_never_heard_of_the_leader_learns_of_it_from_a_follower() {
    let (ebb, person) = (Ebb::new(), Ebb::extra());
    ebb.ok("up --hosts none --controllers 3");
    let follower = await_ready(&ebb, 3).into_iter().find(|row| row["leader"] == false).unwrap();
    person.ok(&format!("connect {} --token-file {}/token", text(&follower["address"]), ebb.home().display()));
    fs::write(person.home().join("controller-addresses"), text(&follower["address"])).unwrap();
    assert_eq!(leader(&person), leader(&ebb));
}

#[test]
fn a_dead_controller_is_gone_by_the_time_that_its_replacement_has_joined() {
    let ebb = Ebb::new();
    ebb.ok("up --hosts none --controllers 3");
    let (leader, rows) = (leader(&ebb), await_ready(&ebb, 3));
    let followers = Vec::from_iter(rows.iter().filter(|row| row["name"] != leader["name"]));
    // Like a machine without power, it closes no connection.
    send(followers[0], Signal::STOP);
    let url = format!("https://{}", text(&leader["address"]));
    let new = Ebb::extra();
    new.ok(&format!(
        "up --join {url} --token-file {}/token --listen {}",
        ebb.home().display(),
        ebb_loopback::any_port()
    ));
    send(followers[1], Signal::KILL);
    assert_eq!(new.list("get controllers").len(), 3);
}
