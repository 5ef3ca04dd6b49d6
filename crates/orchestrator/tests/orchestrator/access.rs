//! Tokens, users and the audit.

use super::*;

fn audit(story: &Story) -> Vec<&AuditRow> {
    story
        .disk
        .values()
        .filter_map(|it| if let Entry::Audit(it) = it { Some(&it.row) } else { None })
        .collect()
}

#[test]
fn endless_denials_neither_fill_the_store_nor_push_out_other_rows() {
    let mut story = Story::with_cluster();
    for number in 0..1500 {
        let need = Need::new(Right::Operate, "apply").on(&format!("made-up-{number}"));
        story.send(Request::Audit { who: "ana".into(), need, outcome: AuditOutcome::Denied }).unwrap();
        if number == 1200 {
            story.restart();
        }
    }
    let clusters = Vec::from_iter(audit(&story).iter().flat_map(|row| row.cluster.clone()));
    assert_eq!(clusters.len(), 1001);
    assert!(
        (500..1500).map(|it| format!("made-up-{it}")).chain(["db".into()]).all(|it| clusters.contains(&it))
    );
}

#[test]
fn a_host_can_neither_raise_a_tokens_role_nor_undo_its_revocation() {
    let (mut story, key) = (Story::with_hosts(), Settings::default().root_key);
    let create = TokenCommand::Create { grant: Grant::new("vic", CallerRole::Viewer), ttl: None };
    let secret = story.command(Command::Token(create)).unwrap().secret.unwrap();
    assert!(!format!("{:?}", story.disk).contains(&secret));
    let token = story.objects().token("vic").unwrap().clone();
    assert_eq!(token.state(&key, story.now.wall), TokenState::Valid);

    story.command(Command::Token(TokenCommand::Revoke { name: "vic".into() })).unwrap();
    let revived = TokenRecord { revoked: false, ..story.objects().token("vic").unwrap().clone() };
    for edited in [revived, TokenRecord { grant: Grant::new("vic", CallerRole::Admin), ..token }] {
        assert_eq!(edited.state(&key, story.now.wall), TokenState::Revoked);
    }
}

#[test]
fn cancelling_a_rollout_of_hosts_is_beyond_any_selector_and_an_upgrade_beyond_an_operator() {
    let mut story = Story::with_cluster();
    let cancel = Command::Cancel { cluster: "db".into() };
    assert_ne!(cancel.need(story.objects()).extent, Extent::Installation);
    story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
    let command = Command::Retire { hosts: vec!["a-1".into()], undo: false }.into();
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::ZERO) };
    story.command(Command::Rollout { command, pace }).unwrap();
    assert_eq!(cancel.need(story.objects()).extent, Extent::Installation);

    let mut upgrading = story.objects().clone();
    upgrading.rollouts.values_mut().for_each(|rollout| rollout.steps[0].change = StepChange::Upgrade);
    let by_name = Selection::Named(upgrading.rollouts.keys().cloned().collect());
    for clusters in [by_name, Selection::All, Selection::Labelled("!tier".into())] {
        assert_eq!(Command::Each { clusters, action: Action::Cancel }.need(&upgrading).right, Right::Entrust);
    }
}

fn create_token(story: &mut Story, name: &str, role: CallerRole, ttl: Option<Duration>) {
    story.command(Command::Token(TokenCommand::Create { grant: Grant::new(name, role), ttl })).unwrap();
}

#[test]
fn a_right_is_judged_by_the_state_that_its_transaction_finds() {
    let mut story = Story::with_cluster();
    create_token(&mut story, "deploy", CallerRole::Operator, None);
    let command =
        Command::Apply { manifests: vec![Manifest::new("db", ClusterSpec::new(10))], if_generation: None };
    let apply = Request::User { by: "deploy".into(), dry_run: false, command };
    story.send(apply.clone()).unwrap();
    story.apply("db", ClusterSpec { deletion_protection: true, ..ClusterSpec::new(10) }).unwrap();
    assert_fails(story.send(apply.clone()), ErrorKind::Refused, "needs an admin's token");
    story.command(Command::Token(TokenCommand::Revoke { name: "deploy".into() })).unwrap();
    assert_fails(story.send(apply), ErrorKind::Refused, "was revoked");
}

