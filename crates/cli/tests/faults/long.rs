//! The fault scenarios that `scripts/test` leaves out. Run them with `scripts/test --test long_faults`.

mod full_disks;
mod real_disks;
#[path = "../support/mod.rs"]
mod support;
mod trial;

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use ebb_check::{Bench, Client, Connection, Endpoint, Value, Workload};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::{Ebb, PATIENCE, eventually, items, setting, shard_of, text};
use trial::{HOSTS, TEN_MEMBERS, TEN_SLOW_MEMBERS, Trial};

const ZONES: [&str; 5] = ["a", "b", "c", "d", "e"];

#[test]
fn an_operator_cut_off_from_the_database_destroys_nothing() {
    let trial = Trial::start(TEN_MEMBERS);
    trial.ebb.break_at("verified");
    trial.ebb.ok("scale db --members 5");
    trial.ebb.await_break();
    let volumes = trial.volumes_on_disk();
    trial.chaos("partition operator");
    // A partition takes up to a second to begin.
    sleep(Duration::from_secs(2));
    trial.chaos("thaw operator");
    sleep(Duration::from_secs(10));
    trial.serves();
    assert_eq!(trial.volumes_on_disk(), volumes);
    trial.chaos("heal");
    trial.finish(5);
}

#[test]
fn two_zones_are_wiped_while_everything_restarts() {
    let trial = Trial::start(TEN_MEMBERS);
    trial.chaos("kill all");
    trial.chaos("wipe a b");
    trial.ebb.ok("up");
    trial.finish(10);
}

#[test]
fn two_zones_with_coordinators_are_wiped_while_every_machine_reboots() {
    let trial = Trial::start(TEN_MEMBERS);
    for fault in ["kill all", "drop-marks a b c d e", "wipe a b"] {
        trial.chaos(fault);
    }
    trial.ebb.ok("up");
    eventually("status to say why it waits", || {
        trial
            .ebb
            .ok("status db")
            .contains("loses nothing unless one of those disks is an old copy")
            .then_some(())
    });
    trial.ebb.ok("recover db --accept-data-loss db");
    trial.finish(10);
}

#[test]
fn two_zones_without_coordinators_are_wiped_while_every_machine_reboots() {
    let trial = Trial::start(&format!("{TEN_MEMBERS}, coordinators: 3"));
    let has_no_coordinator = |zone: &&str| {
        trial.members(|member| member["zone"] == *zone && member["coordinator"] == true).is_empty()
    };
    let zones = Vec::from_iter(["a", "b", "c", "d", "e"].into_iter().filter(has_no_coordinator));
    assert_eq!(zones.len(), 2);
    let wiped = trial.members(|member| zones.iter().any(|zone| member["zone"] == *zone));
    let is_wiped = |replica: &&serde_json::Value| wiped.iter().any(|member| replica["member"] == **member);
    let shards = trial.ebb.list("shards db");
    let doubtful =
        shards.iter().filter(|shard| items(&shard["replicas"]).iter().any(|replica| is_wiped(&replica)));
    let doubtful = Vec::from_iter(doubtful.map(|shard| &shard["id"]));
    assert!(!doubtful.is_empty());
    for fault in ["kill all", "drop-marks a b c d e", &format!("wipe {}", zones.join(" "))] {
        trial.chaos(fault);
    }
    trial.ebb.ok("up");

    // An empty disk proves nothing, so exactly the shards that had one wait. `finish` shows that going on lost no write.
    for reason in
        ["loses nothing unless that disk is an old copy", "loses nothing unless both are old copies"]
    {
        eventually("status to say why it waits", || trial.ebb.ok("status db").contains(reason).then_some(()));
    }
    eventually("the other shards to go on", || {
        let recovery = trial.ebb.json("recover db --dry-run");
        items(&recovery["shardsAtRisk"]).iter().map(|shard| &shard["id"]).eq(doubtful.clone()).then_some(())
    });
    trial.ebb.ok("recover db --accept-data-loss db");
    trial.finish(10);
}

#[test]
fn every_pod_is_deleted_while_two_zones_are_down() {
    let trial = Trial::start(TEN_SLOW_MEMBERS);
    trial.begin_shrink(7);
    trial.chaos("down a d");
    trial.ebb.ok("delete pods --all --new-addresses");
    trial.serves();
    trial.chaos("heal");
    trial.finish(7);
}

