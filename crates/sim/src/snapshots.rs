//! Runs in which a backup takes one consistent snapshot after another, under the ordinary faults, over links that delay
//! and lose its messages.
//!
//! A snapshot is judged by the true logs at its instant. Each of its entries must have been written by then, nothing
//! later may have been committed or acknowledged, and the entry must be the one that its shard commits.

use std::collections::BTreeMap;

use ebb_protocol::backup::{Hold, ShardSnapshot, Slots, SnapshotTaker};
use ebb_protocol::{BootId, MemberId, Time};
use tracing::info;

use crate::checks::logs::Instant;
use crate::environment::millis;
use crate::member::Input;
use crate::scenario::Scenario;
use crate::verdict::require;
use crate::world::World;
use crate::{Broken, Summary, salvage};

const ATTEMPT_EVERY: Time = millis(150);
const ABANDONED_AFTER: Time = millis(4000);

#[derive(Clone)]
enum Message {
    Hold(MemberId),
    Held(MemberId, BootId, Vec<Slots>),
    Release(MemberId, BootId),
    Confirm(MemberId, BootId),
    Confirmed(Vec<ShardSnapshot>),
}

#[derive(Clone, Default)]
struct Attempt {
    taker: SnapshotTaker,
    holders: Vec<(MemberId, BootId)>,
    instant: Option<Instant>,
}

#[derive(Clone, Default)]
struct Backup {
    /// By when they began, which is also their id.
    attempts: BTreeMap<Time, Attempt>,
    next_attempt: Time,
    in_flight: Vec<(Time, Time, Message)>,
    last_snapshot: Option<Time>,
}

pub fn play(scenario: Scenario) -> Result<Summary, Broken> {
    let (mut backup, snapshots) = (Backup::default(), &std::cell::Cell::new(false));
    let summary = salvage::play_with(scenario, move |world| {
        backup.step(world);
        snapshots.set(snapshots.get() || backup.last_snapshot.is_some());
    })?;
    crate::verdict::catch(|| require!(Cuts, snapshots.get(), "no cut was ever confirmed")).map(|()| summary)
}

impl Backup {
    fn step(&mut self, world: &mut World) {
        let now = world.env.now;
        if now >= self.next_attempt && (world.story.is_stormy() || self.last_snapshot.is_none()) {
            self.next_attempt = now + world.env.between(millis(1), 2 * ATTEMPT_EVERY);
            self.attempts.retain(|began, _| now < *began + ABANDONED_AFTER);
            self.attempts.insert(now, Attempt::default());
            for member in Vec::from_iter(world.members.keys().copied()) {
                self.send(world, now, Message::Hold(member));
            }
        }
        for (_, began, message) in Vec::from_iter(self.in_flight.extract_if(.., |(due, ..)| *due <= now)) {
            self.deliver(world, began, message);
        }
    }

    fn send(&mut self, World { env, .. }: &mut World, began: Time, message: Message) {
        let delay = if env.chance(0.03) { env.up_to(millis(2000)) } else { env.latency() };
        if !env.chance(env.conditions.mishap) {
            self.in_flight.push((env.now + delay, began, message));
        }
    }

    fn deliver(&mut self, world: &mut World, began: Time, message: Message) -> Option<()> {
        match message {
            Message::Hold(member) | Message::Release(member, _) | Message::Confirm(member, _) => {
                self.at_member(world, member, began, message)?
            }
            Message::Held(member, boot, slots) => {
                let attempt = self.attempts.get_mut(&began)?;
                attempt.holders.push((member, boot));
                if attempt.taker.held(member, slots) {
                    attempt.instant = Some(world.checks.logs.instant());
                }
                attempt.instant.as_ref()?;
                for (member, boot) in std::mem::take(&mut attempt.holders) {
                    self.send(world, began, Message::Release(member, boot));
                }
            }
            Message::Confirmed(shards) => {
                let snapshot = self.attempts.get_mut(&began)?.taker.confirmed(shards)?;
                info!("the cut begun at {began:?} is confirmed: {snapshot:?}");
                world.checks.logs.check_snapshot(&self.attempts.remove(&began)?.instant?, &snapshot);
                self.last_snapshot = Some(began);
            }
        }
        Some(())
    }

    fn at_member(
        &mut self,
        world: &mut World,
        member: MemberId,
        began: Time,
        message: Message,
    ) -> Option<()> {
        let (now, snapshot) = (world.env.now, began.as_nanos() as u64);
        let limit = world.env.between(millis(50), millis(500));
        let process = world.process(member)?;
        if process.paused.is_some() {
            self.in_flight.push((now + millis(20), began, message));
            return None;
        }
        let (node, boot) = (&mut process.node, process.id.1);
        node.set_time(process.clock.read(now));
        match message {
            Message::Hold(_) => {
                let held =
                    node.hold(Hold { snapshot, limit, is_for_export: began.as_millis().is_multiple_of(3) });
                self.send(
                    world,
                    began,
                    Message::Held(member, boot, held.into_iter().map(|it| it.slots).collect()),
                );
            }
            Message::Release(_, to) if to == boot => {
                node.release(snapshot);
                self.in_flight.push((now, began, Message::Confirm(member, boot)));
            }
            Message::Confirm(_, to) if to == boot => {
                let (shards, is_open) = node.take_confirmed(snapshot);
                self.in_flight.extend(is_open.then(|| (now + millis(5), began, message)));
                self.send(world, began, Message::Confirmed(shards));
                return None;
            }
            _ => return None,
        }
        world.deliver(member, Some(boot), Input::EndOfBatch);
        Some(())
    }
}
