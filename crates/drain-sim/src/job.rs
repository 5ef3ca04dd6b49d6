//! What is asked of the cluster, what goes wrong meanwhile, and what is measured.

use std::collections::BTreeSet;
use std::time::Duration;

use clap::Parser;
use ebb_director::Settings;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, MemberSpec, Policy};
use ebb_protocol::control::HEARTBEAT_INTERVAL;
use ebb_protocol::{COPIES, MemberId, ShardId, Time};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::gauges;
use crate::machines::Machines;
use crate::outcome::Outcome;
use crate::reading::Reading;
use crate::resources::Resources;
use crate::slowing::Slowing;
use crate::timeline::Timeline;

type World = ebb_model::World<Machines>;

const ZONES: u32 = 5;
/// When members are back after every pod's deletion, and when there is a leader again, in parts of `Job::restart`.
const RESTART: std::ops::Range<f64> = 0.2..1.0;
const ELECTION: f64 = 0.48;
pub const MB: f64 = 1e6;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_millis(1600);
const CALM: Duration = Duration::from_secs(10);
const LARGE_SHARD_BYTES: f64 = 2.9e9;
/// How many of a large shard's replicas are on leavers, as on the rig.
const LARGE_MOVES: usize = 2;

#[derive(Clone, Copy, Debug, Parser)]
pub struct Job {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Take the defaults from the main job on 90 cloud machines: 343 GB, speeds that wander widely, a quick restart, and
    /// one machine in ten that has little left for copies from then on
    #[arg(long)]
    pub real: bool,
    /// Members before, each on a machine of its own, in 5 zones
    #[arg(long, default_value_t = 90)]
    pub from: u32,
    /// Members after
    #[arg(long, default_value_t = 54)]
    pub to: u32,
    /// On each member of the larger cluster
    #[arg(long, default_value_t = 200.0, default_value_if("real", "true", "9.5"))]
    pub gigabytes: f64,
    /// Each member's volume, in GB
    #[arg(long, default_value_t = 4398.0)]
    pub volume: f64,
    #[arg(long, default_value_t = 2048, default_value_if("real", "true", "1024"))]
    pub shards: u32,
    /// Have any members of each zone leave, as if a person had named their hosts, and not the most junior
    #[arg(long)]
    pub named: bool,
    /// Give this many shards 2.9 GB more, each with two replicas on leavers
    #[arg(long, default_value_t = 0)]
    pub large_shards: usize,
    /// What the median machine can receive, in MB/s
    #[arg(long, default_value_t = 240.0, default_value_if("real", "true", "420"))]
    pub speed: f64,
    /// By what share of that the slowest and the quickest differ. The default is what a drain on cloud machines found
    #[arg(long, default_value_t = 0.65, default_value_if("real", "true", "0.35"))]
    pub spread: f64,
    /// By about what share each machine's speed wanders, within a few seconds
    #[arg(long, default_value_t = 0.12, default_value_if("real", "true", "0.2"))]
    pub drift: f64,
    #[command(flatten)]
    pub slowing: Slowing,
    /// What any two machines carry between them, in MB/s [default: from 50 to 230]
    #[arg(long)]
    pub pair: Option<f64>,
    /// Cap each machine's link at this many MB/s, each way
    #[arg(long)]
    pub link: Option<f64>,
    /// Cap each machine's disk at this many MB/s, for reads and writes together
    #[arg(long)]
    pub disk: Option<f64>,
    /// Give reads and writes that cap each, as the rig does
    #[arg(long, requires = "disk")]
    pub separate_reads: bool,
    /// How many MB/s of a replica a member compares. A shard of 2.9 GB took 3 to 5 s of work
    #[arg(long, default_value_t = 700.0)]
    pub compare: f64,
    /// The most that a member reads back, in MB/s
    #[arg(long, default_value_t = 1000.0)]
    pub read_back: f64,
    /// Stop at the end of the drain
    #[arg(long)]
    pub no_proof: bool,
    /// Seconds between two pauses of a member. 0 is never
    #[arg(long, default_value_t = 60, default_value_if("real", "true", "0"))]
    pub pause_every: u64,
    /// Don't delete every pod half way
    #[arg(long)]
    pub no_deletion: bool,
    /// The share of the bytes that has moved at that deletion
    #[arg(long, default_value_t = 0.5)]
    pub delete_at: f64,
    /// Seconds from that deletion until the last member is back
    #[arg(long, default_value_t = 2.5, default_value_if("real", "true", "1.0"))]
    pub restart: f64,
    /// Go on for this many seconds after the end, and count the bytes that move then
    #[arg(long, default_value_t = 0)]
    pub linger: u64,
    /// Hold one source to this many MB/s
    #[arg(long)]
    pub slow_source: Option<f64>,
    /// Hold one receiver to this many MB/s
    #[arg(long)]
    pub slow_receiver: Option<f64>,
    /// Destroy one receiver's machine a third of the way
    #[arg(long)]
    pub destroy_receiver: bool,
    /// Destroy a zone's machines and time the repair, with no change of size
    #[arg(long)]
    pub lose_zone: bool,
    /// The spec's `drainRate`, in MB/s
    #[arg(long)]
    pub drain_rate: Option<f64>,
    /// Writes a second, in all. They only have to show latency
    #[arg(long, default_value_t = 1000, default_value_if("real", "true", "100"))]
    pub writes: u32,
    /// How many times as long a sync takes on a machine whose bandwidth is all in use
    #[arg(long, default_value_t = 2.0)]
    pub queueing: f64,
    /// Print progress, and the leader's log. `RUST_LOG=debug` adds why copies aren't moved
    #[arg(short, long)]
    pub verbose: bool,
}

