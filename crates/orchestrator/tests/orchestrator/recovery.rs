//! What the plan of `ebb recover` promises after a lost quorum.

use std::time::Duration;

use ebb_net::admin::{LastMap, Survivor};
use ebb_protocol::admin::{MemberSpec, Standing};
use ebb_protocol::lease::LEASE_ENDS_WITHIN;
use ebb_protocol::log::{LogShape, Position};
use ebb_protocol::map::{Activation, ActiveEpoch, Epoch, Replica, ShardRecord};
use ebb_protocol::recovery::{Held, Impasse, Impasses, Survey};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{BootId, DiskId, ShardId};
use ebb_recovery::{Answer, Answers, GivenUp, Plan};

use super::*;

const FORMER: Position = Position { epoch: 1, index: 10 };
const LATEST: Position = Position { epoch: 2, index: 20 };

/// One shard, which has moved from members 1 to 3 to members 4 to 6. Of the voters 8 to 10, the first two have logs.
fn after_a_move() -> (Snapshot, Answers) {
    let mut snapshot = Story::with_cluster().objects().snapshot("db").unwrap();
    (snapshot.cluster.layout.shards, snapshot.cluster.state.initialised) = (1, true);
    snapshot.cluster.state.coordinators = [8, 9, 10].map(MemberId).into();
    let answer = |id: u32| {
        let last = if id <= 3 { FORMER } else { LATEST };
        let held = Held {
            log: LogShape::starting_after(last),
            committed: last.index,
            full: true,
            ..Held::default()
        };
        let copies = (id <= 6).then_some((ShardId(0), held)).into_iter().collect();
        let (member, voters) = (MemberId(id), [8, 9, 10].map(MemberId).into());
        let log = Survivor {
            lineage: 0,
            term: 1,
            index: 1,
            member,
            voters,
            suspects_old_disk: true,
            abstention: None,
            has_lost_writes: false,
        };
        let survey = Survey { disk: DiskId(id.into()), copies, ..Survey::default() };
        (member, Answer { survey, log: [8, 9].contains(&id).then_some(log), map: None })
    };
    let mut answers = Answers::from_iter((1..=10).map(answer));
    let replica =
        |id: u32| Replica { member: MemberId(id), boot: BootId(1), disk: DiskId(id.into()), full: true };
    let epoch = Epoch { number: 2, primary: MemberId(4), replicas: [4, 5, 6].map(replica).into() };
    let activation = Activation { start: Position { epoch: 2, index: 11 }, inherited: None };
    let record = ShardRecord { active: Some(ActiveEpoch { epoch, activation }), ..ShardRecord::default() };
    answer_of(&mut answers, 9).map = Some(LastMap { members: Vec::new(), records: vec![record] });
    (snapshot, answers)
}

fn answer_of(answers: &mut Answers, id: u32) -> &mut Answer {
    answers.get_mut(&MemberId(id)).unwrap()
}

/// It gets another disk, with some other shard on it.
fn wipe(answers: &mut Answers, id: u32) {
    let copies = [(ShardId(7), Held::default())].into();
    answer_of(answers, id).survey = Survey { disk: DiskId(99), copies, ..Survey::default() };
}

#[test]
fn nothing_is_lost_only_while_a_replica_of_the_latest_epoch_has_its_disk() {
    let (snapshot, mut answers) = after_a_move();
    let promises = [4, 5, 6].map(|id| {
        wipe(&mut answers, id);
        Plan::new(&snapshot, &answers, None).loses_nothing()
    });
    assert_eq!(promises, [true, true, false]);
}

#[test]
fn too_few_logs_do_not_show_which_epoch_is_the_latest() {
    let (snapshot, mut answers) = after_a_move();
    answer_of(&mut answers, 8).log = None;
    assert!(!Plan::new(&snapshot, &answers, None).loses_nothing());
}

#[test]
fn a_member_that_only_the_map_names_is_awaited_before_the_quorum_is_restarted() {
    let (snapshot, mut answers) = after_a_move();
    let spec = MemberSpec { id: MemberId(11), zone: "a".into(), host: "a-2".into(), capacity_bytes: 1 };
    answer_of(&mut answers, 9).map.as_mut().unwrap().members.push((spec, Standing::Active));
    let plan = Plan::new(&snapshot, &answers, None);
    assert_fails(plan.check(&GivenUp::default()), ErrorKind::Refused, "--give-up db-11");
}

