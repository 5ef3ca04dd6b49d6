//! Which copies a shard needs, and in what order those that wait are to start.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::admin::Standing;
use ebb_protocol::capacity::Purpose;
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{COPIES, MemberId, ShardId};

use super::transfers::WAIT_WITH_ONE_COPY;
use crate::ClusterMap;
use crate::knowledge::Fault;
use crate::situation::Situation;

/// Past this, a log held for an absent replica costs more than a new copy.
const LARGE_BACKLOG_BYTES: u64 = 128 << 20;

/// A copy that waits to start. Those that sort first start first: repairs, then those of the smallest request,
/// then the largest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Waiting {
    /// The live copies that the shard will have without this one.
    pub copies: usize,
    /// How many members the smallest request removes that waits for this shard.
    pub request: usize,
    pub bytes: Reverse<u64>,
    pub shard: ShardId,
}

/// For each leaver, how many were excluded with it.
#[derive(Default)]
pub(super) struct Requests {
    exclusion_version: u64,
    sizes: BTreeMap<MemberId, usize>,
}

impl Requests {
    /// The size of the smallest that waits for the shard.
    pub fn of(&self, situation: Situation) -> usize {
        situation.full_replicas().filter_map(|it| self.sizes.get(&it).copied()).min().unwrap_or(usize::MAX)
    }

    /// The size of one for a member or two, if a larger one is under way as well.
    pub fn small(&self) -> Option<usize> {
        let (least, most) = (self.sizes.values().min()?, self.sizes.values().max()?);
        (*least < COPIES && least < most).then_some(*least)
    }

    pub fn follow(&mut self, map: &ClusterMap) {
        if std::mem::replace(&mut self.exclusion_version, map.exclusion_version) == map.exclusion_version {
            return;
        }
        let mut requests: BTreeMap<_, Vec<MemberId>> = BTreeMap::new();
        for leaver in map.member_ids().filter(|it| map.standing(*it) == Some(Standing::Excluded)) {
            requests.entry(map.exclusion_of(leaver)).or_default().push(leaver);
        }
        self.sizes = requests.values().flat_map(|all| all.iter().map(|it| (*it, all.len()))).collect();
    }
}

#[derive(Default)]
pub(super) struct CopyQueue {
    pub by_target: BTreeMap<MemberId, BTreeSet<Waiting>>,
    pub by_shard: BTreeMap<ShardId, Vec<(MemberId, Waiting)>>,
    /// Orders, committed or proposed, that are at work.
    pub running: BTreeMap<ShardId, Vec<CopyOrder>>,
    pub short_of_space: BTreeSet<MemberId>,
    /// Whether anything happened that may let a copy start.
    pub changed: bool,
}

impl CopyQueue {
    pub fn has_work(&self) -> bool {
        !self.running.is_empty() || !self.by_target.is_empty()
    }

    pub fn running(&self) -> impl Iterator<Item = (ShardId, CopyOrder)> + Clone {
        self.running.iter().flat_map(|(shard, orders)| orders.iter().map(|order| (*shard, *order)))
    }

    pub fn set_running(&mut self, shard: ShardId, orders: Vec<CopyOrder>) {
        if self.running.get(&shard).map_or(&[][..], Vec::as_slice) != orders {
            self.changed = true;
            self.running.remove(&shard);
            self.running.extend((!orders.is_empty()).then_some((shard, orders)));
        }
    }

    pub fn set_waiting(&mut self, shard: ShardId, copies: Vec<(MemberId, Waiting)>) {
        if self.by_shard.get(&shard).map_or(&[][..], Vec::as_slice) == copies {
            return;
        }
        self.withdraw(shard);
        for (target, waiting) in &copies {
            self.by_target.entry(*target).or_default().insert(*waiting);
        }
        self.by_shard.extend((!copies.is_empty()).then_some((shard, copies)));
        self.changed = true;
    }

    pub fn withdraw(&mut self, shard: ShardId) {
        for (target, waiting) in self.by_shard.remove(&shard).unwrap_or_default() {
            let queue = self.by_target.entry(target).or_default();
            queue.remove(&waiting);
            if queue.is_empty() {
                self.by_target.remove(&target);
            }
        }
    }
}

