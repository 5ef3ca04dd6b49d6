//! Size and hardware.

use std::time::Duration;

use serde_json::Value;

use super::loaded::{FIVE_ZONES, Loaded, SLOW, names, words};
use crate::support::{eventually, items, number, text};

#[test]
fn a_shrink_is_paused_retargeted_and_cancelled() {
    let db = Loaded::start(FIVE_ZONES, "members: 10, drainRate: 16KiB");
    let before = db.members();
    db.ok("scale db --members 5");
    db.await_stage("excluded", 5);
    db.ok("pause db");
    db.ok("delete pods --all");
    db.await_waiting_on("paused");

    db.ok("scale db --members 8");
    db.await_stage("cancelled", 3);
    db.ok("cancel db");
    db.wait("db");
    assert_eq!((db.members(), db.reached("cancelled").len()), (before, 5));
    assert!(db.ok("cancel db").contains("nothing"));
    db.ok("resume db");
    db.finish();
}

#[test]
fn a_growth_rebalances_and_a_zone_can_be_swapped_for_another() {
    let db = Loaded::start("a=1,b=1,c=1,d=1,e=1,f=1", "members: 5, zones: {a: 1, b: 1, c: 1, d: 1, e: 1}");
    db.ok("scale db --members 10");
    db.wait("db");
    assert!(items(&db.status("db")["members"]).iter().all(|member| number(&member["replicas"]) >= 3));

    let emptied = db.members_with("zone", "e");
    db.ok("scale db --members 9 --zones a=2,b=2,c=2,d=2,e=0,f=1");
    db.wait("db");
    assert_eq!(db.reached("destroyed"), emptied);
    assert_eq!(db.members_with("zone", "f"), ["db-11".to_owned()].into());
    db.finish();
}

#[test]
fn a_retirement_is_undone_and_then_carried_out() {
    let db = Loaded::start(FIVE_ZONES, "members: 10, drainRate: 16KiB");
    let (before, on_it) = (db.members(), db.members_with("host", "a-1"));
    db.ok("retire a-1");
    db.await_stage("excluded", 1);
    db.ok("retire --undo a-1");
    db.await_stage("cancelled", 1);
    db.create("db", "members: 10");
    assert_eq!(db.members(), before);

    db.ok("retire a-1");
    assert!(db.fails(3, "retire a-2").contains("zone a"));
    db.wait("db");
    assert!(db.members().is_disjoint(&on_it));
    db.finish();
}

#[test]
fn a_dead_member_is_replaced_and_so_are_those_of_a_forgotten_host() {
    let db = Loaded::start(FIVE_ZONES, "members: 10, replaceAfter: 3s");
    db.ok("chaos down db-2");
    db.await_stage("destroyed", 1);
    db.create("db", "members: 10");

    let lost = db.members_with("host", "c-1");
    db.ok("chaos down c-1");
    eventually("the host to be missed", || (db.run("forget c-1").code == Some(0)).then_some(()));
    db.wait("db");
    assert_eq!(&db.reached("destroyed") - &lost, ["db-2".to_owned()].into());
    assert!(db.members().is_disjoint(&lost));
    db.finish();
}

#[test]
fn maintenance_hands_off_primaries_and_holds_back_replacement() {
    let db = Loaded::start(FIVE_ZONES, "members: 10, replaceAfter: 2s");
    let resting = db.members_with("host", "b-2");
    db.ok("maintenance b-2 --for 10m");
    let leads = || db.list("shards db").iter().any(|shard| resting.contains(text(&shard["primary"])));
    eventually("the primaries to move", || (!leads()).then_some(()));

    db.ok(&format!("chaos down {}", words(&resting)));
    db.await_waiting_on("maintenance");
    std::thread::sleep(Duration::from_secs(4));
    assert!(db.list("ledger db").is_empty());
    db.ok("chaos heal");
    db.finish();
}

