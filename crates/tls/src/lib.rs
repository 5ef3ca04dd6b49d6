//! An installation's authority, its machines' identities, and TLS sessions. The journal has the reasons, in `tls.md`
//! and `identities.md`.
//!
//! The [`Authority`] stays on control machines. It gives each host and controller an [`Identity`], which is one file
//! that all of that machine's processes follow through a [`Keyring`]. `rustls` makes each handshake, and leaves a
//! [`Session`].
//!
//! No machine's own clock ends a certificate. Peers judge each other by the [`Trust`] that they last heard from the
//! orchestrator, so nothing expires while it is away.

mod authority;
mod configs;
mod error;
mod handshake;
mod identity;
mod json_file;
mod keyring;
mod names;
mod record;
mod session;
mod time;
mod timeless;

pub use authority::{Authority, installation_of};
pub use configs::{Configs, config_for_api};
pub use handshake::{Established, accept, accept_client, connect};
pub use identity::{Application, Certificates, Holder, Identity, Key, Refusal, Trust, sponsor_of};
pub use keyring::{Keyring, SUPPLIED, keep_supplied};
pub use names::{API_NAME, OLD_API_NAME, PEER_NAME};
pub use record::MOST_RECORD_BYTES;
pub use rustls;
pub use session::Session;
pub use time::{Seconds, now};

/// The first byte that a TLS client sends.
pub const FIRST_BYTE: u8 = 0x16;

#[cfg(test)]
ebb_pins::pin! { json: Authority, Identity, session::Saved; }
