//! What the leader proposes, and what applying it did.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::admin::{Change, MemberSpec, Refusal};
use ebb_protocol::clients::{Clients, Place, TableChanges};
use ebb_protocol::lineage::Count;
use ebb_protocol::log::{EntryId, Position};
use ebb_protocol::map::{Activation, CopyOrder, Epoch, PassedOver, Proposal};
use ebb_protocol::recovery::Decision;
use ebb_protocol::store::Ranks;
use ebb_protocol::{BootId, DiskId, EpochNumber, MemberId, ShardId};
use serde::{Deserialize, Serialize};

/// One entry of the coordinators' log. Its steps are checked and applied one by one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// Lets a leader recognise its own commands. 0 is nobody's.
    pub(crate) id: u64,
    pub(crate) steps: Vec<Step>,
}

impl Command {
    /// The first command of a cluster. It admits the seed.
    pub fn bootstrap(seed: MemberSpec, fence: u64) -> Self {
        Self { id: 0, steps: vec![Step::Change { fence, change: Change::Bootstrap { seed } }] }
    }
}

/// Part of the stored format: add variants at the end. Logs are replayed, so a new rule for a step needs a new variant too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    /// `ProveAndRetire` is proposed only once its proof has passed.
    Change {
        fence: u64,
        change: Change,
    },
    Register {
        member: MemberId,
        start: Start,
    },
    /// The member has been away for longer than it is worth waiting.
    Lost(MemberId),
    Copied {
        member: MemberId,
        boot: BootId,
        bytes: u64,
    },
    Plan {
        basis: u64,
        calm_micros: u64,
        homes: Vec<(ShardId, Vec<MemberId>)>,
    },
    Shard(ShardId, ShardStep),
    /// `Decide`, as earlier releases wrote it.
    Recover {
        newest_epoch: EpochNumber,
        shards: Vec<ForcedEpoch>,
    },
    /// A member's disk shows splits that a forced restart of the quorum has lost.
    Split {
        count: u32,
    },
    /// `ebb recover`. `newest_epoch` is the highest in any member's log or high-water marks. Each shard comes with the
    /// epoch that was active when the decision was made.
    Decide {
        newest_epoch: EpochNumber,
        shards: Vec<(ForcedEpoch, Option<EpochNumber>, Decision)>,
    },
    /// `ebb recover` needs the copies of these retired or forgotten members.
    Reinstate(Vec<MemberSpec>),
    /// This much of every rest has gone by.
    Rested(Duration),
    /// A member's disk shows commits that this log has lost.
    Disown,
    /// `Committed`, as earlier releases wrote it.
    CommittedPositions(Vec<(ShardId, Position)>),
    /// See [`ebb_protocol::admin::AdminRequest::SwitchedOff`].
    SwitchedOff(BTreeSet<MemberId>),
    /// See [`ebb_protocol::map::Forced::Back`].
    GoBack(ForcedEpoch, Decision),
    /// With this decision, a person has given up the keys among these ranks that no holder can read.
    GiveUpRanks(ShardId, Decision, Ranks),
    /// These epochs have ended, and commits were being recorded until then.
    Recorded(Vec<(ShardId, EpochNumber)>),
    /// These entries of the shards' logs are committed.
    Committed(Vec<(ShardId, EntryId)>),
    /// A member's disk has epochs of this count, from a restart by force that the map doesn't know.
    HeardOf(Count),
    PassOver(Vec<(ShardId, PassedOver)>),
    /// A member that was passed over has no more of these shards than they went on from.
    Returned(MemberId, Vec<ShardId>),
    /// The member has these entries of proposed epochs, which a lost commit may have activated.
    MustReach(MemberId, Vec<(ShardId, Position)>),
    /// `NameStayingNoters`, as format 1 wrote it. Leavers keep the notes until their proof.
    NameNoters,
    /// The present noters have noted this version, which named the next ones.
    SeatNoters(u64),
    /// See [`ebb_protocol::control::ShardNews::Compared`].
    Compared {
        round: i64,
        shard: ShardId,
        odd: BTreeSet<MemberId>,
    },
    /// A member is to take another's rows, and not only the log that it missed.
    Sourced(ShardId, CopyOrder),
    /// A member whose rows differed has put a sound replica's in their place.
    Refilled(ShardId, MemberId),
    /// Today's members, but for the leavers that can be spared, are to keep the notes of the map's version.
    NameStayingNoters,
    /// The `Change` that ends a proof. It is refused while a leaver is needed as a noter.
    Proved {
        fence: u64,
        change: Change,
    },
    /// `Change::Overrule`, in each shard that was waiting for it.
    Overrule {
        fence: u64,
        members: BTreeSet<MemberId>,
        holders: Vec<(ShardId, MemberId)>,
    },
    /// The dispute is over in which a person chose against these members' rows. From format 3.
    EndChoices(ShardId, BTreeSet<MemberId>),
    /// Changes the table of clients, and opens it. `newest` is the last member that they have been spread over. From format 3.
    PlaceClients {
        places: Vec<(Clients, Option<Place>)>,
        newest: Option<MemberId>,
    },
    /// These copies' sources have agreed with an independent replica. From format 3.
    SourcesAgree(ShardId, Vec<CopyOrder>),
}

/// A shard that goes on without witnesses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ForcedEpoch {
    pub shard: ShardId,
    /// Everyone with any of its data. The new primary asks them all.
    pub holders: Vec<MemberId>,
    /// The epoch gets its number when the command is applied.
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ShardStep {
    Propose(Proposal),
    Activate { epoch: EpochNumber, activation: Activation, full: Vec<MemberId> },
    SetFull { epoch: EpochNumber, member: MemberId, full: bool },
    SetCopies(Vec<CopyOrder>),
}

/// One start of a member's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Start {
    pub boot: BootId,
    pub disk: DiskId,
    pub address: SocketAddr,
}

/// What a command changed. The leader hands it to its [`Director`](crate::Director).
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub(crate) command: u64,
    /// The steps that were refused, each by its index.
    pub(crate) refusals: Vec<(usize, Refusal)>,
    pub(crate) members: BTreeSet<MemberId>,
    pub(crate) records: BTreeSet<ShardId>,
    pub(crate) homes: Vec<ShardId>,
    /// Each parent with its child, in the order of the children.
    pub(crate) splits: Vec<(ShardId, ShardId)>,
    pub(crate) policy_changed: bool,
    pub(crate) clients: Vec<TableChanges>,
}
