//! `ebb wait`, started at the instant that the last fault ends. Once it returns, no shard may fail over.

use ebb_protocol::Time;
use ebb_protocol::map::Epoch;
use tracing::info;

use crate::environment::millis;
use crate::faults::{Fault, Reach, Slowness};
use crate::scenario::{Plot, Scenario};
use crate::verdict::require;
use crate::world::World;
use crate::{Broken, Summary, salvage};

/// Not a slow disk, whose last sync goes on after the fault's end.
const FAULTS: [Fault; 10] = [
    Fault::Crash(Reach::Member),
    Fault::Pause(Reach::Member),
    Fault::Pause(Reach::Shard),
    Fault::Pause(Reach::Zone),
    Fault::Partition(Reach::Member),
    Fault::Partition(Reach::Zone),
    Fault::HangDisk,
    Fault::Slow(Slowness::Link),
    Fault::BreakSession,
    Fault::LateOrders(Reach::Member),
];

pub fn aftermath(seed: u64) -> Result<Summary, Broken> {
    let faults = vec![FAULTS[seed as usize % FAULTS.len()]];
    let plot = Plot::Storm { faults, length: millis(1000), mean_gap: millis(400), during_creation: false };
    let mut scenario = Scenario { plot, ..Scenario::random(seed) };
    // A message that is lost or late is a fault that nobody could time the end of.
    scenario.conditions.mishap = 0.0;
    let (mut next_question, mut has_returned) = (Time::ZERO, false);
    let wait = move |world: &mut World| {
        let (now, repaired_at) = (world.env.now, world.nemesis.repaired_at);
        if world.story.is_creating() || world.story.is_stormy() || now <= repaired_at {
            return;
        }
        if has_returned {
            return check_that_none_fails_over(world);
        }
        has_returned = world.checks.reports.converged_at().is_some_and(|asked| asked > repaired_at);
        if has_returned {
            info!("`ebb wait` returns");
        } else if now >= next_question {
            next_question = now + millis(20);
            world.check_status();
        }
    };
    salvage::play_with(scenario, wait)
}

fn check_that_none_fails_over(world: &World) {
    let is_whole = |epoch: &Epoch| epoch.takes_writes() && epoch.replicas.iter().all(|replica| replica.full);
    for record in &world.checks.records {
        let epochs =
            record.active.iter().map(|it| &it.epoch).chain(record.proposed.iter().map(|it| &it.epoch));
        let holds = epochs.into_iter().all(is_whole);
        require!(TrueReports, holds, "shard {} fails over after `ebb wait` has returned", record.id);
    }
}