impl Default for Job {
    fn default() -> Self {
        Self::parse_from([""])
    }
}

impl Job {
    /// With the defaults of `--real`.
    pub fn real() -> Self {
        Self::parse_from(["", "--real"])
    }

    pub fn run(self) -> Outcome {
        let mut world = self.create();
        world.run_for(CALM);
        let p99_before = gauges::take_p99(&mut world);
        let (began, moved_before) = (world.now, world.totals.copied_bytes);
        let before = gauges::replica_sets(&world);
        let (sources, receivers) = self.request(&mut world);
        let held_before = gauges::bytes_on(&world, &receivers);
        let mut outcome = Outcome { p99_before, ..Outcome::default() };
        let share = match self.lose_zone {
            true => 1.0 / f64::from(ZONES),
            false => f64::from(self.from.abs_diff(self.to)) / f64::from(self.from.max(self.to)),
        };
        let to_move = self.even_bytes() * share + self.large_bytes(LARGE_MOVES);
        let mut timeline = Timeline::new((began, moved_before), sources.clone(), receivers.clone());
        self.watch(&mut world, (to_move / 2.0) as u64, &mut timeline, &mut outcome);

        outcome.drain = world.now - began;
        outcome.moved_bytes = world.totals.copied_bytes - moved_before;
        outcome.least_bytes = gauges::bytes_on(&world, &receivers) - held_before;
        let seconds = (outcome.drain + LOOK_INTERVAL - timeline.time_of(MB as u64)).as_secs_f64();
        outcome.into_each = outcome.least_bytes as f64 / seconds / receivers.len() as f64;
        let sent = receivers.iter().map(|id| world.machine(*id).sent_bytes).sum::<u64>();
        outcome.from_receivers = sent as f64 / outcome.moved_bytes as f64;
        outcome.peers = gauges::peers(&world);
        outcome.layout = gauges::Layout::between(&world, &before);
        let plain_rate = world.hardware.plain_copy(&mut world.random, &sources, &receivers);
        outcome.plain_copy = Duration::from_secs_f64(outcome.least_bytes as f64 / plain_rate);
        outcome.last_percent = outcome.drain - timeline.time_of(outcome.moved_bytes / 100 * 99);
        outcome.roofline = timeline.roofline(outcome.least_bytes);
        outcome.at_best_rate = timeline.at_best_rate(outcome.least_bytes);
        outcome.finishes = timeline.finishes();
        outcome.p99_during = gauges::take_p99(&mut world);
        let rate = Resources::unhindered(&world).most_into(&receivers, &sources);
        outcome.shortest = Duration::from_secs_f64(outcome.least_bytes as f64 / rate);
        let staying = if self.lose_zone { (1..=self.from).map(MemberId).collect() } else { self.stayers() };
        let held = staying
            .into_iter()
            .map(|id| gauges::bytes_on(&world, &[id].into()))
            .filter(|bytes| *bytes > 0)
            .collect::<Vec<_>>();
        let mean = (self.even_bytes() + self.large_bytes(COPIES)) / held.len() as f64;
        outcome.imbalance = held.iter().max().map_or(0.0, |most| *most as f64) / mean;
        outcome.emptiest = held.iter().min().map_or(0.0, |least| *least as f64) / mean;
        if self.to < self.from && !self.lose_zone && !self.no_proof {
            prove(&mut world, sources, &mut outcome);
        }
        world.run_for(Duration::from_secs(self.linger));
        outcome.moved_afterwards = world.totals.copied_bytes - moved_before - outcome.moved_bytes;
        outcome
    }

    fn leavers(&self) -> BTreeSet<MemberId> {
        let mut ids = Vec::from_iter(1..=self.from);
        if self.named {
            ids.shuffle(&mut StdRng::seed_from_u64(self.seed));
        }
        let in_zone = |zone: u32| {
            let count = (self.to + 1..=self.from).filter(|id| id % ZONES == zone).count();
            ids.iter().rev().filter(move |id| *id % ZONES == zone).take(count)
        };
        (0..ZONES).flat_map(in_zone).map(|id| MemberId(*id)).collect()
    }

