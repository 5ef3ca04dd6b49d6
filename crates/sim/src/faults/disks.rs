//! Faults that destroy what was durable, within what the promises allow.
//!
//! The first may come at any time. Each later one waits until the cluster is whole again, so a shard has two
//! old disks only by a scheme, and a quorum never. A loss at a time when the cluster wasn't whole may leave too little to
//! prove the latest state. Ebb must then wait, so such a run need not converge. Some runs empty
//! disks at any time instead, and never put an old one back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::slots::{first_rank, rank_of, slot_of};
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, Time};
use rand::Rng;
use tracing::info;

use super::Reach;
use crate::environment::millis;
use crate::member::{Disk, End, HighWaterMarks};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Its blocks are rolled back, with or without a high-water mark to give it away.
    Old,
    /// Its files are put back from a backup.
    Copied,
    Empty,
    TwoZonesEmpty,
    DamagedTree,
    /// Each of a shard's replicas loses some keys, and each key is left on one at least.
    DamagedEverywhere,
    /// For a while, no tree can be read on any replica of a shard. This destroys nothing.
    ReadErrors,
    DamagedLog,
    /// The process stops, and what the sync covered stays only in the host's cache. This destroys nothing.
    FailedSync,
    HostDestroyed,
    /// The orchestrator's.
    OldStore,
    LostStore,
}

#[derive(Default)]
pub struct Losses {
    pub last_at: Option<Time>,
    /// A loss came while the cluster wasn't whole.
    pub may_be_stuck: bool,
    pub flipped_back: bool,
    pub store_was_hit: bool,
    pub reads_fail_until: BTreeMap<MemberId, Time>,
    /// Whose logs have gone back unnoticed since the cluster was last whole.
    pub(super) old_voters: BTreeSet<MemberId>,
    pub(super) seed_logs: Option<super::voters::SeedLogs>,
}

impl World {
    pub(super) fn take_backups(&mut self) {
        for member in self.members.values_mut() {
            if member.backup.is_none() || self.env.chance(0.3) {
                member.backup = Some(member.durable());
            }
        }
    }

    /// Brings damage to light that the slow scrub hasn't come to yet.
    ///
    /// A key that is damaged on every disk, former holders' too, gets errors for ever. Unless the run keeps its damage, its
    /// bits, and no others, flip back in the end, and it must then be as it was.
    pub fn scrub(&mut self) {
        let is_late = !self.story.is_stormy() && self.env.now > self.nemesis.repaired_at + millis(10_000);
        if is_late && !self.scenario.keeps_damage {
            self.flip_back(&self.bad_on_every_disk(|_| true));
        }
        for process in self.members.values_mut().filter_map(|member| member.process.as_mut()) {
            process.node.store_mut().scrub();
        }
    }

    /// Three full running replicas of each shard, and every voter running and caught up.
    fn is_healthy(&mut self) -> bool {
        self.scrub();
        let is_current = |voter: &MemberId| {
            let process = self.members.get(voter).and_then(|member| member.process.as_ref());
            let core = process.and_then(|process| process.seat.as_ref()).map(|seat| &seat.core);
            core.is_some_and(|core| {
                !core.is_rejoining() && core.applied().index == self.checks.last_applied()
            })
        };
        let since = self.nemesis.losses.last_at.map_or(Time::ZERO, |at| at + millis(1000));
        // An observation may be a second old, and from before a wiped voter's swap began.
        let membership = &self.checks.membership;
        let may_be_swapping = self.nemesis.losses.last_at.is_some()
            && (membership.is_joint() || !membership.learners.is_empty());
        let has_holes = |shard, member| {
            let store =
                self.members.get(&member).and_then(|it| it.process.as_ref()).map(|it| it.node.store());
            store.is_some_and(|store| store.has_holes(self.checks.replica_with(shard, store.sharding())))
        };
        let is_sound = |shard| !self.replicas_of(shard).into_iter().any(|member| has_holes(shard, member));
        self.checks.records.iter().all(|record| self.is_whole(record) && is_sound(record.id))
            && self.checks.voters.iter().all(is_current)
            && !may_be_swapping
            && self.story.quorum_was_settled_after(since)
    }

