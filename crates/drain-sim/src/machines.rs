//! The model world's hardware in a drain: machines that differ in speed, and copies that share their bandwidth.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use ebb_model::{Delays, Flow, Hardware, World};
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Heartbeat, Report};
use ebb_protocol::copy::{DiskRates, DiskUse};
use ebb_protocol::store::Store;
use ebb_protocol::waits::Load;
use ebb_protocol::{BootId, MemberId, ShardId, Time, slots};
use ebb_replication::CopyRequest;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::bandwidth::Demand;
use crate::job::{Job, MB};
use crate::reading::Reading;
use crate::resources::{Resources, Use};

/// What the streams between two machines carry together, in bytes a second. The slow pairs are the more common.
const PAIR_SPEEDS: std::ops::Range<f64> = 50e6..230e6;
/// A machine's speed wanders, and forgets where it was in this time.
const DRIFT_MEMORY: Duration = Duration::from_secs(5);
const PLAIN_COPY_STREAMS: usize = 8;
const SYNC: Duration = Duration::from_millis(3);
const COMMIT: Duration = Duration::from_millis(20);
/// What a sync waits on a disk that is at its cap.
const STALL: Duration = Duration::from_millis(12);
/// What a disk gives in a second while it is under its cap.
const DISK_SPEED: f64 = 2e9;
/// Bandwidth is shared out this often.
pub const STEP: Duration = Duration::from_millis(50);

pub struct Machines {
    pub job: Job,
    pub reading: Reading,
    pub all: Vec<Machine>,
    /// `None` until clients start.
    next_write: Option<Time>,
}

#[derive(Default)]
pub struct Machine {
    /// In bytes a second.
    pub speed: f64,
    pub is_slowed: bool,
    pub sent_bytes: u64,
    /// The part of its busiest resource that copies and reading use.
    pub load: f64,
    pub copying: Copying,
    /// What its disk adds to everything while it is at its cap.
    stall: Duration,
    drift: f64,
}

impl Machine {
    fn note(&mut self, Use { load, is_disk_full, bulk }: Use) {
        (self.load, self.stall) = (load, if is_disk_full { STALL } else { Duration::ZERO });
        let DiskUse { reads, writes, .. } = &mut self.copying.used;
        for (used, (rate, is_held_back)) in [reads, writes].into_iter().zip(bulk).filter(|(_, it)| it.0 > 0.0)
        {
            used.bytes += (rate * STEP.as_secs_f64()) as u64;
            used.busy += if is_disk_full { STEP } else { STEP.mul_f64(rate / DISK_SPEED) };
            used.longest =
                [self.stall.max(used.longest[0]), self.stall.min(used.longest[0]).max(used.longest[1])];
            used.waited += STEP * u32::from(is_held_back);
        }
    }

    pub fn speed_now(&self) -> f64 {
        self.speed * self.drift.exp()
    }
}

/// What a process knows of its copies, outside its core.
#[derive(Default)]
pub struct Copying {
    pub pace_percent: u8,
    pub cap: Option<u64>,
    pub rates: DiskRates,
    used: DiskUse,
    /// What has arrived of each copy, and this process has yet to read back.
    unchecked_bytes: BTreeMap<ShardId, f64>,
    bytes_since_heartbeat: f64,
}

impl Machines {
    pub fn new(job: Job) -> Self {
        Self { job, reading: Reading::default(), all: Vec::new(), next_write: None }
    }

    /// For the member with the next id.
    pub fn add_machine(&mut self, speed: f64) {
        self.all.push(Machine { speed, ..Machine::default() });
    }

    pub fn machine(&self, id: MemberId) -> &Machine {
        &self.all[id.0 as usize - 1]
    }

    pub fn machine_mut(&mut self, id: MemberId) -> &mut Machine {
        &mut self.all[id.0 as usize - 1]
    }

    pub fn start_clients(&mut self, now: Time) {
        self.next_write = (self.job.writes > 0).then_some(now);
    }

    fn pair_speed(&self, from: MemberId, to: MemberId) -> f64 {
        if let Some(speed) = self.job.pair {
            return speed * MB;
        }
        let mut pair = Random::seed_from_u64(self.job.seed << 40 | u64::from(from.0) << 20 | u64::from(to.0));
        pair.random_range(PAIR_SPEEDS.start.ln()..PAIR_SPEEDS.end.ln()).exp()
    }

    /// The bytes a second that all receivers get together, if each reads from a few of the sources with nothing in its way.
    pub fn plain_copy(
        &self,
        random: &mut Random,
        sources: &BTreeSet<MemberId>,
        receivers: &BTreeSet<MemberId>,
    ) -> f64 {
        let (mut resources, mut demands) = (Resources::unhindered(self), Vec::new());
        for &to in receivers {
            for &from in sources.iter().choose_multiple(random, PLAIN_COPY_STREAMS) {
                demands.push(resources.to_copy(from, to, self.pair_speed(from, to)));
            }
        }
        resources.take(&demands).iter().sum()
    }
}

impl Hardware for Machines {
    type Random = Random;
    const DELAYS: Delays = Delays {
        latency: Duration::from_millis(1),
        step: STEP,
        copy_opens: Duration::from_millis(80),
        copy_syncs: Duration::from_millis(500),
        copy_closes: Duration::from_millis(40),
    };

    fn address(&self, id: MemberId, _: BootId) -> SocketAddr {
        (Ipv4Addr::from_bits(id.0), 1).into()
    }

