//! The parts of the cluster map that members are sent.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::log::{EntryId, Position};
use crate::recovery::{Decision, next_era};
use crate::sharding::Sharding;
use crate::{BootId, COPIES, DiskId, EpochNumber, MemberId, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub member: MemberId,
    /// Only this process start may take part in the epoch.
    pub boot: BootId,
    /// The volume that it had then. One that was emptied since is no witness.
    pub disk: DiskId,
    /// What the replica last said of itself. False for a stand-in.
    pub full: bool,
}

/// Who holds a shard. Replicas are in distinct zones and include the primary.
/// An epoch of fewer than [`COPIES`] replicas serves reads only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub number: EpochNumber,
    pub primary: MemberId,
    pub replicas: Vec<Replica>,
}

impl Epoch {
    pub fn replica(&self, member: MemberId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.member == member)
    }

    pub fn takes_writes(&self) -> bool {
        self.replicas.len() >= COPIES
    }

    pub fn full_copies(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.full).count()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub epoch: Epoch,
    pub forced: Forced,
}

/// Whether `ebb recover` lets an epoch open without witnesses. Earlier releases stored a `bool`, which reads as one of
/// the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forced {
    No,
    /// Nothing says what the person agreed to lose, so the epoch never opens.
    ByEarlierRelease,
    From(Decision),
    /// A better copy has turned up than `ebb recover` chose, and the epochs since then took no writes.
    Back {
        to: Decision,
        unwritten_from: EpochNumber,
    },
}

impl Proposal {
    pub fn decision(&self) -> Option<Decision> {
        match self.forced {
            Forced::From(decision) | Forced::Back { to: decision, .. } => Some(decision),
            Forced::No | Forced::ByEarlierRelease => None,
        }
    }
}

/// What the new primary found and wrote while it prepared an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    /// The entry that opens the epoch. A witness's log reaches it.
    pub start: Position,
    /// The last entry that survived of the epoch that was active before. From this the old primary learns the fate of
    /// the writes that it had in flight.
    #[serde(with = "inherited")]
    pub inherited: Option<EntryId>,
}

mod inherited {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::log::{EntryId, Position};

    /// Earlier releases stored an `Option<Position>`, which reads as one of the first two.
    #[derive(Serialize, Deserialize)]
    enum Stored {
        Nothing,
        Position(Position),
        Id(EntryId),
    }

