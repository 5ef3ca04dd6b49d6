//! One replica's rows differ under sound checksums.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use ebb_model::World;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, Hindrance};
use ebb_protocol::comparison::{Choice, Choices};
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, MIB, Timing, millis, seconds};

const SHARD: ShardId = ShardId(0);
const STRAY: &[u8] = b"stray";

fn replicas(cluster: &Cluster) -> Vec<MemberId> {
    cluster.epochs().next().unwrap().replicas.iter().map(|replica| replica.member).collect()
}

/// The primary comes first.
fn with_odd_replica(zones: &[usize], place: usize) -> (Cluster, Vec<MemberId>) {
    let mut cluster = Cluster::new(zones, 1, MIB);
    let members = replicas(&cluster);
    cluster.store(members[place]).add_stray_row(SHARD, STRAY);
    (cluster, members)
}

fn wrong_replicas(cluster: &mut Cluster) -> usize {
    replicas(cluster).into_iter().filter(|it| cluster.store(*it).get(SHARD, STRAY).unwrap().is_some()).count()
}

fn compare(cluster: &mut Cluster) -> BTreeSet<MemberId> {
    let round = cluster.now.as_millis() as i64;
    cluster.change(Change::Compare(round));
    cluster.run_for(seconds(5));
    let comparisons = cluster.observe().comparisons;
    assert!(!comparisons.is_under_way());
    comparisons.mismatches.into_values().flatten().collect()
}

#[test]
fn a_drain_makes_no_second_copy_of_a_replica_that_nobody_has_compared() {
    for zones in [&[2; 3][..], &[1; 6]] {
        for (odd, leaving) in (0..3).flat_map(|odd| (1..8).map(move |leaving| (odd, leaving))) {
            let (mut cluster, members) = with_odd_replica(zones, odd);
            cluster
                .exclude(&(0..3).filter(|place| leaving >> place & 1 == 1).map(|it| members[it]).collect());
            cluster.settle();
            assert_eq!(wrong_replicas(&mut cluster), 1, "{zones:?}, {odd}, {leaving:03b}");
        }
    }
}

/// Its copy then comes from another replica.
fn mute(cluster: &mut Cluster, member: MemberId) {
    cluster.member(member).slow_to_send = Some(1);
}

/// Two of the three can't send, so the third is the source of all their successors.
#[test]
fn a_set_that_leaves_whole_keeps_its_right_replicas_if_its_only_sender_is_odd() {
    for (zones, odd) in [&[2; 3][..], &[1; 6]].into_iter().flat_map(|it| (0..3).map(move |odd| (it, odd))) {
        let (mut cluster, members) = with_odd_replica(zones, odd);
        members.iter().filter(|it| **it != members[odd]).for_each(|it| mute(&mut cluster, *it));
        cluster.exclude(&members.iter().copied().collect());
        for _ in 0..300 {
            cluster.run_for(seconds(1));
            assert_eq!(wrong_replicas(&mut cluster), 1, "{zones:?}, {odd}");
        }
        assert!(cluster.observe().comparisons.mismatches[&SHARD].contains(&members[odd]));
        assert!(members.iter().all(|leaver| !is_proved(&mut cluster, *leaver)) && cluster.answers_a_read());
    }
}

#[test]
fn copies_of_one_replica_take_only_the_place_of_a_replica_that_fails_before_the_comparison() {
    let (mut cluster, members) = with_odd_replica(&[2; 3], 0);
    members[1..].iter().for_each(|member| mute(&mut cluster, *member));
    cluster.ids().into_iter().for_each(|member| cluster.member(member).withholds_comparisons = true);
    cluster.exclude(&members.iter().copied().collect());
    cluster.run_for(seconds(200));
    assert!(cluster.map.records().all(|it| it.copies.iter().filter(|it| it.from == members[0]).count() == 3));
    cluster.kill(members[1]);
    for _ in 0..60 {
        cluster.run_for(seconds(1));
        assert!(replicas(&cluster).contains(&members[2]));
    }
}

