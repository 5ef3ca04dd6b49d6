//! What copies and reading take of a machine, and how much of that it has.

use std::collections::BTreeSet;

use ebb_model::World;
use ebb_protocol::MemberId;
use ebb_protocol::copy::DiskRates;

use crate::bandwidth::{Demand, share};
use crate::job::{Job, MB};
use crate::machines::{Machine, Machines};
use crate::slowing::Part;

/// What a byte that is sent takes of a machine's speed, in parts of one that is received.
const SENDING_COST: f64 = 0.7;
/// The same for one that is read from the disk and hashed.
const READING_COST: f64 = 0.15;

#[derive(Clone, Copy)]
enum Kind {
    /// All of its work shares this, as where the processors carry the network.
    Speed,
    LinkIn,
    LinkOut,
    DiskReads,
    DiskWrites,
    /// The rest hold its work back without making it busy.
    CopiesIn,
    CopiesOut,
    PacedReads,
    PacedWrites,
}

const KINDS: usize = Kind::PacedWrites as usize + 1;
/// Stands for no limit where the rate has to be counted.
const AMPLE: f64 = 1e12;

/// What a step has taken of one machine.
pub struct Use {
    /// The part of its busiest resource.
    pub load: f64,
    pub is_disk_full: bool,
    /// The bytes a second of bulk reads and of bulk writes, and whether the pace held them back.
    pub bulk: [(f64, bool); 2],
}

/// Bytes a second, for each kind on each machine.
pub struct Resources {
    capacities: Vec<f64>,
    spare: Vec<f64>,
    /// What writes take, which on most disks is what reads take.
    writes: Kind,
}

impl Resources {
    /// As they are now.
    pub fn of(world: &World<Machines>) -> Self {
        Self::now(world, |machine| (machine.copying.cap, machine.copying.rates))
    }

    /// As they are now, but with no pace.
    pub fn unpaced(world: &World<Machines>) -> Self {
        Self::now(world, |_| (None, DiskRates::default()))
    }

    fn now(world: &World<Machines>, pace: fn(&Machine) -> (Option<u64>, DiskRates)) -> Self {
        let machines = world.members.values().zip(&world.all).map(|(member, machine)| {
            let (cap, DiskRates { reads, writes }) = pace(machine);
            let [cap, received, sent] = [cap, member.slow_disk, member.slow_to_send]
                .map(|limit| limit.map_or(f64::INFINITY, |rate| rate as f64));
            let [reads, writes] = [reads, writes].map(|rate| rate.unwrap_or(AMPLE));
            let speed = if member.runs() { machine.speed_now() } else { 0.0 };
            (machine.is_slowed, [speed, received.min(cap), sent.min(cap), reads, writes])
        });
        Self::new(&world.job, machines)
    }

    /// With every machine at its usual speed, and no pace.
    pub fn unhindered(machines: &Machines) -> Self {
        let usual = |machine: &Machine| (false, [machine.speed, AMPLE, AMPLE, AMPLE, AMPLE]);
        Self::new(&machines.job, machines.all.iter().map(usual))
    }

    fn new(job: &Job, machines: impl Iterator<Item = (bool, [f64; 5])>) -> Self {
        let kinds = |(is_slowed, [speed, received, sent, reads, writes]): (bool, [f64; 5])| {
            let rate = |part, cap: Option<f64>| match job.slowing.left_of(part).filter(|_| is_slowed) {
                Some(share) => cap.unwrap_or(speed) * share,
                None => cap.unwrap_or(f64::INFINITY),
            };
            let [link, disk] = [(Part::Link, job.link), (Part::Disk, job.disk)]
                .map(|(part, cap)| rate(part, cap.map(|rate| rate * MB)));
            [rate(Part::Processors, Some(speed)), link, link, disk, disk, received, sent, reads, writes]
        };
        let writes = if job.separate_reads { Kind::DiskWrites } else { Kind::DiskReads };
        let capacities = Vec::from_iter(machines.flat_map(kinds));
        Self { spare: capacities.clone(), capacities, writes }
    }

    pub fn to_copy(&self, from: MemberId, to: MemberId, most: f64) -> Demand {
        let receiving = [Kind::Speed, Kind::LinkIn, self.writes, Kind::CopiesIn, Kind::PacedWrites]
            .map(|kind| (to, kind, 1.0));
        let sending =
            [Kind::LinkOut, Kind::DiskReads, Kind::CopiesOut, Kind::PacedReads].map(|kind| (from, kind, 1.0));
        self.demand(most, receiving.into_iter().chain(sending).chain([(from, Kind::Speed, SENDING_COST)]))
    }

    pub fn to_read(&self, member: MemberId, most: f64) -> Demand {
        self.demand(
            most,
            [
                (member, Kind::Speed, READING_COST),
                (member, Kind::DiskReads, 1.0),
                (member, Kind::PacedReads, 1.0),
            ]
            .into_iter(),
        )
    }

    fn demand(&self, most: f64, uses: impl Iterator<Item = (MemberId, Kind, f64)>) -> Demand {
        let uses = uses.map(|(member, kind, cost)| (index(member, kind), cost));
        Demand { most, uses: uses.filter(|(index, _)| self.capacities[*index].is_finite()).collect() }
    }

    /// Shares out what earlier calls have left, and returns each demand's rate.
    pub fn take(&mut self, demands: &[Demand]) -> Vec<f64> {
        share(&mut self.spare, demands)
    }

    /// By machine.
    pub fn uses(&self) -> impl Iterator<Item = Use> {
        self.spare.chunks(KINDS).zip(self.capacities.chunks(KINDS)).map(|(spare, capacities)| {
            let load =
                |at: usize| if capacities[at].is_normal() { 1.0 - spare[at] / capacities[at] } else { 0.0 };
            let is_full = |kind: Kind| load(kind as usize) > 0.995;
            let bulk = |kind: Kind| (capacities[kind as usize] - spare[kind as usize], is_full(kind));
            Use {
                load: (0..Kind::CopiesIn as usize).map(load).fold(0.0, f64::max),
                is_disk_full: is_full(Kind::DiskReads) || is_full(Kind::DiskWrites),
                bulk: [Kind::PacedReads, Kind::PacedWrites].map(bulk),
            }
        })
    }

    /// The bytes a second that these would get together if every one of them, or every machine, were busy.
    pub fn most_into(&self, receivers: &BTreeSet<MemberId>, sources: &BTreeSet<MemberId>) -> f64 {
        let capacity = |member: &MemberId, kind| self.capacities[index(*member, kind)];
        let intake = |member| {
            [Kind::Speed, Kind::LinkIn, self.writes, Kind::CopiesIn]
                .map(|kind| capacity(member, kind))
                .into_iter()
                .fold(f64::MAX, f64::min)
        };
        let speed: f64 = receivers.union(sources).map(|member| capacity(member, Kind::Speed)).sum();
        receivers.iter().map(intake).sum::<f64>().min(speed / (1.0 + SENDING_COST))
    }
}

fn index(member: MemberId, kind: Kind) -> usize {
    KINDS * (member.0 as usize - 1) + kind as usize
}