    pub fn serialize<S: Serializer>(id: &Option<EntryId>, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match *id {
            None => Stored::Nothing,
            Some(id) if id.checksum.is_known() => Stored::Id(id),
            Some(id) => Stored::Position(id.position),
        };
        stored.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<EntryId>, D::Error> {
        Ok(match Stored::deserialize(deserializer)? {
            Stored::Nothing => None,
            Stored::Position(position) => Some(position.into()),
            Stored::Id(id) => Some(id),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActiveEpoch {
    pub epoch: Epoch,
    pub activation: Activation,
}

/// Makes `to` full. The active primary drives it: it streams its log to `to`, and if that doesn't
/// connect, or `to` isn't full, has it fetch the files of `from`, a full replica. If `to` is outside
/// the active epoch it is a learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOrder {
    pub to: MemberId,
    pub from: MemberId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    pub id: ShardId,
    /// `None` before the shard's first epoch, and before its first one after a forced restart of the quorum.
    pub active: Option<ActiveEpoch>,
    pub proposed: Option<Proposal>,
    pub copies: Vec<CopyOrder>,
    /// Replicas of earlier epochs, remembered until the shard is settled again. A new primary asks
    /// them too, and rebuilds from their logs if they connect.
    pub former: Vec<MemberId>,
}

impl ShardRecord {
    /// Three full replicas, and no epoch change under way. A member that a settled record doesn't
    /// name drops its copy, unless it is leaving.
    pub fn is_settled(&self) -> bool {
        self.proposed.is_none()
            && self.active.as_ref().is_some_and(|active| active.epoch.full_copies() >= COPIES)
    }

    /// Whether the member is a replica of the active or proposed epoch, or is to receive a copy.
    pub fn names(&self, member: MemberId) -> bool {
        let active = self.active.iter().map(|active| &active.epoch);
        let mut epochs = active.chain(self.proposed.iter().map(|proposal| &proposal.epoch));
        epochs.any(|epoch| epoch.replica(member).is_some())
            || self.copies.iter().any(|copy| copy.to == member)
    }
}

/// A replica that didn't return from a power cut, and that a person gave up. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassedOver {
    pub member: MemberId,
    /// How far the others' logs went.
    pub reached: Position,
    /// The first that may go on without its word.
    pub epoch: EpochNumber,
}

impl PassedOver {
    /// Whether a log that ends here has entries that the shard went on without.
    pub fn is_exceeded_by(&self, last: Position) -> bool {
        last > self.reached && last.epoch < self.epoch
    }
}

/// A member, as its peers and clients need to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub id: MemberId,
    /// One port serves clients and peers. `None` until the member first registers.
    pub address: Option<SocketAddr>,
    /// This is given only for a peer that one of the recipient's records has mentioned.
    pub boot: Option<BootId>,
    pub up: bool,
    /// Excluded or retired. A leaver keeps its files until its volume goes.
    pub leaving: bool,
    /// The peer is down, and a person has said that it is gone for good, so no shard waits for its word.
    pub given_up: bool,
    /// The leader's number for its zone, if it may have [weight](crate::lease::Weights).
    pub weighs_in: Option<u32>,
}

/// Committed changes to the map. The first update of a session is `complete`, and is sent only once
/// the member's present boot is committed, so a member never acts on a map older than its own start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    /// Never falls, across leaders too. A member ignores an update older than what it has.
    pub version: u64,
    /// Lists every peer and route, not only those that changed.
    pub complete: bool,
    pub sharding: Sharding,
    #[serde(with = "crate::peers")]
    pub peers: Vec<Peer>,
    /// The member that gathers the lease for all.
    pub gatherer: Option<MemberId>,
    /// Members that are gone for good.
    pub forgotten: Vec<MemberId>,
    /// Active primaries. Those of shards that don't concern the member may come late, in batches.
    #[serde(with = "crate::routes")]
    pub routes: Vec<(ShardId, MemberId)>,
    /// What members last [said of their gateways](crate::control::Report::Gateway). Nothing commits this, so even a
    /// complete update lacks those that haven't yet told this leader, and what was known of them still stands.
    pub gateways: Vec<(MemberId, Option<GatewayAddress>)>,
    /// Records that name this member or list it as former, and those it may still hold data for
    /// (registered holdings, or named earlier in the session), until one is sent settled.
    pub shards: Vec<ShardRecord>,
    /// The latest entry that the coordinators know to be committed, for each record in `shards` that has a proposal.
    pub commits: Vec<(ShardId, EntryId)>,
    /// The caveats for all records in `shards`. They replace the earlier ones.
    pub caveats: Vec<(ShardId, Caveat)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayAddress {
    pub main: SocketAddr,
    pub has_side_ports: bool,
}

impl From<SocketAddr> for GatewayAddress {
    fn from(main: SocketAddr) -> Self {
        Self { main, has_side_ports: false }
    }
}

/// What bears on a shard's epochs, besides its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caveat {
    /// Members that the leader has yet to hear may know of later commits, or of a later epoch. Only a high-water mark
    /// is proof meanwhile.
    CommitsLag,
    PassedOver(PassedOver),
    /// Its next primary needs this entry too, after an unaided restart of the quorum.
    MustReach(Position),
    Continued(Continued),
    /// Its active epoch has too few replicas to outlast an unaided restart, and too few members have noted it yet. No answer
    /// may rest on it.
    Unnoted,
    /// This member's rows [differ](crate::comparison), so it gives them to no client or peer. From format 2.
    Odd(MemberId),
    /// The record is blank, but earlier epochs than this are known to be over. From format 2.
    EndedBelow(EpochNumber),
}

/// An era that an unaided restart began. No recovery came between, so earlier copies needn't be set aside for it. Part of
/// the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continued {
    /// An epoch of the first era that it continues.
    pub from: EpochNumber,
    /// The last epoch before the restart.
    pub until: EpochNumber,
    /// The first after it.
    pub by: EpochNumber,
}

impl Continued {
    pub fn joins(&self, earlier: EpochNumber, later: EpochNumber) -> bool {
        next_era(earlier) > self.from && earlier <= self.until && next_era(later) == next_era(self.by)
    }
}
