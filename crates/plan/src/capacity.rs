//! Whether a cluster's data fits, on real disks that it shares with other clusters.
//!
//! A [`Forecast`] spreads the data over the members that a [`Membership`] leaves, by the rule that placement uses.
//! Each accepted change is stored with its forecast as [`Claims`], and every later forecast treats the bytes that
//! are claimed and have yet to arrive as taken. So changes that are admitted one after another, in one transaction or
//! in many, fit as a set. Leavers' space counts as taken until they are destroyed.

use std::collections::BTreeMap;

use ebb_api::words::{bytes, list};
use ebb_api::{Host, HostPreview, Size};
use ebb_protocol::admin::Observation;
use ebb_protocol::capacity::{
    Claim, Claims, DiskSpace, Grain, Holder, LEAST_LOG_BYTES, Limit, ample, spread, weight,
};
use ebb_protocol::{COPIES, ClusterId, MemberId};

use crate::membership::Membership;
use crate::world::{Member, World};

/// Disks that are within this much of each other count as equally full, so that noise decides nothing.
const FULLNESS_STEP: f64 = 0.05;

/// The file systems that hosts report. Hosts that share one have the same index.
pub struct Disks<'a> {
    of_host: BTreeMap<&'a str, usize>,
    disks: Vec<Disk>,
}

#[derive(Default)]
struct Disk {
    /// `None` until an agent has reported it, and then it is no limit.
    space: Option<DiskSpace>,
    /// What other clusters' accepted changes have yet to bring.
    promised: u64,
    /// This cluster's part of the data in `space`.
    own: u64,
    /// What the logs of a forecast's new members will take.
    new_logs: u64,
    /// Another cluster has a member there, or is to have one.
    is_shared: bool,
}

fn reported(host: &Host, cluster: ClusterId, member: MemberId) -> u64 {
    let mut held = host.disk.iter().flat_map(|disk| &disk.held);
    held.find(|it| (it.0, it.1) == (cluster, member)).map_or(0, |it| it.2)
}

impl<'a> Disks<'a> {
    /// The limit, in the steps of [`Disks::fullness_with`].
    pub const FULLNESS_AT_LIMIT: u32 = Limit::Admit as u32 / (FULLNESS_STEP * 100.0) as u32;

    pub fn new(world: &World<'a>) -> Self {
        let (mut by_id, mut all) = (BTreeMap::new(), Disks { of_host: BTreeMap::new(), disks: Vec::new() });
        let hosts = &world.snapshot.hosts;
        for (name, host) in
            hosts.iter().filter(|(_, it)| it.ready).chain(hosts.iter().filter(|(_, it)| !it.ready))
        {
            let (space, next) = (host.disk.as_ref().map(|disk| disk.space), all.disks.len());
            let index = space.map_or(next, |space| *by_id.entry(space.id).or_insert(next));
            all.disks.extend((index == next).then(|| Disk { space, ..Disk::default() }));
            all.of_host.insert(name, index);
            all.disks[index].is_shared |=
                host.disk.iter().flat_map(|it| &it.held).any(|it| it.0 != world.cluster.id);
        }
        // For a member whose host has been dropped.
        all.disks.push(Disk::default());
        for (cluster, claims) in &world.snapshot.claims_of_others {
            let mut gains: BTreeMap<usize, i64> = BTreeMap::new();
            for (&member, claim) in claims {
                let held = hosts.get(&claim.host).map_or(0, |host| reported(host, *cluster, member));
                let disk = all.index(&claim.host);
                *gains.entry(disk).or_default() += claim.bytes as i64 - held as i64;
                all.disks[disk].is_shared = true;
            }
            gains.into_iter().for_each(|(disk, gain)| all.disks[disk].promised += gain.max(0) as u64);
        }
        for member in world.members() {
            let disk = all.index(&member.volume.host);
            all.disks[disk].own += on_disk(world, member);
        }
        all
    }

    pub fn index(&self, host: &str) -> usize {
        self.of_host.get(host).copied().unwrap_or(self.disks.len() - 1)
    }

    /// How full the disk would be, in steps, if this cluster kept `bytes` on it.
    pub fn fullness_with(&self, disk: usize, bytes: u64) -> u32 {
        (self.disks[disk].fullness_with(bytes) / FULLNESS_STEP) as u32
    }
}

impl Disk {
    fn beside_new_logs(&self) -> Option<DiskSpace> {
        self.space.map(|space| DiskSpace { free: space.free.saturating_sub(self.new_logs), ..space })
    }

    fn fullness_with(&self, own: u64) -> f64 {
        self.beside_new_logs().map_or(0.0, |mut space| {
            let freed = self.own.min(space.usage.data);
            (space.usage.data, space.free) = (space.usage.data - freed, space.free.saturating_add(freed));
            space.fullness_with(own.saturating_add(self.promised))
        })
    }
}

