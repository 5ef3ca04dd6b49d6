//! `ebb up --convert`, against hosts that an earlier release has left with unsigned records.

use ebb_protocol::format::Features;

use super::forgeries::stripped;
use super::*;

type Disk = BTreeMap<String, Entry>;

/// A controller that is started on this store, with or without the flag.
fn start(disk: Disk, is_converting: bool) -> Story {
    let settings = Settings { features: Features::unfinalized(), ..Settings::default() };
    let mut story = Story { disk, settings, ..Story::empty() };
    restart(&mut story, is_converting);
    story
}

fn restart(story: &mut Story, is_converting: bool) {
    let core = Core::restore(story.disk.values().cloned(), story.settings.clone(), 7, story.now);
    story.core = core.having_had_hosts(true).converting(is_converting);
    story.saved.clear();
}

fn show(story: &mut Story, zones: &[&str], disks: &Objects) {
    for zone in zones {
        let join = Request::Join(stripped(join_with(zone, disks)));
        assert_fails(story.send(join), ErrorKind::Conflict, "ebb up --convert");
    }
    (0..7).for_each(|_| story.advance(Duration::from_secs(1)));
}

fn join_unsigned(story: &mut Story, zones: &[&str], disks: &Objects) {
    zones.iter().for_each(|zone| drop(story.send(Request::Join(stripped(join_with(zone, disks)))).unwrap()));
    story.advance(Duration::from_secs(3));
}

/// Returns what it lists, after confirming that.
fn convert_and_confirm(story: &mut Story) -> String {
    let list = story.send(Request::Convert(Conversion::default())).unwrap_err().message;
    let code = list.split('`').find_map(|it| it.strip_prefix("--confirm ")).expect(&list);
    story.send(Request::Convert(Conversion { confirmed: vec![code.into()], ..Default::default() })).unwrap();
    list
}

/// An old store, and the hosts' disks after `db` was paused.
fn paused_after_a_backup() -> (Disk, Objects) {
    let mut story = Story::with_cluster();
    let old = story.disk.clone();
    story.command(Command::Pause { cluster: "db".into(), paused: true }).unwrap();
    (old, story.objects().clone())
}

#[test]
fn most_keepers_are_read_and_count_as_read_after_a_restart() {
    let (old, disks) = paused_after_a_backup();
    let mut story = start(old, true);
    show(&mut story, &["a", "b"], &disks);
    assert_fails(story.send(Request::Convert(Conversion::default())), ErrorKind::Conflict, "c-1, d-1, e-1");
    assert_fails(story.apply("db", ClusterSpec::new(5)), ErrorKind::Conflict, "ebb up --convert");
    show(&mut story, &["c"], &disks);
    assert!(!story.cluster().requests.paused);
    assert!(convert_and_confirm(&mut story).contains("requests.paused true"));

    restart(&mut story, true);
    join_unsigned(&mut story, &["a", "b", "c"], &disks);
    story.pass(6, &["d-1", "e-1"]);
    story.send(Request::CheckRecords).unwrap();
    assert!(story.cluster().requests.paused);
    assert_eq!(story.objects().upgrade().unwrap().stage, UpgradeStage::Finalizing);
}

#[test]
fn a_code_confirms_only_what_was_listed_and_nothing_unsigned_counts_afterwards() {
    let ((old, disks), confirmed) = (paused_after_a_backup(), |code: &str| Conversion {
        confirmed: vec![code.into()],
        ..Default::default()
    });
    let mut forged = disks.clone();
    let record = forged.records.get_mut(&RecordKey::Cluster(disks.clusters["db"].id)).unwrap();
    let Subject::Cluster(cluster) = &mut record.subject else { unreachable!() };
    (cluster.requests.deleted, record.serial.sequence) = (true, 5000);

    let mut story = start(old, true);
    show(&mut story, &ZONES, &disks);
    let list = story.send(Request::Convert(Conversion::default())).unwrap_err().message;
    let code = list.split('`').find_map(|it| it.strip_prefix("--confirm ")).unwrap();
    show(&mut story, &["e"], &forged);
    assert_fails(story.send(Request::Convert(confirmed(code))), ErrorKind::Refused, "on e-1: ");
    story.send(Request::Convert(Conversion { without: ["e-1".into()].into(), ..confirmed(code) })).unwrap();

    join_unsigned(&mut story, &ZONES, &forged);
    story.send(Request::Convert(confirmed(code))).unwrap();
    assert_eq!((story.cluster().requests.paused, story.cluster().requests.deleted), (true, false));
}

#[test]
fn a_stale_record_cannot_slip_a_lineage_past_the_list() {
    let story = Story::with_cluster();
    let (mut forged, id) = (story.objects().clone(), story.cluster().id);
    let Subject::Cluster(cluster) = &mut forged.records.get_mut(&RecordKey::Cluster(id)).unwrap().subject
    else {
        unreachable!()
    };
    cluster.lineage = 99;
    let mut story = start(story.disk, true);
    show(&mut story, &ZONES, &forged);
    assert_fails(story.send(Request::Convert(Conversion::default())), ErrorKind::Refused, "lineage 0 -> 99");
}

