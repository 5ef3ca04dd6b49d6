//! What `ebb top`, `ebb clients` and `ebb slowlog` show.

use ebb_protocol::traffic::ClientInfo;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// From all of a cluster's gateways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gathered<Row> {
    pub rows: Vec<Row>,
    /// The hosts whose gateways gave no answer.
    pub silent: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TopRow {
    pub name: String,
    pub requests_per_second: f64,
    /// Of all requests.
    #[serde(default)]
    pub share: f64,
    /// A hash tag's primary.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientRow {
    /// Its gateway, a slash and its number there.
    pub id: String,
    pub host: String,
    #[serde(flatten)]
    pub info: ClientInfo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SlowRow {
    pub at: Timestamp,
    pub command: String,
    pub key: Option<String>,
    pub client: String,
    pub host: String,
    pub member: Option<String>,
    pub served: bool,
    pub micros: u64,
    /// The longest of the four parts that follow.
    pub waited: String,
    pub gateway_micros: u64,
    pub retries_micros: u64,
    pub queue_micros: u64,
    pub replication_micros: u64,
}
