use ebb_protocol::admin::{MemberSpec, MemberView, Observation, Proof, Standing};

use super::*;

pub const LEAVER: MemberId = MemberId(10);
const UP_TO_VERIFIED: [Stage; 4] = [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified];

/// The proof that verifies has nonce 1.
pub fn proof(nonce: u64) -> Proof {
    Proof {
        nonce,
        map_version: 1,
        leavers: vec![(LEAVER, 4)],
        replicas: [2, 3, 4].map(MemberId).into(),
        ..Proof::default()
    }
}

fn record(stage: Stage) -> Write {
    let proof = (stage == Stage::Verified).then(|| ProofSummary::of(&proof(1), LEAVER));
    Write::Record { member: LEAVER, stage, operation: 2, by: "ana".into(), reason: String::new(), proof }
}

impl Story {
    pub fn with_verified_leaver() -> Story {
        let mut story = Story::with_cluster();
        story.write(UP_TO_VERIFIED.map(record)).unwrap();
        story.observed.insert("db".into(), Observation::default());
        story
    }

    /// Marks member 9 and cancels that, for this many records.
    pub fn fill_ledger(&mut self, records: usize) {
        let write = |stage| {
            let (by, reason) = ("ana".into(), String::new());
            Write::Record { member: MemberId(9), stage, operation: 3, by, reason, proof: None }
        };
        self.write([Stage::Marked, Stage::Cancelled].into_iter().cycle().take(records).map(write)).unwrap();
        self.pass(1, &[]);
    }

    pub fn stored_records(&self) -> usize {
        self.disk.keys().filter(|key| key.starts_with("ledger/")).count()
    }

    pub fn ticket(&mut self, member: MemberId) -> Ticket {
        match self.send(Request::TakeTicket {
            lease: self.lease,
            cluster: "db".into(),
            members: [member].into(),
        }) {
            Ok(Reply::Ticket(ticket)) => ticket,
            other => panic!("{other:?}"),
        }
    }

    pub fn destroy(&mut self, ticket: Ticket, proof: Proof) -> Result<Reply> {
        self.send(Request::Destroy { cluster: "db".into(), members: [LEAVER].into(), ticket, proof })
    }
}

#[track_caller]
fn assert_kept_after(meanwhile: impl FnOnce(&mut Story), kind: ErrorKind, words: &str) {
    let mut story = Story::with_verified_leaver();
    let ticket = story.ticket(LEAVER);
    meanwhile(&mut story);
    assert_fails(story.destroy(ticket, proof(2)), kind, words);
}

#[test]
fn a_fresh_proof_destroys_the_volume_and_records_it_in_one_step() {
    let mut story = Story::with_verified_leaver();
    let ticket = story.ticket(LEAVER);
    story.report_pid(5, None); // Not a replica in the proof.
    story.pass(1, &[]);
    story.destroy(ticket, proof(2)).unwrap();
    story.restart();
    let (objects, last) = (story.objects(), story.objects().ledger(story.cluster().id).last().unwrap());
    assert_eq!((last.stage, last.proof.as_ref().unwrap().ticket_age_ms), (Stage::Destroyed, Some(1000)));
    assert_eq!(serde_json::json!(last)["at"], "2030-01-01T00:00:01.000Z");
    assert!(!objects.volumes.contains_key("db-10") && !objects.pods.contains_key("db-10"));
    assert_eq!(objects.tombstones.len(), 1);
}

#[test]
fn a_ticket_lasts_longer_by_just_the_grace_that_a_slow_proof_earned() {
    for (grace, is_destroyed) in [(0, false), (2, false), (3, true)] {
        let mut story = Story::with_verified_leaver();
        let ticket = story.ticket(LEAVER);
        story.pass(5, &[]);
        let proof = Proof { grace: std::time::Duration::from_secs(grace), ..proof(2) };
        assert_eq!(story.destroy(ticket, proof).is_ok(), is_destroyed);
    }
}

#[test]
fn records_are_archived_only_up_to_an_open_removal_and_the_rest_keep_their_places() {
    let mut story = Story::with_verified_leaver();
    story.fill_ledger(1020);
    assert_eq!(story.stored_records(), 1024);

    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    story.pass(1, &[]);
    assert_eq!(story.stored_records(), 1);
    let before = story.objects().ledgers.clone();
    story.restart();
    assert_eq!(story.objects().ledgers, before);
    assert_eq!(before[&story.cluster().id].next_index(), 1025);

    story.rejoin();
    story.command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) }).unwrap();
    story.pass(1, &[]);
    assert!(story.stored_records() == 0 && story.objects().ledgers.is_empty());
}

