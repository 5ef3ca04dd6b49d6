//! An observation that rests only on what the members say after it was asked for.
//!
//! The leader's own picture comes from the map, old heartbeats and the lack of complaints, so it can be too hopeful. In
//! a round of pings each member says which shards it has in full and which it is serving. A member counts as up, a
//! copy as live and a shard as writable only if the picture and an answer agree. Shards change hands while the answers
//! travel, so these are also compared with the picture from when they were asked for. Members are asked again about any
//! shard whose answers still fall short, until the deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{AdminRequest, Standing};
use ebb_protocol::control::{HUNG_DISK, Order, Pong};
use ebb_protocol::guard::Guard;
use ebb_protocol::map::Epoch;
use ebb_protocol::{EpochNumber, MemberId, ShardId, Time};

use crate::facts::View;
use crate::proof::stretch;
use crate::roster::QUIET;
use crate::situation::{Condition, Situation};
use crate::{Action, RequestId, SessionId};

/// How long a round waits for answers, unless it is patient or a member's round trip is known to take longer.
const LONGEST_WAIT: Duration = Duration::from_millis(1100);
/// About as long as a shard takes to change hands. Each later pause is twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct PingRounds {
    last_round: u64,
    rounds: BTreeMap<u64, Round>,
}

/// What a round has shown.
#[derive(Default)]
pub(crate) struct Confirmed {
    /// The members that have a session, and haven't answered on it.
    pub silent: BTreeSet<MemberId>,
    /// The best that each shard has been shown to be in.
    shards: Vec<Condition>,
}

/// Who should say that they serve a shard, and have it in full.
struct Picture {
    epochs: Vec<Epoch>,
    sources: Vec<MemberId>,
}

impl Picture {
    fn of(situation: Situation) -> Self {
        Self { epochs: epochs(situation).cloned().collect(), sources: situation.sources().collect() }
    }
}

struct Round {
    request: RequestId,
    /// Each shard's as the round began. A roll call has none, since it is about the replicas that stay.
    pictures: Vec<Picture>,
    deadline: Time,
    /// How much longer than usual members may be silent, in a cluster that is slow all over.
    extension: Duration,
    is_patient: bool,
    is_roll_call: bool,
    /// This is set while the round waits for the members that it has asked again.
    next_look: Option<Time>,
    pause: Duration,
    awaited: BTreeMap<MemberId, SessionId>,
    answers: BTreeMap<MemberId, (SessionId, Pong)>,
    confirmed: Confirmed,
}

impl Confirmed {
    /// Returns as much of `believed` as the members have shown.
    pub fn limit(&self, shard: ShardId, believed: Condition) -> Condition {
        if !Guard::MembersConfirmStatus.holds() {
            return believed;
        }
        let shown = self.shards.get(usize::from(shard.0)).copied().unwrap_or_default();
        Condition {
            is_writable: believed.is_writable && shown.is_writable,
            copies: believed.copies.min(shown.copies),
        }
    }
}

impl PingRounds {
    pub fn deadline(&self) -> Option<Time> {
        self.rounds.values().flat_map(|round| round.next_look.into_iter().chain([round.deadline])).min()
    }

    pub fn on_pong(&mut self, member: MemberId, session: SessionId, pong: Pong) {
        for (_, round) in self.rounds.range_mut(..=pong.round) {
            round.awaited.remove(&member);
            round.answers.insert(member, (session, pong.clone()));
        }
    }

    pub fn begin(&mut self, view: View, request: RequestId, kind: &AdminRequest, actions: &mut Vec<Action>) {
        let (is_patient, is_roll_call) = (*kind != AdminRequest::Ping, *kind == AdminRequest::RollCall);
        self.last_round += 1;
        let extension = view.health.patience().min(LONGEST_WAIT).saturating_sub(QUIET)
            + if is_patient { stretch(view) } else { Duration::ZERO };
        // No write waits for one that is kept out, so nor does a person.
        let awaited =
            view.roster.members.iter().filter(|(id, _)| is_patient || !view.health.is_kept_out(**id));
        let delay = awaited.map(|(_, member)| member.delay).max().unwrap_or_default();
        let shards = view.map.records().filter(|_| !is_roll_call);
        let mut round = Round {
            request,
            pictures: shards.map(|record| Picture::of(view.situation(record.id))).collect(),
            deadline: view.now + (QUIET + extension).max((2 * delay).min(HUNG_DISK)),
            extension,
            is_patient,
            is_roll_call,
            next_look: None,
            pause: FIRST_PAUSE,
            awaited: BTreeMap::new(),
            answers: BTreeMap::new(),
            confirmed: Confirmed::default(),
        };
        let members =
            view.roster.members.keys().copied().filter(|it| !is_roll_call || may_be_a_witness(view, *it));
        round.ask(view, self.last_round, members, actions);
        self.rounds.insert(self.last_round, round);
    }

    /// The requests that can be answered now.
    pub fn take_finished(&mut self, view: View, actions: &mut Vec<Action>) -> Vec<(RequestId, Confirmed)> {
        let finished = self.rounds.extract_if(.., |number, round| round.advance(view, *number, actions));
        finished.map(|(_, round)| (round.request, round.confirmed)).collect()
    }
}

