//! What the coordinators refuse, and the proof that lets a member go.

use std::collections::BTreeSet;

use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, MemberSpec, Refusal, Standing};
use ebb_protocol::store::Store;

use crate::support::{Cluster, MIB, Timing, millis, seconds};

fn drained() -> (Cluster, BTreeSet<MemberId>) {
    let mut cluster = Cluster::new(&[2; 4], 32, MIB);
    let leavers = cluster.pick(&[1, 1]);
    cluster.exclude(&leavers);
    cluster.settle();
    (cluster, leavers)
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, change: Change, words: &str) {
    let reply = cluster.try_change(change);
    assert!(
        matches!(&reply, AdminReply::Refused(refusal) if refusal.to_string().contains(words)),
        "{reply:?}"
    );
}

#[test]
fn a_drained_member_is_proved_retired_and_forgotten_for_good() {
    let (mut cluster, leavers) = drained();
    let leaver = *leavers.first().unwrap();
    assert_refused(&mut cluster, Change::Forget(leavers.clone()), "is not retired");
    let AdminReply::Proved(proof) = cluster.try_change(Change::ProveAndRetire(leavers.clone())) else {
        panic!()
    };
    assert!(proof.replicas.is_disjoint(&leavers) && proof.leavers.iter().all(|(_, shards)| *shards >= 12));

    cluster.exclude(&[].into());
    assert_eq!(cluster.map.standing(leaver), Some(Standing::Retired));
    cluster.change(Change::Forget(leavers.clone()));
    let spec = cluster.members[&leaver].spec.clone();
    assert_refused(&mut cluster, Change::Admit(vec![spec]), "belonged to a removed member");
    assert_eq!(cluster.observe().members.len(), 6);

    let AdminReply::Proved(again) = cluster.try_change(Change::ProveAndRetire(leavers)) else { panic!() };
    assert!(again.nonce != proof.nonce && again.leavers.iter().all(|(_, shards)| *shards == 32));
}

#[test]
fn an_id_that_was_passed_over_is_proved_like_a_forgotten_one_and_never_admitted() {
    let mut cluster = Cluster::new(&[1; 3], 16, MIB);
    let spec = cluster.members[&MemberId(1)].spec.clone();
    let admit = |id| Change::Admit(vec![MemberSpec { id: MemberId(id), ..spec.clone() }]);
    cluster.change(admit(5));
    let reply = cluster.try_change(Change::ProveAndRetire([MemberId(4)].into()));
    assert!(matches!(reply, AdminReply::Proved(proof) if proof.leavers == [(MemberId(4), 16)]));
    assert_refused(&mut cluster, admit(4), "belonged to a removed member");
}

#[test]
fn a_proved_leaver_stands_in_for_nobody_until_it_is_called_back() {
    let mut cluster = Cluster::new(&[2, 1, 1], 16, MIB);
    let leavers = cluster.pick(&[1]);
    cluster.exclude(&leavers);
    cluster.settle();
    let fence = cluster.observe().fence;
    assert!(matches!(
        cluster.request(AdminRequest::Prove { fence, leavers: leavers.clone() }),
        AdminReply::Proved(_)
    ));
    cluster.change_leader();
    let other = cluster.in_zone('a').into_iter().find(|member| !leavers.contains(member)).unwrap();
    cluster.kill(other);
    cluster.run_for(seconds(30));
    assert!(cluster.map.records().all(|record| leavers.iter().all(|leaver| !record.names(*leaver))));
    cluster.assert_blocked_by("writes need 3 live zones");

    cluster.exclude(&[].into());
    cluster.run_until(Cluster::is_writable);
}

#[test]
fn a_proof_waits_for_slow_disks_and_only_then_earns_its_ticket_more_time() {
    let (mut cluster, leavers) = drained();
    let mut grace_with = |sync| {
        let disks = cluster.members.keys().map(|member| (*member, sync)).collect();
        cluster.timing = Some(Timing { disks, syncs_take_time: true, ..Timing::default() });
        cluster.run_for(seconds(5));
        match cluster.try_change(Change::ProveAndRetire(leavers.clone())) {
            AdminReply::Proved(proof) => proof.grace,
            refused => panic!("{refused:?}"),
        }
    };
    assert!(grace_with(millis(200)).is_zero());
    assert!((seconds(6)..seconds(12)).contains(&grace_with(millis(2200))));
}

