//! Growing, shrinking, changing one's mind, and hardware that goes away.

use std::time::Duration;

use ebb_api::{Command, Stage};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change};

use crate::model::*;

#[test]
fn a_shrink_takes_each_leaver_through_all_five_stages_and_spares_the_coordinators() {
    let mut model = Model::cluster("members: 15");
    let voters = model.voters();
    model.ask(scale(9));
    assert!(!model.status().converged);
    model.converge();

    assert_eq!((model.reached(Stage::Destroyed).len(), model.ledger().len()), (6, 30));
    assert_eq!(model.voters(), voters);
    assert!(model.status().drain.bytes_moved > 0);
}

#[test]
fn a_shrink_takes_retiring_hosts_first_and_dead_members_next() {
    let mut model = Model::cluster("members: 15");
    let voter_in =
        |zone: &str| *(&model.voters() & &model.members_where(|volume| volume.zone == zone)).first().unwrap();
    let (retiring, dead) = (voter_in("a"), voter_in("b"));
    model.frozen.insert(dead);
    model.run_for(4);
    model.ask(pause(true));
    model.ask(retire(&[model.host_of(retiring)], false));
    model.ask(scale(10));
    model.ask(pause(false));
    model.converge();

    assert!(model.reached(Stage::Destroyed).is_superset(&[retiring, dead].into()));
    assert_eq!(model.members().last().max(Some(&MemberId(15))), Some(&MemberId(15)), "nobody had to join");
}

#[test]
fn leavers_are_called_back_if_the_cluster_stops_without_them() {
    for stage in [Stage::Excluded, Stage::Verified] {
        let mut model = Model::cluster("members: 15");
        let voters = model.voters();
        model.ask(scale(10));
        model.run_until_stage(stage);
        model.kill_operator();
        model.ask(pause(true));
        let leavers = model.reached(Stage::Marked);
        let dead = &(&model.members() - &leavers) - &voters;
        model.frozen.extend(dead.iter().skip(1));
        model.run_for(60);
        assert!(model.reached(Stage::Cancelled).is_empty(), "most of those that stay are up");
        model.frozen.extend(&dead);
        model.run_for(40);
        assert_eq!(model.reached(Stage::Cancelled), leavers, "at {stage}");
        model.frozen.clear();
        model.ask(pause(false));
        model.converge();
        assert_eq!(model.members().len(), 10);
    }
}

#[test]
fn a_retirement_moves_nothing_to_a_host_in_maintenance() {
    let mut model = Model::cluster("members: 5");
    let (before, snapshot) = (model.members(), model.snapshot());
    let retiring = model.host_of(MemberId(1));
    let mates = snapshot
        .hosts
        .iter()
        .filter(|(name, it)| it.zone == snapshot.hosts[&retiring].zone && **name != retiring);
    let hosts = Vec::from_iter(mates.map(|(name, _)| name.clone()));
    model.ask(Command::Maintenance { hosts, duration: Duration::from_secs(60), run: None });
    model.ask(retire(&[retiring], false));
    model.run_for(30);
    assert_eq!(model.members(), before);
    model.assert_waits_on("maintenance ends");
    model.run_for(40);
    model.converge();
    assert!(!model.members().contains(&MemberId(1)));
}

#[test]
fn a_cancel_brings_back_every_leaver_that_is_not_retired() {
    for stage in [Stage::Marked, Stage::Excluded, Stage::Drained] {
        let mut model = Model::cluster("members: 15");
        let before = model.members();
        model.ask(scale(9));
        model.run_until_stage(stage);
        model.ask(cancel());
        model.converge();
        assert_eq!((model.members(), model.reached(Stage::Cancelled).len()), (before, 6), "at {stage}");
    }
}