#[test]
fn an_operator_paused_between_proof_and_delete_is_refused() {
    assert_kept_after(|story| story.pass(3, &[]), ErrorKind::Refused, "3.0s old");
}

#[test]
fn a_proof_by_the_coordinators_from_before_a_recovery_is_refused() {
    let recover = |story: &mut Story| {
        story.command(Command::RaiseLineage { cluster: "db".into(), lineage: 1 << 32 }).unwrap();
    };
    assert_kept_after(recover, ErrorKind::Refused, "before a recovery");
}

#[test]
fn nothing_is_destroyed_while_the_coordinators_are_silent() {
    assert_kept_after(|story| story.observed.clear(), ErrorKind::Refused, "do not answer");
}

#[test]
fn a_replica_that_fails_after_the_ticket_voids_it() {
    assert_kept_after(|story| story.report_pid(3, None), ErrorKind::Refused, "db-3 has failed");
    let delete = Command::DeletePods { pods: PodSelection::Named(vec!["db-4".into()]), new_addresses: false };
    assert_kept_after(|story| drop(story.command(delete)), ErrorKind::Refused, "db-4 has failed");
}

#[test]
fn a_replica_that_the_coordinators_have_seen_down_voids_the_ticket() {
    for (up, steady_millis) in [(false, 5_000), (true, 400)] {
        let spec = MemberSpec { id: MemberId(3), zone: "c".into(), host: "c-1".into(), capacity_bytes: 1 };
        let view = MemberView {
            spec,
            standing: Standing::Active,
            address: None,
            up,
            steady_millis,
            config: None,
            bytes: 0,
            largest_shard: 0,
            disk: None,
            replicas: 1,
            primaries: 0,
            drained: false,
        };
        let meanwhile = |story: &mut Story| {
            story.pass(1, &[]);
            story.observed.insert("db".into(), Observation { members: vec![view], ..Default::default() });
        };
        assert_kept_after(meanwhile, ErrorKind::Refused, "db-3 has failed");
    }
}

#[test]
fn a_replica_whose_host_falls_silent_voids_the_ticket() {
    let mut story = Story::with_verified_leaver();
    story.pass(5, &["b-1"]);
    let ticket = story.ticket(LEAVER);
    story.pass(1, &["b-1"]);
    assert_fails(story.destroy(ticket, proof(2)), ErrorKind::Refused, "db-2 has failed");
}

#[test]
fn a_ticket_outlives_neither_its_lease_nor_the_orchestrator_nor_a_pause() {
    assert_kept_after(Story::take_lease, ErrorKind::Fenced, "lease");
    assert_kept_after(Story::restart, ErrorKind::Refused, "restart");
    let pause = Command::Pause { cluster: "db".into(), paused: true };
    assert_kept_after(|story| drop(story.command(pause)), ErrorKind::Refused, "paused");
}

#[test]
fn the_ticket_must_name_the_volume() {
    let mut story = Story::with_verified_leaver();
    let other = story.ticket(MemberId(9));
    assert_fails(story.destroy(other.clone(), proof(2)), ErrorKind::Refused, "does not name it");
    let edited = Ticket { volumes: [story.objects().volumes["db-10"].metadata.uid].into(), ..other };
    assert_fails(story.destroy(edited, proof(2)), ErrorKind::Refused, "void");
}

#[test]
fn the_proof_must_be_new_cover_the_member_and_span_three_zones() {
    let mut story = Story::with_verified_leaver();
    for (proof, words) in [
        (proof(1), "not a new one"),
        (Proof { leavers: vec![(MemberId(9), 4)], ..proof(2) }, "does not cover"),
        (Proof { replicas: [2, 7, 3].map(MemberId).into(), ..proof(2) }, "3 zones"),
        (Proof { replicas: [2, 3, 10].map(MemberId).into(), ..proof(2) }, "staying members"),
    ] {
        let ticket = story.ticket(LEAVER);
        assert_fails(story.destroy(ticket, proof), ErrorKind::Refused, words);
    }
}

