//! The model world on plain hardware: messages and syncs take no time, and copies move at set rates.

mod story;
mod timing;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use ebb_director::Settings;
pub use ebb_model::Totals;
use ebb_model::{Delays, Flow, Hardware, Stream, World};
use ebb_protocol::control::{Answered, Heartbeat};
use ebb_protocol::neglect::Neglect;
use ebb_protocol::waits::Load;
use ebb_protocol::{BootId, MemberId};
use rand::Rng;
use rand::rngs::StdRng;

pub use self::story::{GIB, MIB, millis, seconds};
pub use self::timing::Timing;

pub const STEP: Duration = Duration::from_millis(5);

pub struct Cluster(World<Plain>);

pub struct Plain {
    /// Each shard's bytes.
    pub sizes: Vec<u64>,
    /// Bytes a second that a member can receive.
    pub bandwidth: u64,
    /// What every member reports.
    pub pace_percent: u8,
    /// Whether members report clients' requests.
    pub has_clients: bool,
    /// How long members say that they wait for each other, once clients write.
    pub timing: Option<Timing>,
    /// Whether they report the waits that they have measured instead.
    pub reports_measured_waits: bool,
    /// Where members that start from now on listen.
    pub on_one_machine: bool,
    /// Added to the time that the coordinators take to commit.
    pub commit_delay: Duration,
    neglect: Neglect,
}

impl Cluster {
    pub fn empty(seed: u64, settings: Settings) -> Self {
        let hardware = Plain {
            sizes: Vec::new(),
            bandwidth: 150 * MIB,
            pace_percent: 100,
            has_clients: false,
            timing: None,
            reports_measured_waits: false,
            on_one_machine: true,
            commit_delay: Duration::ZERO,
            neglect: Neglect::default(),
        };
        Self(World::new(seed, settings, hardware))
    }
}

impl Deref for Cluster {
    type Target = World<Plain>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Hardware for Plain {
    type Random = StdRng;
    const DELAYS: Delays = Delays {
        latency: Duration::ZERO,
        step: STEP,
        copy_opens: Duration::ZERO,
        copy_syncs: Duration::ZERO,
        copy_closes: Duration::ZERO,
    };

    fn address(&self, id: MemberId, boot: BootId) -> SocketAddr {
        ([127, 0, 0, if self.on_one_machine { 1 } else { id.0 as u8 }], boot.0 as u16).into()
    }

    fn started(_: &mut World<Self>, _: MemberId) -> Duration {
        STEP
    }

    fn commit_time(world: &mut World<Self>) -> Duration {
        STEP * world.random.random_range(1..=2) + world.commit_delay
    }

    fn sync_time(world: &mut World<Self>, id: MemberId) -> Option<Duration> {
        let Some(timing) = &world.timing else { return Some(Duration::ZERO) };
        let time = timing.disks.get(&id).filter(|_| timing.syncs_take_time).copied();
        (!timing.hung.contains_key(&id)).then_some(time.unwrap_or_default())
    }

    /// Without sizes, so that a story decides when the leader hears of a change in one.
    fn heartbeat(world: &mut World<Self>, id: MemberId) -> Heartbeat {
        let (waits, pace_percent) = (timing::waits(world, id), world.pace_percent);
        let answered = Answered::new(if world.has_clients { world.now.as_millis() as u64 } else { 0 }, 0, 0);
        let mut measured = world.measure(id, Load::default());
        let waits = if world.reports_measured_waits { std::mem::take(&mut measured.waits) } else { waits };
        Heartbeat { sizes: Vec::new(), waits, pace_percent, answered, ..measured }
    }

    fn step(world: &mut World<Self>) -> Vec<Flow> {
        // A member without a session doesn't wait for its next heartbeat to open one.
        let running = world.members.iter().filter(|(_, member)| member.runs());
        let unlinked = running.filter(|(_, member)| member.process.iter().all(|it| it.session.is_none()));
        for id in Vec::from_iter(unlinked.map(|(id, _)| *id)) {
            world.heartbeat_after(id, Duration::ZERO);
        }
        check_repairs(world);
        flows(world)
    }
}

/// Once a second, in every story.
fn check_repairs(world: &mut World<Plain>) {
    if world.now.subsec_nanos() == 0
        && let Some(seen) = world.peek()
    {
        let records = Vec::from_iter(world.map.records());
        world.hardware.neglect.check(world.now, &seen, &records).unwrap();
    }
}

/// A receiver shares its rate equally among its copies, and so does a source that is capped or slow to send.
fn flows(world: &World<Plain>) -> Vec<Flow> {
    let (mut incoming, mut outgoing) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for stream in world.streams() {
        *incoming.entry(stream.to).or_default() += 1;
        *outgoing.entry(stream.request.from).or_default() += 1;
    }
    let flow = |stream: &Stream| {
        let (to, from) = (stream.to, stream.request.from);
        let limits = [world.process(to).told.pace, world.members[&to].slow_disk];
        let received = limits.into_iter().flatten().fold(world.bandwidth, u64::min) / incoming[&to];
        let limits = [
            world.members[&from].process.as_ref().and_then(|it| it.told.pace),
            world.members[&from].slow_to_send,
        ];
        let sent = limits.into_iter().flatten().min().map_or(u64::MAX, |rate| rate / outgoing[&from]);
        let rate = if reaches(world, to, from) { received.min(sent) } else { 0 };
        Flow { bytes: rate * STEP.as_millis() as u64 / 1000, is_checking: false }
    };
    world.streams().iter().map(flow).collect()
}

fn reaches(world: &World<Plain>, from: MemberId, to: MemberId) -> bool {
    let is_connected = |member| world.members.get(&member).is_some_and(|it| it.runs() && !it.cut_off);
    let is_cut = world.cut_links.contains(&[from.min(to), from.max(to)]);
    from == to || (is_connected(from) && is_connected(to) && !is_cut)
}
