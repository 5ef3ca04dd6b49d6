//! `SEED=n` repeats one run.

use super::*;

const SEEDS: u64 = 100;

#[tokio::test(start_paused = true)]
async fn random_snapshots_restore_their_data_at_any_size_through_splits_moves_pruning_and_faults() {
    let only = std::env::var("SEED").ok().map(|seed| seed.parse::<u64>().unwrap());
    for seed in only.map_or(0..SEEDS, |seed| seed..seed + 1) {
        println!("seed {seed}");
        run(seed).await;
    }
}

async fn run(seed: u64) {
    let (mut world, mut random, mut held) = (World::new(seed), StdRng::seed_from_u64(!seed), None);
    let first = world.run(5).await;
    world.cluster.state().faults = 0.05;
    for _ in 0..200 {
        for _ in 0..*[0, 10, 40].choose(&mut random).unwrap() {
            let mut cluster = world.cluster.state();
            if random.random_bool(0.9) { cluster.write() } else { cluster.rearrange() }
        }
        match random.random_range(0..40) {
            0..4 => world.fail_store(*[0.0, 0.0, 0.02, 0.2, 1.0].choose(&mut random).unwrap()),
            4 => world.writer = None,
            5 => world.wish.request = Some(random.random()),
            _ => {}
        }
        _ = world.step().await;
        if random.random_bool(0.9) {
            continue;
        }
        let (now, shards) = (world.cluster.state().now(), random.random_range(1..20));
        let kept = world.claimed.iter().filter(|it| **it + KEEP > now).choose(&mut random);
        let snapshot = *kept.or(world.claimed.last()).unwrap();
        assert!(world.restores(snapshot, shards).await, "{snapshot} is lost");
        if let Some((step, snapshot)) = held.take_if(|_| random.random_bool(0.3)) {
            assert!(world.restore(step, shards).await.unwrap() == world.cluster.state().history[&snapshot]);
            world.archive.release(step, 1).await.unwrap();
        } else if held.is_none() {
            let step = world.find(snapshot).await.unwrap().unwrap().snapshot.step;
            world.archive.hold(step, 1).await.unwrap();
            held = Some((step, snapshot));
        }
    }
    world.archive.release(held.unwrap_or_default().0, 1).await.unwrap();
    world.fail_store(0.0);
    world.cluster.state().faults = 0.0;
    let last = world.run(60).await;
    assert_eq!(last, world.cluster.state().now(), "it catches up");
    assert!(world.restores(last, 1).await && world.find(first).await.unwrap().is_none());
    crate::verify(&world.archive, |_| ()).await.unwrap();
}
