//! The one send of a connection that a hand-over redirects.
//!
//! A client that has read a `MOVED` sends new requests to the successor, ahead of any that are redirected after it. So
//! only one send, the *pilot*, is redirected, to make the client load a map. The successor knows it by its digests, and
//! runs it at once. The old gateway then runs the rest itself, while the successor waits at a barrier.
//!
//! A pilot that comes after the old gateway has stopped waiting may have been overtaken, so it is refused.
//!
//! At a main port, an equal call can pass for a pilot, which may then still be on its way. So a client that doesn't await
//! its replies is refused what it sent behind such a pilot, and a [fence](super::fences) refuses further equal calls.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::guard::Guard;

use super::barriers::REPEAT_EVERY;
use super::letter::{Caller, Message};
use crate::ranking::Source;

/// A pilot is announced again and again for as long as it is awaited.
const EXPECTED_FOR: Duration = Duration::from_secs(1);
/// One that has come must not be expected anew when its gateway has stood still.
const REMEMBERED_FOR: Duration = Duration::from_secs(4);
/// A client that stands still for longer has lost its connections anyway.
const REFUSED_FOR: Duration = Duration::from_secs(600);
/// One that is sure to be sent is waited for to the end of the hand-over.
pub const TO_FOLLOW_SURELY: Duration = Duration::from_millis(3500);

/// A pilot can grow while the report of its end is on its way. So that report is also sent with the pilot's length in the
/// bits of its number from this one up. Release 0.6.0 knows no such number, and ignores it.
const LENGTH_SHIFT: u32 = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PilotIs {
    /// It is late, and its successor may not have heard of it.
    Unexpected,
    Awaited,
    Running,
    Ended,
    Lost,
}

/// A connection keeps it until the requests of the pilot that it has started have ended.
#[derive(Clone, Default)]
pub struct PilotRun(Arc<()>);

pub enum Match {
    None,
    /// An earlier request of the pilot is still running on another connection.
    Early,
    Next {
        run: PilotRun,
        is_late: bool,
    },
}

/// The pilots that one connection of a gateway sends to an unlisted port.
pub type Series = (SocketAddr, u64);

/// Where a pilot is redirected to.
#[derive(Clone, Copy)]
pub struct Route {
    pub gateway: SocketAddr,
    /// With one, it goes to the unlisted port.
    pub series: Option<u64>,
    pub is_late: bool,
}

/// `carried` is given for a connection to the unlisted port, which keeps to the series of its first request.
fn may_come_over(series: Option<Series>, carried: &Option<&mut Option<Series>>) -> bool {
    match carried {
        None => series.is_none(),
        Some(Some(own)) if Guard::StopoverCarriesOnePilot.holds() => series == Some(*own),
        Some(_) => series.is_some(),
    }
}

struct Sent {
    caller: Caller,
    digests: Vec<u64>,
    has_grown: bool,
    to: Route,
    state: PilotIs,
    heard_at: Time,
    announce_at: Time,
    /// It is lost once nothing has been heard of it for this long.
    patience: Duration,
}

impl Sent {
    /// Either may then be taken for the other.
    fn is_like(&self, other: &Self) -> bool {
        (self.caller, self.digests[0]) == (other.caller, other.digests[0])
    }
}

struct Expected {
    caller: Caller,
    series: Option<Series>,
    digests: Vec<u64>,
    started: usize,
    run: PilotRun,
    heard_at: Time,
    /// What its gateway has been told since it last asked: whether it has ended.
    reported: Option<bool>,
    is_sure: bool,
    is_late: bool,
    is_confirmed: bool,
}

impl Expected {
    fn is_awaited(&self) -> bool {
        self.is_sure && self.started < self.digests.len()
    }
}

/// The part of a pilot that hadn't come when its gateway gave it up, or fell silent.
struct Overdue {
    caller: Caller,
    series: Option<Series>,
    /// How many requests have each.
    digests: BTreeMap<u64, usize>,
    started: usize,
    until: Time,
    /// Its gateway has said so.
    is_lost: bool,
}

