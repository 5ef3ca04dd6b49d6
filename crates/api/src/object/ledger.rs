//! The removal ledger, and the tickets that keep a proof fresh.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use ebb_protocol::{MemberId, admin::Proof};
use jiff::Timestamp;
use serde::{Deserialize, Serialize, Serializer};

use super::Uid;

/// How far a member's removal has come. The first five are in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    Marked,
    Excluded,
    Drained,
    Verified,
    Destroyed,
    Cancelled,
}

impl Stage {
    /// The removal has begun and not ended.
    pub fn is_open(self) -> bool {
        self < Stage::Destroyed
    }

    /// Whether the ledger takes this stage after `last`. No stage is skipped, and `verified` is final.
    pub fn may_follow(self, last: Option<Stage>) -> bool {
        use Stage::*;
        matches!(
            (last, self),
            (None | Some(Cancelled), Marked)
                | (Some(Marked), Excluded)
                | (Some(Excluded), Drained)
                | (Some(Drained), Verified)
                | (Some(Verified), Destroyed)
                | (Some(Marked | Excluded | Drained), Cancelled)
        )
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["marked", "excluded", "drained", "verified", "destroyed", "cancelled"][*self as usize])
    }
}

/// One line of a cluster's ledger. Its JSON is the output of `ebb ledger`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Record {
    pub operation: u64,
    /// The member's name.
    pub member: String,
    pub member_id: MemberId,
    pub stage: Stage,
    #[serde(serialize_with = "with_milliseconds")]
    pub at: Timestamp,
    /// Who asked for the operation.
    pub by: String,
    pub reason: String,
    /// The operator's lease when it wrote this.
    pub lease: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<ProofSummary>,
    /// For `destroyed`: the host that still has the folder. Never stored; see [`crate::Objects::audit_trail`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folder_remains_on: Option<String>,
}

/// A cluster's records. Decisions read only a member's newest, so the length of the history costs them nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    records: Vec<Record>,
    /// Where each member's records are.
    places: BTreeMap<MemberId, Vec<usize>>,
}

impl Ledger {
    /// Oldest first.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// With its index.
    pub fn newest(&self, member: MemberId) -> Option<(usize, &Record)> {
        self.places.get(&member)?.last().map(|&index| (index, &self.records[index]))
    }

    pub fn push(&mut self, record: Record) {
        self.places.entry(record.member_id).or_default().push(self.records.len());
        self.records.push(record);
    }

    /// For a transaction that is undone.
    pub fn truncate(&mut self, length: usize) {
        for Record { member_id, .. } in self.records.drain(length..) {
            let places = self.places.get_mut(&member_id).expect("every record has a place");
            places.pop();
            if places.is_empty() {
                self.places.remove(&member_id);
            }
        }
    }
}

pub(crate) fn with_milliseconds<S: Serializer>(at: &Timestamp, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{at:.3}"))
}

/// What the ledger keeps of a proof.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ProofSummary {
    /// The value that the replicas logged, in hexadecimal.
    pub nonce: String,
    /// Shards proved for this member.
    pub shards: u32,
    /// Distinct members that confirmed.
    pub witnesses: u32,
    /// For `destroyed`: how old the ticket was when the volume was deleted.
    pub ticket_age_ms: Option<u64>,
}

impl ProofSummary {
    pub fn of(proof: &Proof, member: MemberId) -> Self {
        let shards =
            proof.leavers.iter().find(|(leaver, _)| *leaver == member).map_or(0, |(_, shards)| *shards);
        ProofSummary {
            nonce: format!("{:016x}", proof.nonce),
            shards: shards as u32,
            witnesses: proof.replicas.len() as u32,
            ticket_age_ms: None,
        }
    }
}

/// Taken before a proof and spent on the deletion, to show that the proof is fresh. Tickets live in the
/// orchestrator's memory, so its restart voids them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    pub id: u64,
    pub lease: u64,
    pub volumes: BTreeSet<Uid>,
}
