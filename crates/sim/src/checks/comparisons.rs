//! In a quarter of the runs, replicas are compared again and again. No fault may make them differ, or seem to.

use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminRequest, Observation};

use crate::environment::Site;
use crate::member::Input;
use crate::operator::Caller;
use crate::verdict::require;
use crate::world::{Event, World};

impl World {
    pub(super) fn check_comparisons(&mut self, leader: MemberId, seen: &Observation) {
        let mismatches = &seen.comparisons.mismatches;
        require!(TrueReports, mismatches.is_empty(), "replicas differ: {mismatches:?}");
        if self.scenario.seed % 4 == 1 && seen.shards.total > 0 && !seen.comparisons.is_under_way() {
            let caller = Caller::orchestrator(self.env.new_id());
            let request = Input::Admin(
                caller,
                AdminRequest::Compare(self.orchestrator.now(&self.env).wall.as_millisecond()),
            );
            let event = Event::Member(leader, None, request);
            self.env.send_in_order(Site::Orchestrator, Site::Member(leader), (caller.call, true), event);
        }
    }
}
