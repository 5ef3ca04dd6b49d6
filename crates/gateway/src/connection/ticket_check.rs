//! The last check before a request starts, against the [tickets](crate::moves) that this gateway has issued.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::Request;

use super::arrival::digest;
use super::redirecting::OVERTAKEN;
use super::verdict::Gate;
use super::{Backend, Connection};
use crate::block::SidePort;
use crate::forward::Tag;
use crate::moves::{Admission, Entrant, Footprint, Loan, RecentKeys, Way};

const MAY_BE_RESENT: &[u8] =
    b"-UNCERTAIN this client is changing its gateway, and may be resending a write that ran; it was not run here\r\n";
/// For a stopover's client to load its map.
const REPLIES_KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct TicketCheck {
    /// With one moment by their clock, and by the connection's.
    recent: Option<(Arc<RecentKeys>, Time, Time)>,
    /// Kept until the requests that had tickets have ended, with the last of them once that is known.
    run: Option<(Arc<()>, Option<Tag>)>,
    /// For its [`Loan`].
    follows_ticket: u64,
    /// The last tickets that had been issued when its latest request started, and the last before its current send.
    used_after_ticket: u64,
    was_used_after_ticket: u64,
    /// The next request comes behind `ASKING`.
    is_marked: bool,
    doubt: Option<Box<Doubt>>,
    /// Of a stopover that has a fence. Callers that await them then make their next calls at the main port, which has none.
    keeps_replies_until: Option<Time>,
}

/// Writes that may have passed for redirected ones. A client that loads a map before it follows a redirect sends the real ones
/// along with its new calls. So equal writes that have arrived by then are refused, however long it takes to get to them.
#[derive(Default)]
struct Doubt {
    digests: BTreeSet<u64>,
    /// Among the connection's bytes, once its socket has been read dry.
    end: Option<u64>,
}

impl TicketCheck {
    pub fn note_dry(&mut self, bytes_read: u64) {
        if let Some(doubt) = &mut self.doubt {
            doubt.end.get_or_insert(bytes_read);
        }
    }

    fn recent(&mut self, backend: &mut impl Backend, now: Time) -> &(Arc<RecentKeys>, Time, Time) {
        self.recent
            .get_or_insert_with(|| backend.moves(|moves, theirs| (moves.tickets.recent.clone(), theirs, now)))
    }
}