#[test]
fn a_cancel_that_comes_after_retirement_fills_the_gap_with_new_members() {
    // An old store, or the last release, can leave a member retired while the ledger still says `drained`.
    for (stage, is_retired) in [(Stage::Drained, true), (Stage::Verified, true), (Stage::Verified, false)] {
        let mut model = Model::cluster("members: 15");
        model.ask(scale(14));
        model.run_until_stage(stage);
        let leavers = model.reached(stage);
        if is_retired {
            let (fence, change) = (model.database.seen.fence, Change::ProveAndRetire(leavers.clone()));
            let reply = model.database.answer(AdminRequest::Change { fence, change });
            assert!(matches!(reply, Some(AdminReply::Proved(_))));
        }
        model.kill_operator();
        assert!(leavers.len() == 1 && model.reached(Stage::Destroyed).is_empty());
        assert_eq!(model.reached(Stage::Verified).is_empty(), stage == Stage::Drained);

        assert!(model.ask(cancel()).clusters[0].staying.is_empty());
        model.converge();
        assert_eq!(model.reached(Stage::Destroyed), leavers);
        assert_eq!(model.members_where(|volume| volume.member > MemberId(15)).len(), leavers.len());
    }
}

#[test]
fn a_new_size_in_mid_shrink_keeps_the_choices_already_made() {
    for (members, cancelled, destroyed) in [(12, 3, 3), (6, 0, 9)] {
        let mut model = Model::cluster("members: 15");
        model.ask(scale(9));
        model.run_until_stage(Stage::Excluded);
        model.ask(scale(members));
        model.converge();
        assert_eq!(model.reached(Stage::Cancelled).len(), cancelled);
        assert_eq!(model.reached(Stage::Destroyed).len(), destroyed);
    }
}

#[test]
fn a_shrink_right_after_a_growth_removes_the_newcomers() {
    let mut model = Model::cluster("members: 10");
    let before = model.members();
    model.ask(scale(15));
    model.step();
    model.ask(scale(10));
    model.converge();
    assert_eq!((model.members(), model.reached(Stage::Destroyed).len()), (before, 5));
}

#[test]
fn a_growth_has_not_converged_until_the_data_is_spread() {
    let mut model = Model::cluster("members: 5");
    model.ask(scale(10));
    model.run_until("convergence", |model| model.status().converged);
    assert!(model.status().members.iter().all(|member| member.replicas >= 19));
}

#[test]
fn a_pause_holds_the_ledger_but_pods_still_come_back() {
    let mut model = Model::cluster("members: 15");
    model.ask(scale(9));
    model.run_until_stage(Stage::Excluded);
    model.ask(pause(true));
    let records = model.ledger().len();
    model.ask(delete_all_pods());
    model.run_for(20);
    assert_eq!((model.ledger().len(), model.snapshot().pods.len()), (records, 15));
    model.assert_waits_on("paused");

    model.ask(pause(false));
    model.converge();
}

#[test]
fn replacing_a_member_adds_one_on_another_host_and_can_be_cancelled() {
    let mut model = Model::cluster("members: 10");
    let (before, old) = (model.members(), MemberId(2));
    model.ask(replace([old]));
    model.run_until_stage(Stage::Excluded);
    assert_ne!(model.host_of(MemberId(11)), model.host_of(old));
    model.ask(cancel());
    model.converge();
    assert_eq!(model.members(), before);

    model.ask(replace([old]));
    model.converge();
    assert_eq!(&model.members() ^ &before, [old, MemberId(12)].into());
}

#[test]
fn undoing_a_retirement_keeps_the_members_and_drops_their_replacements() {
    let mut model = Model::cluster("members: 15");
    let (before, hosts) = (model.members(), ["a-1".into(), "b-2".into()]);
    model.ask(retire(&hosts, false));
    model.run_until_stage(Stage::Excluded);
    assert_eq!(model.members().len(), 17);
    model.ask(retire(&hosts, true));
    model.converge();
    assert_eq!(model.members(), before);
}

#[test]
fn a_zone_is_emptied_and_another_added_in_one_request() {
    let mut model = Model::with_zones("abcdef");
    model.ask(apply("members: 10, zones: {a: 2, b: 2, c: 2, d: 2, e: 2}"));
    model.converge();
    model.ask(apply("members: 10, zones: {a: 2, b: 2, c: 2, d: 2, e: 0, f: 2}"));
    model.converge();
    assert_eq!(model.reached(Stage::Destroyed), [MemberId(9), MemberId(10)].into());
}

