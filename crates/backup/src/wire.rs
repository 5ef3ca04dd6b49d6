//! What is asked of a member on [`Channel::Backup`](ebb_net::Channel::Backup). Each ask gets one `Result<Answer>`. Hanging up
//! ends a hold or an upload.

use std::collections::BTreeMap;

use bytes::Bytes;
use ebb_protocol::backup::{Hold, KeptLog, ShardSnapshot, Slots};
use ebb_protocol::log::EntryId;
use ebb_protocol::{ClusterId, ShardId};
use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::error::Error;
use crate::format::{Chunk, Piece};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Ping,
    Logs(Option<Keep>),
    /// The backup to this URL needs no more log.
    StopKeeping(String),
    Hold(Hold),
    Release,
    /// With no logs, it tries whether the member can write to the store.
    Ship {
        to: String,
        step: u64,
        logs: Vec<Shipment>,
    },
    /// No longer asked. It only keeps the places of the rest.
    Upload(Upload),
    /// Starts or goes on, in the background.
    Restore(Source),
    /// After a hold for an export: the next of the keys that match, with deadlines in Unix time. [`Answer::Done`] ends them.
    Rows {
        pattern: Option<Bytes>,
    },
    Pin(Pin),
    UploadPinned(Pinned, Upload),
    /// Of a pinned tree, and of the log after it up to this entry.
    Digest(Pinned, EntryId),
    Clock,
    /// Until the next [`Ask::Restore`].
    PauseRestore,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Logs(Vec<KeptLog>),
    Done,
    Held(Vec<Slots>),
    Confirmed(Vec<ShardSnapshot>),
    Shipped(Vec<Shipped>),
    Uploaded(Piece),
    Restoring(Vec<Restoring>),
    Rows(Bytes),
    Pinned {
        entry: EntryId,
        millis: u64,
    },
    Digest(Digest),
    /// Since the Unix epoch.
    Clock(std::time::Duration),
}

/// Keeps a replica's tree as it is, for an ask that follows at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    pub id: u64,
    pub shard: ShardId,
    pub slots: Slots,
    /// The tree must cover this.
    pub end: EntryId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pinned {
    pub id: u64,
    /// The shard's time for the digest.
    pub millis: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keep {
    pub to: String,
    /// The last entry that the backup has. Of other shards it may need all.
    pub backed_up: BTreeMap<ShardId, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shipment {
    pub shard: ShardId,
    pub slots: Slots,
    pub after: EntryId,
    pub through: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shipped {
    pub slots: Slots,
    /// It may fall short of what was asked for. `None` if the member's log doesn't go on from the backup's.
    pub end: Option<EntryId>,
    pub chunks: Vec<Chunk>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    pub to: String,
    pub shard: ShardId,
    pub slots: Slots,
    /// The last step, and its end of the shard's log, which the piece must cover.
    pub step: u64,
    pub end: EntryId,
    /// The list of tables that needn't be uploaded again, if they are still there.
    pub earlier: Option<Chunk>,
    /// They must also be read, and be sound.
    pub rereads: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub from: String,
    pub cluster: ClusterId,
    pub step: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restoring {
    pub slots: Slots,
    pub percent: u8,
    /// The restore has ended, and that is committed.
    pub is_done: bool,
    pub failure: Option<Error>,
}
