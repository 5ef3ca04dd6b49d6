//! Moving coordinators with clients running.

use std::time::Duration;

use super::loaded::{FIVE_ZONES, Loaded, words};
use crate::support::{eventually, items};

#[test]
fn all_five_move_at_once_and_a_member_that_slept_through_it_finds_the_new_ones() {
    let db = Loaded::start(FIVE_ZONES, "members: 11");
    let old = db.coordinators();
    let sleeper = db.members_with("zone", "a").difference(&old).next().unwrap().clone();
    db.ok(&format!("chaos freeze {sleeper}"));
    db.ok(&format!("replace db {}", words(&old)));
    eventually("the old coordinators' volumes to go", || {
        let (destroyed, voters) = (db.reached("destroyed"), db.coordinators());
        assert!(destroyed.is_disjoint(&voters), "{destroyed:?} went while {voters:?} were voting");
        (destroyed == old).then_some(())
    });

    db.ok(&format!("chaos thaw {sleeper}"));
    db.finish();
}

#[test]
fn one_that_stops_and_starts_keeps_its_seat_and_one_that_stays_dead_loses_it() {
    let db = Loaded::start(FIVE_ZONES, "members: 10");
    let before = db.coordinators();
    let victim = before.first().unwrap();
    for _ in 0..2 {
        db.ok(&format!("chaos down {victim}"));
        std::thread::sleep(Duration::from_secs(2));
        db.ok(&format!("chaos revive {victim}"));
        db.wait("db");
        assert_eq!(db.coordinators(), before);
    }

    db.ok(&format!("chaos down {victim}"));
    eventually("its seat to pass on", || (!db.coordinators().contains(victim)).then_some(()));
    assert_eq!((&before - &db.coordinators()).len(), 1);
    db.ok("chaos heal");
    db.finish();
}

#[test]
fn their_number_and_spread_change_and_a_lost_zone_with_no_spare_is_explained() {
    let db = Loaded::start(FIVE_ZONES, "members: 10, coordinators: 3");
    for (keys, count) in [("coordinators: 9, coordinatorZones: 5", 9), ("coordinators: 5", 5)] {
        db.create("db", &format!("members: 10, {keys}"));
        assert_eq!(items(&db.status("db")["coordinators"]).len(), count);
    }

    let before = db.coordinators();
    db.ok("chaos down e");
    db.await_waiting_on("there is no spare zone");
    assert_eq!(db.coordinators(), before);
    db.ok("chaos heal");
    db.finish();
}