fn giving_up(members: &[u32], are_switched_off: bool) -> GivenUp {
    GivenUp { members: members.iter().copied().map(MemberId).collect(), unknown: true, are_switched_off }
}

#[test]
fn unknown_members_must_be_given_up_unless_most_voters_show_whole_logs() {
    let harms: [fn(&mut Answers); 4] = [
        |answers| answer_of(answers, 8).log = None,
        |answers| answer_of(answers, 8).log.as_mut().unwrap().has_lost_writes = true,
        |answers| answer_of(answers, 9).log.as_mut().unwrap().lineage = 1,
        |answers| answers.values_mut().for_each(|it| (it.survey, it.log, it.map) = Default::default()),
    ];
    for harm in harms {
        let (snapshot, mut answers) = after_a_move();
        Plan::new(&snapshot, &answers, None).check(&GivenUp::default()).unwrap();
        harm(&mut answers);
        let plan = Plan::new(&snapshot, &answers, None);
        assert!(!plan.loses_nothing());
        assert_fails(plan.check(&GivenUp::default()), ErrorKind::Refused, "`--give-up unknown`");
        assert_fails(plan.check(&giving_up(&[], false)), ErrorKind::Refused, "unknown --switched-off`");
        plan.check(&giving_up(&[], true)).unwrap();
    }
}

#[test]
fn unknown_members_need_not_be_off_if_the_store_has_every_member_that_a_leader_named() {
    let (snapshot, mut answers) = after_a_move();
    answer_of(&mut answers, 8).log = None;
    let is_refused = |id| {
        Plan::new(&snapshot, &answers, None)
            .having_heard(Some([MemberId(id)].into()))
            .check(&giving_up(&[], false))
            .is_err()
    };
    assert_eq!([1, 11].map(is_refused), [false, true]);
}

#[test]
fn members_that_may_still_serve_are_left_out_only_once_they_are_said_to_be_off() {
    let (mut snapshot, mut answers) = after_a_move();
    snapshot.pods.values_mut().for_each(|pod| pod.status.pid = Some(1));
    let away = [1, 2, 3, 4, 5, 6];
    answers.retain(|member, _| !away.contains(&member.0));
    let plan = Plan::new(&snapshot, &answers, None);
    assert_fails(plan.check(&giving_up(&away, false)), ErrorKind::Refused, "db-6 --switched-off`");
    assert_fails(plan.check(&giving_up(&away, true)), ErrorKind::Refused, "as running");
    snapshot.hosts.values_mut().for_each(|host| host.ready = false);
    Plan::new(&snapshot, &answers, None).check(&giving_up(&away, true)).unwrap();
}

#[test]
fn a_member_that_its_agent_reports_running_is_not_declared_switched_off() {
    let (mut snapshot, _) = after_a_move();
    snapshot.pods.iter_mut().for_each(|(member, pod)| pod.status.pid = (member.0 != 2).then_some(1));
    let given_up = giving_up(&[1, 2], true);
    assert_eq!(given_up.switched_off(&snapshot), [MemberId(2)].into());
    let remarks = given_up.remarks_on_switched_off(&snapshot);
    assert!(
        remarks[0] == "declared switched off: db-2" && remarks[1].ends_with("running: db-1"),
        "{remarks:?}"
    );
}

#[test]
fn a_lease_is_waited_out_from_when_most_of_those_whom_all_weigh_had_the_revocation() {
    let (mut snapshot, mut answers) = after_a_move();
    answers.retain(|member, _| member.0 > 3);
    let given_up = giving_up(&[1, 2, 3], false);
    // The three may have been cut off before the cluster grew.
    snapshot.cluster.state.weighed = (1..=5).map(MemberId).collect();
    assert_fails(Plan::new(&snapshot, &answers, None).check(&given_up), ErrorKind::Refused, "--switched-off");

    snapshot.cluster.state.weighed = (1..=10).map(MemberId).collect();
    let plan = Plan::new(&snapshot, &answers, None);
    plan.check(&given_up).unwrap();
    let left = |first: u32| {
        let kept = (first..=10).map(|id| (MemberId(id), Duration::from_secs(id.into()))).collect();
        plan.lease_left(&given_up, &kept).map(|left| LEASE_ENDS_WITHIN - left)
    };
    assert_eq!([4, 6].map(left), [Some(Duration::from_secs(5)), None]);
}

