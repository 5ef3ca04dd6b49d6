//! The cluster map, and the leader's decisions about failover, placement and proofs.
//!
//! Every coordinator holds a [`ClusterMap`], which changes only by committed [`Command`]s. The leader
//! also runs a [`Director`]. Its host keeps to this contract:
//!
//! - Make a fresh `Director` for each term, once every entry of earlier terms has been applied.
//! - Propose its commands in the order given. If one may have been lost, drop the `Director`, close
//!   its sessions and make a new one.
//! - After each [`ClusterMap::apply`], pass the outcome in as [`Event::Applied`].
//! - After a batch of events, and at [`Director::deadline`], call [`Director::poll`]. The more events
//!   between two polls, the larger the batches that it proposes.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ebb_protocol::admin::{AdminReply, AdminRequest, MemberSpec};
use ebb_protocol::control::{Order, Report};
use ebb_protocol::{MemberId, Time};
use serde::{Deserialize, Serialize};

/// Chosen by the host: rises with each session accepted, and is never reused.
pub type SessionId = u64;
/// Chosen by the host, and given back with the reply.
pub type RequestId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command(MemberSpec, u64);

impl Command {
    /// The first command of a cluster. It admits the seed.
    pub fn bootstrap(seed: MemberSpec, fence: u64) -> Self {
        Self(seed, fence)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Outcome {}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {}

impl ClusterMap {
    pub fn apply(&mut self, _command: Command) -> Outcome {
        Outcome {}
    }

    /// Call for each Raft membership entry, in log order. `voters` has both halves of a joint one.
    pub fn set_quorum(&mut self, _voters: BTreeSet<MemberId>, _learners: BTreeSet<MemberId>) {}

    /// The voters last asked for. The host moves Raft's configuration to them, and keeps it there.
    pub fn voter_target(&self) -> Option<&BTreeSet<MemberId>> {
        None
    }

    /// Where the member last registered.
    pub fn address(&self, _member: MemberId) -> Option<SocketAddr> {
        None
    }

    /// Admitted and not retired.
    pub fn may_vote(&self, _member: MemberId) -> bool {
        false
    }

    pub fn version(&self) -> u64 {
        0
    }
}

#[derive(Clone, Debug, Default)]
pub struct Settings {}

#[derive(Debug)]
pub enum Event {
    /// A session opens with its first report, which is `Register`. `member` is who authenticated.
    Report { session: SessionId, member: MemberId, report: Report },
    /// The connection ended. Not needed after [`Action::Close`], and harmless then.
    SessionClosed(SessionId),
    /// Passed in only after a read-index round that began after the request arrived.
    Admin { id: RequestId, request: AdminRequest },
    Applied(Outcome),
    /// Whether Raft's configuration is joint, or has a wanted voter that can't vote yet.
    QuorumChanging(bool),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Propose(Command),
    Send { session: SessionId, order: Order },
    Close { session: SessionId, reason: String },
    Reply { id: RequestId, reply: AdminReply },
}

pub struct Director {}

impl Director {
    /// `seed` is random for each term: proofs take their nonces from it.
    pub fn new(_now: Time, _map: &ClusterMap, _leader: MemberId, _seed: u64, _settings: Settings) -> Self {
        Self {}
    }

    pub fn handle(&mut self, _now: Time, _map: &ClusterMap, _event: Event) {}

    pub fn poll(&mut self, _now: Time, _map: &ClusterMap) -> Vec<Action> {
        Vec::new()
    }

    /// When to poll again if nothing happens before.
    pub fn deadline(&self) -> Time {
        Time::MAX
    }
}
