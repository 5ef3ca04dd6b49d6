//! What a gateway and a member say on [`Channel::Map`](ebb_net::Channel::Map). Each question gets one answer.

use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::sharding::Sharding;
use serde::{Deserialize, Serialize};

/// The longest that a member keeps [`Question::Map`] waiting for a change.
pub const LONGEST_POLL: Duration = Duration::from_millis(300);
/// The gap between two of [`Question::CheckIn`].
pub const CHECK_IN_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Answered by [`News`], once the member has any that this connection hasn't been sent.
    Map,
    /// The gateway of the member's host is alive, at this address. Answered like `Keys`.
    CheckIn(SocketAddr, GatewayMetrics),
    /// Answered by a `u64`: about how many keys there are in the shards that the member leads.
    Keys,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    /// The member hears nothing from the coordinators.
    pub is_cut_off: bool,
    /// `None` if nothing has changed, or the member has no map yet.
    pub view: Option<View>,
}

/// A member's copy of the map. It directs requests, and decides nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub version: u64,
    pub sharding: Sharding,
    /// By the shards' ids.
    pub primaries: Vec<Option<MemberId>>,
    pub members: Vec<MemberView>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberView {
    pub id: MemberId,
    pub address: Option<SocketAddr>,
    pub is_up: bool,
    pub is_leaving: bool,
    pub gateway: Presence,
}

/// What a member has said of its host's gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Unknown,
    Absent,
    At(SocketAddr),
}
