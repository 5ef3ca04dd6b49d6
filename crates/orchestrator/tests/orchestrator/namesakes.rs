//! Two machines that have had one host's name.

use super::*;

const NAME: &str = "e-1";

/// What the machine that has the name in `disks` says when it joins.
fn join_with_labels(disks: &Objects) -> Join {
    let host = &disks.hosts[NAME];
    Join {
        ip: host.ip,
        volume_root: host.volume_root.clone(),
        fingerprint: host.fingerprint.clone(),
        ..join_with("e", disks)
    }
}

fn other_machine() -> Join {
    Join { ip: [10, 0, 0, 9].into(), fingerprint: "other".into(), ..join_of("e") }
}

fn is_taken(story: &mut Story, join: Join) -> bool {
    let place = join.place();
    !matches!(story.send(Request::Join(join)).unwrap(), Reply::Contested { .. })
        && story.objects().hosts[NAME].place() == place
}

#[test]
fn after_a_lost_store_an_empty_machine_yields_to_the_one_with_the_volumes() {
    let disks = Story::with_cluster().objects().clone();
    let mut story = Story::empty();
    assert!(is_taken(&mut story, other_machine()));
    assert!(is_taken(&mut story, join_with_labels(&disks)));
    assert!(!is_taken(&mut story, other_machine()));
}

#[test]
fn a_forgotten_hosts_successor_is_the_later_one_to_any_store() {
    let mut story = Story::with_hosts();
    story.send(Request::Join(Join::new("e-2", "e"))).unwrap();
    for undo in [false, true] {
        story.command(Command::Retire { hosts: vec![NAME.into()], undo }).unwrap();
    }
    let first = story.objects().clone();
    story.pass(6, &[NAME]);
    story.command(Command::Forget { hosts: vec![NAME.into()] }).unwrap();
    story.restart();
    assert!(is_taken(&mut story, other_machine()));
    for order in [[&first, story.objects()], [story.objects(), &first]] {
        let mut rebuilt = Story::empty();
        for (zone, disks) in ["a", "b"].into_iter().zip(order) {
            rebuilt.send(Request::Join(join_with(zone, disks))).unwrap();
        }
        assert_eq!(rebuilt.objects().hosts[NAME].place(), other_machine().place());
    }
}

#[test]
fn an_agent_that_restarts_with_another_network_card_keeps_its_members() {
    for (is_a_copy_of_the_disk, holder_lives) in [(false, false), (false, true), (true, true)] {
        let mut story = Story::with_cluster();
        let mut pod = story.objects().pods.values().find(|pod| pod.host == NAME).unwrap().clone();
        pod.status.pid = Some(7);
        let report = ebb_api::PodReport {
            name: pod.metadata.name.clone(),
            uid: pod.metadata.uid,
            status: pod.status.clone(),
        };
        story
            .send(Request::Report(ebb_api::Report {
                host: NAME.into(),
                pods: vec![report],
                ..Default::default()
            }))
            .unwrap();
        pod.status.pid = Some(if is_a_copy_of_the_disk { 8 } else { 7 });
        let join =
            Join { fingerprint: "new card".into(), pods: vec![pod], ..join_with_labels(story.objects()) };
        let must_stop = |story: &mut Story| {
            matches!(
                story.send(Request::Join(join.clone())).unwrap(),
                Reply::Contested { must_stop: true, .. }
            )
        };
        let silent: &[&str] = if holder_lives { &[] } else { &[NAME] };
        assert_eq!(must_stop(&mut story), is_a_copy_of_the_disk);
        story.pass(2, silent);
        assert_eq!(must_stop(&mut story), holder_lives);
        story.pass(5, silent);
        assert_eq!(is_taken(&mut story, join), !holder_lives);
    }
}