    fn started(world: &mut World<Self>, id: MemberId) -> Duration {
        let store = world.store(id);
        let kept = |shard| (shard, store.copy_progress(shard).held_bytes as f64);
        let unchecked_bytes = store.partial_copies().into_iter().map(kept).collect();
        world.machine_mut(id).copying = Copying { unchecked_bytes, ..Copying::default() };
        HEARTBEAT_INTERVAL.mul_f64(world.random.random_range(0.0..0.5))
    }

    fn commit_time(_: &mut World<Self>) -> Duration {
        COMMIT
    }

    fn sync_time(world: &mut World<Self>, id: MemberId) -> Option<Duration> {
        let slowdown = 1.0 + (world.job.queueing - 1.0) * world.machine(id).load.powi(4);
        let took = SYNC.mul_f64(slowdown * world.random.random_range(0.5..1.5)) + world.machine(id).stall;
        let used = &mut world.machine_mut(id).copying.used;
        (used.syncs, used.longest_sync) = (used.syncs + 1, used.longest_sync.max(took));
        Some(took)
    }

    fn heartbeat(world: &mut World<Self>, id: MemberId) -> Heartbeat {
        // Far more often than a real store does, so that every copy meets some.
        let compactions = world.random.random_ratio(1, 20);
        let store = world.store(id);
        for shard in if compactions { store.shards() } else { Vec::new() } {
            store.flush(shard);
            store.compact(shard);
        }
        let bytes = std::mem::take(&mut world.machine_mut(id).copying.bytes_since_heartbeat) as u64;
        let heartbeat = world.measure(id, Load { bytes, ..Load::default() });
        let (now, used) = (world.now, std::mem::take(&mut world.machine_mut(id).copying.used));
        let pace = world.process_mut(id).core.pace();
        // Links have no queues here, so a window would change nothing.
        let (rates, cap) = (pace.steer(now, used).disk, pace.bytes_per_second());
        let copying = &mut world.machine_mut(id).copying;
        (copying.rates, copying.cap, copying.pace_percent) = (rates, cap, heartbeat.pace_percent);
        heartbeat
    }

    fn delay_report(world: &mut World<Self>, id: MemberId, report: Report) -> Option<Report> {
        Reading::delay_report(world, id, report)
    }

    fn step(world: &mut World<Self>) -> Vec<Flow> {
        send_writes(world);
        let (drift, pull) = (world.job.drift, STEP.div_duration_f64(DRIFT_MEMORY));
        for machine in &mut world.hardware.all {
            machine.drift +=
                drift * (6.0 * pull).sqrt() * world.random.random_range(-1.0..1.0) - machine.drift * pull;
        }
        let (mut resources, readers) = (Resources::of(world), Reading::readers(world));
        let mut demands =
            Vec::from_iter(readers.iter().map(|reader| resources.to_read(reader.member, reader.most)));
        demands.extend(copy_demands(world, &resources));
        let rates = resources.take(&demands);
        let (read, rates) = rates.split_at(readers.len());
        Reading::advance(world, &readers, read);
        for (machine, used) in world.hardware.all.iter_mut().zip(resources.uses()) {
            machine.note(used);
        }

        let streams = Vec::from_iter(world.streams().iter().map(|it| (it.to, it.request, it.missing_bytes)));
        let flow = |((to, request, missing_bytes), rates): ((MemberId, CopyRequest, u64), &[f64])| {
            let [shipped, checked] = [rates[0], rates[1]].map(|rate| (rate * STEP.as_secs_f64()).ceil());
            for id in [to, request.from] {
                world.machine_mut(id).copying.bytes_since_heartbeat += shipped;
            }
            let bytes = missing_bytes.min(shipped as u64);
            world.machine_mut(request.from).sent_bytes += bytes;
            let unchecked = world.machine_mut(to).copying.unchecked_bytes.entry(request.shard).or_default();
            *unchecked = (*unchecked - checked).max(0.0) + bytes as f64;
            let is_checking = *unchecked > 0.0;
            world.hardware.reading.note_read_on_arrival(to, request.shard);
            Flow { bytes, is_checking }
        };
        streams.into_iter().zip(rates.chunks(2)).map(flow).collect()
    }
}

/// Those that fall in the next step.
fn send_writes(world: &mut World<Machines>) {
    while let Some(at) = world.next_write.filter(|at| *at < world.now + STEP) {
        let gap = world.random.random_range(0.0..2.0) / f64::from(world.job.writes);
        world.next_write = Some(at + Duration::from_secs_f64(gap));
        let slot = world.random.random_range(0..slots::SLOTS as u16);
        world.write_after(slot, at.saturating_sub(world.now));
    }
}

/// Two for each stream: what it ships, and what its receiver checks.
fn copy_demands(world: &World<Machines>, resources: &Resources) -> Vec<Demand> {
    let seconds = STEP.as_secs_f64();
    let mut pairs = HashMap::new();
    world
        .streams()
        .iter()
        .for_each(|stream| *pairs.entry((stream.to, stream.request.from)).or_insert(0.0) += 1.0);
    let mut incoming = HashMap::new();
    world.streams().iter().for_each(|stream| *incoming.entry(stream.to).or_insert(0.0) += 1.0);
    let demands = world.streams().iter().flat_map(|stream| {
        let (to, CopyRequest { shard, from, .. }) = (stream.to, stream.request);
        let most = world.pair_speed(from, to) / pairs[&(to, from)];
        let unchecked = world.machine(to).copying.unchecked_bytes.get(&shard).copied().unwrap_or(0.0);
        [
            resources.to_copy(from, to, most.min(stream.missing_bytes as f64 / seconds)),
            resources.to_read(to, (unchecked / seconds).min(world.job.read_back * MB / incoming[&to])),
        ]
    });
    demands.collect()
}
