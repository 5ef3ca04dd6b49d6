//! One shard's record, home and holders, seen together.

use std::collections::BTreeSet;

use ebb_protocol::admin::Standing;
use ebb_protocol::format::Features;
use ebb_protocol::map::{Epoch, Proposal, Replica, ShardRecord};
use ebb_protocol::recovery::Decision;
use ebb_protocol::{COPIES, MemberId, Time};

use crate::ClusterMap;
use crate::health::Health;
use crate::knowledge::{Fault, Harm, Knowledge};
use crate::roster::{Presence, Roster};
use crate::starvation::Starvation;

#[derive(Clone, Copy)]
pub(crate) struct Situation<'a> {
    pub now: Time,
    pub map: &'a ClusterMap,
    pub record: &'a ShardRecord,
    pub home: &'a [MemberId],
    /// What `ebb recover` has it go on from, until an epoch is activated.
    pub decision: Option<Decision>,
    pub known: &'a Knowledge,
    pub roster: &'a Roster,
    pub health: &'a Health,
    pub starvation: &'a Starvation,
    pub features: &'a Features,
}

impl<'a> Situation<'a> {
    pub fn active(&self) -> Option<&'a Epoch> {
        self.record.active.as_ref().map(|active| &active.epoch)
    }

    /// The active epoch's replicas.
    pub fn replicas(&self) -> &'a [Replica] {
        self.active().map_or(&[], |epoch| &epoch.replicas)
    }

    pub fn replica(&self, member: MemberId) -> Option<&'a Replica> {
        self.active()?.replica(member)
    }

    /// Whether the map has it as a full replica, up or not.
    pub fn is_full_replica(&self, member: MemberId) -> bool {
        self.replica(member).is_some_and(|replica| replica.full)
    }

    /// Whether a stand-in's log is half as large as the shard. A shorter one takes far less room than a copy would, and
    /// the absent holder may be back before it has grown.
    pub fn has_a_long_log(&self, stand_in: MemberId) -> bool {
        self.known.holders.get(&stand_in).map_or(0, |it| it.backlog_bytes) >= self.known.bytes / 2
    }

    /// Whether it is up and has all the files, though its log may be behind.
    pub fn has_files(&self, member: MemberId) -> bool {
        let full = match self.replica(member).filter(|replica| self.roster.has_stayed(replica)) {
            Some(replica) => replica.full,
            None => self.known.holders.get(&member).is_some_and(|holder| holder.full),
        };
        let is_new = self.record.active.is_none() && !self.is_unrecovered();
        self.roster.is_up(member)
            && !self.known.damaged.contains_key(&member)
            && (full || self.known.filled.contains(&member) || is_new || self.claims_files(member))
    }

    /// Whether it is up and has a tree of which some can't be read. That is no copy, but is better than none.
    pub fn has_holes(&self, member: MemberId) -> bool {
        self.roster.is_up(member)
            && matches!(self.known.damaged.get(&member), Some(Harm::Holes | Harm::Unreadable))
    }

    /// Holders that are up, on disks that fail their reads. Their copies may well be sound.
    pub fn unreadable(&self) -> impl Iterator<Item = MemberId> {
        let failing = self.known.damaged.iter().filter(|(_, harm)| **harm == Harm::Unreadable);
        failing.map(|(member, _)| *member).filter(|member| self.roster.is_up(*member))
    }

    /// Whether it has holes, and no replica that is up is any better.
    pub fn is_best_left(&self, member: MemberId) -> bool {
        self.has_holes(member) && self.sources().all(|source| self.doubt(source) > self.doubt(member))
    }

    pub fn has_tree(&self, member: MemberId) -> bool {
        self.has_files(member) || self.has_holes(member)
    }

    pub fn has_damaged_primary(&self) -> bool {
        self.active().is_some_and(|epoch| self.known.damaged.contains_key(&epoch.primary))
    }

    /// Whether the member is taken at its word that it has the files, since no sound primary can confirm that.
    fn claims_files(&self, member: MemberId) -> bool {
        self.known.holders.get(&member).is_some_and(|holder| holder.full || holder.has_installed)
            && (self.decision.is_some() || !self.is_serving() || self.has_damaged_primary())
    }

    /// Whether it has a tree and, as far as is known, a log that reaches into the active epoch.
    pub fn is_current(&self, member: MemberId) -> bool {
        let Some(active) = &self.record.active else {
            return self.has_tree(member) && (!self.is_unrecovered() || self.is_abreast(member));
        };
        let reaches = |replica: &Replica| {
            self.roster.has_stayed(replica)
                || self.known.holders.get(&member).is_some_and(|held| held.last >= active.activation.start)
        };
        self.has_tree(member)
            && (self.known.filled.contains(&member) || self.replica(member).is_some_and(reaches))
    }

    /// A former holder that needs only what it missed.
    pub fn is_returning(&self, member: MemberId) -> bool {
        self.record.former.contains(&member)
            && self.has_files(member)
            && !self.has(member, Fault::Unconnected)
    }

    pub fn has(&self, member: MemberId, fault: Fault) -> bool {
        self.known.faults(self.now).any(|found| found == (member, fault))
    }

    pub fn has_stalled(&self, member: MemberId) -> bool {
        let mut faults = self.known.faults(self.now);
        faults.any(|(found, fault)| found == member && matches!(fault, Fault::Stalled { .. }))
            || self.roster.is(member, |member| member.is_out_of_disk)
            || self.health.is_hung(member)
    }

    pub fn is_sidelined(&self, member: MemberId) -> bool {
        self.health.is_sidelined(member)
    }

    pub fn is_leaving(&self, member: MemberId) -> bool {
        self.roster.get(member).is_none_or(Presence::is_leaving)
    }

    /// Whether an epoch may name it. A leaver that has passed a proof may be `verified` by now, and then nobody keeps
    /// it running. Only `ebb recover` calls on one.
    pub fn may_join(&self, member: MemberId) -> bool {
        self.roster.is(member, |it| it.is_up() && it.standing != Standing::Retired)
            && (self.decision.is_some() || !(self.map.is_proved(member) || self.map.is_newcomer(member)))
    }

    /// A stand-in's log is of use only with another zone's tree that connects to it, and a recovery may have left none.
    /// So only members with trees join its epochs, and it takes no writes until there are three.
    pub fn needs_trees(&self) -> bool {
        self.decision.is_some() || self.map.recovering.contains(&self.record.id)
    }

    /// A restarted quorum has one voter, and like a new cluster's it must have the others before any write.
    pub fn awaits_coordinators(&self) -> bool {
        (self.needs_trees() || self.map.epoch_floor > 0) && self.map.voters.len() == 1
    }

    /// The zones with a member that may join, counted up to [`COPIES`].
    pub fn usable_zones(&self) -> usize {
        let mut zones = BTreeSet::new();
        for (id, member) in &self.roster.members {
            if zones.len() < COPIES && !zones.contains(&member.zone) && self.may_join(*id) {
                zones.insert(member.zone);
            }
        }
        zones.len()
    }

    /// Whether more than [`COPIES`] zones have a member that is up and stays.
    pub fn has_a_zone_to_spare(&self) -> bool {
        let mut zones = BTreeSet::new();
        let staying = self.roster.members.values().filter(|member| member.is_up() && !member.is_leaving());
        staying.filter(|member| zones.insert(member.zone)).nth(COPIES).is_some()
    }

    /// Whether every process that the active epoch names is up.
    pub fn is_serving(&self) -> bool {
        self.active().is_some() && self.replicas().iter().all(|replica| self.roster.has_stayed(replica))
    }

    pub fn is_writable(&self) -> bool {
        self.replicas().len() >= COPIES && self.is_serving()
    }

    pub fn full_replicas(&self) -> impl Iterator<Item = MemberId> {
        self.replicas().iter().filter(|replica| replica.full).map(|replica| replica.member)
    }

    /// Full replicas that can be copied from now.
    pub fn sources(&self) -> impl Iterator<Item = MemberId> {
        self.full_replicas().filter(|member| self.has_files(*member))
    }

    pub fn live_copies(&self) -> usize {
        self.sources().count()
    }

    pub fn is_fully_replicated(&self) -> bool {
        self.is_writable() && self.live_copies() >= COPIES
    }

    /// Home members that aren't full replicas yet.
    pub fn owed(&self) -> impl Iterator<Item = MemberId> + use<'a> {
        let situation = *self;
        self.home.iter().copied().filter(move |member| !situation.is_full_replica(*member))
    }

    /// Whether the proposal takes the lead from a leaver that serves as well as ever.
    pub fn is_planned_handover(&self, next: &Proposal) -> bool {
        self.active().is_some_and(|it| it.primary != next.epoch.primary && self.is_leaving(it.primary))
            && self.can_wait(next)
    }

    /// Whether the shard serves as well as ever without the proposal.
    pub fn can_wait(&self, next: &Proposal) -> bool {
        let is_well = |it: &Replica| !self.has_stalled(it.member) && !self.is_sidelined(it.member);
        self.is_fully_replicated()
            && self.replicas().iter().all(is_well)
            && !(next.decision().is_some() || self.known.attempt.abandoned)
    }

    /// Whether `ebb pause` holds its copies. They keep their orders, so that they keep their files.
    pub fn is_paused(&self) -> bool {
        self.map.policy.paused && self.record.is_settled()
    }

    /// Whether nothing is left to do until something changes. The end of a member's relief is such a change.
    pub fn is_at_rest(&self) -> bool {
        let is_led_as_planned = self.active().map(|epoch| &epoch.primary) == self.home.first();
        self.record.is_settled()
            && self.record.copies.is_empty()
            && self.is_fully_replicated()
            && self.owed().next().is_none()
            && (is_led_as_planned || self.home.first().is_some_and(|it| self.starvation.is_relieved(*it)))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Condition {
    pub is_writable: bool,
    /// Full and live.
    pub copies: usize,
}
