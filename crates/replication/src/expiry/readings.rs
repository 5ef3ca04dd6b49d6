//! What a member knows of other machines' clocks. It asks only for shards that have had deadlines.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::expiry::{Bounds, Micros};
use ebb_protocol::guard::Guard;
use ebb_protocol::{BootId, MemberId, Time};
use serde::{Deserialize, Serialize};

use crate::timing;

pub(crate) const SECOND: Micros = 1_000_000;
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A reading is carried forward on this machine's own clock, which could jump too.
pub(super) const LASTS: Duration = Duration::from_secs(5);
/// How long a reading is awaited from a member that is no replica.
const PATIENCE: Duration = Duration::from_secs(1);
/// About the year 20,000, so that no sum of times overflows.
const LATEST: u128 = 1 << 59;

/// What a machine's clocks show at one instant.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineClock {
    /// Changes when the machine restarts.
    pub kernel_boot: u64,
    pub uptime: Duration,
    pub unix: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ClockMessage {
    /// A question, with the time on the asker's clock.
    Ask(Time),
    Tell(BootId, Time, MachineClock),
}

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub kernel_boot: u64,
    pub uptime: Bounds,
    pub unix: Bounds,
    /// When the reading was asked for, on this member's clock, which has carried the bounds forward since.
    pub asked: Time,
}

/// A machine's clocks, as they were at some point between two times on this member's.
#[derive(Clone, Copy)]
struct Sample {
    clock: MachineClock,
    asked: Time,
    answered: Time,
}

#[derive(Default)]
struct Peer {
    sample: Option<Sample>,
    /// Its latest answer, also to a question between rounds.
    shown: MachineClock,
    asked: Option<Time>,
    unanswered_since: Option<Time>,
    needed_at: Time,
    /// When it was asked between rounds, until it answers.
    asked_again: Option<Time>,
}

pub(crate) struct Readings {
    me: MemberId,
    boot: BootId,
    own: Option<Sample>,
    /// The Unix time at which this machine booted, by the orchestrator's clock.
    pub booted_at: Option<Duration>,
    peers: BTreeMap<MemberId, Peer>,
}

pub(super) fn micros(time: Duration) -> Micros {
    time.as_micros().min(LATEST) as Micros
}

impl Sample {
    fn at(self, now: Time) -> Reading {
        let bounds = |shown: Duration| Bounds {
            least: micros(shown.saturating_add(now).saturating_sub(self.answered)),
            most: micros(shown.saturating_add(now).saturating_sub(self.asked)),
        };
        let MachineClock { kernel_boot, uptime, unix } = self.clock;
        Reading { kernel_boot, uptime: bounds(uptime), unix: bounds(unix), asked: self.asked }
    }
}

impl Readings {
    pub fn new(me: MemberId, boot: BootId) -> Self {
        Self { me, boot, own: None, booted_at: None, peers: BTreeMap::new() }
    }

    pub fn set_own(&mut self, clock: MachineClock, now: Time) {
        self.own = Some(Sample { clock, asked: now, answered: now });
    }

    pub(super) fn of(&self, member: MemberId, now: Time) -> Option<Reading> {
        let of_peer = || self.peers.get(&member)?.sample.filter(|sample| now < sample.asked + LASTS);
        Some(if member == self.me { self.own } else { of_peer() }?.at(now))
    }

    pub(super) fn of_orchestrator(&self, now: Time) -> Option<Micros> {
        Some(micros(self.booted_at?) + self.of(self.me, now)?.uptime.least)
    }

    pub fn latest_time_of_day(&self, now: Time) -> Option<Duration> {
        let own = self.of(self.me, now).map(|own| own.unix.least);
        Some(Duration::from_micros(own.max(self.of_orchestrator(now))? as u64))
    }

    /// The uptime that the machine itself last showed, unless it has restarted.
    pub(super) fn shown_uptime(&self, member: MemberId, kernel_boot: u64, now: Time) -> Option<Micros> {
        if member == self.me {
            return Some(self.of(member, now).filter(|own| own.kernel_boot == kernel_boot)?.uptime.least);
        }
        let shown = self.peers.get(&member).filter(|peer| peer.sample.is_some())?.shown;
        (shown.kernel_boot == kernel_boot).then(|| micros(shown.uptime))
    }

