//! When coordinators move, and when they don't.

use ebb_api::Stage;

use crate::model::*;

#[test]
fn all_five_move_before_any_of_their_volumes_goes() {
    let mut model = Model::cluster("members: 10");
    let old = model.voters();
    model.ask(replace(old.clone()));
    model.run_until_stage(Stage::Drained);
    assert!(model.voters().is_disjoint(&old));
    model.converge();
    assert_eq!(model.reached(Stage::Destroyed), old);
}

#[test]
fn one_that_stops_and_starts_causes_no_churn_and_one_that_stays_dead_is_replaced() {
    let mut model = Model::cluster("members: 10");
    let (voters, changes) = (model.voters(), model.database.voter_changes);
    let flapping = *voters.first().unwrap();
    for _ in 0..6 {
        model.frozen.insert(flapping);
        model.run_for(8);
        model.frozen.clear();
        model.run_for(1);
    }
    assert_eq!(model.database.voter_changes, changes);

    model.frozen.insert(flapping);
    model.run_for(17);
    assert_eq!(&voters - &model.voters(), [flapping].into());
}

#[test]
fn with_a_whole_zone_down_and_no_spare_the_set_stays_and_status_says_why() {
    let mut model = Model::cluster("members: 10, replaceAfter: 20s");
    let voters = model.voters();
    model.dark.extend(["e-1", "e-2", "e-3"].map(String::from));
    model.run_for(30);
    assert_eq!((model.voters(), model.ledger().len()), (voters, 0));
    model.assert_waits_on("no other member is up in zone e, and there is no spare zone");
}

#[test]
fn a_leaver_gives_up_its_seat_while_another_zone_is_down() {
    let mut model = Model::cluster("members: 10");
    let (voters, leaver) = (model.voters(), *model.voters().first().unwrap());
    model.dark.extend(["e-1", "e-2", "e-3"].map(String::from));
    model.run_for(20);
    model.ask(replace([leaver]));
    model.run_until_stage(Stage::Destroyed);
    assert_eq!(&voters - &model.voters(), [leaver].into());
}

#[test]
fn their_number_and_spread_change_on_a_live_cluster() {
    let mut model = Model::cluster("members: 15");
    for keys in
        ["coordinators: 9, coordinatorZones: 5", "coordinators: 3", "coordinators: 7, coordinatorZones: 4"]
    {
        let before = model.voters();
        model.ask(apply(&format!("members: 15, {keys}")));
        model.converge();
        assert!(before.is_subset(&model.voters()) || before.is_superset(&model.voters()));
    }
}

/// As `ebb recover` leaves a cluster of five whose zones `d` and `e` are gone.
fn restarted_in_three_zones(keys: &str) -> Model {
    let mut model = Model::cluster(keys);
    model.dark.extend(["d-1", "d-2", "d-3", "e-1", "e-2", "e-3"].map(String::from));
    let founder = *model.members_where(|volume| volume.host.starts_with('a')).first().unwrap();
    (model.database.seen.quorum.voters, model.database.seen.quorum.leader) = ([founder].into(), founder);
    model.run_for(10);
    model
}

#[test]
fn a_restarted_quorum_that_is_short_of_members_seats_fewer_until_the_rest_return() {
    let mut model = restarted_in_three_zones("members: 5, coordinatorZones: 3");
    assert_eq!(model.voters().len(), 3);
    model.assert_waits_on("enough members to be up for 5 coordinators");
    model.dark.clear();
    model.converge();
    assert_eq!(model.voters().len(), 5);
}

#[test]
fn a_restarted_quorum_seats_none_in_fewer_zones_than_the_spec_asks_for() {
    assert_eq!(restarted_in_three_zones("members: 5").voters().len(), 1);
}

#[test]
fn a_quorum_with_fewer_seats_than_its_spec_replaces_a_dead_coordinator() {
    let mut model = restarted_in_three_zones("members: 6, coordinatorZones: 3");
    let in_zone_a = model.members_where(|volume| volume.host.starts_with('a'));
    let before = model.voters();
    let (seated, spare): (Vec<_>, Vec<_>) = in_zone_a.into_iter().partition(|id| before.contains(id));
    assert_eq!((before.len(), seated.len(), spare.len()), (3, 1, 1));
    model.frozen.insert(seated[0]);
    model.run_for(20);
    let after = model.voters();
    assert!(after.len() == 3 && after.contains(&spare[0]) && !after.contains(&seated[0]), "{after:?}");
}