#[test]
fn no_jump_of_the_clock_ends_an_overlap_or_lengthens_a_tokens_life() {
    let (mut story, day) = (Story::with_cluster(), Duration::from_secs(86_400));
    let address = ([127, 0, 0, 1], 1).into();
    story.send(Request::SetEndpoint { cluster: "db".into(), address, replaces: None }).unwrap();
    let change = UserChange::Rotate { overlap: Duration::from_secs(10) };
    story.command(Command::User { cluster: "db".into(), user: "default".into(), change }).unwrap();
    let old_passwords =
        |story: &Story| story.objects().secrets["db"].users.by_name["default"].overlapping.len();
    story.pass(1, &[]);
    story.now.wall += day;
    story.pass(1, &[]);
    assert_eq!(old_passwords(&story), 1);

    create_token(&mut story, "lee", CallerRole::Admin, Some(Duration::from_secs(5)));
    story.pass(1, &[]);
    story.now.wall -= 2 * day;
    story.pass(10, &[]);
    let state = story.objects().token("lee").unwrap().state(&Settings::default().root_key, story.now.wall);
    assert_eq!((state, old_passwords(&story)), (TokenState::Expired, 0));
}

#[test]
fn a_store_from_before_the_first_host_believes_no_token() {
    let mut story = Story::empty();
    story.send(Request::CheckRecords).unwrap();
    story.core = Story::empty().core.having_had_hosts(true);
    assert_fails(story.send(Request::CheckRecords), ErrorKind::Conflict, "the store was lost");
}

#[test]
fn an_unsaved_change_of_users_neither_undoes_a_saved_one_at_a_gateway_nor_stays_there() {
    let change = |user: &str, change| Command::User { cluster: "db".into(), user: user.into(), change };
    let add = |user| change(user, UserChange::Add { read_only: false });
    let pause = Command::Pause { cluster: "db".into(), paused: true };
    for saved in [change("leaver", UserChange::Remove), pause] {
        let mut story = Story::with_cluster();
        let users = |story: &Story| story.objects().secrets["db"].users.clone();
        let address = ([127, 0, 0, 1], 7).into();
        story.send(Request::SetEndpoint { replaces: None, cluster: "db".into(), address }).unwrap();
        story.command(add("leaver")).unwrap();
        let old_copy = story.disk.clone();
        story.command(saved).unwrap();
        let (disks, before) = (story.objects().clone(), users(&story));

        story.disk = old_copy;
        story.restart();
        (0..7).for_each(|_| story.advance(Duration::from_secs(1)));
        ["one", "two"].into_iter().for_each(|user| drop(story.command(add(user)).unwrap()));
        let mut gateways = [before.clone(), users(&story)];
        gateways[0].advance_to(&users(&story));
        assert_eq!(gateways[0].by_name.contains_key("leaver"), before.by_name.contains_key("leaver"));

        ZONES.iter().for_each(|zone| drop(story.send(Request::Join(join_with(zone, &disks))).unwrap()));
        for mut gateway in gateways {
            gateway.advance_to(&users(&story));
            assert_eq!(gateway.by_name, before.by_name);
        }
    }
}

fn revoke_token(story: &mut Story, name: &str) {
    story.command(Command::Token(TokenCommand::Revoke { name: name.into() })).unwrap();
}

#[test]
fn a_new_token_does_not_vouch_for_a_revoked_one_of_its_name() {
    let mut story = Story::with_hosts();
    create_token(&mut story, "lee", CallerRole::Admin, None);
    let token = Some(story.objects().token("lee").unwrap().verifier.clone());
    let author = ebb_orchestrator::Author { name: "lee".into(), token };
    story.core.check_author(&author).unwrap();
    revoke_token(&mut story, "lee");
    create_token(&mut story, "lee", CallerRole::Admin, None);
    assert_fails(story.core.check_author(&author), ErrorKind::Refused, "was revoked");
}

