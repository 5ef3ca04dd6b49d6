use super::*;

fn scale(members: u32) -> Command {
    Command::Scale { cluster: "db".into(), scale: Scale { members, ..Default::default() } }
}

fn delete(destroy_data: Option<&str>) -> Command {
    Command::DeleteCluster { cluster: "db".into(), destroy_data: destroy_data.map(Into::into) }
}

#[test]
fn the_generation_rises_only_when_the_spec_changes() {
    let mut story = Story::with_hosts();
    let mut apply =
        |members| story.apply("db", ClusterSpec::new(members)).map(|done| (done.effect, done.generation));
    assert_eq!(apply(10), Ok((Effect::Created, 1)));
    assert_eq!(apply(10), Ok((Effect::Unchanged, 1)));
    assert_eq!(apply(15), Ok((Effect::Changed, 2)));
}

#[test]
fn one_impossible_document_refuses_the_whole_file() {
    let mut story = Story::with_hosts();
    let four_zones = ClusterSpec {
        zones: Some(ZONES[..4].iter().map(|zone| (zone.to_string(), 2)).collect()),
        ..ClusterSpec::new(8)
    };
    let manifests = vec![Manifest::new("good", ClusterSpec::new(5)), Manifest::new("bad", four_zones)];
    assert_fails(
        story.command(Command::Apply { manifests, if_generation: None }),
        ErrorKind::Refused,
        "zones",
    );
    assert!(story.objects().clusters.is_empty() && story.objects().secrets.is_empty());
}

#[test]
fn a_stale_generation_overwrites_nothing() {
    let mut story = Story::with_cluster();
    story.command(scale(5)).unwrap();
    let manifests = vec![Manifest::new("db", ClusterSpec::new(15))];
    assert_fails(
        story.command(Command::Apply { manifests, if_generation: Some(1) }),
        ErrorKind::Conflict,
        "generation 2",
    );
}

#[test]
fn a_dry_run_names_the_leavers_and_stores_nothing() {
    let mut story = Story::with_cluster();
    let before = (story.objects().clone(), story.disk.clone());
    let reply = story.send(Request::User { by: "ana".into(), dry_run: true, command: scale(5) }).unwrap();
    assert!(matches!(reply, Reply::Outcome(outcome) if outcome.clusters[0].leaving.len() == 5));
    assert_eq!((story.objects().clone(), story.disk), before);
}

#[test]
fn cancel_goes_back_to_where_the_operation_began() {
    let mut story = Story::with_cluster();
    let cancel = Command::Cancel { cluster: "db".into() };
    assert!(story.command(cancel.clone()).unwrap().messages[0].contains("nothing is running"));
    story.command(scale(5)).unwrap();
    story.command(scale(15)).unwrap();
    story.command(cancel).unwrap();
    assert_eq!((story.cluster().spec.members, story.cluster().metadata.generation), (10, 4));
}

#[test]
fn applying_the_restored_spec_accepts_a_rollback() {
    let mut story = Story::with_cluster();
    let Revision { spec, layout, .. } = story.cluster().revision();
    story.command(scale(15)).unwrap();
    story.write([Write::RollBack { spec: spec.clone().into(), layout, reason: "no start".into() }]).unwrap();
    assert_eq!(story.cluster().state.rollback.as_ref().map(|undone| undone.to_generation), Some(3));
    story.apply("db", spec).unwrap();
    assert_eq!(story.cluster().state.rollback, None);
}

#[test]
fn a_retirement_that_one_cluster_cannot_take_marks_no_host() {
    let mut story = Story::with_cluster();
    assert_fails(
        story.command(Command::Retire { hosts: vec!["a-1".into()], undo: false }),
        ErrorKind::Refused,
        "db",
    );
    assert!(!story.objects().hosts["a-1"].retiring);
}

#[test]
fn a_deleted_cluster_keeps_its_volumes_and_comes_back_on_them() {
    let mut story = Story::with_cluster();
    let (id, volumes) = (story.cluster().id, story.objects().volumes.clone());
    story.command(delete(None)).unwrap();
    assert_eq!(story.objects().pods_of("db").count(), 0);
    assert_fails(
        story.write([Write::CreatePod { member: MemberId(1), config: Config::default() }]),
        ErrorKind::Conflict,
        "deleted",
    );
    assert_eq!(story.apply("db", ClusterSpec::new(10)).unwrap().effect, Effect::Restored);
    assert_eq!((story.cluster().id, &story.objects().volumes), (id, &volumes));
}

