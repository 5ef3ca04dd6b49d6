//! A proposed primary finding the shard's latest state: it seals the old replicas until it has enough
//! witnesses, then makes its own log the best one.
//!
//! That log may be of any length, as when a former holder is rebuilt from a stand-in's. So a *rebuild* commits as it
//! goes, which lets the store flush, syncs each batch before it asks for the next, and takes turns with other shards'.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::control::{Obstacle, ShardNews};
use ebb_protocol::guard::Guard;
use ebb_protocol::log::{EntryId, LogShape, Position};
use ebb_protocol::map::{ActiveEpoch, Forced, Proposal, Replica, ShardRecord};
use ebb_protocol::recovery::{self, Decision};
use ebb_protocol::store::{Store, SyncId, Taker};
use ebb_protocol::{BootId, EpochNumber, MemberId, ShardId, Time};

use crate::local::{Local, Term};
use crate::message::{Answer, Ask, Testimony, Witness};
use crate::timing;
use crate::witnesses::{self, Context, Word};

const REBUILDS_AT_ONCE: usize = 8;

/// The shards whose turn it is to be rebuilt on this member.
#[derive(Default)]
pub(crate) struct Rebuilds {
    /// When each last used its turn. A candidate may be dropped at any moment, so turns lapse.
    turns: BTreeMap<ShardId, Time>,
    /// When any rebuild last got further.
    advanced: Time,
}

