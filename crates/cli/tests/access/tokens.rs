use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use ebb_api::{Client, ErrorKind, Filter, Home, Join, Login, Report};
use ebb_tls::{Identity, Keyring};
use serde_json::Value;

use super::{SMALL, copy_of_store, store};
use crate::support::{Ebb, Tool, eventually, text};

/// Another machine's home, with a new token. It is given a follower's address, if there is one.
fn laptop(ebb: &Ebb, token: &str) -> Ebb {
    connect(ebb, &ebb.ok(&format!("token create {token}")))
}

fn connect(ebb: &Ebb, token_file: &str) -> Ebb {
    let (laptop, controllers) = (Ebb::extra(), ebb.list("get controllers"));
    let address = text(&controllers.iter().min_by_key(|row| row["leader"] == true).unwrap()["address"]);
    let file = ebb.home().join("given");
    fs::write(&file, token_file).unwrap();
    laptop.ok(&format!("connect https://{address} --token-file {}", file.display()));
    laptop
}

fn audit_of(ebb: &Ebb, who: &str) -> Vec<String> {
    let line = |row: &Value| {
        format!(
            "{} {} {}",
            text(&row["action"]),
            row["cluster"].as_str().unwrap_or("-"),
            text(&row["outcome"])
        )
    };
    ebb.list("audit --since 90d").iter().filter(|row| row["who"] == who).map(line).collect()
}

#[test]
fn each_role_runs_its_own_commands_and_the_records_name_the_token() {
    let ebb = Ebb::up_with("a=2,b=1,c=1 --controllers 3");
    ebb.create("db", "members: 4, coordinators: 3, shards: 4, deletionProtection: true");
    let people = ["jo --role join", "vic --role viewer", "oli --role operator", "ada --role admin"];
    let people = people.map(|token| laptop(&ebb, token));
    let [_, viewer, operator, admin] = &people;
    let for_viewers = "status; status db; wait db; ledger db; shards db; events; logs db-1; get pods; get volumes; \
        get hosts; get clusters; get controllers; get rollouts; get tokens; audit; ui --no-open";
    let for_operators = "pause db; resume db; cancel db; top db --by key; rebalance db --dry-run; \
        replace db db-1 --dry-run; retire a-1 --dry-run; maintenance a-1 --for 0; scale db --members 3";
    let for_admins = "endpoint db; recover db --dry-run; token create x --role admin; token revoke x; \
        user add db x; user rotate db x; user remove db x";
    for (least, lines) in [(1, for_viewers), (3, for_admins), (2, for_operators)] {
        for line in lines.split(';') {
            people[..least]
                .iter()
                .for_each(|it| assert!(it.fails(3, line).contains("has the role"), "{line}"));
            people[least..].iter().for_each(|it| drop(it.ok(line)));
        }
    }
    for line in ["forget a-1", "forget --controller controller-2", "upgrade --finalize", "delete cluster db"]
    {
        assert!(operator.fails(3, line).contains("an admin's token"), "{line}");
    }
    ebb.wait("db");
    assert!(viewer.list("ledger db").iter().map(|record| text(&record["by"])).eq(["oli"; 5]));
    assert!(viewer.ok("events db").contains("scale to 3 members, by oli"));

    operator.fails(3, "scale db --members 2");
    operator.try_apply("db", SMALL).exited(3, "lifting the protection");
    admin.apply("db", SMALL);
    admin.ok("delete cluster db --destroy-data db");
    ebb.ok("down");
    ebb.ok("up");
    for (who, expected) in [
        ("vic", &["endpoint db denied", "scale db denied"][..]),
        ("oli", &["scale db ok", "scale db refused", "apply db denied", "forget - denied"]),
        ("ada", &["endpoint db ok", "token create - ok", "delete cluster db ok"]),
    ] {
        let audit = audit_of(viewer, who);
        assert!(expected.iter().all(|line| audit.contains(&line.to_string())), "{who}: {audit:?}");
    }
}