impl Round {
    fn ask(
        &mut self,
        view: View,
        round: u64,
        members: impl IntoIterator<Item = MemberId>,
        actions: &mut Vec<Action>,
    ) {
        for member in members {
            let Some(session) = session_of(view, member) else { continue };
            self.awaited.insert(member, session);
            actions.push(Action::Send { session, order: Order::Ping { round } });
        }
    }

    /// Returns whether the round is over.
    fn advance(&mut self, view: View, number: u64, actions: &mut Vec<Action>) -> bool {
        let lately = view.now.saturating_sub(self.extension);
        let is_heard = |member: MemberId| view.roster.is(member, |member| member.is_heard(lately));
        let is_due = |(&member, &session): (&MemberId, &SessionId)| {
            session_of(view, member) == Some(session) && is_heard(member)
        };
        self.next_look.take_if(|at| view.now >= *at);
        let has_time = view.now < self.deadline;
        if has_time && (self.next_look.is_some() || self.awaited.iter().any(is_due)) {
            return false;
        }
        let mut doubted = self.look(view, has_time);
        doubted.retain(|member| has_time && is_heard(*member));
        if doubted.is_empty() {
            return true;
        }
        self.ask(view, number, doubted, actions);
        self.next_look = Some(view.now + self.pause);
        self.pause *= 2;
        false
    }

    /// Adds what the answers show, and returns the members whose word could improve them.
    fn look(&mut self, view: View, has_time: bool) -> BTreeSet<MemberId> {
        // A long wait for one member must not let another's answer outlive it.
        let lately = view.now.saturating_sub(LONGEST_WAIT - QUIET);
        let stands = |member| !self.is_patient || view.roster.is(member, |member| member.is_heard(lately));
        self.answers
            .retain(|&member, (session, _)| session_of(view, member) == Some(*session) && stands(member));
        let is_silent = |it: &MemberId| session_of(view, *it).is_some() && !self.answers.contains_key(it);
        self.confirmed.silent = view.roster.members.keys().copied().filter(is_silent).collect();
        self.confirmed.shards.resize(view.map.shards.len(), Condition::default());
        let mut doubted = self.confirmed.silent.clone();
        doubted.retain(|member| !self.is_roll_call || may_be_a_witness(view, *member));
        for record in view.map.records() {
            let situation = view.situation(record.id);
            let (shown, believed) = (self.shown(situation), situation.condition(&self.confirmed.silent));
            let waits = has_time && !self.is_roll_call && may_be_about_to_fail_over(situation);
            let shown = if waits { Condition::default() } else { shown };
            let best = &mut self.confirmed.shards[usize::from(record.id.0)];
            (best.is_writable, best.copies) =
                (best.is_writable || shown.is_writable, best.copies.max(shown.copies));
            if !self.is_roll_call && self.confirmed.limit(record.id, believed) != believed {
                doubted.extend(epochs(situation).flat_map(|epoch| &epoch.replicas).map(|it| it.member));
            }
        }
        doubted
    }

    fn shown(&self, situation: Situation) -> Condition {
        let shard = situation.record.id;
        let answer = |member| self.answers.get(&member).map(|(_, pong)| pong);
        let serves = |member, epoch: EpochNumber| {
            answer(member).is_some_and(|pong| pong.serving.get(&shard) == Some(&epoch))
        };
        let is_served = |epoch: &Epoch| {
            let mut replicas = epoch.replicas.iter();
            epoch.takes_writes()
                && serves(epoch.primary, epoch.number)
                && replicas.all(|it| situation.roster.has_stayed(it) && answer(it.member).is_some())
        };
        let is_full = |member: &MemberId| answer(*member).is_some_and(|pong| pong.full.contains(&shard));
        let earlier = self.pictures.get(usize::from(shard.0));
        let earlier_copies = earlier.map_or(0, |it| it.sources.iter().copied().filter(is_full).count());
        Condition {
            is_writable: epochs(situation).chain(earlier.iter().flat_map(|it| &it.epochs)).any(is_served),
            copies: situation.sources().filter(is_full).count().max(earlier_copies),
        }
    }
}

/// Whether the shard may fail over on evidence from just before a member came back. The commit of the step, or the next
/// heartbeat, will tell.
fn may_be_about_to_fail_over(situation: Situation) -> bool {
    situation.known.in_flight
        || situation.replicas().iter().any(|it| situation.health.waits_for_its_disk(it.member))
}

/// The epochs that may be serving. In a planned change, the proposed epoch serves before it is activated.
fn epochs(situation: Situation<'_>) -> impl Iterator<Item = &Epoch> {
    situation.active().into_iter().chain(situation.record.proposed.as_ref().map(|next| &next.epoch))
}

/// Retired members are being stopped just as the roll is called. They count as silent, and nobody waits for them.
fn may_be_a_witness(view: View, member: MemberId) -> bool {
    view.map.standing(member) != Some(Standing::Retired)
}

fn session_of(view: View, member: MemberId) -> Option<SessionId> {
    Some(view.roster.get(member)?.session.as_ref()?.id)
}