    /// Asks leave for a loss, and counts it. A `large` one always waits until the cluster is whole.
    pub(super) fn may_lose_disks(&mut self, large: bool) -> bool {
        let is_healthy = self.is_healthy();
        let losses = &mut self.nemesis.losses;
        let must_wait = (large || losses.last_at.is_some()) && !self.env.conditions.loses_disks_freely;
        if self.checks.history.acknowledged == 0 || (must_wait && !is_healthy) {
            info!("held back: the cluster isn't whole");
            return false;
        }
        if is_healthy {
            losses.old_voters.clear();
        }
        losses.last_at = Some(self.env.now);
        losses.may_be_stuck |= !is_healthy;
        true
    }

    pub(super) fn strike_disk(&mut self, fault: DiskFault, member: MemberId, length: Duration) {
        if matches!(fault, DiskFault::OldStore | DiskFault::LostStore) {
            return self.replace_store(fault, length);
        }
        if fault == DiskFault::FailedSync {
            return self.fail_sync(member, length);
        }
        if fault == DiskFault::ReadErrors {
            return self.fail_reads(member, length);
        }
        if !self.may_lose_disks(matches!(fault, DiskFault::TwoZonesEmpty | DiskFault::DamagedEverywhere)) {
            return;
        }
        match fault {
            DiskFault::TwoZonesEmpty => self.empty_two_zones(member, length),
            DiskFault::HostDestroyed => self.destroy_host(member),
            DiskFault::DamagedEverywhere => self.damage_everywhere(),
            DiskFault::DamagedTree => {
                let keeps_damage = self.scenario.keeps_damage;
                let Some(process) = self.members.get_mut(&member).and_then(|it| it.process.as_mut()) else {
                    return;
                };
                let store = process.node.store_mut();
                // Only files that have reached the disk can rot.
                let on_disk =
                    store.shards().into_iter().filter(|&shard| store.disk().state(shard).committed > 0);
                // A store that has never split takes a shard to have all ranks, but only its own flip back.
                let own = self.checks.sharding.with_count(store.sharding().count());
                let sharding = if keeps_damage { store.sharding() } else { own };
                self.env.pick(on_disk).into_iter().for_each(|it| store.damage_ranks(it, sharding.ranks(it)));
            }
            _ => self.swap_disk(fault, member, length),
        }
        // Processes that stayed up would vouch for the latest state, and make the loss harmless.
        if self.env.chance(0.5) {
            let end = if self.env.chance(0.7) { End::PowerLost } else { End::Killed };
            self.stop_everything(end, length.max(millis(3000)));
            self.expect_repair_within(millis(3000));
        }
    }

    fn fail_reads(&mut self, member: MemberId, length: Duration) {
        for member in self.within(Reach::Shard, member) {
            let until = self.env.now + self.env.up_to(length);
            self.nemesis.losses.reads_fail_until.insert(member, until);
            self.process(member).into_iter().for_each(|process| process.node.store_mut().fail_reads(true));
        }
    }

    fn damage_everywhere(&mut self) {
        let Some((shard, _)) = self.env.pick(self.clients.keys.clone()) else { return };
        let (ranks, replicas) = (self.checks.sharding.ranks(shard), self.replicas_of(shard));
        // A key that is given up must take its twin with it.
        let cut = |key| if self.scenario.keeps_damage { first_rank(slot_of(key)) } else { rank_of(key) };
        let mut cuts = Vec::from_iter(self.clients.keys.iter().map(|(_, key)| cut(key)));
        cuts.retain(|rank| ranks.contains(rank));
        cuts.extend([ranks.start, ranks.end]);
        cuts.sort_unstable();
        for part in cuts.windows(2) {
            let spared = self.env.pick(replicas.iter().copied());
            for &member in replicas.iter().filter(|&&member| Some(member) != spared) {
                let Some(process) = self.process(member) else { continue };
                process.node.store_mut().damage_ranks(shard, part[0]..part[1]);
            }
        }
    }

    pub(super) fn swap_disk(&mut self, fault: DiskFault, id: MemberId, length: Duration) {
        let restart_after = self.env.up_to(length.min(millis(500)));
        self.crash_member(id, restart_after);
        let (env, member) = (&mut self.env, self.members.get_mut(&id).expect("it exists"));
        let backup = member.backup.clone().unwrap_or_else(|| member.disk.clone());
        match fault {
            DiskFault::Old if !env.conditions.loses_disks_freely => member.disk = backup,
            DiskFault::Copied if !env.conditions.loses_disks_freely => member.disk = backup.copy_files(),
            DiskFault::DamagedLog if !env.conditions.loses_disks_freely => {
                let later = std::mem::replace(&mut member.disk.data, backup.data);
                member.disk.data.keep_fragments_of(&later);
                member.disk.data.damage_log();
                env.pick(&mut member.disk.quorum_log.bytes).into_iter().for_each(|byte| *byte ^= 1);
            }
            _ => member.disk = Disk::empty(env),
        }
        if env.chance(0.6) {
            info!("member {id} loses its marks too");
            member.high_water = HighWaterMarks::default();
        }
    }

