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
//!
//! Placement gives each shard a *home*: three members, committed to the map so that a new leader
//! carries on with the same plan. Each shard is then steered on its own. `epochs` picks the best epoch
//! that its live holders allow, and `copies` brings the data to home members that lack it.

mod balancing;
mod blockages;
mod clients;
mod command;
mod comparer;
mod copies;
mod demand;
mod director;
mod epochs;
mod facts;
mod health;
mod knowledge;
mod lull;
mod map;
mod observe;
mod ping;
mod placement;
mod planning;
mod proof;
mod proposer;
mod publisher;
mod read_back;
mod receivers;
mod recorder;
mod recover;
mod renewals;
mod room;
mod roster;
mod situation;
mod soundness;
mod sparing;
mod starvation;
mod wording;

use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest};
use ebb_protocol::control::{Order, Report};

pub use command::{Command, Outcome};
pub use director::Director;
pub use map::ClusterMap;

/// How often timeouts are checked. Nothing that an event can start waits for this.
const SWEEP_INTERVAL: Duration = Duration::from_millis(125);

/// Chosen by the host: rises with each session accepted, and is never reused.
pub type SessionId = u64;
/// Chosen by the host, and given back with the reply.
pub type RequestId = u64;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A member that sends nothing for this long is down.
    pub silence: Duration,
    /// How long a member may be away before its replicas are rebuilt elsewhere. It gets a second more
    /// for each GiB that it holds, because waiting is cheaper than copying.
    pub repair_grace: Duration,
    /// With how many others a member of a new cluster shares its shards.
    pub scatter_width: usize,
    pub features: ebb_protocol::format::Features,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            silence: Duration::from_millis(1200),
            repair_grace: Duration::from_secs(15),
            scatter_width: 4,
            features: Default::default(),
        }
    }
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most events are reports")]
pub enum Event {
    /// A session opens with its first report, which is `Register`. `member` is who authenticated.
    Report {
        session: SessionId,
        member: MemberId,
        report: Report,
    },
    /// Another member carries this session. It comes before the first report.
    Relayed(SessionId),
    /// The connection ended. Not needed after [`Action::Close`], and harmless then.
    SessionClosed(SessionId),
    /// Passed in only after a read-index round that began after the request arrived.
    Admin {
        id: RequestId,
        request: AdminRequest,
    },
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

/// Breaks ties without favouring any id, and the same way every time.
fn scramble(first: u64, second: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&second.to_le_bytes(), first)
}

#[cfg(test)]
ebb_pins::pin! { postcard: Command, ClusterMap, ebb_protocol::clients::ClientTable; }