#[test]
fn dead_members_are_replaced_after_the_set_time_and_a_few_at_once() {
    let mut model = Model::cluster("members: 20, replaceAfter: 20s");
    model.frozen = model.members().difference(&model.voters()).copied().step_by(3).collect();
    model.run_for(19);
    assert!(model.ledger().is_empty());

    model.run_until_stage(Stage::Marked);
    assert_eq!((model.frozen.len(), model.ledger().len()), (5, 3));
    model.converge();
    assert_eq!(model.reached(Stage::Destroyed), model.frozen);
}

#[test]
fn maintenance_holds_back_replacement_until_its_time_is_up() {
    let mut model = Model::cluster("members: 15, replaceAfter: 10s");
    let (voters, host) = (model.voters(), model.host_of(MemberId(1)));
    model.ask(Command::Maintenance {
        hosts: vec![host.clone()],
        duration: Duration::from_secs(40),
        run: None,
    });
    model.dark.insert(host);
    model.run_for(39);
    assert!(model.database.seen.rest_limits[&MemberId(1)] < Duration::from_secs(10));
    assert_eq!(model.database.seen.policy.resting, [MemberId(1)].into());
    assert_eq!((model.voters(), model.ledger().len()), (voters, 0));

    model.converge();
    assert_eq!(model.reached(Stage::Destroyed), [MemberId(1)].into());
}

#[test]
fn the_members_of_a_forgotten_host_leave_through_the_ledger() {
    let mut model = Model::cluster("members: 15");
    let lost = model.members_where(|volume| volume.host == "c-1");
    model.dark.insert("c-1".into());
    model.run_for(6);
    model.ask(Command::Forget { hosts: vec!["c-1".into()] });
    model.converge();
    assert_eq!(model.reached(Stage::Destroyed), lost);
}

#[test]
fn a_forgotten_host_that_comes_back_gets_its_pods() {
    let mut model = Model::cluster("members: 15");
    let lost = model.members_where(|volume| volume.host == "c-1");
    model.ask(pause(true));
    model.dark.insert("c-1".into());
    model.run_for(6);
    model.ask(Command::Forget { hosts: vec!["c-1".into()] });
    model.ask(delete_all_pods());
    model.run_for(2);
    assert!(lost.iter().all(|member| !model.snapshot().pods.contains_key(member)));
    model.dark.clear();
    model.run_for(2);
    assert!(lost.iter().all(|&member| model.database.member(member).unwrap().up));
    model.ask(pause(false));
    model.run_until("their removal", |model| model.reached(Stage::Destroyed) == lost);
}

#[test]
fn a_member_that_never_started_can_be_removed() {
    let mut model = Model::cluster("members: 10");
    model.frozen.insert(MemberId(11));
    model.ask(scale(11));
    model.run_for(2);
    model.assert_waits_on("db-11");
    model.ask(scale(10));
    model.converge();
    assert_eq!(model.reached(Stage::Destroyed), [MemberId(11)].into());
}

#[test]
fn no_volume_goes_while_a_zone_is_frozen() {
    for stage in [Stage::Drained, Stage::Verified] {
        let mut model = Model::cluster("members: 15");
        model.ask(scale(14));
        model.run_until_stage(stage);
        model.frozen = model.members_where(|volume| volume.zone == "a");
        model.run_for(4);
        assert_eq!(model.members().len(), 15);
        model.assert_waits_on("waits for a proof");

        model.frozen.clear();
        model.converge();
    }
}

#[test]
fn a_deleted_cluster_comes_back_on_its_volumes_and_finishes_its_shrink() {
    let mut model = Model::cluster("members: 15");
    model.ask(scale(9));
    model.run_until_stage(Stage::Excluded);
    model.ask(Command::DeleteCluster { cluster: NAME.into(), destroy_data: None });
    model.run_for(5);
    assert_eq!((model.snapshot().pods.len(), model.members().len()), (0, 15));

    model.ask(apply("members: 9"));
    model.converge();
    assert_eq!(model.ledger().len(), 30);
}