/// The member's bytes as its agent last saw them, which agrees with the rest of that agent's figures.
fn on_disk(world: &World, member: &Member) -> u64 {
    member.host.map_or(0, |host| reported(host, world.cluster.id, member.id))
}

/// The shards' sizes after the splits that the spec asks for, since those go first.
fn grain(world: &World, data: u64) -> Grain {
    let first = crate::shards::admit(world, &world.cluster.spec).unwrap_or(1) as usize;
    let present = crate::shards::present(world).max(first).max(1) as u64;
    let count = present.max(crate::shards::required(world) as u64);
    let largest = world.members().filter_map(|it| it.view).map(|it| it.largest_shard).max().unwrap_or(0);
    Grain { mean: data / count, largest: largest / (count / present) }
}

/// Whether a forecast needs the size of every shard.
pub fn has_outsized_shards(seen: &Observation) -> bool {
    let mean = crate::world::data_bytes(seen) / seen.shards.total.max(1) as u64;
    seen.members.iter().any(|member| member.largest_shard > 2 * mean)
}

/// The bytes of outsized shards that can have no place, however the others make way. Without the size of every shard,
/// it goes by each member's largest.
fn outsized_shortfall(world: &World, shares: &[Share], mean: u64) -> u64 {
    let splits = (crate::shards::required(world) as u64 / crate::shards::present(world).max(1) as u64).max(1);
    let replicas = match world.observation.map(|seen| &seen.shard_bytes).filter(|it| !it.is_empty()) {
        Some(shards) => shards.repeat(COPIES),
        None => world.members().filter_map(|it| it.view).map(|it| it.largest_shard).collect(),
    };
    let mut sizes =
        Vec::from_iter(replicas.into_iter().map(|size| size / splits).filter(|size| *size > 2 * mean));
    sizes.sort_by_key(|size| std::cmp::Reverse(*size));
    let zones = crate::zones::tally(shares.iter().map(|share| share.zone));
    let room = Limit::Move.of(world.cluster.spec.volume_size.0);
    // This many shards are at least so large, and a zone takes one replica of each.
    let lack = |(shards, copies): (u64, &[u64])| {
        let size = copies[COPIES - 1];
        let places = zones.values().map(|members| shards.min(u64::from(*members) * (room / size).max(1)));
        (shards * COPIES as u64).saturating_sub(places.sum()) * size
    };
    (1..).zip(sizes.chunks_exact(COPIES)).map(lack).max().unwrap_or(0)
}

/// Sizes are rounded, and come from different moments, so a little counts as nothing.
fn unplaced(total: u64, shares: &[u64]) -> u64 {
    let noise = total / 1000 + shares.len() as u64;
    Some(total.saturating_sub(shares.iter().sum())).filter(|bytes| *bytes > noise).unwrap_or(0)
}

/// What is asked of a forecast.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// Nothing that gains data passes the limit on the way. What is past it already may stay so, or else a full
    /// cluster could never be grown.
    NoWorse(Limit),
    /// All is under the limit once the leavers are gone.
    EndsUnder(Limit),
}

pub struct Share<'a> {
    pub id: MemberId,
    pub host: &'a str,
    pub zone: &'a str,
    pub bytes: u64,
}

pub struct Forecast<'a> {
    pub shares: Vec<Share<'a>>,
    /// The bytes that have no place.
    pub shortfall: u64,
    /// One copy of everything.
    data: u64,
    limit: Limit,
    disks: Disks<'a>,
    /// The indexes of the disks that are at the limit.
    full_disks: Vec<usize>,
    /// One for each share.
    holders: Vec<Holder>,
    disk_limits: Vec<u64>,
    volume_size: u64,
}

