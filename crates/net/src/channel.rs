//! The kinds of connection between processes.

use serde::{Deserialize, Serialize};

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    Shard,
    Copy,
    Session,
    Raft,
    Admin,
    /// One question to one member about its own part in the quorum, leader or no leader.
    Direct,
    /// The member sends its metrics and hangs up.
    Metrics,
    /// A gateway's requests, and their answers.
    Gateway,
    /// The member tells a gateway who leads each shard.
    Map,
    /// Each side sends the highest lineage that it has heard of.
    Lineage,
    /// The member says which copies it holds, and hangs up.
    Survey,
    /// The member carries a gateway's link to another member.
    Relay,
    /// `ebb recover` sends the epochs that it revokes. The member says for how long it has kept them.
    Revoke,
    /// Consistent snapshots, uploads and restores.
    Backup,
    /// The member lists the clients at its own port, in JSON, and hangs up.
    Clients,
    /// The member carries the caller's session to the leader that it follows.
    SessionRelay,
    /// The second leg of that: the caller names a member, and the rest is that member's session.
    RelayedSession,
    /// `Raft` with [acknowledgements](crate::acknowledgements).
    AcknowledgedRaft,
    /// The caller names a shard, and the member sends the keys that were lately read from it.
    HotKeys,
}

impl Channel {
    /// Within a machine these take a Unix socket, since they carry nearly all bytes and make nearly all dials.
    pub(crate) fn may_be_local(self) -> bool {
        matches!(self, Self::Shard | Self::Gateway | Self::Copy | Self::Metrics | Self::Map | Self::Session)
    }
}
