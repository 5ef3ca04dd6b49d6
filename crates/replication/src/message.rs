//! What the holders of a shard say to each other.

use ebb_protocol::comparison::{Digest, Marker};
use ebb_protocol::log::{Checksum, Entry, EntryId, LogShape, Position};
use ebb_protocol::map::Activation;
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::sharding::Depth;
use ebb_protocol::store::{Layer, Place, RowPage};
use ebb_protocol::{BootId, DiskId, EpochNumber, MemberId, ShardId, Time};
use serde::{Deserialize, Serialize};

use crate::expiry::ClockMessage;
use crate::lease::LeaseMessage;

/// One batch of entries stays about this small, so that catching up doesn't hold up other shards.
pub const BATCH_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) shard: ShardId,
    pub(crate) depth: Depth,
    /// The epoch of the primary that sends the message, or that it answers.
    pub(crate) epoch: EpochNumber,
    pub(crate) body: Body,
}

impl Message {
    pub(crate) fn about_no_shard(body: Body) -> Self {
        Self { shard: ShardId(0), depth: 0, epoch: 0, body }
    }

    pub(crate) fn about_clocks(message: ClockMessage) -> Self {
        Self { shard: ShardId(0), depth: 0, epoch: 0, body: Body::Clocks(message) }
    }

    /// A ping that the process sends, to time a link. Any node echoes it, and none heeds the echo, since it names no boot.
    pub fn timing_ping(at: Time) -> Self {
        Self::about_no_shard(Body::Ping(Ping { boot: BootId(0), at }))
    }

    /// When the ping was sent, if this answers a [`Self::timing_ping`].
    pub fn timing_echo(&self) -> Option<Time> {
        if let Body::Echo(Ping { boot: BootId(0), at }) = self.body { Some(at) } else { None }
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        let carried = match &self.body {
            Body::Ask(Ask::Append(Append { entries, .. }))
            | Body::Answer(
                Answer::Fetched { entries, .. }
                | Answer::OtherFetched { entries, .. }
                | Answer::Committed { entries, .. },
            ) => entries.iter().map(|entry| size_of::<Entry>() + entry.size()).sum(),
            Body::Answer(Answer::Rows(page) | Answer::Rest { page: Some(page), .. }) => {
                page.rows.iter().map(|(_, value)| value.size()).sum()
            }
            Body::Answer(Answer::Layer(it)) => it.page.rows.iter().map(|(_, value)| value.size()).sum(),
            _ => 0,
        };
        size_of::<Self>() + carried
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Ask(Ask),
    Answer(Answer),
    // These concern no shard.
    Lease(LeaseMessage),
    Clocks(ClockMessage),
    Ping(Ping),
    Echo(Ping),
    /// See [`crate::neighbours`].
    Commits(Vec<(ShardId, Position)>),
}

/// A message from a primary, proposed or active. Each makes the receiver refuse older epochs from then on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// Asks for a testimony. `old_boot` is the receiver's boot in the epoch being replaced.
    Seal {
        old_boot: Option<BootId>,
        /// The sender's.
        log: LogShape,
    },
    /// Asks a new replica to seal this old one, which the primary can't reach, and to pass on its answer.
    SealOther {
        member: MemberId,
        old_boot: Option<BootId>,
        log: LogShape,
    },
    /// Like [`Ask::Fetch`], through a new replica, which passes on both this and its answer as they are.
    FetchOther {
        member: MemberId,
        after: Position,
    },
    Fetch {
        after: Position,
        /// The end of the fragment that has the entries, if they aren't in the log.
        fragment: Option<Position>,
    },
    Append(Append),
    Copy(CopyCall),
    /// Tells the old primary that this epoch serves already, escorted, and what it kept.
    HandOver(Activation),
    /// Asks for the rows of a hole. A holder that can't read them either gives the layers that it can.
    Rows(Box<Hole>),
    /// The only one that isn't from a primary: a holder that is asked for rows catches up from any log of this era.
    Committed {
        log: LogShape,
        committed: u64,
        era: EpochNumber,
    },
    Vouch {
        nonce: u64,
        index: u64,
        exclusion: Exclusion,
    },
    Digest(Marker),
    /// A seal that is answered only once the replica has read its files back.
    ReadBack,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Sealed(Testimony),
    OtherSealed(MemberId, Box<Testimony>),
    OtherFetched {
        member: MemberId,
        previous: Position,
        entries: Vec<Entry>,
    },
    Fetched {
        previous: Position,
        entries: Vec<Entry>,
    },
    Ack(Ack),
    /// An append didn't connect to the log.
    Gap,
    Rows(RowPage),
    Layer(Box<Layer>),
    /// Ends what a holder gives to a salvage at this place, with the rows that it can look up if it is in a hole too.
    Rest {
        from: Place,
        page: Option<RowPage>,
    },
    Committed {
        previous: Position,
        era: EpochNumber,
        entries: Vec<Entry>,
    },
    Vouched {
        nonce: u64,
    },
    Digest(Box<(Marker, Digest)>),
}

