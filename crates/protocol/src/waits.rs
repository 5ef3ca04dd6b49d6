//! How long members wait for their own disks and for each other, and what the leader concludes from it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::MemberId;

/// What a lost packet costs on Linux, when nothing follows it.
pub const RETRANSMISSION: Duration = Duration::from_millis(200);

/// What one member waited for since its last heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// The times from asking for a sync of the member's log until that is done.
    pub disk: Samples,
    /// How long the present sync has taken so far.
    pub syncing_for: Duration,
    /// A primary's times from sending to a replica or learner until that has acknowledged, or else a ping's round trip.
    pub followers: BTreeMap<MemberId, Samples>,
    pub load: Load,
}

/// What the member did meanwhile. A wait that this explains is no sign of a fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The time since its last heartbeat, by its own clock.
    pub period: Duration,
    /// How long its store holds each sync back on purpose.
    pub throttle: Duration,
    /// Read and written: its log, its tables, copies, and the values that clients asked for.
    pub bytes: u64,
    /// How long its event loop was at work, or waiting for a core.
    pub busy: Duration,
    /// How long it was waiting for a core. A process that is frozen or hung isn't.
    pub starved: Duration,
}

/// Waits that were timed one after another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Samples {
    count: u64,
    micros: u64,
    square_micros: u64,
    /// Log that a follower acknowledged meanwhile.
    pub bytes: u64,
}

impl Samples {
    const LONGEST: Duration = Duration::from_secs(10);
    /// A mean is taken over at least this many, so that one unlucky wait in an idle cluster counts for little.
    const FEWEST: u64 = 4;

    pub fn record(&mut self, took: Duration, bytes: u64) {
        let micros = took.min(Self::LONGEST).as_micros() as u64;
        self.add(Self { count: 1, micros, square_micros: micros * micros, bytes });
    }

    pub fn add(&mut self, more: Self) {
        self.count = self.count.saturating_add(more.count);
        self.micros = self.micros.saturating_add(more.micros);
        self.square_micros = self.square_micros.saturating_add(more.square_micros);
        self.bytes = self.bytes.saturating_add(more.bytes);
    }

    pub fn mean(&self) -> Option<Duration> {
        self.micros.checked_div(self.count).map(Duration::from_micros)
    }

    /// The mean with each wait weighed by its length, so that one long wait shows among many.
    pub fn weighted_mean(&self) -> Duration {
        Duration::from_micros(self.square_micros / self.micros.max(1))
    }

    /// What a request during `window` would have waited. A stall is one sample among many, yet holds up all that
    /// arrive during it, so it also counts by the share of the window that it took.
    pub fn typical(&self, window: Duration) -> Option<Duration> {
        let stalled = self.square_micros / (window.as_micros() as u64).max(self.micros).max(1);
        let mean = self.micros / self.count.max(Self::FEWEST);
        (self.count > 0).then(|| Duration::from_micros(mean.max(stalled)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlowPart {
    Disk,
    /// Its answers to other members: either its network is slow, or the process itself.
    Answers,
}

/// The evidence against a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    pub part: SlowPart,
    pub takes: Duration,
    pub others_take: Duration,
}

impl fmt::Display for Slowness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part = match self.part {
            SlowPart::Disk => "its disk's syncs",
            SlowPart::Answers => "its answers to other members",
        };
        let [takes, others] = [self.takes, self.others_take].map(|time| time.as_secs_f64() * 1e3);
        write!(f, "{part} took {takes:.0} ms, against {others:.1} ms for others")
    }
}

/// Why a member is kept out of epochs. It holds this for the next leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sidelined {
    pub slowness: Slowness,
    pub is_emptied: bool,
    /// The verdict rests on one long wait, and lapses with the leader or the session.
    pub is_provisional: bool,
    /// How often its replicas have been moved away.
    pub times_emptied: u32,
}
