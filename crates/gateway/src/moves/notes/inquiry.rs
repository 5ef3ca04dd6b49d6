//! What a gateway asks the holders and authors of notes before a transaction, and what it makes of their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Weak;

use ebb_protocol::Time;
use ebb_resp::KeyState;

use super::holders::Quorum;
use super::{
    ANSWER_WITHIN, Asker, Author, Ending, Kept, NoteMessage, Notes, QUORUM_WITHIN, RETRY_EVERY, Round,
    Watcher,
};
use crate::moves::letter::Caller;
use crate::moves::office::token_at;
use crate::moves::retries::{Attempt, Suspect};
use crate::ranking::Ranking;

/// What the inquiries for one transaction have shown.
#[derive(Default)]
pub(in crate::moves) struct Findings {
    pub suspects: Vec<Suspect>,
    /// Of the lost watches that it can take over, and that are therefore no suspects.
    pub states: BTreeSet<KeyState>,
    /// Too few holders have answered since then, so any watch may have been lost.
    pub unanswered_since: Option<Time>,
    /// When the transaction's first round failed, if it has waited for another.
    pub first_failed_at: Option<Time>,
}

/// What a connection has found out.
#[derive(Default)]
pub struct Inquired {
    /// With the slot that it is about.
    round: Option<(u64, Option<u16>)>,
    /// The number of the ranking under which it last asked.
    ranking: Option<u64>,
    /// The notes of silent authors that a transaction has since made void.
    void: BTreeSet<(Author, u64)>,
    /// It has had a transaction, and its client takes no watch from one open connection to another.
    pub is_past_suspicion: bool,
    /// By when the transaction must be answered. New rounds may be tried until then.
    patient_until: Time,
    overtime: Option<Overtime>,
    /// The authors whose silence has caused a new round.
    outwaited: BTreeSet<Author>,
}

/// An inquiry that has gone past its first round.
#[derive(Clone, Copy)]
struct Overtime {
    /// When the first round began.
    since: Time,
    /// The client's patience has ended, so the transaction is refused whatever the last round has found.
    is_over: bool,
}

impl Inquired {
    /// Another time means another transaction.
    pub fn be_patient_until(&mut self, time: Time) {
        if std::mem::replace(&mut self.patient_until, time) != time {
            self.overtime = None;
        }
    }

    pub fn has_asked(&self) -> bool {
        self.ranking.is_some()
    }

    /// For a connection that comes from the gateway's predecessor.
    pub fn inherited(has_asked: bool) -> Self {
        Self { ranking: has_asked.then_some(0), ..Self::default() }
    }
}

impl Ending {
    fn concerns(self, attempt: &Attempt) -> bool {
        match self {
            Self::Cut { .. } => true,
            // This happens with no fault too, and a plain read overwrites nothing.
            Self::Closed => attempt.is_watched || attempt.may_write,
            Self::Answered(digest) => !attempt.is_watched && attempt.digest == digest,
        }
    }
}

impl Round {
    /// Lets those whose ports were closed be asked again, while there is time for an answer.
    fn forget_refusals(&mut self, among: &BTreeSet<SocketAddr>, now: Time) {
        let due = self.began + RETRY_EVERY * (self.retries + 1);
        if (due..self.began + QUORUM_WITHIN - ANSWER_WITHIN).contains(&now) {
            self.retries += 1;
            let has_answered = |to: &SocketAddr| self.answered.iter().any(|it| it.gateway == *to);
            self.asked.retain(|to, until| !(until.is_zero() && among.contains(to)) || has_answered(to));
        }
    }
}

impl Notes {
    /// Those that a connection's first inquiry under a ranking lacks. Its later ones only follow up notes.
    fn unmet_quorums(&self, caller: Caller, inquired: &Inquired, round: &Round) -> Vec<Quorum> {
        if inquired.ranking == Some(self.ranking_number) || inquired.is_past_suspicion {
            return Vec::new();
        }
        self.rankings.to_ask(caller.source).filter(|quorum| !round.meets(quorum, self.me)).collect()
    }

    /// An upgrade gives a local gateway a new address. So a silent one may have passed its watches on and ended since the
    /// holders answered. A host's gateway has two processes at one address then, and the wrong one may have answered. This is
    /// true once for each.
    fn may_have_missed_an_author(
        &self,
        (caller, slot): (Caller, Option<u16>),
        inquired: &mut Inquired,
        number: u64,
        now: Time,
    ) -> bool {
        let (round, before) = (&self.rounds[&number], inquired.outwaited.len());
        let has_waited = caller.is_anywhere() && now >= round.began + ANSWER_WITHIN;
        let may_be_missed = |author: &Author| match token_at(author.gateway) {
            Some(_) => has_waited,
            None => round.answered.iter().any(|it| it.gateway == author.gateway),
        };
        let authors = self.kept_for(caller).filter(|it| it.note.concerns(slot)).map(|it| it.note.author);
        inquired.outwaited.extend(authors.filter(|it| !round.answered.contains(it) && may_be_missed(it)));
        inquired.outwaited.len() > before
    }