    fn stayers(&self) -> BTreeSet<MemberId> {
        &(1..=self.from.max(self.to)).map(MemberId).collect() - &self.leavers()
    }

    fn even_bytes(&self) -> f64 {
        self.gigabytes * 1e9 * f64::from(self.from.max(self.to))
    }

    fn large_bytes(&self, replicas: usize) -> f64 {
        (self.large_shards * replicas) as f64 * LARGE_SHARD_BYTES
    }

    fn create(self) -> World {
        let mut world = World::new(self.seed, Settings::default(), Machines::new(self));
        self.add_members(&mut world, 1..=self.from);
        world.change(Change::CreateShards { count: self.shards });
        while !gauges::is_at_rest(&mut world) {
            world.run_for(LOOK_INTERVAL);
        }
        let mean_bytes = self.even_bytes() / (COPIES as f64 * f64::from(self.shards));
        let mut large_left = self.large_shards;
        for shard in (0..self.shards).map(|shard| ShardId(shard as u16)) {
            let mut bytes = mean_bytes * world.random.random_range(0.95..1.05);
            let leavers = self.leavers().into_iter().map(|id| &world.members[&id]);
            if large_left > 0 && leavers.filter(|leaver| leaver.is_full(shard)).count() == LARGE_MOVES {
                (bytes, large_left) = (bytes + LARGE_SHARD_BYTES, large_left - 1);
            }
            world.pad(shard, bytes as u64);
        }
        assert_eq!(
            large_left, 0,
            "too few shards have two replicas on leavers; try --named, or another seed"
        );
        if self.large_shards > 0 {
            // The leader hears of the sizes, and moves small shards away from the large ones.
            world.run_for(CALM);
            while !gauges::is_at_rest(&mut world) {
                world.run_for(LOOK_INTERVAL);
            }
        }
        world.hardware.start_clients(world.now);
        world
    }

    fn add_members(&self, world: &mut World, ids: std::ops::RangeInclusive<u32>) {
        let spec = |id: u32| MemberSpec {
            id: MemberId(id),
            zone: format!("zone-{}", id % ZONES),
            host: format!("host-{id}"),
            capacity_bytes: (self.volume * 1e9) as u64,
        };
        world.add_members(ids.clone().map(spec).collect());
        for id in ids {
            let factor = world.random.random_range(1.0 - self.spread..=1.0 + self.spread);
            world.hardware.add_machine(self.speed * MB * factor);
            world.start(MemberId(id));
        }
        world.run_for(HEARTBEAT_INTERVAL);
    }

    /// Returns the members that are to give, and those that are to take.
    fn request(&self, world: &mut World) -> (BTreeSet<MemberId>, BTreeSet<MemberId>) {
        let ids = |range: std::ops::RangeInclusive<u32>| range.map(MemberId).collect::<BTreeSet<_>>();
        let drain_rate = self.drain_rate.map(|rate| (rate * MB) as u64);
        let (sources, receivers) = if self.lose_zone {
            let (lost, others): (BTreeSet<_>, _) =
                ids(1..=self.from).iter().partition(|id| id.0 % ZONES == 0);
            lost.into_iter().for_each(|id| world.stop(id));
            world.run_for(PAUSE);
            (BTreeSet::clone(&others), others)
        } else if self.to < self.from {
            let (leavers, if_version) = (self.leavers(), world.observe().exclusion_version);
            world.change(Change::SetPolicy(Policy { drain_rate, ..Policy::default() }));
            world.change(Change::Exclude { if_version, members: leavers.clone() });
            (leavers, self.stayers())
        } else {
            let newcomers = ids(self.from + 1..=self.to);
            world.change(Change::SetPolicy(Policy {
                drain_rate,
                awaited: newcomers.clone(),
                ..Policy::default()
            }));
            self.add_members(world, self.from + 1..=self.to);
            (ids(1..=self.from), newcomers)
        };
        let last = |members: &BTreeSet<MemberId>| *members.last().expect("the size changes");
        world.member(last(&sources)).slow_to_send = self.slow_source.map(|rate| (rate * MB) as u64);
        world.member(last(&receivers)).slow_disk = self.slow_receiver.map(|rate| (rate * MB) as u64);
        (sources, receivers)
    }