#[tokio::test]
async fn no_token_acts_as_a_machine_or_is_sent_the_clusters_keys() {
    let ebb = Ebb::with_three_members(4);
    let admin = laptop(&ebb, "ada --role admin");
    let client = Client::for_home(&Home::new(admin.home()).unwrap()).unwrap();
    let objects = client.objects().await.unwrap();
    assert!(objects.clusters.contains_key("db") && objects.secrets.is_empty() && objects.records.is_empty());
    for filter in [Filter::Host("a-1".into()), Filter::Endpoints] {
        assert_eq!(client.watch(filter).refresh().await.unwrap_err().kind, ErrorKind::Refused);
    }
    assert_eq!(client.join(Join::new("a-1", "a")).await.unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(client.acquire_lease(None, 0).await.unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(client.recover_controllers(0).await.unwrap_err().kind, ErrorKind::Refused);

    let viewer = laptop(&ebb, "vic --role viewer");
    // As if it had been connected to a replicated installation before. Its word must not unseat this one's controller.
    fs::write(viewer.home().join("controller-addresses"), text(&ebb.list("get controllers")[0]["address"]))
        .unwrap();
    viewer.ok("get hosts");
    ebb.ok("pause db");
}

#[tokio::test]
async fn a_host_acts_for_no_other_host_and_gives_no_command() {
    let ebb = Ebb::with_three_members(4);
    let operators = ebb.pod("ebb-operator")["host"].clone();
    let (own, other) = (["a-1", "b-1"].into_iter().find(|it| operators != *it).unwrap(), text(&operators));
    let keyring = Keyring::fixed(Identity::read(&ebb.home().join("hosts").join(own)).unwrap()).unwrap();
    let url = text(&ebb.list("get controllers")[0]["address"]).to_owned();
    let client = Client::for_url_with(&url, Login::Identity(keyring), None).unwrap();
    client.watch(Filter::Host(own.into())).refresh().await.unwrap();
    let destroy = ebb_api::Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) };
    let denials = [
        client.watch(Filter::Host(other.into())).refresh().await.err(),
        client.join(Join::new(other, "a")).await.err(),
        client.report(Report { host: other.into(), ..Report::default() }).await.err(),
        client.endpoint("db").await.err(),
        client.shared_identity().await.err(),
        client.command(destroy, false).await.err(),
    ];
    assert_eq!(denials.map(|it| it.map(|it| it.kind)), [Some(ErrorKind::Refused); 6]);
    assert_eq!(client.acquire_lease(None, 0).await.unwrap_err().kind, ErrorKind::Fenced);
    assert!(audit_of(&ebb, own).contains(&"delete cluster db denied".into()));
}

#[test]
fn a_revocation_ends_a_watch_and_a_link_to_the_page() {
    let ebb = Ebb::up_with("a=1,b=1,c=1 --controllers 3");
    let viewer = laptop(&ebb, "vic --role viewer");
    let link = viewer.ok("ui --no-open");
    let (address, query) = link.trim().trim_start_matches("http://").split_once('/').unwrap();
    let page = || {
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        write!(stream, "GET /{query} HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer[9..12].to_owned()
    };
    fs::write(viewer.home().join("kubeconfig"), viewer.ok("kubeconfig")).unwrap();
    let mut kubectl = Command::new("kubectl");
    kubectl.args([
        "--kubeconfig",
        "kubeconfig",
        "--cache-dir",
        ".",
        "--context",
        "direct",
        "get",
        "nodes",
        "--watch",
    ]);
    let mut watch = Tool(kubectl.current_dir(viewer.home()).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(watch.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("c-1")));
    ebb.ok("retire a-1");
    assert!(lines.any(|line| line.starts_with("a-1")));
    assert_eq!(page(), "200");

    ebb.ok("token revoke vic");
    assert_eq!(page(), "403");
    eventually("the watch to end", || watch.0.try_wait().unwrap());
}

#[test]
fn a_selector_confines_a_token_to_its_clusters() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    let apply = |by: &Ebb, name: &str, tier: &str| {
        let metadata = format!("{{name: {name}, labels: {{tier: {tier}}}}}");
        by.run_with_input(
            "apply -f -",
            format!("{{apiVersion: ebb/v1, kind: Cluster, metadata: {metadata}, spec: {{{SMALL}}}}}"),
        )
    };
    apply(&ebb, "payments", "gold").exited(0, "apply");
    let junior = laptop(&ebb, "jun --role admin -l tier=silver");
    apply(&junior, "cache", "silver").exited(0, "its own cluster");
    ebb.ok("wait --all");
    for (name, tier) in [("payments", "silver"), ("cache", "gold"), ("new", "gold")] {
        apply(&junior, name, tier).exited(3, name);
    }
    let beyond = "pause payments; pause cache payments; pause -l tier; status payments; endpoint payments; \
        logs payments-1; delete pods payments-1; delete pods --all; delete pods ebb-operator; retire a-1; \
        scale cache --members 3 --retire auto; token create more --role admin; get tokens";
    beyond.split(';').for_each(|line| assert!(junior.fails(3, line).contains("tier=silver"), "{line}"));
    for line in
        ["status", "get pods", "get volumes", "get clusters", "events", "audit", "wait --all", "pause --all"]
    {
        let shown = junior.ok(&format!("{line} -o json")).replace("concerns payments", "");
        assert!(shown.contains("cache") && !shown.contains("payments"), "{line}: {shown}");
    }
    assert_eq!(["cache", "payments"].map(|name| ebb.status(name)["paused"] == true), [true, false]);
}

