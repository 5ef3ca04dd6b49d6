//! The power fails everywhere, and one coordinator's machine comes back only long after it has counted as lost.
//!
//! The coordinators must wait for it, and `status` must give the command that ends the wait. In half of the runs a person
//! gives it. With every other disk current, each shard must then be served. Otherwise one machine's blocks are rolled back
//! as well, and Ebb may go on waiting, but must lose nothing. The power may fail again just after the quorum has resumed.

use ebb_protocol::{MemberId, ShardId, Time};
use tracing::info;

use crate::environment::{HostId, millis};
use crate::faults::{Fault, UserRequest};
use crate::member::{Disk, End};
use crate::scenario::{Plot, Scenario};
use crate::verdict::require;
use crate::world::World;
use crate::{Broken, Summary, salvage};

const ABSENCE: Time = millis(60_000);
const UNTIL_A_PERSON_LOOKS: Time = millis(20_000);

#[derive(Clone, Copy, PartialEq)]
enum Rollback {
    None,
    /// Of any machine, by a moment.
    Anyone,
    /// Of the coordinator that committed a failover with the dead one, while the third was cut off.
    BeforeProposal,
    /// The same, but only the failover's activation is lost.
    BeforeActivation,
}

#[derive(Clone, Copy)]
enum Stage {
    Beginning,
    Snapshot,
    PowerCut,
    Wait(HostId),
    Return(HostId),
    Over,
}

#[derive(Clone)]
struct DeadMachine {
    rollback: Rollback,
    forgets: bool,
    cuts_again: bool,
    second_cut: Option<Time>,
    stage: Stage,
    due: Time,
    /// The dead one, the one that is rolled back, and the third.
    voters: Vec<MemberId>,
    snapshot: Option<(MemberId, Disk)>,
    map_versions: Vec<(MemberId, u64)>,
}

pub fn dead_machine(seed: u64) -> Result<Summary, Broken> {
    use Rollback::{Anyone, BeforeActivation, BeforeProposal};
    let rollback = [Rollback::None, Anyone, BeforeProposal, BeforeActivation][seed as usize % 4];
    let faults = vec![Fault::BreakSession, Fault::Request(UserRequest::Replace)];
    let plot = Plot::Storm { faults, length: millis(1000), mean_gap: millis(700), during_creation: false };
    let mut scenario = Scenario { plot, zones: 5, ..Scenario::random(seed) };
    (scenario.spec.members, scenario.spec.coordinators, scenario.spec.coordinator_zones) = (10, 3, Some(3));
    let conditions = &mut scenario.conditions;
    (conditions.client_gap, conditions.mishap, conditions.loses_disks_freely) = (millis(30), 0.0, false);
    let (due, voters, snapshot, map_versions) = Default::default();
    let mut play = DeadMachine {
        rollback,
        forgets: (seed / 12).is_multiple_of(2),
        cuts_again: seed / 4 % 3 == 2,
        second_cut: None,
        stage: Stage::Beginning,
        due,
        voters,
        snapshot,
        map_versions,
    };
    salvage::play_with(scenario, move |world| play.step(world))
}

impl DeadMachine {
    fn step(&mut self, world: &mut World) {
        let now = world.env.now;
        let is_proposed = world.checks.records.first().is_some_and(|record| record.proposed.is_some());
        if self.cuts_again && matches!(self.stage, Stage::Return(_)) && world.checks.voters.len() == 1 {
            (self.cuts_again, self.second_cut) = (false, Some(now + world.env.up_to(millis(4000))));
        }
        if self.second_cut.take_if(|due| now >= *due).is_some() {
            info!("FAULT the power fails again");
            world.stop_everything(End::PowerLost, millis(3000));
        }
        match self.stage {
            Stage::Snapshot if is_proposed || now >= self.due => self.take_snapshot(world),
            _ if now < self.due => {}
            Stage::Beginning if world.story.is_stormy() => {
                world.expect_repair_within(ABSENCE + millis(10_000));
                self.stage = Stage::Snapshot;
                if self.rollback == Rollback::BeforeActivation {
                    fail_over(world);
                    self.due = now + millis(3000);
                }
            }
            Stage::PowerCut => self.cut_power(world),
            Stage::Wait(host) => self.attend(world, host),
            Stage::Return(host) => {
                require!(
                    Convergence,
                    self.rollback != Rollback::None || !self.forgets || world.serves_every_shard(),
                    "a forgotten machine keeps a shard from being served"
                );
                info!("the dead machine is back");
                world.hosts.entry(host).and_modify(|host| host.is_destroyed = false);
                world.switch_on(host);
                self.stage = Stage::Over;
            }
            Stage::Beginning | Stage::Snapshot | Stage::Over => {}
        }
    }

