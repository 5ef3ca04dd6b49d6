//! An unmodified `kubectl` against the orchestrator.

use std::{
    fs::{self, File},
    process::Command,
};

use crate::support::{Ebb, Outcome, Tool, document, eventually, number, text};

struct Kubectl<'a>(&'a Ebb);

impl<'a> Kubectl<'a> {
    fn new(ebb: &'a Ebb) -> Self {
        fs::write(ebb.home().join("kubeconfig"), ebb.ok("kubeconfig")).unwrap();
        Kubectl(ebb)
    }

    fn command(&self, line: &str) -> Command {
        let (home, mut command) = (self.0.home(), Command::new("kubectl"));
        command
            .args(line.split_whitespace())
            .env("KUBECONFIG", "kubeconfig")
            .env("HOME", home)
            .current_dir(home);
        command
    }

    fn run(&self, line: &str) -> Outcome {
        self.command(line).output().expect("run kubectl; scripts/test installs it").into()
    }

    #[track_caller]
    fn ok(&self, line: &str) -> String {
        self.run(line).exited(0, line).stdout
    }

    #[track_caller]
    fn fails(&self, line: &str, words: &str) {
        let said = self.run(line).exited(1, line).stderr;
        assert!(said.contains(words), "`kubectl {line}` said: {said}");
    }

    fn write_spec(&self, spec: &str) {
        fs::write(self.0.home().join("db.yaml"), document("db", spec)).unwrap();
    }

    fn follow(&self, line: &str) -> Following {
        let output = tempfile::NamedTempFile::new().unwrap();
        let child = self.command(line).stdout(File::create(&output).unwrap()).spawn().unwrap();
        Following { _kubectl: Tool(child), output }
    }
}

struct Following {
    _kubectl: Tool,
    output: tempfile::NamedTempFile,
}

impl Following {
    #[track_caller]
    fn prints_line_with(&self, words: &[&str]) {
        eventually(&format!("kubectl to print {words:?}"), || {
            let printed = fs::read_to_string(&self.output).unwrap();
            printed.lines().any(|line| words.iter().all(|word| line.contains(word))).then_some(())
        });
    }
}

#[test]
fn kubectl_creates_watches_shrinks_and_deletes_every_pod() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    let kubectl = Kubectl::new(&ebb);
    kubectl.write_spec("members: 7, shards: 8");
    assert!(kubectl.ok("apply -f db.yaml").contains("created"));
    ebb.wait("db");
    assert!(kubectl.ok("apply -f db.yaml").contains("unchanged"));
    assert_eq!(kubectl.ok("diff -f db.yaml"), "");
    kubectl.write_spec("members: 6, shards: 8");
    assert!(
        kubectl.run("diff -f db.yaml").exited(1, "diff").stdout.contains("-  members: 7\n+  members: 6\n")
    );

    for (resource, rows) in [
        ("nodes", 5),
        ("pods", 8),
        ("pods -l ebb/cluster=db", 7),
        ("volumes", 7),
        ("clusters", 1),
        ("all", 8),
    ] {
        assert_eq!(
            kubectl
                .ok(&format!("get {resource} -o wide --no-headers"))
                .lines()
                .filter(|line| !line.is_empty())
                .count(),
            rows,
            "{resource}"
        );
    }
    assert_eq!(kubectl.ok("get cluster db -o jsonpath={.spec.members}"), "7");
    let log = kubectl.ok("logs ebb-operator");
    assert!(!log.is_empty() && ebb.ok("logs ebb-operator").starts_with(&log));
    kubectl.follow("logs -f ebb-operator").prints_line_with(&[log.lines().next().unwrap()]);

    let watches = ["clusters", "volumes", "pods"]
        .map(|kind| kubectl.follow(&format!("get {kind} -w --output-watch-events")));
    watches.iter().for_each(|watch| watch.prints_line_with(&["ADDED", "db"]));
    kubectl.ok("scale cluster db --replicas 5");
    watches[0].prints_line_with(&["MODIFIED", "Changing"]);
    kubectl.ok("wait cluster db --for condition=Settled --timeout 120s");
    watches[1..].iter().for_each(|watch| watch.prints_line_with(&["DELETED", "db-"]));
    assert_eq!(ebb.list("get volumes").len(), 5);

    let pids: Vec<_> = ebb.list("get pods").iter().map(|pod| number(&pod["pid"]) as i32).collect();
    kubectl.ok("delete pods --all");
    assert!(!ebb.processes().iter().any(|pid| pids.contains(pid)), "a deleted pod's process is alive");
    kubectl.write_spec("members: 5, shards: 8, config: {logLevel: warn}");
    assert!(kubectl.ok("apply -f db.yaml").contains("configured"));
    ebb.wait("db");
    assert_eq!(ebb.status("db")["members"][0]["config"]["logLevel"], "warn");

    kubectl.ok("delete cluster db");
    assert_eq!((kubectl.ok("get clusters").as_str(), ebb.list("get volumes").len()), ("", 5));
    kubectl.ok("apply -f db.yaml");
    ebb.wait("db");
}

