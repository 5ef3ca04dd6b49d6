//! The table that says which gateway each client address belongs at, and what gateways say to keep it true.
//!
//! Libraries load their next map from any node that they know, so all nodes must show an address the same gateway. The
//! coordinators therefore commit the table, and every gateway follows it. An address that it lacks goes by [`rank`].

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::MemberId;

/// Further addresses are placed by their groups, which bounds the table.
pub const MOST_ADDRESSES: usize = 2048;
pub const GROUPS: u16 = 2048;
/// A gateway repeats its [`Usage`] this often, even if that hasn't changed.
pub const REPEAT_USAGE_EVERY: Duration = Duration::from_secs(10);

/// The clients that one entry of the table is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "StoredClients", into = "StoredClients")]
pub enum Clients {
    At(IpAddr),
    /// The addresses of the group that have no entry of their own.
    Group(u16),
}

/// One flat enum, which takes a byte less.
#[derive(Serialize, Deserialize)]
enum StoredClients {
    V4(Ipv4Addr),
    V6(Ipv6Addr),
    Group(u16),
}

impl From<Clients> for StoredClients {
    fn from(clients: Clients) -> Self {
        match clients {
            Clients::At(IpAddr::V4(address)) => Self::V4(address),
            Clients::At(IpAddr::V6(address)) => Self::V6(address),
            Clients::Group(group) => Self::Group(group),
        }
    }
}

impl From<StoredClients> for Clients {
    fn from(stored: StoredClients) -> Self {
        match stored {
            StoredClients::V4(address) => Self::At(address.into()),
            StoredClients::V6(address) => Self::At(address.into()),
            StoredClients::Group(group) => Self::Group(group),
        }
    }
}

impl Clients {
    pub fn at(address: IpAddr) -> Self {
        Self::At(address.to_canonical())
    }

    pub fn group_of(address: IpAddr) -> Self {
        Self::Group((hash(address, u64::MAX) % u64::from(GROUPS)) as u16)
    }
}

/// Each member stands for the gateway of its host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// `None` for a group, or the clients of a leaving host, that were being served before they had an entry.
    /// They go on by [`rank`], and so don't move.
    pub gateway: Option<MemberId>,
    /// The standby takes the gateway's clients while that is away.
    pub standby: Option<MemberId>,
    /// The gateway that they are to leave, until all three have this entry. It then hands them over.
    pub former: Option<MemberId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientTable {
    /// A version of the map that had this table. It is 0 until the coordinators place clients.
    pub version: u64,
    pub places: BTreeMap<Clients, Place>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChanges {
    pub version: u64,
    /// The changes start from an empty table, and so give all of it.
    pub is_complete: bool,
    /// `None` drops an entry.
    pub places: Vec<(Clients, Option<Place>)>,
}

impl ClientTable {
    pub fn is_open(&self) -> bool {
        self.version > 0
    }

    pub fn entry_for(&self, address: IpAddr) -> Option<(Clients, Place)> {
        let entry = |clients| Some((clients, *self.places.get(&clients)?));
        entry(Clients::at(address)).or_else(|| entry(Clients::group_of(address)))
    }

    pub fn apply(&mut self, changes: &TableChanges) {
        if changes.is_complete {
            *self = Self::default();
        }
        self.version = self.version.max(changes.version);
        for &(clients, place) in &changes.places {
            match place {
                Some(place) => self.places.insert(clients, place),
                None => self.places.remove(&clients),
            };
        }
    }

    pub fn changes_since(&self, old: &Self) -> TableChanges {
        let set = self.places.iter().filter(|(clients, place)| old.places.get(clients) != Some(place));
        let dropped = old.places.keys().filter(|clients| !self.places.contains_key(clients));
        TableChanges {
            version: self.version,
            is_complete: !old.is_open(),
            places: set.map(|(it, place)| (*it, Some(*place))).chain(dropped.map(|it| (*it, None))).collect(),
        }
    }
}

/// What a gateway tells the coordinators' leader, through a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientNews {
    /// These addresses have logged in, and wait for an entry. It is repeated while they do. An address that has an entry
    /// is named if it keeps asking for maps that send it elsewhere.
    Unplaced(Vec<Clients>),
    /// The usage of the gateway on the member's own host. It is sent at each change, and again in each session.
    Usage(Usage),
    /// A person has asked for the clients to be spread.
    Rebalance,
}

