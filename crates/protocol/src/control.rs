//! What a member and the coordinators' leader say to each other.
//!
//! They talk in *sessions*: ordered and lossless while they last. A member opens each with
//! [`Report::Register`], and repeats every report about a shard until the map shows its effect, so
//! the leader keeps nothing that it can't be told again.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::capacity::DiskSpace;
use crate::copy::{CopyReport, PaceOrder};
use crate::log::{EntryId, Position};
use crate::map::{Activation, MapUpdate};
use crate::read_back::{Exclusion, ReadBackOrder, ReadBackReport};
use crate::recovery::Decision;
use crate::sharding::{Depth, Sharding};
use crate::store::Ranks;
use crate::waits::{Sidelined, Waits};
use crate::{BootId, DiskId, EpochNumber, MemberConfig, MemberId, ShardId};

/// Sent by the member's main loop, so that a wedged loop looks dead.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A member reports a wait that has held up writes for this long.
pub const OVERDUE: Duration = Duration::from_millis(250);
/// A primary reports a replica that has answered nothing for this long, plus two round trips.
pub const STALL: Duration = Duration::from_millis(1000);
/// A member that answers, but syncs nothing for this long, is replaced. Busy disks get the benefit of the doubt.
pub const HUNG_DISK: Duration = Duration::from_secs(5);
/// After this long with no leader, or with a slow commit, a member serves only if it reaches most of the cluster at once.
pub const COMMITS_LAG_AFTER: Duration = Duration::from_millis(2250);
/// A commit of the coordinators is slow once it has waited this long.
pub const SLOW_COMMIT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    Register(Registration),
    Heartbeat(Heartbeat),
    Shard {
        shard: ShardId,
        epoch: EpochNumber,
        news: ShardNews,
    },
    /// Every copy that it is to receive. Sent as often as heartbeats while there are any, and once after.
    Copies(Vec<CopyReport>),
    /// Answers [`Order::Ping`].
    Pong(Pong),
    /// Where the gateway of the member's host listens, or `None` if it has fallen silent. Sent at each change, and
    /// again in each session.
    Gateway(Option<crate::map::GatewayAddress>),
    /// How long it has been waiting for these replicas, or for its own disk, when some wait is [`OVERDUE`].
    Overdue(BTreeMap<MemberId, Duration>),
    /// Answers [`Order::NoteVersion`], once the note is synced.
    VersionNoted(u64),
    /// From format 2. The gateway of its host can't connect to these. Sent every second while there are any.
    Unreachable(BTreeSet<MemberId>),
    /// From format 3. A gateway has said this to the member.
    Clients(crate::clients::ClientNews),
    /// From format 3. What the requests that it has answered since the last such report have cost.
    Costs(Vec<(ShardId, crate::cost::Costs)>),
}

/// What a member can say for its shards at the instant of a ping.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    pub round: u64,
    /// The shards of which the member has all the files.
    pub full: BTreeSet<ShardId>,
    /// The shards that it serves as their primary, with no replica about to be reported as stalled.
    pub serving: BTreeMap<ShardId, EpochNumber>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub member: MemberId,
    pub boot: BootId,
    pub disk: DiskId,
    pub address: SocketAddr,
    /// What the process is really running with.
    pub config: MemberConfig,
    /// Every shard that it has any data for.
    pub holdings: Vec<Holding>,
    /// How far the shards in `holdings` have been split. It is the default if they never have.
    pub sharding: Sharding,
    /// The latest [`Order::Sidelined`], from any leader.
    pub sidelined: Option<Sidelined>,
    /// The highest [`MapUpdate::version`] that it remembers, from any leader.
    pub map_version: u64,
    /// Each shard's latest entry that it knows to be committed, whether or not its disk still has it.
    pub commits: Vec<(ShardId, Position)>,
    /// Keeps a leader of the release before from going on without a replica. Later ones always doubt, and ignore it.
    pub commits_lag: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub shard: ShardId,
    pub last: Position,
    pub full: bool,
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Replicas whose size changed noticeably since the session last heard of them.
    pub sizes: Vec<ReplicaSize>,
    /// Entries that it knows to be committed, and that the session hasn't heard of.
    pub commits: Vec<(ShardId, EntryId)>,
    /// Means what it does in the registration.
    pub commits_lag: bool,
    /// The digest of the [weights](crate::lease::Weights) that it goes by.
    pub weights: u64,
    /// The clients' requests that it has answered for each shard since its last heartbeat.
    pub requests: Vec<(ShardId, u32)>,
    /// The volume's file system.
    pub disk: DiskSpace,
    /// Bytes received in shard copies since this boot.
    pub copied_bytes: u64,
    /// The share of its full number of copies that it can take on.
    pub pace_percent: u8,
    pub read_back: ReadBackReport,
    /// The answers since this boot.
    pub answered: Answered,
    pub waits: Waits,
    /// By how many milliseconds the time of day has jumped, on most replicas of a shard that it leads.
    pub clock_jump: Option<i64>,
}

/// Client requests, with enough about their times to tell the mean and the tail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered {
    pub requests: u64,
    micros: u64,
    square_micros: u128,
}

impl Answered {
    /// Beyond this, a latency's square grows only in proportion. Otherwise a hiccup at one member would set the whole
    /// cluster's calm latency, and the others would tolerate anything.
    const LONGEST_SQUARED: Duration = Duration::from_millis(100);

    /// `square_micros` is the sum of each request's [`Answered::square_of`].
    pub fn new(requests: u64, micros: u64, square_micros: u128) -> Self {
        Self { requests, micros, square_micros }
    }

    pub fn square_of(took: Duration) -> u128 {
        took.min(Self::LONGEST_SQUARED).as_micros() * took.as_micros()
    }

