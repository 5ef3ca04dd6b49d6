//! What replication needs to know about a client's request.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::expiry::{Deadline, Micros, Now};
use crate::store::{KeyPage, ReadError};
use crate::token::Token;
use crate::value::{Metadata, Part, Span, Value};

/// How long a member keeps a gateway's request while its shard has no primary. The gateway then sends it again.
pub const HOLD: Duration = Duration::from_millis(500);
/// The one reason for a refusal that seldom passes by itself.
pub const TOO_FEW_ZONES: &str = "writes need replicas in 3 zones, and fewer are available";
/// A gateway raises its generation on a slot that it uses once that is this old.
pub const RENEWAL_SECONDS: u64 = 300;
/// A session's deduplication records on a slot are bulky if there are more than this, or if a reply is longer than the
/// next.
pub const MANY_DEDUP_RECORDS: usize = 16;
const SHORT_REPLY_BYTES: usize = 64;
/// A gateway always has room for a reply of this size. A full window of them is still small.
pub const SMALL_REPLY_BYTES: usize = 4 << 10;

/// One shard's keys as its primary sees them: pending writes and the operation's own are included.
pub trait Keys {
    /// `None` if the key has expired, too.
    fn value(&mut self, key: &[u8]) -> Result<Option<Value>, ReadError>;
    fn metadata(&mut self, key: &[u8]) -> Result<Option<Metadata>, ReadError> {
        Ok(self.value(key)?.as_ref().map(Value::metadata))
    }
    fn part(&mut self, key: &[u8], span: Span) -> Result<Option<Part>, ReadError> {
        Ok(self.value(key)?.map(|value| value.part(span)))
    }
    /// `None` deletes.
    fn put(&mut self, key: Bytes, value: Option<Value>);
    /// `get` and `set` leave out the value's header.
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(self.value(key)?.map(|value| value.bytes))
    }
    fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        self.put(key, value.map(Into::into));
    }
    /// The shard's time, which stands still while an operation runs. The call fails while the replicas' clocks can't be
    /// read.
    fn now(&mut self) -> Result<Now, ReadError>;
    /// Like [`Self::now`], for a key whose time to live counts from it.
    fn start_of_life(&mut self) -> Result<Now, ReadError> {
        self.now()
    }
    /// Like [`Self::now`], in Unix time, and later for each operation of the shard that asks.
    fn unique_time(&mut self) -> Result<Micros, ReadError> {
        self.now().map(|now| (now.millis.cast_signed() + now.unix_offset_millis) * 1000)
    }
    /// Whether every key counts as absent, since the run only finds out what to read from the disk.
    fn is_rehearsal(&self) -> bool {
        false
    }
    /// Counts what the operation has made or worked through, beyond its own size and the values that it has read.
    fn note_made(&mut self, _bytes: usize) {}
    /// Whether a deadline inside a value has passed, with the promises that hold for a key's.
    fn has_passed(&mut self, deadline: Deadline) -> Result<bool, ReadError> {
        Ok(deadline.get() < self.now()?.millis)
    }
    /// Says that the operation writes such a deadline, which it has made from the time.
    fn note_new_deadline(&mut self) {}
    /// The key's version. Two calls, on any primaries, give the same one only if no write of the key came between them.
    fn watch(&mut self, key: &[u8]) -> u64;
    /// What was kept with a token of `ONCE`, if its window is still open. It is empty if a recovery may have lost it.
    fn token(&mut self, token: &Token) -> Result<Option<Bytes>, ReadError>;
    /// Keeps a token, atomically with the operation's writes.
    fn keep_token(&mut self, token: &Token, reply: Bytes) -> Result<(), ReadError>;
    /// See [`crate::store::Store::scan`]. At the end of the shard, the next rank may be the next shard's first.
    fn scan(&mut self, from_rank: u64, limit: usize) -> Result<KeyPage, ReadError>;
}

/// A shard's keys, with the deduplication records of the requests that have run.
pub trait DedupRecords: Keys {
    fn recall(&mut self, stamp: &Stamp) -> Result<Recall, ReadError>;
    /// Records a numbered request that is [`Recall::Due`], atomically with its writes. Nothing may fail after this.
    /// With no dedup record, it only drops those that are no longer needed.
    fn keep(
        &mut self,
        stamp: &Stamp,
        turn: Turn,
        dedup_record: Option<&DedupRecord>,
    ) -> Result<(), ReadError>;
    /// Whether a numbered request that is [`Recall::Due`] may follow those of other gateways. `serial` is a new one.
    fn pass_fence(&mut self, stamp: &Stamp, copy: Serials, serial: u64) -> Result<(), Fenced>;
    /// The size of the values and tokens that the operation has written, with their keys. Deletions count for nothing.
    fn written_bytes(&self) -> usize;
    /// The part of that by which it has made values larger. One that shrinks doesn't make up for another.
    /// A key's deadline is no part of its size, so `deadline_bytes` says how much of a hash's head holds one.
    fn growth(&mut self, deadline_bytes: fn(&Part) -> usize) -> Result<usize, ReadError>;
    /// See [`crate::store::Store::has_room`].
    fn has_room(&self, bytes: usize) -> bool;
    /// Takes back all that the operation has written to keys and tokens.
    fn discard(&mut self);
}

