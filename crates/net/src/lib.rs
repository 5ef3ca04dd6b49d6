//! Encrypted, framed connections between a cluster's processes.
//!
//! Each process has one [`Endpoint`], through which it dials and accepts. A member has one port for
//! clients and peers: a connection whose first byte is [`MAGIC`] belongs to [`Endpoint::accept`].

pub mod acknowledgements;
pub mod admin;
pub mod batching;
mod channel;
pub mod cuts;
mod endpoint;
mod error;
pub mod frame;
mod hello;
pub mod leader;
pub mod lineage;
mod link;
mod liveness;
mod occupants;
pub mod relay;
mod relay_choice;
pub mod search;
mod socket;
mod stopwatch;
mod unauthenticated;
pub mod usage;

pub use channel::Channel;
pub use cuts::Gate;
pub use endpoint::guests::{GUEST_MAGIC, GuestChannel};
pub use endpoint::{Endpoint, GATEWAY, MAGIC, OPERATOR};
pub use error::NetError;
pub use frame::{FrameError, FrameReader, FrameWriter};
pub use hello::Handshake;
pub use link::{LinkSocket, LocalListener};
pub use liveness::{UNACKNOWLEDGED, keep_alive};
pub use occupants::{Occupants, open_file_limit};
pub use socket::{Socket, Stream, acknowledge_now};
pub use stopwatch::Stopwatch;
pub use unauthenticated::{Place, Unauthenticated};

#[cfg(test)]
ebb_pins::pin! {
    postcard: admin::DirectCall, admin::DirectReply, leader::Greeting, leader::FromLeader<u8>, search::Whereabouts;
    json: cuts::Cuts;
    "a frame": {
        ebb_protocol::format::commit(2);
        let mut bytes = Vec::new();
        frame::encode("message", &mut bytes).map(|()| bytes).unwrap()
    };
}
