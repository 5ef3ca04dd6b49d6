//! ioredis's *stopover* at its successor's unlisted port, from when it follows its pilot until it has loaded a map.
//!
//! At the main port, a pilot looks like any equal call of a client that has the next map. No map makes the unlisted port a
//! primary, so a connection there begins with a pilot. The client's next calls follow it, and those at the main port wait
//! for them.
//!
//! Maps name the port as a replica, or ioredis would close it under those calls. The client then tells it of each change of role:
//! `READONLY` ends the stopover, and `READWRITE` shows that the client had been at the main port before it came.

use ebb_protocol::Time;
use ebb_resp::Role;

use super::Connection;
use crate::block::SidePort;
use crate::forward::Tag;
use crate::moves::{InUse, Series, TO_FOLLOW_SURELY};

pub(super) const DROPPED: &str = "UNCERTAIN not run, though later requests may have: this client ended the connection as it changed its gateway";

#[derive(Default)]
pub(super) struct Stopover {
    /// Kept from its pilot until its last request has ended, with the time of the pilot.
    pub open: Option<(InUse, Time)>,
    /// The pilots that it carries. Its later calls must not pass for a neighbour's.
    pub series: Option<Series>,
    has_ended: bool,
    /// Calls at the main port may then be earlier than its own or later, and nothing tells which.
    pub came_from_the_main_port: bool,
    /// How many of its requests were taken for those of a pilot that had been given up.
    pub overdue: u8,
    /// Its client was moved away when this was its last request.
    pub left_after: Option<Option<Tag>>,
}

impl Stopover {
    pub fn has_run_out(&self, now: Time) -> bool {
        self.open.as_ref().is_some_and(|(_, began)| now >= *began + TO_FOLLOW_SURELY)
    }

    /// Only the first is sure to have been the pilot's. If a new call passed for a later one, that is still to come.
    pub fn may_bring_overdue_calls(&self) -> bool {
        self.overdue > 1
    }
}

impl<S> Connection<S> {
    /// Due after each command.
    pub(super) fn note_role(&mut self) {
        match self.session.take_role_change() {
            // If the map comes before the connection is ready, one more `READONLY` goes ahead of the pilot.
            Some(Role::Replica) => self.stopover.has_ended |= self.stopover.open.is_some(),
            Some(Role::Primary) => {
                (self.stopover.has_ended, self.stopover.came_from_the_main_port) = (false, true)
            }
            None => {}
        }
    }

    pub(super) fn may_be_stopping_over(&self) -> bool {
        self.side_port == Some(SidePort::UNLISTED)
            && self.current_library().stops_over
            && !self.stopover.has_ended
    }

    /// ioredis ends its stream to a node that has left its map, and reads on. It would send the calls that get no reply
    /// again, behind later ones, so they are refused and not dropped.
    pub(super) fn reads_after_hanging_up(&self) -> bool {
        (self.side_port == Some(SidePort::UNLISTED) || self.departure.is_some())
            && self.library.stops_over
            && self.follows_redirects()
    }

    pub(super) fn is_stopping_over(&self) -> bool {
        self.stopover.open.is_some() && !self.stopover.has_ended
    }

    /// Until then, its client may have gone on to the main port with calls for this one still unsent. Later, it is taken
    /// to be loading no map.
    pub(super) fn stopovers_end(&self, now: Time) -> Option<Time> {
        let began = match &self.stopover.open {
            Some((_, began)) => Some(*began).filter(|_| !self.stopover.has_ended),
            None => Some(self.opened).filter(|_| self.may_bring_a_pilot()),
        };
        Some(began? + TO_FOLLOW_SURELY).filter(|end| now < *end && !self.is_ending)
    }

    /// Nothing else waits for one that has been given up.
    pub(super) fn may_bring_a_pilot(&self) -> bool {
        let is_unused = self.side_port == Some(SidePort::UNLISTED) && !self.has_run_requests();
        is_unused && (self.session.library().is_none_or(<[u8]>::is_empty) || self.may_be_stopping_over())
    }

    /// ioredis starts afresh only once it has lost every node, so it must not keep a former gateway.
    pub(super) fn was_left_in_a_spread(&self) -> bool {
        self.departure.is_none()
            && self.stopover.left_after == Some(self.last_run)
            && self.is_idle()
            && !self.is_readable
    }

    /// Due while it has no request under way.
    pub(super) fn end_stopover(&mut self) {
        self.stopover.open.take_if(|_| self.stopover.has_ended);
    }
}