#[test]
fn kubectl_meets_the_same_refusals_as_ebb() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    let kubectl = Kubectl::new(&ebb);
    ebb.apply("db", "members: 5, shards: 8");
    let volume = eventually("a volume", || ebb.list("get volumes").pop());
    let before = ebb.json("get clusters");

    let reason = ebb.fails(3, "scale db --members 2");
    kubectl.fails("scale cluster db --replicas 2", &reason.trim()[reason.find("db: ").unwrap()..]);
    kubectl.write_spec("members: 8, zones: {a: 2, b: 2, c: 2, d: 2}");
    kubectl.fails("apply -f db.yaml", "zones");
    kubectl.write_spec("members: 5, coordinaters: 3");
    kubectl.fails("apply -f db.yaml", "coordinaters");
    kubectl.fails(&format!("delete volume {}", text(&volume["name"])), "fresh proof");
    kubectl.fails("delete volumes --all", "fresh proof");
    kubectl.fails("delete node a-1", "ebb retire");
    kubectl.fails("delete pods -l !ebb/cluster", "cannot select");
    kubectl.fails("logs ebb-operator --since 1s", "--tail");
    kubectl.fails("get pods --token wrong", "logged in");

    kubectl.write_spec("members: 10");
    kubectl.ok("apply -f db.yaml --dry-run=server");
    kubectl.ok("delete cluster db --dry-run=server");
    assert_eq!((ebb.json("get clusters"), ebb.list("get volumes").len()), (before, 5));
}

#[test]
fn a_change_that_was_rolled_back_never_settles() {
    let ebb = Ebb::with_three_members(4);
    let kubectl = Kubectl::new(&ebb);
    let apply = |size: &str| {
        kubectl.write_spec(&format!("members: 3, coordinators: 3, config: {{cacheSize: {size}}}"));
        kubectl.ok("apply -f db.yaml");
    };
    apply("100TiB");
    kubectl.ok("wait cluster db --for condition=RolledBack --timeout 120s");
    eventually("the old config to run", || (ebb.status("db")["converged"] == true).then_some(()));
    kubectl.fails("wait cluster db --for condition=Settled --timeout 1s", "timed out");
    assert!(kubectl.ok("get cluster db -o yaml").contains("was rolled back: db-"));
    apply("48MiB");
    kubectl.ok("wait cluster db --for condition=Settled --timeout 120s");

    let watch = kubectl.follow("get clusters -w");
    watch.prints_line_with(&["db", "Settled"]);
    ebb.ok("chaos down b c");
    watch.prints_line_with(&["db", "Down"]);
}

#[test]
fn kubectl_changes_nothing_that_it_was_not_asked_to() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1");
    let kubectl = Kubectl::new(&ebb);
    kubectl.write_spec("members: 4, zones: {a: 1, b: 1, c: 1, d: 1}, coordinators: 3, volumeSize: 9GiB");
    kubectl.ok("apply --server-side -f db.yaml");
    ebb.wait("db");
    for line in ["get clusters -o yaml", "get cluster db -o yaml", "get clusters -o json"] {
        let applied = ebb.run_with_input("apply -f -", kubectl.ok(line)).exited(0, line);
        assert!(applied.stdout.contains("spec unchanged"), "{applied:?}");
    }
    let pods = ebb.json("get pods");
    kubectl.ok("delete all --all -n staging");
    assert_eq!(ebb.json("get pods"), pods);

    kubectl.write_spec("members: 3, zones: {a: 1, b: 1, c: 1}");
    kubectl.ok("apply --server-side -f db.yaml");
    let spec = &ebb.list("get clusters")[0]["spec"];
    assert!(spec["members"] == 3 && spec["volumeSize"] == "9GiB" && spec["coordinators"] == 3, "{spec}");

    kubectl.ok("scale cluster db --replicas 4");
    kubectl.fails("apply -f db.yaml", "would undo a later");
    kubectl.ok("apply --server-side --force-conflicts -f db.yaml");
}

