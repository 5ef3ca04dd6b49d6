//! The removal ledger, and the tickets that keep a proof fresh.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::RangeBounds,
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

/// A cluster's recent records. The orchestrator archives older ones, which no decision reads.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    /// How many records came before these.
    first_index: usize,
    records: Vec<Record>,
    /// The indexes of each member's records.
    places: BTreeMap<MemberId, Vec<usize>>,
}

impl Ledger {
    pub fn starting_at(first_index: usize) -> Ledger {
        Ledger { first_index, ..Ledger::default() }
    }

    /// Oldest first.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    pub fn first_index(&self) -> usize {
        self.first_index
    }

    pub fn next_index(&self) -> usize {
        self.first_index + self.records.len()
    }

    /// The member's newest record, and its index.
    pub fn newest(&self, member: MemberId) -> Option<(usize, &Record)> {
        self.places.get(&member)?.last().map(|&index| (index, &self.records[index - self.first_index]))
    }

    pub fn push(&mut self, record: Record) {
        let index = self.next_index();
        self.places.entry(record.member_id).or_default().push(index);
        self.records.push(record);
    }

    /// For a transaction that is undone.
    pub fn drop_from(&mut self, index: usize) {
        self.drop_records(index - self.first_index.., Vec::pop);
    }

    pub fn drop_before(&mut self, index: usize) {
        let count = index.saturating_sub(self.first_index);
        self.drop_records(..count, |places| Some(places.remove(0)));
        self.first_index += count;
    }

    fn drop_records(
        &mut self,
        range: impl RangeBounds<usize>,
        drop_place: fn(&mut Vec<usize>) -> Option<usize>,
    ) {
        for Record { member_id, .. } in self.records.drain(range) {
            let places = self.places.get_mut(&member_id).expect("every record has a place");
            drop_place(places);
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
