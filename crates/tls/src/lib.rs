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
mod handshake;
mod identity;
mod keyring;
mod record;
mod session;
mod timeless;

pub use authority::{Application, Authority, installation_of};
pub use configs::{Configs, config_for_api};
pub use handshake::{Established, accept, accept_client, connect};
pub use identity::{Certificates, Holder, Identity, Key, Refusal, Trust};
pub use keyring::Keyring;
pub use record::MOST_RECORD_BYTES;
pub use rustls;
pub use session::Session;

/// The first byte that a TLS client sends.
pub const FIRST_BYTE: u8 = 0x16;
/// Only controllers' certificates have this name, whatever their address.
pub const API_NAME: &str = "api.ebb";
/// What earlier releases called the API.
pub const OLD_API_NAME: &str = "orchestrator.ebb";
/// Every host's and controller's certificate for its peers has this name.
pub const PEER_NAME: &str = "peer.ebb";

/// Since 1970.
pub type Seconds = u64;
const DAY: Seconds = 24 * 3600;

/// By this machine's clock.
pub fn now() -> Seconds {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Of the recovery file and of an identity's file.
const FORMAT: u32 = 1;

fn read_json<T: serde::de::DeserializeOwned>(file: &std::path::Path) -> std::io::Result<T> {
    let read = || {
        let value: serde_json::Value = serde_json::from_slice(&std::fs::read(file)?)?;
        if value["format"] != FORMAT {
            return Err(invalid("it is of another version of ebb"));
        }
        Ok(serde_json::from_value(value)?)
    };
    read().map_err(|error| {
        std::io::Error::new(error.kind(), format!("cannot read {}: {error}", file.display()))
    })
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
ebb_pins::pin! { json: Authority, Identity, session::Saved; }