impl Rebuilds {
    fn take_turn(&mut self, shard: ShardId, now: Time) -> bool {
        self.turns.retain(|other, used| *other != shard && now < *used + timing::SILENCE);
        self.turns.len() < REBUILDS_AT_ONCE && self.turns.insert(shard, now).is_none()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pause {
    ForTurn,
    ForSync(SyncId),
}

pub(crate) struct Candidate {
    pub term: Term,
    pub proposal: Proposal,
    /// The epoch being replaced.
    pub old: Option<ActiveEpoch>,
    pub testimonies: BTreeMap<MemberId, Testimony>,
    /// Old replicas that only another new replica can reach, each with that one.
    relays: BTreeMap<MemberId, MemberId>,
    /// The members that have another entry than this one at some position. See [`crate::checksum`].
    differing: BTreeSet<MemberId>,
    /// This member has another entry than the one that the map knows to be committed.
    lacks_recorded_commit: bool,
    /// Either has been seen.
    has_forked: bool,
    /// Its log differs from the one that it must take, further back than it can be replaced.
    is_unfit: bool,
    /// Old and new replicas, and former holders.
    holders: BTreeSet<MemberId>,
    /// Whose log was last asked for. Its answer is taken however late, or a slow link would never deliver one.
    source: Option<MemberId>,
    /// How far this log has been made equal to that one.
    fetched: u64,
    /// Since when that answer has been awaited, until it is given up for lost.
    fetching: Option<Time>,
    /// This member may lack more than the last primary had under way.
    is_rebuilding: bool,
    pause: Option<Pause>,
    /// When it first and last had no room for what it fetched, since it last had some.
    turned_away: Option<(Time, Time)>,
    /// When it started, or its rebuild last got further.
    advanced: Time,
    asked: Time,
}

impl Candidate {
    pub fn start<S: Store, R>(local: &mut Local<S, R>, record: &ShardRecord, proposal: &Proposal) -> Self {
        let old_replicas = record.active.iter().flat_map(|active| &active.epoch.replicas);
        let replicas = old_replicas.chain(&proposal.epoch.replicas).map(|replica| replica.member);
        let mut candidate = Self {
            term: Term { shard: record.id, epoch: proposal.epoch.number },
            proposal: proposal.clone(),
            old: record.active.clone(),
            testimonies: BTreeMap::new(),
            relays: BTreeMap::new(),
            differing: BTreeSet::new(),
            lacks_recorded_commit: false,
            has_forked: false,
            is_unfit: false,
            holders: replicas.chain(record.former.iter().copied()).collect(),
            source: None,
            fetched: 0,
            fetching: None,
            is_rebuilding: false,
            pause: None,
            turned_away: None,
            advanced: local.now,
            asked: local.now,
        };
        candidate
            .testimonies
            .insert(local.me, local.testimony(record.id, candidate.old_boot(local.me), &LogShape::default()));
        candidate.seal_the_silent(local);
        candidate
    }

    pub fn receive<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        from: MemberId,
        boot: BootId,
        answer: Answer,
    ) {
        if self.proposal.epoch.replica(from).is_some_and(|replica| replica.boot != boot) {
            return;
        }
        match answer {
            Answer::Sealed(testimony) => {
                self.relays.remove(&from);
                self.testimonies.insert(from, testimony);
            }
            // A new replica is of no use unless it can be reached.
            Answer::OtherSealed(member, testimony)
                if self.proposal.epoch.replica(member).is_none()
                    && !self.testimonies.contains_key(&member) =>
            {
                self.relays.insert(member, from);
                self.testimonies.insert(member, *testimony);
            }
            Answer::OtherFetched { member, previous, entries } if self.relays.get(&member) == Some(&from) => {
                self.receive(local, member, boot, Answer::Fetched { previous, entries });
            }
            // They are asked for again. In the log they would hold up the manifests that free the disk.
            Answer::Fetched { entries, .. }
                if !local.store.has_room(
                    self.term.shard,
                    entries.iter().map(|it| it.size()).sum(),
                    Taker::OverdueFollower,
                ) =>
            {
                self.turned_away = Some((self.turned_away.map_or(local.now, |(first, _)| first), local.now));
            }
            Answer::Fetched { previous, entries } if self.source == Some(from) => {
                let before = local.log(self.term.shard).last();
                let is_adopted = local.adopt(self.term, previous, &entries);
                if let (false, Some(theirs), Some(first)) =
                    (is_adopted, self.testimonies.get_mut(&from), entries.first())
                {
                    theirs.meeting = Some(EntryId { position: previous, checksum: first.previous() });
                }
                self.fetched = if is_adopted { previous.index + entries.len() as u64 } else { 0 };
                self.is_unfit |= !is_adopted && self.differing.contains(&from);
                (self.fetching, self.turned_away) = (None, None);
                if self.is_rebuilding && local.log(self.term.shard).last() != before {
                    (self.advanced, local.rebuilds.advanced) = (local.now, local.now);
                    self.pause = Some(Pause::ForSync(local.store.pending_sync()));
                    // Only to be woken. No role hears of it, since this one lasts until then.
                    local.await_sync(self.term, 0);
                }
            }
            _ => {}
        }
    }

    /// Fetches what there is to fetch. True once this member's log holds every acknowledged write.
    pub fn advance<S: Store, R>(&mut self, local: &mut Local<S, R>) -> bool {
        if matches!(self.pause, Some(Pause::ForSync(sync)) if local.store.synced() < sync) {
            local.rebuilds.take_turn(self.term.shard, local.now);
            return false;
        }
        self.pause = None;
        self.compare_logs(local);
        if self.fetching.is_some() || self.silent_new_replica().is_some() || !local.is_full(self.term.shard) {
            return false;
        }
        if self.is_unfit || self.awaits_old_follower(local) {
            return false;
        }
        if let Some(follower) = self.best_old_follower().filter(|it| self.differing.contains(it)) {
            self.fetch_again(local, follower);
            return false;
        }
        let may_hold_more = |member| local.routing.peer(member).is_some_and(|peer| peer.up);
        if self.proposal.forced != Forced::No && self.silent().any(may_hold_more) {
            return false;
        }
        let Some(required) = self.required_position(local) else { return false };
        if let Some((source, after, fragment)) = self.better_log(local) {
            match self.differing.contains(&source) && fragment.is_none() {
                true => self.fetch_again(local, source),
                false => self.fetch(local, source, after, fragment),
            }
            return false;
        }
        local.rebuilds.turns.remove(&self.term.shard);
        let log = local.log(self.term.shard);
        let keeps_promise = self.decision().is_none_or(|decision| decision.is_reached_by(log));
        keeps_promise && required <= log.last() && log.last().epoch < self.term.epoch
    }

    fn compare_logs<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        let shown = self.testimonies.iter().flat_map(|(member, it)| it.entries().map(|id| (*member, id)));
        self.differing = shown.filter(|(_, id)| local.differs(self.term.shard, *id)).map(|it| it.0).collect();
        self.find_early_successions(local);
        let recorded = local.commits.recorded.get(&self.term.shard).copied();
        self.lacks_recorded_commit = recorded.is_some_and(|id| local.differs(self.term.shard, id));
        self.has_forked |= !self.differing.is_empty() || self.lacks_recorded_commit;
    }