#[test]
fn a_destruction_that_only_keepers_hold_is_never_signed() {
    for has_a_successor in [false, true] {
        let mut story = Story::with_cluster();
        let (old, before, id) = (story.disk.clone(), story.objects().clone(), story.cluster().id);
        story
            .command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) })
            .unwrap();
        if has_a_successor {
            story.apply("db", ClusterSpec::new(5)).unwrap();
        }
        let records = story.objects().records.clone();

        let mut story = start(old, true);
        let joins = ZONES.map(|zone| {
            let (records, destroyed) = (records.values().cloned().collect(), [id].into());
            Request::Join(stripped(Join { records, destroyed, ..join_with(zone, &before) }))
        });
        joins.iter().for_each(|join| drop(story.send(join.clone())));
        assert!(convert_and_confirm(&mut story).contains("db is kept, though it was destroyed"));
        joins.into_iter().for_each(|join| drop(story.send(join).unwrap()));
        story.pass(6, &[]);
        story.send(Request::CheckRecords).unwrap();
        assert_eq!((story.cluster().id, story.objects().tombstones.len()), (id, 0));
    }
}

#[test]
fn an_unfinished_restore_fails_for_good() {
    let mut story = Story::with_hosts();
    let (from, cluster, at) = ("file:///backups".into(), Default::default(), story.now.wall);
    let restore = Restore { from, cluster, step: 1, at, hold: None, bytes: 0 };
    story
        .command(Command::Restore {
            manifest: Manifest::new("db", ClusterSpec::new(5)).into(),
            restore,
            users: [].into(),
        })
        .unwrap();
    let disks = story.objects().clone();

    let mut story = start(story.disk, true);
    show(&mut story, &ZONES, &disks);
    let Ok(Reply::Outcome(outcome)) = story.send(Request::Convert(Conversion::default())) else { panic!() };
    assert!(outcome.warnings[0].contains("the restore of db has failed"));
    join_unsigned(&mut story, &ZONES, &disks);
    story.take_lease();
    assert_fails(story.write([Write::FinishRestore]), ErrorKind::Refused, "restore it again");
}

#[test]
fn a_store_that_meets_only_unsigned_records_waits_and_names_the_flag() {
    let (old, disks) = paused_after_a_backup();
    for disk in [Disk::new(), old] {
        let mut story = start(disk, false);
        join_unsigned(&mut story, &ZONES, &disks);
        story.pass(6, &[]);
        assert_fails(story.send(Request::CheckRecords), ErrorKind::Conflict, "ebb up --convert");
        // So no agent overwrites its records.
        assert!(story.objects().hosts.values().all(|host| host.lacks_records));

        restart(&mut story, true);
        show(&mut story, &ZONES, &disks);
        convert_and_confirm(&mut story);
        join_unsigned(&mut story, &ZONES, &disks);
        assert_eq!((story.cluster().requests.paused, story.objects().volumes.len()), (true, 10));
    }
}

#[test]
fn a_host_of_release_0_4_0_never_joins() {
    let join = Join { version: "0.4.0+1".into(), ..join_of("a") };
    assert_fails(start(Disk::new(), false).send(Request::Join(join)), ErrorKind::Refused, "0.4.0");
}

#[test]
fn the_shared_token_makes_a_host_only_of_a_machine_that_was_on_the_confirmed_list() {
    let (_, disks) = paused_after_a_backup();
    let from = |name, source: &str| Request::ShowStranger(Join::new(name, "f"), source.parse().unwrap());
    let (mut story, stranger) = (start(Disk::new(), true), |name| from(name, "10.0.0.1"));
    assert_fails(story.send(stranger("f-1")), ErrorKind::Conflict, "ebb up --convert");
    show(&mut story, &ZONES, &disks);
    let list = story.send(Request::Convert(Conversion::default())).unwrap_err().message;
    assert!(list.contains("host f-1 at 127.0.0.1, which calls from 10.0.0.1, has only the token"), "{list}");
    let code = list.split('`').find_map(|it| it.strip_prefix("--confirm ")).unwrap();

    assert_fails(story.send(stranger("f-2")), ErrorKind::Conflict, "ebb up --convert");
    show(&mut story, &ZONES, &disks);
    let confirm = Request::Convert(Conversion { confirmed: vec![code.into()], ..Default::default() });
    let Reply::Outcome(outcome) = story.send(confirm).unwrap() else { panic!() };
    assert!(outcome.warnings.iter().any(|it| it.contains("didn't name f-2")));
    assert_eq!(["f-1", "f-2"].map(|it| story.objects().hosts.contains_key(it)), [true, false]);
    assert_fails(story.send(stranger("f-2")), ErrorKind::Unauthorized, "adds no host");
    assert_fails(story.send(from("f-1", "10.0.0.2")), ErrorKind::Unauthorized, "adds no host");
    story.send(stranger("f-1")).unwrap();
}
