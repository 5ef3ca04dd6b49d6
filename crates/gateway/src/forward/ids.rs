//! The names of connections and requests.

/// The caller's name for a connection, which it may use again after [`Forwarder::close`](super::Forwarder::close).
pub type ClientId = u64;
/// The caller's name for one of a connection's requests.
pub type Tag = u64;
pub(super) type RequestId = u64;