#[test]
fn no_stage_is_skipped_and_only_verified_members_are_destroyed() {
    let mut story = Story::with_cluster();
    story.observed.insert("db".into(), Observation::default());
    for (index, stage) in UP_TO_VERIFIED.into_iter().enumerate() {
        let ticket = story.ticket(LEAVER);
        assert_fails(story.destroy(ticket, proof(2)), ErrorKind::Refused, "verified");
        for &later in &UP_TO_VERIFIED[index + 1..] {
            assert_fails(story.write([record(later)]), ErrorKind::Conflict, "cannot become");
        }
        assert_fails(story.write([record(stage), record(stage)]), ErrorKind::Conflict, "cannot become");
        story.write([record(stage)]).unwrap();
    }
    assert_fails(story.write([record(Stage::Cancelled)]), ErrorKind::Conflict, "is verified");
    assert_fails(story.write([record(Stage::Destroyed)]), ErrorKind::Refused, "on a proof");
}

#[test]
fn writes_planned_before_a_request_are_not_stored() {
    let mut story = Story::with_cluster();
    let planned = story.batch([record(Stage::Marked)]);
    story.apply("db", ClusterSpec::new(15)).unwrap();
    assert_fails(story.send(Request::Operate(planned.clone())), ErrorKind::Conflict, "changed");
    assert_fails(
        story.send(Request::Operate(Batch { if_version: None, ..planned })),
        ErrorKind::Invalid,
        "version",
    );
}

#[test]
fn an_id_is_never_used_twice_and_a_cluster_is_initialised_once() {
    let mut story = Story::with_verified_leaver();
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    for initialised in [true, false] {
        story
            .write([Write::SetState(Box::new(OperatorState { initialised, ..Default::default() }))])
            .unwrap();
    }
    assert!(story.cluster().state.initialised);
    assert_fails(
        story.write([Write::CreateVolume { member: LEAVER, host: "a-1".into() }]),
        ErrorKind::Conflict,
        "already",
    );
}

#[test]
fn a_folder_may_go_only_while_its_proof_is_fresh_and_a_new_proof_adds_no_record() {
    let lapses: [fn(&mut Story); 3] = [
        |story| story.pass(3, &[]),
        |story| story.report_pid(3, None),
        |story| {
            story.restart();
            story.rejoin();
        },
    ];
    for lapse in lapses {
        let mut story = Story::with_verified_leaver();
        let volume = story.objects().volumes["db-10"].metadata.uid;
        let may_delete = |story: &mut Story| {
            matches!(
                story.send(Request::MayDelete { host: "e-1".into(), volume, is_reversible: false }),
                Ok(Reply::MayDelete(true))
            )
        };
        for nonce in [2, 3] {
            story.observed.insert("db".into(), Observation::default());
            let ticket = story.ticket(LEAVER);
            story.destroy(ticket, proof(nonce)).unwrap();
            assert!(may_delete(&mut story));
            lapse(&mut story);
            assert!(!may_delete(&mut story) && story.objects().tombstones[&volume].needs_proof);
            story.report_pid(3, Some(103));
        }
        let trail = story.objects().audit_trail(story.cluster().id, Vec::new());
        assert_eq!((trail.len(), trail[4].folder_remains_on.as_deref()), (5, Some("e-1")));
    }
}

#[test]
fn a_question_with_no_last_look_is_refused_and_costs_no_proof_that_is_still_fresh() {
    let mut story = Story::with_verified_leaver();
    let volume = story.objects().volumes["db-10"].metadata.uid;
    let ask = |story: &mut Story| {
        let reply = story.send(Request::MayDelete { host: "e-1".into(), volume, is_reversible: false });
        (matches!(reply, Ok(Reply::MayDelete(true))), story.objects().tombstones[&volume].needs_proof)
    };
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    story.observed.remove("db");
    assert_eq!(ask(&mut story), (false, false));
    story.observed.insert("db".into(), Observation::default());
    assert_eq!(ask(&mut story), (true, false));
    story.observed.remove("db");
    story.pass(3, &[]);
    assert_eq!(ask(&mut story), (false, true));
}

#[test]
fn a_folder_moves_aside_on_a_fresh_ticket_alone_and_goes_only_after_a_last_look() {
    let mut story = Story::with_verified_leaver();
    let volume = story.objects().volumes["db-10"].metadata.uid;
    let ask = |story: &mut Story| {
        [true, false].map(|is_reversible| {
            let reply = story.send(Request::MayDelete { host: "e-1".into(), volume, is_reversible });
            matches!(reply, Ok(Reply::MayDelete(true)))
        })
    };
    let ticket = story.ticket(LEAVER);
    assert_eq!(ask(&mut story), [false, false]);
    story.destroy(ticket, proof(2)).unwrap();
    story.observed.remove("db");
    assert_eq!(ask(&mut story), [true, false]);
    story.pass(3, &[]);
    assert_eq!(ask(&mut story), [false, false]);
}