    /// Adds what one member answered between two of its reports.
    pub fn add_between(&mut self, earlier: Self, later: Self) {
        self.requests += later.requests.saturating_sub(earlier.requests);
        self.micros += later.micros.saturating_sub(earlier.micros);
        self.square_micros += later.square_micros.saturating_sub(earlier.square_micros);
    }

    pub fn mean_micros(&self) -> f64 {
        self.micros as f64 / self.requests as f64
    }

    /// About the 99th percentile: 2.5 standard deviations above the mean.
    pub fn tail(&self) -> Duration {
        let variance = self.square_micros as f64 / self.requests as f64 - self.mean_micros().powi(2);
        Duration::from_micros((self.mean_micros() + 2.5 * variance.max(0.0).sqrt()) as u64)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSize {
    pub shard: ShardId,
    /// A size from before a split is that of both halves.
    pub depth: Depth,
    /// The tree, in files and memory.
    pub bytes: u64,
    /// Log kept beyond the tree's needs: a stand-in's, or one held for an absent replica. It is the most there can be
    /// if some can't be read, since the shard can no more rely on such a log than on an endless one.
    pub backlog_bytes: u64,
}

/// News of a shard. It comes from the primary of the named epoch, unless stated otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardNews {
    /// Every replica of the proposed epoch holds the best log durably. `full` is who said so of itself.
    Prepared { activation: Activation, full: Vec<MemberId> },
    /// The proposed primary is taking a long log from another member, and is getting further.
    Rebuilding,
    /// The proposed epoch can't be prepared as things stand. The primary keeps trying.
    Stuck(Obstacle),
    /// A replica of the proposed or active epoch hasn't answered or synced for too long. It can be the
    /// primary itself. A proposed replica also says this of itself if it has no room for the log.
    Stalled(MemberId),
    /// The target of a copy order is full and keeps up with the log, durably.
    Filled { member: MemberId, boot: BootId },
    /// From any holder: it has no tree that meets its log, so it is no longer full.
    Damaged,
    /// From any holder: some of its tree can't be read. It counts as no copy, but can lead if no sound one can.
    HasHoles,
    /// Three full replicas synced the nonce and found their files on disk.
    Proved { nonce: u64 },
    /// From a copy's target, or a holder whose damage has gone, once: it is full, and its log ends here. It matters if the primary is lost before
    /// it can say [`Filled`](Self::Filled).
    Installed { last: Position },
    /// In place of [`HasHoles`](Self::HasHoles), while [`crate::store::Store::is_unreadable`] holds.
    Unreadable,
    /// The comparison has ended, and the `odd` replicas agree with no other.
    Compared { round: i64, odd: BTreeSet<MemberId> },
    /// From format 3. These two have the same rows.
    PairAgrees([MemberId; 2]),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// Too few replicas of the active epoch can vouch for the latest state. These haven't answered.
    NoWitness { silent: Vec<MemberId> },
    /// The primary isn't full, or can't reach the best log from its own. Choose another.
    PrimaryUnfit,
    /// This new replica holds data that the primary's log doesn't connect to. That data is never
    /// thrown away for a stand-in's log: choose another member, or give this one a copy as a learner.
    Unconnected(MemberId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Map(MapUpdate),
    /// To a primary, after the map that activated these epochs. Answered by [`ShardNews::Proved`] or
    /// by silence; it may be repeated.
    Prove {
        nonce: u64,
        /// Each shard with its epoch, and the exclusion after which its replicas must have been read back.
        shards: Vec<(ShardId, EpochNumber, Exclusion)>,
    },
    /// A session starts with none.
    ReadBack(ReadBackOrder),
    /// How long the copies will go on, unless they stand still or will take very long. A session starts with none.
    DrainLeft(Option<Duration>),
    Pace(PaceOrder),
    /// Asks for a [`Report::Pong`].
    Ping {
        round: u64,
    },
    /// All of the member's shards that are short of room, on whichever replica. A session starts with none.
    Room(BTreeMap<ShardId, Room>),
    /// What the member holds its reservations to. A session starts with this.
    VolumeSize(u64),
    /// How long to remember tokens of `ONCE`. A member that has not been told forgets none.
    OnceWindow(Duration),
    /// The member only keeps this, and gives it back at each registration.
    Sidelined(Option<Sidelined>),
    /// To a recovery's source, ahead of its decision: among these ranks, it may give up the keys that no holder can read.
    Salvage {
        shard: ShardId,
        decision: Decision,
        lost: Ranks,
    },
    /// The map's record of commits is no longer behind.
    CommitsRecorded,
    /// How long the leader's oldest commit has waited, if it is slow. It stands until the next such order or session.
    SlowCommit(Option<Duration>),
    /// The map has reached this version, which the member is to note on its volume at once.
    NoteVersion(u64),
    /// To a primary, and repeated until it is answered by [`ShardNews::Compared`].
    Compare {
        shard: ShardId,
        epoch: EpochNumber,
        round: i64,
    },
    /// From format 3, for the member to pass on to gateways. The first of a session is complete.
    Clients(crate::clients::TableChanges),
    /// From format 3. As [`Self::Compare`], but only two replicas are read, unless they differ. If they don't, the answer is
    /// [`ShardNews::PairAgrees`].
    ComparePair {
        shard: ShardId,
        epoch: EpochNumber,
        round: i64,
        pair: [MemberId; 2],
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// Its replicas give back the space of overwritten and deleted values promptly.
    Little,
    /// As with `Little`, and the primary also refuses the slots that go on growing. One of them has filled the shard.
    Outsized,
    /// As with `Little`, and the primary also refuses all writes that may add data.
    None,
}