#[test]
fn a_cluster_is_created_though_its_seeds_host_dies_first() {
    let mut model = Model::with_zones("abcde");
    model.dark.insert("a-1".into());
    model.ask(apply("members: 10, replaceAfter: 20s"));
    model.converge();
    assert_eq!(model.reached(Stage::Destroyed), [MemberId(1)].into());
}

#[test]
fn a_shrink_rounds_down_the_zone_of_a_retiring_host() {
    for keys in ["members: 9", "members: 9, zones: {a: 2, b: 2, c: 2, d: 2, e: 1}"] {
        let mut model = Model::cluster(keys);
        let retiring = model.members_where(|volume| volume.host == "c-1");
        model.ask(retire(&["c-1".into()], false));
        model.ask(scale(8));
        model.converge();
        assert_eq!(model.reached(Stage::Destroyed), retiring);
    }
}

#[test]
fn the_rounding_of_one_size_is_not_carried_to_the_next() {
    for (zones, smaller) in [("a: 3, b: 3, c: 3, d: 3, e: 3", 9), ("a: 7, b: 3, c: 2, d: 2, e: 1", 6)] {
        let mut model = Model::cluster(&format!("members: 15, zones: {{{zones}}}"));
        let given = model.snapshot().cluster.layout.zones;
        for members in [smaller, 11, 15] {
            model.ask(scale(members));
            model.converge();
        }
        assert_eq!(model.snapshot().cluster.layout.zones, given);
    }
}

#[test]
fn splits_and_moves_take_turns_so_that_no_copy_starts_again() {
    let mut model = Model::cluster("members: 10, shards: 32");
    model.ask(apply("members: 6, shards: 128"));
    model.run_until_stage(Stage::Marked);
    assert_eq!(model.status().shards.total, 128);

    model.run_until("the drain to begin", |model| model.status().drain.bytes_moved > 0);
    model.ask(apply("members: 6, shards: 256"));
    model.run_until("a split", |model| model.status().shards.total > 128);
    assert_eq!(model.database.seen.bytes_left, 0);
    model.converge();

    model.ask(apply("members: 12, shards: 512"));
    model.run_until("a newcomer", |model| model.members().len() > 6);
    assert_eq!(model.status().shards.total, 512);
    model.converge();
}

#[test]
fn a_slow_epoch_change_between_two_splits_lets_no_member_join_or_leave() {
    for members in [6, 12] {
        let mut model = Model::cluster("members: 10, shards: 32");
        model.ask(apply(&format!("members: {members}, shards: 128")));
        model.run_until("a split", |model| model.status().shards.total > 32);
        model.database.seen.shards.changing = 1;
        model.run_for(10);
        assert!(model.status().shards.total < 128);
        assert!(model.members().len() == 10 && model.reached(Stage::Marked).is_empty());

        model.database.seen.shards.changing = 0;
        model.converge();
        assert_eq!((model.members().len(), model.status().shards.total), (members, 128));
    }
}

#[test]
fn drained_leavers_are_kept_while_the_survivors_would_be_refusing_writes() {
    let mut model = Model::cluster("members: 10, shards: 64, volumeSize: 1GiB");
    model.ask(scale(6));
    model.run_until_stage(Stage::Excluded);
    // Clients have written this meanwhile. It fills six volumes to 98%.
    model.database.data_bytes = Some(2000 << 20);
    model.run_until("every leaver to be drained", |model| model.reached(Stage::Drained).len() == 4);
    model.run_for(10);
    assert!(model.reached(Stage::Verified).is_empty() && model.members().len() == 10);
    model.assert_waits_on("waits for space: the other members have too little room");
    let help = Vec::from_iter(model.status().blockers.into_iter().filter_map(|blocker| blocker.help));
    assert!(help.contains(&"ebb scale db --members 6 --volume-size 2GiB".into()), "{help:?}");

    model.ask(apply("members: 6, shards: 64, volumeSize: 2GiB"));
    model.converge();
    assert_eq!(model.reached(Stage::Destroyed).len(), 4);
}