#[test]
fn kubectl_apply_creates_a_cluster_within_a_selector() {
    let ebb = Ebb::with_three_members(4);
    let junior = laptop(&ebb, "jun --role operator -l tier=silver");
    fs::write(junior.home().join("kubeconfig"), junior.ok("kubeconfig")).unwrap();
    for (name, tier, is_allowed) in
        [("cache", "silver", true), ("new", "gold", false), ("db", "silver", false)]
    {
        let metadata = format!("{{name: {name}, labels: {{tier: {tier}}}}}");
        let spec = format!("apiVersion: ebb/v1\nkind: Cluster\nmetadata: {metadata}\nspec: {{{SMALL}}}");
        fs::write(junior.home().join("spec"), spec).unwrap();
        for verb in ["apply", "get"] {
            let mut kubectl = Command::new("kubectl");
            kubectl.args(["--kubeconfig", "kubeconfig", "--cache-dir", ".", verb, "-f", "spec"]);
            let output = kubectl.current_dir(junior.home()).output().unwrap();
            assert_eq!(output.status.success(), is_allowed, "{verb} {name}: {output:?}");
        }
    }
    assert!(audit_of(&ebb, "jun").contains(&"get db denied".into()));
}

#[test]
fn a_control_machine_prints_no_kubeconfig_with_a_revoked_token() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.ok("kubeconfig");
    ebb.ok("token revoke admin");
    assert!(ebb.fails(3, "kubeconfig").contains("ebb connect"));
    laptop(&ebb, "vic --role viewer").ok("kubeconfig");
}

#[test]
fn a_token_ends_with_its_lifetime_and_its_name_can_be_used_again() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    let first = laptop(&ebb, "ana --role viewer");
    ebb.fails(3, "token create ana --role admin");
    ebb.ok("token revoke ana");
    let second = laptop(&ebb, "ana --role viewer --ttl 10s");
    assert!(first.fails(1, "get hosts").contains("wrong token"));
    eventually("the token to expire", || {
        second.run("get hosts").stderr.contains("has expired").then_some(())
    });
    assert!(!ebb.ok("get tokens").contains("ana"));
    for wrong in
        ["a/b --role viewer", "x --role viewer --ttl 0", "x --role join -l a=b", "x --role admin -l ,"]
    {
        ebb.fails(2, &format!("token create {wrong}"));
    }
}

#[test]
fn tokens_and_revocations_outlast_an_old_or_lost_store() {
    let ebb = Ebb::with_three_members(4);
    let (leaver, stayer) = (laptop(&ebb, "lee --role admin"), laptop(&ebb, "sam --role admin"));
    let old = copy_of_store(&ebb);
    ebb.ok("token revoke lee");
    let is_right_after_up = || {
        ebb.ok("up");
        assert!(leaver.fails(3, "status db").contains("was revoked"));
        stayer.ok("endpoint db");
        ebb.ok("down");
    };
    ebb.ok("down");

    fs::write(store(&ebb), old).unwrap();
    let alone =
        Tool(ebb.command(&format!("internal orchestrator {}", ebb.home().display())).spawn().unwrap());
    eventually("the orchestrator", || (ebb.run("get hosts").code == Some(0)).then_some(()));
    for line in ["get hosts", "endpoint db", "delete pods --all", "token create back --role admin"] {
        assert!(leaver.fails(3, line).contains("yet to rejoin"), "{line}");
    }
    let unsaved = ebb.run("token create new --role admin").exited(1, "a request that no host saves");
    connect(&ebb, &unsaved.stdout).ok("endpoint db");
    drop(alone);
    is_right_after_up();

    fs::remove_file(store(&ebb)).unwrap();
    is_right_after_up();
}

#[test]
fn a_token_reads_a_current_store_while_the_keepers_are_away() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    let (leaver, stayer) = (laptop(&ebb, "lee --role admin"), laptop(&ebb, "sam --role admin"));
    ebb.ok("token revoke lee");
    ebb.ok("down");
    let _alone =
        Tool(ebb.command(&format!("internal orchestrator {}", ebb.home().display())).spawn().unwrap());
    eventually("the orchestrator", || (ebb.run("get hosts").code == Some(0)).then_some(()));
    stayer.ok("get hosts");
    assert!(leaver.fails(3, "get hosts").contains("was revoked"));
}

#[test]
fn a_revoked_token_reads_nothing_of_a_control_machine_that_boots_from_a_snapshot() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    let leaver = laptop(&ebb, "lee --role viewer");
    // Whatever happened after the snapshot has left no trace on this machine.
    ebb.ok("down");
    fs::remove_dir_all(Home::new(ebb.home()).unwrap().high_water_link().canonicalize().unwrap()).unwrap();
    let _alone =
        Tool(ebb.command(&format!("internal orchestrator {}", ebb.home().display())).spawn().unwrap());
    eventually("the orchestrator", || (ebb.run("get hosts").code == Some(0)).then_some(()));
    assert!(leaver.fails(3, "get hosts").contains("yet to rejoin"));
}

#[test]
fn a_new_installation_makes_tokens_before_it_has_a_host_and_its_first_hosts_save_them() {
    let ebb = Ebb::up_with("none");
    let first = laptop(&ebb, "ana --role admin");
    ebb.ok("up --hosts a=1,b=1,c=1");
    first.create("db", SMALL);
    ebb.ok("down");
    fs::remove_file(store(&ebb)).unwrap();
    ebb.ok("up");
    first.ok("endpoint db");
}