#[test]
fn a_roll_call_counts_the_replicas_that_are_still_sound() {
    let mut cluster = Cluster::new(&[1; 3], 2, MIB);
    let by_copies = |cluster: &mut Cluster| match cluster.request(AdminRequest::RollCall) {
        AdminReply::Observation(seen) => seen.shards.by_copies,
        refused => panic!("{refused:?}"),
    };
    assert_eq!(by_copies(&mut cluster), [0, 0, 0, 2]);
    let member = cluster.ids()[0];
    cluster.store(member).damage_ranks(ebb_protocol::ShardId(0), 0..100);
    cluster.store(member).scrub();
    assert_eq!(by_copies(&mut cluster), [0, 0, 1, 1]);
}

#[test]
fn a_patient_ping_waits_for_a_late_witness_only_in_a_cluster_that_is_slow() {
    for (sync, request, is_up) in [
        (millis(800), AdminRequest::PatientPing, true),
        (millis(800), AdminRequest::RollCall, true),
        (millis(1), AdminRequest::RollCall, false),
        (millis(800), AdminRequest::Ping, false),
        (millis(1), AdminRequest::PatientPing, false),
    ] {
        let mut cluster = Cluster::new(&[2; 4], 32, MIB);
        let disks = cluster.members.keys().map(|member| (*member, sync)).collect();
        cluster.timing = Some(Timing { disks, ..Timing::default() });
        cluster.run_for(seconds(5));
        let late = cluster.in_zone('d')[1];
        cluster.pause(late, seconds(2));
        let AdminReply::Observation(seen) = cluster.request(request) else { panic!() };
        assert_eq!(seen.members.iter().all(|member| member.up), is_up, "with syncs of {sync:?}");
    }
}

#[test]
fn a_patient_ping_counts_no_witness_that_has_frozen_while_it_waited_for_another() {
    [AdminRequest::PatientPing, AdminRequest::RollCall].into_iter().for_each(freeze_a_witness_during);
}

fn freeze_a_witness_during(request: AdminRequest) {
    let mut cluster = Cluster::new(&[2; 4], 32, MIB);
    let disks = cluster.members.keys().map(|member| (*member, millis(1500))).collect();
    cluster.timing = Some(Timing { disks, ..Timing::default() });
    cluster.run_for(seconds(10));
    let (late, frozen) = (cluster.in_zone('d')[1], cluster.in_zone('c')[1]);
    cluster.pause(late, seconds(3));
    let reply = cluster.request_and(request, |cluster| {
        cluster.run_for(millis(300));
        cluster.pause(frozen, seconds(60));
    });
    let AdminReply::Observation(seen) = reply else { panic!() };
    let down = seen.members.iter().filter(|member| !member.up).map(|member| member.spec.id);
    assert_eq!(Vec::from_iter(down), [frozen]);
}

#[test]
fn a_zone_that_froze_unnoticed_fails_the_proof() {
    let (mut cluster, leavers) = drained();
    cluster.in_zone('c').into_iter().for_each(|member| cluster.disturb(member, |it| it.frozen = true));
    assert_refused(&mut cluster, Change::ProveAndRetire(leavers.clone()), "no answer to the proof");
    assert_refused(&mut cluster, Change::ProveAndRetire(leavers.clone()), "fewer than 3 full, live replicas");
    assert!(leavers.iter().all(|leaver| cluster.map.standing(*leaver) == Some(Standing::Excluded)));

    cluster.members.values_mut().for_each(|member| member.frozen = false);
    cluster.settle();
    assert!(matches!(cluster.try_change(Change::ProveAndRetire(leavers)), AdminReply::Proved(_)));
}