fn counted(digests: impl IntoIterator<Item = u64>) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::new();
    digests.into_iter().for_each(|digest| *counts.entry(digest).or_default() += 1);
    counts
}

pub struct Pilots {
    last_number: u64,
    /// The series that have yet to announce a pilot, with their first digests.
    begun: BTreeMap<u64, ((Caller, u64), Time)>,
    sent: BTreeMap<u64, Sent>,
    expected: BTreeMap<(SocketAddr, u64), Expected>,
    overdue: BTreeMap<(SocketAddr, u64), Overdue>,
}

impl Pilots {
    pub fn new(first_number: u64) -> Self {
        Self {
            last_number: first_number,
            begun: BTreeMap::new(),
            sent: BTreeMap::new(),
            expected: BTreeMap::new(),
            overdue: BTreeMap::new(),
        }
    }

    /// The successor tells a caller's series apart by their first requests, so this is `None` while an equal one is open.
    pub fn begin_series(&mut self, caller: Caller, digest: u64, now: Time) -> Option<u64> {
        self.begun.retain(|_, (_, at)| now < *at + TO_FOLLOW_SURELY);
        let open = self.sent.values().filter(|it| it.state != PilotIs::Ended);
        let mut firsts = open.map(|it| (it.caller, it.digests[0])).chain(self.begun.values().map(|it| it.0));
        if firsts.any(|first| first == (caller, digest)) && Guard::EqualPilotsTakeTurns.holds() {
            return None;
        }
        self.last_number += 1;
        self.begun.insert(self.last_number, ((caller, digest), now));
        Some(self.last_number)
    }

    /// Announces a pilot to the gateway that it was redirected to, or a longer one in the place of `shorter`.
    pub fn send(
        &mut self,
        shorter: Option<u64>,
        caller: Caller,
        digests: Vec<u64>,
        to: Route,
        patience: Duration,
        now: Time,
    ) -> u64 {
        self.begun.retain(|series, _| Some(*series) != to.series);
        self.last_number += 1;
        let number = shorter.unwrap_or(self.last_number);
        let state = if to.is_late { PilotIs::Unexpected } else { PilotIs::Awaited };
        let has_grown = shorter.is_some() && !to.is_late;
        let pilot = Sent { caller, digests, has_grown, to, state, heard_at: now, announce_at: now, patience };
        self.sent.insert(number, pilot);
        number
    }

    /// Their successor is being told to wait no longer. A recent one may still be on its way.
    pub fn give_up_old(&mut self, client: Source, now: Time) {
        let old = self
            .sent
            .values_mut()
            .filter(|it| it.caller.source == client && now >= it.heard_at + EXPECTED_FOR);
        old.for_each(|pilot| pilot.heard_at = now.saturating_sub(pilot.patience));
    }

    pub fn state(&self, number: u64) -> PilotIs {
        let Some(pilot) = self.sent.get(&number) else { return PilotIs::Lost };
        let is_in_doubt =
            || self.sent.values().any(|other| other.state != PilotIs::Ended && other.is_like(pilot));
        if pilot.state == PilotIs::Ended && is_in_doubt() { PilotIs::Running } else { pilot.state }
    }

    pub fn is_any_open(&self, caller: Caller) -> bool {
        self.sent.values().any(|pilot| pilot.caller == caller && pilot.state != PilotIs::Ended)
    }

    pub fn note_expected(&mut self, number: u64) {
        if let Some(pilot) = self.sent.get_mut(&number).filter(|pilot| pilot.state == PilotIs::Unexpected) {
            pilot.state = PilotIs::Awaited;
        }
    }

    pub fn note_report(&mut self, number: u64, has_ended: bool, now: Time) {
        let (length, number) = ((number >> LENGTH_SHIFT) as usize, number % (1 << LENGTH_SHIFT));
        let may_be_for_less = |pilot: &Sent| has_ended && pilot.has_grown && length != pilot.digests.len();
        let open = self.sent.get_mut(&number).filter(|pilot| pilot.state != PilotIs::Ended);
        if let Some(pilot) = open.filter(|pilot| !may_be_for_less(pilot)) {
            (pilot.state, pilot.heard_at) = (if has_ended { PilotIs::Ended } else { PilotIs::Running }, now);
        }
    }