#[test]
fn an_epoch_needs_no_fence_once_one_of_its_processes_has_restarted() {
    let (snapshot, mut answers, mut impasses) = damaged_everywhere();
    impasses.shards[0].is_only_damaged = false;
    let away = [1, 2, 3, 4, 5, 7];
    answers.retain(|member, _| !away.contains(&member.0));
    for (boot, is_allowed) in [(1, false), (2, true)] {
        answer_of(&mut answers, 6).survey.boot = BootId(boot);
        let plan = Plan::new(&snapshot, &answers, Some(impasses.clone()));
        assert_eq!(plan.check(&giving_up(&away, false)).is_ok(), is_allowed);
    }
}

#[test]
fn a_copy_that_is_lost_or_damaged_after_the_dry_run_is_not_covered_by_it() {
    let (snapshot, mut answers) = after_a_move();
    let shown = Plan::new(&snapshot, &answers, None).shown();
    let is_covered = |answers: &Answers| Plan::new(&snapshot, answers, None).check_shown(&shown).is_ok();
    wipe(&mut answers, 4);
    wipe(&mut answers, 5);
    assert!(is_covered(&answers));
    answer_of(&mut answers, 6).survey.copies.get_mut(&ShardId(0)).unwrap().has_holes = true;
    assert!(!is_covered(&answers));
    wipe(&mut answers, 6);
    assert!(!is_covered(&answers));
}

#[test]
fn a_promise_of_status_outlasts_a_restart_and_binds_until_a_dry_run_shows_worse() {
    let ((snapshot, mut answers), mut story) = (after_a_move(), Story::with_cluster());
    let mut show = |answers: &Answers, is_partial| {
        let shown = ebb_api::Shown { is_partial, ..Plan::new(&snapshot, answers, None).shown() };
        story.send(Request::NoteShown { cluster: "db".into(), shown: Some(shown) }).unwrap();
        story.restart();
        Plan::new(&snapshot, answers, None).check_shown(&story.objects().shown["db"])
    };
    show(&answers, true).unwrap();
    (1..=6).for_each(|id| wipe(&mut answers, id));
    assert_fails(show(&answers, true), ErrorKind::Refused, "than `ebb status` showed");
    show(&answers, false).unwrap();
}

#[test]
fn older_values_stand_in_for_lost_ones_only_as_the_dry_run_said() {
    let (snapshot, mut answers, impasses) = damaged_everywhere();
    let all = answers.clone();
    (1..=3).for_each(|id| wipe(&mut answers, id));
    let [with, without] = [&all, &answers].map(|it| Plan::new(&snapshot, it, Some(impasses.clone())));
    assert!(with.rows()[0].detail.contains("older files on db-1, db-2"), "{:?}", with.rows());
    assert!(!without.rows()[0].detail.contains("older"));
    assert!(with.check_shown(&without.shown()).is_err() && without.check_shown(&with.shown()).is_err());
}

/// The shard serves, but its three replicas have the same hole.
fn damaged_everywhere() -> (Snapshot, Answers, Impasses) {
    let (snapshot, mut answers) = after_a_move();
    for id in [4, 5, 6] {
        let copy = copy_on(&mut answers, id);
        (copy.has_holes, copy.holes) = (true, std::iter::once(0..100).collect());
    }
    let record = answer_of(&mut answers, 9).map.take().unwrap().records.remove(0);
    let once_held = Some((1..=6).map(MemberId).collect());
    let shards =
        vec![Impasse { record, reason: String::new(), is_only_damaged: true, has_rival: false, once_held }];
    let members = ebb_recovery::inventory(&snapshot).members;
    let members = members.into_iter().map(|spec| (spec, Standing::Active)).collect();
    (snapshot, answers, Impasses { sharding: Sharding::even(1), members, shards, ..Impasses::default() })
}