#[test]
fn a_copy_of_an_odd_source_takes_no_right_replicas_place_and_a_person_can_end_the_wait() {
    let mut doubled = 0;
    for odd in 1..3 {
        let (mut cluster, members) = with_odd_replica(&[3; 3], odd);
        [0, 3 - odd].into_iter().for_each(|place| mute(&mut cluster, members[place]));
        cluster.exclude(&[members[0]].into());
        for _ in 0..200 {
            cluster.run_for(seconds(1));
            assert_eq!(wrong_replicas(&mut cluster), 1, "{odd}");
        }
        let named = cluster.observe().comparisons.odd_in(SHARD);
        assert!(named.contains(&members[odd]) && members.iter().filter(|it| named.contains(it)).count() == 1);
        doubled += named.len() - 1;

        members.iter().for_each(|member| cluster.member(*member).slow_to_send = None);
        cluster.exclude(&named.into_iter().chain([members[0]]).collect());
        cluster.run_for(seconds(120));
        assert_eq!((wrong_replicas(&mut cluster), compare(&mut cluster).len()), (0, 0));
        assert!(is_proved(&mut cluster, members[0]));
    }
    assert!(doubled > 0);
}

#[test]
fn an_odd_learner_is_named_for_as_long_as_a_move_waits_for_it() {
    let mut named_later = 0;
    for odd in 1..3 {
        let (mut cluster, members) = with_odd_replica(&[3; 3], odd);
        [0, 3 - odd].into_iter().for_each(|place| mute(&mut cluster, members[place]));
        let mut leavers = BTreeSet::from([members[0]]);
        cluster.exclude(&leavers);
        cluster.run_for(seconds(200));
        members.iter().for_each(|member| cluster.member(*member).slow_to_send = None);
        leavers.insert(members[odd]);
        for _ in 0..2 {
            cluster.exclude(&leavers);
            cluster.run_for(seconds(60));
            assert_eq!(wrong_replicas(&mut cluster), 0);
            let named = compare(&mut cluster);
            named_later += named.len();
            leavers.extend(named);
        }
        assert!(is_proved(&mut cluster, members[0]), "{odd}");
    }
    assert!(named_later > 0);
}

#[test]
fn a_copy_from_another_source_needs_no_comparison_once_it_has_joined() {
    for leaving in 1..=3 {
        let mut cluster = Cluster::new(&[2; 3], 1, MIB);
        let members = replicas(&cluster);
        members[..2].iter().for_each(|member| mute(&mut cluster, *member));
        cluster.exclude(&members[..leaving].iter().copied().collect());
        cluster.run_until(|cluster| members[..leaving].iter().all(|it| !replicas(cluster).contains(it)));
        assert!(cluster.peek().unwrap().blocked.iter().all(|it| it.kind != Hindrance::Comparing));
    }
}

/// In a zone of two, the slow one's successor is also the only member that can stand in for it.
#[test]
fn a_sidelined_replica_breaks_the_tie_before_a_copy_takes_its_place() {
    let mut copies_of_the_odd = 0;
    let cases = [[2; 3], [3; 3]].into_iter().flat_map(|zones| [true, false].map(|leaves| (zones, leaves)));
    for ((zones, leaves), (odd, slow)) in
        cases.flat_map(|it| [(0, 2), (1, 2), (1, 0), (2, 0)].map(|of| (it, of)))
    {
        let case = format!("{zones:?}, {leaves}, {odd}, {slow}");
        let (mut cluster, members) = with_odd_replica(&zones, odd);
        cluster.timing = Some(Timing { disks: [(members[slow], millis(80))].into(), ..Timing::default() });
        cluster.run_until(|cluster| !replicas(cluster).contains(&members[slow]));
        if leaves {
            cluster.exclude(&[members[slow]].into());
        }
        for _ in 0..120 {
            cluster.run_for(seconds(1));
            let full = Vec::from_iter(
                cluster.epochs().next().unwrap().replicas.iter().filter(|it| it.full).cloned(),
            );
            let wrong =
                full.iter().filter(|it| cluster.store(it.member).get(SHARD, STRAY).unwrap().is_some());
            assert_eq!(wrong.count(), 1, "{case}");
        }
        let named = compare(&mut cluster);
        assert!(named.contains(&members[odd]) && cluster.answers_a_read(), "{case}");
        for member in &named {
            assert!(cluster.store(*member).get(SHARD, STRAY).unwrap().is_some(), "{case}: {member} is right");
        }
        copies_of_the_odd += named.len() - 1;
    }
    assert!(copies_of_the_odd > 0);
}

