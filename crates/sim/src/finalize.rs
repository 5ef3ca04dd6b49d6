//! An upgrade that is finalized in the middle of a run. Each machine learns of it at a time of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::format::{Feature, Features};
use rand::{Rng, SeedableRng};

use crate::environment::{HostId, Random, millis};

const LONGEST_LAG: Duration = millis(3000);

pub struct Finalize {
    /// With none, the installation is new, and has every feature from the start.
    at: Option<Time>,
    /// Its own, so that a seed's faults don't depend on its upgrade.
    random: Random,
    /// When each host learns of it. The orchestrator's machine has no id.
    machines: BTreeMap<Option<HostId>, (Time, Features)>,
}

impl Finalize {
    pub fn new(seed: u64, after: Option<Duration>) -> Finalize {
        let at = after.map(|after| Time::ZERO + after);
        Finalize { at, random: Random::seed_from_u64(seed.rotate_left(32)), machines: BTreeMap::new() }
    }

    /// For a core that starts on this host, or with none on the orchestrator's machine.
    pub fn features(&mut self, host: Option<HostId>) -> Features {
        let Some(at) = self.at else { return Features::default() };
        let lag = host.map_or(Duration::ZERO, |_| self.random.random_range(Duration::ZERO..LONGEST_LAG));
        self.machines.entry(host).or_insert_with(|| (at + lag, Features::unfinalized())).1.clone()
    }

    pub fn advance(&self, now: Time) {
        for (_, features) in self.machines.values().filter(|(learns_at, _)| *learns_at <= now) {
            features.commit(Feature::FORMAT);
        }
    }
}