    fn take_snapshot(&mut self, world: &mut World) {
        self.voters = Vec::from_iter(world.checks.voters.iter().copied());
        let seat = |voter: &MemberId| world.members[voter].awake().and_then(|it| it.seat.as_ref());
        self.voters.sort_by_key(|voter| seat(voter).is_none_or(|seat| seat.core.serving_term().is_none()));
        let old = match self.rollback {
            Rollback::None => None,
            Rollback::Anyone => world.env.pick(world.members.keys().copied()),
            Rollback::BeforeProposal | Rollback::BeforeActivation => {
                world.isolate(&self.voters[2..], millis(1500));
                Some(self.voters[1])
            }
        };
        self.snapshot = old.map(|id| (id, world.members[&id].durable()));
        self.map_versions = world.members.iter().map(|(id, it)| (*id, it.durable().map_version)).collect();
        if self.rollback == Rollback::BeforeProposal {
            fail_over(world);
        }
        (self.stage, self.due) = (Stage::PowerCut, world.env.now + world.env.up_to(millis(1400)));
    }

    fn cut_power(&mut self, world: &mut World) {
        let host = world.env.hosts[&self.voters[0]];
        info!("FAULT the power fails, and host {host} stays dead");
        world.stop_everything(End::PowerLost, millis(3000));
        world.hosts.entry(host).and_modify(|host| host.is_destroyed = true);
        if let Some((id, disk)) = self.snapshot.take() {
            info!("member {id} is rolled back");
            world.members.entry(id).and_modify(|member| member.disk = disk);
            world.nemesis.losses.may_be_stuck = true;
            // Notes that nobody asked for trail by a second, so only the logs may be left to tell.
            if world.env.chance(0.7) {
                for &(id, version) in &self.map_versions {
                    world
                        .members
                        .entry(id)
                        .and_modify(|it| it.disk.map_version = version.max(it.disk.synced_map_version));
                }
            }
        }
        (self.stage, self.due) = (Stage::Wait(host), world.env.now + UNTIL_A_PERSON_LOOKS);
    }

    fn attend(&mut self, world: &mut World, host: HostId) {
        let snapshot = world.orchestrator.snapshot().expect("the orchestrator has started again");
        let status = world.status_from(&snapshot, world.story.fresh_observation(world.env.now));
        let advice = status.waiting_on.concat();
        // A replacement may have taken its seat before the cut.
        let has_a_seat = world.checks.voters.len() == 3 && world.checks.voters.contains(&self.voters[0]);
        // A snapshot may be from before its voter had a log, and then no command would help.
        let is_advised = self.rollback != Rollback::None || advice.contains(&format!("`ebb forget {host}`"));
        require!(
            Invariant,
            !has_a_seat || !world.serves_every_shard() && is_advised,
            "the coordinators don't wait for a machine that may know better: {advice}"
        );
        if self.forgets {
            world.give_up_awaited_hosts(&snapshot, &advice);
        }
        (self.stage, self.due) = (Stage::Return(host), world.env.now + ABSENCE - UNTIL_A_PERSON_LOOKS);
    }
}

fn fail_over(world: &mut World) {
    let replicas = world.replicas_of(ShardId(0)).into_iter().filter(|it| !world.checks.voters.contains(it));
    world.env.pick(replicas).into_iter().for_each(|replica| world.crash_member(replica, millis(5000)));
}
