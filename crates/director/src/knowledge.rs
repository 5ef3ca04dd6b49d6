//! What the leader has been told about a shard. None of it is committed: members tell the next
//! leader again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::{Obstacle, STALL};
use ebb_protocol::log::Position;
use ebb_protocol::map::Activation;
use ebb_protocol::{MemberId, Time};

#[derive(Debug, Default)]
pub(crate) struct Knowledge {
    pub bytes: u64,
    /// Who has any data for the shard.
    pub holders: BTreeMap<MemberId, Holder>,
    /// Who is sent its record.
    pub watchers: BTreeSet<MemberId>,
    /// Targets of copy orders that have caught up with the active epoch.
    pub filled: BTreeSet<MemberId>,
    /// Holders that have said that they are no sound copy.
    pub damaged: BTreeMap<MemberId, Harm>,
    findings: Vec<Finding>,
    pub attempt: Attempt,
    /// Proposals in a row that made no progress.
    pub timeouts: u32,
    /// The active and proposed epoch numbers that `filled` and `attempt` are about.
    pub epochs: (Option<u64>, Option<u64>),
    /// The active epoch serves once most members have noted this version of the map.
    pub version_to_note: u64,
    /// The epoch of the last comparison, if that found the replicas equal. Only a whole round ends an alarm.
    pub equal_in: Option<u64>,
    /// The member whose `leads` counts this shard.
    pub leader: Option<MemberId>,
    /// The primary that members have been told of, or soon will be.
    pub routed_to: Option<MemberId>,
    /// A step for it is proposed and not applied, so its record is about to change.
    pub in_flight: bool,
    /// The shard takes writes, and when it was last steered it had nothing to do but wait.
    pub is_waiting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Harm {
    NoTree,
    Holes,
    /// Holes that may only be those of a disk that fails its reads.
    Unreadable,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Holder {
    pub full: bool,
    /// The holder says that a copy is in, which the primary may not have confirmed.
    pub has_installed: bool,
    /// Its log reaches at least this far.
    pub last: Position,
    pub backlog_bytes: u64,
}

/// How the latest epoch, proposed or active, is getting on.
#[derive(Debug, Default)]
pub(crate) struct Attempt {
    pub since: Time,
    pub prepared: Option<(Activation, Vec<MemberId>)>,
    pub obstacle: Option<Obstacle>,
    /// Its primary has given up, so a new epoch is needed even if it names the same processes.
    pub abandoned: bool,
    /// When its latest stall was first and last reported.
    pub stall: Option<(Time, Time)>,
}

impl Attempt {
    /// A stall is reported only once it has lasted [`STALL`], so reports that are closer than that are of the same one.
    pub fn note_stall(&mut self, now: Time) {
        let first = self.stall.filter(|(_, last)| now < *last + STALL).map_or(now, |(first, _)| first);
        self.stall = Some((first, now));
    }

    pub fn stalled_for(&self) -> Duration {
        self.stall.map_or(Duration::ZERO, |(first, last)| STALL + last - first)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// The member held up the primary `of`.
    Stalled { of: MemberId },
    /// Its data doesn't connect to the primary's log, so it can come back only as a learner.
    Unconnected,
    /// The member failed to prepare an epoch as the primary.
    Unfit,
}

#[derive(Debug)]
struct Finding {
    member: MemberId,
    fault: Fault,
    until: Time,
}

/// How long a member's data is taken to be as a primary found it.
pub(crate) const FINDING_LASTS: Duration = Duration::from_secs(30);

impl Knowledge {
    pub fn note_fault(&mut self, member: MemberId, fault: Fault, until: Time) {
        self.findings.retain(|finding| (finding.member, finding.fault) != (member, fault));
        self.findings.push(Finding { member, fault, until });
    }

    pub fn clear_faults(&mut self, wrong: impl Fn(MemberId, Fault) -> bool) {
        self.findings.retain(|finding| !wrong(finding.member, finding.fault));
    }

    /// The faults that still count, each with whose it is.
    pub fn faults(&self, now: Time) -> impl Iterator<Item = (MemberId, Fault)> {
        self.findings
            .iter()
            .filter(move |finding| now < finding.until)
            .map(|finding| (finding.member, finding.fault))
    }

    /// Whom this primary has reported since the shard was last in order.
    pub fn accused_by(&self, primary: MemberId) -> impl Iterator<Item = MemberId> {
        let reports =
            self.findings.iter().filter(move |finding| finding.fault == Fault::Stalled { of: primary });
        reports.map(|finding| finding.member)
    }

    /// What was known of an earlier process says nothing about a new one.
    pub fn forget_process(&mut self, member: MemberId) {
        self.filled.remove(&member);
        self.damaged.remove(&member);
        self.clear_faults(|found, _| found == member);
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.holders.values().map(|holder| holder.backlog_bytes).max().unwrap_or(0)
    }
}
