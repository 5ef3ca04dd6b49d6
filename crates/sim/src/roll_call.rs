//! The orchestrator's last look before a folder goes. As in the product, one question is open at a time.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::admin::{AdminRequest, Observation};

use crate::environment::{Site, millis};
use crate::member::Input;
use crate::operator::Caller;
use crate::world::{Event, World};

/// As long as the orchestrator waits for a patient question's answer.
const PATIENCE: Duration = millis(6300);

#[derive(Default)]
pub struct RollCalls {
    open: Option<(Caller, Time)>,
    /// It serves the requests that had come by that time.
    last: Option<(Time, Option<Observation>)>,
}

impl RollCalls {
    /// `monotonic` is what the orchestrator's clock reads `now`.
    pub fn last_answer(&self, now: Time, monotonic: Time) -> Option<Observation> {
        let (asked_at, seen) = self.last.as_ref()?;
        Some(Observation { asked_at: monotonic.saturating_sub(now - *asked_at), ..seen.clone()? })
    }

    pub fn take_answer(&mut self, caller: Caller, seen: &Observation) {
        if let Some((_, asked_at)) = self.open.take_if(|(asker, _)| *asker == caller) {
            self.last = Some((asked_at, Some(seen.clone())));
        }
    }
}

impl World {
    /// Calls the roll, unless a call that was made since then has ended, and returns whether none has.
    pub fn awaits_roll_call(&mut self, since: Time) -> bool {
        let (now, RollCalls { open, last }) = (self.env.now, &mut self.orchestrator.roll_calls);
        if last.as_ref().is_some_and(|(as_of, _)| *as_of >= since) {
            return false;
        }
        if open.is_some_and(|(_, asked_at)| now < asked_at + PATIENCE) {
            return true;
        }
        let has_timed_out = open.take().is_some();
        let Some(((leader, _), _)) = self.find_leader(Site::Orchestrator, 0).filter(|_| !has_timed_out)
        else {
            self.orchestrator.roll_calls.last = Some((now, None));
            return false;
        };
        let caller = Caller::orchestrator(self.env.new_id());
        self.orchestrator.roll_calls.open = Some((caller, now));
        let event = Event::Member(leader, None, Input::Admin(caller, AdminRequest::RollCall));
        self.env.send_in_order(Site::Orchestrator, Site::Member(leader), (caller.call, true), event);
        true
    }
}
