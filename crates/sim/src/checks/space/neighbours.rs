//! Other clusters on the same hosts, which are resized while the faults go on.
//!
//! They are stored in the same orchestrator. So the shipped code admits their changes, chooses their hosts, and counts
//! their claims and the main cluster's against each other. Their members have no processes. Each is a shipped
//! [`Account`], and shards move between those, under reservations, until they are where admission forecast.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Batch, ClusterSpec, Command, Manifest, Request, Scale, Write};
use ebb_protocol::admin::{MemberSpec, MemberView, Observation, ShardCounts, Standing};
use ebb_protocol::capacity::{Account, Claims, Purpose};
use ebb_protocol::{COPIES, ClusterId, MemberId, ShardId};
use rand::Rng;
use rand::seq::IndexedRandom;
use tracing::info;

use super::{MIB, Space};
use crate::environment::{HostId, Random};
use crate::world::World;

const SHARDS: u16 = 6;
const SIZES: std::ops::RangeInclusive<u32> = 3..=8;

pub(super) struct Neighbour {
    name: &'static str,
    /// Once its creation has been accepted.
    pub id: Option<ClusterId>,
    shard_sizes: Vec<u64>,
    pub members: BTreeMap<MemberId, Tenant>,
}

pub(super) struct Tenant {
    pub host: HostId,
    pub disk: usize,
    pub account: Account,
    /// A leaver keeps the files of those that have moved, until the change is over.
    files: BTreeSet<ShardId>,
    replicas: BTreeSet<ShardId>,
    /// The shard, and the member whose place it takes.
    receiving: Option<(ShardId, MemberId)>,
    has_left: bool,
}

/// What became of the other clusters' changes in one run.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    accepted: u32,
    refused_for_room: u32,
    copies: u32,
    /// Copies that fitted by the figures of the last pulse, and not by the receiver's.
    refused_reservations: u32,
}

impl Neighbour {
    pub fn new(name: &'static str, random: &mut Random) -> Neighbour {
        let shard_sizes = (0..SHARDS).map(|_| random.random_range(MIB / 2..2 * MIB)).collect();
        Neighbour { name, id: None, shard_sizes, members: BTreeMap::new() }
    }

    fn size(&self, shard: ShardId) -> u64 {
        self.shard_sizes[usize::from(shard.0)]
    }

    fn member(&mut self, id: MemberId) -> &mut Tenant {
        self.members.get_mut(&id).expect("members stay listed")
    }

    fn count_files(&mut self, id: MemberId) {
        let sizes = Vec::from_iter(self.members[&id].files.iter().map(|&shard| (shard, self.size(shard))));
        self.member(id).account.set_held(sizes);
    }

    fn bytes_on(&self, id: MemberId) -> u64 {
        self.members[&id].replicas.iter().map(|shard| self.size(*shard)).sum()
    }

    fn observation(&self) -> Observation {
        let view = |(&id, member): (&MemberId, &Tenant)| MemberView {
            spec: MemberSpec {
                id,
                zone: member.host.zone.to_string(),
                host: member.host.to_string(),
                capacity_bytes: 0,
            },
            standing: if member.has_left { Standing::Excluded } else { Standing::Active },
            address: None,
            up: true,
            steady_millis: 60_000,
            config: None,
            bytes: self.bytes_on(id),
            largest_shard: member.replicas.iter().map(|shard| self.size(*shard)).max().unwrap_or(0),
            disk: None,
            replicas: member.replicas.len(),
            primaries: 0,
            drained: member.has_left,
        };
        let total = usize::from(SHARDS);
        let by_copies = [0, 0, 0, total];
        Observation {
            members: self.members.iter().map(view).collect(),
            shards: ShardCounts { total, writable: total, fully_replicated: total, changing: 0, by_copies },
            last_member: self.members.keys().next_back().copied().unwrap_or_default(),
            ..Observation::default()
        }
    }

    /// A shard that `to` may take, from a leaver or else from a member that is far over its claim.
    fn next_move(&self, to: MemberId, claims: &Claims) -> Option<(ShardId, MemberId)> {
        let excess =
            |id: MemberId| self.bytes_on(id) as i64 - claims.get(&id).map_or(0, |it| it.bytes as i64);
        let may_take = |&(shard, from): &(ShardId, MemberId)| {
            let clashes = |(&id, other): (&MemberId, &Tenant)| {
                let is_in_zone = id != from && other.host.zone == self.members[&to].host.zone;
                is_in_zone && other.replicas.contains(&shard)
                    || other.receiving.is_some_and(|(moving, _)| moving == shard)
            };
            let helps = !claims.contains_key(&from) || excess(from) - excess(to) > self.size(shard) as i64;
            from != to && helps && !self.members.iter().any(clashes)
        };
        let held =
            self.members.iter().flat_map(|(&id, it)| it.replicas.iter().map(move |&shard| (shard, id)));
        held.filter(may_take).max_by_key(|&(_, from)| excess(from))
    }
}

