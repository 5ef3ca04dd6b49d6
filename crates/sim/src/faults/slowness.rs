//! Members that go on answering, but late.

use std::time::Duration;

use ebb_protocol::admin::{Hindrance, Observation};
use ebb_protocol::{MemberId, ShardId};
use tracing::info;

use crate::environment::{Drag, millis};
use crate::verdict::require;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowness {
    Disk,
    /// Some of its packets, in either direction, have to be sent again.
    Link,
}

impl World {
    pub(super) fn slow_down(&mut self, slowness: Slowness, member: MemberId, length: Duration) {
        let most = if slowness == Slowness::Disk { millis(3000) } else { millis(800) };
        let (until, by) = (self.env.now.saturating_add(length), self.env.between(millis(200), most));
        info!("member {member} has a slow {slowness:?}: {by:.3?}");
        self.env.drags.insert(member, Drag { slowness, by, until });
    }

    /// For good, so the run can end only once the member is out of every epoch.
    pub fn cripple_a_replica(&mut self, slowness: Slowness) {
        let member = self.env.pick(self.replicas_of(ShardId(0))).expect("the cluster has converged");
        self.nemesis.crippled = Some(member);
        self.slow_down(slowness, member, Duration::MAX);
    }

    /// Where one member is crippled and nothing else is wrong.
    pub fn check_that_no_other_is_blamed(&self, seen: &Observation) {
        let Some(crippled) = self.nemesis.crippled else { return };
        let blames = [Hindrance::Sidelined, Hindrance::SlowMember];
        for blockage in seen.blocked.iter().filter(|blockage| blames.contains(&blockage.kind)) {
            require!(Convergence, blockage.members.contains(&crippled), "wrongly, {}", blockage.text);
        }
    }

    pub fn waits_for_a_crippled_member(&self) -> bool {
        self.nemesis.crippled.is_some_and(|member| self.checks.records.iter().any(|it| it.names(member)))
    }
}