    /// A primary that succeeds itself has all of its last epoch's entries, so one that had fewer than a follower was a copy.
    fn find_early_successions<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        let Some(follower) = self.best_old_follower() else { return };
        let end = self.witness(follower).map(|witness| witness.last).unwrap_or_default();
        let is_early = |after: Option<Position>| after.is_some_and(|it| it.epoch == end.epoch && it < end);
        self.differing
            .extend(self.testimonies.iter().filter(|(_, it)| is_early(it.succession)).map(|it| *it.0));
        self.differing.extend(is_early(local.succession(self.term.shard)).then_some(follower));
    }

    fn old_followers(&self) -> impl Iterator<Item = &Replica> {
        let old = self.old.iter().filter(|_| self.proposal.forced == Forced::No);
        old.flat_map(|old| old.epoch.replicas.iter().filter(|it| it.member != old.epoch.primary))
    }

    /// The old follower with the best log, of those that have answered. Whichever copy of the old primary got a write
    /// acknowledged, this log has it.
    fn best_old_follower(&self) -> Option<MemberId> {
        let rank = |it: &Replica| {
            let witness = self.witness(it.member)?;
            Some((witness.disk == it.disk, witness.last, it.member == self.proposal.epoch.primary, it.member))
        };
        self.old_followers().filter_map(rank).max().map(|(.., member)| member)
    }

    /// The old primary may be witness enough, but only a follower can show it to be a copy.
    fn awaits_old_follower<S: Store, R>(&self, local: &Local<S, R>) -> bool {
        let may_answer = |it: &Replica| {
            self.witness(it.member).is_none()
                && local.routing.peer(it.member).is_some_and(|peer| peer.up && !peer.given_up)
        };
        !self.old_followers().any(|it| self.witness(it.member).is_some_and(|witness| witness.disk == it.disk))
            && self.old_followers().any(may_answer)
            && local.since(self.advanced) < timing::SILENCE
    }

    fn witness(&self, member: MemberId) -> Option<Witness> {
        self.testimonies.get(&member).map(Testimony::witness)
    }

    /// Goes through all that isn't committed, to find where the source's log parts from this one.
    fn fetch_again<S: Store, R>(&mut self, local: &mut Local<S, R>, source: MemberId) {
        let fetched = if self.source == Some(source) { self.fetched } else { 0 };
        let equal = local.committed(self.term.shard).max(fetched);
        match self.testimonies.get(&source).and_then(|it| it.log.position_at(equal.max(it.log.base.index))) {
            Some(after) if after < self.testimonies[&source].log.last() => {
                self.fetch(local, source, after, None)
            }
            _ => self.is_unfit = true,
        }
    }

    fn fetch<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        source: MemberId,
        after: Position,
        fragment: Option<Position>,
    ) {
        let shard = self.term.shard;
        let is_compared =
            self.testimonies[&source].entries().any(|id| id.position == after && id.checksum.is_known())
                || self.source == Some(source) && after.index <= self.fetched;
        if fragment.is_none() && is_compared && !self.differing.contains(&source) {
            // The two logs are one as far as `after`, and no better log that is known parts from this one sooner.
            local.store.commit(shard, self.testimonies[&source].committed.min(after.index));
        }
        let was_left_out = self.old.as_ref().is_none_or(|old| after < old.activation.start);
        self.is_rebuilding |= was_left_out || self.source.is_some() || fragment.is_some();
        if self.is_rebuilding && !local.rebuilds.take_turn(shard, local.now) {
            (self.pause, self.advanced) = (Some(Pause::ForTurn), self.advanced.max(local.rebuilds.advanced));
            return;
        }
        (self.source, self.fetching) = (Some(source), Some(local.now));
        if let Some(&relay) = self.relays.get(&source).filter(|_| fragment.is_none()) {
            local.ask(relay, self.term, Ask::FetchOther { member: source, after });
        } else if source != local.me {
            local.ask(source, self.term, Ask::Fetch { after, fragment });
        } else if let Some(answer) = local.fetched(shard, after, fragment) {
            self.receive(local, source, local.boot, answer);
        }
    }

    pub fn tick<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        self.turned_away.take_if(|(_, last)| local.since(*last) > timing::SILENCE);
        let is_lost = self.fetching.take_if(|since| local.since(*since) > timing::RESEND).is_some();
        if let Some(source) = self.source.filter(|_| is_lost) {
            self.testimonies.remove(&source);
        }
        if local.since(self.asked) > timing::RESEND {
            self.seal_the_silent(local);
            if self.required_position(local).is_none() {
                self.seal_through_others(local);
            }
        }
    }

    /// Reports that a rebuild is getting further, or why the epoch can't be opened, once that is clear.
    pub fn trouble<S: Store, R>(&self, local: &Local<S, R>) -> Option<ShardNews> {
        if !local.is_full(self.term.shard) || self.is_unfit {
            return Some(ShardNews::Stuck(Obstacle::PrimaryUnfit));
        }
        if self.turned_away.is_some_and(|(first, last)| last - first >= timing::LONGEST_BRAKE) {
            return Some(ShardNews::Stalled(local.me));
        }
        let silent = Vec::from_iter(self.silent());
        let is_recent = local.since(self.advanced) < timing::SILENCE;
        if self.fetching.is_some() || self.pause.is_some() || (!silent.is_empty() && is_recent) {
            return (self.is_rebuilding && is_recent).then_some(ShardNews::Rebuilding);
        }
        Some(match (self.silent_new_replica(), self.required_position(local)) {
            (Some(member), _) => ShardNews::Stalled(member),
            (None, Some(_)) => ShardNews::Stuck(Obstacle::PrimaryUnfit),
            (None, None) => ShardNews::Stuck(Obstacle::NoWitness { silent }),
        })
    }

    /// A position that is known to cover every acknowledged write, once there are enough witnesses.
    fn required_position<S: Store, R>(&self, local: &Local<S, R>) -> Option<Position> {
        let old = match (self.proposal.forced, &self.old) {
            (Forced::No, Some(old)) => old,
            (Forced::No, None) => return Some(Position::default()),
            (Forced::ByEarlierRelease, _) => return None,
            // A better full copy that has turned up since the decision calls for a new one.
            (Forced::From(_), _) => return Some(self.best_full_copy_before(EpochNumber::MAX)),
            (Forced::Back { unwritten_from, .. }, _) => {
                return Some(self.best_full_copy_before(unwritten_from));
            }
        };
        let is_given_up = |member| local.routing.peer(member).is_some_and(|peer| peer.given_up);
        let word_of = |Replica { member, .. }: &Replica| match self.witness(*member) {
            Some(witness) if self.refused_primary() == Some(*member) => {
                let last = witness.last.min(old.activation.start);
                Word::Answered(Witness { last, unbroken: false, ..witness })
            }
            Some(witness) => Word::Answered(witness),
            None if is_given_up(*member) => Word::GivenUp,
            None => Word::Awaited,
        };
        let heard = self.testimonies.values().map(Testimony::witness);
        let commits = heard.map(|it| it.latest_commit).chain([local.commits.of(self.term.shard)]);
        // An escorted proposal commits before it is activated. Its entries may be on its new replicas too.
        let latest = commits.clone().filter(|committed| committed.epoch >= old.epoch.number).max();
        let context = Context {
            best_log: self.testimonies.values().map(|theirs| theirs.log.last()).max().unwrap_or_default(),
            committed: commits.filter(|committed| committed.epoch == old.epoch.number).max(),
            // A leader of the release before lifts the caveat only once the shard serves.
            commits_lag: local.commits.may_lag.contains(&self.term.shard),
        };
        // The first entry of a superseded proposal outranks any commit, whatever the log lacks before it.
        let is_lacked = |committed: Position| {
            let lacks = |log: &LogShape| {
                log.last_index_up_to(committed.epoch).is_some_and(|last| last < committed.index)
            };
            lacks(local.log(self.term.shard)) && self.testimonies.values().all(|theirs| lacks(&theirs.log))
        };
        if context.committed.into_iter().chain(latest).any(is_lacked)
            && Guard::WitnessesReachKnownCommit.holds()
        {
            return None;
        }
        let besides = local.commits.must_reach.get(&self.term.shard).copied().unwrap_or_default();
        let witnessed =
            witnesses::required_position(old, word_of, context).filter(|_| !self.lacks_recorded_commit)?;
        let proposed = latest.filter(|committed| committed.epoch > old.epoch.number).unwrap_or_default();
        Some(witnessed.max(besides).max(proposed))
    }

    fn best_full_copy_before(&self, epoch: EpochNumber) -> Position {
        let ends = self.testimonies.values().filter(|theirs| theirs.full).map(|theirs| theirs.log.last());
        ends.filter(|last| last.epoch < epoch).max().unwrap_or_default()
    }

    /// The old primary, if its log may be that of a copy which the followers refused.
    fn refused_primary(&self) -> Option<MemberId> {
        let primary = self.old.as_ref().filter(|_| self.proposal.forced == Forced::No)?.epoch.primary;
        self.has_forked.then_some(primary)
    }

    fn decision(&self) -> Option<Decision> {
        self.proposal.decision().filter(|_| Guard::RecoveryKeepsItsWord.holds())
    }

    /// Whose it is, where it meets this member's, and its end if it is a fragment. Only a recovery takes those.
    fn better_log<S: Store, R>(&self, local: &Local<S, R>) -> Option<(MemberId, Position, Option<Position>)> {
        let mine = local.store.state(self.term.shard);
        let is_refused = |member| {
            self.refused_primary() == Some(member)
                || self.differing.contains(&member) && self.proposal.forced == Forced::No
        };
        let others =
            self.testimonies.iter().filter(|(member, _)| **member != local.me && !is_refused(**member));
        let promised = self.decision().filter(|decision| decision.is_reached_by(&mine.log));
        let kept = mine.committed.max(promised.map_or(0, |decision| decision.position.index));
        let fragments = (self.testimonies.iter().filter(|_| self.proposal.decision().is_some()))
            .flat_map(|(member, theirs)| theirs.fragments.iter().map(|log| (*member, log)));
        let logs = fragments.chain(others.map(|(member, theirs)| (*member, &theirs.log)));
        let (member, log, meeting) = recovery::better_log(&mine.log, kept, logs)?;
        let is_fragment = self.testimonies[&member].fragments.contains(log);
        Some((member, meeting, is_fragment.then(|| log.last())))
    }

    fn seal_the_silent<S: Store, R>(&mut self, local: &mut Local<S, R>) {
        self.asked = local.now;
        for member in self.silent() {
            local.seal(member, self.term, self.old_boot(member));
        }
    }

    /// A cut link must not keep a witness from being heard.
    fn seal_through_others<S: Store, R>(&self, local: &mut Local<S, R>) {
        let (me, new_replicas) = (local.me, self.proposal.epoch.replicas.iter().map(|it| it.member));
        for member in self.silent() {
            let Some(old_boot) = self.old_boot(member) else { continue };
            for other in new_replicas.clone().filter(|other| ![me, member].contains(other)) {
                let log = local.log(self.term.shard).clone();
                local.ask(other, self.term, Ask::SealOther { member, old_boot: Some(old_boot), log });
            }
        }
    }

    fn silent(&self) -> impl Iterator<Item = MemberId> {
        self.holders.iter().copied().filter(|member| !self.testimonies.contains_key(member))
    }

    fn silent_new_replica(&self) -> Option<MemberId> {
        self.silent().find(|&member| self.proposal.epoch.replica(member).is_some())
    }

    fn old_boot(&self, member: MemberId) -> Option<BootId> {
        Some(self.old.as_ref()?.epoch.replica(member)?.boot)
    }
}