impl Space {
    /// What the other clusters' coordinators would tell the orchestrator.
    pub fn observe_neighbours(&self) -> impl Iterator<Item = (String, Observation)> {
        let loaded = self.neighbours.iter().filter(|it| !it.members.is_empty());
        loaded.map(|it| (it.name.into(), it.observation()))
    }

    /// Clients write a new cluster's data, which brings its own room.
    fn load_neighbour(&mut self, index: usize) {
        let neighbour = &mut self.neighbours[index];
        let ids = Vec::from_iter(neighbour.members.keys().copied());
        for shard in (0..SHARDS).map(ShardId) {
            let mut zones = BTreeSet::new();
            for &id in ids.choose_multiple(&mut self.random, ids.len()) {
                let member = neighbour.member(id);
                if zones.len() < COPIES && zones.insert(member.host.zone) {
                    member.replicas.insert(shard);
                    member.files.insert(shard);
                }
            }
        }
        ids.iter().for_each(|id| neighbour.count_files(*id));
        for id in ids {
            self.make_room_for_writes(self.neighbours[index].members[&id].disk);
        }
    }

    /// Gives each member that stays one turn. Returns whether the change is over.
    fn move_shards(&mut self, index: usize, claims: &Claims) -> bool {
        let mut is_over = true;
        for to in Vec::from_iter(self.neighbours[index].members.keys().copied()) {
            let neighbour = &self.neighbours[index];
            if let Some(moving) = neighbour.members[&to].receiving {
                if self.random.random_bool(0.6) {
                    self.finish_copy(index, to, moving, claims);
                }
            } else if let Some(moving) = neighbour.next_move(to, claims).filter(|_| claims.contains_key(&to))
            {
                self.begin_copy(index, to, moving);
            } else {
                continue;
            }
            is_over = false;
        }
        is_over
    }

    fn begin_copy(&mut self, index: usize, to: MemberId, (shard, from): (ShardId, MemberId)) {
        let (bytes, disk) = (self.neighbours[index].size(shard), self.neighbours[index].members[&to].disk);
        // Their own leaders check first, as the main cluster's does, on figures from the last pulse.
        if bytes > self.disks[disk].measured.room_for_copy(bytes, Purpose::Move) {
            return;
        }
        let mut account = std::mem::take(&mut self.neighbours[index].member(to).account);
        let fits = self.reserve(disk, &mut account, 0, (shard, bytes), Purpose::Move).is_ok();
        let member = self.neighbours[index].member(to);
        (member.account, member.receiving) = (account, fits.then_some((shard, from)));
        self.tally.refused_reservations += u32::from(!fits);
    }

    fn finish_copy(&mut self, index: usize, to: MemberId, moving: (ShardId, MemberId), claims: &Claims) {
        let (neighbour, (shard, from)) = (&mut self.neighbours[index], moving);
        let member = neighbour.member(to);
        member.receiving = None;
        member.account.installed(0);
        member.files.insert(shard);
        member.replicas.insert(shard);
        let disk = member.disk;
        self.check(disk);
        self.tally.copies += 1;

        let neighbour = &mut self.neighbours[index];
        neighbour.member(from).replicas.remove(&shard);
        if claims.contains_key(&from) {
            neighbour.member(from).files.remove(&shard);
            neighbour.count_files(from);
        }
    }
}

impl World {
    /// Due at each pulse. A cluster that the store has lost stays as it is.
    pub(super) fn tend_neighbour(&mut self, index: usize) {
        let (Neighbour { name, id, .. }, is_stormy) = (&self.space.neighbours[index], self.story.is_stormy());
        let (name, id) = (*name, *id);
        if is_stormy && self.space.random.random_bool(if id.is_none() { 1.0 } else { 0.3 }) {
            self.resize_neighbour(index);
        }
        let Some(objects) = self.orchestrator.objects() else { return };
        let Some(cluster) = objects.clusters.get(name).filter(|it| !it.requests.claims.is_empty()) else {
            return;
        };
        let claims = cluster.requests.claims.clone();
        self.space.neighbours[index].id = Some(cluster.id);
        if self.add_tenants(index, &claims) && self.space.move_shards(index, &claims) {
            self.finish_change(index, &claims);
        }
    }

