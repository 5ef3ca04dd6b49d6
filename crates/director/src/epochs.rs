//! Decides a shard's next epoch, and when to propose or activate it.

use std::cmp::Reverse;
use std::time::Duration;

use ebb_protocol::control::{OVERDUE, Obstacle};
use ebb_protocol::guard::Guard;
use ebb_protocol::map::{Epoch, Forced, Proposal, Replica};
use ebb_protocol::{COPIES, EpochNumber, MemberId};

use crate::command::ShardStep;
use crate::knowledge::Fault;

use crate::roster::{Liveness, Presence};
use crate::scramble;
use crate::situation::Situation;

/// A proposal that shows no progress for this long is superseded. It doubles each time in a row.
const PATIENCE: Duration = Duration::from_secs(4);
/// The round trips of an epoch change: the order and its answer, a seal, and the first entry. Each may take twice the
/// quickest.
const ROUND_TRIPS: u32 = 2 * 3;
/// How long a new shard waits for a home member before it starts elsewhere.
const WAIT_AT_CREATION: Duration = Duration::from_secs(3);
/// Catching up more than this inside an epoch change would stall clients.
const SMALL_BACKLOG_BYTES: u64 = 4 << 20;
/// How long a replica with holes keeps its place from another holder that has some.
const TURN_TO_MEND: Duration = Duration::from_secs(30);
/// A primary's shards are spread over this many stand-ins.
const STAND_INS_PER_PRIMARY: u16 = 2;

/// A member's claim to a place in the next epoch, strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Current,
    /// Behind by little, if at all.
    Returning,
    /// Already a replica, without the files.
    StandIn,
    /// Has no data yet, and is to get it anyway.
    Destined,
    /// Taken only if no other member can supply the zone.
    LastResort,
}

