//! Shards that split.

use std::collections::BTreeMap;

use super::loaded::{FIVE_ZONES, Loaded};
use crate::support::{eventually, items, number, text};

fn total(db: &Loaded) -> u64 {
    number(&db.status("db")["shards"]["total"])
}

#[track_caller]
fn assert_listed_in_slot_order(db: &Loaded, count: usize) {
    let (shards, mut next_slot) = (db.list("shards db"), 0);
    for shard in &shards {
        assert_eq!(number(&shard["slots"][0]), next_slot);
        next_slot = number(&shard["slots"][1]) + 1;
    }
    assert_eq!((shards.len(), next_slot), (count, 16_384));
}

#[test]
fn a_raised_number_splits_shards_while_every_pod_is_deleted() {
    let db = Loaded::start(FIVE_ZONES, "members: 5");
    db.apply("db", "members: 5, shards: 200");
    for passed in [16, 100] {
        eventually("some splits", || (total(&db) > passed).then_some(()));
        db.ok("delete pods --all");
    }
    db.wait("db");
    assert_listed_in_slot_order(&db, 200);

    let lower = db.home().join("lower.yaml");
    std::fs::write(
        &lower,
        "{apiVersion: ebb/v1, kind: Cluster, metadata: {name: db}, spec: {members: 5, shards: 64}}",
    )
    .unwrap();
    assert!(db.fails(3, &format!("apply -f {}", lower.display())).contains("never merge, and there are 200"));
    db.finish();
}

#[test]
fn a_cluster_that_grows_splits_its_shards_and_every_member_leads_its_share() {
    let db = Loaded::start(FIVE_ZONES, "members: 5");
    db.apply("db", "members: 20, shards: auto");
    eventually("some splits", || (total(&db) > 16).then_some(()));
    db.ok("delete pods --all");
    db.wait("db");
    assert_listed_in_slot_order(&db, 256);
    let all_lead = |share: std::ops::RangeInclusive<u64>| {
        let mut led = BTreeMap::<String, u64>::new();
        db.list("shards db").iter().for_each(|it| *led.entry(text(&it["primary"]).into()).or_default() += 1);
        (led.len() == items(&db.status("db")["members"]).len() && led.values().all(|led| share.contains(led)))
            .then_some(())
    };
    // The hottest key alone is more than a member's share of the requests.
    eventually("every member to lead", || all_lead(1..=256));
    db.while_idle(|| eventually("the primaries to be even", || all_lead(10..=16)));

    db.ok("scale db --members 10");
    db.wait("db");
    assert_eq!(total(&db), 256);
    db.finish();
}
