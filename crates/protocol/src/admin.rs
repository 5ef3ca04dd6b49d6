//! What the operator asks of the coordinators. Every request is idempotent, and is answered from
//! state that the leader has confirmed with a quorum since the request arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::capacity::DiskSpace;
use crate::comparison::Comparisons;
use crate::copy::InFlight;
use crate::map::ShardRecord;
use crate::read_back::ReadBackForecast;
use crate::recovery::{Impasses, Ruling};
use crate::{ForgetId, Lineage, MemberConfig, MemberId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    Observe,
    Shards,
    /// Runs the real placement as if exactly these members were excluded, and those added.
    Preview {
        exclude: BTreeSet<MemberId>,
        add: Vec<MemberSpec>,
    },
    /// Refused if a higher `fence`, the operator's lease number, has been seen.
    Change {
        fence: u64,
        change: Change,
    },
    /// The shards that have too few witnesses, which is all of them after the quorum was restarted by force.
    Impasses,
    /// Has shards go on without witnesses. Refused with [`Refusal::Conflict`] if one has gone on by itself.
    Recover {
        rulings: Vec<Ruling>,
        /// The members that they name. Any that are retired or forgotten become leavers again.
        needed: Vec<MemberSpec>,
    },
    /// Like `Observe`, but members, copies and writable shards count only on what members say after it has arrived.
    Ping,
    /// A `Ping` that waits for members as much longer as a proof would. A change's end depends on its answer.
    PatientPing,
    /// Like `Ping`, but it ends once the members have answered, and confirms nothing of the shards.
    RollCall,
    /// Like [`Change::ProveAndRetire`], but those that pass can still be called back.
    Prove {
        fence: u64,
        leavers: BTreeSet<MemberId>,
    },
    /// A person states that these members' machines are off. Those that are down have no weight until they return.
    SwitchedOff(BTreeSet<MemberId>),
    /// [`Change::Compare`], for a person, who has no fence.
    Compare(i64),
    /// Begins or ends a brief wait of planned epoch changes, so that a backup can take a consistent snapshot. Of format 2.
    Lull(bool),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Sent to one member only, the seed, which starts the quorum as its sole voter. No shard exists
    /// until `CreateShards`, so the operator can record the fact before any write is possible.
    Bootstrap {
        seed: MemberSpec,
    },
    /// Only admitted members may register. Admitting one again updates its capacity.
    Admit(Vec<MemberSpec>),
    /// Places the shards on the admitted members. Does nothing if shards exist.
    CreateShards {
        count: u32,
    },
    /// Replaces the whole set, by compare-and-set on [`Observation::exclusion_version`].
    /// Retired members stay retired.
    Exclude {
        if_version: u64,
        members: BTreeSet<MemberId>,
    },
    /// Answered once accepted; [`Observation::quorum`] shows the progress. New voters join as learners,
    /// catch up, and enter by one joint change. A set that spans fewer than `zones` zones is refused.
    SetVoters {
        voters: BTreeSet<MemberId>,
        zones: usize,
    },
    SetPolicy(Policy),
    /// One proof round for these drained (or retired) members. Those that pass are committed as retired,
    /// and listed in [`AdminReply::Proved`]. If none does, a refusal says what they wait for.
    ProveAndRetire(BTreeSet<MemberId>),
    /// Drops retired members whose volumes are gone. Their ids stay refused.
    Forget(BTreeSet<MemberId>),
    /// Splits shards until there are this many. Does nothing if there are already.
    SplitShards {
        count: u32,
    },
    /// How much longer each member may be in [`Policy::resting`]. The leader counts down, so that a rest ends though no
    /// operator runs. Replaces all earlier limits.
    LimitRests(BTreeMap<MemberId, Duration>),
    /// The members whose hosts a person has forgotten. Replaces the whole set.
    GiveUp(BTreeSet<MemberId>),
    /// The number of the newest request that the orchestrator has accepted. It reveals a store that has gone back.
    NoteRequest(u64),
    /// What [`AdminRequest::Prove`] commits. These drained members stand in for nobody while they stay excluded.
    MarkProved(BTreeSet<MemberId>),
    /// How long tokens of `ONCE` are remembered. Until this is first set, none is forgotten.
    SetOnceWindow(Duration),
    /// Members that are down on hosts that run, and so are not [passed over](crate::map::PassedOver). Replaces the whole set.
    AwaitWitnesses(BTreeSet<MemberId>),
    /// Begins a round of [`Comparisons`].
    Compare(i64),
    /// `GiveUp`, but each command counts for a member only until that member next registers. From format 2.
    GiveUpUntilBack(BTreeMap<MemberId, ForgetId>),
    /// Where replicas differ, a person has chosen against these members' rows. It holds while they are excluded. From format 2.
    Overrule(BTreeSet<MemberId>),
    /// `Bootstrap` in a higher lineage, for a cluster that the keepers know to have no shards. It is in no log.
    FoundAgain {
        seed: MemberSpec,
        lineage: Lineage,
    },
    /// `Overrule`, but only in the disputes that each choice was made for. From format 3.
    OverruleIn(crate::comparison::Choices),
    /// Dates these leavers' exclusions anew, so that no earlier reading counts for their proofs. From format 3.
    RenewExclusions(BTreeSet<MemberId>),
}

