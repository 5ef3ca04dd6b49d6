//! What a member knows of other machines' clocks. It asks only those of the shards that have had deadlines.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::expiry::{Bounds, Micros};
use ebb_protocol::{BootId, MemberId, Time};
use serde::{Deserialize, Serialize};

use crate::timing;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A reading is carried forward on this machine's own clock, which could jump too.
const LASTS: Duration = Duration::from_secs(5);
/// For a member that is no longer a replica.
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
    /// With the time on the asker's clock.
    Ask(Time),
    Tell(BootId, Time, MachineClock),
}

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub kernel_boot: u64,
    pub uptime: Bounds,
    pub unix: Bounds,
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
    asked: Option<Time>,
    unanswered_since: Option<Time>,
}

pub(crate) struct Readings {
    me: MemberId,
    boot: BootId,
    own: Option<Sample>,
    peers: BTreeMap<MemberId, Peer>,
}

impl Sample {
    fn at(self, now: Time) -> Reading {
        let micros = |time: Duration| time.as_micros().min(LATEST) as Micros;
        let bounds = |shown: Duration| Bounds {
            least: micros(shown.saturating_add(now).saturating_sub(self.answered)),
            most: micros(shown.saturating_add(now).saturating_sub(self.asked)),
        };
        let MachineClock { kernel_boot, uptime, unix } = self.clock;
        Reading { kernel_boot, uptime: bounds(uptime), unix: bounds(unix) }
    }
}

impl Readings {
    pub fn new(me: MemberId, boot: BootId) -> Self {
        Self { me, boot, own: None, peers: BTreeMap::new() }
    }

    pub fn set_own(&mut self, clock: MachineClock, now: Time) {
        self.own = Some(Sample { clock, asked: now, answered: now });
    }

    pub(super) fn of(&self, member: MemberId, now: Time) -> Option<Reading> {
        let of_peer = || self.peers.get(&member)?.sample.filter(|sample| now < sample.asked + LASTS);
        Some(if member == self.me { self.own } else { of_peer() }?.at(now))
    }

    pub(super) fn is_awaited(&self, member: MemberId, now: Time) -> bool {
        let since = self.peers.get(&member).and_then(|peer| peer.unanswered_since);
        since.is_some_and(|since| now < since + PATIENCE) && self.of(member, now).is_none()
    }

    pub(super) fn ask_if_due(&mut self, member: MemberId, now: Time) -> Option<ClockMessage> {
        let peer = self.peers.entry(Some(member).filter(|member| *member != self.me)?).or_default();
        let is_urgent = peer.unanswered_since.is_some_and(|since| now < since + LASTS);
        let gap = if is_urgent { timing::RESEND } else { ASK_EVERY };
        peer.asked.is_none_or(|asked| now >= asked + gap).then(|| {
            (peer.asked, peer.unanswered_since) = (Some(now), peer.unanswered_since.or(Some(now)));
            ClockMessage::Ask(now)
        })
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
                if peer.sample.is_none_or(|last| last.asked < asked) {
                    (peer.sample, peer.unanswered_since) =
                        (Some(Sample { clock, asked, answered: now }), None);
                }
                None
            }
        }
    }
}