/// Rates are requests a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SentUsage", into = "SentUsage")]
pub struct Usage {
    pub table_version: u64,
    /// All that have a connection. The rate is at least 1 if they have sent a request over one.
    pub clients: Vec<(Clients, u32)>,
    /// The rate of requests from clients that no map moves, and from the host's other clusters.
    pub other_rate: u32,
    /// The spec's `minMembers`.
    pub min_members: Option<u32>,
    /// `None` from a gateway that has few requests, or is of release 0.6.0.
    pub strain: Option<Strain>,
}

impl Usage {
    /// Of the clients that it names.
    pub fn rate(&self) -> u64 {
        self.clients.iter().map(|(_, rate)| u64::from(*rate)).sum()
    }
}

/// How a gateway's worst event loop has kept up since the last report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Strain {
    /// The mean time for which a request or a reply waited before the loop could notice it.
    pub lag_millis: u8,
    /// The share of the time in which the loop had work, and no processor.
    pub starved_percent: u8,
}

impl fmt::Display for Strain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lag_millis, starved_percent } = self;
        write!(
            f,
            "requests wait {lag_millis} ms for its event loop, which lacks a processor {starved_percent}% of the time"
        )
    }
}

/// Format 3 has no field for a strain. So it goes last among the clients, as an idle group that no address is in, which
/// release 0.6.0 passes on and ignores.
#[derive(Serialize, Deserialize)]
struct SentUsage {
    table_version: u64,
    clients: Vec<(Clients, u32)>,
    other_rate: u32,
    min_members: Option<u32>,
}

/// Marks that group's high byte, whose other bits hold the percentage.
const STRAIN_MARK: u8 = 0x80;
const _: () = assert!(GROUPS <= u16::from_be_bytes([STRAIN_MARK, 0]));

impl From<Usage> for SentUsage {
    fn from(Usage { table_version, mut clients, other_rate, min_members, strain }: Usage) -> Self {
        let group = |it: Strain| u16::from_be_bytes([STRAIN_MARK | it.starved_percent, it.lag_millis]);
        clients.extend(strain.map(|it| (Clients::Group(group(it)), 0)));
        Self { table_version, clients, other_rate, min_members }
    }
}

impl From<SentUsage> for Usage {
    fn from(SentUsage { table_version, mut clients, other_rate, min_members }: SentUsage) -> Self {
        let strain = clients.last().and_then(|last| {
            let &(Clients::Group(group), 0) = last else { return None };
            let [high, lag_millis] = group.to_be_bytes();
            Some(Strain { lag_millis, starved_percent: high.checked_sub(STRAIN_MARK)? })
        });
        clients.pop_if(|_| strain.is_some());
        Self { table_version, clients, other_rate, min_members, strain }
    }
}

/// Rendezvous hashing: an address prefers the member with the lowest. All releases must agree on it.
pub fn rank(clients: Clients, member: MemberId) -> u64 {
    match clients {
        Clients::At(address) => hash(address, member.0.into()),
        Clients::Group(group) => xxh3_64_with_seed(&group.to_le_bytes(), member.0.into()),
    }
}

fn hash(address: IpAddr, seed: u64) -> u64 {
    let address = match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    };
    xxh3_64_with_seed(&address.octets(), seed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_strain_passes_through_the_last_release_as_an_idle_group_that_no_address_is_in() {
        let clients = vec![(Clients::Group(GROUPS - 1), 0)];
        for strain in
            [[0, 0], [255, 100]].map(|[lag_millis, starved_percent]| Strain { lag_millis, starved_percent })
        {
            let usage = Usage { clients: clients.clone(), strain: Some(strain), ..Usage::default() };
            let bytes = postcard::to_stdvec(&usage).unwrap();
            let as_read_before: SentUsage = postcard::from_bytes(&bytes).unwrap();
            assert!(matches!(as_read_before.clients[..], [_, (Clients::Group(GROUPS..), 0)]));
            assert_eq!(postcard::from_bytes::<Usage>(&bytes).unwrap(), usage);
        }
        assert_eq!(Usage::from(SentUsage::from(Usage { clients, ..Usage::default() })).strain, None);
    }
}