#[test]
fn a_rollouts_step_needs_its_authors_right_until_another_resumes_it() {
    let labelled = |tier: &str| {
        let mut manifest = Manifest::new("db", ClusterSpec::new(10));
        manifest.metadata.labels.insert("tier".into(), tier.into());
        manifest
    };
    for event in ["revoked", "reissued", "relabelled", "expired", "revoked late"] {
        let mut story = Story::with_cluster();
        story.command(Command::Relabel { manifest: labelled("silver").into(), if_generation: None }).unwrap();
        let grant = Grant { selector: Some("tier=silver".into()), ..Grant::new("lee", CallerRole::Admin) };
        story
            .command(Command::Token(TokenCommand::Create { grant, ttl: Some(Duration::from_secs(2)) }))
            .unwrap();
        let mut protected = labelled("silver");
        protected.spec.deletion_protection = true;
        let command = Command::Apply { manifests: vec![protected], if_generation: None }.into();
        let command =
            Command::Rollout { command, pace: RolloutPace { at_once: 1, soak: Period(Duration::ZERO) } };
        story.send(Request::User { by: "lee".into(), dry_run: false, command }).unwrap();
        if event == "revoked late" {
            story.pass(3, &[]);
        }
        match event {
            "expired" => story.pass(3, &[]),
            "relabelled" => drop(
                story
                    .command(Command::Relabel { manifest: labelled("gold").into(), if_generation: None })
                    .unwrap(),
            ),
            _ => revoke_token(&mut story, "lee"),
        }
        if event == "reissued" {
            create_token(&mut story, "lee", CallerRole::Admin, None);
        }
        story.send(Request::AdvanceRollouts).unwrap();
        assert_eq!(story.cluster().spec.deletion_protection, event == "expired", "{event}");
        assert_eq!(story.objects().rollouts["rollout-1"].halt.is_some(), event != "expired", "{event}");
        let clusters = Selection::Named(vec!["rollout-1".into()]);
        story.command(Command::Each { clusters, action: Action::Resume }).unwrap();
        story.send(Request::AdvanceRollouts).unwrap();
        assert!(story.cluster().spec.deletion_protection, "{event}");
        assert_eq!(story.objects().rollouts["rollout-1"].by == "ana", event != "expired", "{event}");
    }
}

#[test]
fn a_lost_store_does_not_know_that_every_port_has_the_users() {
    let mut story = Story::with_cluster();
    let address = ([127, 0, 0, 1], 1).into();
    story.send(Request::SetEndpoint { cluster: "db".into(), address, replaces: None }).unwrap();
    let disks = story.objects().clone();
    story.disk.clear();
    story.restart();
    ZONES.iter().for_each(|zone| drop(story.send(Request::Join(join_with(zone, &disks))).unwrap()));
    assert!(story.objects().secrets["db"].are_users_awaited);
}

fn restore_as(story: &mut Story, name: &str, cluster: ebb_protocol::ClusterId, users: SavedUsers) {
    let (from, at) = ("file:///backups".into(), story.now.wall);
    let restore = Restore { from, cluster, step: 1, at, hold: None, bytes: 0 };
    let manifest = Manifest::new(name, ClusterSpec::new(5)).into();
    story.command(Command::Restore { manifest, restore, users }).unwrap();
}

#[test]
fn members_know_no_user_until_a_restore_is_whole() {
    let mut story = Story::with_hosts();
    let user = SavedUser { read_only: false, verifier: ebb_protocol::users::Verifier::of("known") };
    restore_as(&mut story, "db", Default::default(), [("app".into(), user)].into());
    let meanwhile = story.objects().directory("db").users;
    assert!(meanwhile.by_name.is_empty());

    story.write([Write::FinishRestore]).unwrap();
    let whole = story.objects().directory("db").users;
    assert!(whole.by_name.keys().eq(["app", "default"]) && whole.rank() > meanwhile.rank());
}

#[test]
fn a_restore_brings_back_no_password_that_its_original_has_ended() {
    for is_destroyed in [false, true] {
        let mut story = Story::with_cluster();
        let address = ([127, 0, 0, 1], 1).into();
        story.send(Request::SetEndpoint { cluster: "db".into(), address, replaces: None }).unwrap();
        let change = |user: &str, change| Command::User { cluster: "db".into(), user: user.into(), change };
        for user in ["kept", "removed", "rotated"] {
            story.command(change(user, UserChange::Add { read_only: false })).unwrap();
        }
        let (original, backed_up) = (story.cluster().id, story.objects().secrets["db"].saved_users());
        story.command(change("removed", UserChange::Remove)).unwrap();
        story.command(change("rotated", UserChange::Rotate { overlap: Duration::ZERO })).unwrap();
        let latest = story.objects().secrets["db"].saved_users();
        if is_destroyed {
            story
                .command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) })
                .unwrap();
        }
        restore_as(&mut story, "before", original, backed_up);
        assert_eq!(story.objects().secrets["before"].saved_users(), latest);
    }
}

