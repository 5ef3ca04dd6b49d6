//! A scan returns every key that was there throughout, however shards move meanwhile.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::process::Command;

use ebb_check::{Client, Connection, Endpoint, Value};
use redis::AsyncCommands;
use redis::cluster::ClusterClient;

use super::gateways::{host_at, map_of};
use super::stock::redis_py;
use crate::support::{Ebb, Outcome, PATIENCE, eventually, gateways, items, log_in, text};

const KEYS: usize = 600;

/// One connection's scan, a page at a time.
struct Scan {
    connection: Connection,
    cursor: Option<String>,
    pattern: String,
    found: Vec<String>,
}

#[test]
fn scans_that_a_shrink_interrupts_miss_no_key() {
    let (ebb, url, keys) = filled_cluster("members: 9");
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    let mut at_gateways = Vec::from_iter(gateways(&url).into_iter().map(|at| Scan::on(log_in(at, &url))));
    let mut at_endpoint = Scan::on(Connection::log_in(address, &password, PATIENCE).unwrap());
    let mut python = redis_py(&url, "3");

    // A third of the gateways are done before anything moves, a third under way, and a third not begun.
    for (place, scan) in at_gateways.iter_mut().enumerate() {
        (0..[KEYS, 2, 0][place % 3]).for_each(|_| scan.advance());
    }
    (0..20).for_each(|_| at_endpoint.advance());
    assert_eq!(python("scan 100"), "100");
    ebb.break_at("drained");
    ebb.ok("scale db --members 3");
    ebb.await_break();
    at_gateways.into_iter().for_each(|scan| assert_eq!(sorted(scan.finish()), Vec::from_iter(keys.clone())));

    ebb.ok("chaos thaw operator");
    ebb.wait("db");
    assert_eq!(sorted(at_endpoint.finish()), Vec::from_iter(keys), "each key once");
    assert_eq!(python("scan 1000000"), KEYS.to_string());
}

#[test]
fn a_member_that_restarts_before_its_gateways_turn_loses_the_scan_no_key() {
    scan_with_a_restart_before_the_last_turn("delete pods");
}

#[test]
fn a_member_that_returns_on_an_empty_disk_loses_the_scan_no_key() {
    scan_with_a_restart_before_the_last_turn("chaos wipe");
}

#[test]
fn a_member_that_returns_on_an_old_disk_loses_the_scan_no_key() {
    // Each disk has fewer shards than its member will lead.
    let (ebb, url, keys) = filled_cluster("members: 12");
    ebb.ok("chaos snapshot a");
    ebb.ok("scale db --members 3");
    ebb.wait("db");
    scan_with_the_last_member_restarted(&ebb, &url, "chaos restore", &keys);
}

fn scan_with_a_restart_before_the_last_turn(restart: &str) {
    let (ebb, url, keys) = filled_cluster("members: 3");
    scan_with_the_last_member_restarted(&ebb, &url, restart, &keys);
}