    pub(super) fn is_awaited(&self, member: MemberId, now: Time) -> bool {
        let since = self.peers.get(&member).and_then(|peer| peer.unanswered_since);
        since.is_some_and(|since| now < since + PATIENCE)
    }

    /// Whom to ask now, for a reading of `member`. All are asked in one round, so that their readings are equally old.
    pub(super) fn due(&mut self, member: MemberId, now: Time) -> Vec<MemberId> {
        if member == self.me {
            return Vec::new();
        }
        let peer = self.peers.entry(member).or_default();
        peer.needed_at = now;
        let is_resend = peer.unanswered_since.is_some_and(|since| now < since + LASTS);
        let gap = if is_resend { timing::RESEND } else { ASK_EVERY };
        if peer.asked.is_some_and(|asked| now < asked + gap) {
            return Vec::new();
        }
        let joins = |peer: &Peer| !is_resend && now < peer.needed_at + ASK_EVERY && peer.asked != Some(now);
        let round = self.peers.iter_mut().filter(|(id, peer)| **id == member || joins(peer));
        Vec::from_iter(round.map(|(id, peer)| {
            (peer.asked, peer.unanswered_since) = (Some(now), peer.unanswered_since.or(Some(now)));
            *id
        }))
    }

    /// Whether to ask it between rounds, for a request that waits.
    pub(super) fn ask_again(&mut self, member: MemberId, now: Time) -> bool {
        let is_free = |peer: &&mut Peer| peer.asked_again.is_none_or(|asked| now >= asked + timing::RESEND);
        self.peers.get_mut(&member).filter(is_free).map(|peer| peer.asked_again = Some(now)).is_some()
    }

    /// Returns the answer, if one is owed. `boot` is the sender's.
    pub fn receive(
        &mut self,
        from: MemberId,
        boot: BootId,
        message: ClockMessage,
        now: Time,
    ) -> Option<ClockMessage> {
        match message {
            ClockMessage::Ask(asked) => {
                let Sample { clock, answered, .. } = self.own?;
                let [uptime, unix] =
                    [clock.uptime, clock.unix].map(|shown| (shown + now).saturating_sub(answered));
                Some(ClockMessage::Tell(boot, asked, MachineClock { uptime, unix, ..clock }))
            }
            ClockMessage::Tell(boot, asked, clock) => {
                let peer = self.peers.get_mut(&from).filter(|_| boot == self.boot)?;
                peer.asked_again.take_if(|again| *again <= asked);
                if peer.shown.kernel_boot != clock.kernel_boot || peer.shown.uptime < clock.uptime {
                    peer.shown = clock;
                }
                if peer.asked >= Some(asked) && peer.sample.is_none_or(|last| last.asked < asked) {
                    (peer.sample, peer.unanswered_since) =
                        (Some(Sample { clock, asked, answered: now }), None);
                }
                None
            }
        }
    }
}

/// A time that two clocks may have reached: this machine's if that will do, since it alone is exact. `None` with fewer than two.
pub(crate) fn agreed(own: Option<Micros>, clocks: impl Iterator<Item = Bounds> + Clone) -> Option<Micros> {
    let Bounds { least, most } = second_highest(clocks)?;
    Some(own.filter(|own| (least..=most).contains(own) || !Guard::TwoClocksAgree.holds()).unwrap_or(most))
}

/// The bounds of the time that two clocks have reached.
pub(crate) fn second_highest(clocks: impl Iterator<Item = Bounds> + Clone) -> Option<Bounds> {
    let second = |bound: fn(Bounds) -> Micros| {
        let top_two =
            |(first, second): (Option<_>, Option<_>), new| (first.max(new), second.max(first.min(new)));
        clocks.clone().map(bound).map(Some).fold((None, None), top_two).1
    };
    Some(Bounds { least: second(|it| it.least)?, most: second(|it| it.most)? })
}