    /// Due before each transaction, until it returns true.
    pub(in crate::moves) fn has_inquired(
        &mut self,
        (caller, slot): (Caller, Option<u16>),
        (inquired, watcher): (&mut Inquired, &Weak<Watcher>),
        ranking: &Ranking,
        now: Time,
    ) -> bool {
        // A connection that replaces one from another address is new.
        if caller.is_anywhere() && inquired.ranking.is_some() {
            return true;
        }
        if let Some(overtime) = inquired.overtime.as_mut().filter(|_| inquired.patient_until <= now) {
            overtime.is_over = true;
            return true;
        }
        self.rankings.follow(ranking, now);
        let notes = self.kept_for(caller).map(|kept| &kept.note);
        let notes = Vec::from_iter(notes.filter(|it| !inquired.void.contains(&(it.author, it.version))));
        let round = inquired.round.filter(|(round, about)| self.rounds.contains_key(round) && *about == slot);
        let is_due =
            inquired.ranking != Some(self.ranking_number) || notes.iter().any(|it| it.concerns(slot));
        if inquired.round.is_none() && !is_due {
            return true;
        }
        let mut gateways = self.rankings.holders_of(caller.source);
        let concerned = slot.filter(|_| caller.is_anywhere());
        gateways.extend(notes.iter().filter(|it| it.concerns(concerned)).map(|it| it.author.gateway));
        gateways.retain(|it| *it != self.me.gateway && !self.rankings.is_private(caller.source));
        let (number, _) = *inquired.round.insert(round.unwrap_or_else(|| {
            let number = self.begin_round(Some((caller, slot)), now);
            self.call_roll(Asker::Connection(watcher.clone()), number, (caller, slot), now);
            (number, slot)
        }));
        gateways
            .into_iter()
            .for_each(|to| self.send(number, to, NoteMessage::Ask { number, caller, slot }, now));
        if self.waits_until(number, now).is_some() || self.rounds[&number].awaits_a_roll_call {
            return false;
        }
        // Former holders are asked only now, since the present ones mostly include one.
        let unmet = self.unmet_quorums(caller, inquired, &self.rounds[&number]);
        let mut lacking = BTreeSet::from_iter(unmet.iter().flat_map(|quorum| &quorum.among).copied());
        lacking.remove(&self.me.gateway);
        self.rounds.entry(number).and_modify(|round| round.forget_refusals(&lacking, now));
        lacking
            .into_iter()
            .for_each(|to| self.send(number, to, NoteMessage::Ask { number, caller, slot }, now));
        let since = self.rounds[&number].began;
        let has_failed = !unmet.is_empty() && now >= since + QUORUM_WITHIN;
        // A transaction waits for the members that carry a local gateway's letters, as any write waits for members.
        let is_worth_a_new_round = has_failed && self.is_local()
            || self.awaits_a_receipt((caller, slot), now)
            || self.lacks_some_watches((caller, slot))
            || unmet.is_empty() && self.may_have_missed_an_author((caller, slot), inquired, number, now);
        if is_worth_a_new_round && now < inquired.patient_until {
            inquired.overtime.get_or_insert(Overtime { since, is_over: false });
            self.rounds.remove(&number);
            return false;
        }
        unmet.is_empty() || has_failed
    }

    /// Due as that transaction starts. Finds the watches that were lost, or are at a gateway that no longer answers.
    pub(in crate::moves) fn end_inquiry(
        &mut self,
        caller: Caller,
        attempt: &Attempt,
        inquired: &mut Inquired,
        Findings { suspects, states, unanswered_since, first_failed_at }: &mut Findings,
        now: Time,
    ) {
        let Some((round, _)) = inquired.round.take() else { return };
        let round = self
            .rounds
            .remove(&round)
            .unwrap_or(Round { subject: Some((caller, attempt.slot)), ..Round::default() });
        let overtime = inquired.overtime.take();
        if overtime.is_some_and(|it| it.is_over) || !self.unmet_quorums(caller, inquired, &round).is_empty() {
            *unanswered_since = Some(overtime.map_or(round.began, |it| it.since)).max(*unanswered_since);
        }
        *first_failed_at = overtime.map(|it| it.since + QUORUM_WITHIN).max(*first_failed_at);
        inquired.ranking = Some(self.ranking_number);
        let Round { asked, answered, mut losses, mut left_keys, .. } = round;
        let suspect = |id, watches, may_have_run| Suspect {
            id,
            watches,
            may_have_run,
            is_of_its_address: !caller.is_anywhere(),
            may_be_finished: false,
        };
        let own = self.losses(caller, attempt.slot);
        left_keys.insert(self.me.gateway, self.closed.of(&own));
        losses.extend(own.into_iter().map(|loss| ((self.me.gateway, loss.number), loss)));
        for kept in self.kept.get_mut(&caller).into_iter().flat_map(BTreeMap::values_mut) {
            kept.prune(now);
            let Kept { note, alive_at, .. } = kept;
            let Author { gateway, .. } = note.author;
            let came_since =
                !(asked.is_empty() || asked.contains_key(&gateway) || gateway == self.me.gateway);
            if answered.contains(&note.author) {
                *alive_at = now;
            } else if !came_since
                && note.concerns(None)
                && inquired.void.insert((note.author, note.version))
                && note.concerns(attempt.slot)
            {
                let watches = attempt.slot.map_or_else(
                    || note.slots.values().sum(),
                    |slot| note.slots.get(&slot).copied().unwrap_or(0),
                );
                suspects.extend((watches > 0).then(|| suspect((note.version, *alive_at), watches, true)));
                losses.extend(note.finished_on(attempt.slot).map(|loss| ((gateway, loss.number), *loss)));
            }
        }
        if Ending::Closed.concerns(attempt) {
            losses.retain(|(gateway, number), _| {
                !left_keys.get(gateway).is_some_and(|it| it.losses.contains(number))
            });
            states.extend(left_keys.into_values().flat_map(|it| it.states));
        }
        suspects.extend(losses.values().filter(|loss| loss.ending.concerns(attempt)).map(|loss| Suspect {
            may_be_finished: !loss.ending.is_cut(),
            ..suspect((loss.number, Time::ZERO), 1, loss.ending.is_behind_exec())
        }));
    }
}
