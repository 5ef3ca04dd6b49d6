//! How much a cluster holds, and how hard its members work: now, and for each hour of the last 35 days.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// What a cluster's clients ask of it. Each figure grows in proportion to their requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// How many members it would keep fully busy.
    pub members: f64,
    /// And how many of their hosts' processors.
    pub processors: f64,
    #[serde(rename = "requests")]
    pub requests_per_second: u64,
}

impl Demand {
    pub fn max(self, other: Demand) -> Demand {
        Demand {
            members: self.members.max(other.members),
            processors: self.processors.max(other.processors),
            requests_per_second: self.requests_per_second.max(other.requests_per_second),
        }
    }

    pub fn min(self, other: Demand) -> Demand {
        Demand {
            members: self.members.min(other.members),
            processors: self.processors.min(other.processors),
            requests_per_second: self.requests_per_second.min(other.requests_per_second),
        }
    }

    pub fn times(self, factor: f64) -> Demand {
        Demand {
            members: self.members * factor,
            processors: self.processors * factor,
            requests_per_second: (self.requests_per_second as f64 * factor) as u64,
        }
    }
}

/// One hour of the clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hour {
    /// When it was first measured.
    pub at: Timestamp,
    /// One copy of the data, at that time.
    pub bytes: u64,
    pub peak: Demand,
    /// The seconds for which it was seen to be serving, with every copy and every member.
    pub watched: u32,
}

impl Hour {
    pub const SECONDS: i64 = 3600;

    /// Since the epoch.
    pub fn number_of(time: Timestamp) -> i64 {
        time.as_second().div_euclid(Self::SECONDS)
    }

    pub fn number(&self) -> i64 {
        Self::number_of(self.at)
    }
}

/// What the planner is told of a cluster's load. Only the orchestrator has it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Demands {
    /// `None` if it is slight, or unknown.
    pub present: Option<Demand>,
    /// The cluster hasn't been seen to serve for long since an outage, so its clients may not be back yet.
    pub is_resuming: bool,
    /// The most in the last day that has been recorded.
    pub day: Demand,
    /// The busiest hour on record.
    pub peak: Option<(Timestamp, Demand)>,
    /// The processors of each host that other clusters need, once their accepted changes are done.
    pub of_others: BTreeMap<String, f64>,
}

impl crate::Objects {
    /// Oldest first.
    pub fn hours_of(&self, cluster: &str) -> &[Hour] {
        self.hours.get(cluster).map_or(&[], Vec::as_slice)
    }

    /// The host of each member, once the cluster's accepted change is done.
    pub fn eventual_hosts<'a>(&'a self, cluster: &'a crate::Cluster) -> impl Iterator<Item = &'a String> {
        let claims = &cluster.requests.claims;
        let present =
            self.volumes_of(cluster.name()).take_while(|_| claims.is_empty()).map(|(_, it)| &it.host);
        present.chain(claims.values().map(|claim| &claim.host))
    }

    pub(crate) fn demands_of(&self, name: &str) -> Demands {
        let (hours, mut of_others) = (self.hours_of(name), BTreeMap::new());
        for (other, demand) in self.demands.iter().filter(|(other, _)| *other != name) {
            let hosts =
                Vec::from_iter(self.clusters.get(other).into_iter().flat_map(|it| self.eventual_hosts(it)));
            for host in &hosts {
                *of_others.entry(host.to_string()).or_default() += demand.processors / hosts.len() as f64;
            }
        }
        let busiest = hours
            .iter()
            .filter(|it| it.peak.members > 0.0)
            .max_by(|a, b| a.peak.members.total_cmp(&b.peak.members));
        Demands {
            present: self.demands.get(name).copied(),
            is_resuming: false,
            day: hours.iter().rev().take(25).map(|it| it.peak).fold(Demand::default(), Demand::max),
            peak: busiest.map(|it| (it.at, it.peak)),
            of_others,
        }
    }
}