impl<'a> Forecast<'a> {
    /// While the size of the data is unknown, everything fits.
    pub fn new(world: &World<'a>, plan: &Membership<'a>, goal: Goal) -> Self {
        let (Goal::NoWorse(limit) | Goal::EndsUnder(limit)) = goal;
        let restored = world.cluster.requests.restore.as_ref().map(|it| it.bytes);
        let (data, volume_size) =
            (world.data_bytes().max(restored).unwrap_or(0), world.cluster.spec.volume_size.0);
        let (kept, leavers): (Vec<&Member>, Vec<_>) = world.members().partition(|member| plan.keeps(member));
        let staying = kept.iter().map(|it| Share {
            id: it.id,
            host: &it.volume.host,
            zone: it.zone(),
            bytes: it.bytes(),
        });
        let joining = plan.joiners.iter().map(|it| Share {
            id: it.id,
            host: &it.host.metadata.name,
            zone: &it.host.zone,
            bytes: 0,
        });
        let mut shares = Vec::from_iter(staying.chain(joining));
        let largest_to_move =
            leavers.iter().filter_map(|it| it.view).map(|it| it.largest_shard).max().unwrap_or(0);

        let grain = grain(world, data);
        // Copies stop at the limit for moves or for repairs, and what is left below it may be too little for a shard.
        let usable = |limit: Limit, capacity: u64, taken: u64| {
            let left = |limit: Limit| limit.of(capacity).saturating_sub(taken);
            let room = left(if limit <= Limit::Move { Limit::Move } else { limit.max(Limit::Repair) });
            left(limit).min(if room >= data { room } else { grain.fills(room) })
        };

        let mut disks = Disks::new(world);
        for joiner in &plan.joiners {
            let disk = disks.index(&joiner.host.metadata.name);
            disks.disks[disk].new_logs += LEAST_LOG_BYTES;
        }
        let (mut members_on, mut held_on, mut freed_on) = <(Vec<u64>, Vec<u64>, Vec<u64>)>::default();
        [&mut members_on, &mut held_on, &mut freed_on]
            .into_iter()
            .for_each(|sums| sums.resize(disks.disks.len(), 0));
        for share in &shares {
            members_on[disks.index(share.host)] += 1;
            held_on[disks.index(share.host)] += share.bytes;
        }
        for member in world.members().filter(|it| plan.keeps(it) || goal == Goal::EndsUnder(limit)) {
            freed_on[disks.index(&member.volume.host)] += on_disk(world, member);
        }
        let left_at = |limit: Limit, index: usize| {
            let disk @ Disk { promised, .. } = &disks.disks[index];
            disk.beside_new_logs().map_or(u64::MAX, |space| {
                let taken = space.usage.data.saturating_sub(freed_on[index]).saturating_add(*promised);
                usable(limit, space.with_shard(largest_to_move).capacity(), taken)
            })
        };
        let may_stay = |bytes: u64| if goal == Goal::NoWorse(limit) { bytes } else { 0 };
        // Data can't stay where new members' logs would get writes refused.
        let beside_logs =
            |disk: usize| if disks.disks[disk].new_logs > 0 { left_at(Limit::Write, disk) } else { u64::MAX };
        let limit_of = |disk: usize| match restored.is_some() && !disks.disks[disk].is_shared {
            // Its data may have filled such a disk before, and no other cluster's writes are at stake.
            true => Limit::Write,
            false => limit,
        };
        let disk_limits = (0..disks.disks.len())
            .map(|disk| left_at(limit_of(disk), disk).max(may_stay(held_on[disk]).min(beside_logs(disk))));
        let disk_limits = Vec::from_iter(disk_limits);

        let (total, mut zones) = (data.saturating_mul(COPIES as u64), BTreeMap::new());
        let in_use = disks.disks.iter().zip(&members_on).filter(|(_, members)| **members > 0);
        let of_others: u64 =
            in_use.filter_map(|(disk, _)| Some(disk.space?.usage.data.saturating_sub(disk.own))).sum();
        let count = shares.len().max(1) as u64;
        let ample = ample(total / count, of_others / count);
        let holder = |share: &Share<'a>| {
            let (disk, next_zone) = (disks.index(share.host), zones.len());
            let part_of_disk = left_at(Limit::Write, disk) / members_on[disk];
            let is_resized = world.members.get(&share.id).is_some_and(|it| it.volume.size > volume_size);
            // A newcomer has room for just what a leaver of its zone holds, however those shards pack.
            let is_like = |it: &&&Member| it.zone() == share.zone && !world.members.contains_key(&share.id);
            let held = leavers.iter().filter(is_like).map(|it| it.bytes());
            let inherited = held.filter(|bytes| *bytes <= limit.of(volume_size)).max().unwrap_or(0);
            Holder {
                zone: *zones.entry(share.zone).or_insert(next_zone),
                disk,
                weight: weight(volume_size, part_of_disk, ample),
                limit: usable(limit, volume_size, 0).max(inherited).max(if is_resized {
                    0
                } else {
                    may_stay(share.bytes)
                }),
            }
        };
        let holders = Vec::from_iter(shares.iter().map(holder));
        let spread = spread(&holders, &disk_limits, &vec![data; zones.len()], total);