    pub(super) fn fail_sync(&mut self, id: MemberId, length: Duration) {
        let Some(member) = self.members.get_mut(&id) else { return };
        member.fail_syncs();
        let restart_after = self.env.up_to(length.min(millis(500)));
        self.crash_member(id, restart_after);
    }

    /// Leaves each one's log readable only as far as its backup went.
    pub(super) fn shorten_quorum_logs(&mut self, voters: &[MemberId]) {
        self.nemesis.losses.may_be_stuck = true;
        for voter in voters {
            self.crash_member(*voter, millis(100));
            let member = self.members.get_mut(voter).expect("it exists");
            let Some(backup) = &member.backup else { continue };
            member.disk.quorum_log = backup.quorum_log.clone();
            member.disk.quorum_log.show_loss();
        }
    }

    /// Whether most voters are on none of these members.
    pub(super) fn quorum_survives(&self, lost: &[MemberId]) -> bool {
        let voters = &self.checks.voters;
        2 * voters.iter().filter(|voter| !lost.contains(voter)).count() > voters.len()
    }

    fn empty_two_zones(&mut self, member: MemberId, length: Duration) {
        let other = self.env.pick(self.members.keys().copied()).unwrap_or(member);
        let first = self.within(Reach::Zone, member);
        let both = [first.clone(), self.within(Reach::Zone, other)].concat();
        let lost = [both, first].into_iter().find(|lost| self.quorum_survives(lost));
        info!("these lose their disks: {lost:?}");
        lost.into_iter().flatten().for_each(|member| self.swap_disk(DiskFault::Empty, member, length));
    }

    /// Leaves only `old_log`, and not always that.
    pub(super) fn lose_quorum_logs(&mut self, old_log: Option<(MemberId, Vec<u8>)>, keepers_too: bool) {
        let newest = *self.members.keys().next_back().expect("a cluster has members");
        if keepers_too {
            self.hosts.values_mut().for_each(|host| host.records.clear());
        }
        if keepers_too || self.env.chance(0.5) {
            self.destroy_host(newest);
            self.replace_store(DiskFault::LostStore, millis(1000));
        }
        self.stop_everything(End::PowerLost, millis(3000));
        self.expect_repair_within(millis(3000));
        self.nemesis.losses.may_be_stuck = true;
        let mut old_log = old_log.filter(|_| self.env.chance(0.7));
        for (id, member) in &mut self.members {
            member.disk.quorum_log = old_log.take_if(|(voter, _)| voter == id).unwrap_or_default().1.into();
        }
    }

    /// Only one in a run, and only where the other host of its zone can take its members.
    fn destroy_host(&mut self, member: MemberId) {
        let host = self.env.hosts[&member];
        let lost: Vec<_> = self.members.keys().copied().filter(|id| self.env.hosts[id] == host).collect();
        let is_first = self.hosts.values().all(|host| !host.is_destroyed);
        if is_first && self.quorum_survives(&lost) && !self.story.has_retired_in(host.zone) {
            info!("host {host} is gone for good");
            self.switch_off(host, End::PowerLost);
            self.hosts.get_mut(&host).expect("hosts stay").is_destroyed = true;
        }
    }

    fn replace_store(&mut self, fault: DiskFault, length: Duration) {
        let has_data = self.checks.history.acknowledged > 0;
        if has_data && !std::mem::replace(&mut self.nemesis.losses.store_was_hit, true) {
            self.stop_orchestrator(length);
            let store = &mut self.orchestrator.store;
            let oldest = if self.env.chance(0.5) { store.len().saturating_sub(20) } else { 0 };
            let kept = if fault == DiskFault::LostStore {
                0
            } else {
                self.env.random.random_range(oldest..store.len())
            };
            info!("the store keeps {kept} of {} transactions", store.len());
            store.truncate(kept);
        }
    }
}
