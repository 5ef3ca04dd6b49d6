//! Write-all shard replication, free of I/O.
//!
//! A [`Node`] is one member's part in all of its shards. Its caller feeds it client requests, peers'
//! messages, the coordinators' orders and the time, calls [`Node::flush`] after each batch, and carries
//! out the [`Output`]s. Messages may be lost, repeated or reordered.
//!
//! A primary numbers each write, sends it to the other two replicas while it syncs its own log, and
//! answers once all three have synced. A read is answered once the writes that it saw are committed
//! and every replica has confirmed the epoch since it arrived, so no answer depends on a clock.
//!
//! Every failure, restart and move is an epoch change, which takes a member through these roles:
//!
//! ```text
//! proposed by the    seals the old replicas,    opens the epoch with an empty     activated by the
//! coordinators   ──► takes the best log     ──► entry, which all replicas sync ─► coordinators
//!                    (candidate.rs)             (leader.rs, progress.rs)          (serves)
//! ```
//!
//! A planned change serves before it is activated, escorted by the old replicas (leader.rs). A split is a change too, for
//! both halves (split.rs).
//!
//! A promise to refuse older epochs lives only in memory: epochs name each replica's boot, so a
//! restarted process refuses them all anyway.

mod awaited;
mod candidate;
mod catch_up;
mod checksum;
mod commits;
mod comparison;
mod copying;
mod dedup;
mod expiry;
mod follower;
mod leader;
mod lease;
mod local;
mod mending;
mod message;
mod neighbours;
mod node;
mod old_dedup;
mod overlay;
mod progress;
mod proof;
mod requests;
mod round_trips;
mod routing;
mod salvage;
mod sending;
mod shard;
mod shared_windows;
mod split;
mod stopwatch;
mod timing;
mod tokens;
mod uncommitted;
mod watches;
mod witnesses;

pub use commits::{Commits, Unsaved};
pub use copying::CopyRequest;
pub use dedup::SESSIONS;
pub use expiry::MachineClock;
pub use local::{Cookie, CopyStream, Output};
pub use message::Message;
pub use node::{KEPT_OUTPUTS, Node};
pub use progress::WINDOW;
pub use requests::Deferred;
pub use routing::Routing;
pub use sending::Verdict;
pub use timing::TICK;

#[cfg(test)]
ebb_pins::pin! { postcard: Message; }