#[test]
fn a_wrong_clock_at_a_start_neither_ends_nor_lengthens_a_credential() {
    for hours_ahead in [48, -1] {
        let mut story = Story::with_cluster();
        let address = ([127, 0, 0, 1], 1).into();
        story.send(Request::SetEndpoint { cluster: "db".into(), address, replaces: None }).unwrap();
        let life = Duration::from_secs(20);
        let change = UserChange::Rotate { overlap: life };
        story.command(Command::User { cluster: "db".into(), user: "default".into(), change }).unwrap();
        create_token(&mut story, "lee", CallerRole::Admin, Some(life));
        let are_alive = |story: &Story| {
            let overlaps = story.objects().secrets["db"].users.overlaps().count();
            (!story.objects().token("lee").unwrap().expired, overlaps == 1)
        };

        let error = jiff::SignedDuration::from_hours(hours_ahead);
        story.now.wall += error;
        story.restart();
        story.advance(Duration::from_secs(1));
        ZONES.iter().for_each(|zone| {
            drop(story.core.handle(Request::Join(join_of(zone)), &story.observed, story.now))
        });
        for second in 2..25 {
            for host in ZONES.map(|zone| format!("{zone}-1")) {
                let (saved, clock) =
                    (highest_serial(story.objects().records_for(&host)), Some(story.now.wall - error));
                let report = Request::Report(Report { host, saved, clock, ..Report::default() });
                story.core.handle(report, &story.observed, story.now).unwrap();
            }
            story.advance(Duration::from_secs(1));
            assert_eq!(are_alive(&story), (second < 20, second < 21), "{second} s in, {hours_ahead} h ahead");
        }
    }
}

#[test]
fn a_tie_among_the_keepers_clocks_ends_no_credential_and_stops_no_lasting_token() {
    let mut story = Story::with_cluster();
    create_token(&mut story, "lee", CallerRole::Admin, Some(Duration::from_hours(24)));
    let error = jiff::SignedDuration::from_hours(48);
    story.now.wall += error;
    story.restart();
    let pass = |story: &mut Story, zones: &[&str]| {
        for zone in zones {
            let records = story.objects().records_for(&format!("{zone}-1")).cloned().collect();
            let join = Request::Join(Join { records, ..join_of(zone) });
            story.core.handle(join, &story.observed, story.now).unwrap();
        }
        for _ in 0..30 {
            for (index, host) in zones.iter().map(|zone| format!("{zone}-1")).enumerate() {
                let saved = highest_serial(story.objects().records_for(&host));
                let clock = Some(if index < 2 { story.now.wall } else { story.now.wall - error });
                let report = Request::Report(Report { host, saved, clock, ..Report::default() });
                story.core.handle(report, &story.observed, story.now).unwrap();
            }
            story.advance(Duration::from_secs(1));
        }
        story.core.handle(Request::CheckRecords, &story.observed, story.now).unwrap();
        assert!(!story.objects().token("lee").unwrap().expired);
        story.core.majority_of_clocks().is_some()
    };
    assert!(!pass(&mut story, &ZONES[..4]), "ports are told no time");
    assert!(pass(&mut story, &ZONES));
}

#[test]
fn a_copy_from_before_the_first_host_believes_no_token_until_hosts_have_joined() {
    let mut story = Story::empty();
    story.send(Request::BeginCopy(Copied::Files)).unwrap();
    story.restart();
    assert_fails(story.send(Request::CheckRecords), ErrorKind::Conflict, "have yet to rejoin");
    story.rejoin();
    story.send(Request::CheckRecords).unwrap();
}

#[test]
fn each_row_of_the_audit_tells_its_cluster_from_a_namesake() {
    let mut story = Story::with_cluster();
    let first = story.cluster().id;
    story.command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) }).unwrap();
    story.apply("db", ClusterSpec::new(5)).unwrap();
    let ids = Vec::from_iter(audit(&story).iter().map(|row| row.cluster_id));
    assert_eq!(ids, [first, story.cluster().id, Default::default()].map(Some));
}