#[test]
fn a_whole_zone_returns_on_old_disks_while_everything_restarts() {
    let trial = Trial::start(TEN_MEMBERS);
    let before = trial.ebb.list("shards db");
    trial.chaos("snapshot b");
    trial.serves();
    for fault in ["kill all", "restore b", "drop-marks a b c d e"] {
        trial.chaos(fault);
    }
    trial.ebb.ok("up");
    // The pause for a snapshot can cause a failover. A disk from before its shard's epoch proves nothing, so only such shards wait.
    let waiting = eventually("each shard to serve, or to say why not", || {
        let status = trial.ebb.status("db");
        let is_it = |it: &&serde_json::Value| it.to_string().contains("came back without its latest writes");
        let shards = items(&status["blockers"]).iter().filter(is_it).flat_map(|it| items(&it["shards"]));
        let waiting = Vec::from_iter(shards.map(|it| it.as_u64().unwrap() as usize));
        (status["shards"]["writable"].as_u64()? as usize + waiting.len() == before.len()).then_some(waiting)
    });
    if !waiting.is_empty() {
        let now = trial.ebb.list("shards db");
        waiting.iter().for_each(|&shard| assert_ne!(now[shard]["epoch"], before[shard]["epoch"]));
        eprintln!("shards {waiting:?} wait for a person");
        trial.ebb.ok("recover db --accept-data-loss db");
    }
    trial.finish(10);
}

#[test]
fn members_return_on_disks_from_before_a_shrink() {
    let trial = Trial::start(TEN_MEMBERS);
    trial.chaos("snapshot a b");
    trial.ebb.ok("scale db --members 5");
    trial.ebb.wait("db");
    trial.chaos("restore a b");
    trial.finish(5);
}

#[test]
fn each_coordinator_in_turn_returns_on_an_empty_disk() {
    let trial = Trial::start(TEN_MEMBERS);
    for coordinator in trial.members(|member| member["coordinator"] == true) {
        trial.chaos(&format!("wipe {coordinator}"));
        trial.serves();
        trial.ebb.wait("db");
    }
    trial.finish(10);
}

#[test]
fn a_survivors_folder_is_removed_under_its_running_process_in_mid_shrink() {
    let trial = Trial::start(TEN_SLOW_MEMBERS);
    trial.begin_shrink(7);
    let survivor = trial.a_primary();
    let folder = trial.volume(&survivor);
    eventually("the folder to go", || fs::remove_dir_all(&folder).ok());
    trial.ebb.wait("db");
    // Open files would hide the loss until a restart.
    trial.ebb.ok("delete pods --all");
    trial.finish(7);
}

#[test]
fn everything_is_killed_again_and_again_while_it_recovers() {
    let trial = Trial::start(TEN_SLOW_MEMBERS);
    trial.begin_shrink(6);
    for milliseconds in [0, 100, 200, 400, 800, 1600] {
        trial.ebb.kill_everything();
        trial.ebb.ok("up");
        sleep(Duration::from_millis(milliseconds));
        trial.ebb.ok("delete pods --all --new-addresses");
        sleep(Duration::from_millis(milliseconds));
    }
    trial.finish(6);
}

#[test]
fn the_orchestrators_store_is_lost_in_mid_shrink() {
    let trial = Trial::start(TEN_SLOW_MEMBERS);
    trial.begin_shrink(7);
    trial.chaos("kill orchestrator");
    fs::remove_file(trial.ebb.home().join("orchestrator/store.redb")).unwrap();
    trial.serves();
    trial.ebb.ok("up");
    trial.ebb.apply("db", "members: 7, shards: 20");
    trial.finish(7);
}

#[test]
fn the_orchestrators_store_goes_back_to_before_a_shrink() {
    let trial = Trial::start(TEN_MEMBERS);
    let [store, copy] = ["orchestrator/store.redb", "old-store"].map(|name| trial.ebb.home().join(name));
    trial.chaos("kill orchestrator");
    fs::copy(&store, &copy).unwrap();
    trial.ebb.ok("up");
    trial.ebb.ok("scale db --members 7");
    trial.ebb.wait("db");

    trial.chaos("kill orchestrator");
    fs::copy(&copy, &store).unwrap();
    trial.ebb.ok("up");
    // The spec that it remembers asks for ten, but the coordinators know of the shrink.
    trial.finish(7);
}