/// What a member says of itself while a new cluster has no leader.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inspection {
    /// The highest that it has heard of.
    pub lineage: Lineage,
    /// The voters as the member's own coordinator log has them. Empty if it has no log.
    pub voters: BTreeSet<MemberId>,
    /// The member can't vote with that log.
    pub abstains: bool,
    pub has_leader: bool,
    pub has_shards: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSpec {
    pub id: MemberId,
    pub zone: String,
    pub host: String,
    pub capacity_bytes: u64,
}

/// What the orchestrator knows of a cluster whose quorum is restarted by force. The log that is left, if any,
/// may be older than these members and shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// One for each volume.
    pub members: Vec<MemberSpec>,
    /// The highest id that is known to have been used.
    pub last_member: MemberId,
    pub shards: u32,
    /// The highest that may have been used. The new quorum's is above it.
    pub lineage: Lineage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Holds drains and rebalancing. Lost replicas are still rebuilt.
    pub paused: bool,
    /// Bytes a second into each member. `None` is `auto`.
    pub drain_rate: Option<u64>,
    /// About to restart, or in maintenance: hand off their primaries, and don't rebuild their
    /// replicas elsewhere while they are away.
    pub resting: BTreeSet<MemberId>,
    /// Wanted, but not running yet. Rebalancing and drains wait for them, so that nothing moves twice.
    pub awaited: BTreeSet<MemberId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminReply {
    Done,
    Observation(Box<Observation>),
    Shards(Vec<ShardView>),
    Preview(Preview),
    Proved(Proof),
    Impasses(Impasses),
    Refused(Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this member doesn't lead the coordinators")]
    NotLeader { leader: Option<(MemberId, SocketAddr)> },
    #[error("an operator with lease {fence} has taken over")]
    Fenced { fence: u64 },
    #[error("the exclusions changed meanwhile")]
    Conflict,
    /// The change is refused for now, and may pass later.
    #[error("{0}")]
    Waiting(String),
    #[error("{0}")]
    Invalid(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    pub version: u64,
    pub fence: u64,
    pub exclusion_version: u64,
    /// The highest id ever admitted or passed over, forgotten ones included.
    pub last_member: MemberId,
    pub policy: Policy,
    pub once_window: Option<Duration>,
    pub comparisons: Comparisons,
    /// The largest [`crate::control::Heartbeat::clock_jump`] of a member that is up.
    pub clock_jump: Option<i64>,
    /// How much longer than usual a proof or a commit may take now, because disks are slow.
    pub proof_stretch: Duration,
    /// What is left of [`Change::LimitRests`].
    pub rest_limits: BTreeMap<MemberId, Duration>,
    /// The members that the operator last named as given up. Some may have been back since.
    pub given_up: BTreeSet<MemberId>,
    /// See [`Change::AwaitWitnesses`].
    pub awaited_witnesses: BTreeSet<MemberId>,
    /// The members that were [passed over](crate::map::PassedOver), and are either still unheard or have come back with
    /// more.
    pub passed_over: BTreeSet<MemberId>,
    /// The members that have [weight](crate::lease::Weights).
    pub weighed: BTreeSet<MemberId>,
    /// Every member that may be running goes by just these.
    pub all_know_weights: bool,
    /// See [`Change::NoteRequest`].
    pub request: u64,
    pub quorum: Quorum,
    pub members: Vec<MemberView>,
    pub shards: ShardCounts,
    /// All bytes copied between members in the cluster's life. Survives restarts.
    pub copied_bytes: u64,
    /// Still to be copied for drains, repairs and rebalancing.
    pub bytes_left: u64,
    pub copy_bytes_per_second: u64,
    /// `None` until this leader has measured copies.
    pub in_flight: Option<InFlight>,
    /// The mean pace of the members that are receiving copies.
    pub pace_percent: Option<u8>,
    pub read_back: ReadBackForecast,
    /// No move is under way or planned.
    pub balanced: bool,
    /// Recent client load, as the members measure it.
    pub requests_per_second: u64,
    pub mean_request_micros: u64,
    /// The shards that aren't fully replicated, each with the members that it misses.
    pub short_shards: BTreeMap<ShardId, Vec<MemberId>>,
    /// The shards with fewer than 3 full live replicas, each with the members that have those.
    pub last_copies: BTreeMap<ShardId, Vec<MemberId>>,
    pub blocked: Vec<Blockage>,
    /// The size of every shard. Empty unless the receiver has added it, from [`AdminRequest::Shards`].
    #[serde(skip)]
    pub shard_bytes: Vec<u64>,
    /// The members of every shard's active epoch, likewise.
    #[serde(skip)]
    pub shard_members: Vec<Vec<MemberId>>,
    /// When the orchestrator asked, by its monotonic clock. It fills this in itself.
    #[serde(skip)]
    pub asked_at: crate::Time,
}

impl Observation {
    pub fn add_shards(&mut self, shards: &[ShardView]) {
        let members = |shard: &ShardView| {
            shard.record.active.iter().flat_map(|active| &active.epoch.replicas).map(|it| it.member).collect()
        };
        self.shard_bytes = shards.iter().map(|shard| shard.bytes).collect();
        self.shard_members = shards.iter().map(members).collect();
    }

    /// Sizes, and who is up, aren't all known yet.
    pub fn is_registering(&self) -> bool {
        self.blocked.iter().any(|blockage| blockage.kind == Hindrance::Registering)
    }
}

/// Something that holds up shards or drains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blockage {
    pub kind: Hindrance,
    /// Members appear as `{member:ID}`, for the reader to name.
    pub text: String,
    pub shards: Vec<ShardId>,
    pub members: BTreeSet<MemberId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hindrance {
    /// The leader is new, and knows little yet.
    Registering,
    /// Too few copies are left to prove a shard's latest state.
    Impasse,
    /// One copy is left, and nothing shows that its disk is current.
    SoleWitness,
    TooFewZones,
    CatchingUp,
    Resting,
    MemberDown,
    NoRoom,
    Awaited,
    Paused,
    SlowCopies,
    /// Writes that add data are refused.
    Full,
    /// A slow member is kept out of the epochs.
    Sidelined,
    /// A slow member has to stay in the epochs.
    SlowMember,
    /// A shard can't go on without a member that is up, but hung or very slow.
    Unresponsive,
    /// A shard serves from a damaged copy, since no sound one is up.
    Damaged,
    /// A slow member is in the epochs, and may be about to be left out of them.
    InDoubt,
    /// Like [`Self::Damaged`], but a copy is on a disk that fails its reads, and may be sound.
    Unreadable,
    /// Too few members are up to grant a [lease](crate::lease).
    Minority,
    /// A link or a whole zone is slow to reach, and no one member is to blame.
    SlowLink,
    /// Replicas differ, and only [`Change::Overrule`] lets any be copied. From format 2.
    Disputed,
    /// No proof passes until these shards' replicas have been compared. From format 3.
    Comparing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    pub lineage: Lineage,
    pub leader: MemberId,
    /// Both halves during a joint change.
    pub voters: BTreeSet<MemberId>,
    /// The old half, during a joint change. It needs a majority of its own.
    pub outgoing: BTreeSet<MemberId>,
    /// The new half, or else all voters.
    pub incoming: BTreeSet<MemberId>,
    pub learners: BTreeSet<MemberId>,
    /// The set being moved to, while a change is under way.
    pub target: Option<BTreeSet<MemberId>>,
    /// How long the log of each that is behind has stood still. It includes those that lately lost their place.
    pub stalls: BTreeMap<MemberId, std::time::Duration>,
}

impl Quorum {
    /// Each set that needs a majority of its own, now or once the change under way is made.
    pub fn groups(&self) -> impl Iterator<Item = &BTreeSet<MemberId>> + Clone {
        let halves = [&self.outgoing, &self.incoming].into_iter().chain(&self.target);
        halves.filter(|half| !half.is_empty()).chain([&self.voters])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Active,
    Excluded,
    /// The member never holds data or votes again, unless `ebb recover` needs its copy.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberView {
    pub spec: MemberSpec,
    pub standing: Standing,
    pub address: Option<SocketAddr>,
    pub up: bool,
    /// How long this leader has seen it up, or down, without a break.
    pub steady_millis: u64,
    /// The config that the running process reports.
    pub config: Option<MemberConfig>,
    pub bytes: u64,
    pub largest_shard: u64,
    /// `None` until it has reported.
    pub disk: Option<DiskSpace>,
    /// Active or proposed epochs and copy orders that name it.
    pub replicas: usize,
    pub primaries: usize,
    /// Excluded or retired, named by no epoch, and not a coordinator.
    pub drained: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCounts {
    pub total: usize,
    /// The active epoch has 3 replicas, each up with the boot that it names.
    pub writable: usize,
    /// Writable, and all 3 are full.
    pub fully_replicated: usize,
    /// A new epoch is proposed.
    pub changing: usize,
    /// Shards with 0, 1, 2 and 3 live full replicas.
    pub by_copies: [usize; 4],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardView {
    pub record: ShardRecord,
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    pub bytes_to_move: u64,
    pub bytes_after: Vec<(MemberId, u64)>,
    /// Replicas for which no member has room.
    pub unplaced_bytes: u64,
    pub read_back: ReadBackForecast,
}

/// Every shard that the leavers ever held had `nonce` synced by 3 full replicas in 3 zones, none leaving.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub nonce: u64,
    pub map_version: u64,
    /// Each leaver that passed, and how many shards were proved for it.
    pub leavers: Vec<(MemberId, usize)>,
    /// Every member whose replica took part.
    pub replicas: BTreeSet<MemberId>,
    /// How much longer its ticket lasts, because slow disks held it up.
    pub grace: Duration,
}

/// However slow the disks are.
pub const LONGEST_PROOF: Duration = Duration::from_secs(30);

/// The fewest shards that `auto` gives a cluster. A member then holds at least 12 to 48 replicas: enough
/// to even out bytes after a shrink, and few enough that each tree gets a useful share of memory.
pub fn default_shard_count(members: usize) -> u32 {
    let wanted = (members * 8).min(256).max(members * 4);
    wanted.next_power_of_two().clamp(16, crate::slots::SLOTS) as u32
}

/// Why a member can't help to elect a leader of the coordinators, by its own account.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Abstention {
    /// The coordinator has no log, or knows that its log is old or damaged.
    LostLog,
    /// The coordinator can't prove that no log is an old copy until more of these members answer.
    Awaits(BTreeSet<MemberId>),
    /// The coordinator can't prove that no log is an old copy, whoever else answers.
    Unprovable,
}
