//! Finds the gateways that can't keep up because their hosts are short of processors, and the hosts to give no clients.
//!
//! A gateway is *behind* when three things hold in several reports in a row:
//!
//! - Requests wait for its event loop. A slow member makes them wait too, but not for the loop.
//! - The loop often has no processor. One that a client merely fills would be as full anywhere.
//! - Other hosts do much better. On a shared machine, or where all are busy, none does.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::clients::{Strain, Usage};
use ebb_protocol::waits::Load;
use ebb_protocol::{MemberId, Time};

use crate::roster::Roster;

const LEAST_LAG_MILLIS: u8 = 5;
const LEAST_STARVED_PERCENT: u8 = 30;
/// A lag must be this many times that of the *peers*, which are the gateways with at least half as many requests.
const LAG_STANDS_OUT_BY: u32 = 3;
/// With fewer peers, the members also show what other hosts are like.
const ENOUGH_PEERS: usize = 3;
/// A hiccup of any length shows in two reports at most. They come each second, and also when the table has a move.
const LASTING: (u32, Duration) = (3, Duration::from_millis(1500));
/// A gateway that has lost its clients looks sound, so it is given none for this long.
const SHUNNED_FOR: Duration = Duration::from_mins(10);
/// Each heartbeat moves a member's shares by this part of the way, however late it is.
const SMOOTHING: f64 = 0.125;
/// A host is slow if its member's time without starvation is down to this share of the median member's. On busy machines
/// even that one waits for a processor 40% of the time.
const SLOW_SHARE: f64 = 0.6;
/// Where the median member is starved for this share of its busy time, the differences between hosts are luck.
const SWAMPED: f64 = 0.8;

#[derive(Default)]
pub(super) struct Coping {
    members: BTreeMap<MemberId, Shares>,
    /// For each host whose gateway's last report showed trouble, the count of such reports in a row, and the first one's time.
    troubled: BTreeMap<usize, (u32, Time)>,
    /// When each host's gateway was last behind.
    behind_at: BTreeMap<usize, Time>,
}

/// Of the last two seconds or so, for a member's event loop. It was busy while it ran or was starved.
#[derive(Clone, Copy, Default)]
struct Shares {
    busy: f64,
    starved: f64,
}

impl Coping {
    pub fn note_load(&mut self, member: MemberId, load: Load) {
        if load.period.is_zero() {
            return;
        }
        let Shares { busy, starved } = self.members.entry(member).or_default();
        for (share, time) in [(busy, load.busy.max(load.starved)), (starved, load.starved)] {
            *share += SMOOTHING * (time.div_duration_f64(load.period).min(1.0) - *share);
        }
    }

    pub fn note_usage<'a>(
        &mut self,
        host: usize,
        usage: &Usage,
        others: impl Iterator<Item = &'a Usage>,
        now: Time,
    ) {
        let peers = others.filter(|it| 2 * it.rate() >= usage.rate()).filter_map(|it| it.strain);
        if !usage.strain.is_some_and(|strain| self.is_trouble(strain, peers)) {
            self.troubled.remove(&host);
            return;
        }
        let (reports, since) = self.troubled.entry(host).or_insert((0, now));
        *reports += 1;
        if *reports >= LASTING.0 && now >= *since + LASTING.1 {
            self.behind_at.insert(host, now);
        }
    }

    fn is_trouble(&self, strain: Strain, peers: impl Iterator<Item = Strain>) -> bool {
        if strain.lag_millis < LEAST_LAG_MILLIS || strain.starved_percent < LEAST_STARVED_PERCENT {
            return false;
        }
        let lags = Vec::from_iter(peers.map(|it| f64::from(it.lag_millis)));
        let members_do_better = || 200.0 * self.usual_starvation() <= f64::from(strain.starved_percent);
        lags.len() < ENOUGH_PEERS && members_do_better()
            || median(lags)
                .is_some_and(|usual| usual * f64::from(LAG_STANDS_OUT_BY) <= f64::from(strain.lag_millis))
    }

    /// The share of its busy time for which the median member is starved. It is all of it until one has said.
    fn usual_starvation(&self) -> f64 {
        let shares = self.members.values().filter(|it| it.busy > 0.0).map(|it| it.starved / it.busy);
        median(shares.collect()).unwrap_or(1.0)
    }

    pub fn forget_old(&mut self, roster: &Roster, has_a_report: impl Fn(usize) -> bool, now: Time) {
        self.members.retain(|member, _| roster.is_up(*member));
        self.troubled.retain(|host, _| has_a_report(*host));
        self.behind_at.retain(|_, at| now < *at + SHUNNED_FOR);
    }

    pub fn is_behind(&self, host: usize) -> bool {
        self.troubled.get(&host).zip(self.behind_at.get(&host)).is_some_and(|((_, since), at)| at > since)
    }

    /// The hosts whose gateways were lately behind, or whose members are starved. An idle gateway shows nothing itself.
    pub fn slow_hosts(&self, roster: &Roster) -> impl Iterator<Item = usize> {
        let usual = median(self.members.values().map(|it| it.starved).collect()).unwrap_or(0.0);
        let least = if self.usual_starvation() < SWAMPED { SLOW_SHARE * (1.0 - usual) } else { 0.0 };
        let starved = self.members.iter().filter(move |(_, it)| 1.0 - it.starved < least);
        starved
            .filter_map(|(member, _)| Some(roster.get(*member)?.host))
            .chain(self.behind_at.keys().copied())
    }
}

/// The higher of the two middle values.
fn median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}
