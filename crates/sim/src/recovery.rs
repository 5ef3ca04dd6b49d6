//! `ebb recover`, run once by a person who accepts the loss of data. The cluster must then converge.

use ebb_protocol::admin::AdminRequest;
use tracing::info;

use crate::environment::Site;
use crate::member::Input;
use crate::operator::Caller;
use crate::world::World;

impl World {
    /// Restarts the quorum from the best log, unless it has a leader. False if no member has a log.
    pub fn recover_quorum(&mut self) -> bool {
        self.checks.waive();
        if self.find_leader(Site::Orchestrator, 0).is_some() {
            return true;
        }
        let running = Vec::from_iter(self.members.values().filter_map(|member| Some(member.awake()?.id.0)));
        let survivors = running.into_iter().filter_map(|member| self.take_seat(member).0.core.survivor());
        let Some(best) = survivors.max() else { return false };
        info!("the quorum is restarted from {best:?}");
        let (seat, now, _) = self.take_seat(best.member);
        seat.core.force_quorum(now);
        let lineage = seat.core.survivor().expect("it has just begun a log").lineage;
        self.checks.follow_lineage(lineage);
        true
    }

    pub fn recover_shards(&mut self) {
        if let Some(((leader, boot), _)) = self.find_leader(Site::Orchestrator, 0) {
            let request = AdminRequest::Recover { dry_run: false };
            self.deliver(leader, Some(boot), Input::Admin(Caller::NOBODY, request));
        }
    }
}
