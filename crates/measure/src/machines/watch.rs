//! What is watched during a resize beside `status`: who gains replicas when, and where each address is served.
//!
//! A command that fails is passed over, since every pod may be down just then.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use serde::Serialize;
use tokio::time::sleep;

use super::command::{Address, Ebb, Shard};

const SHARDS_GAP: Duration = Duration::from_millis(250);
/// The answer lists every connection, so it is asked for only about once in a window.
const ADDRESSES_GAP: Duration = Duration::from_secs(4);

/// For each member, the seconds at which it was first seen with each full replica that is new to it.
#[derive(Default, Serialize)]
pub struct Arrivals(pub BTreeMap<String, Vec<f64>>);

#[derive(Default, Serialize)]
pub struct Placements(Vec<Placement>);

#[derive(Serialize)]
struct Placement {
    at: f64,
    addresses: Vec<Address>,
}

impl Arrivals {
    pub async fn watch(&mut self, ebb: &Ebb, before: &[Shard], began: Instant) -> Infallible {
        let mut seen = BTreeSet::from_iter(full_replicas(before));
        loop {
            sleep(SHARDS_GAP).await;
            let shards = ebb.shards().await.unwrap_or_default();
            for (_, member) in full_replicas(&shards).filter(|replica| seen.insert(replica.clone())) {
                self.0.entry(member).or_default().push(began.elapsed().as_secs_f64());
            }
        }
    }

    /// When each receiver had its last copy, the earliest first.
    pub fn ends(&self) -> Vec<f64> {
        let mut ends = Vec::from_iter(self.0.values().filter_map(|times| times.last().copied()));
        ends.sort_by(f64::total_cmp);
        ends
    }
}

fn full_replicas(shards: &[Shard]) -> impl Iterator<Item = (u16, String)> {
    shards.iter().flat_map(|shard| {
        shard.replicas.iter().filter(|it| it.full).map(|it| (shard.slots[0], it.member.clone()))
    })
}

impl Placements {
    pub async fn watch(&mut self, ebb: &Ebb, began: Instant) -> Infallible {
        loop {
            if let Ok(addresses) = ebb.addresses().await {
                self.0.push(Placement { at: began.elapsed().as_secs_f64(), addresses });
            }
            sleep(ADDRESSES_GAP).await;
        }
    }

    /// The hosts whose gateways served the address, as last seen by then.
    pub fn hosts_of(&self, address: IpAddr, by: f64) -> String {
        let rows = self.0.iter().filter(|it| it.at <= by).flat_map(|it| &it.addresses).rev();
        let mut served = rows.filter(|row| row.address == address && !row.hosts.is_empty());
        served.next().map_or("?".into(), |row| row.hosts.join("+"))
    }
}