    /// Injects the faults until nothing is left to move.
    fn watch(&self, world: &mut World, half: u64, timeline: &mut Timeline, outcome: &mut Outcome) {
        let (began, gap) = (world.now, Duration::from_secs(self.pause_every));
        let (mut is_deleted, mut slowed_at) = (self.no_deletion, None);
        let slowed = self.slowing.choose(self.seed, &timeline.sources, &timeline.receivers);
        let mut victim = self.stayers().into_iter().nth_back(1).filter(|_| self.destroy_receiver);
        let mut forecasts: Vec<(Time, f64)> = Vec::new();
        let mut first_byte = began;
        let mut next_pause = began + gap.mul_f64(world.random.random());
        let longest = Duration::from_secs_f64(
            60.0 + (self.gigabytes * 1e3 + self.large_bytes(1) / MB)
                / self.drain_rate.unwrap_or(10.0).min(10.0)
                * 2.0,
        );
        for looks in 1usize.. {
            world.run_for(LOOK_INTERVAL);
            let moved = timeline.look(world);
            outcome.short_of_copies += LOOK_INTERVAL * gauges::shards_short_of_copies(world) as u32;
            if moved < MB as u64 {
                first_byte = world.now;
            }
            if gauges::is_at_rest(world) {
                let errors = forecasts.iter().map(|(at, seconds)| seconds / (world.now - *at).as_secs_f64());
                outcome.foreseen =
                    errors.fold((f64::MAX, 0.0), |(least, most), it| (it.min(least), it.max(most)));
                return;
            }
            assert!(world.now < began + longest, "the drain doesn't end: {:?}", world.observe().blocked);
            if !gap.is_zero() && world.now >= next_pause {
                next_pause += gap;
                let member = MemberId(world.random.random_range(1..=self.from.max(self.to)));
                world.pause(member, PAUSE);
            }
            if (half / 5..half / 5 * 9).contains(&moved) && looks % 4 == 0 {
                let seen = world.observe();
                let rate = (moved as f64 / (world.now - first_byte).as_secs_f64()) as u64;
                let seconds = seen
                    .in_flight
                    .map(|it| seen.bytes_left as f64 / rate as f64 + it.tail_seconds(seen.bytes_left, rate));
                forecasts.extend(seconds.map(|seconds| (world.now, seconds)));
            }
            if let Some(id) = victim.take_if(|_| moved >= half / 3 * 2) {
                world.stop(id);
            }
            if !is_deleted && moved as f64 >= 2.0 * half as f64 * self.delete_at {
                is_deleted = true;
                delete_every_pod(world);
            }
            if moved as f64 >= 2.0 * half as f64 * self.slowing.slow_at {
                let seconds = (world.now - *slowed_at.get_or_insert(world.now)).as_secs_f64();
                let is_slow = self.slowing.slow_for.is_none_or(|most| seconds < most);
                slowed.iter().for_each(|id| world.hardware.machine_mut(*id).is_slowed = is_slow);
            }
            if self.verbose && looks % (self.gigabytes as usize / 4).max(4) == 0 {
                let seen = world.observe();
                let (left, rate) = (seen.bytes_left as f64 / 1e9, seen.copy_bytes_per_second as f64 / MB);
                let (seconds, (streams, receivers, pace)) =
                    ((world.now - began).as_secs_f64(), gauges::streams(world));
                println!(
                    "{seconds:7.1} s: {left:7.1} GB left, {rate:6.0} MB/s in {streams} streams to {receivers}, at {pace:.0}%; load {:.2} and {:.2}",
                    gauges::load(world, 1..=self.from.min(self.to)),
                    gauges::load(world, self.from.min(self.to) + 1..=self.from.max(self.to))
                );
            }
        }
    }
}

/// Asks as the operator would, but only when no member has anything left to read. Its store would answer too soon.
fn prove(world: &mut World, mut leavers: BTreeSet<MemberId>, outcome: &mut Outcome) {
    let began = world.now;
    let mut busy_at = began;
    while !leavers.is_empty() {
        world.run_for(LOOK_INTERVAL);
        let (compares, reads_back) = (world.reading.is_comparing(), Reading::is_reading_back(world));
        if compares {
            outcome.comparing = world.now - began;
        }
        if reads_back {
            outcome.reading_back = world.now - began;
        }
        if compares || reads_back {
            busy_at = world.now;
            continue;
        }
        let request = AdminRequest::Prove { fence: world.observe().fence, leavers: leavers.clone() };
        match world.request(request) {
            AdminReply::Proved(proof) => {
                proof.leavers.iter().for_each(|(leaver, _)| _ = leavers.remove(leaver))
            }
            refusal => assert!(world.now < busy_at + CALM, "the proof doesn't pass: {refusal:?}"),
        }
    }
    outcome.proof = world.now - began;
}

/// The coordinators go too, so the leader's knowledge is lost.
fn delete_every_pod(world: &mut World) {
    let restart = Duration::from_secs_f64(world.job.restart);
    for id in world.ids() {
        if world.members[&id].process.is_some() {
            world.stop(id);
            let delay = restart.mul_f64(world.random.random_range(RESTART));
            world.start_after(id, delay);
        }
    }
    world.lose_leader(restart.mul_f64(ELECTION));
}
