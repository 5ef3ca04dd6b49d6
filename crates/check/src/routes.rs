//! Which member answers for each slot, and how a client finds out.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use ebb_protocol::slots::SLOTS;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use crate::connection::{FETCH_TIMEOUT, ask_patiently};
use crate::{Dialler, Value};

/// A reply to `CLUSTER SLOTS`. Each range has its primary, and then its replicas.
#[derive(Clone, Default)]
pub(crate) struct SlotMap(Vec<(RangeInclusive<u16>, Vec<SocketAddr>)>);

impl SlotMap {
    pub fn first(dialler: &Dialler) -> anyhow::Result<Self> {
        ask_patiently(&dialler.endpoint, |timeout| Self::fetch(dialler.endpoint.address, dialler, timeout))
    }

    /// Asks a node of this map first, so that clients leave the control machine alone.
    pub fn newer(&self, dialler: &Dialler) -> io::Result<Self> {
        let (fetch, random) = (|address| Self::fetch(address, dialler, FETCH_TIMEOUT), &mut rand::rng());
        let from_node = self.0.choose(random).and_then(|(_, nodes)| fetch(*nodes.choose(random)?).ok());
        from_node.map_or_else(|| fetch(dialler.endpoint.address), Ok)
    }

    fn fetch(address: SocketAddr, dialler: &Dialler, timeout: Duration) -> io::Result<Self> {
        let reply = dialler.log_in(address, timeout)?.call(&["CLUSTER", "SLOTS"])?;
        let ranges = match &reply {
            Value::Array(ranges) if !ranges.is_empty() => ranges.iter().map(parse_range).collect(),
            _ => None,
        };
        ranges.map(Self).ok_or_else(|| io::Error::other(format!("CLUSTER SLOTS replied {reply:?}")))
    }
}

fn parse_range(range: &Value) -> Option<(RangeInclusive<u16>, Vec<SocketAddr>)> {
    let Value::Array(range) = range else { return None };
    let [Value::Integer(first), Value::Integer(last), _, ..] = &range[..] else { return None };
    let address = |node: &Value| {
        let Value::Array(node) = node else { return None };
        let [ip, Value::Integer(port), ..] = &node[..] else { return None };
        Some(SocketAddr::new(ip.text()?.parse().ok()?, u16::try_from(*port).ok()?))
    };
    let slot = |number: i64| u16::try_from(number).ok().filter(|&slot| usize::from(slot) < SLOTS);
    Some((slot(*first)?..=slot(*last)?, range[2..].iter().map(address).collect::<Option<_>>()?))
}

/// Numbers each address that it has ever seen, so that callers can keep their connections in a list.
pub(crate) struct Routes {
    addresses: Vec<SocketAddr>,
    numbers: FxHashMap<SocketAddr, u32>,
    owners: Vec<Option<u32>>,
}

impl Routes {
    pub fn new(map: &SlotMap) -> Self {
        let mut routes =
            Self { addresses: Vec::new(), numbers: FxHashMap::default(), owners: vec![None; SLOTS] };
        routes.adopt(map);
        routes
    }

    pub fn owner(&self, slot: u16) -> Option<usize> {
        self.owners[usize::from(slot)].map(|number| number as usize)
    }

    pub fn address(&self, member: usize) -> SocketAddr {
        self.addresses[member]
    }

    /// Whether any slot's owner changed.
    pub fn adopt(&mut self, map: &SlotMap) -> bool {
        map.0.iter().fold(false, |changed, (slots, nodes)| self.assign(slots.clone(), nodes[0]) | changed)
    }

    pub fn assign(&mut self, slots: RangeInclusive<u16>, address: SocketAddr) -> bool {
        let number = *self.numbers.entry(address).or_insert_with(|| {
            self.addresses.push(address);
            self.addresses.len() as u32 - 1
        });
        slots.fold(false, |changed, slot| {
            (self.owners[usize::from(slot)].replace(number) != Some(number)) | changed
        })
    }
}
