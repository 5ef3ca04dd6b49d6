//! A quorum that is restarted by force while all its voters are away, and comes back during the recovery or after it.
//!
//! It may be restarted twice, the second time on a member that has heard nothing of the first.

use std::collections::BTreeSet;

use ebb_api::Volume;
use ebb_coordinator::quorum::DirectCall;
use ebb_protocol::admin::{Inventory, MemberSpec};
use ebb_protocol::store::Store;
use ebb_protocol::{Lineage, MemberId, Time};
use tracing::info;

use crate::environment::{HostId, Partition, Side, millis};
use crate::faults::Fault;
use crate::member::End;
use crate::operator::Caller;
use crate::scenario::{Plot, Scenario};
use crate::verdict::require;
use crate::world::World;
use crate::{Broken, Summary, salvage};

/// Time for a member to give up on a silent leader.
const SESSIONS_END_WITHIN: Time = millis(8000);
/// Time for a member to start, and for a few rounds of a leader's calls.
const NEWS_SPREADS_WITHIN: Time = millis(6000);

#[derive(Clone, Copy, PartialEq)]
enum Absence {
    /// They keep their leader and their sessions, and return before the shards are recovered.
    CutOff,
    /// They return at about that time, or once the cluster has gone on without them.
    SwitchedOff { until_recovered: bool },
}

#[derive(Clone, Copy)]
enum Stage {
    Leaving,
    /// This many restarts are still to come.
    Restarting(u32),
    Returning,
    Back,
}

#[derive(Clone)]
struct OldQuorum {
    absence: Absence,
    restarts: u32,
    stage: Stage,
    due: Time,
    cuts: Vec<Partition>,
    hosts: BTreeSet<HostId>,
    /// Of the latest restart.
    lineage: Lineage,
}

pub fn old_quorum(seed: u64) -> Result<Summary, Broken> {
    let (faults, length) = (vec![Fault::BreakSession], millis(1000));
    let plot = Plot::Storm { faults, length, mean_gap: millis(500), during_creation: false };
    let mut scenario = Scenario { plot, ..Scenario::random(seed) };
    scenario.spec.members = scenario.spec.members.max(2 * scenario.spec.coordinators + 2);
    scenario.conditions.client_gap = millis(40);
    let absence = match seed % 3 {
        0 => Absence::CutOff,
        way => Absence::SwitchedOff { until_recovered: way == 2 },
    };
    let (due, cuts, hosts, lineage) = Default::default();
    let restarts = 1 + (seed / 3 % 2) as u32;
    let mut play = OldQuorum { absence, restarts, stage: Stage::Leaving, due, cuts, hosts, lineage };
    salvage::play_with(scenario, move |world| play.step(world))
}

impl OldQuorum {
    fn step(&mut self, world: &mut World) {
        if self.lineage > 0 {
            check_served_epochs(world);
            note_epochs_of_the_old_quorum(world);
        }
        let now = world.env.now;
        if now < self.due {
            return;
        }
        match self.stage {
            Stage::Leaving if world.story.is_stormy() => {
                world.nemesis.losses.may_be_stuck = true;
                self.send_away(world, &Vec::from_iter(world.checks.voters.iter().copied()));
                (self.stage, self.due) = (Stage::Restarting(self.restarts), now + SESSIONS_END_WITHIN);
            }
            Stage::Restarting(left) => {
                let Some(founder) = self.restart(world) else { return self.due = now + millis(500) };
                self.stage = if left > 1 { Stage::Restarting(left - 1) } else { Stage::Returning };
                if left > 1 {
                    self.cut_off(world, &[founder]);
                }
                self.due = now + world.env.between(millis(100), millis(2000));
            }
            Stage::Returning => {
                self.cuts.drain(..).for_each(|cut| world.env.heal(cut));
                let is_recovered = world.checks.records.iter().all(|record| {
                    record.active.as_ref().is_some_and(|active| active.epoch.number > self.lineage)
                });
                // The story gives up on a recovery that doesn't end.
                if self.absence == (Absence::SwitchedOff { until_recovered: true }) && !is_recovered {
                    return self.due = now + millis(2000);
                }
                info!("the old coordinators are back");
                self.hosts.iter().for_each(|host| world.switch_on(*host));
                (self.stage, self.due) = (Stage::Back, now + NEWS_SPREADS_WITHIN);
            }
            Stage::Back => {
                self.check_that_one_quorum_is_left(world);
                self.due = now + millis(500);
            }
            Stage::Leaving => {}
        }
    }

