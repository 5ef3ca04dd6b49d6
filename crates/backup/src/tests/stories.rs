use ebb_protocol::{MemberId, ShardId};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};

use super::*;

async fn objects(world: &World) -> Vec<object_store::path::Path> {
    world.store.sound.list(None).map_ok(|it| it.location).try_collect().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_behind_for_a_while_hides_no_earlier_snapshot() {
    let mut world = World::new(0);
    let early = world.run(6).await;
    world.cluster.state().clock_behind = Duration::from_hours(24);
    world.run(5).await;
    world.cluster.state().clock_behind = Duration::ZERO;
    let late = world.run(5).await;
    assert!(world.restores(early, 1).await && world.restores(late, 1).await);
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_store_is_not_covered_and_does_not_count_towards_keep() {
    let mut world = World::new(0);
    let (early, late) = (world.run(5).await, world.run(15).await);
    world.fail_store(1.0);
    world.run(50).await;
    world.fail_store(0.0);
    world.run(5).await;
    assert!(world.restores(early, 1).await);
    let warns = async |time| world.find(time).await.unwrap().unwrap().doubt.is_some();
    assert_eq!([warns(early + STEP / 2).await, warns(late + KEEP).await], [false, true]);
    let spans = Catalog::read(&world.archive).await.unwrap().spans().await.unwrap();
    assert_eq!(spans[0].without_snapshots, [crate::format::Lapse { after: late, until: late + 51 * STEP }]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_lost_costs_30_s_and_a_slow_link_costs_its_failed_tries_only_once() {
    let world = World::new(0);
    let archive = Archive::over(Arc::new(world.store.clone()));
    for (delays, expected) in [(&[1, 9999][..], 31), (&[100; 3], 220), (&[100], 100)] {
        *world.store.delays.lock().unwrap() = delays.iter().map(|it| Duration::from_secs(*it)).collect();
        let began = tokio::time::Instant::now();
        let mut packer = crate::Packer::new(&archive, crate::format::Kind::Log, 1);
        packer
            .add_value(&Vec::from_iter(StdRng::seed_from_u64(0).random_iter::<u64>().take(1 << 17)))
            .await
            .unwrap();
        packer.finish().await.unwrap();
        assert_eq!(began.elapsed().as_secs(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn times_that_need_an_object_which_was_found_lost_are_not_listed_until_it_is_back() {
    for folder in ["log", "tables", "steps"] {
        let mut world = World::new(0);
        world.wish.schedule = Some(Schedule { every: 100 * KEEP, keep: 100 * KEEP });
        world.run(10).await;
        let all =
            Vec::from_iter(objects(&world).await.into_iter().filter(|it| it.as_ref().starts_with(folder)));
        let (lost, aside) = (&all[if folder == "tables" { 0 } else { all.len() - 2 }], "aside".into());
        world.store.sound.rename(lost, &aside).await.unwrap();
        world.run(20).await;
        for is_lost in [true, false] {
            let spans = Catalog::read(&world.archive).await.unwrap().spans().await.unwrap();
            let is_listed =
                |snapshot: &Timestamp| spans.iter().any(|it| (it.earliest..=it.latest).contains(snapshot));
            for snapshot in &world.claimed {
                assert_eq!(is_listed(snapshot), world.restores(*snapshot, 1).await, "{lost}, {snapshot}");
            }
            assert_eq!(world.claimed.iter().all(is_listed), !is_lost, "{lost}");
            _ = world.store.sound.rename(&aside, lost).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_tables_come_from_a_replica_that_differs() {
    for odd in (0..3).map(MemberId) {
        let mut world = World::new(0);
        world.cluster.state().odd = Some(odd);
        let latest = world.run(8).await;
        assert!(world.restores(latest, 3).await);
        assert_eq!(world.writer.unwrap().findings.len(), usize::from(odd.0 < 2));
    }
}

#[tokio::test(start_paused = true)]
async fn tables_go_up_again_once_a_comparison_names_their_replica() {
    let mut world = World::new(0);
    world.wish.schedule = Some(Schedule { every: 100 * KEEP, keep: 100 * KEEP });
    world.run(5).await;
    world.writer.as_mut().unwrap().observed.odd = [(ShardId(0), [MemberId(0)].into())].into();
    world.run(10).await;
    let mut givers = Vec::new();
    for series in Catalog::read(&world.archive).await.unwrap().series {
        let base: crate::format::Base = world.archive.value(&series.base).await.unwrap();
        givers.push(base.pieces[0].member.0);
    }
    assert_eq!(givers, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn rows_that_no_replica_had_are_neither_verified_nor_restored_nor_shared_by_a_request() {
    let mut world = World::new(0);
    (0..50).for_each(|_| world.cluster.state().write());
    (0..20).for_each(|_| world.cluster.state().rearrange());
    world.cluster.state().spoils_uploads = true;
    let spoiled = world.run(5).await;
    let error = crate::verify(&world.archive, |_| ()).await.unwrap_err();
    assert!(error.to_string().contains("digest") && !world.restores(spoiled, 3).await);
    (world.cluster.state().spoils_uploads, world.wish.request) = (false, Some(1));
    let latest = world.run(7).await;
    assert!(world.restores(latest, 3).await);
}

#[tokio::test(start_paused = true)]
async fn snapshots_and_tables_go_on_while_one_member_cannot_write_to_the_store() {
    let mut world = World::new(0);
    world.cluster.state().cut_off = Some(MemberId(0));
    let latest = world.run(20).await;
    assert!(latest == world.cluster.state().now() && world.restores(latest, 1).await);
    assert!(world.writer.as_ref().unwrap().neglect().unwrap().contains("read-only"));
    world.cluster.state().cut_off = None;
    world.run(3).await;
    assert_eq!(world.writer.unwrap().neglect(), None);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_pruned_while_it_is_held_or_keep_is_unconfirmed() {
    let mut world = World::new(0);
    let early = world.run(5).await;
    world.may_prune = false;
    world.run(60).await;
    let step = world.find(early).await.unwrap().unwrap().snapshot.step;
    world.archive.hold(step, 1).await.unwrap();
    world.may_prune = true;
    world.run(10).await;
    assert!(world.restores(early, 1).await);
    assert!(world.writer.as_ref().unwrap().neglect().unwrap().contains("a restore holds"));
    world.archive.release(step, 1).await.unwrap();
    world.run(10).await;
    assert!(!world.archive.still_keeps(step).await.unwrap() && world.restore(step, 1).await.is_err());
    assert_eq!(world.writer.unwrap().neglect(), None);
}

#[tokio::test(start_paused = true)]
async fn a_place_changes_hands_or_begins_again_only_when_an_admin_says_so() {
    let mut world = World::new(0);
    world.run(5).await;
    let copy = Claim { lineage: 7, is_copy: true, ..Claim::default() };
    let original = Claim { wrote_in: Some([0].into()), ..Claim::default() };
    for (claim, is_emptied) in [(copy, false), (original.clone(), false), (original, true)] {
        for object in objects(&world).await.iter().filter(|_| is_emptied) {
            world.store.sound.delete(object).await.unwrap();
        }
        let before = objects(&world).await;
        (world.claim, world.writer) = (claim, None);
        assert!(world.step().await.unwrap_err().to_string().contains("--take-over"));
        assert_eq!(objects(&world).await, before);
        world.claim.takes_over = true;
        let latest = world.run(5).await;
        assert!(latest == world.cluster.state().now() && world.restores(latest, 1).await);
    }
}

#[tokio::test(start_paused = true)]
async fn no_bad_object_costs_both_of_two_backups_that_share_nothing() {
    let mut world = World::new(0);
    let snapshots = [world.run(5).await, world.run(20).await];
    for object in objects(&world).await {
        let store = &world.store.sound;
        let sound = store.get(&object).await.unwrap().bytes().await.unwrap();
        store.put(&object, vec![0; sound.len()].into()).await.unwrap();
        for _damaged_then_missing in 0..2 {
            assert!(
                world.restores(snapshots[0], 1).await || world.restores(snapshots[1], 1).await,
                "{object}"
            );
            store.delete(&object).await.unwrap();
        }
        store.put(&object, sound.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_goes_on_from_new_tables_after_its_store_loses_an_object() {
    for (folder, restarts) in [("log", false), ("tables", false), ("steps", false), ("steps", true)] {
        let mut world = World::new(0);
        world.wish.schedule = Some(Schedule { every: 100 * KEEP, keep: 100 * KEEP });
        world.run(10).await;
        let lost = objects(&world).await.into_iter().rfind(|it| it.as_ref().starts_with(folder)).unwrap();
        world.store.sound.delete(&lost).await.unwrap();
        world.writer.take_if(|_| restarts);
        let latest = world.run(20).await;
        assert!(latest == world.cluster.state().now() && world.restores(latest, 1).await, "{folder}");
    }
}