impl<S> Connection<S> {
    pub(super) fn check_tickets(
        &mut self,
        request: &Request,
        may_wait: bool,
        backend: &mut impl Backend,
        now: Time,
    ) -> Gate {
        if !self.follows_redirects() {
            return Gate::Open;
        }
        if !self.is_in_a_pipeline && self.replies.awaits_none() {
            self.ticket_check.was_used_after_ticket = self.ticket_check.used_after_ticket;
        }
        let caller = self.caller(backend.source()).hash();
        let (recent, theirs, ours) = self.ticket_check.recent(backend, now);
        if !recent.may_have_tickets(caller) {
            recent.note(request, caller, *theirs + now.saturating_sub(*ours));
            // One that was issued meanwhile may have missed the note.
            if !recent.may_have_tickets(caller) {
                return self.gate_unticketed(request, backend);
            }
        }
        let run = self.ticket_check.run.as_ref().map(|(run, _)| run.clone()).unwrap_or_default();
        let entrant = Entrant { may_wait, ..self.entrant(request, caller, &run, now) };
        let (admission, is_fenced) = backend.moves(|moves, now| {
            let admission = moves.tickets.admit(&entrant, now);
            let is_fenced = moves.tickets.is_fenced(&entrant);
            match admission {
                // A doubtful one may be a new call.
                Admission::Ticketed
                    if entrant.is_at_a_stopover() || !(is_fenced || entrant.way == Way::Doubtful) =>
                {
                    moves.tickets.recent.note_caller(caller, now)
                }
                Admission::Ticketed | Admission::Free => moves.tickets.recent.note(request, caller, now),
                Admission::Wait | Admission::Overtaken | Admission::MayHaveRun | Admission::Repeat => {}
            }
            (admission, is_fenced)
        });
        if is_fenced && matches!(admission, Admission::Ticketed | Admission::Overtaken) {
            self.note_doubt(&entrant);
        }
        if matches!(admission, Admission::Free | Admission::Ticketed) {
            self.ticket_check.used_after_ticket = self.ticket_check.recent(backend, now).0.last_ticket();
        }
        match admission {
            Admission::Free => self.gate_unticketed(request, backend),
            Admission::Ticketed => {
                if is_fenced && self.is_stopping_over() {
                    self.ticket_check.keeps_replies_until.get_or_insert(now + REPLIES_KEPT_FOR);
                }
                self.ticket_check.run = Some((run, None));
                Gate::Open
            }
            Admission::Wait => Gate::Wait,
            // It may begin a pipeline whose end goes to the next gateway, where no ticket awaits its resend.
            Admission::Repeat if self.departure.as_ref().is_some_and(|it| it.has_another_map()) => {
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(OVERTAKEN))
            }
            Admission::Repeat => {
                self.note_end_of_loan(backend, now);
                Gate::SendAway(self.redirect_to_itself(request, backend))
            }
            // A loop's next `WATCH` can pass for the overtaken one, and every watcher is ready for an abort.
            Admission::Overtaken | Admission::MayHaveRun if request.is_watch() => {
                self.session.fail_watch();
                Gate::Open
            }
            Admission::Overtaken => {
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(OVERTAKEN))
            }
            Admission::MayHaveRun => {
                backend.metrics().cluster_down += 1;
                Gate::SendAway(Bytes::from_static(MAY_BE_RESENT))
            }
        }
    }

    /// A redirected write whose ticket is gone has been overtaken by the call that used that up.
    fn gate_unticketed(&mut self, request: &Request, backend: &mut impl Backend) -> Gate {
        let parsed = self.parsed_bytes();
        self.ticket_check.doubt.take_if(|it| it.end.is_some_and(|end| parsed > end));
        let TicketCheck { is_marked, doubt, .. } = &self.ticket_check;
        let may_be_redirected = *is_marked && self.may_mark_its_resends()
            || doubt.as_ref().is_some_and(|it| it.digests.contains(&digest(request)));
        if !(may_be_redirected && request.may_write()) {
            return Gate::Open;
        }
        backend.metrics().cluster_down += 1;
        Gate::SendAway(Bytes::from_static(OVERTAKEN))
    }

    /// Due when a request has raised a fence, or met one.
    fn note_doubt(&mut self, entrant: &Entrant) {
        if !entrant.is_at_a_stopover() && entrant.loan.is_none() && entrant.footprint.is_write {
            let doubt = self.ticket_check.doubt.get_or_insert_default();
            doubt.digests.insert(entrant.digest);
            doubt.end = None;
        }
    }

    /// A pool also sends `ASKING` for a request that was never redirected from another gateway.
    pub(super) fn may_mark_its_resends(&self) -> bool {
        self.takes_notices() && !self.current_library().is_pooled
    }

    /// Due after each command. `ASKING` covers a whole transaction.
    pub(super) fn note_asking(&mut self) {
        if self.deferred.is_none() && !self.session.is_in_a_transaction() {
            self.ticket_check.is_marked = self.session.last_command() == Some("asking");
        }
    }

    /// `ASK` leaves the client's map alone, but fails if the node has just left that, as the unlisted port soon does.
    fn redirect_to_itself(&self, request: &Request, backend: &mut impl Backend) -> Bytes {
        let gateway = backend.moves(|moves, _| moves.myself);
        let node = self.side_port.map_or(gateway, |side| side.at(gateway));
        let kind = if self.side_port == Some(SidePort::UNLISTED) { "MOVED" } else { "ASK" };
        format!("-{kind} {} {}:{}\r\n", request.slot(), node.ip(), node.port()).into()
    }

    fn has_no_other_request(&self) -> bool {
        self.has_no_backlog() && self.replies.awaits_none()
    }

    /// Due when the gateway answers a command itself. After a lone one, such as a login or `ASKING`, a new call begins.
    pub(super) fn note_end_of_loan(&mut self, backend: &mut impl Backend, now: Time) {
        if self.has_no_other_request() && self.current_library().may_split_a_pipeline {
            self.ticket_check.follows_ticket = self.ticket_check.recent(backend, now).0.last_ticket();
        }
    }

    /// For a redirected request that is refused on other grounds, so that its next try isn't.
    pub(super) fn forfeit_ticket(&mut self, request: &Request, backend: &mut impl Backend, now: Time) {
        let run = Arc::default();
        let entrant = self.entrant(request, self.caller(backend.source()).hash(), &run, now);
        if backend
            .moves(|moves, now| moves.tickets.refuse(&entrant, now) && moves.tickets.is_fenced(&entrant))
        {
            self.note_doubt(&entrant);
        }
    }

    fn entrant<'a>(&self, request: &Request, caller: u64, run: &'a Arc<()>, now: Time) -> Entrant<'a> {
        let library = self.current_library();
        let way = if self.may_be_stopping_over() {
            Way::Stopover { has_been_here: self.stopover.came_from_the_main_port }
        } else if (library.resends_in_any_order || self.is_nameless())
            && self.side_port == Some(SidePort::UNLISTED)
        {
            Way::Stopover { has_been_here: true }
        } else if self.ticket_check.is_marked && self.may_mark_its_resends() {
            Way::Marked
        } else if !(self.is_nameless() || library.is_pooled || library.resends_in_any_order) {
            Way::Doubtful
        } else {
            Way::Plain
        };
        let (footprint, age) = (Footprint::of(request, caller), now.saturating_sub(self.last_read));
        let may_share_its_connection =
            self.is_a_cluster_library() && !self.is_redis_py() && !self.library.resends_in_any_order;
        let may_be_split =
            library.may_split_a_pipeline && !(request.is_transaction() || self.session.is_watching());
        let loan = Loan {
            follows_ticket: self.ticket_check.follows_ticket,
            was_used_after_ticket: self.ticket_check.was_used_after_ticket,
            is_lone: self.has_no_other_request() && self.last_pipeline.has_one_command(),
        };
        Entrant {
            caller,
            digest: digest(request),
            footprint,
            age,
            run,
            may_wait: false,
            may_share_its_connection,
            has_stayed: self.is_nameless() && self.has_run_requests(),
            may_be_scattered: self.may_have_scattered_calls(),
            way,
            loan: may_be_split.then_some(loan),
        }
    }

    pub(super) fn keeps_replies_of_stopover(&self) -> bool {
        self.ticket_check.keeps_replies_until.is_some() && self.is_stopping_over()
    }

    /// Returns when to look again.
    pub(super) fn review_ticket_check(&mut self, now: Time) -> Option<Time> {
        // Only a read shows that nothing more has arrived.
        self.is_readable |= self.ticket_check.doubt.as_ref().is_some_and(|it| it.end.is_none());
        let Self { ticket_check, replies, last_run, .. } = self;
        ticket_check.run.take_if(|(_, last)| {
            *last = last.or(*last_run);
            last.is_none_or(|tag| !replies.awaits(tag))
        });
        ticket_check.keeps_replies_until.take_if(|until| *until <= now);
        ticket_check.keeps_replies_until
    }
}
