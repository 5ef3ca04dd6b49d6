//! Power cuts in a cluster's creation, and disks that go back to it.
//!
//! The first coordinator sees the same in both. The first must end with no person, and the second must lose nothing.

use std::collections::BTreeMap;

use ebb_api::{Founding, RequestRecord, VolumeLabel};
use ebb_orchestrator::Entry;
use ebb_protocol::{MemberId, Time};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tracing::info;

use crate::environment::{HostId, Random, millis};
use crate::faults::Fault;
use crate::member::{Disk, End};
use crate::scenario::{CLUSTER, Plot, Scenario};
use crate::verdict::{catch, require};
use crate::world::World;
use crate::{Broken, Summary, salvage};

const ABSENCE: Time = millis(30_000);
const NEVER: Time = millis(86_400_000);

/// What else goes wrong with a power cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Besides {
    Nothing,
    /// It may meet the new founding.
    AnotherCut,
    LostStore,
    /// If the coordinators aren't seated yet.
    DeadSeed,
}

impl Besides {
    pub const ALL: [Besides; 4] = [Self::Nothing, Self::AnotherCut, Self::LostStore, Self::DeadSeed];
}

fn scenario(seed: u64) -> Scenario {
    let faults = vec![Fault::BreakSession];
    let plot = Plot::Storm { faults, length: millis(500), mean_gap: millis(700), during_creation: false };
    let mut scenario = Scenario { plot, ..Scenario::random(seed) };
    // The upgrade is never finalized in one run of four.
    scenario.finalizes_after = if seed % 4 == 3 { Some(NEVER) } else { scenario.finalizes_after };
    scenario.conditions.loses_disks_freely = false;
    scenario
}

/// The steps of an undisturbed creation before and after each that saves something, until the first write.
pub fn steps(seed: u64) -> Result<Vec<u64>, Broken> {
    let (mut step, mut saved, mut steps) = (0, (0, 0), Vec::new());
    catch(|| {
        World::new(scenario(seed)).run_with(|world| {
            let logged: usize = world.members.values().map(|it| it.disk.quorum_log.bytes.len()).sum();
            let before = std::mem::replace(&mut saved, (world.orchestrator.store.len(), logged));
            if step > 0 && saved != before && world.checks.history.acknowledged == 0 {
                steps.extend([step - 1, step]);
            }
            step += 1;
        })
    })?;
    steps.dedup();
    Ok(steps)
}

/// The power fails at one of a creation's steps.
pub fn cut_short(seed: u64) -> Result<Summary, Broken> {
    let random = &mut Random::seed_from_u64(seed.rotate_left(16));
    let step = *steps(seed)?.choose(random).expect("a creation saves something");
    cut_at(seed, step, Besides::ALL[random.random_range(0..Besides::ALL.len())])
}

pub fn cut_at(seed: u64, cut_step: u64, besides: Besides) -> Result<Summary, Broken> {
    let (mut step, mut second_cut, mut is_cut_again) = (0, None, besides == Besides::AnotherCut);
    salvage::play_with(scenario(seed), move |world| {
        if step == cut_step {
            cut_power(world, besides);
        }
        if is_cut_again && matches!(founding(world), Some(Founding::Again { .. })) {
            let span = 10 * (world.env.conditions.latency + world.env.conditions.sync);
            (is_cut_again, second_cut) = (false, Some(world.env.now + world.env.up_to(span)));
        }
        if second_cut.take_if(|due| world.env.now >= *due).is_some() {
            cut_power(world, Besides::Nothing);
        }
        require!(Convergence, !world.checks.are_waived, "a creation that was cut short needs a person");
        step += 1;
    })
}

fn founding(world: &World) -> Option<Founding> {
    world.orchestrator.objects()?.clusters.get(CLUSTER)?.state.founding
}

fn is_initialised(world: &World) -> bool {
    world.orchestrator.snapshot().is_some_and(|snapshot| snapshot.cluster.state.initialised)
}

fn cut_power(world: &mut World, besides: Besides) {
    info!("FAULT the power fails, and besides: {besides:?}");
    let seed = world.orchestrator.snapshot().and_then(|snapshot| snapshot.cluster.state.seed);
    let seed = seed.filter(|_| founding(world) == Some(Founding::Unseated));
    world.stop_everything(End::PowerLost, millis(1000));
    match (besides, seed.map(|seed| world.env.hosts[&seed])) {
        // A volume gets its folder once the request is saved.
        (Besides::LostStore, _) if !world.members.is_empty() => world.orchestrator.store.clear(),
        (Besides::DeadSeed, Some(host)) => world.host(host).is_destroyed = true,
        _ => {}
    }
}

/// Of the store and of every machine in the seed's zone, as the seed begins to lead.
#[derive(Clone)]
struct Snapshots {
    store: Vec<Vec<Entry>>,
    records: BTreeMap<HostId, Vec<RequestRecord>>,
    volumes: BTreeMap<MemberId, (Disk, VolumeLabel)>,
}

/// Once the cluster has taken writes, the store and one zone go back to its first moment, and the rest boot late.
pub fn behind_a_cut(seed: u64) -> Result<Summary, Broken> {
    let (mut snapshots, mut returns_at) = (None::<Snapshots>, None);
    let mut is_over = false;
    salvage::play_with(scenario(seed), move |world| match (&snapshots, returns_at) {
        _ if is_over => {}
        // Half of the stores don't even know of the bootstrap.
        (None, _) if seed.is_multiple_of(2) && !is_initialised(world) => {}
        (None, _) => snapshots = world.checks.voters.first().map(|seed| Snapshots::take(world, *seed)),
        (Some(snapshots), None) if world.story.is_stormy() && world.checks.history.acknowledged > 0 => {
            snapshots.clone().boot(world);
            returns_at = Some(world.env.now + ABSENCE);
        }
        (_, Some(due)) if world.env.now >= due => {
            info!("the other zones are back");
            for host in Vec::from_iter(world.hosts.keys().copied()) {
                world.host(host).is_destroyed = false;
                world.switch_on(host);
            }
            is_over = true;
        }
        _ => {}
    })
}

impl Snapshots {
    fn take(world: &World, seed: MemberId) -> Snapshots {
        let zone = world.env.hosts[&seed].zone;
        let hosts = world.hosts.iter().filter(|(id, _)| id.zone == zone);
        let members = world.members.iter().filter(|(_, member)| member.host.zone == zone);
        Snapshots {
            store: world.orchestrator.store.clone(),
            records: hosts.map(|(id, host)| (*id, host.records.clone())).collect(),
            volumes: members.map(|(id, member)| (*id, (member.durable(), member.label.clone()))).collect(),
        }
    }

    fn boot(mut self, world: &mut World) {
        info!("FAULT the power fails, and only {:?} boot, from their first snapshots", self.records.keys());
        world.expect_repair_within(ABSENCE + millis(5000));
        world.stop_everything(End::PowerLost, millis(1000));
        world.orchestrator.store = self.store;
        for (id, host) in &mut world.hosts {
            match self.records.remove(id) {
                Some(records) => host.records = records,
                None => host.is_destroyed = true,
            }
        }
        for (id, volume) in self.volumes {
            world.members.entry(id).and_modify(|member| (member.disk, member.label) = volume);
        }
        world.nemesis.losses.may_be_stuck = true;
    }
}