fn full_replicas(cluster: &Cluster) -> Vec<MemberId> {
    cluster.epochs().next().unwrap().replicas.iter().filter(|it| it.full).map(|it| it.member).collect()
}

/// Runs for this many seconds, in which no more than one full replica may be wrong.
fn run_without_doubling(cluster: &mut Cluster, count: u64, case: &str) {
    for _ in 0..count {
        cluster.run_for(seconds(1));
        let full = full_replicas(cluster);
        let wrong = full.iter().filter(|it| cluster.store(**it).get(SHARD, STRAY).unwrap().is_some());
        assert!(wrong.count() <= 1, "{case}");
    }
}

/// A slow leaver has returned to break a tie, and its successor has the odd rows. Gives each such cluster with a name for
/// it, and the odd, the right and the slow replica, and the successor.
fn with_broken_ties() -> Vec<(Cluster, String, [MemberId; 4])> {
    let cases =
        [[2; 3], [3; 3]].into_iter().flat_map(|it| [(0, 2), (1, 2), (1, 0), (2, 0)].map(|of| (it, of)));
    let ties = Vec::from_iter(cases.filter_map(|(zones, (odd, slow))| {
        let (mut cluster, members) = with_odd_replica(&zones, odd);
        cluster.timing = Some(Timing { disks: [(members[slow], millis(80))].into(), ..Timing::default() });
        cluster.run_until(|cluster| !replicas(cluster).contains(&members[slow]));
        cluster.exclude(&[members[slow]].into());
        cluster.run_for(seconds(30));
        let copy =
            cluster.observe().comparisons.odd_in(SHARD).into_iter().find(|it| !members.contains(it))?;
        let parties = [members[odd], members[3 - odd - slow], members[slow], copy];
        Some((cluster, format!("{zones:?}, {odd}, {slow}"), parties))
    }));
    assert!(!ties.is_empty());
    ties
}

/// Replaces every member that is named, after which the shard must be whole and right.
fn replace_the_named(cluster: &mut Cluster, leavers: &[MemberId], case: &str) {
    let named = cluster.observe().comparisons.odd_in(SHARD);
    cluster.grow(&[1; 3]);
    cluster.exclude(&named.into_iter().chain(leavers.iter().copied()).collect());
    run_without_doubling(cluster, 90, case);
    assert_eq!((wrong_replicas(cluster), compare(cluster).len()), (0, 0), "{case}");
    assert!(cluster.is_whole() && leavers.iter().all(|it| !replicas(cluster).contains(it)), "{case}");
}

#[test]
fn a_tie_breaker_stays_until_the_copy_of_the_odd_replica_is_replaced_too() {
    for (mut cluster, case, [odd, _, slow, copy]) in with_broken_ties() {
        cluster.exclude(&[slow, odd].into());
        run_without_doubling(&mut cluster, 60, &case);
        assert!(cluster.is_whole(), "{case}");
        assert_eq!((wrong_replicas(&mut cluster), compare(&mut cluster)), (0, [copy].into()), "{case}");
        replace_the_named(&mut cluster, &[slow, odd], &case);
    }
}

#[test]
fn no_restart_lets_a_copy_that_is_known_to_differ_count() {
    for (party, away) in (0..4).flat_map(|party| [1, 30].map(|away| (party, away))) {
        for (mut cluster, case, parties) in with_broken_ties() {
            let case = format!("{case}, {party}, {away}");
            cluster.kill(parties[party]);
            run_without_doubling(&mut cluster, away, &case);
            cluster.start(parties[party]);
            run_without_doubling(&mut cluster, 40, &case);
            assert!(cluster.is_whole(), "{case}");
            assert!(!compare(&mut cluster).contains(&parties[1]) && cluster.answers_a_read(), "{case}");
        }
    }
}

#[test]
fn a_person_can_end_the_wait_for_a_tie_breaker_that_stays_away() {
    for (mut cluster, case, [_, _, slow, _]) in with_broken_ties() {
        cluster.kill(slow);
        run_without_doubling(&mut cluster, 120, &case);
        assert!(cluster.is_writable() && cluster.answers_a_read(), "{case}");
        cluster.assert_blocked_by("only stands in");
        replace_the_named(&mut cluster, &[slow], &case);
    }
}

