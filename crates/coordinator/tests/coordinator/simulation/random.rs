//! Rounds of random faults, each followed by calm in which the quorum must settle.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;

use ebb_coordinator::quorum::{DirectCall, Integrity, NodeId};
use ebb_protocol::MemberId;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::world::{MEMBERS, World, ids, millis};

const ROUNDS: usize = 4;
const STEPS: usize = 60;

struct Storm {
    world: World,
    voters: BTreeSet<MemberId>,
    /// Earlier states of each member's log.
    backups: BTreeMap<MemberId, Vec<Vec<u8>>>,
    /// Whose disks may be put back, and wiped, in this round. The promises cover no more than that.
    restorable: Option<MemberId>,
    wipeable: Option<MemberId>,
    /// A log was put back in this round, and a power cut may have taken its high-water mark.
    has_hidden_old_disk: bool,
}

impl Storm {
    fn run(seed: u64) -> World {
        let (mut world, voters) = (World::seeded(seed), ids(1..=5));
        let backups = [(MemberId(1), vec![world.machine(MemberId(1)).log.clone()])].into();
        world.settle_on(&voters);
        let mut storm =
            Self { world, voters, backups, restorable: None, wipeable: None, has_hidden_old_disk: false };
        (0..ROUNDS).for_each(|_| storm.round());
        storm.world
    }

    fn round(&mut self) {
        let size = *[3, 5, 5, 7].choose(&mut self.world.random).unwrap();
        (self.restorable, self.has_hidden_old_disk) = (Some(self.victim()), false);
        self.wipeable = if size.min(self.voters.len()) > 3 { Some(self.victim()) } else { self.restorable };
        self.world.mishap = *[0.0, 0.01, 0.1].choose(&mut self.world.random).unwrap();
        for _ in 0..STEPS {
            self.disturb(size);
            for _ in 0..self.world.random.random_range(0..4) {
                self.world.write();
                self.world.read();
                let longest = *[3, 30, 500].choose(&mut self.world.random).unwrap();
                let pause = self.world.random.random_range(0..longest);
                self.world.run_for(millis(pause));
            }
        }
        self.world.mishap = 0.0;
        self.world.cuts.clear();
        self.world.start_all();
        self.world.run_for(millis(3000));
        self.recover_if_too_little_is_left();
        self.world.settle_on(&self.voters);
        self.world.write_and_read();
    }

    /// A person steps in only if logs were lost, no more than a bare majority is left, and a coordinator asks for it.
    fn recover_if_too_little_is_left(&mut self) {
        let world = &mut self.world;
        let cores = || world.machines.values().filter_map(|machine| machine.core.as_ref());
        let is_left = |node: &&NodeId| {
            cores().any(|core| {
                core.node_id() == **node && core.survivor().is_some() && core.integrity() != Integrity::Lost
            })
        };
        let is_short = |half: &BTreeSet<NodeId>| {
            let left = half.iter().filter(is_left).count();
            left < half.len() && left <= half.len() / 2 + 1
        };
        let latest = cores().max_by_key(|core| core.applied()).unwrap().membership();
        if world.leader().is_some() || !(is_short(&latest.voters) || is_short(&latest.outgoing)) {
            return;
        }
        world.run_for(millis(10_000));
        let logs = Vec::from_iter(world.machines.values().filter_map(|it| it.core.as_ref()?.survivor()));
        if world.leader().is_none() && logs.iter().any(|log| log.suspects_old_disk) {
            // Otherwise it must lose nothing.
            if self.has_hidden_old_disk {
                world.acknowledged.clear();
            }
            world.call(logs.iter().max().unwrap().member, DirectCall::ForceQuorum(Default::default()));
        }
    }

    fn victim(&mut self) -> MemberId {
        let voter = self.voters.iter().copied().choose(&mut self.world.random).unwrap();
        let anyone = MemberId(self.world.random.random_range(1..=MEMBERS));
        *[self.world.leader().unwrap_or(voter), voter, voter, anyone].choose(&mut self.world.random).unwrap()
    }

    fn disturb(&mut self, size: usize) {
        let (victim, other) = (self.victim(), self.victim());
        let world = &mut self.world;
        let a_while_later = world.now + millis(world.random.random_range(0..3000));
        match world.random.random_range(0..24) {
            0..=1 => world.kill(victim),
            2 => world.cut_power(victim),
            3 => ids(1..=MEMBERS).into_iter().for_each(|member| world.cut_power(member)),
            4..=9 => world.start_all(),
            10 => world.isolate(&[victim, other].into()),
            11 => drop(world.cuts.insert((victim, other))),
            12..=14 => world.cuts.clear(),
            15 => world.machine(victim).frozen_until = a_while_later,
            16 => world.machine(victim).disk_hangs_until = a_while_later,
            17..=18 => {
                let voters = ids(1..=MEMBERS).into_iter().choose_multiple(&mut world.random, size);
                self.voters = voters.into_iter().collect();
                world.ask_for_voters(&self.voters);
            }
            19 => self.wipeable.into_iter().for_each(|member| world.wipe(member)),
            20..=21 => {
                for (member, machine) in &world.machines {
                    self.backups.entry(*member).or_default().push(machine.log.clone());
                }
            }
            _ => self.restore_old_disk(),
        }
    }

    fn restore_old_disk(&mut self) {
        let (world, Some(member)) = (&mut self.world, self.restorable) else { return };
        let Some(old) = self.backups.get(&member).and_then(|logs| logs.choose(&mut world.random)) else {
            return;
        };
        if world.random.random() {
            world.kill(member)
        } else {
            world.cut_power(member)
        }
        world.machine(member).log.clone_from(old);
        world.start(member);
        self.has_hidden_old_disk = true;
    }
}

/// `EBB_SEEDS=FIRST..END` runs other seeds than the quick set.
#[test]
fn random_faults_lose_nothing_and_the_quorum_settles() {
    let seeds = std::env::var("EBB_SEEDS").unwrap_or_else(|_| "0..24".into());
    let (first, end) = seeds.split_once("..").expect("EBB_SEEDS looks like 0..1000");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> = seeds.filter(|seed| catch_unwind(|| Storm::run(*seed)).is_err()).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let (first, second) = (Storm::run(7), Storm::run(7));
    assert_eq!(
        (first.now, first.leaders, first.acknowledged),
        (second.now, second.leaders, second.acknowledged)
    );
}
