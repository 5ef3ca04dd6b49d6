use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

/// Mostly plausible, and often at or beyond a limit.
fn random_command(random: &mut StdRng) -> Command {
    let mut pick = |choices: &[u32]| *choices.choose(random).unwrap();
    let cluster = ["db", "db", "db", "other"][pick(&[0, 1, 2, 3]) as usize].to_owned();
    let host = format!("{}-1", ["a", "b", "c", "d", "e", "z"][pick(&[0, 1, 2, 3, 4, 5]) as usize]);
    let counts = ["a", "b", "c", "d", "e", "z"].map(|zone| (zone.to_owned(), pick(&[0, 0, 1, 2, 2, 40])));
    let zones = (pick(&[0, 1]) == 1).then(|| BTreeMap::from(counts));
    let members =
        zones.as_ref().map_or(pick(&[0, 1, 3, 5, 7, 10, 300, u32::MAX]), |zones| zones.values().sum());
    let coordinator_zones = Some(pick(&[0, 0, 2, 3, 5, 9])).filter(|&zones| zones > 0);
    match pick(&[0, 0, 0, 1, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9]) {
        0 => {
            let volume_size = Size([1, 1 << 30, u64::MAX - 1][pick(&[0, 1, 2]) as usize]);
            let coordinators = pick(&[3, 5, 9]);
            let spec = ClusterSpec {
                zones,
                coordinators,
                coordinator_zones,
                volume_size,
                ..ClusterSpec::new(members)
            };
            Command::Apply { manifests: vec![Manifest::new(cluster, spec)], if_generation: None }
        }
        1 => {
            Command::Scale { cluster, scale: Scale { members, zones, coordinator_zones, ..Scale::default() } }
        }
        2 => Command::Replace { cluster, members: vec![pick(&[1, 7, 99]).to_string()] },
        3 => Command::Cancel { cluster },
        4 => Command::Pause { cluster, paused: pick(&[0, 1]) == 1 },
        5 => Command::Retire { hosts: vec![host], undo: pick(&[0, 1]) == 1 },
        6 => Command::Maintenance {
            hosts: vec![host],
            duration: Duration::from_secs(u64::from(pick(&[0, 9, u32::MAX])).pow(2)),
            run: None,
        },
        7 => Command::Forget { hosts: vec![host] },
        8 => Command::DeletePods { pods: PodSelection::All, new_addresses: true },
        _ => Command::DeleteCluster { cluster, destroy_data: None },
    }
}

#[test]
fn no_sequence_of_commands_loses_a_volume_or_leaves_the_store_behind() {
    for seed in 0..100 {
        let (mut story, mut random) = (Story::with_cluster(), StdRng::seed_from_u64(seed));
        story.pass(6, &["e-1"]);
        for _ in 0..40 {
            let (dry_run, command) = (random.random_ratio(1, 4), random_command(&mut random));
            let _ = story.send(Request::User { by: "ana".into(), dry_run, command });
            assert_eq!(story.objects().volumes.len(), 10, "seed {seed}");
        }
        let before = story.objects().clone();
        story.restart();
        assert_eq!(story.objects(), &before, "seed {seed}");
    }
}