/// Where a primary's tree can't be read, and how far that tree is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hole {
    pub from: Place,
    pub log: LogShape,
    pub committed: u64,
    pub is_salvage: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    /// The process start that the epoch names. Any other ignores the message.
    pub boot: BootId,
    pub previous: Position,
    pub entries: Vec<Entry>,
    /// The primary's at their end.
    pub checksum: Checksum,
    pub committed: u64,
    pub round: u64,
    /// A receiver with no data starts its log after `previous`, as a stand-in.
    pub may_start_log: bool,
    /// The epoch in which the sender took the lead. It has only added to its log since.
    pub leads_since: EpochNumber,
    /// Answer now, besides when the entries are synced.
    pub wants_ack: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub durable: u64,
    /// The last entry that it has from this primary, synced or not.
    pub taken: EntryId,
    pub round: u64,
    /// Durably so.
    pub full: bool,
    /// The sender is out of epochs for being slow, so no write is to wait for it.
    pub is_slow: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CopyCall {
    /// The files must cover this index.
    pub min_index: u64,
    /// For a learner, the end of the log that the copy supersedes. `None` fills a stand-in.
    pub replacing: Option<Position>,
    /// Half the room for the log behind the copy is gone.
    pub is_outrun: bool,
}

/// What a member says of its own copy, once it refuses older epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub disk: DiskId,
    pub log: LogShape,
    pub fragments: Vec<LogShape>,
    pub committed: u64,
    /// Its log may have lost this entry, or never had it.
    pub latest_commit: Position,
    pub full: bool,
    /// The disk is known to hold all that the boot in question synced.
    pub unbroken: bool,
    /// The checksum at the log's end.
    pub checksum: Checksum,
    /// Its entry at the last position that the asker's log has too.
    pub meeting: Option<EntryId>,
    /// The entry after which a primary succeeded itself, unless the next is committed.
    pub succession: Option<Position>,
}

/// The part of a testimony that shows how far a replica of the old epoch had got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub disk: DiskId,
    pub last: Position,
    pub checksum: Checksum,
    pub latest_commit: Position,
    pub unbroken: bool,
}

impl Witness {
    pub fn last_entry(&self) -> EntryId {
        EntryId { position: self.last, checksum: self.checksum }
    }
}

impl Testimony {
    /// The entries of its log whose checksums it gives.
    pub fn entries(&self) -> impl Iterator<Item = EntryId> + use<> {
        let last = self.witness().last_entry();
        self.meeting.filter(|meeting| *meeting != last).into_iter().chain([last])
    }

    pub fn witness(&self) -> Witness {
        let Self { disk, checksum, latest_commit, unbroken, .. } = *self;
        Witness { disk, last: self.log.last(), checksum, latest_commit, unbroken }
    }

    pub fn has_no_data(&self) -> bool {
        self.log.last() == Position::default()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ping {
    /// The process whose clock this is.
    pub boot: BootId,
    pub at: Time,
}
