use ebb_protocol::capacity::DiskReport;

use super::*;

fn operator(story: &Story) -> Pod {
    story.objects().pods[OPERATOR_POD].clone()
}

#[test]
fn deleting_every_pod_fences_the_operator_and_recreates_only_its_pod() {
    let mut story = Story::with_cluster();
    let old = operator(&story).metadata.uid;
    story.command(Command::DeletePods { pods: PodSelection::All, new_addresses: true }).unwrap();
    assert_eq!(story.objects().pods.len(), 1);
    assert_eq!(story.objects().volumes.values().filter(|volume| volume.new_address).count(), 10);
    assert_fails(story.write([]), ErrorKind::Fenced, "lease");
    assert_fails(
        story.send(Request::AcquireLease { pod: Some(old), floor: 0 }),
        ErrorKind::Fenced,
        "deleted",
    );
    story.send(Request::AcquireLease { pod: Some(operator(&story).metadata.uid), floor: 70 }).unwrap();
    assert_eq!(story.objects().lease.number, 71);
}

#[test]
fn the_operator_leaves_a_silent_host() {
    let mut story = Story::with_hosts();
    let host = operator(&story).host;
    story.pass(6, &[&host]);
    assert!(!story.objects().hosts[&host].ready);
    assert_ne!(operator(&story).host, host);
    story.pass(1, &[]);
    assert!(story.objects().hosts[&host].ready);
}

fn break_disk(story: &mut Story, host: &str) {
    let disk = DiskReport { fault: Some("read-only".into()), ..Default::default() };
    story
        .send(Request::Report(Report { host: host.into(), disk: Some(disk), ..Default::default() }))
        .unwrap();
}

fn crash_operator(story: &mut Story) {
    let Pod { metadata, host, mut status, .. } = operator(story);
    status.note_exit(Exit { at: story.now.wall, code: None, message: Exit::NOT_STARTED.into() });
    let pods = vec![PodReport { name: metadata.name, uid: metadata.uid, status }];
    story.send(Request::Report(Report { host, pods, ..Default::default() })).unwrap();
}

#[test]
fn the_operator_keeps_off_a_broken_disk() {
    let mut story = Story::with_hosts();
    break_disk(&mut story, "a-1");
    assert_eq!(operator(&story).host, "b-1");
    story.command(Command::DeletePods { pods: PodSelection::All, new_addresses: false }).unwrap();
    assert_eq!(operator(&story).host, "b-1");
}

#[test]
fn an_operator_that_fails_is_tried_on_every_host_in_turn() {
    let mut story = Story::with_hosts();
    for host in ["a-1", "b-1", "c-1", "d-1", "e-1", "e-1"] {
        assert_eq!(operator(&story).host, host);
        story.pass(1, &[]);
        (0..5).for_each(|_| crash_operator(&mut story));
    }
    for host in ["a-1", "b-1", "c-1"] {
        let pods = PodSelection::Named(vec![OPERATOR_POD.into()]);
        story.command(Command::DeletePods { pods, new_addresses: false }).unwrap();
        story.pass(1, &[]);
        assert_eq!(operator(&story).host, host);
    }
}

#[test]
fn an_operator_that_exits_now_and_then_stays() {
    let mut story = Story::with_hosts();
    for _ in 0..10 {
        crash_operator(&mut story);
        story.pass(31, &[]);
    }
    assert_eq!(operator(&story).host, "a-1");
}

#[test]
fn an_orchestrator_that_was_paused_blames_no_host() {
    let mut story = Story::with_hosts();
    story.advance(Duration::from_secs(60));
    assert!(story.objects().hosts.values().all(|host| host.ready));
}

#[test]
fn after_a_restart_everything_is_back_and_agents_must_join_again() {
    let mut story = Story::with_cluster();
    let before = story.objects().clone();
    story.restart();
    assert_eq!(story.objects(), &before);
    assert_fails(
        story.send(Request::Report(Report { host: "a-1".into(), ..Default::default() })),
        ErrorKind::NotJoined,
        "a-1",
    );
    story.join("a", vec![before.pods["db-1"].clone()]);
    assert_eq!(["db-1", "db-6"].map(|name| story.objects().pods[name].status.pid), [Some(101), None]);
    assert_eq!(story.objects().volumes, before.volumes, "an empty list deletes nothing");
}

#[test]
fn a_host_keeps_its_name_and_zone() {
    let mut story = Story::with_cluster();
    assert!(story.contest(Join { zone: "z".into(), ..join_of("a") }).contains("zone a"));
    assert!(
        story.contest(Join { volume_root: "/elsewhere".into(), ..join_of("a") }).contains("already named")
    );
    assert_eq!(
        (story.objects().hosts["a-1"].place(), &*story.objects().hosts["a-1"].zone),
        (join_of("a").place(), "a")
    );
    assert_fails(story.send(Request::Join(join_of("../x"))), ErrorKind::Invalid, "host name");
}

