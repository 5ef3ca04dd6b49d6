//! The names in certificates.

/// Only controllers' certificates have this name, whatever their address.
pub const API_NAME: &str = "api.ebb";
/// What earlier releases called the API.
pub const OLD_API_NAME: &str = "orchestrator.ebb";
/// Every host's and controller's certificate for its peers has this name.
pub const PEER_NAME: &str = "peer.ebb";