fn copy_on(answers: &mut Answers, id: u32) -> &mut Held {
    answer_of(answers, id).survey.copies.get_mut(&ShardId(0)).unwrap()
}

#[test]
fn no_key_is_given_up_while_an_earlier_holder_is_silent() {
    let (snapshot, mut answers, impasses) = damaged_everywhere();
    answers.retain(|member, _| ![1, 7].contains(&member.0));
    let plan = Plan::new(&snapshot, &answers, Some(impasses));
    assert_eq!(plan.away(&GivenUp::default()), [MemberId(1)].into());
}

#[test]
fn a_silent_holder_is_awaited_though_the_record_has_forgotten_it() {
    let (snapshot, mut answers, mut impasses) = damaged_everywhere();
    for id in [4, 5, 6] {
        let copy = copy_on(&mut answers, id);
        (copy.has_holes, copy.holes) = Default::default();
    }
    impasses.shards[0].is_only_damaged = false;
    answers.retain(|member, _| ![1, 7].contains(&member.0));
    let plan = Plan::new(&snapshot, &answers, Some(impasses));
    assert_eq!(plan.away(&GivenUp::default()), [MemberId(1)].into());
}

#[test]
fn no_key_is_given_up_that_an_old_copy_can_read_once_another_log_has_carried_it_on() {
    let (snapshot, mut answers, impasses) = damaged_everywhere();
    let gives_up =
        |answers: &Answers| !Plan::new(&snapshot, answers, Some(impasses.clone())).shards[0].lost.is_empty();
    // With holes of their own, the old copies make no better source.
    for id in [1, 3] {
        let copy = copy_on(&mut answers, id);
        (copy.has_holes, copy.holes) = (true, std::iter::once(200..300).collect());
    }
    assert!(gives_up(&answers));
    *copy_on(&mut answers, 2) =
        Held { log: LogShape { base: FORMER, ends: vec![LATEST] }, ..Held::default() };
    assert!(!gives_up(&answers));
}

/// The store and the coordinators' disks may be from before a move to that host.
#[test]
fn a_host_that_has_yet_to_rejoin_is_awaited_though_most_coordinators_show_their_logs() {
    let (mut snapshot, answers) = after_a_move();
    snapshot.hosts.insert("a-2".into(), Host { ready: false, unheard: true, ..Host::new("a-2", "a") });
    let plan = Plan::new(&snapshot, &answers, None).having_heard(None);
    assert!(!plan.loses_nothing());
    for words in ["(a-2) have yet to rejoin", "`--give-up unknown`", "`ebb forget HOST`"] {
        assert_fails(plan.check(&GivenUp::default()), ErrorKind::Refused, words);
    }
    assert_fails(plan.check(&giving_up(&[], false)), ErrorKind::Refused, "unknown --switched-off`");
    plan.check(&giving_up(&[], true)).unwrap();

    let named = Some(answers.keys().copied().collect());
    Plan::new(&snapshot, &answers, None).having_heard(named).check(&GivenUp::default()).unwrap();
    snapshot.hosts.get_mut("a-2").unwrap().forgotten = true;
    Plan::new(&snapshot, &answers, None).having_heard(None).check(&GivenUp::default()).unwrap();
}

/// A plain power cut leaves this. So do snapshots from before a move to hosts that none of these disks has heard of. See
/// journal/bugs/old-store-beside-old-coordinators.md.
#[test]
fn with_every_known_host_back_a_recovery_needs_nobody_given_up_and_promises_nothing_of_old_disks() {
    let (snapshot, answers) = after_a_move();
    let plan = Plan::new(&snapshot, &answers, None).having_heard(None);
    plan.check(&GivenUp::default()).unwrap();
    let rows = plan.rows();
    assert_eq!(rows.len(), 1);
    let warnings = ["unless a disk is an old copy", "may have later writes"];
    assert!(warnings.iter().any(|words| rows[0].detail.contains(words)), "{}", rows[0].detail);
}