#[test]
fn no_setting_lets_a_folder_go_on_an_older_proof() {
    let mut story = Story::with_verified_leaver();
    story.settings.ticket_lifetime = std::time::Duration::from_secs(3600);
    story.restart();
    story.rejoin();
    let volume = story.objects().volumes["db-10"].metadata.uid;
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    let ask = || Request::MayDelete { host: "e-1".into(), volume, is_reversible: false };
    assert!(matches!(story.send(ask()), Ok(Reply::MayDelete(true))));
    story.pass(3, &[]);
    assert!(matches!(story.send(ask()), Ok(Reply::MayDelete(false))));
}

#[test]
fn no_volume_goes_on_the_word_of_a_replica_that_can_only_read_a_cache() {
    let report = |story: &mut Story| {
        let witness = ebb_api::member_name("db", *proof(2).replicas.first().unwrap());
        let host = story.objects().volumes[&witness].host.clone();
        let disk = Some(ebb_protocol::capacity::DiskReport { caches_reads: true, ..Default::default() });
        story.send(Request::Report(Report { host, disk, ..Default::default() })).unwrap();
    };
    assert_kept_after(report, ErrorKind::Refused, "may have read a cache");
}

#[test]
fn a_new_watch_learns_which_members_were_destroyed() {
    let mut story = Story::with_verified_leaver();
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    let mut copy = ebb_api::Objects::default();
    story.objects().as_changes().for_each(|change| copy.apply(change));
    assert_eq!(copy.snapshot("db").unwrap().destroyed, [LEAVER].into());
}

#[test]
fn members_whose_records_are_archived_still_count_as_destroyed() {
    let mut story = Story::with_verified_leaver();
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    let removed = story.objects().tombstones.keys().copied().collect();
    story.send(Request::Report(Report { host: "e-1".into(), removed, ..Default::default() })).unwrap();
    story.fill_ledger(300);
    story.restart();
    assert_eq!(story.objects().newest_record(story.cluster().id, LEAVER), None);
    let mut copy = ebb_api::Objects::default();
    story.objects().as_changes().for_each(|change| copy.apply(change));
    assert_eq!(copy.snapshot("db").unwrap().destroyed, [LEAVER].into());
}

#[test]
fn a_slow_proof_counts_once_a_roll_call_of_the_last_3_s_has_found_every_replica() {
    for (age, short, is_allowed) in [(2999, 0, true), (3000, 0, false), (0, 1, false)] {
        let mut story = Story::with_verified_leaver();
        let volume = story.objects().volumes["db-10"].metadata.uid;
        let ticket = story.ticket(LEAVER);
        story.pass(5, &[]);
        story.destroy(ticket, Proof { grace: std::time::Duration::from_secs(3), ..proof(2) }).unwrap();
        let seen = story.observed.get_mut("db").unwrap();
        (seen.shards.total, seen.shards.by_copies) = (4, [0, 0, short, 4 - short]);
        seen.asked_at = story.now.monotonic - std::time::Duration::from_millis(age);
        let reply = story.send(Request::MayDelete { host: "e-1".into(), volume, is_reversible: false });
        assert_eq!(matches!(reply.unwrap(), Reply::MayDelete(true)), is_allowed, "{age} ms, {short} short");
        assert_eq!(story.objects().tombstones[&volume].needs_proof, !is_allowed);
    }
}

#[test]
fn no_folder_goes_on_a_slow_proof_that_is_over_3_s_old() {
    let mut story = Story::with_verified_leaver();
    let volume = story.objects().volumes["db-10"].metadata.uid;
    let ticket = story.ticket(LEAVER);
    story.pass(5, &[]);
    story.destroy(ticket, Proof { grace: std::time::Duration::from_secs(3), ..proof(2) }).unwrap();
    let reply = story.send(Request::MayDelete { host: "e-1".into(), volume, is_reversible: false });
    assert!(!matches!(reply.unwrap(), Reply::MayDelete(true)), "the folder goes on a proof that is 5 s old");
}
