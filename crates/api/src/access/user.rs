//! The users of a cluster's data, as they are asked for and listed.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use ebb_protocol::users::Verifier;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum UserChange {
    Add {
        read_only: bool,
    },
    Remove,
    /// No earlier password outlasts the overlap.
    Rotate {
        overlap: Duration,
    },
    EndOverlap,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct UserRow {
    pub name: String,
    pub read_only: bool,
    pub clients: usize,
    pub old_password_until: Option<Timestamp>,
    /// The open connections that logged in with one.
    pub old_password_clients: Vec<SocketAddr>,
}

/// What a backup keeps of a cluster's users, by name.
pub type SavedUsers = BTreeMap<String, SavedUser>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SavedUser {
    pub read_only: bool,
    pub verifier: Verifier,
}
