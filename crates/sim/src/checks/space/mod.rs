//! Hosts' disks: finite, unequal, and shared with other clusters. No copy may bring one to where writes are refused.
//!
//! A simulated shard has a few keys, so each is given a nominal size, which stands in for its own in every report.
//! `neighbours` has the other clusters, which are resized at moments that this cluster's plans know nothing of.
//!
//! Data that comes by any other way than a copy (a first write, or an old disk put back) brings its own room with it.
//! So a disk that fills was filled by Ebb. Logs take no room here, but a stand-in's long log may stop its shard's writes
//! on a disk that has no more room than the shard's copy needs (docs/capacity.md, "Room that is kept free").

mod neighbours;

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::admin::{Blockage, Hindrance};
use ebb_protocol::capacity::{
    Account, DiskReport, DiskSpace, LOG_RESERVE_BYTES, Limit, Purpose, Shortage, Usage,
};
use ebb_protocol::control::Report;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, COPIES, MemberId, ShardId, Time};
use ebb_replication::CopyRequest;
use rand::{Rng, SeedableRng};
use tracing::info;

use self::neighbours::{Neighbour, Tally};
use crate::environment::{HostId, Random, Zone};
use crate::scenario::{HOSTS_PER_ZONE, Plot, Scenario};
use crate::verdict::require;
use crate::world::World;

const MIB: u64 = 1 << 20;
const NEIGHBOURS: [&str; 2] = ["east", "west"];
/// A cluster on small disks that isn't created by then gets larger ones.
const CREATION_PATIENCE: std::time::Duration = std::time::Duration::from_secs(60);
/// How long a refusal may still be shown once its reason is gone, since reports and observations both lag.
const REFUSAL_LAG: std::time::Duration = std::time::Duration::from_secs(3);

pub struct Space {
    random: Random,
    shard_sizes: Vec<u64>,
    disks: Vec<Disk>,
    disk_of: BTreeMap<HostId, usize>,
    volumes: BTreeMap<MemberId, Volume>,
    neighbours: [Neighbour; NEIGHBOURS.len()],
    tally: Tally,
    /// So small that changes are refused and copies wait, until the faults stop.
    is_small: bool,
    was_stormy: bool,
    /// Stand-ins whose logs are at least half as large as their shards, by their latest reports.
    long_logs: BTreeSet<(MemberId, ShardId)>,
    /// When each of those last had no room beside its shard's copy.
    cramped_at: BTreeMap<(MemberId, ShardId), Time>,
}

struct Disk {
    size: u64,
    /// What members and agents report until the next pulse.
    measured: DiskSpace,
}

struct Volume {
    disk: usize,
    account: Account,
    sharding: Sharding,
    shards: BTreeSet<ShardId>,
    copies: BTreeSet<(BootId, u64)>,
}

impl Space {
    pub fn new(scenario: &Scenario) -> Space {
        let mut random = Random::seed_from_u64(scenario.seed.rotate_left(32) ^ 0x5ace);
        let shard_sizes =
            Vec::from_iter((0..scenario.shards()).map(|_| random.random_range(2 * MIB..6 * MIB)));
        let (total, hosts) = (shard_sizes.iter().sum::<u64>(), u64::from(scenario.zones * HOSTS_PER_ZONE));
        let share = (total * COPIES as u64 / hosts).max(6 * MIB);
        let is_small = matches!(scenario.plot, Plot::Storm { .. }) && random.random_bool(0.3);
        let capacities = if is_small { share..4 * share } else { 100 * share..200 * share };
        let (mut disks, mut disk_of) = (Vec::new(), BTreeMap::new());
        for zone in (0..scenario.zones).map(Zone) {
            for number in 1..=HOSTS_PER_ZONE {
                if disks.is_empty() || random.random_bool(0.8) {
                    let size = LOG_RESERVE_BYTES + random.random_range(capacities.clone());
                    disks.push(Disk { size, measured: DiskSpace::default() });
                }
                disk_of.insert(HostId { zone, number }, disks.len() - 1);
            }
        }
        let mut space = Space {
            neighbours: NEIGHBOURS.map(|name| Neighbour::new(name, &mut random)),
            tally: Tally::default(),
            random,
            shard_sizes,
            disks,
            disk_of,
            volumes: BTreeMap::new(),
            is_small,
            was_stormy: false,
            long_logs: BTreeSet::new(),
            cramped_at: BTreeMap::new(),
        };
        (0..space.disks.len()).for_each(|disk| space.disks[disk].measured = space.measure(disk));
        space
    }