impl Situation<'_> {
    /// Members that should be made full, whether or not they are up.
    pub(super) fn copy_targets(&self) -> Vec<MemberId> {
        if self.is_disputed() {
            return Vec::new();
        }
        let mut targets: Vec<MemberId> = self.owed().collect();
        targets.retain(|member| self.may_be_filled(*member));
        let unplanned = self.record.former.iter().filter(|member| !targets.contains(member));
        targets.extend(unplanned.copied().filter(|member| self.can_repair(*member)).collect::<Vec<_>>());
        let home_can_help =
            targets.iter().any(|member| self.roster.is_up(*member) && !self.has_stalled(*member));
        let is_slow = |member: MemberId| self.health.is_kept_out(member);
        // Writes wait for a slow replica until two others are full.
        let frees_a_slow_one = self.sources().any(is_slow) && targets.iter().copied().all(is_slow);
        let is_needed = frees_a_slow_one || !home_can_help && self.is_urgent();
        for replica in self.replicas().iter().filter(|replica| !replica.full) {
            // Once its files are in, the log that made the copy urgent may be gone.
            let has_installed = self.known.holders.get(&replica.member).is_some_and(|it| it.has_installed);
            let keep_going = self.is_ordered(replica.member) && (self.live_copies() <= 1 || has_installed);
            let is_cramped = !home_can_help && self.is_cramped(replica.member);
            if !targets.contains(&replica.member) && (keep_going || is_needed || is_cramped) {
                targets.push(replica.member);
            }
        }
        if self.replicas().len() < COPIES {
            self.add_targets_for_writes(&mut targets);
        }
        // It gains nothing by taking the primary's holes for its own.
        targets.retain(|member| !self.is_best_left(*member));
        // While others stand in, no epoch would take such a learner, and it needs what room is left to free itself.
        let is_spared =
            |it: MemberId| self.replica(it).is_none() && self.roster.is(it, |it| it.is_out_of_disk);
        targets.retain(|member| !(self.is_writable() && is_spared(*member)));
        targets
    }

    /// Whether no plan would give the stand-in this shard, for want of room. A long log goes on growing, so the copy that
    /// replaces it has to begin while there is still room for both.
    fn is_cramped(&self, stand_in: MemberId) -> bool {
        let (bytes, disk) = (self.known.bytes, self.roster.get(stand_in).and_then(|it| it.disk));
        self.may_be_filled(stand_in)
            && (self.has_a_long_log(stand_in) || self.is_ordered(stand_in))
            && disk.is_some_and(|disk| bytes >= disk.room_for_copy(bytes, Purpose::Repair))
    }

    /// No new copy goes to a leaver, though it may take the log that it missed.
    fn may_be_filled(&self, member: MemberId) -> bool {
        !self.is_leaving(member) || self.is_returning(member) || self.is_ordered(member)
    }

    /// Whether a place in the home would stay empty with this member in it. One that is down may yet bring its files.
    pub fn is_dead_end(&self, member: MemberId) -> bool {
        self.roster.is_up(member) && !self.is_full_replica(member) && !self.may_be_filled(member)
    }

    /// A member whose data doesn't connect can't stand in. If the shard takes no writes for want of its zone, it is given a
    /// copy, whatever the plan says. Its old log can't simply go, since it may link a former holder to a later stand-in.
    /// After a recovery nobody can stand in, so any member may be given one.
    fn add_targets_for_writes(&self, targets: &mut Vec<MemberId>) {
        let zone = |member: &MemberId| self.roster.members[member].zone;
        let is_able = |member: &MemberId| {
            self.roster.is(*member, |it| it.is_up() && it.standing != Standing::Retired)
                && !self.has_stalled(*member)
        };
        let replicas = self.replicas().iter().map(|replica| &replica.member);
        let mut zones =
            BTreeSet::from_iter(replicas.chain(targets.iter().filter(|it| is_able(it))).map(zone));
        let stale = self.known.faults(self.now).filter(|(_, fault)| *fault == Fault::Unconnected);
        let ordered = self.record.copies.iter().map(|copy| copy.to);
        let primary = self.active().filter(|_| self.needs_trees()).map(|epoch| epoch.primary);
        let spares =
            primary.into_iter().flat_map(|it| self.stand_ins(it, true).chain(self.stand_ins(it, false)));
        for member in ordered.chain(stale.map(|(member, _)| member)).chain(spares).filter(is_able) {
            if zones.len() < COPIES && zones.insert(zone(&member)) {
                targets.push(member);
            }
        }
    }

    /// Whether a former replica would restore a zone by taking the log that it missed, though it may not stay.
    fn can_repair(&self, member: MemberId) -> bool {
        let zone = |member: MemberId| self.roster.get(member).map(|member| member.zone);
        self.is_returning(member)
            && self.live_copies() < COPIES
            && self.map.standing(member) != Some(Standing::Retired)
            && self.sources().all(|source| zone(source) != zone(member))
    }

    pub fn is_ordered(&self, member: MemberId) -> bool {
        self.record.copies.iter().any(|copy| copy.to == member)
    }

    /// Whether stand-ins should be filled without waiting for absent members.
    fn is_urgent(&self) -> bool {
        let may_return = |&member: &MemberId| {
            self.roster.may_be_restarting(self.now, member)
                || self.roster.is(member, |member| self.now < member.since + WAIT_WITH_ONE_COPY)
        };
        let mut absent = self.record.former.iter().filter(|member| !self.roster.is_up(**member));
        (self.live_copies() <= 1 && !absent.any(may_return))
            || self.known.backlog_bytes() >= LARGE_BACKLOG_BYTES
    }

    /// A copy counts as a repair only if it adds a zone that the shard still lacks.
    pub(super) fn rank(
        &self,
        targets: Vec<MemberId>,
        running: &[CopyOrder],
        requests: &Requests,
    ) -> Vec<(MemberId, Waiting)> {
        let zone = |member: MemberId| self.roster.members[&member].zone;
        let covered = self.sources().chain(running.iter().map(|copy| copy.to));
        let zones: BTreeSet<usize> = covered.map(zone).collect();
        let request = requests.of(*self);
        let rank = |target| {
            let copies = if zones.contains(&zone(target)) { COPIES } else { COPIES.min(zones.len()) };
            (target, Waiting { copies, request, bytes: Reverse(self.known.bytes), shard: self.record.id })
        };
        targets.into_iter().map(rank).collect()
    }

    /// Whether a copy to the member gives the shard a zone that it lacks.
    pub(super) fn is_repaired_by(&self, member: MemberId) -> bool {
        let zone = |member: MemberId| self.roster.get(member).map(|member| member.zone);
        self.live_copies() < COPIES
            && !self.is_returning(member)
            && self.sources().all(|source| zone(source) != zone(member))
    }

    pub fn is_running(&self, copy: &CopyOrder) -> bool {
        self.roster.is_up(copy.to) && !self.known.filled.contains(&copy.to)
    }
}