#[test]
fn a_full_disk_stalls_no_shard_for_good() {
    let trial = Trial::start_interposed(TEN_MEMBERS);
    for member in [trial.a_primary(), trial.leader()] {
        let switch = trial.switch(&format!("{}.full", trial.pid(&member).unwrap()));
        fs::write(&switch, "").unwrap();
        trial.serves();
        trial.await_log(&member, "space");
        fs::remove_file(switch).unwrap();
        trial.ebb.wait("db");
    }
    trial.finish(10);
}

#[test]
fn a_disk_that_hangs_is_named_and_gets_no_member_until_it_answers() {
    let trial = Trial::start_interposed("members: 5");
    let hosts_in_use = || Vec::from_iter(trial.ebb.list("get volumes").iter().map(|it| it["host"].clone()));
    let is_idle = |host: &serde_json::Value| !hosts_in_use().contains(&host["name"]);
    let host = trial.ebb.list("get hosts").into_iter().find(is_idle).unwrap();
    let switch = trial.switch(&format!("{}.hang", host["pid"].as_u64().unwrap()));
    fs::write(&switch, "").unwrap();
    let warning = format!("the disk of host {} can't be written to", text(&host["name"]));
    let is_named = |status: &serde_json::Value| status["warnings"].to_string().contains(&warning);
    trial.await_status("the disk to be named", is_named);
    assert!(trial.ebb.ok("status db").contains("it has not answered for 30s"));
    trial.ebb.ok("scale db --members 10");
    trial.ebb.wait("db");
    assert!(!hosts_in_use().contains(&host["name"]));

    fs::remove_file(switch).unwrap();
    trial.await_status("the disk to work again", |status| !is_named(status));
    trial.finish(10);
}

#[test]
fn halves_are_copied_without_their_siblings_rows_however_long_the_trims_take() {
    let trial = Trial::start_interposed("members: 5, shards: 5");
    assert!(cold_data(&trial.url, 192 << 20).finish().unwrap().passed());
    let sources = trial.members(|_| true);
    let switches = sources.iter().map(|member| trial.switch(&format!("{}.trim", trial.pid(member).unwrap())));
    Vec::from_iter(switches).iter().for_each(|switch| fs::write(switch, "").unwrap());
    trial.ebb.create("db", "members: 10, shards: 40");

    let status = trial.ebb.status("db");
    let newcomers =
        items(&status["members"]).iter().filter(|it| !sources.contains(&text(&it["name"]).into()));
    let least: u64 = newcomers.map(|member| support::number(&member["bytes"])).sum();
    let moved = support::number(&status["drain"]["bytesMoved"]);
    assert!(moved <= least * 102 / 100, "{moved} bytes were moved, and {least} had to be");
    trial.finish(10);
}

#[test]
fn a_pipeline_of_reads_from_a_slow_disk_is_not_taken_for_a_death() {
    let trial = Trial::start_interposed("members: 5, shards: 10, config: {cacheSize: 1MiB}");
    let cold = cold_data(&trial.url, 192 << 20);
    let member = trial.a_primary();
    let sessions = || trial.ebb.ok(&format!("logs {member}")).matches("reached the coordinators").count();
    let (before, switch) = (sessions(), trial.switch(&format!("{}.slow", trial.pid(&member).unwrap())));
    fs::write(&switch, "").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(cold.finish().unwrap().passed()));
        sleep(Duration::from_secs(8));
        fs::remove_file(switch).unwrap();
    });
    assert_eq!(sessions(), before, "the coordinators gave up on it");
    trial.finish(5);
}