#[test]
fn a_destroyed_cluster_shares_nothing_with_the_next_of_its_name() {
    let mut story = Story::with_cluster();
    let (id, secret) = (story.cluster().id, story.objects().secrets["db"].clone());
    assert_fails(story.command(delete(Some("bd"))), ErrorKind::Refused, "repeat its name");
    story.command(delete(Some("db"))).unwrap();
    assert_eq!((story.objects().volumes.len(), story.objects().tombstones.len()), (0, 10));
    story.restart();
    story.rejoin();
    story.apply("db", ClusterSpec::new(10)).unwrap();
    assert!(story.cluster().id != id && story.objects().secrets["db"] != secret);
    assert_eq!(story.cluster().state.next_member, MemberId(11));
}

#[test]
fn a_cluster_whose_name_extends_another_keeps_to_its_own_members() {
    let mut story = Story::with_cluster();
    story.apply("db-1", ClusterSpec::new(5)).unwrap();
    let other = &story.objects().clusters["db-1"];
    let (cluster_id, if_version) = (other.id, Some(other.metadata.resource_version));
    let create = story.batch([Write::CreateVolume { member: MemberId(1), host: "a-1".into() }]);
    story.send(Request::Operate(Batch { cluster: "db-1".into(), cluster_id, if_version, ..create })).unwrap();
    story.command(delete(Some("db"))).unwrap();
    assert_eq!(Vec::from_iter(story.objects().volumes.keys()), ["db-1-1"]);
}

#[test]
fn labels_and_annotations_raise_the_generation_and_begin_no_operation() {
    let mut story = Story::with_cluster();
    let mut manifest = Manifest::new("db", ClusterSpec::new(10));
    let mut apply = |manifest: &Manifest, generation| {
        story.command(Command::Apply { manifests: vec![manifest.clone()], if_generation: Some(generation) })
    };
    manifest.metadata.labels.insert("tier".into(), "gold".into());
    assert_eq!(apply(&manifest, 1).unwrap().clusters[0].changes, ["labels: tier changed"]);
    manifest.metadata.annotations.insert("note".into(), "peak".into());
    assert_fails(apply(&manifest, 1), ErrorKind::Conflict, "generation 2");
    assert_eq!(apply(&manifest, 2).unwrap().clusters[0].generation, 3);
    assert!(story.cluster().requests.origin.is_none());
}

#[test]
fn an_annotation_does_not_accept_a_rollback() {
    let mut story = Story::with_cluster();
    let Revision { spec, layout, .. } = story.cluster().revision();
    story.write([Write::RollBack { spec: spec.clone().into(), layout, reason: "no start".into() }]).unwrap();
    let mut manifest = Manifest::new("db", spec);
    manifest.metadata.annotations.insert("note".into(), "peak".into());
    story.command(Command::Relabel { manifest: manifest.clone().into(), if_generation: None }).unwrap();
    let undone = story.cluster().state.rollback.clone().unwrap();
    assert_eq!((undone.from_generation, undone.to_generation), (1, story.cluster().metadata.generation));

    manifest.metadata.annotations.insert("note".into(), "reverted".into());
    story.command(Command::Apply { manifests: vec![manifest], if_generation: None }).unwrap();
    assert_eq!(story.cluster().state.rollback, None, "a whole file asks for its spec");
}

#[test]
fn of_two_scales_that_read_one_generation_only_the_first_is_accepted() {
    let mut story = Story::with_cluster();
    let scale = |members| Command::Scale {
        cluster: "db".into(),
        scale: Scale { members, if_generation: Some(1), ..Default::default() },
    };
    story.command(scale(15)).unwrap();
    assert_fails(story.command(scale(20)), ErrorKind::Conflict, "generation 2");
}

#[test]
fn a_retirement_is_not_blamed_for_an_earlier_rollback() {
    let mut story = Story::with_cluster();
    let Revision { spec, layout, .. } = story.cluster().revision();
    story.write([Write::RollBack { spec: spec.into(), layout, reason: "no start".into() }]).unwrap();
    story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
    story.command(Command::Retire { hosts: vec!["a-1".into()], undo: false }).unwrap();
    assert_eq!(story.cluster().state.rollback, None);
}