/// What a shard knows of a stamped request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recall {
    /// The request may run now.
    Due,
    Ran(DedupRecord),
    /// The request that it must follow has not run.
    Early,
    /// The request must not run, and there is no reply to give. Either a later request has run, so that its gateway no
    /// longer waits for it, or the gateway was silent for so long that the reply was dropped.
    Unknown,
    /// The slot has forgotten the session for good, or a guest's generation is too high. It would take the one after this.
    Forgotten {
        newest: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fenced {
    /// A write has run that may have been sent after this one was given up. A new copy may pass.
    Overtaken,
    /// Another gateway's write, which was overtaken, goes first.
    Waits,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DedupRecord {
    /// Encoded for the client.
    Reply(Bytes),
    /// The digest of a reply that the gateway has already.
    AsPreviewed(u64),
    NoRoom,
}

impl DedupRecord {
    pub fn is_bulky(&self) -> bool {
        matches!(self, Self::Reply(reply) if reply.len() > SHORT_REPLY_BYTES)
    }
}

/// An atomic request on the keys of one slot. It runs again if an epoch change discards its effects.
pub trait Operation {
    type Reply;

    fn slot(&self) -> u16;
    fn may_write(&self) -> bool;
    /// Whether its reply may be far larger than it.
    fn may_return_values(&self) -> bool {
        false
    }
    fn run(&self, keys: &mut dyn Keys) -> Result<Self::Reply, ReadError>;

    /// Whether the reply says only that this run had no effect. That is true whatever is committed, and whoever leads.
    fn is_refusal(_reply: &Self::Reply) -> bool {
        false
    }

    /// What a primary calls. An operation that may arrive twice uses the dedup records around [`Self::run`].
    fn run_once(&self, shard: &mut dyn DedupRecords) -> Result<Self::Reply, ReadError> {
        self.run(shard)
    }

    /// What a primary calls after that has failed on damage that lasts. A reply tells the client so, and ends the
    /// request, which would otherwise be sent again and again ahead of others on its slot.
    fn give_up(&self, _shard: &mut dyn DedupRecords) -> Option<Self::Reply> {
        None
    }
}

/// Only `Done` and `Uncertain` can have taken effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome<Reply> {
    Done(Reply),
    Moved {
        slot: u16,
        to: SocketAddr,
    },
    TryAgain(&'static str),
    ClusterDown(&'static str),
    Uncertain,
    /// The request may add data, and a replica of its shard is full.
    NoRoom,
}

/// A gateway process, as a slot knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Session {
    /// Rises by one a second, and further if a slot has forgotten the gateway. No request in doubt changes it.
    pub generation: u64,
    /// Random.
    pub id: u64,
}

/// A request's place among those of its session on its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub slot: u16,
    pub session: Session,
    /// The request may run only once the one with this number has. 0 for none.
    pub after: u64,
    /// `None` for a read that leaves no dedup record.
    pub turn: Option<Turn>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// Counts from 1, and may skip.
    pub number: u64,
    /// The gateway will never ask for the dedup record of a lower number.
    pub oldest_open: u64,
    /// Another copy may have run, or may yet.
    pub is_repeat: bool,
    pub lifetime: Lifetime,
    pub serials: Serials,
    /// The digest of the reply that the gateway holds from a preview.
    pub previewed: Option<u64>,
    /// The gateway may have no room for a reply of more than [`SMALL_REPLY_BYTES`].
    pub wants_preview: bool,
    /// The member's limit for a guest, which could otherwise make every other session's seat seem unused.
    #[serde(skip)]
    pub highest_generation: Option<std::num::NonZero<u64>>,
}

/// The serials of one copy of a request, in the count that its member keeps of what it hears and says. That count
/// starts at 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serials {
    /// An earlier copy had arrived by then. With 0, the member puts in this copy's arrival.
    pub arrived: u64,
    /// The gateway had an answer with this serial before it sent the copy, and so had not given the request up by then.
    pub wanted: u64,
}

/// The lifetime of one copy of a request, on the clock of the member that it goes to. By default it is over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifetime {
    /// The clock had come this far when the copy was sent, unless it has stood still.
    pub sent: Time,
    /// From then on the copy must not run, since its client may have been told to wait no longer.
    pub expires: Time,
}