#[test]
fn only_a_silent_host_can_be_forgotten() {
    let mut story = Story::with_hosts();
    let forget = Command::Forget { hosts: vec!["e-1".into()] };
    assert_fails(story.command(forget.clone()), ErrorKind::Refused, "ebb retire");
    story.pass(6, &["e-1"]);
    story.command(forget).unwrap();
    assert!(!story.objects().hosts.contains_key("e-1"));
}

#[test]
fn a_zone_keeps_its_last_host_though_that_one_is_still_empty() {
    let mut story = Story::with_cluster();
    story.send(Request::Join(Join::new("b-2", "b"))).unwrap();
    let retire = |host: &str| Command::Retire { hosts: vec![host.into()], undo: false };
    story.command(retire("b-1")).unwrap();
    assert_fails(story.command(retire("b-2")), ErrorKind::Refused, "zone b");
    assert_fails(story.send(Request::Join(Join::new("b-2", "c"))), ErrorKind::Refused, "last host in zone b");
    story.pass(6, &["b-2"]);
    story.command(Command::Forget { hosts: vec!["b-2".into()] }).expect("a zone's last host may be gone too");
}

#[test]
fn a_silent_hosts_name_passes_only_on_evidence_or_a_persons_word() {
    let copy = Join { ip: [10, 0, 0, 2].into(), fingerprint: "copy".into(), ..join_of("a") };
    let moved = Join { volume_root: "/moved".into(), fingerprint: "copy".into(), ..join_of("a") };
    let vacated = [join_of("a").volume_root].into();
    for (refused, accepted) in
        [(copy.clone(), Join { takes_over: true, ..copy }), (moved.clone(), Join { vacated, ..moved })]
    {
        let mut story = Story::with_cluster();
        assert!(story.contest(accepted.clone()).contains("a live host"));
        story.pass(6, &["a-1"]);
        assert_eq!(story.objects().hosts["a-1"].contest, None, "a contest ends by itself");
        assert!(story.contest(refused).contains("--take-over"));
        story.send(Request::Join(accepted.clone())).unwrap();
        assert_eq!(story.objects().hosts["a-1"].place(), accepted.place());
        let from_the_original = Report { host: "a-1".into(), ..Default::default() };
        assert_fails(story.send(Request::Report(from_the_original)), ErrorKind::NotJoined, "a-1");
    }
}

#[test]
fn a_forget_covers_a_member_until_its_host_shows_its_volume() {
    let mut story = Story::with_cluster();
    let state = OperatorState { initialised: true, ..story.cluster().state.clone() };
    story.write([Write::SetState(Box::new(state))]).unwrap();
    let disks = story.objects().clone();
    story.pass(6, &["b-1"]);
    story.command(Command::Forget { hosts: vec!["b-1".into()] }).unwrap();
    let member = disks.volumes.values().find(|volume| volume.host == "b-1").unwrap().member;
    for (join, is_covered) in [(join_of("b"), true), (join_with("b", &disks), false)] {
        story.send(Request::Join(join)).unwrap();
        let snapshot = story.objects().snapshot("db").unwrap();
        let forget = snapshot.cluster.state.forget_covering(member, &snapshot.hosts["b-1"]);
        let may_run = snapshot.pods.contains_key(&member) || !ebb_plan::missing_pods(&snapshot).is_empty();
        assert_eq!((forget.is_some(), may_run), (is_covered, !is_covered));

        let place = story.objects().hosts["b-1"].place();
        let (mut agent, _) = ebb_agent::Core::resume("b-1".into(), place, Vec::new(), Default::default());
        let actions =
            agent.sync(story.objects(), &ebb_api::Touched { everything: true, ..Default::default() });
        let makes_a_folder = actions.iter().any(|it| matches!(it, ebb_agent::Action::Label(_)));
        assert_eq!(makes_a_folder, !is_covered, "the next join would show it");
    }
}

#[test]
fn a_forgotten_host_that_joins_again_is_taken_back_if_its_zone_has_no_other() {
    for has_another in [false, true] {
        let mut story = Story::with_cluster();
        if has_another {
            story.send(Request::Join(Join::new("b-2", "b"))).unwrap();
        }
        story.pass(6, &["b-1"]);
        story.command(Command::Forget { hosts: vec!["b-1".into()] }).unwrap();
        story.send(Request::Join(join_of("b"))).unwrap();
        assert_eq!(story.objects().hosts["b-1"].forgotten, has_another);
    }
}
