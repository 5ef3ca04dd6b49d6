//! One member is slow for good, in a place where that once went badly.

use std::time::Duration;

use ebb_api::{Command, Scale, Stage};
use ebb_protocol::admin::Hindrance;

use crate::environment::{Drag, Zone, millis};
use crate::faults::Slowness;
use crate::scenario::{CLUSTER, Plot, Scenario};
use crate::verdict::{self, require};
use crate::world::World;
use crate::{Broken, Summary};

/// One member's syncs take 150 ms for good. Once it is sidelined, every other zone loses a member. Their volumes must
/// be destroyed without waiting for the slow member to be emptied.
pub fn slow_survivor(seed: u64) -> Result<Summary, Broken> {
    let plot = Plot::Limp { slowness: Slowness::Disk, shrinks: false };
    let mut has_begun = false;
    let before_step = |world: &mut World| {
        let Some(slow) = world.nemesis.crippled else { return };
        world.env.drags.entry(slow).and_modify(|drag| drag.by = millis(150));
        let seen = world.story.fresh_observation(world.env.now).into_iter().flat_map(|seen| &seen.blocked);
        let Some(verdict) = seen.into_iter().find(|it| it.kind == Hindrance::Sidelined) else { return };
        let destroyed = world.orchestrator.ledger().filter(|it| it.stage == Stage::Destroyed).count();
        let is_emptied = verdict.text.contains("others take its replicas");
        require!(Convergence, destroyed == 4 || !is_emptied, "the shrink waited until {}", verdict.text);
        if !std::mem::replace(&mut has_begun, true) {
            let members = |zone| (zone, 1 + u32::from(zone == world.env.hosts[&slow].zone));
            let zones = (0..world.scenario.zones).map(Zone).map(members);
            let zones = zones.map(|(zone, members)| (zone.to_string(), members)).collect();
            let scale = Scale { members: 6, zones: Some(zones), ..Scale::default() };
            assert!(
                world.command(Command::Scale { cluster: CLUSTER.into(), scale }),
                "the shrink is possible"
            );
        }
    };
    verdict::catch(|| World::new(Scenario { plot, ..Scenario::limp(seed) }).run_with(before_step))
}

/// The bad link is that of the coordinators' leader, so it hears every member late, as if all were overloaded.
pub fn leader_on_a_bad_link(seed: u64) -> Result<Summary, Broken> {
    slow_leader(seed, Plot::Limp { slowness: Slowness::Link, shrinks: false }, millis(750))
}

/// During a shrink, the leader's syncs are too slow for a proof to fit in its ticket, yet far from hung.
pub fn leader_on_a_slow_disk(seed: u64) -> Result<Summary, Broken> {
    slow_leader(seed, Plot::Limp { slowness: Slowness::Disk, shrinks: true }, millis(1400))
}

fn slow_leader(seed: u64, plot: Plot, by: Duration) -> Result<Summary, Broken> {
    let mut has_begun = false;
    let before_step = |world: &mut World| {
        let Some(chosen) = world.nemesis.crippled.filter(|_| !std::mem::replace(&mut has_begun, true)) else {
            return;
        };
        let leader =
            world.story.fresh_observation(world.env.now).expect("it has just converged").quorum.leader;
        let drag = world.env.drags.remove(&chosen).expect("it was made slow");
        world.env.drags.insert(leader, Drag { by, ..drag });
        world.nemesis.crippled = Some(leader);
    };
    verdict::catch(|| World::new(Scenario { plot, ..Scenario::limp(seed) }).run_with(before_step))
}