fn scan_with_the_last_member_restarted(ebb: &Ebb, url: &str, restart: &str, keys: &BTreeSet<String>) {
    let member = ebb.member_pods().into_iter().find(|pod| pod["zone"] == "a").unwrap();
    let (name, host) = (text(&member["name"]), text(&member["host"]));
    let mut scans = Vec::from_iter(gateways(url).into_iter().map(|at| Scan::on(log_in(at, url))));
    scans.iter_mut().for_each(|scan| (0..20).for_each(|_| scan.advance()));

    let restart_it = || {
        // In maintenance, it doesn't get its shards back.
        ebb.ok(&format!("maintenance {host} --for 10m --force"));
        eventually("its hand-offs", || {
            ebb.list("shards db").iter().all(|shard| shard["primary"] != name).then_some(())
        });
        ebb.ok(&format!("{restart} {name}"));
        eventually("its return", || {
            let pod = ebb.pod(name);
            (pod["pid"].is_number() && pod["pid"] != member["pid"]).then_some(())
        });
        eventually("it to be up", || {
            items(&ebb.status("db")["members"]).iter().all(|member| member["up"] == true).then_some(())
        });
    };
    std::thread::scope(|scope| {
        let restarting = scope.spawn(restart_it);
        // A sealed gateway closes a connection that is unused for a second.
        while !restarting.is_finished() {
            scans.iter_mut().for_each(|scan| drop(scan.connection.call(&["PING"]).unwrap()));
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    });
    scans.into_iter().for_each(|scan| assert_eq!(sorted(scan.finish()), Vec::from_iter(keys.clone())));

    // A lost disk is filled again only once the maintenance is over.
    if restart != "delete pods" {
        ebb.ok(&format!("maintenance {host} --for 0s"));
    }
    ebb.wait("db");
}

#[test]
fn a_scan_of_each_node_gives_each_key_once_whatever_went_before() {
    let (ebb, url, keys) = filled_cluster("members: 9");
    for command in
        ["scale db --members 3", "delete pods --all", "scale db --members 12", "scale db --members 6"]
    {
        ebb.ok(command);
        ebb.wait("db");
    }
    assert_eq!(sorted(scan_each(&primaries(&url), &url)), Vec::from_iter(keys));
}

#[test]
fn a_map_from_before_a_growth_and_a_restart_misses_no_key() {
    let (ebb, url, keys) = filled_cluster("members: 3");
    let old_map = primaries(&url);
    // The old members' disks can't have every shard between them.
    ebb.ok("scale db --members 12");
    ebb.wait("db");
    ebb.ok("delete pods --all");
    ebb.wait("db");
    assert_eq!(BTreeSet::from_iter(scan_each(&old_map, &url)), keys);
}

#[test]
fn a_client_whose_map_lacks_new_members_misses_no_key() {
    let (ebb, url, keys) = filled_cluster("members: 3");
    let mut python = redis_py(&url, "2");
    assert_eq!(python("scan 1000000"), KEYS.to_string());
    ebb.ok("scale db --members 9");
    ebb.wait("db");
    assert_eq!(python("scan 1000000"), KEYS.to_string());

    let listing = Command::new("redis-cli").args(["--no-auth-warning", "-u", &url, "--scan"]).output();
    let listing = Outcome::from(listing.unwrap()).exited(0, "redis-cli --scan").stdout;
    assert_eq!(sorted(listing.lines().map(String::from).collect()), Vec::from_iter(keys));
}

#[test]
fn a_map_from_a_hosts_maintenance_gives_each_key_once_when_its_members_are_gone() {
    let (ebb, url, keys) = filled_cluster("members: 6");
    let host = host_at(&ebb, map_of(&url)[0]);
    ebb.ok(&format!("maintenance {host} --for 10m"));
    let member = ebb.member_pods().into_iter().find(|pod| pod["host"] == host).unwrap();
    eventually("its hand-offs", || {
        ebb.list("shards db").iter().all(|shard| shard["primary"] != member["name"]).then_some(())
    });
    let old_map = primaries(&url);
    ebb.ok(&format!("maintenance {host} --for 0s"));
    for command in ["scale db --members 18", "replace db db-1", "replace db db-2 db-3"] {
        ebb.ok(command);
        ebb.wait("db");
        assert_eq!(sorted(scan_each(&old_map, &url)), Vec::from_iter(keys.clone()), "after {command}");
    }
}

#[test]
fn a_hash_tags_scan_at_the_node_of_an_old_map_misses_no_key() {
    let (ebb, url, keys) = filled_cluster("members: 3");
    let gateway = map_of(&url)[0];
    ebb.ok("scale db --members 9");
    ebb.wait("db");
    let mut found = BTreeSet::new();
    for tag in (0..100).map(|number| format!("{{{number}}}")) {
        let mut scan = Scan::on(log_in(gateway, &url));
        scan.pattern = format!("{tag}*");
        found.extend(scan.finish());
    }
    assert_eq!(found, keys);
}

#[test]
fn a_scan_at_any_listed_url_gives_each_key_once() {
    let (ebb, _, keys) = filled_cluster("members: 3");
    let urls = eventually("the endpoint and three gateways", || {
        Some(ebb.ok("endpoint db --all")).filter(|urls| urls.lines().count() == 4)
    });
    for url in urls.lines() {
        assert_eq!(
            sorted(scan_each(&[Endpoint::parse(url).unwrap().address], url)),
            Vec::from_iter(keys.clone())
        );
    }
}

#[test]
fn the_async_scan_of_redis_rs_gives_each_key_once_even_after_any_machine_has_died() {
    let (ebb, url, keys) = filled_cluster("members: 3");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = ClusterClient::new([url.as_str()]).unwrap();
    let mut connection = runtime.block_on(client.get_async_connection()).unwrap();
    let mut scan = || {
        runtime.block_on(async {
            let (mut found, mut pages) = (Vec::new(), connection.scan::<String>().await.ok()?);
            while let Some(key) = pages.next_item().await {
                found.push(key.ok()?);
            }
            Some(sorted(found))
        })
    };
    let keys = Vec::from_iter(keys);
    (0..10).for_each(|_| assert_eq!(scan().as_ref(), Some(&keys)));
    for pod in ebb.member_pods() {
        ebb.ok(&format!("chaos down {}", text(&pod["host"])));
        assert_eq!(eventually("a scan", &mut scan), keys);
        ebb.ok(&format!("chaos revive {}", text(&pod["host"])));
        ebb.wait("db");
    }
}

fn filled_cluster(size: &str) -> (Ebb, String, BTreeSet<String>) {
    let ebb = Ebb::up_with("a=3,b=3,c=3");
    ebb.create("db", &format!("{size}, coordinators: 3, shards: 36"));
    let url = ebb.endpoint("db");
    let mut client = Client::connect(&url).unwrap();
    let keys: BTreeSet<_> = (0..KEYS).map(|number| format!("{{{}}}{number}", number % 100)).collect();
    for group in Vec::from_iter(&keys).chunks(KEYS / 100) {
        let pairs = group.iter().flat_map(|key| [key.as_str(), "v"]);
        let reply = client.call(&Vec::from_iter(["MSET"].into_iter().chain(pairs))).unwrap();
        assert_eq!(reply, Value::Status("OK".into()));
    }
    (ebb, url, keys)
}

fn primaries(url: &str) -> Vec<SocketAddr> {
    map_of(url)[..1].into()
}

fn scan_each(nodes: &[SocketAddr], url: &str) -> Vec<String> {
    nodes.iter().flat_map(|&node| Scan::on(log_in(node, url)).finish()).collect()
}

fn sorted(mut keys: Vec<String>) -> Vec<String> {
    keys.sort();
    keys
}

impl Scan {
    fn on(connection: Connection) -> Self {
        Self { connection, cursor: Some("0".into()), pattern: "*".into(), found: Vec::new() }
    }

    fn advance(&mut self) {
        let Some(cursor) = self.cursor.take() else { return };
        let reply = self.connection.call(&["SCAN", &cursor, "COUNT", "5", "MATCH", &self.pattern]).unwrap();
        let Value::Array(page) = &reply else { panic!("{reply:?}") };
        let Value::Array(keys) = &page[1] else { panic!("{reply:?}") };
        self.cursor = page[0].text().filter(|&cursor| cursor != "0").map(String::from);
        self.found.extend(keys.iter().map(|key| key.text().unwrap().to_owned()));
    }

    fn finish(mut self) -> Vec<String> {
        while self.cursor.is_some() {
            self.advance();
        }
        self.found
    }
}

#[test]
fn ioredis_with_no_name_is_shown_one_node_and_any_answers_for_every_tag() {
    let (_ebb, url) = super::small_cluster();
    let all = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    let Endpoint { address, password } = Endpoint::parse(&url).unwrap();
    let as_ioredis = |address| {
        let mut connection = Connection::open(address, PATIENCE).unwrap();
        connection.call(&["auth", &password]).unwrap();
        connection.call(&["client", "setname", "ioredis-cluster(refresher)"]).unwrap();
        connection
    };
    assert_eq!(super::gateways::first_range(&mut as_ioredis(address), &[3]).len(), 1);
    log_in(all[0], &url).call(&["set", "{tag}", "v"]).unwrap();
    for address in all {
        let scan = Scan { pattern: "{tag}*".into(), ..Scan::on(as_ioredis(address)) };
        assert_eq!(scan.finish(), ["{tag}"]);
    }
}