#[test]
fn a_pipeline_keeps_its_order_while_its_reads_wait_for_the_disk_together() {
    let trial = Trial::start_interposed("members: 3, coordinators: 3, shards: 1, config: {cacheSize: 1MiB}");
    let endpoint = Endpoint::parse(&trial.url).unwrap();
    let log_in = |address| Connection::log_in(address, &endpoint.password, PATIENCE).unwrap();
    let mut connection = log_in(endpoint.address);
    if let Value::Error(moved) = connection.call(&["GET", "any"]).unwrap() {
        connection = log_in(moved.rsplit(' ').next().unwrap().parse().unwrap());
    }
    let (keys, old) = (Vec::from_iter((0..300).map(|key| format!("cold{key}"))), "x".repeat(4096));
    let ok = Value::Status("OK".into());
    keys.iter().for_each(|key| assert_eq!(connection.call(&["SET", key, &old]).unwrap(), ok));
    let _pushes_them_out_of_memory = cold_data(&trial.url, 192 << 20);
    let pid = trial.pid(&trial.a_primary()).unwrap();
    let switch = trial.switch(&format!("{pid}.slow"));
    fs::write(&switch, "").unwrap();

    // Only the first of each key's commands waits for the disk, so the others could overtake it.
    let commands = |key| format!("STRLEN {key}\r\nSET {key} 1\r\nINCR {key}\r\n");
    connection.send_bytes(String::from_iter(keys.iter().map(commands)).as_bytes()).unwrap();
    for _ in &keys {
        let replies = [(); 3].map(|()| connection.receive().unwrap());
        assert_eq!(replies, [Value::Integer(4096), ok.clone(), Value::Integer(2)]);
    }
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().count();
    assert!(threads > 16, "the reads had only {threads} threads");
    fs::remove_file(switch).unwrap();
    trial.finish(3);
}

#[test]
fn a_failed_sync_stops_the_process() {
    let trial = Trial::start_interposed(TEN_MEMBERS);
    let member = trial.a_primary();
    let pid = trial.pid(&member).unwrap();
    fs::write(trial.switch(&format!("{pid}.sync")), "").unwrap();
    eventually("a new process", || trial.pid(&member).filter(|&new| new != pid));
    trial.finish(10);
}

#[test]
fn a_flipped_bit_in_a_log_is_found_at_the_next_start() {
    let trial = Trial::start(TEN_MEMBERS);
    let member = trial.a_primary();
    trial.chaos(&format!("flip-bit {member} --in log"));
    trial.ebb.ok("delete pods --all");
    trial.serves();
    trial.await_log(&member, "damaged");
    trial.finish(10);
}

#[test]
fn a_flipped_bit_in_a_coordinators_files_is_survived() {
    let trial = Trial::start(TEN_MEMBERS);
    trial.chaos(&format!("flip-bit {} --in coordinator", trial.leader()));
    trial.ebb.ok("delete pods --all");
    trial.finish(10);
}

#[test]
fn a_flipped_bit_in_a_table_is_never_served_or_copied() {
    let trial = Trial::start(TEN_MEMBERS);
    let cold = cold_data(&trial.url, 192 << 20);
    // One zone has one copy of a shard at most.
    for _ in 0..5 {
        eventually("tables to damage", || {
            (trial.ebb.run("chaos flip-bit a --in table").code == Some(0)).then_some(())
        });
    }
    trial.ebb.ok("scale db --members 5");
    trial.ebb.wait("db");
    assert!(cold.finish().unwrap().passed());
    trial.finish(5);
}

#[test]
fn the_scrub_finds_a_flipped_bit_in_data_that_nobody_reads() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", "members: 5, shards: 5");
    let cold = cold_data(&ebb.endpoint("db"), 24 << 20);
    eventually("a table to damage", || {
        (ebb.run("chaos flip-bit db-1 --in table").code == Some(0)).then_some(())
    });
    eventually("the scrub", || ebb.ok("logs db-1").contains("found damage").then_some(()));
    ebb.wait("db");

    // Only the repaired copy is left to answer.
    let damaged = ebb.ok("logs db-1");
    let shard =
        damaged.lines().find(|line| line.contains("found damage")).and_then(|line| line.split_once("shard="));
    let shard = &ebb.list("shards db")[shard.unwrap().1.trim().parse::<usize>().unwrap()];
    let holders = items(&shard["replicas"]).iter().map(|replica| text(&replica["member"]));
    let others: Vec<_> = holders.filter(|&member| member != "db-1").take(2).collect();
    ebb.ok(&format!("chaos wipe {}", others.join(" ")));
    ebb.wait("db");
    assert!(cold.finish().unwrap().passed());
}