#[test]
fn a_file_that_is_up_to_date_applies_whatever_a_scale_did_before() {
    let ebb = Ebb::with_three_members(4);
    let kubectl = Kubectl::new(&ebb);
    let apply = |members: u32| {
        kubectl.write_spec(&format!("members: {members}, coordinators: 3, shards: 4"));
        kubectl.ok("apply -f db.yaml");
        assert_eq!(ebb.list("get clusters")[0]["spec"]["members"], members);
    };
    apply(3);
    ebb.ok("scale db --members 4");
    ebb.ok("scale db --members 3");
    apply(3);
    apply(4);
    ebb.ok("scale db --zones a=3,b=1,c=1");
    apply(5);
    apply(4);
}

#[test]
fn a_spec_sets_a_hold_and_an_annotation_undoes_a_change() {
    let ebb = Ebb::with_three_members(4);
    let kubectl = Kubectl::new(&ebb);
    kubectl.ok("scale cluster db --replicas 4");
    ebb.wait("db");
    assert_eq!(kubectl.ok("get cluster db -o jsonpath={.status.history[*].number}"), "1 2");
    kubectl.fails("annotate cluster db ebb/undo=last", "\"last\"");
    kubectl.fails("annotate cluster db ebb/undo=1", "created");
    kubectl.ok("annotate cluster db ebb/undo=2");
    ebb.wait("db");
    kubectl.ok("annotate cluster db ebb/undo=3");
    ebb.wait("db");

    kubectl.write_spec("members: 3, coordinators: 3, shards: 4, hold: 1h");
    kubectl.ok("apply --server-side --force-conflicts -f db.yaml");
    eventually("the hold", || ebb.status("db")["drain"]["heldUntil"].as_str().map(drop));
    kubectl.fails(
        r#"patch cluster db --type merge -p {"spec":{"window":"never"}}"#,
        "\"never\" is not a window",
    );
    kubectl.ok(r#"patch cluster db --type merge -p {"spec":{"hold":null}}"#);
    ebb.wait("db");
}

#[test]
fn a_cluster_follows_the_labels_of_its_hosts() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    let kubectl = Kubectl::new(&ebb);
    let hosts = || Vec::from_iter(ebb.list("get volumes").iter().map(|it| text(&it["host"]).to_owned()));
    ebb.ok("label a-2 b-2 pool=gold rack=7");
    kubectl.ok("label node c-2 pool=gold");
    assert!(ebb.fails(2, "label a-1 pool=a,b").contains("\"a,b\""));
    kubectl.fails("label node c-2 topology.kubernetes.io/zone=d --overwrite", "a host's zone");
    kubectl.write_spec("members: 3, coordinators: 3, shards: 4, hostSelector: {pool: gold}");
    kubectl.ok("apply -f db.yaml");
    ebb.wait("db");
    assert_eq!(hosts(), ["a-2", "b-2", "c-2"]);

    kubectl.fails("label node a-2 pool-", "no host with pool=gold");
    kubectl.ok("label node a-1 pool=gold");
    ebb.ok("label a-2 pool-");
    ebb.kill_everything();
    ebb.ok("up");
    ebb.wait("db");
    assert_eq!(hosts(), ["b-2", "c-2", "a-1"]);
    assert_eq!(kubectl.ok("get nodes -l rack=7,pool=gold -o name").trim(), "node/b-2");
}

#[test]
fn the_pods_of_a_lost_host_turn_unknown() {
    let ebb = Ebb::with_three_members(4);
    let kubectl = Kubectl::new(&ebb);
    let pods = kubectl.follow("get pods --watch");
    pods.prints_line_with(&["db-3", "1/1"]);
    ebb.ok("chaos down c-1");
    pods.prints_line_with(&["db-3", "0/1", "Unknown"]);
    assert_eq!(kubectl.ok("get pod db-3 -o jsonpath={.status.phase}"), "Unknown");
}

