//! What nodes say to each other. Any message may be lost, delayed or repeated.

use std::collections::BTreeSet;

use bytes::Bytes;
use ebb_protocol::guard::Guard;
use ebb_protocol::{DiskId, Lineage, MemberId};
use serde::{Deserialize, Serialize};

use crate::log::{Checkpoint, Integrity, LogPosition};
use crate::membership::{Membership, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage {
    /// Rises when a lost quorum is restarted by force. Lineages never mix their logs.
    pub(crate) lineage: u64,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The library's own encoding.
    Raft(Bytes),
    /// Like `Raft`, from a leader that has nothing to do, and so sends heartbeats less often.
    IdleRaft(Bytes),
    WhoAreYou,
    /// Also the answer to a message that was meant for another incarnation or lineage.
    IAm(NodeId),
    Ask(Question),
    LogSummary {
        nonce: u64,
        summary: LogSummary,
    },
    /// The leader committed this entry after the question arrived.
    Vouch {
        nonce: u64,
        fresh: LogPosition,
    },
    /// From a node without a leader. Answered by one that has applied entries that it lacks, or another
    /// membership.
    AskForCheckpoint(LogSummary),
    Checkpoint(Checkpoint),
}

/// From a node that may have forgotten votes and entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Question {
    pub nonce: u64,
    /// Move to this term before answering, unless you have a leader.
    pub least_term: u64,
    pub wants_vouch: bool,
    /// The highest lineage that the asker knows anyone to have claimed, to resume the quorum in.
    pub claimed: Lineage,
}

/// One node's durable state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub node: NodeId,
    pub term: u64,
    pub last: LogPosition,
    pub applied: LogPosition,
    pub membership: Membership,
    pub integrity: Integrity,
    /// Always empty. Format 2 has a place for it.
    #[serde(rename = "named_voters")]
    pub unused_voters: BTreeSet<MemberId>,
    /// Always set. Without it a sole voter of release 0.5.0 would take the answer for evidence that it may lead.
    #[serde(rename = "has_grown")]
    pub stops_sole_voter: bool,
    pub disk: Option<DiskId>,
    /// See [`crate::Respondent::version`].
    pub version: u64,
    pub has_leader: bool,
    /// See [`Question::claimed`].
    pub claimed: Lineage,
}

impl LogSummary {
    pub fn is_empty(&self) -> bool {
        self.last.index == 0
    }

    /// Whether this log is provably old. A sole voter syncs every entry before it commits, and notes that it has
    /// company before any can commit without it.
    pub fn misses_own_commit(&self, committed: u64) -> bool {
        self.membership.is_sole(self.node) && self.last.index < committed && Guard::OldSeedIsDetected.holds()
    }
}