#[test]
fn a_removal_that_waits_for_the_comparison_after_a_repair_says_so() {
    let mut cluster = Cluster::new(&[2; 3], 1, MIB);
    let lost = replicas(&cluster)[2];
    cluster.kill(lost);
    cluster.exclude(&[lost].into());
    let compares = |it: &Cluster| it.peek().unwrap().blocked.iter().any(|it| it.kind == Hindrance::Comparing);
    cluster.run_until(compares);
    cluster.run_until(|cluster| !compares(cluster));
    assert!(is_proved(&mut cluster, lost));
}

#[test]
fn a_pause_holds_no_round_of_comparisons() {
    let (mut cluster, members) = with_odd_replica(&[2; 3], 1);
    cluster.member(members[0]).slow_to_send = Some(MIB / 8);
    cluster.exclude(&[members[0]].into());
    cluster.run_until(|cluster| cluster.map.records().any(|record| !record.copies.is_empty()));
    cluster.set_policy(ebb_protocol::admin::Policy { paused: true, ..Default::default() });
    assert_eq!(compare(&mut cluster), [members[1]].into());
}

#[test]
fn a_repaired_copy_and_its_source_do_not_outvote_the_third() {
    let mut doubled = 0;
    for odd in 0..2 {
        let (mut cluster, members) = with_odd_replica(&[3; 3], odd);
        cluster.kill(members[2]);
        cluster.settle();
        if wrong_replicas(&mut cluster) == 2 {
            doubled += 1;
            let mut doubted = compare(&mut cluster);
            assert_eq!(doubted.len(), 3);
            assert!(!cluster.answers_a_read());
            doubted.remove(&members[1 - odd]);
            overrule(&mut cluster, doubted);
            cluster.run_for(seconds(20));
            assert_eq!((wrong_replicas(&mut cluster), compare(&mut cluster).len()), (0, 0));
            assert!(cluster.answers_a_read());
        }
    }
    assert_eq!(doubled, 1);
}

/// As `ebb replace` does.
fn overrule(cluster: &mut Cluster, members: BTreeSet<MemberId>) {
    cluster.exclude(&members);
    let choices = choices(cluster, &members);
    cluster.change(Change::OverruleIn(choices));
}

/// Against these members, in every shard that has a mismatch now.
fn choices(cluster: &mut Cluster, members: &BTreeSet<MemberId>) -> Choices {
    let seen = cluster.observe().comparisons;
    let choice = Choice { round: seen.finished, shards: seen.mismatches };
    members.iter().map(|member| (*member, choice.clone())).collect()
}

fn spoil(cluster: &mut Cluster, member: MemberId, rank: u64) {
    cluster.store(member).damage_ranks(SHARD, rank..rank + 1);
    cluster.store(member).scrub();
}

#[test]
fn right_replicas_with_holes_mend_each_other_beside_a_whole_odd_one() {
    for (zones, odd) in [[1; 3], [3; 3]].into_iter().flat_map(|zones| (0..3).map(move |odd| (zones, odd))) {
        let (mut cluster, mut members) = with_odd_replica(&zones, odd);
        compare(&mut cluster);
        members.remove(odd);
        members.iter().zip([5, 10]).for_each(|(member, rank)| spoil(&mut cluster, *member, rank));
        cluster.run_for(seconds(60));
        assert!(wrong_replicas(&mut cluster) <= 1 && compare(&mut cluster).len() <= 1, "{zones:?}, {odd}");
        assert!(cluster.is_whole() && cluster.answers_a_read(), "{zones:?}, {odd}");
    }
}

#[test]
fn only_a_person_gives_up_right_replicas_that_have_the_same_hole() {
    let (mut cluster, members) = with_odd_replica(&[2; 3], 2);
    compare(&mut cluster);
    members[..2].iter().for_each(|member| spoil(&mut cluster, *member, 5));
    cluster.run_for(seconds(60));
    assert!(members[..2].iter().all(|it| cluster.store(*it).get(SHARD, STRAY) == Ok(None)));
    cluster.assert_blocked_by("the only whole copy is known to differ");
    let blockage = cluster.observe().blocked.into_iter().find(|it| it.kind == Hindrance::Disputed).unwrap();
    cluster.grow(&[1; 3]);
    overrule(&mut cluster, blockage.members);
    cluster.run_for(seconds(60));
    assert!(compare(&mut cluster).is_empty() && cluster.answers_a_read());
}