    /// Each split that the member knows of has halved it.
    fn size_of(&self, member: MemberId, shard: ShardId) -> u64 {
        let (id, first) = (usize::from(shard.0), self.shard_sizes.len());
        let count = self.volumes.get(&member).map_or(0, |volume| volume.sharding.count());
        let depth = Sharding::even(first).with_count(count.max(id + 1)).depth(shard);
        self.shard_sizes[id % first] >> depth.expect("it is counted")
    }

    fn measure(&self, disk: usize) -> DiskSpace {
        let own = self.volumes.values().filter(|volume| volume.disk == disk).map(|volume| &volume.account);
        let others = self.neighbours.iter().flat_map(|it| it.members.values());
        let others = others.filter(|tenant| tenant.disk == disk).map(|tenant| &tenant.account);
        let (usage, size): (Usage, _) = (own.chain(others).map(Account::usage).sum(), self.disks[disk].size);
        DiskSpace { id: disk as u32, size, free: size.saturating_sub(usage.data), usage }
    }

    /// The account is out of its place meanwhile, so that the rest of the disk can be measured.
    fn reserve(
        &self,
        disk: usize,
        account: &mut Account,
        copy: u64,
        shard: (ShardId, u64),
        purpose: Purpose,
    ) -> Result<(), Shortage> {
        let rest = self.measure(disk);
        let publish = |own: Usage| {
            let usage = [own, rest.usage].into_iter().sum();
            DiskSpace { usage, free: rest.free.saturating_sub(own.data), ..rest }
        };
        account.reserve(copy, shard, Default::default(), purpose, publish)
    }

    fn check(&self, disk: usize) {
        let space = self.measure(disk);
        let is_full = space.usage.data > 0 && space.has_reached(Limit::Write);
        require!(Invariant, !is_full, "copies have filled a disk, so writes are refused: {space:?}");
    }

    /// `copied` is the size of a shard that has just come by a copy.
    fn note_held(&mut self, member: MemberId, shards: BTreeSet<ShardId>, copied: u64) {
        let sizes = Vec::from_iter(shards.iter().map(|&shard| (shard, self.size_of(member, shard))));
        let volume = self.volumes.get_mut(&member).expect("it was just listed");
        let (disk, before) = (volume.disk, volume.account.usage());
        volume.account.set_held(sizes);
        volume.shards = shards;
        // A disk that is put back to before a split has the same shards, but larger.
        let after = volume.account.usage();
        if after.data > before.data + copied || after.largest_shard > before.largest_shard.max(copied) {
            self.make_room_for_writes(disk);
        }
    }

    fn make_room_for_writes(&mut self, disk: usize) {
        let Usage { data, reserved, largest_shard } = self.measure(disk).usage;
        let least = LOG_RESERVE_BYTES + largest_shard + (data + reserved) * 4 / 3;
        self.disks[disk].size = self.disks[disk].size.max(least);
    }

    fn note_cramped(&mut self, now: Time) {
        for &(member, shard) in &self.long_logs {
            let disk = self.volumes.get(&member).map(|volume| self.disks[volume.disk].measured);
            if disk.is_some_and(|it| it.refuses_writes_to(self.size_of(member, shard))) {
                self.cramped_at.insert((member, shard), now);
            }
        }
        self.cramped_at.retain(|_, at| now < *at + REFUSAL_LAG);
    }

    /// Whether long logs on cramped disks explain every member and every shard that the refusal names.
    fn is_for_long_logs(&self, Blockage { members, shards, .. }: &Blockage) -> bool {
        let is_cramped = |member, shard| self.cramped_at.contains_key(&(member, shard));
        members.iter().all(|&member| shards.iter().any(|&shard| is_cramped(member, shard)))
            && shards.iter().all(|&shard| members.iter().any(|&member| is_cramped(member, shard)))
    }

    pub fn note_logs(&mut self, member: MemberId, report: &Report, now: Time) {
        let Report::Heartbeat(heartbeat) = report else { return };
        for size in &heartbeat.sizes {
            if size.bytes == 0 && size.backlog_bytes >= self.size_of(member, size.shard) / 2 {
                self.long_logs.insert((member, size.shard));
            } else {
                self.long_logs.remove(&(member, size.shard));
            }
        }
        self.note_cramped(now);
    }

    /// Puts nominal sizes and the member's disk into its report.
    pub fn weigh(&self, member: MemberId, report: &mut Report) {
        let nominal =
            |shard, bytes: &mut u64| *bytes = if *bytes > 0 { self.size_of(member, shard) } else { 0 };
        match report {
            Report::Register(it) => {
                it.holdings.iter_mut().for_each(|held| nominal(held.shard, &mut held.bytes))
            }
            Report::Heartbeat(heartbeat) => {
                heartbeat.sizes.iter_mut().for_each(|size| nominal(size.shard, &mut size.bytes));
                if let Some(volume) = self.volumes.get(&member) {
                    heartbeat.disk = self.disks[volume.disk].measured;
                }
            }
            _ => {}
        }
    }
}