    pub fn expect(
        &mut self,
        (from, number): (SocketAddr, u64),
        (caller, series): (Caller, Option<u64>),
        digests: Vec<u64>,
        (is_sure, is_late): (bool, bool),
        now: Time,
    ) {
        if self.overdue.get(&(from, number)).is_some_and(|pilot| pilot.is_lost) {
            return;
        }
        let started = self.overdue.remove(&(from, number)).map_or(0, |rest| rest.started);
        let new = || Expected {
            caller,
            series: series.map(|it| (from, it)),
            digests: Vec::new(),
            started,
            is_sure,
            is_late,
            is_confirmed: false,
            run: PilotRun::default(),
            heard_at: now,
            reported: None,
        };
        let pilot = self.expected.entry((from, number)).or_insert_with(new);
        (pilot.heard_at, pilot.reported, pilot.is_sure) = (now, None, is_sure && pilot.is_sure);
        pilot.is_confirmed = !is_late;
        if digests.len() > pilot.digests.len() {
            pilot.digests = digests;
        }
    }

    pub fn note_loss(
        &mut self,
        (from, number): (SocketAddr, u64),
        (caller, series): (Caller, Option<u64>),
        digests: Vec<u64>,
        now: Time,
    ) {
        if let Some(known) = self.overdue.get_mut(&(from, number)) {
            known.is_lost = true;
            return;
        }
        let started = self.expected.remove(&(from, number)).map_or(0, |pilot| pilot.started);
        let digests = counted(digests.into_iter().skip(started));
        self.overdue.insert(
            (from, number),
            Overdue {
                caller,
                series: series.map(|it| (from, it)),
                digests,
                started,
                until: now + REFUSED_FOR,
                is_lost: true,
            },
        );
        self.overdue.retain(|_, pilot| now < pilot.until);
    }

    /// The gateways that have just sent a client to a stopover, as far as this one knows.
    pub fn origins(&self, myself: SocketAddr) -> impl Iterator<Item = (Caller, SocketAddr)> {
        let sent = self.sent.values().filter(|it| it.to.series.is_some()).map(move |it| (it.caller, myself));
        let expected = self.expected.values().filter_map(|it| Some((it.caller, it.series?.0)));
        sent.chain(expected)
    }

    /// The same for the pilots that were given up, and have yet to come.
    pub fn overdue_origins(&self, now: Time) -> impl Iterator<Item = (Caller, SocketAddr)> {
        let open = self.overdue.values().filter(move |it| !it.digests.is_empty() && now < it.until);
        open.filter_map(|it| Some((it.caller, it.series?.0)))
    }

    pub fn is_any_late(&self, caller: Caller) -> bool {
        self.expected.values().any(|pilot| pilot.caller == caller && pilot.is_awaited() && pilot.is_late)
    }

    /// Of those that no barrier covers, since their gateways are done. Only its own keys wait for a late one.
    pub fn is_any_awaited(&self, caller: Caller, is_done: impl Fn(&SocketAddr) -> bool) -> bool {
        self.expected.iter().any(|((from, _), pilot)| {
            pilot.caller == caller && pilot.is_awaited() && !pilot.is_late && is_done(from)
        })
    }

    pub fn is_any_overdue(&self, caller: Caller, now: Time) -> bool {
        self.overdue
            .values()
            .any(|pilot| pilot.caller == caller && !pilot.digests.is_empty() && now < pilot.until)
    }

    /// Returns whether the request is of a pilot that was given up.
    pub fn take_overdue(
        &mut self,
        caller: Caller,
        digest: u64,
        carried: Option<&mut Option<Series>>,
    ) -> bool {
        let fits = |it: &&mut Overdue| {
            it.caller == caller
                && may_come_over(it.series, &carried)
                && it.digests.contains_key(&digest)
                && Guard::LatePilotsAreRefused.holds()
        };
        let Some(Overdue { digests, series, .. }) = self.overdue.values_mut().find(fits) else {
            return false;
        };
        let rest = digests.remove(&digest).filter(|count| *count > 1);
        digests.extend(rest.map(|count| (digest, count - 1)));
        carried.into_iter().for_each(|carried| *carried = *series);
        true
    }