#[test]
fn while_all_are_in_doubt_nothing_but_a_persons_choice_pushes_one_out() {
    type Event = fn(&mut Cluster, MemberId, [MemberId; 2]);
    let events: [Event; 6] = [
        |cluster, right, _| cluster.exclude(&[right].into()),
        |cluster, right, wrong| cluster.exclude(&[right, wrong[0]].into()),
        |cluster, _, wrong| cluster.exclude(&[wrong[0]].into()),
        |cluster, right, _| cluster.kill(right),
        |cluster, right, wrong| [right, wrong[0]].into_iter().for_each(|it| cluster.kill(it)),
        // Only the others have what is in the hole, so it lies beyond their stray rows.
        |cluster, right, _| spoil(cluster, right, rank_of(STRAY).max(rank_of(b"another")) + 1),
    ];
    for (number, place) in (0..events.len()).flat_map(|number| (0..3).map(move |place| (number, place))) {
        let (mut cluster, members) = with_odd_replica(&[3; 3], (place + 1) % 3);
        let (right, wrong) = (members[place], [1, 2].map(|it| members[(place + it) % 3]));
        for key in [STRAY, b"another"] {
            cluster.store(wrong[1]).add_stray_row(SHARD, key);
        }
        assert_eq!(compare(&mut cluster).len(), 3);
        events[number](&mut cluster, right, wrong);
        cluster.run_for(seconds(120));
        assert_eq!(cluster.totals.copied_bytes, 0, "{number}, {place}");
        cluster.assert_blocked_by("nothing shows which replica is right");

        let away = cluster.observe().members.into_iter().filter(|it| !it.up);
        away.for_each(|it| cluster.start(it.spec.id));
        cluster.run_for(seconds(5));
        overrule(&mut cluster, wrong.into());
        cluster.run_for(seconds(60));
        assert_eq!((wrong_replicas(&mut cluster), compare(&mut cluster).len()), (0, 0), "{number}, {place}");
        assert!(cluster.answers_a_read());
    }
}

/// No other replica is left to compare it with, so the survivor must judge itself.
#[test]
fn a_wrong_replica_is_noticed_though_both_others_fail_before_any_comparison() {
    let mut cluster = Cluster::new(&[3; 3], 1, MIB);
    let members = replicas(&cluster);
    members.iter().for_each(|member| cluster.store(*member).add_stray_row(SHARD, STRAY));
    cluster.store(members[0]).flip_a_bit(SHARD, STRAY);
    members[1..].iter().for_each(|member| cluster.kill(*member));
    let panic = catch_unwind(AssertUnwindSafe(|| cluster.settle())).expect_err("the wrong row was copied");
    assert!(panic.downcast_ref::<&str>().is_some_and(|message| message.contains("changed in memory")));
    // All members share the test's process, so it does what the panic and the agent would.
    cluster.kill(members[0]);
    World::start(&mut cluster, members[0]);
    cluster.settle();
    members[1..].iter().for_each(|member| cluster.start(*member));
    cluster.run_for(seconds(30));
    for member in replicas(&cluster) {
        assert_eq!(cluster.store(member).get(SHARD, STRAY), Ok(Some(STRAY.into())));
    }
    assert!(compare(&mut cluster).is_empty());
}

fn is_proved(cluster: &mut Cluster, leaver: MemberId) -> bool {
    let prove = AdminRequest::Prove { fence: cluster.observe().fence, leavers: [leaver].into() };
    matches!(cluster.request_and(prove, |_| {}), AdminReply::Proved(_))
}

#[test]
fn no_right_replica_is_destroyed_after_a_wrong_one_was_copied_in_its_place() {
    let mut doubled = 0;
    for odd in 0..2 {
        let (mut cluster, members) = with_odd_replica(&[3; 3], odd);
        cluster.kill(members[2]);
        cluster.exclude(&[members[2]].into());
        cluster.settle();
        doubled += wrong_replicas(&mut cluster) - 1;
        for _ in 0..100 {
            assert!(!is_proved(&mut cluster, members[2]));
            cluster.step();
        }
        assert!(!cluster.observe().comparisons.mismatches.is_empty(), "nobody had to ask");
    }
    assert_eq!(doubled, 1);
}