impl World {
    pub fn disk_report(&self, host: HostId) -> Option<DiskReport> {
        let disk = *self.space.disk_of.get(&host)?;
        let here = self.space.volumes.iter().filter(|(_, volume)| volume.disk == disk);
        let held = here.filter_map(|(&id, volume)| {
            Some((self.members.get(&id)?.label.volume.cluster_id, id, volume.account.usage().data))
        });
        let others = self.space.neighbours.iter().flat_map(|neighbour| {
            let here = neighbour.members.iter().filter(|(_, tenant)| tenant.disk == disk);
            here.filter_map(|(&id, tenant)| Some((neighbour.id?, id, tenant.account.usage().data)))
        });
        Some(DiskReport {
            space: self.space.disks[disk].measured,
            held: held.chain(others).collect(),
            ..DiskReport::default()
        })
    }

    /// Brings the accounts in line with what members hold and are receiving.
    fn update_accounts(&mut self) {
        self.space.volumes.retain(|id, _| self.members.contains_key(id));
        for (&id, member) in &self.members {
            let (disk, (account, sharding, shards, copies)) =
                (self.space.disk_of[&member.host], Default::default());
            let volume =
                self.space.volumes.entry(id).or_insert(Volume { disk, account, sharding, shards, copies });
            let goes_on = |&(boot, copy): &(BootId, u64)| {
                member.process.as_ref().is_some_and(|it| it.is_receiving(boot, copy))
            };
            volume
                .copies
                .extract_if(.., |copy| !goes_on(copy))
                .for_each(|(_, copy)| volume.account.release(copy));
            if let Some(store) = member.process.as_ref().map(|process| process.node.store()) {
                volume.sharding = store.sharding();
                let held = store.shards().into_iter().filter(|shard| store.usage(*shard).bytes > 0);
                self.space.note_held(id, held.collect(), 0);
            }
        }
    }

    /// Due at each pulse.
    pub fn tend_disks(&mut self) {
        self.update_accounts();
        (0..NEIGHBOURS.len()).for_each(|index| self.tend_neighbour(index));
        let (is_stormy, space) = (self.story.is_stormy(), &mut self.space);
        let has_calmed = std::mem::replace(&mut space.was_stormy, is_stormy) && !is_stormy;
        // Disks may be too small even for the first copies, and then no storm ever begins.
        let is_stuck = self.story.is_creating() && self.env.now > CREATION_PATIENCE;
        if (has_calmed || is_stuck) && std::mem::take(&mut space.is_small) {
            info!("a person enlarges every disk");
            space.disks.iter_mut().for_each(|disk| disk.size *= 10);
        }
        for disk in 0..space.disks.len() {
            space.check(disk);
            space.disks[disk].measured = space.measure(disk);
        }
        space.note_cramped(self.env.now);
        let blocked = self.story.fresh_observation(self.env.now).into_iter().flat_map(|seen| &seen.blocked);
        for blockage in blocked.filter(|it| it.kind == Hindrance::Full) {
            require!(Invariant, space.is_for_long_logs(blockage), "{}", blockage.text);
        }
    }

    /// Does nothing if the copy has its room already.
    pub fn reserve_room(
        &mut self,
        to: (MemberId, BootId),
        request: CopyRequest,
        is_empty: bool,
    ) -> Result<(), Shortage> {
        self.update_accounts();
        let bytes = if is_empty { 0 } else { self.space.size_of(to.0, request.shard) };
        let volume = self.space.volumes.get_mut(&to.0).expect("it is running");
        if !volume.copies.insert((to.1, request.id)) {
            return Ok(());
        }
        let (disk, mut account) = (volume.disk, std::mem::take(&mut volume.account));
        let reserved =
            self.space.reserve(disk, &mut account, request.id, (request.shard, bytes), request.purpose);
        self.space.volumes.get_mut(&to.0).expect("it is running").account = account;
        reserved
    }

    pub fn note_arrival(&mut self, member: MemberId, request: CopyRequest, is_empty: bool) {
        let Some(volume) = self.space.volumes.get_mut(&member).filter(|_| !is_empty) else { return };
        volume.account.release(request.id);
        volume.shards.insert(request.shard);
        let (disk, shards) = (volume.disk, volume.shards.clone());
        self.space.note_held(member, shards, self.space.size_of(member, request.shard));
        self.space.check(disk);
    }
}
