//! The wire form of a list of peers. Every member is sent them all, so most take five bytes: the step from the id
//! before, flags, a port and a zone. An IP address is left out where it is that of the peer before.

use std::net::{IpAddr, SocketAddr};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::map::Peer;
use crate::{BootId, MemberId};

const UP: u8 = 1;
const LEAVING: u8 = 2;
const HAS_ADDRESS: u8 = 4;
const HAS_NEW_IP: u8 = 8;
const HAS_BOOT: u8 = 16;
const GIVEN_UP: u8 = 32;
const HAS_WEIGHT: u8 = 64;

/// A row's flags say which of the other lists have an item for it.
#[derive(Default, Serialize, Deserialize)]
struct Table {
    rows: Vec<(u32, u8)>,
    ports: Vec<[u8; 2]>,
    ips: Vec<IpAddr>,
    boots: Vec<BootId>,
    zones: Vec<u32>,
}

pub fn serialize<S: Serializer>(peers: &[Peer], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut table, mut last_id) = (Table::default(), 0);
    for peer in peers {
        let new_ip = peer.address.map(|address| address.ip()).filter(|ip| table.ips.last() != Some(ip));
        let facts = [
            (UP, peer.up),
            (LEAVING, peer.leaving),
            (GIVEN_UP, peer.given_up),
            (HAS_ADDRESS, peer.address.is_some()),
            (HAS_NEW_IP, new_ip.is_some()),
            (HAS_BOOT, peer.boot.is_some()),
            (HAS_WEIGHT, peer.weighs_in.is_some()),
        ];
        let flags = facts.into_iter().filter_map(|(flag, holds)| holds.then_some(flag)).sum();
        table.rows.push((peer.id.0.wrapping_sub(last_id), flags));
        table.ports.extend(peer.address.map(|address| address.port().to_le_bytes()));
        table.ips.extend(new_ip);
        table.boots.extend(peer.boot);
        table.zones.extend(peer.weighs_in);
        last_id = peer.id.0;
    }
    table.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Peer>, D::Error> {
    let Table { rows, ports, ips, boots, zones } = Table::deserialize(deserializer)?;
    let (mut ports, mut ips, mut boots) = (ports.into_iter(), ips.into_iter(), boots.into_iter());
    let (mut id, mut ip, mut zones) = (0u32, None, zones.into_iter());
    let peer = |(step, flags): (u32, u8)| {
        let has = |flag| flags & flag != 0;
        id = id.wrapping_add(step);
        if has(HAS_NEW_IP) {
            ip = ips.next();
        }
        let address = if has(HAS_ADDRESS) {
            Some(SocketAddr::new(ip?, u16::from_le_bytes(ports.next()?)))
        } else {
            None
        };
        let boot = if has(HAS_BOOT) { Some(boots.next()?) } else { None };
        Some(Peer {
            id: MemberId(id),
            address,
            boot,
            up: has(UP),
            leaving: has(LEAVING),
            given_up: has(GIVEN_UP),
            weighs_in: if has(HAS_WEIGHT) { Some(zones.next()?) } else { None },
        })
    };
    rows.into_iter()
        .map(peer)
        .collect::<Option<_>>()
        .ok_or_else(|| Error::custom("a peer's fields are missing"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::MapUpdate;

    fn peer(id: u32, address: &str) -> Peer {
        Peer {
            id: MemberId(id),
            address: address.parse().ok(),
            boot: None,
            up: true,
            leaving: false,
            given_up: false,
            weighs_in: Some(id % 5),
        }
    }

    #[test]
    fn peers_arrive_as_they_were_sent_and_most_take_five_bytes() {
        let sent = |peers| {
            let update = MapUpdate { peers, ..MapUpdate::default() };
            let bytes = postcard::to_stdvec(&update).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(update));
            bytes.len()
        };
        sent(vec![
            Peer { up: false, given_up: true, weighs_in: None, ..peer(9, "none") },
            Peer { boot: Some(BootId(u64::MAX)), ..peer(u32::MAX, "10.0.0.1:1") },
            Peer { leaving: true, ..peer(3, "[::1]:65535") },
            peer(4, "10.0.0.1:2"),
        ]);
        assert!(sent((1..=1000).map(|id| peer(id, "10.0.0.1:30000")).collect()) < 5 * 1000 + 32);
    }

    #[test]
    fn a_row_without_its_fields_is_refused() {
        for flags in [HAS_ADDRESS, HAS_ADDRESS | HAS_NEW_IP, HAS_BOOT] {
            let bytes = postcard::to_stdvec(&Table { rows: vec![(1, flags)], ..Table::default() }).unwrap();
            assert!(deserialize(&mut postcard::Deserializer::from_bytes(&bytes)).is_err());
        }
    }
}
