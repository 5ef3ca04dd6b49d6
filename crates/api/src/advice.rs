//! What `ebb plan` says of a cluster.

use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Advice {
    pub name: String,
    pub members: u32,
    /// `None` if the data can't be measured now, or no size is enough on the present hosts.
    pub least_safe_members: Option<u32>,
    /// What rules out fewer.
    pub limited_by: Option<Bound>,
    /// One copy.
    pub data_bytes: Option<u64>,
    /// Of the fullest volume or disk.
    pub fullness: Option<f64>,
    pub growth_bytes_per_day: Option<i64>,
    /// When writes would be refused, at that growth.
    pub full_at: Option<Timestamp>,
    pub requests_per_second: Option<u64>,
    /// The load over what the members can carry, now and at its highest in the last day.
    pub load: Option<f64>,
    pub peak_load: Option<f64>,
    /// When the daily peak would reach 1, at its trend.
    pub overloaded_at: Option<Timestamp>,
    /// When its history begins.
    pub measured_since: Option<Timestamp>,
    pub notes: Vec<String>,
}

/// What keeps a cluster from being smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Bound {
    /// They and the copies need their zones.
    Coordinators,
    MinMembers,
    Hosts,
    Space,
    Headroom,
    Load,
}

impl fmt::Display for Bound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The load over what the members can carry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadPreview {
    pub before: f64,
    pub after: f64,
}
