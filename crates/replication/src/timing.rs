//! How long to wait for things. Only liveness depends on any of these.

use std::time::Duration;

pub use ebb_protocol::control::HUNG_DISK;

/// How often a node that isn't idle wants [`crate::Node::tick`].
pub const TICK: Duration = Duration::from_millis(50);
/// After this, a message is taken to be lost.
pub const RESEND: Duration = Duration::from_millis(200);
/// The longer an acknowledgement has been owed, the less often it is asked for, down to this. Otherwise a slow disk
/// under many members would cost them all their processor time too.
pub const SLOWEST_RESEND: Duration = Duration::from_secs(2);
/// How long a follower turns entries away for want of room, if they fit at all.
pub const LONGEST_BRAKE: Duration = Duration::from_millis(600);
/// A replica that answers nothing for this long is reported.
pub const SILENCE: Duration = ebb_protocol::control::STALL;
/// How long a request waits for its shard to have a primary.
pub const HOLD: Duration = ebb_protocol::operation::HOLD;
/// How long a write waits to learn its fate.
pub const FATE: Duration = Duration::from_secs(10);
/// How long a primary works on one proof.
pub const PROOF: Duration = ebb_protocol::admin::LONGEST_PROOF;
