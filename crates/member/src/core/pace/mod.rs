//! How much of its disk and its link a member gives to copies, comparisons and reading back.
//!
//! The *pace* is a share that rises while the member's requests and syncs take about what they took before the drain,
//! and falls while they take longer. It scales the bytes on their way to the member, and the time for which bulk work has
//! its disk. The leader starts no more copies than it allows, which paces members that share a machine. It is a share of
//! what the hardware has been seen to do, so its least value still ends a drain, whatever causes the latency.
//!
//! A full link or disk delays clients long before a heartbeat can react. So even the full pace keeps the queue on the link
//! short, and stays under the rate at which the `disk` stalls. Without clients there are no limits.

mod disk;

use std::fmt;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::control::{Answered, HEARTBEAT_INTERVAL};
use ebb_protocol::copy::{Calm, DiskRates, DiskUse, LEAST_PACE, PaceOrder, Window};
use serde::{Deserialize, Serialize};

use self::disk::DiskRate;

const FIRST: f64 = 0.5;
/// After a restart, clients work off a backlog that no member sees. A quicker climb would leave them no time for that.
const STEP_UP: f64 = 0.05;
/// The most that one window takes away.
const STEP_DOWN: f64 = 0.75;
/// Latency may rise by this factor, or by `HARMLESS` if that is more.
const TOLERATED_FACTOR: f64 = 1.5;
const HARMLESS: Duration = Duration::from_millis(5);
/// Fewer requests say nothing about latency, so a window waits for more, up to `LONGEST_WINDOW`.
const ENOUGH_REQUESTS: u64 = 10;
const LONGEST_WINDOW: Duration = Duration::from_secs(1);
/// A follower has clients if its log syncs this often between two heartbeats.
const ENOUGH_SYNCS: u32 = 4;
const CLIENTS_GONE_AFTER: Duration = Duration::from_secs(2);
/// What a link is taken to carry in a second, until it has carried more.
const LEAST_LINK_RATE: f64 = 25e6;
/// What is left of a link's rate after a heartbeat in which it carried less than it might.
const LINK_FADING: f64 = 0.99;

/// Only what it has found out about the hardware is saved.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Hardware", into = "Hardware")]
pub struct Pace {
    order: PaceOrder,
    share: f64,
    calm: Calm,
    window_start: (Time, Answered),
    last_window: Answered,
    /// `None` until the first heartbeat, since clients may be waiting for a member that has just started.
    clients_until: Option<Time>,
    steered_at: Time,
    /// Of the longest sync between two heartbeats.
    calm_sync: Calm,
    hardware: Hardware,
    /// Whether the link has just carried more than ever. A smaller window would hide how much more it takes.
    link_is_rising: bool,
}

/// What a member has found its disk and its link to take. That takes seconds, so the next process begins with it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hardware {
    reads: DiskRate,
    writes: DiskRate,
    /// The most that has lately come from other machines in a second.
    link_rate: f64,
}

impl Default for Hardware {
    fn default() -> Self {
        Self { reads: DiskRate::default(), writes: DiskRate::default(), link_rate: LEAST_LINK_RATE }
    }
}

impl From<Hardware> for Pace {
    fn from(hardware: Hardware) -> Self {
        Self { hardware, ..Self::default() }
    }
}

impl From<Pace> for Hardware {
    fn from(pace: Pace) -> Self {
        pace.hardware
    }
}

/// What holds until the next heartbeat.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    pub disk: DiskRates,
    pub window: Option<Window>,
}

impl Default for Pace {
    fn default() -> Self {
        let (order, calm, window_start, clients_until, steered_at, calm_sync, hardware) = Default::default();
        let (share, link_is_rising) = (FIRST, true);
        Self {
            order,
            share,
            calm,
            window_start,
            last_window: Answered::default(),
            clients_until,
            steered_at,
            calm_sync,
            hardware,
            link_is_rising,
        }
    }
}

impl Pace {
    /// What the member's next process begins with.
    pub fn after_restart(&self) -> Self {
        self.hardware.into()
    }

    pub(super) fn obey(&mut self, order: PaceOrder) {
        self.order = order;
    }

    /// The leader's cap on the bytes that this member receives each second, and on those that it sends.
    pub fn bytes_per_second(&self) -> Option<u64> {
        self.order.bytes_per_second
    }

    /// Whether anything in the cluster is being copied.
    pub fn is_draining(&self) -> bool {
        self.order.calm.is_some()
    }

    pub(super) fn share(&self) -> f64 {
        if self.order.has_fixed_rate() { 1.0 } else { self.share }
    }

    pub(super) fn percent(&self) -> u8 {
        (100.0 * self.share()) as u8
    }

