//! The machines' clocks, by which keys expire, and what goes wrong with them.

use std::collections::BTreeMap;

use ebb_protocol::{MemberId, Time};
use ebb_replication::MachineClock;
use jiff::SignedDuration;
use tracing::info;

use super::Reach;
use crate::environment::{HostId, millis, wall_clock};
use crate::world::World;

#[derive(Default)]
pub struct Clocks {
    of_host: BTreeMap<HostId, HostClock>,
    /// Only this one's uptime ever jumps.
    runaway: Option<HostId>,
    /// All the pauses that clocks have hidden.
    pub hidden: Time,
    pub has_any_restarted: bool,
}

#[derive(Clone, Copy, Default)]
struct HostClock {
    booted_at: Time,
    gained: Time,
    error: SignedDuration,
}

impl Clocks {
    pub fn read(&self, host: HostId, now: Time) -> MachineClock {
        let HostClock { booted_at, gained, error } = self.of_host.get(&host).copied().unwrap_or_default();
        MachineClock {
            kernel_boot: booted_at.as_nanos() as u64,
            uptime: now + gained - booted_at,
            unix: wall_clock(now + gained, error).as_duration().unsigned_abs(),
        }
    }

    pub fn restart(&mut self, host: HostId, now: Time) {
        self.of_host.entry(host).or_default().booted_at = now;
        self.has_any_restarted = true;
    }
}

impl World {
    /// As a bad time server does to the machines that follow it.
    pub(super) fn set_time_of_day(&mut self, reach: Reach, member: MemberId) {
        let most = self.env.pick([0, 8, 3600, 400 * 86_400]).expect("there are choices");
        let error = SignedDuration::try_from(self.env.up_to(millis(1 + 1000 * most))).expect("it is short");
        let error = if self.env.chance(0.7) { error } else { -error };
        for host in Vec::from_iter(self.within(reach, member).iter().map(|member| self.env.hosts[member])) {
            info!("the time of day on {host} is off by {error:#}");
            self.nemesis.clocks.of_host.entry(host).or_default().error = error;
        }
    }

    /// Every clock of one machine jumps ahead, half the time by seconds at most.
    pub(super) fn let_a_clock_run_away(&mut self, member: MemberId) {
        let (clocks, jump) = (&mut self.nemesis.clocks, self.env.between(millis(10_000), millis(600_000)));
        let jump = if jump.as_millis() % 2 == 0 { jump } else { jump / 100 };
        let host = *clocks.runaway.get_or_insert(self.env.hosts[&member]);
        info!("the clocks of {host} jump by {jump:?}");
        clocks.of_host.entry(host).or_default().gained += jump;
        let members = self.members.values_mut().filter(|member| member.host == host);
        members.filter_map(|member| member.process.as_mut()).for_each(|process| process.clock.jump(jump));
    }
}