impl Situation<'_> {
    /// The step that the shard's epochs need now, if any.
    pub fn epoch_step(&self) -> Option<ShardStep> {
        match &self.record.proposed {
            _ if self.map.unconfirmed.is_some() => None,
            Some(proposal) => self.follow_up(proposal),
            None => self.record_fullness().or_else(|| self.change_epoch()),
        }
    }

    fn follow_up(&self, proposal: &Proposal) -> Option<ShardStep> {
        let epoch = &proposal.epoch;
        // A holder drops a spare copy unreported, so only the primary can tell that the trees are there.
        let needs_trees = self.needs_trees() && epoch.takes_writes();
        let followers = || epoch.replicas.iter().map(|it| it.member).filter(|it| *it != epoch.primary);
        if let Some((activation, mut full)) = self.known.attempt.prepared.clone()
            && (!needs_trees || followers().all(|it| full.contains(&it) || self.has_holes(it)))
        {
            full.retain(|it| *it == epoch.primary || !self.is_held_back(*it));
            return Some(ShardStep::Activate { epoch: epoch.number, activation, full });
        }
        let failed = |replica: &Replica| {
            !self.roster.has_stayed(replica)
                || self.has_stalled(replica.member)
                || self.has(replica.member, Fault::Unconnected)
        };
        let must_replace =
            self.is_overdue() || self.is_void(epoch) || proposal.forced == Forced::ByEarlierRelease;
        let is_damaged = self.known.damaged.contains_key(&epoch.primary) && !self.is_best_left(epoch.primary);
        let unfit = self.has(epoch.primary, Fault::Unfit) || is_damaged;
        let lacks_trees = needs_trees && !followers().all(|it| self.has_tree(it));
        let has_failed = must_replace || unfit || lacks_trees || epoch.replicas.iter().any(failed);
        if !has_failed || self.awaits_anyone_in(epoch) {
            return None;
        }
        let next = self.best_epoch()?;
        (must_replace || !same_processes(&next, epoch)).then(|| self.propose(next))
    }

    /// Whether the proposal is getting nowhere, for no reason that another primary would share.
    pub fn is_overdue(&self) -> bool {
        let attempt = &self.known.attempt;
        let excused = matches!(&attempt.obstacle, Some(Obstacle::NoWitness { silent })
            if silent.iter().all(|member| !self.roster.is_up(*member)));
        let patience = (PATIENCE * (1 << self.known.timeouts.min(4))).max(self.health.patience());
        let replicas = self.record.proposed.iter().flat_map(|it| &it.epoch.replicas);
        let delay = replicas.map(|it| self.health.delay(it.member)).max().unwrap_or_default();
        self.record.proposed.is_some()
            && !excused
            && self.now >= attempt.since + patience + delay * ROUND_TRIPS
    }

    /// The proposed primary, if this member's word that it has stalled in that epoch means that it has no room for the log.
    /// A follower says so for no other reason, but a primary does.
    pub fn turned_away_by(&self, member: MemberId, number: EpochNumber) -> Option<MemberId> {
        let epoch = &self.record.proposed.as_ref().filter(|it| it.epoch.number == number)?.epoch;
        let lacks_room = member != epoch.primary || !self.roster.is(member, Presence::has_room_for_logs);
        (lacks_room && self.roster.has_stayed(epoch.replica(member)?)).then_some(epoch.primary)
    }

    /// Records that a replica has become full, or has stopped being so, with no epoch change.
    fn record_fullness(&self) -> Option<ShardStep> {
        let epoch = self.active().filter(|_| self.is_serving())?;
        let has_changed = |replica: &&Replica| match self.has_files(replica.member) {
            // Its own word is enough to give it the lead, but not to let other copies go.
            true => !replica.full && !self.has_damaged_primary() && !self.is_held_back(replica.member),
            false => replica.full && replica.member != epoch.primary,
        };
        let changed = epoch.replicas.iter().find(has_changed)?;
        Some(ShardStep::SetFull { epoch: epoch.number, member: changed.member, full: !changed.full })
    }

    fn change_epoch(&self) -> Option<ShardStep> {
        let Some(active) = self.active() else {
            let late = |member: &MemberId| {
                self.roster
                    .is(*member, |member| !member.is_up() && self.now < member.since + WAIT_AT_CREATION)
            };
            let ready = !self.home.is_empty() && !self.home.iter().any(late);
            return self.best_epoch().filter(|_| ready).map(|epoch| self.propose(epoch));
        };
        if self.awaits_anyone_in(active) {
            return None;
        }
        let must_replace = self.is_void(active);
        self.best_epoch()
            .filter(|next| must_replace || !(same_processes(next, active) || self.only_adds_a_stall(next)))
            .map(|next| self.propose(next))
    }

    /// While a replica behind a slow link has to stay, only a new copy makes writes quicker. Any other change of epoch just
    /// stops them for several round trips.
    fn only_adds_a_stall(&self, next: &Epoch) -> bool {
        let is_slow =
            |it: &Replica| self.health.is_behind_a_slow_link(it.member) && self.replica(it.member).is_some();
        next.replicas.iter().any(is_slow)
            && self.is_writable()
            && self
                .replicas()
                .iter()
                .all(|it| !self.has_stalled(it.member) && self.roster.is(it.member, |it| !it.resting))
            && next.replicas.iter().all(|it| !it.full || self.replica(it.member).is_some())
    }

    fn is_void(&self, epoch: &Epoch) -> bool {
        self.known.attempt.abandoned || epoch.number < self.map.epoch_floor
    }

    /// A stand-in for a member that is about to register would only have to be swapped out again.
    fn awaits_anyone_in(&self, epoch: &Epoch) -> bool {
        let all_restarted = !self.replicas().iter().any(|replica| self.roster.has_stayed(replica));
        // After a power cut, any member's disk may show that the map is old.
        if all_restarted && self.roster.registration_deadline().is_some() || self.awaits_most_members() {
            return true;
        }
        // One of them may have a better copy, to which the shard can go back only until it takes writes.
        if self.map.unwritten.contains_key(&self.record.id) && self.roster.are_members_returning(self.now) {
            return true;
        }
        epoch.replicas.iter().chain(self.replicas()).any(|&Replica { member, .. }| {
            let expected = self.roster.is(member, |member| member.liveness == Liveness::Expected);
            let restarting = all_restarted && self.roster.may_be_restarting(self.now, member);
            (expected || restarting) && !self.has_stalled(member)
        })
    }

    /// A new epoch on an old map would also take a number that a lost one has, and so hide that the map is old.
    fn awaits_most_members(&self) -> bool {
        !self.roster.has_met_most
            && Guard::MostMembersAreHeard.holds()
            && self.active().is_some()
            && self.decision.is_none()
    }

    fn propose(&self, epoch: Epoch) -> ShardStep {
        let decided = self.record.proposed.as_ref().filter(|_| self.decision.is_some());
        ShardStep::Propose(Proposal { epoch, forced: decided.map_or(Forced::No, |it| it.forced) })
    }

    /// `None` if no member that is up can lead.
    pub fn best_epoch(&self) -> Option<Epoch> {
        let mut claims: Vec<(Claim, MemberId)> =
            self.involved().into_iter().filter_map(|member| Some((self.claim(member)?, member))).collect();
        claims.sort_by_key(|&(claim, member)| {
            let is_replica = self.replica(member).is_some();
            let turn = self
                .is_best_left(member)
                .then(|| scramble(member.0.into(), self.map.next_epoch(self.record.id)));
            (
                claim,
                turn.filter(|_| !is_replica),
                !self.home.contains(&member),
                // Of those that are to go, the one whose rows a learner has taken goes first.
                self.known.filled.iter().any(|learner| self.replaced_by(*learner) == Some(member)),
                self.is_leaving(member),
                !is_replica,
            )
        });
        let (last_resorts, claims): (Vec<_>, Vec<_>) =
            claims.into_iter().partition(|(claim, _)| *claim == Claim::LastResort);

        let primary = self.best_primary()?;
        let mut chosen = vec![primary];
        self.take_while_short(&mut chosen, claims.into_iter().map(|(_, member)| member));
        self.take_while_short(&mut chosen, self.stand_ins(primary, true));
        self.take_while_short(&mut chosen, last_resorts.into_iter().map(|(_, member)| member));
        self.take_while_short(&mut chosen, self.stand_ins(primary, false));

        let replica = |member| {
            let start = self.roster.session(member)?.start;
            Some(Replica { member, boot: start.boot, disk: start.disk, full: self.has_files(member) })
        };
        let replicas = chosen.into_iter().map(replica).collect::<Option<_>>()?;
        Some(Epoch { number: self.map.next_epoch(self.record.id), primary, replicas })
    }

    /// Members that are up and have, or are meant to have, something to do with the shard.
    fn involved(&self) -> Vec<MemberId> {
        let mut members: Vec<MemberId> = self.replicas().iter().map(|replica| replica.member).collect();
        members.extend(self.home.iter().chain(&self.record.former).chain(&self.known.filled));
        if self.decision.is_some() {
            members.extend(self.known.holders.keys());
        }
        members.sort_unstable();
        members.dedup();
        members.retain(|id| self.may_join(*id));
        members
    }

    fn claim(&self, member: MemberId) -> Option<Claim> {
        let claim = self.claim_by_data(member)?;
        Some(if self.can_spare(member) { Claim::LastResort } else { claim })
    }

    /// Whether the member is kept out, and the shard has two full copies without it that are in no more doubt.
    fn can_spare(&self, member: MemberId) -> bool {
        if !self.health.is_kept_out(member) {
            return false;
        }
        // An odd copy would stand in for it, and never become full.
        if self.has_files(member) && !self.is_odd(member) && self.odd_copies().next().is_some() {
            return false;
        }
        let sound =
            || self.sources().filter(|it| !self.has_stalled(*it) && self.doubt(*it) <= self.doubt(member));
        match sound().any(|source| source == member) {
            true => {
                sound().count() >= COPIES && sound().find(|it| self.health.is_kept_out(*it)) == Some(member)
            }
            false => sound().count() >= COPIES - 1 || !self.has_files(member),
        }
    }

    fn claim_by_data(&self, member: MemberId) -> Option<Claim> {
        let has_caught_up = self.known.filled.contains(&member);
        if self.has_stalled(member) {
            return has_caught_up.then_some(Claim::LastResort);
        }
        if self.has(member, Fault::Unconnected) {
            return None;
        }
        // With no sound copy, any of them may have what the primary lacks, so those of a zone take turns.
        if self.is_best_left(member) {
            return Some(match self.replica(member) {
                Some(_) => Claim::Returning,
                None if self.now >= self.known.attempt.since + TURN_TO_MEND => Claim::Current,
                None => Claim::StandIn,
            });
        }
        if self.replica(member).is_some() || (self.is_unrecovered() && self.is_abreast(member)) {
            let counts = self.has_files(member) && !self.is_held_back(member);
            return Some(if counts { Claim::Current } else { Claim::StandIn });
        }
        if has_caught_up {
            // It may fill a gap, but must push out no other opinion.
            let claim = match self.is_held_back(member) {
                true => Claim::Destined,
                false if self.is_unconfirmed(member) => Claim::Returning,
                false => Claim::Current,
            };
            return (!self.is_on_hold(member) && !self.is_disputed()).then_some(claim);
        }
        // Only odd replicas could teach it as a learner.
        if self.is_returning(member) && self.live_copies() > 0 && self.senders().next().is_none() {
            return Some(Claim::Returning);
        }
        if self.must_catch_up_first(member) {
            return None;
        }
        // While the shard can take writes, a newcomer catches up as a learner, off the clients' path.
        if self.is_writable() && self.replicas().iter().all(|replica| !self.has_stalled(replica.member)) {
            return None;
        }
        Some(match self.known.holders.contains_key(&member) {
            true if self.is_returning(member) && self.known.backlog_bytes() <= SMALL_BACKLOG_BYTES => {
                Claim::Returning
            }
            false if self.home.contains(&member) && !self.is_ordered(member) => Claim::Destined,
            _ => Claim::LastResort,
        })
    }

    /// A former replica that is short of disk may turn away what it has missed, and an epoch change that waits for that
    /// holds reads too. So it returns only as a learner that has caught up, even if the shard takes no writes until then.
    fn must_catch_up_first(&self, member: MemberId) -> bool {
        self.is_returning(member) && !self.roster.is(member, Presence::has_room_for_logs)
    }

    /// One epoch change can take in several learners, and must not remove a running copy's source.
    fn is_on_hold(&self, learner: MemberId) -> bool {
        self.is_fully_replicated()
            && self.replicas().iter().all(|replica| !self.has_stalled(replica.member))
            && (self.record.copies.iter().any(|copy| self.is_running(copy))
                || self.may_double_wrong_rows(learner))
    }

    pub fn best_primary(&self) -> Option<MemberId> {
        let Some(decision) = self.decision else {
            return self.best_holder().filter(|_| !self.is_unrecovered());
        };
        match decision.source.filter(|_| Guard::RecoveryKeepsItsWord.holds()) {
            // Only its copy was agreed to.
            Some(source) => self.roster.is_up(source).then_some(source),
            None => {
                let fit = self.best_holder().filter(|member| !self.has(*member, Fault::Unfit));
                fit.or_else(|| self.primary_of_empty_shard())
            }
        }
    }

    fn best_holder(&self) -> Option<MemberId> {
        let is_candidate = |member: &MemberId| {
            let learner_on_hold = self.replica(*member).is_none()
                && (self.is_on_hold(*member) || self.is_disputed() && self.live_copies() > 0);
            self.has_tree(*member) && !learner_on_hold && !self.is_held_back(*member)
        };
        // Its own proposal counts among the shards that it leads, so two equals would otherwise take turns.
        let proposed =
            self.record.proposed.as_ref().filter(|_| !self.is_overdue()).map(|it| it.epoch.primary);
        let is_failover = self.replicas().iter().any(|it| self.has_stalled(it.member));
        self.involved().into_iter().filter(is_candidate).min_by_key(|&member| {
            let presence = &self.roster.members[&member];
            let current = self.is_current(member);
            let log = self.known.holders.get(&member).filter(|_| !current).map(|holder| holder.last);
            // One that was found unfit may only have waited for a hung disk, so that disk is no better.
            let unfit = self.has(member, Fault::Unfit)
                || self.has(member, Fault::Unconnected)
                || self.health.is_hung(member);
            let leads_now = self.active().is_some_and(|epoch| epoch.primary == member);
            // A change of primary would waste its mend, and a fresh copy has less log for others to catch up from.
            let holes = self.has_holes(member).then_some(!leads_now);
            // A slow link is untimed until a round trip has ended.
            let doubts = [self.health.is_suspect(member), !self.health.has_just_been_quick(self.now, member)];
            // The other end may already have been left out of the epoch.
            let mut partners = self.replicas().iter().map(|it| it.member).chain(self.home.iter().copied());
            let is_cut = partners.any(|it| self.health.is_cut(member, it));
            (
                (unfit, !current, self.has_stalled(member), self.doubt(member), holes, Reverse(log)),
                (
                    self.is_unconfirmed(member),
                    presence.resting,
                    self.is_sidelined(member),
                    doubts.map(|doubt| doubt && is_failover && !leads_now),
                    presence.is_leaving(),
                    !self.home.contains(&member),
                    self.health.is_unreachable(member),
                    is_cut,
                    self.replicas().iter().any(|it| self.health.is_bad_link(member, it.member)),
                    // Taking the lead stalls writes for several of its round trips.
                    !leads_now && self.health.delay(member) >= OVERDUE,
                    self.starvation.is_relieved(member),
                ),
                (self.home.first() != Some(&member), !leads_now, proposed != Some(member), presence.leads),
            )
        })
    }

    /// Chooses the member on which `ebb recover` starts the shard again when no full copy is left.
    fn primary_of_empty_shard(&self) -> Option<MemberId> {
        let members = self.home.iter().copied().chain(self.roster.up_from(self.record.id.0.into()));
        members
            .filter(|member| self.roster.is_up(*member) && !self.is_leaving(*member))
            .min_by_key(|member| (self.has(*member, Fault::Unfit), self.known.holders.contains_key(member)))
    }

    /// Members that could join with no data. The order depends on the primary, so that it gains few
    /// new peers while different primaries turn to different members.
    pub fn stand_ins(&self, primary: MemberId, choosy: bool) -> impl Iterator<Item = MemberId> {
        let seed = scramble(primary.0.into(), (self.record.id.0 % STAND_INS_PER_PRIMARY).into());
        self.roster.up_from(seed).filter(move |&id| match choosy {
            true => {
                self.is_sound_stand_in(id) && !self.is_ordered(id) && !self.known.holders.contains_key(&id)
            }
            false => self.can_stand_in(id),
        })
    }

    fn can_stand_in(&self, id: MemberId) -> bool {
        self.may_join(id)
            && !self.has_stalled(id)
            && !self.has(id, Fault::Unconnected)
            && !self.must_catch_up_first(id)
    }

    fn is_of_use(&self, id: MemberId) -> bool {
        !self.needs_trees() || self.has_tree(id)
    }

    fn is_sound_stand_in(&self, id: MemberId) -> bool {
        let is_steady = |it: &Presence| {
            !it.is_leaving() && !it.resting && it.is_heard(self.now) && it.has_room_for_logs()
        };
        self.can_stand_in(id) && self.roster.is(id, is_steady) && !self.health.is_suspect(id)
    }

    /// The sound members that the next epoch could take from this one's zone, if it were left out.
    pub fn heirs_of(&self, member: MemberId) -> impl Iterator<Item = MemberId> {
        let zone = self.roster.get(member).map(|it| it.zone);
        let mates =
            self.roster.members.iter().filter(move |(id, it)| **id != member && Some(it.zone) == zone);
        mates.map(|(id, _)| *id).filter(|id| self.is_sound_stand_in(*id) && self.is_of_use(*id))
    }

    fn take_while_short(&self, chosen: &mut Vec<MemberId>, candidates: impl Iterator<Item = MemberId>) {
        let zone = |member: &MemberId| self.roster.members[member].zone;
        let mut candidates = candidates.filter(|member| self.is_of_use(*member));
        let most = if self.awaits_coordinators() { COPIES - 1 } else { COPIES };
        while chosen.len() < most.min(self.roster.live_zones()) {
            let is_new_zone =
                |candidate: &MemberId| chosen.iter().all(|member| zone(member) != zone(candidate));
            let Some(member) = candidates.find(is_new_zone) else { return };
            chosen.push(member);
        }
    }
}

fn same_processes(first: &Epoch, second: &Epoch) -> bool {
    let in_second =
        |replica: &Replica| second.replica(replica.member).is_some_and(|it| it.boot == replica.boot);
    first.primary == second.primary
        && first.replicas.len() == second.replicas.len()
        && first.replicas.iter().all(in_second)
}
