//! What a gateway can tell of one cluster's clients and their requests. It is for showing, never for deciding.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::MemberId;
use crate::metrics::{Histogram, RequestTimes};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// The requests' times since the process started, by the command's name. A transaction is an `exec`. Refusals for
    /// overload are left out.
    pub commands: BTreeMap<String, Histogram>,
    /// Now.
    pub overloaded_by_reads: BTreeSet<MemberId>,
    pub overloaded_by_writes: BTreeSet<MemberId>,
    /// The open requests that arrived over [`LONG_WAIT`] ago. No histogram has them until they are answered.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub waiting: u64,
}

/// A request that takes this long is slow, however few others are.
pub const LONG_WAIT: Duration = Duration::from_secs(1);

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Traffic {
    /// The times of all commands together.
    pub fn times(&self) -> Histogram {
        let mut all = Histogram::default();
        self.commands.values().for_each(|times| all.add_growth(&Histogram::default(), times));
        all
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grouping {
    Member,
    Shard,
    Key,
    Client,
    /// From format 3. A key without a hash tag counts as one. Each name begins with the primary's number and a space.
    Tag,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inquiry {
    Traffic,
    Top(Grouping),
    Clients,
    /// Closes the connections with these numbers, and lists them.
    Kill(BTreeSet<u64>),
    Slowlog,
    ResetSlowlog,
}

/// Only the part that was asked for is filled in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub traffic: Traffic,
    /// Recent requests by their group's name, which for a member or a shard is its number.
    pub top: BTreeMap<String, u64>,
    /// The time since the first of the requests in `top`.
    pub top_span: Duration,
    /// The requests of the groups that were too small to be listed.
    #[serde(default)]
    pub top_rest: u64,
    pub clients: Vec<ClientInfo>,
    pub slowlog: Vec<SlowRequest>,
}

/// Its texts are escaped.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ClientInfo {
    /// What `CLIENT ID` gives.
    pub number: u64,
    pub address: SocketAddr,
    pub gateway: SocketAddr,
    pub user: String,
    /// The client logged in with a password that has been rotated away.
    pub old_password: bool,
    pub name: Option<String>,
    pub library: Option<String>,
    pub resp: u8,
    pub age_seconds: u64,
    pub idle_seconds: u64,
    pub last_command: Option<String>,
    pub open_requests: u64,
    pub unread_bytes: u64,
    pub buffered_bytes: u64,
    /// `None` for a client that follows no map.
    #[serde(default)]
    pub placement: Option<Placement>,
}

/// Where a client's address is placed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Placement {
    /// The gateways that its map names.
    pub belongs_at: Option<SocketAddr>,
    pub standby: Option<SocketAddr>,
    /// The main port of the gateway that has the connection, if it has lately sent requests there.
    pub served_at: Option<SocketAddr>,
    /// The address's rate at that gateway.
    pub requests_per_second: u32,
}

/// Its texts are escaped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlowRequest {
    /// When it ended, in microseconds since 1970.
    pub unix_micros: u64,
    pub command: String,
    pub key: Option<String>,
    pub client: String,
    pub client_name: Option<String>,
    pub primary: Option<MemberId>,
    pub is_served: bool,
    pub times: RequestTimes,
}

impl Findings {
    pub fn add(&mut self, other: Self) {
        for (command, times) in other.traffic.commands {
            self.traffic.commands.entry(command).or_default().add_growth(&Histogram::default(), &times);
        }
        self.traffic.overloaded_by_reads.extend(other.traffic.overloaded_by_reads);
        self.traffic.overloaded_by_writes.extend(other.traffic.overloaded_by_writes);
        self.traffic.waiting += other.traffic.waiting;
        other.top.into_iter().for_each(|(name, count)| *self.top.entry(name).or_default() += count);
        self.top_span = self.top_span.max(other.top_span);
        self.top_rest += other.top_rest;
        self.clients.extend(other.clients);
        self.slowlog.extend(other.slowlog);
    }

    /// The count of all groups, listed or not.
    pub fn top_total(&self) -> u64 {
        self.top.values().sum::<u64>() + self.top_rest
    }

    /// The busiest first.
    pub fn busiest(&self, most: usize) -> Vec<(String, u64)> {
        let mut groups = Vec::from_iter(self.top.clone());
        groups.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        groups.truncate(most);
        groups
    }
}

/// A client's bytes as short, printable ASCII with no space.
pub fn escaped(bytes: &[u8]) -> String {
    const SHOWN_BYTES: usize = 128;
    let text = bytes[..bytes.len().min(SHOWN_BYTES)].escape_ascii().to_string().replace(' ', "\\x20");
    if bytes.len() > SHOWN_BYTES { text + "..." } else { text }
}

/// A client's or library's name as it was given, since tools compare it, unless it isn't printable.
pub fn shown_name(name: &[u8]) -> String {
    if name.iter().all(u8::is_ascii_graphic) { String::from_utf8_lossy(name).into() } else { escaped(name) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_that_is_not_printable_is_changed() {
        let name = r"CORP\o'neil".repeat(20);
        assert_eq!(shown_name(name.as_bytes()), name);
        assert_eq!(shown_name(b"a b\x1b"), r"a\x20b\x1b");
    }
}