#[test]
fn a_verdict_outlasts_the_alarm_for_a_leaver_that_keeps_its_rows() {
    let (mut cluster, members) = with_odd_replica(&[2; 3], 0);
    compare(&mut cluster);
    cluster.exclude(&[members[0]].into());
    cluster.settle();
    assert!(compare(&mut cluster).is_empty());
    let successor = replicas(&cluster).into_iter().find(|it| !members.contains(it)).unwrap();
    cluster.wipe(successor);
    cluster.run_until(Cluster::is_whole);
    assert_eq!(cluster.observe().comparisons.mismatches[&SHARD], [members[0]].into());
    cluster.start(successor);
    cluster.run_until(|cluster| !replicas(cluster).contains(&members[0]) && cluster.is_whole());
    assert_eq!((wrong_replicas(&mut cluster), compare(&mut cluster).len()), (0, 0));
    assert!(is_proved(&mut cluster, members[0]));
}

/// Gives the member a row that no other has.
fn make_odd(cluster: &mut Cluster, member: MemberId, shard: ShardId) -> &'static [u8] {
    let slots = cluster.map.sharding().slots(shard);
    let mut keys = (0..1000).map(|number| format!("{} {number}", member.0));
    let key = keys.find(|key| slots.contains(&ebb_protocol::slots::slot_of(key.as_bytes()))).unwrap();
    let key = key.leak().as_bytes();
    cluster.store(member).add_stray_row(shard, key);
    key
}

#[test]
fn a_choice_counts_in_no_shard_where_those_chosen_against_agree() {
    let mut cluster = Cluster::new(&[1; 3], 2, MIB);
    let (members, other) = ([1, 2, 3].map(MemberId), ShardId(1));
    let strays = [(0, SHARD), (1, SHARD), (2, other)]
        .map(|(place, shard)| (shard, make_odd(&mut cluster, members[place], shard)));
    assert_eq!(compare(&mut cluster).len(), 3);
    // The newcomers are away, so that the choice comes before any copy.
    let newcomers = cluster.grow(&[1; 2]);
    newcomers.iter().for_each(|member| cluster.kill(*member));
    overrule(&mut cluster, [members[0], members[1]].into());
    cluster.run_for(seconds(5));
    assert_ne!(cluster.epochs().last().unwrap().primary, members[2], "the odd replica leads");
    newcomers.iter().for_each(|member| cluster.start(*member));
    cluster.run_for(seconds(60));
    assert_eq!(compare(&mut cluster), [members[2]].into());
    let wrong = strays.map(|(shard, key)| {
        let replicas = cluster.epochs().nth(shard.0.into()).unwrap().replicas.clone();
        replicas.iter().filter(|it| cluster.store(it.member).get(shard, key).unwrap().is_some()).count()
    });
    assert_eq!(wrong, [0, 0, 1]);
}

#[test]
fn a_choice_ends_the_one_before_though_that_member_still_leaves() {
    let mut cluster = Cluster::new(&[2; 3], 1, MIB);
    let members = replicas(&cluster);
    let strays = [1, 2].map(|place| make_odd(&mut cluster, members[place], SHARD));
    let all = compare(&mut cluster);
    cluster.exclude(&all);
    for chosen in [&members[..1], &members[1..]] {
        cluster.change(Change::Overrule(chosen.iter().copied().collect()));
        cluster.run_for(seconds(30));
    }
    assert!(compare(&mut cluster).is_empty() && cluster.answers_a_read());
    let primary = replicas(&cluster)[0];
    assert!(strays.iter().all(|key| cluster.store(primary).get(SHARD, key) == Ok(None)));
}

/// Members 1 and 2 are to leave, and their successors are away.
fn with_two_leavers(cluster: &mut Cluster) -> [MemberId; 2] {
    let leavers = [1, 2].map(MemberId);
    cluster.grow(&[1; 2]).iter().for_each(|member| cluster.kill(*member));
    cluster.exclude(&leavers.into());
    leavers
}

fn disputed_shards(cluster: &mut Cluster) -> Vec<ShardId> {
    cluster.run_for(seconds(5));
    let disputes = cluster.observe().blocked.into_iter().filter(|it| it.kind == Hindrance::Disputed);
    disputes.flat_map(|it| it.shards).collect()
}