        let mut left = disk_limits.clone();
        for ((share, holder), &bytes) in shares.iter_mut().zip(&holders).zip(&spread) {
            share.bytes = bytes;
            left[holder.disk] = left[holder.disk].saturating_sub(bytes);
        }
        let too_large = largest_to_move.saturating_sub(Limit::Move.of(volume_size));
        let too_large = too_large.max(outsized_shortfall(world, &shares, grain.mean));
        let full_disks: Vec<_> =
            (0..left.len()).filter(|&disk| members_on[disk] > 0 && left[disk] <= members_on[disk]).collect();
        let limit = full_disks.iter().map(|disk| limit_of(*disk)).min().unwrap_or(limit);
        let shortfall = unplaced(total, &spread).max(too_large);
        Forecast { shares, shortfall, data, limit, disks, full_disks, holders, disk_limits, volume_size }
    }

    /// The bytes that would have no place if this zone's members were lost, and how full the fullest volume or disk of
    /// the others would get, if nothing stopped it. Lost members' files stay on any disk that they share. `of_others` is
    /// what other clusters would rebuild on each host.
    pub fn without_zone<'h>(
        &self,
        zone: &str,
        of_others: impl Iterator<Item = (&'h str, u64)>,
    ) -> (u64, f64) {
        let (mut holders, mut disk_limits) = (self.holders.clone(), self.disk_limits.clone());
        let mut on_disk = vec![0; disk_limits.len()];
        for (holder, share) in holders.iter_mut().zip(&self.shares).filter(|(_, share)| share.zone == zone) {
            holder.weight = 0;
            on_disk[holder.disk] += share.bytes;
        }
        of_others.for_each(|(host, bytes)| on_disk[self.disks.index(host)] += bytes);
        disk_limits.iter_mut().zip(&on_disk).for_each(|(limit, taken)| *limit = limit.saturating_sub(*taken));
        let total = self.data.saturating_mul(COPIES as u64);
        let zone_limits = vec![self.data; holders.iter().map(|it| it.zone + 1).max().unwrap_or(0)];
        let mut shares = spread(&holders, &disk_limits, &zone_limits, total);
        let shortfall = unplaced(total, &shares);
        if shortfall > 0 {
            holders.iter_mut().for_each(|holder| holder.limit = u64::MAX);
            shares = spread(&holders, &vec![u64::MAX; disk_limits.len()], &zone_limits, total);
        }
        holders.iter().zip(&shares).for_each(|(holder, bytes)| on_disk[holder.disk] += bytes);
        let left = holders.iter().filter(|holder| holder.weight > 0);
        let disks = left.map(|holder| self.disks.disks[holder.disk].fullness_with(on_disk[holder.disk]));
        let volumes = shares.iter().map(|bytes| *bytes as f64 / self.volume_size as f64);
        (shortfall, disks.chain(volumes).fold(0.0, f64::max))
    }

    pub fn claims(&self) -> Claims {
        self.shares
            .iter()
            .map(|share| (share.id, Claim { host: share.host.into(), bytes: share.bytes }))
            .collect()
    }

    /// Why the data doesn't fit, if it doesn't.
    pub fn problem(&self, world: &World) -> Option<String> {
        let on_full_disk = |share: &&Share| self.full_disks.contains(&self.disks.index(share.host));
        let hosts =
            std::collections::BTreeSet::from_iter(self.shares.iter().filter(on_full_disk).map(|it| it.host));
        let bound = match hosts.len() {
            0 => format!("the volumeSize of {}", Size(world.cluster.spec.volume_size.0)),
            _ => format!("the disk space of {}, other clusters and their changes included", list(hosts)),
        };
        (self.shortfall > 0).then(|| {
            format!(
                "the data won't fit: with zones {}, {COPIES} copies of {} lack {} of room within {}% of {bound}",
                crate::zones::show(&world.cluster.layout.zones),
                bytes(self.data),
                bytes(self.shortfall),
                self.limit as u8,
            )
        })
    }

    /// The hosts that hold members afterwards and have reported their disks, the fullest first.
    pub fn hosts(&self) -> Vec<HostPreview> {
        let mut own = vec![0; self.disks.disks.len()];
        self.shares.iter().for_each(|share| own[self.disks.index(share.host)] += share.bytes);
        let row = |(host, zone): (&str, &str)| {
            let index = self.disks.index(host);
            let (disk, space) = (&self.disks.disks[index], self.disks.disks[index].space?);
            Some(HostPreview {
                name: host.into(),
                zone: zone.into(),
                capacity_bytes: space.capacity(),
                fullness_before: space.fullness_with(0),
                fullness_after: disk.fullness_with(own[index]),
            })
        };
        let hosts = BTreeMap::from_iter(self.shares.iter().map(|share| (share.host, share.zone)));
        let mut rows = Vec::from_iter(hosts.into_iter().filter_map(row));
        rows.sort_by(|a, b| b.fullness_after.total_cmp(&a.fullness_after));
        rows
    }
}