#[test]
fn with_too_few_disks_ebb_waits_until_a_person_accepts_the_loss() {
    let ebb = Ebb::up_with(HOSTS);
    ebb.create("db", TEN_MEMBERS);
    let url = ebb.endpoint("db");
    let mut client = Client::connect(&url).unwrap();
    let keys: Vec<_> = (0..200).map(|number| format!("key{number}")).collect();
    keys.iter().for_each(|key| drop(client.call(&["SET", key, key]).unwrap()));
    let shards = ebb.list("shards db");
    // Losing three coordinators too is another case.
    let status = ebb.status("db");
    let votes = |name: &&str| {
        items(&status["members"]).iter().any(|it| it["name"] == *name && it["coordinator"] == true)
    };
    let lost_members = shards
        .iter()
        .map(|shard| Vec::from_iter(items(&shard["replicas"]).iter().map(|replica| text(&replica["member"]))))
        .find(|members| !members.iter().all(votes))
        .unwrap();
    let is_lost = |key: &str| {
        let shard = shard_of(&shards, key);
        items(&shard["replicas"]).iter().all(|replica| lost_members.contains(&text(&replica["member"])))
    };

    ebb.ok(&format!("chaos wipe {}", lost_members.join(" ")));
    let mut impatient = client.with_patience(Duration::from_secs(10));
    let lost_key = keys.iter().find(|key| is_lost(key)).unwrap();
    assert!(impatient.call(&["GET", lost_key]).is_err(), "an empty disk answered");
    assert!(ebb.ok("status db").contains("ebb recover"));
    ebb.ok("recover db --dry-run");
    assert!(impatient.call(&["GET", lost_key]).is_err(), "a dry run changed something");

    ebb.ok("recover db --accept-data-loss db");
    ebb.wait("db");
    let mut client = impatient.with_patience(PATIENCE);
    for key in &keys {
        let expected = if is_lost(key) { Value::Null } else { Value::Bulk(key.clone().into()) };
        assert_eq!(client.call(&["GET", key]), Ok(expected));
    }
}

/// `EBB_SEEDS=20` runs more, and `EBB_FIRST_SEED` picks which. A seed fixes the faults, not their timing.
#[test]
fn random_faults_during_changes_of_size() {
    for seed in (setting("EBB_FIRST_SEED", 0)..).take(setting("EBB_SEEDS", 2) as usize) {
        eprintln!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let trial = Trial::start([TEN_MEMBERS, TEN_SLOW_MEMBERS][seed as usize % 2]);
        let sizes = [(); 3].map(|()| random.random_range(5..=12));
        for size in sizes {
            // The promises allow old or empty disks in one zone, until the cluster is whole again.
            trial.ebb.wait("db");
            let bad_zone = ZONES.choose(random).unwrap();
            trial.chaos(&format!("snapshot {bad_zone}"));
            trial.ebb.ok(&format!("scale db --members {size}"));
            for _ in 0..3 {
                for _ in 0..random.random_range(1..=4) {
                    let line = random_fault(random, bad_zone);
                    // It fails if its target holds no member, or one that has no snapshot.
                    eprintln!("{} {line}: exit {:?}", jiff::Timestamp::now(), trial.ebb.run(&line).code);
                    sleep(Duration::from_millis(random.random_range(0..40u64).pow(2)));
                }
                trial.chaos("heal");
                trial.serves();
            }
        }
        trial.finish(sizes[2]);
    }
}

fn random_fault(random: &mut SmallRng, bad_zone: &str) -> String {
    let zone = ZONES.choose(random).unwrap();
    let target = format!("{zone}{}", ["", "-1", "-2"].choose(random).unwrap());
    match random.random_range(0..10) {
        0 => "delete pods --all --new-addresses".into(),
        1 => format!("chaos wipe {bad_zone}"),
        2 => format!("chaos restore {bad_zone}"),
        3 => format!("chaos drop-marks {target}"),
        4 => format!("chaos partition {target} --from {}", ZONES.choose(random).unwrap()),
        5 => format!("chaos partition {target} --one-way"),
        6 => format!("chaos partition {target}"),
        7 => format!("chaos freeze {target}"),
        _ => format!("chaos down {target}"),
    }
}

/// Written once, and read only by `finish`.
fn cold_data(url: &str, bytes: u64) -> Bench {
    let bench =
        Bench::connect(url, Workload { value_bytes: 4096, ..Workload::default() }.with_data(bytes)).unwrap();
    bench.preload().unwrap();
    bench
}
