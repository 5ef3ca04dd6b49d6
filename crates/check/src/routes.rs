//! Which member answers for each slot, and how a client finds out.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use ebb_protocol::slots::SLOTS;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use crate::{Connection, Endpoint, Value};

/// Short, because the member that is asked may be frozen, and another would answer at once.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const FIRST_FETCH_PATIENCE: Duration = Duration::from_secs(20);

/// A reply to `CLUSTER SLOTS`.
#[derive(Clone, Default)]
pub(crate) struct SlotMap(Vec<(RangeInclusive<u16>, SocketAddr)>);

impl SlotMap {
    /// Waits a little for a cluster that is still starting.
    pub fn first(endpoint: &Endpoint) -> anyhow::Result<Self> {
        Self::first_for(None, endpoint)
    }

    /// The same, as a client of this library is shown it.
    pub fn first_for(library: Option<&str>, endpoint: &Endpoint) -> anyhow::Result<Self> {
        let started = Instant::now();
        loop {
            // The longer this takes, the likelier it is that every member is slow.
            let timeout = FETCH_TIMEOUT.max(started.elapsed() / 2);
            match Self::fetch(library, endpoint.address, &endpoint.password, timeout) {
                Err(error)
                    if error.kind() != ErrorKind::PermissionDenied
                        && started.elapsed() < FIRST_FETCH_PATIENCE =>
                {
                    thread::sleep(Duration::from_millis(50));
                }
                result => {
                    return result.with_context(|| {
                        format!(
                            "cannot get the shard map from {}; `ebb status` shows whether the cluster is up",
                            endpoint.address
                        )
                    });
                }
            }
        }
    }

    /// Asks a node of this map first, so that clients leave the control machine alone.
    pub fn newer(&self, endpoint: &Endpoint) -> io::Result<Self> {
        let fetch = |address| Self::fetch(None, address, &endpoint.password, FETCH_TIMEOUT);
        let from_node = self.0.choose(&mut rand::rng()).and_then(|(_, node)| fetch(*node).ok());
        from_node.map_or_else(|| fetch(endpoint.address), Ok)
    }

    pub fn addresses(&self) -> BTreeSet<SocketAddr> {
        self.0.iter().map(|(_, address)| *address).collect()
    }

    fn fetch(
        library: Option<&str>,
        address: SocketAddr,
        password: &str,
        timeout: Duration,
    ) -> io::Result<Self> {
        let mut connection = Connection::log_in(address, password, timeout)?;
        if let Some(library) = library {
            connection.call(&["CLIENT", "SETINFO", "LIB-NAME", library])?;
        }
        let reply = connection.call(&["CLUSTER", "SLOTS"])?;
        let ranges = match &reply {
            Value::Array(ranges) if !ranges.is_empty() => ranges.iter().map(parse_range).collect(),
            _ => None,
        };
        ranges.map(Self).ok_or_else(|| io::Error::other(format!("CLUSTER SLOTS replied {reply:?}")))
    }
}

fn parse_range(range: &Value) -> Option<(RangeInclusive<u16>, SocketAddr)> {
    let Value::Array(range) = range else { return None };
    let [Value::Integer(first), Value::Integer(last), Value::Array(primary), ..] = &range[..] else {
        return None;
    };
    let [ip, Value::Integer(port), ..] = &primary[..] else { return None };
    let slot = |number: i64| u16::try_from(number).ok().filter(|&slot| usize::from(slot) < SLOTS);
    let address = SocketAddr::new(ip.text()?.parse().ok()?, u16::try_from(*port).ok()?);
    Some((slot(*first)?..=slot(*last)?, address))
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
        map.0.iter().fold(false, |changed, (slots, address)| self.assign(slots.clone(), *address) | changed)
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