    fn send_away(&mut self, world: &mut World, voters: &[MemberId]) {
        info!("FAULT the coordinators {voters:?} go away");
        if self.absence == Absence::CutOff {
            return self.cut_off(world, voters);
        }
        self.hosts.extend(voters.iter().map(|voter| world.env.hosts[voter]));
        self.hosts.iter().for_each(|host| world.switch_off(*host, End::PowerLost));
    }

    fn cut_off(&mut self, world: &mut World, members: &[MemberId]) {
        let side = Side::of(members);
        for (from, to) in [(side, Side::Everyone), (Side::Everyone, side)] {
            let cut = Partition { from, to, holds: false };
            world.env.cut(cut);
            self.cuts.push(cut);
        }
    }

    /// Returns the founder. The orchestrator's clock puts the lineage above the last one, which it may not know.
    fn restart(&mut self, world: &mut World) -> Option<MemberId> {
        let snapshot = world.orchestrator.snapshot()?;
        let is_fit = |id: &MemberId| {
            let process = world.members.get(id).and_then(|member| member.awake());
            process.is_some_and(|it| !it.has_session() && it.seat.is_none()) && snapshot.stage(*id).is_none()
        };
        let founder = world.env.pick(Vec::from_iter(snapshot.volumes.keys().copied().filter(is_fit)))?;
        let spec = |volume: &Volume| MemberSpec {
            id: volume.member,
            zone: volume.zone.clone(),
            host: volume.host.clone(),
            capacity_bytes: volume.size,
        };
        let inventory = Inventory {
            members: snapshot.volumes.values().map(spec).collect(),
            last_member: snapshot.cluster.state.next_member,
            shards: snapshot.cluster.layout.shards,
            lineage: self.lineage,
        };
        info!("FAULT the quorum is restarted on member {founder}");
        world.call_directly(founder, Caller::NOBODY, DirectCall::ForceQuorum(inventory));
        let lineage = world.take_seat(founder).0.core.survivor().map_or(0, |log| log.lineage);
        require!(
            Invariant,
            lineage > self.lineage,
            "a restart takes lineage {lineage:x} after {:x}",
            self.lineage
        );
        self.lineage = lineage;
        world.checks.follow_lineage(lineage);
        // It has one voter at first.
        world.checks.coordinator_zones = 1;
        Some(founder)
    }

    fn check_that_one_quorum_is_left(&self, world: &World) {
        for (&id, process) in world.members.iter().filter_map(|(id, member)| Some((id, member.awake()?))) {
            let leads = process.seat.as_ref().is_some_and(|seat| seat.core.serving_term().is_some());
            let takes_part = leads || process.has_session();
            require!(
                Invariant,
                !takes_part || world.lineage_of(id) >= self.lineage,
                "member {id} is still part of an earlier quorum"
            );
        }
    }
}

/// The checks follow only the latest quorum's map, but writes go on under the old one's until its members hear.
pub fn note_epochs_of_the_old_quorum(world: &mut World) {
    let seats = world.members.values().filter_map(|member| member.awake()?.seat.as_ref());
    let old = seats.filter(|seat| seat.core.lineage() == Some(0));
    old.flat_map(|seat| seat.core.map().records()).for_each(|record| world.checks.logs.note_record(record));
}

fn check_served_epochs(world: &World) {
    for (&id, process) in world.members.iter().filter_map(|(id, member)| Some((id, member.awake()?))) {
        let epochs = process.node.store().shards().into_iter().filter_map(|it| process.node.served_epoch(it));
        require!(
            Invariant,
            epochs.min().is_none_or(|epoch| epoch > world.lineage_of(id)),
            "member {id} serves for an earlier lineage than it knows of"
        );
    }
}