#[test]
fn a_shrink_that_the_data_wont_fit_is_refused_with_one_that_works() {
    let db = Loaded::start(FIVE_ZONES, "members: 10, volumeSize: 1400KiB");
    let bytes =
        || items(&db.status("db")["members"]).iter().map(|member| number(&member["bytes"])).sum::<u64>();
    eventually("the data to be counted", || (bytes() >= 6 << 20).then_some(()));
    let before = db.list("get clusters");
    let reason = db.fails(3, "scale db --members 5");
    assert!(reason.contains("won't fit") && reason.contains("`ebb scale db --members "), "{reason}");
    assert_eq!((db.list("get clusters"), db.list("ledger db")), (before, vec![]));
}

#[test]
fn a_deleted_cluster_comes_back_with_its_data() {
    let db = Loaded::start(FIVE_ZONES, "members: 6");
    let (members, endpoint) = (db.members(), db.endpoint("db"));
    db.ok("delete cluster db");
    assert_eq!(names(&db.json("get volumes")), members);
    assert_eq!(db.list("get pods").len(), 1);

    db.create("db", "members: 6");
    assert_eq!((db.members(), db.endpoint("db")), (members, endpoint));
    db.finish();
}

/// With three zones nothing can be rebuilt elsewhere, so the shards stay short for as long as the test likes.
#[test]
fn no_volume_goes_while_a_zone_is_frozen_just_as_the_leavers_are_drained() {
    let db = Loaded::start("a=1,b=1,c=1", &format!("members: 6, coordinators: 3, {SLOW}"));
    db.ok("scale db --members 4 --zones a=1,b=1,c=2");
    db.await_stage("excluded", 2);
    // Holding the operator keeps the moment open; the coordinators drain without it.
    db.ok("chaos freeze operator");
    let leavers = db.reached("excluded");
    let holds_a_replica = |shard: &Value| {
        items(&shard["replicas"]).iter().any(|replica| leavers.contains(text(&replica["member"])))
    };
    eventually("the drain", || (!db.list("shards db").iter().any(holds_a_replica)).then_some(()));
    let volumes = db.list("get volumes");
    db.ok("chaos freeze c");
    db.ok("chaos thaw operator");

    db.await_waiting_on("waits for a proof");
    std::thread::sleep(Duration::from_secs(4));
    assert!(db.reached("verified").is_empty());
    assert_eq!(db.list("get volumes"), volumes);
    assert!(volumes.iter().all(|volume| std::path::Path::new(text(&volume["path"])).is_dir()));

    db.ok("chaos thaw c");
    db.wait("db");
    assert_eq!(db.reached("destroyed"), leavers);
    db.finish();
}

/// With five zones the shards are rebuilt around the frozen one, and only then may the volumes go.
#[cfg(debug_assertions)]
#[test]
fn a_removal_that_meets_a_frozen_zone_finishes_once_its_shards_are_whole_elsewhere() {
    use std::collections::BTreeSet;

    let db = Loaded::start(FIVE_ZONES, "members: 10");
    let shards_on = |members: &BTreeSet<String>| -> BTreeSet<u64> {
        let is_on = |replica: &Value| members.contains(text(&replica["member"]));
        let shards =
            db.list("shards db").into_iter().filter(|shard| items(&shard["replicas"]).iter().any(is_on));
        shards.map(|shard| number(&shard["id"])).collect()
    };
    let (frozen, held) = (db.members_with("zone", "c"), shards_on(&["db-10".to_owned()].into()));
    db.break_at("drained");
    db.ok("replace db db-10");
    let operator = db.await_break();
    assert!(!held.is_disjoint(&shards_on(&frozen)), "the frozen zone must matter to the leaver");
    db.ok(&format!("chaos freeze {}", words(&frozen)));
    crate::support::signal(operator, rustix::process::Signal::CONT);

    db.await_stage("verified", 1);
    for shard in db.list("shards db").iter().filter(|shard| held.contains(&number(&shard["id"]))) {
        let live = items(&shard["replicas"])
            .iter()
            .filter(|replica| replica["full"] == true && replica["zone"] != "c");
        assert_eq!(live.count(), 3, "{shard}");
    }
    db.await_stage("destroyed", 1);
    db.ok("chaos heal");
    db.finish();
}