    fn resize_neighbour(&mut self, index: usize) {
        let (Neighbour { name, id, .. }, members) =
            (&self.space.neighbours[index], self.space.random.random_range(SIZES));
        let (cluster, is_new) = (name.to_string(), id.is_none());
        let command = if is_new {
            let spec =
                ClusterSpec { coordinators: 3, coordinator_zones: Some(3), ..ClusterSpec::new(members) };
            Command::Apply { manifests: vec![Manifest::new(cluster, spec)], if_generation: None }
        } else {
            Command::Scale { cluster, scale: Scale { members, ..Scale::default() } }
        };
        info!("a neighbour asks for {command:?}");
        match self.handle_request(Request::User { by: "neighbour".into(), dry_run: false, command }) {
            Ok(_) => self.space.tally.accepted += u32::from(!is_new),
            Err(error) => {
                info!("refused: {error}");
                self.space.tally.refused_for_room += u32::from(error.message.contains("won't fit"));
            }
        }
    }

    /// Creates the members that have claims. Returns whether all of those exist.
    fn add_tenants(&mut self, index: usize, claims: &Claims) -> bool {
        let present = &self.space.neighbours[index].members;
        let (is_new, mut joiners) = (present.is_empty(), claims.clone());
        joiners.retain(|id, _| !present.contains_key(id));
        let volumes =
            joiners.iter().map(|(&member, it)| Write::CreateVolume { member, host: it.host.clone() });
        if !joiners.is_empty() && !self.write_for_neighbour(index, volumes.collect()) {
            return false;
        }
        for (id, claim) in joiners {
            let hosts = &self.space.disk_of;
            let (&host, &disk) =
                hosts.iter().find(|(it, _)| it.to_string() == claim.host).expect("it joined");
            let (account, files, replicas, receiving, has_left) = Default::default();
            let tenant = Tenant { host, disk, account, files, replicas, receiving, has_left };
            self.space.neighbours[index].members.insert(id, tenant);
        }
        for (id, member) in &mut self.space.neighbours[index].members {
            member.has_left &= !claims.contains_key(id);
        }
        if is_new {
            self.space.load_neighbour(index);
            self.finish_change(index, claims);
        }
        !is_new
    }

    /// Leavers give their space back. Their empty volumes stay, and a later growth may take them back.
    fn finish_change(&mut self, index: usize, claims: &Claims) {
        if !self.write_for_neighbour(index, vec![Write::Finish]) {
            return;
        }
        let neighbour = &mut self.space.neighbours[index];
        for id in Vec::from_iter(neighbour.members.keys().copied()) {
            let member = neighbour.member(id);
            member.has_left = !claims.contains_key(&id) && member.replicas.is_empty();
            member.files = member.replicas.clone();
            neighbour.count_files(id);
        }
    }

    fn write_for_neighbour(&mut self, index: usize, writes: Vec<Write>) -> bool {
        let objects = self.orchestrator.objects().expect("it has just answered");
        let cluster = &objects.clusters[self.space.neighbours[index].name];
        let batch = Batch {
            lease: objects.lease.number,
            cluster: cluster.name().into(),
            cluster_id: cluster.id,
            if_version: Some(cluster.metadata.resource_version),
            writes,
        };
        self.handle_request(Request::Operate(batch)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::scenario::Scenario;
    use crate::verdict;

    /// The check of every seed means little unless changes do meet the disks' limits.
    #[test]
    fn on_small_disks_changes_are_accepted_and_refused_and_race_for_the_last_room() {
        let small = (0..).map(Scenario::random).filter(|scenario| Space::new(scenario).is_small);
        let run = |scenario: Scenario| {
            let (seed, mut tally) = (scenario.seed, Tally::default());
            let ran = verdict::catch(|| World::new(scenario).run_with(|world| tally = world.space.tally));
            ran.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
            [tally.accepted, tally.refused_for_room, tally.copies, tally.refused_reservations]
        };
        let tallies: Vec<_> = Vec::from_iter(small.take(60)).into_par_iter().map(run).collect();
        let sums: [u32; 4] = std::array::from_fn(|index| tallies.iter().map(|it| it[index]).sum());
        println!("accepted, refused for room, copies, refused reservations: {sums:?}");
        assert!(sums.iter().all(|sum| *sum > 0), "{sums:?}");
    }
}
