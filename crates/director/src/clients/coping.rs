//! Finds the gateways that can't keep up because their hosts are short of processors.
//!
//! A gateway is *behind* when three things hold in several reports in a row:
//!
//! - Requests wait for its event loop. A slow member makes them wait too, but not for the loop.
//! - The loop often has no processor. One that a client merely fills would be as full anywhere.
//! - Other hosts do much better. On a shared machine, or where all are busy, none does.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::clients::{Strain, Usage};

use crate::starvation::{Starvation, median};

const LEAST_LAG_MILLIS: u8 = 5;
const LEAST_STARVED_PERCENT: u8 = 30;
/// A lag must be this many times that of the *peers*, which are the gateways with at least half as many requests.
const LAG_STANDS_OUT_BY: f64 = 3.0;
/// With fewer peers, it will also do that the loop is starved so many times as much as the median member's.
const ENOUGH_PEERS: usize = 3;
const STARVATION_STANDS_OUT_BY: f64 = 2.0;
/// A hiccup of any length shows in two reports at most. They come each second, and also when the table has a move.
const LASTING: (u32, Duration) = (3, Duration::from_millis(1500));
/// A gateway that has lost its clients looks sound, so it is given none for this long.
const SHUNNED_FOR: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct Coping {
    /// For each host whose gateway's last report showed trouble, the count of such reports in a row, and the first one's time.
    troubled: BTreeMap<usize, (u32, Time)>,
    /// When each host's gateway was last behind.
    behind_at: BTreeMap<usize, Time>,
}

impl Coping {
    pub fn note_usage<'a>(
        &mut self,
        host: usize,
        usage: &Usage,
        others: impl Iterator<Item = &'a Usage>,
        members: &Starvation,
        now: Time,
    ) {
        let peers = others.filter(|it| 2 * it.rate() >= usage.rate()).filter_map(|it| it.strain);
        if !usage.strain.is_some_and(|strain| is_trouble(strain, peers, members)) {
            self.troubled.remove(&host);
            return;
        }
        let (reports, since) = self.troubled.entry(host).or_insert((0, now));
        *reports += 1;
        if *reports >= LASTING.0 && now >= *since + LASTING.1 {
            self.behind_at.insert(host, now);
        }
    }

    pub fn forget_old(&mut self, has_a_report: impl Fn(usize) -> bool, now: Time) {
        self.troubled.retain(|host, _| has_a_report(*host));
        self.behind_at.retain(|_, at| now < *at + SHUNNED_FOR);
    }

    pub fn is_behind(&self, host: usize) -> bool {
        self.troubled.get(&host).zip(self.behind_at.get(&host)).is_some_and(|((_, since), at)| at > since)
    }

    pub fn was_lately_behind(&self, host: usize) -> bool {
        self.behind_at.contains_key(&host)
    }
}

fn is_trouble(strain: Strain, peers: impl Iterator<Item = Strain>, members: &Starvation) -> bool {
    if strain.lag_millis < LEAST_LAG_MILLIS || strain.starved_percent < LEAST_STARVED_PERCENT {
        return false;
    }
    let (lag, starved) = (f64::from(strain.lag_millis), f64::from(strain.starved_percent) / 100.0);
    let lags = Vec::from_iter(peers.map(|it| f64::from(it.lag_millis)));
    lags.len() < ENOUGH_PEERS && starved >= STARVATION_STANDS_OUT_BY * members.usual()
        || median(lags).is_some_and(|usual| lag >= LAG_STANDS_OUT_BY * usual)
}
