//! A cluster on which everything is slow and lossy at once, with no single fault to blame.

use std::time::Duration;

use crate::environment::millis;
use crate::faults::{DiskFault, Fault};
use crate::scenario::{Conditions, Plot, Scenario};
use crate::verdict::require;
use crate::world::World;
use crate::{Broken, Summary, salvage};

const REPAIR_LIMIT: Duration = Duration::from_secs(60);

/// One shard takes 100 KB values about 60 times a second, on disks that take up to 60 ms to sync and a network that
/// loses, repeats or delays one message in twenty. A replica loses its disk, and the shard must regain its third copy
/// before the conditions improve. If the disk had one of three coordinators' logs and the power fails too, the quorum must
/// first restart in a new lineage, and after any power cut a person must vouch for the other two disks. The time counts
/// from then.
pub fn rough(seed: u64) -> Result<Summary, Broken> {
    let (members, coordinators) = if seed.is_multiple_of(2) { (7, 5) } else { (8, 3) };
    let mut scenario = Scenario::shrink(seed, None);
    scenario.zones = 4;
    scenario.spec.members = members;
    scenario.spec.coordinators = coordinators;
    scenario.spec.coordinator_zones = Some(coordinators.min(4));
    scenario.spec.shards = Some(1);
    let conditions = Conditions {
        latency: millis(20),
        sync: millis(60),
        copy: millis(2000),
        client_gap: millis(30),
        mishap: 0.05,
        trim: 0.2,
        compact_after_bytes: 1 << 20,
        value_bytes: 100_000,
        ..scenario.conditions
    };
    scenario.conditions = conditions;
    // The storm only opens the way for the one fault.
    let (faults, length) = (vec![Fault::BreakSession], millis(1000));
    scenario.plot = Plot::Storm { faults, length, mean_gap: length, during_creation: false };

    let (mut loss, mut needs_restart, mut is_repaired) = (None, false, false);
    let mut awaits_a_person = false;
    let before_step = move |world: &mut World| {
        let Some(record) = world.checks.records.first().filter(|_| !is_repaired) else { return };
        let (is_settled, Some(active)) = (record.is_settled(), &record.active) else { return };
        let (now, epoch, primary) = (world.env.now, active.epoch.number, active.epoch.primary);
        match loss {
            None if world.story.is_stormy() && is_settled => {
                // The fault is held back until the cluster can afford it.
                let is_one_of_three = coordinators == 3 && world.checks.voters.contains(&primary);
                world.strike(Fault::Disk(DiskFault::Empty), primary);
                loss = world.process(primary).is_none().then_some((now, epoch));
                let has_lost_power = world.members.values().all(|member| member.high_water.quorum.is_empty());
                needs_restart = is_one_of_three && has_lost_power;
            }
            None => {}
            Some((_, old_epoch))
                if needs_restart && world.members.keys().all(|id| world.lineage_of(*id) == 0) =>
            {
                require!(Saved, epoch == old_epoch, "two unconfirmed logs of three have elected a leader");
                loss = Some((now, old_epoch));
            }
            Some((_, old_epoch)) if epoch == old_epoch && world.has_too_few_witnesses(record) => {
                require!(Saved, !world.is_served(record.id), "two rebooted disks serve beside an empty one");
                awaits_a_person = record.proposed.as_ref().is_none_or(|it| it.decision().is_none());
                loss = Some((now, old_epoch));
            }
            Some((lost_at, old_epoch)) => {
                require!(
                    Saved,
                    !awaits_a_person || epoch == old_epoch,
                    "the shard went on with no person's word"
                );
                is_repaired = epoch > old_epoch && is_settled;
                require!(
                    Convergence,
                    now < lost_at + REPAIR_LIMIT,
                    "the shard is still short of a full copy"
                );
                world.env.conditions.mishap = if is_repaired { 0.0 } else { conditions.mishap };
                world.env.conditions.client_gap = conditions.client_gap;
            }
        }
    };
    salvage::play_with(scenario, before_step)
}
