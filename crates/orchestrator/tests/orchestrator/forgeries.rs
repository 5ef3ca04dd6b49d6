//! Records and labels that a host has edited, or has from another installation or an earlier release.

use ebb_protocol::format::Features;

use super::*;

pub fn stripped(mut join: Join) -> Join {
    join.volumes.iter_mut().for_each(|label| label.signed = None);
    let labelled = join.volumes.iter_mut().flat_map(|label| &mut label.hosts);
    labelled.chain(&mut join.records).for_each(|record| record.signed = None);
    join
}

fn lost_store(settings: Settings) -> Story {
    let mut story = Story { settings, ..Story::empty() };
    story.restart();
    story
}

fn unfinalized() -> Settings {
    Settings { features: Features::unfinalized(), ..Settings::default() }
}

fn finalized_upgrade(key: &RootKey) -> RequestRecord {
    let release = Settings::default().release;
    let upgrade =
        Upgrade { stage: UpgradeStage::Finalized, ..Upgrade::new(Uid(1), release.clone(), release, 2) };
    let mut record = RequestRecord::unsigned(Serial::new(1, 1), Subject::Upgrade(upgrade.into()));
    record.sign(key);
    record
}

#[test]
fn no_edit_of_a_record_or_a_label_changes_a_cluster() {
    for keeps_signatures in [true, false] {
        let mut story = Story::with_cluster();
        let (before, mut join) = (story.cluster().clone(), join_with("a", story.objects()));
        for record in &mut join.records {
            record.serial.sequence += 1000;
            if let Subject::Cluster(cluster) = &mut record.subject {
                cluster.requests.deleted = true;
            }
        }
        (join.volumes[0].serial.sequence, join.volumes[0].cluster.requests.paused) = (5000, true);
        story.send(Request::Join(if keeps_signatures { join } else { stripped(join) })).unwrap();
        assert_eq!(*story.cluster(), before);
        assert_eq!(story.objects().hosts["a-1"].set_aside, []);
    }
}

#[test]
fn another_installations_records_are_ignored_and_its_volumes_are_left_alone() {
    let theirs = Story::with_cluster().objects().clone();
    for settings in [Settings::default(), unfinalized()] {
        let mut story = lost_store(Settings { root_key: RootKey([7; 32]), ..settings.clone() });
        story.send(Request::Join(join_with("a", &theirs))).unwrap();
        let (daemon, record) = (Daemon::Agent("a-1".into()), finalized_upgrade(&settings.root_key));
        let report = DaemonReport {
            daemon,
            runs: settings.release,
            record,
            state: DaemonState::Ready,
            has_gateway: false,
        };
        story.send(Request::Daemon(report.into())).unwrap();
        story.pass(1, &[]);
        let objects = story.objects();
        assert!(objects.clusters.is_empty() && objects.tombstones.is_empty() && objects.upgrade().is_none());
        assert_eq!((objects.hosts.len(), objects.hosts["a-1"].set_aside.len()), (1, 2));
    }
}

#[test]
fn a_keeper_whose_records_are_not_believed_has_not_been_read() {
    let mut story = Story::with_cluster();
    let disks = story.objects().clone();
    story.restart();
    for zone in ["a", "b", "c"] {
        story.send(Request::Join(stripped(join_with(zone, &disks)))).unwrap();
    }
    assert_fails(story.send(Request::CheckRecords), ErrorKind::Conflict, "yet to rejoin");
}

#[test]
fn a_label_without_the_clusters_key_gets_its_host_no_volume() {
    let mut story = Story::with_cluster();
    let mut label = join_with("a", story.objects()).volumes.remove(0);
    label.volume =
        Volume::new(story.cluster(), MemberId(77), &Host::new("f-1", "f"), Uid(77), story.now.wall);
    (label.cluster.secret.peer_key, label.hosts) = ("a guess".into(), Vec::new());
    story.send(Request::Join(stripped(Join { volumes: vec![label], ..join_of("f") }))).unwrap();
    story.pass(1, &[]);
    assert_eq!((story.objects().volumes.len(), story.objects().tombstones.len()), (10, 0));
}

#[test]
fn no_number_of_hosts_makes_an_unsigned_record_count() {
    let disks = Story::with_cluster().objects().clone();
    for (forgers, settings) in (1..=ZONES.len()).zip([Settings::default(), unfinalized()].iter().cycle()) {
        let mut story = lost_store(settings.clone());
        for (index, zone) in ZONES.into_iter().enumerate() {
            let mut join = join_with(zone, &disks);
            if index < forgers {
                join = stripped(join);
                (join.volumes[0].serial.sequence, join.volumes[0].cluster.requests.paused) = (5000, true);
            }
            story.send(Request::Join(join)).unwrap();
        }
        let paused = story.objects().clusters.get("db").map(|it| it.requests.paused);
        assert_eq!(paused, (forgers < ZONES.len()).then_some(false));
        assert!(story.objects().tombstones.is_empty());
    }
}

#[test]
fn an_agent_keeps_its_signed_records_and_labels_from_a_store_that_signs_nothing() {
    for (signs, kept) in [(true, 3), (false, 0)] {
        let mut objects = Story::with_cluster().objects().clone();
        objects.records.values_mut().filter(|_| !signs).for_each(|record| record.signed = None);
        let (mut agent, _) =
            ebb_agent::Core::resume("a-1".into(), join_of("a").place(), Vec::new(), [].into());
        let actions = agent.sync(&objects, &Touched { everything: true, ..Touched::default() });
        let is_write =
            |it: &&ebb_agent::Action| matches!(it, ebb_agent::Action::Save(_) | ebb_agent::Action::Label(_));
        assert_eq!(actions.iter().filter(is_write).count(), kept);
    }
}

#[test]
fn a_host_that_missed_the_upgrade_and_is_first_at_a_lost_store_keeps_its_volumes() {
    let (disks, mut story) = (Story::with_cluster().objects().clone(), Story::empty());
    let late = Request::Join(stripped(join_with("a", &disks)));
    story.send(late.clone()).unwrap();
    story.send(Request::Join(join_with("b", &disks))).unwrap();
    let heartbeat = Request::Report(Report { host: "a-1".into(), ..Report::default() });
    assert_fails(story.send(heartbeat), ErrorKind::NotJoined, "a-1");
    story.send(late).unwrap();
    assert_eq!((story.objects().volumes.len(), story.objects().tombstones.len()), (4, 0));
    assert_eq!(story.objects().pods["db-1"].metadata.uid, disks.pods["db-1"].metadata.uid);
}
