//! What the core asks to have persisted.

use ebb_api::{Change, Event, Grave};
use ebb_protocol::ClusterId;
use serde::{Deserialize, Serialize};

use super::{AuditEntry, Page};

/// How the keys of the record of requests begin.
pub(crate) const RECORDS: &str = "record/";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Change(Box<Change>),
    Event(Event),
    Audit(AuditEntry),
    Grave(Grave),
    Page(Page),
    /// Removes the record with this index, which a page now holds.
    Archived(ClusterId, usize),
    /// Whether the store began empty in an installation that was already there.
    ReplacesLostStore(bool),
    /// Ends a transaction.
    Version(u64),
}

impl Entry {
    /// Older events are overwritten.
    pub const EVENTS_KEPT: u64 = 10_000;

    /// An entry replaces the last one with its key.
    pub fn key(&self) -> String {
        match self {
            Entry::Version(_) => "version".into(),
            Entry::ReplacesLostStore(_) => "replaces-lost-store".into(),
            Entry::Event(event) => format!("event/{}", event.sequence % Self::EVENTS_KEPT),
            Entry::Audit(entry) => entry.key(),
            Entry::Grave(grave) => format!("grave/{}", grave.id),
            Entry::Page(Page { cluster, end, .. }) => format!("archive/{cluster}/{end:012}"),
            Entry::Archived(cluster, index) => record_key(*cluster, *index),
            Entry::Change(change) => match &**change {
                Change::Host(name, _) => format!("host/{name}"),
                Change::Cluster(name, _) => format!("cluster/{name}"),
                Change::Secret(name, _) => format!("secret/{name}"),
                Change::Volume(name, _) => format!("volume/{name}"),
                Change::Address(name, _) => format!("address/{name}"),
                Change::LongGone(cluster, _) => format!("long-gone/{cluster}"),
                Change::Pod(name, _) => format!("pod/{name}"),
                Change::Tombstone(uid, _) => format!("tombstone/{uid}"),
                Change::Record(cluster, index, _) => record_key(*cluster, *index),
                Change::Rollout(name, _) => format!("rollout/{name}"),
                Change::Request(key, _) => format!("{RECORDS}{}", serde_json::json!(key)),
                Change::Moved(name, _) => format!("moved/{name}"),
                Change::Shown(name, _) => format!("shown/{name}"),
                Change::History(name, _) => format!("history/{name}"),
                Change::Demand(name, _) => format!("demand/{name}"),
                Change::Hours(name, _) => format!("hours/{name}"),
                Change::Lease(_) => "lease".into(),
            },
        }
    }

    /// It must be stored before a host sees it, or a restart would look like a store that was put back.
    pub fn is_record(&self) -> bool {
        matches!(self, Entry::Change(change) if matches!(**change, Change::Request(..)))
    }

    /// Nothing need be kept under its key.
    pub fn is_removal(&self) -> bool {
        matches!(self, Entry::Change(change) if change.is_removal())
            || matches!(self, Entry::Archived(..) | Entry::ReplacesLostStore(false))
    }
}

fn record_key(cluster: ClusterId, index: usize) -> String {
    format!("ledger/{cluster}/{index:012}")
}