#[test]
fn a_choice_that_comes_late_counts_for_no_later_dispute() {
    for later in [SHARD, ShardId(1)] {
        let mut cluster = Cluster::new(&[1; 3], 2, MIB);
        let strays = [1, 2].map(|member| make_odd(&mut cluster, MemberId(member), SHARD));
        assert_eq!(compare(&mut cluster).len(), 3);
        let late = choices(&mut cluster, &[1, 2].map(MemberId).into());
        // The rows come to agree, and then those of the third member are wrong, and those of one other.
        for (member, key) in (1..=3).flat_map(|member| strays.map(|key| (MemberId(member), key))) {
            cluster.store(member).add_stray_row(SHARD, key);
        }
        assert!(compare(&mut cluster).is_empty());
        let key = make_odd(&mut cluster, MemberId(3), later);
        cluster
            .store(MemberId(2))
            .add_stray_row(later, format!("{{{}}}", str::from_utf8(key).unwrap()).leak().as_bytes());
        assert_eq!(compare(&mut cluster).len(), 3);

        let leavers = with_two_leavers(&mut cluster);
        cluster.change(Change::OverruleIn(late));
        assert_eq!(disputed_shards(&mut cluster), [later]);
        overrule(&mut cluster, leavers.into());
        assert_eq!(disputed_shards(&mut cluster), []);
    }
}

#[test]
fn a_choice_ends_once_those_chosen_against_are_found_to_be_right() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let strays = [1, 2].map(|member| make_odd(&mut cluster, MemberId(member), SHARD));
    assert_eq!(compare(&mut cluster).len(), 3);
    cluster.set_policy(ebb_protocol::admin::Policy { paused: true, ..Default::default() });
    let leavers = with_two_leavers(&mut cluster);
    overrule(&mut cluster, leavers.into());
    assert_eq!(disputed_shards(&mut cluster), []);
    for (member, key) in (1..=3).flat_map(|member| strays.map(|key| (MemberId(member), key))) {
        cluster.store(member).add_stray_row(SHARD, key);
    }
    assert!(compare(&mut cluster).is_empty());
    make_odd(&mut cluster, MemberId(3), SHARD);
    cluster.store(MemberId(2)).add_stray_row(SHARD, STRAY);
    assert_eq!(compare(&mut cluster).len(), 3);
    assert_eq!(disputed_shards(&mut cluster), [SHARD]);
}

#[test]
fn a_growth_moves_no_shard_whose_replicas_are_all_in_doubt() {
    let mut cluster = Cluster::new(&[1; 3], 8, MIB);
    for (member, shard) in (1..3).flat_map(|member| (0..8).map(move |shard| (member, shard))) {
        make_odd(&mut cluster, MemberId(member), ShardId(shard));
    }
    assert_eq!(compare(&mut cluster).len(), 3);
    cluster.grow(&[1; 3]);
    cluster.run_for(seconds(30));
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn a_primary_that_is_found_to_differ_gives_up_the_lead() {
    let (mut cluster, members) = with_odd_replica(&[2; 3], 0);
    assert_eq!(compare(&mut cluster), [members[0]].into());
    assert_ne!(cluster.epochs().next().unwrap().primary, members[0]);
    assert!(cluster.answers_a_read());
}

#[test]
fn an_odd_replica_neither_serves_nor_is_copied_while_the_sound_ones_are_away() {
    let (mut cluster, members) = with_odd_replica(&[3; 3], 0);
    compare(&mut cluster);
    members[1..].iter().for_each(|member| cluster.kill(*member));
    cluster.run_for(seconds(120));
    assert!(!cluster.answers_a_read());
    assert_eq!(cluster.totals.copied_bytes, 0);
    cluster.assert_blocked_by("known to differ");
    cluster.start(members[1]);
    cluster.run_until(Cluster::is_whole);
    cluster.run_for(seconds(10));
    assert!(wrong_replicas(&mut cluster) <= 1 && cluster.answers_a_read());
}

#[test]
fn no_hole_is_mended_from_an_odd_replica() {
    let (mut cluster, members) = with_odd_replica(&[1; 3], 2);
    compare(&mut cluster);
    let rank = rank_of(STRAY);
    for (member, hole) in members.iter().zip([rank, rank, rank + 5]) {
        cluster.store(*member).damage_ranks(SHARD, hole..hole + 1);
        cluster.store(*member).scrub();
    }
    cluster.run_for(seconds(60));
    assert!(members[..2].iter().all(|it| cluster.store(*it).get(SHARD, STRAY).is_err()));
}
