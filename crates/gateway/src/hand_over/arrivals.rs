//! The clients that other gateways are handing over to this one.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ebb_protocol::Time;
use ebb_resp::Introduction;

/// An introduction is repeated while it holds, so one that is older is from a gateway that is done or dead.
const LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Arrivals {
    by_client: BTreeMap<IpAddr, Vec<(Introduction, Time)>>,
    swept_at: Time,
}

impl Arrivals {
    pub fn note(&mut self, introduction: Introduction, now: Time) {
        if now >= self.swept_at + LASTS {
            self.by_client.retain(|_, known| known.iter().any(|(_, at)| now < *at + LASTS));
            self.swept_at = now;
        }
        let known = self.by_client.entry(introduction.client).or_default();
        known.retain(|(other, at)| other.from != introduction.from && now < *at + LASTS);
        known.push((introduction, now));
    }

    /// Whether requests of the client may still run at a gateway that it is leaving.
    pub fn is_awaited(&self, client: IpAddr, now: Time) -> bool {
        self.current(client, now).any(|introduction| introduction.is_busy)
    }

    /// The gateways that it is leaving.
    pub fn predecessors(&self, client: IpAddr, now: Time) -> Vec<SocketAddr> {
        self.current(client, now).map(|introduction| introduction.from).collect()
    }

    fn current(&self, client: IpAddr, now: Time) -> impl Iterator<Item = &Introduction> {
        let known = self.by_client.get(&client).into_iter().flatten();
        known.filter(move |(_, at)| now < *at + LASTS).map(|(introduction, _)| introduction)
    }
}