    /// `running` is the pilot that the request's connection has started.
    pub fn look_up(
        &mut self,
        caller: Caller,
        digest: impl Fn() -> u64,
        running: Option<&PilotRun>,
        carried: Option<&mut Option<Series>>,
    ) -> Match {
        let digest = std::cell::LazyCell::new(digest);
        let is_its_own = |pilot: &Expected| running.is_some_and(|run| Arc::ptr_eq(&run.0, &pilot.run.0));
        let fitting = self.expected.values_mut().filter(|pilot| {
            pilot.caller == caller
                && may_come_over(pilot.series, &carried)
                && pilot.digests.get(pilot.started).is_some_and(|next| *next == *digest)
        });
        match fitting.min_by_key(|pilot| (!is_its_own(pilot), pilot.started)) {
            None => Match::None,
            Some(pilot) if !is_its_own(pilot) && Arc::strong_count(&pilot.run.0) > 1 => Match::Early,
            Some(pilot) => {
                pilot.started += 1;
                carried.into_iter().for_each(|carried| *carried = pilot.series);
                Match::Next { run: pilot.run.clone(), is_late: pilot.is_late }
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        !(self.sent.is_empty() && self.expected.is_empty())
    }

    pub fn step(&mut self, send: &mut impl FnMut(SocketAddr, Message), now: Time) {
        for (number, old) in
            Vec::from_iter(self.sent.extract_if(.., |_, pilot| now >= pilot.heard_at + pilot.patience))
        {
            let alike =
                self.sent.extract_if(.., |_, other| old.state != PilotIs::Ended && other.is_like(&old));
            for (number, Sent { caller, digests, to, state, patience, .. }) in
                Vec::from_iter(alike).into_iter().chain([(number, old)])
            {
                if state != PilotIs::Ended && patience == TO_FOLLOW_SURELY {
                    send(to.gateway, Message::PilotLost { caller, number, digests, series: to.series });
                }
            }
        }
        let lapsed = self.expected.extract_if(.., |_, pilot| {
            now >= pilot.heard_at
                + if pilot.started == pilot.digests.len() { REMEMBERED_FOR } else { EXPECTED_FOR }
        });
        for (name, Expected { caller, series, mut digests, started, .. }) in
            lapsed.filter(|(_, pilot)| pilot.is_awaited())
        {
            let digests = counted(digests.split_off(started));
            self.overdue.insert(
                name,
                Overdue { caller, series, digests, started, until: now + REFUSED_FOR, is_lost: false },
            );
        }
        for (&number, pilot) in &mut self.sent {
            if pilot.state != PilotIs::Ended && now >= pilot.announce_at {
                pilot.announce_at = now + REPEAT_EVERY;
                let Sent { caller, ref digests, .. } = *pilot;
                send(
                    pilot.to.gateway,
                    Message::Pilot {
                        caller,
                        number,
                        digests: digests.clone(),
                        is_sure: pilot.patience == TO_FOLLOW_SURELY,
                        series: pilot.to.series,
                        is_late: pilot.to.is_late,
                    },
                );
            }
        }
        for (&(from, number), pilot) in &mut self.expected {
            if !std::mem::replace(&mut pilot.is_confirmed, true) {
                send(from, Message::PilotExpected { number });
            }
            let is_running = Arc::strong_count(&pilot.run.0) > 1;
            let has_ended = pilot.started == pilot.digests.len() && !is_running;
            if (is_running || has_ended) && pilot.reported.replace(has_ended) != Some(has_ended) {
                send(from, Message::PilotCame { number, has_ended });
                if has_ended && pilot.started > 1 {
                    let number = number | (pilot.started as u64) << LENGTH_SHIFT;
                    send(from, Message::PilotCame { number, has_ended });
                }
            }
        }
    }
}