#[test]
fn a_cordoned_node_gets_no_new_member_and_a_drained_one_is_safe_to_stop() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    let kubectl = Kubectl::new(&ebb);
    let host = |index: usize| ebb.list("get hosts").swap_remove(index);
    kubectl.ok("cordon a-1");
    ebb.create("db", "members: 3, coordinators: 3, shards: 4");
    assert!(host(0)["members"] == 0 && host(0)["retiring"] == false);
    kubectl.fails("drain b-1", "zone b");
    kubectl.fails("annotate node a-1 tier=gold", "belong to their agents");
    kubectl.ok("uncordon a-1 b-1");

    kubectl.ok("cordon a-2");
    let selected = kubectl.ok("get pods --field-selector spec.nodeName=a-2 -l ebb/cluster=db -o name");
    assert_eq!(selected.lines().count(), 1, "{selected}");

    kubectl.ok("drain a-2 --pod-selector ebb/cluster=none --timeout 2m");
    assert!(host(1)["safeToStop"] == true && host(0)["members"] == 1);
    kubectl.ok("wait node a-2 --for condition=SafeToStop");
    assert!(kubectl.ok("get node a-2").contains("True"));
    kubectl.ok("uncordon a-2");
    assert!(host(1)["safeToStop"] == false && host(1)["retiring"] == false);
}

#[test]
fn a_drained_node_is_safe_to_stop_though_it_had_only_a_gateway() {
    let ebb = Ebb::up_with("a=1,b=1,c=2");
    let kubectl = Kubectl::new(&ebb);
    ebb.create("db", "members: 4, zones: {a: 1, b: 1, c: 2}, coordinators: 3, shards: 4");
    let freed = ebb.json("scale db --zones a=1,b=1,c=1")["freedHosts"][0].as_str().unwrap().to_owned();
    ebb.wait("db");
    kubectl.ok(&format!("drain {freed} --dry-run=server"));
    assert!(ebb.list("get hosts").iter().all(|host| host["retiring"] == false));
    kubectl.ok(&format!("drain {freed} --timeout 2m"));
    ebb.ok(&format!("wait --hosts {freed} --timeout 0s"));
}

#[test]
fn a_drain_of_the_operators_node_retires_no_other() {
    let ebb = Ebb::up_with("a=3,b=2,c=2");
    let kubectl = Kubectl::new(&ebb);
    ebb.create("db", "members: 3, coordinators: 3, shards: 4");
    let pods = ebb.list("get pods");
    let node = pods.iter().find(|pod| pod["name"] == "ebb-operator").unwrap()["host"].as_str().unwrap();
    kubectl.ok(&format!("drain {node} --timeout 1m"));
    for host in ebb.list("get hosts") {
        let is_drained = host["name"] == node;
        assert!(host["retiring"] == is_drained && host["safeToStop"] == is_drained, "{host}");
    }
}

#[test]
fn a_drain_fails_while_its_node_has_data_that_it_cannot_move() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    let kubectl = Kubectl::new(&ebb);
    ["db", "stopped"].into_iter().for_each(|name| ebb.create(name, "members: 3, coordinators: 3, shards: 4"));
    kubectl.ok("delete cluster stopped");
    ebb.ok("up --hosts a=2,b=1,c=1");
    kubectl.fails("drain a-1 --disable-eviction", "without --disable-eviction");
    kubectl.fails("drain a-1 --timeout 15s", "gateway.a-1");
}

#[test]
fn kubectl_shows_a_plan_and_a_requests_warnings() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    let kubectl = Kubectl::new(&ebb);
    ebb.create("db", "members: 4, coordinators: 3, shards: 4");
    let plan: serde_json::Value =
        serde_json::from_str(&kubectl.ok("get --raw /apis/ebb/v1/clusters/db/plan")).unwrap();
    assert_eq!((&plan["members"], &plan["leastSafeMembers"]), (&4.into(), &3.into()), "{plan}");
    ebb.ok("pause db");
    let said = kubectl.run("scale cluster db --replicas 3").exited(0, "scale").stderr;
    assert!(said.contains("Warning: the cluster is paused; `ebb resume db`"), "{said}");
}

#[test]
fn only_a_whole_file_brings_the_guard_against_old_files_up_to_date() {
    let ebb = Ebb::up_with("a=2,b=1,c=1");
    let (kubectl, old) = (Kubectl::new(&ebb), "members: 3, coordinators: 3, shards: 4");
    ebb.create("db", old);
    ebb.ok("scale db --members 4");
    kubectl.write_spec("maxP99: 50ms");
    for line in
        ["apply --server-side -f db.yaml", "label cluster db team=x", "label cluster db team=x --overwrite"]
    {
        kubectl.ok(line);
        let said = ebb.run_with_input("apply -f -", document("db", old)).exited(3, line).stderr;
        assert!(said.contains("members 4 -> 3"), "{said}");
    }
}