    /// Due at each heartbeat. `sync` is what a sync took since the last, if there was one.
    ///
    /// `answered` is what the heartbeat reports, since the leader's calm latency is the tail of those same sums.
    pub(super) fn observe(&mut self, now: Time, answered: Answered, sync: Option<Duration>) {
        let (since, before) = self.window_start;
        let mut window = Answered::default();
        window.add_between(before, answered);
        let has_enough = window.requests >= ENOUGH_REQUESTS;
        if now < since + if has_enough { HEARTBEAT_INTERVAL / 2 } else { LONGEST_WINDOW } {
            return;
        }
        (self.window_start, self.last_window) = ((now, answered), window);
        if has_enough {
            self.clients_until = Some(now + CLIENTS_GONE_AFTER);
        }
        let requests = has_enough.then(|| window.tail());
        let Some(calm_elsewhere) = self.order.calm else {
            requests.into_iter().for_each(|latency| self.calm.note(latency));
            self.share = if requests.is_some() { FIRST } else { 1.0 };
            return;
        };
        // Syncs stand for the clients of other primaries, if the cluster has any.
        let latency = requests.max(sync.filter(|_| !calm_elsewhere.is_zero()));
        let tolerated = tolerated(self.calm());
        self.share = match latency {
            Some(latency) if latency > tolerated => {
                self.share * tolerated.div_duration_f64(latency).sqrt().max(STEP_DOWN)
            }
            _ => self.share + STEP_UP * (now - since).div_duration_f64(HEARTBEAT_INTERVAL),
        }
        .clamp(LEAST_PACE, 1.0);
    }

    /// A member that has restarted has no figure of its own.
    fn calm(&self) -> Duration {
        self.calm.latency().max(self.order.calm.unwrap_or_default())
    }

    /// Due after each heartbeat.
    pub fn steer(&mut self, now: Time, used: DiskUse) -> Allowance {
        let window = now - self.steered_at;
        if used.syncs >= ENOUGH_SYNCS && !self.calm().is_zero() || self.clients_until.is_none() {
            self.clients_until = Some(now + CLIENTS_GONE_AFTER);
        }
        self.steered_at = now;
        if window >= HEARTBEAT_INTERVAL / 2 {
            self.observe_disk(used, window);
        }
        if self.clients_until <= Some(now) {
            return Allowance::default();
        }
        let share = self.share_in_force();
        let [reads, writes] = [&self.hardware.reads, &self.hardware.writes]
            .map(|it| (!self.order.has_fixed_rate()).then(|| it.bytes_per_second(share)));
        // A request crosses several links.
        let queue = (tolerated(self.calm()) - self.calm()) / 3;
        let window = Window { bytes_per_second: self.rate_of_the_window(), queue };
        Allowance { disk: DiskRates { reads, writes }, window: Some(window) }
    }

    /// Outside a drain the share only says where the next one begins.
    fn share_in_force(&self) -> f64 {
        if self.is_draining() { self.share() } else { 1.0 }
    }

    fn rate_of_the_window(&self) -> f64 {
        self.hardware.link_rate * if self.link_is_rising { 1.0 } else { self.share_in_force() }
    }

    fn observe_disk(&mut self, used: DiskUse, window: Duration) {
        if used.reads.bytes + used.writes.bytes == 0 && self.order.calm.is_none() && used.syncs > 0 {
            self.calm_sync.note(used.longest_sync);
        }
        let usual = Some(self.calm_sync.latency()).filter(|it| !it.is_zero()).unwrap_or(self.calm());
        self.hardware.reads.observe(used.reads, window, tolerated(usual));
        self.hardware.writes.observe(used.writes, window, tolerated(usual));
        if used.writes.bytes > 0 {
            let rate = used.writes.bytes as f64 / window.as_secs_f64();
            // A rate that the window has held down says nothing against the link.
            let left = if rate < 0.8 * self.rate_of_the_window() { LINK_FADING } else { 1.0 };
            let link_rate = &mut self.hardware.link_rate;
            self.link_is_rising = rate > 1.05 * *link_rate;
            *link_rate = rate.max(*link_rate * left).max(LEAST_LINK_RATE);
        }
    }
}

/// For the log, in milliseconds and MB/s.
impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (share, Hardware { reads, writes, link_rate }) = (self.percent(), self.hardware);
        let (requests, calm) = (self.last_window.requests, self.calm().as_millis());
        let (mean, tail) =
            (self.last_window.mean_micros() / 1e3, self.last_window.tail().as_secs_f64() * 1e3);
        write!(f, "share={share} requests={requests} mean={mean:.1} tail={tail:.1} calm={calm}")?;
        if let Some(cap) = self.order.bytes_per_second {
            write!(f, " cap={}", cap / 1_000_000)?;
        }
        let [link, window] = [link_rate, self.rate_of_the_window()].map(|rate| rate / 1e6);
        write!(f, " link={link:.0} window={window:.0}")?;
        [("reads", reads), ("writes", writes)].iter().try_for_each(|(name, disk)| {
            let [ceiling, allowed] = [1.0, self.share_in_force()].map(|it| disk.bytes_per_second(it) / 1e6);
            write!(f, " {name}_ceiling={ceiling:.0} {name}_allowed={allowed:.0}")
        })
    }
}

fn tolerated(calm: Duration) -> Duration {
    calm.mul_f64(TOLERATED_FACTOR).max(calm + HARMLESS)
}

#[cfg(test)]
mod tests;
