//! What differs between one world and another.

use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::control::{Heartbeat, Report};
use ebb_protocol::{BootId, MemberId};
use rand::{Rng, SeedableRng};

use crate::{Flow, World};

pub struct Delays {
    /// Of a message, an order or a report.
    pub latency: Duration,
    /// Between two calls of [`Hardware::step`].
    pub step: Duration,
    /// For a copy's connection and the source's flush.
    pub copy_opens: Duration,
    /// A receiver counts what has arrived only once it is synced, which it does this often.
    pub copy_syncs: Duration,
    /// For a copy's last sync.
    pub copy_closes: Duration,
}

/// Machines, their disks and the network between them.
pub trait Hardware: Sized {
    type Random: Rng + SeedableRng;
    const DELAYS: Delays;

    fn address(&self, id: MemberId, boot: BootId) -> SocketAddr;

    /// A process has started. Returns the time to its first heartbeat, with which it registers.
    fn started(world: &mut World<Self>, id: MemberId) -> Duration;

    /// How long the coordinators' log takes to commit a command.
    fn commit_time(world: &mut World<Self>) -> Duration;

    /// How long a member's log takes to sync. `None` is for ever.
    fn sync_time(world: &mut World<Self>, id: MemberId) -> Option<Duration>;

    /// What the member reports, starting from [`World::measure`].
    fn heartbeat(world: &mut World<Self>, id: MemberId) -> Heartbeat;

    /// A store in memory does its work at once. To make some take time, keep its report and [send](World::report) it later.
    fn delay_report(_: &mut World<Self>, _: MemberId, report: Report) -> Option<Report> {
        Some(report)
    }

    /// Returns what each of [`World::streams`] has carried since the last step.
    fn step(world: &mut World<Self>) -> Vec<Flow>;
}