#[test]
fn a_leaver_that_cannot_be_proved_holds_up_no_other() {
    let mut cluster = Cluster::new(&[8; 3], 64, MIB);
    let leavers = cluster.pick(&[2]);
    let (stuck, free) = (*leavers.first().unwrap(), *leavers.last().unwrap());
    cluster.exclude(&leavers);
    cluster.settle();
    // Leavers keep their files, which shows what they held.
    let shares_with = |member: &MemberId, leaver: MemberId| {
        let shards = cluster.process(*member).core.store().shards();
        shards.into_iter().any(|shard| cluster.members[&leaver].holds(shard))
    };
    let victim = cluster.in_zone('b').into_iter().find(|it| shares_with(it, stuck) && !shares_with(it, free));
    let victim = victim.unwrap();
    cluster.disturb(victim, |it| it.frozen = true);

    // Its silence is first met by the proof itself, and is known beforehand in the second round.
    let still_serving = cluster.in_zone('c')[0];
    for _ in 0..2 {
        let reply = cluster.try_change(Change::ProveAndRetire([stuck, free, still_serving].into()));
        let AdminReply::Proved(proof) = reply else { panic!("{reply:?}") };
        assert_eq!(Vec::from_iter(proof.leavers.iter().map(|(leaver, _)| *leaver)), [free]);
        assert!(!proof.replicas.contains(&victim));
    }
    let standings = [stuck, free].map(|leaver| cluster.map.standing(leaver).unwrap());
    assert_eq!(standings, [Standing::Excluded, Standing::Retired]);
}

#[test]
fn a_sole_voter_retires_a_silent_leaver_only_once_it_has_stayed_down() {
    let (mut cluster, leavers) = drained();
    let (stayer, silent) = (cluster.in_zone('d')[0], *leavers.first().unwrap());
    cluster.map.set_quorum([stayer].into(), [].into());
    cluster.kill(silent);
    cluster.run_for(seconds(1));
    assert_refused(&mut cluster, Change::ProveAndRetire([silent].into()), "only one coordinator");
    cluster.run_for(seconds(10));
    let reply = cluster.try_change(Change::ProveAndRetire([silent].into()));
    assert!(matches!(reply, AdminReply::Proved(_)), "{reply:?}");
}

#[test]
fn only_an_excluded_member_with_no_shard_and_no_vote_can_retire() {
    let (mut cluster, leavers) = drained();
    let stayer = cluster.in_zone('d')[0];
    assert_refused(&mut cluster, Change::ProveAndRetire([stayer].into()), "is not excluded");
    assert_refused(&mut cluster, Change::ProveAndRetire([MemberId(99)].into()), "is unknown");
    cluster.map.set_quorum([stayer].into(), leavers.clone());
    assert_refused(&mut cluster, Change::ProveAndRetire(leavers.clone()), "is still a coordinator");
    cluster.map.set_quorum([stayer].into(), [].into());
    assert_refused(&mut cluster, Change::ProveAndRetire(leavers), "only one coordinator");

    cluster.map.set_quorum([].into(), [].into());
    cluster.bandwidth = MIB;
    cluster.exclude(&[stayer].into());
    assert_refused(&mut cluster, Change::ProveAndRetire([stayer].into()), "still holds shard");
}

#[test]
fn a_leaver_stands_in_when_no_other_member_can_supply_a_third_zone() {
    let mut cluster = Cluster::new(&[1; 4], 16, MIB);
    let leavers = cluster.pick(&[0, 0, 0, 1]);
    cluster.exclude(&leavers);
    cluster.settle();
    cluster.wipe(MemberId(4));
    cluster.start(MemberId(4));
    cluster.run_for(millis(100));
    cluster.kill(MemberId(1));
    assert!(cluster.run_until(Cluster::is_writable) < seconds(1));
    assert_refused(&mut cluster, Change::ProveAndRetire(leavers), "still holds shard");
}

#[test]
fn impossible_stale_and_fenced_changes_change_nothing() {
    let mut cluster = Cluster::new(&[2; 4], 16, MIB);
    let exclude = |if_version, members| Change::Exclude { if_version, members };
    let (two_zones, one) = (cluster.pick(&[2, 2]), cluster.pick(&[1]));
    assert_refused(&mut cluster, exclude(0, two_zones), "members would be left in: c, d");
    assert_refused(&mut cluster, exclude(5, one.clone()), "changed meanwhile");
    let voters = cluster.pick(&[2, 1, 1, 1]);
    assert_refused(&mut cluster, Change::SetVoters { voters, zones: 5 }, "these are in: a, b, c, d");

    cluster.request(AdminRequest::Change { fence: 2, change: Change::Admit(Vec::new()) });
    assert_eq!(cluster.try_change(exclude(0, one)), AdminReply::Refused(Refusal::Fenced { fence: 2 }));
    let observation = cluster.observe();
    assert_eq!((observation.exclusion_version, observation.quorum.target), (0, None));
}
