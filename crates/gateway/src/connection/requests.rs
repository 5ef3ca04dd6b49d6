//! A connection's requests on their way from its input to the forwarder.

use ebb_protocol::Time;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, Step};

use super::gate::{CUT_OFF, OLD_MAP};
use super::hold::Hold;
use super::input::Input;
use super::redirecting::OVERTAKEN;
use super::replies::{BACKLOG_BYTES, NO_ROOM};
use super::stopover::DROPPED;
use super::transfer::release;
use super::verdict::Gate;
use super::{ALLOWANCE, Backend, Connection, Socket};
use crate::forward::Submission;

/// A reply from the gateway itself that is larger takes more room than a refusal is worth.
const SHORT_REPLY_BYTES: usize = 256;

impl<S: Socket> Connection<S> {
    /// Stops at a login, which has to be admitted first.
    pub fn start_requests(
        &mut self,
        backend: &mut impl Backend,
        burst: &mut Vec<Submission<Request>>,
        most_steps: usize,
        now: Time,
    ) {
        self.review_gathering(now);
        if self.has_hung_up_late(now) && self.reads_after_hanging_up() {
            self.refuse(DROPPED);
        }
        let was_at_rest = !self.is_in_a_pipeline && self.replies.awaits_none();
        if was_at_rest {
            self.replies.begin_pipeline();
            self.last_pipeline.end_part();
        }
        let since = self.waits_since(now);
        let (mut steps, taken_before) = (0, self.taken);
        while steps < most_steps && self.has_requests_to_parse() && !self.awaits_admission() {
            let (before, viewer) = (self.input.len(), backend.viewer(&self.session));
            let begins_a_send =
                before == self.last_read_bytes && self.session.is_at_rest() && self.deferred.is_none();
            let was_deferred = self.deferred.is_some();
            let (step, came) = match self.deferred.take() {
                Some(deferred) => (Some(Step::Run(deferred.request)), deferred.since),
                None => (self.session.next(self.input.front(), &backend.front(viewer)), since),
            };
            if step.is_some() {
                self.last_pipeline.note(self.parsed_bytes(), came);
            }
            self.end_watches(step.as_ref(), backend);
            self.note_role();
            self.taken += before - self.input.len();
            self.needs_bytes =
                step.is_none() && !self.input.has_more_than_its_front() || self.input.is_empty();
            steps += usize::from(step.is_some());
            let step = step.and_then(|step| {
                let replies = (&mut self.replies, backend.kept_replies());
                self.greeting.pass(step, &self.session, self.has_been_answered, replies, now)
            });
            if matches!(step, Some(Step::Run(_))) {
                self.dismiss_if_frozen(now);
            }
            let is_small = |reply: &[u8]| {
                reply.len() <= SHORT_REPLY_BYTES && self.replies.held_bytes() < 2 * BACKLOG_BYTES
            };
            let has_a_command = step.is_some();
            match step {
                Some(Step::Run(request)) if self.parting.is_some() => self.note_crossing(&request, backend),
                _ if self.parting.is_some() => {}
                None => self.drop_refused_part(backend, now),
                Some(Step::Run(request)) if self.awaits_other_ends(now) => self.defer(request, came, now),
                Some(_) if self.dismissal.is_some() => self.push_refusal(None, backend, now),
                Some(Step::Reply(reply)) if !self.is_refusing() || is_small(&reply) => {
                    self.note_end_of_loan(backend, now);
                    self.note_hints(backend);
                    self.replies.push(reply);
                }
                Some(Step::Close(reply)) => {
                    self.watching.has_quit |= !reply.starts_with(b"-");
                    self.replies.push(reply);
                    self.end();
                }
                Some(Step::Run(request)) if self.is_refusing() => {
                    self.push_refusal(Some(&request), backend, now)
                }
                Some(_) if self.is_refusing() => self.push_refusal(None, backend, now),
                Some(Step::Reply(_)) => unreachable!("it was pushed or refused"),
                Some(Step::Inspect(inspection)) => backend.inspect(self.replies.reserve_window(), inspection),
                // Its client has two masters, and may add their counts up.
                Some(Step::CountKeys) if self.is_stopping_over() => self.replies.push(OLD_MAP.into()),
                Some(Step::CountKeys) if self.may_count_twice(backend) => self.replies.push(OVERTAKEN.into()),
                Some(Step::CountKeys) => backend.count_keys(self.replies.reserve(0, false)),
                Some(Step::Run(mut request)) => {
                    let gate = self.decide(&mut request, begins_a_send, backend, came, now);
                    let since = if was_deferred { self.waits_since_deferral(came).min(since) } else { since };
                    match self.overrule_for_a_resend(gate, &request, backend, now) {
                        Gate::Open if request.needs_a_join() => {
                            let (parts, join) = request.split();
                            self.replies.join(parts.len(), join);
                            burst.extend(parts.into_iter().enumerate().map(|(place, part)| Submission {
                                is_a_later_part: place > 0,
                                ..self.submission(part, since, now)
                            }));
                        }
                        Gate::Open => burst.push(self.submission(request, since, now)),
                        Gate::Wait => self.defer(request, came, now),
                        Gate::Close => self.end(),
                        Gate::Refuse => {
                            let doubt = self.doubt_of_refusal(Some(&request), backend, now);
                            self.replies.push_refusal(doubt.unwrap_or(CUT_OFF), true);
                        }
                        // A client that followed a redirect would run its transaction with no watch.
                        Gate::Redirect(target) => match request.aborted_reply() {
                            Some(reply) => self.replies.push(reply),
                            None => self.redirect(&request, target, backend, (came, now)),
                        },
                        Gate::SendAway(reply) => self.replies.push(request.aborted_reply().unwrap_or(reply)),
                    }
                }
            }
            if has_a_command {
                self.note_asking();
            }
        }
        if self.input.is_empty() {
            release(self.input.front());
        }
        self.end_pilot(backend, now);
        self.report_late_login(backend, now);
        self.apply_for_tickets(backend, now);
        self.ask_before_closing(backend, now);
        self.library = self.current_library();
        let more_follows = self.is_readable && !self.is_ending || !self.has_no_backlog();
        self.is_in_a_pipeline = more_follows;
        self.sends.classify(burst, self.taken - taken_before, more_follows.then_some(self.input.len()));
        if !(more_follows || self.withholds_a_refusal()) {
            (self.hold, self.was_in_transit) = (Hold::default(), false);
        }
        let is_lone = was_at_rest && steps == 1 && !more_follows;
        if steps > 0 {
            self.last_pipeline.note_burst(was_at_rest, is_lone, self.last_read_bytes);
        }
        if burst.is_empty() && self.replies.awaits_none() {
            return;
        }
        // A stock client follows the redirect of a lone command. That of a pipeline or a transaction it may not.
        if self.library.is_redirected {
            for Submission { operation, is_elsewhere, is_redirectable, .. } in burst.iter_mut() {
                *is_elsewhere = is_lone && backend.is_elsewhere(operation.slot());
                *is_redirectable = !operation.is_scan()
                    && !self.session.is_watching()
                    && operation.aborted_reply().is_none();
            }
        }
        let patience = self.library.patience;
        if std::mem::replace(&mut self.patience, patience) != patience {
            backend.set_patience(patience);
        }
        backend.submit(burst, now);
    }

    /// Has it close once its replies so far are sent.
    pub fn end(&mut self) {
        (self.is_ending, self.needs_bytes, self.input) = (true, true, Input::default());
    }

    fn submission(&mut self, operation: Request, since: Time, now: Time) -> Submission<Request> {
        self.ignores_redirects |= !self.has_been_answered;
        let may_write = operation.may_write();
        self.has_sent_a_write |= may_write;
        self.hold.has_written |= may_write;
        let tag = self.replies.reserve(operation.bytes(), operation.may_return_values());
        if may_write {
            self.replies.note_write(tag);
        }
        if operation.is_scan() {
            self.replies.note_page(tag, now);
        } else {
            self.last_run = Some(tag);
        }
        Submission { bytes: operation.bytes(), ..Submission::new(tag, operation, since) }
    }

    /// When the timeout began to run for the requests that start now.
    fn waits_since(&self, now: Time) -> Time {
        match self
            .hold
            .since
            .filter(|_| self.library.times_out || self.was_in_transit || self.hold.pace.uses_reserve)
        {
            held if !self.library.patience.is_renewed => held.unwrap_or(self.last_read),
            held => held.map_or(now, |since| since.max(self.last_written)),
        }
    }

    /// The same for a request that came at `came`, and has waited at the gate. Its client's timeout has run meanwhile.
    fn waits_since_deferral(&self, came: Time) -> Time {
        let library = self.current_library();
        if library.longest_wait_in_a_move() > library.patience.usual {
            // ioredis 5 has no timeout, and a stopover outlasts its patience.
            Time::MAX
        } else if library.patience.is_renewed {
            came.max(self.last_written)
        } else {
            came
        }
    }

    fn drop_refused_part(&mut self, backend: &mut impl Backend, now: Time) {
        if self.is_refusing() && self.session.drop_unfinished(ALLOWANCE, NO_ROOM) {
            self.push_refusal(None, backend, now);
        }
    }

    fn push_refusal(&mut self, request: Option<&Request>, backend: &mut impl Backend, now: Time) {
        backend.metrics().cluster_down += 1;
        let doubt = self.doubt_of_refusal(request, backend, now);
        let error = doubt.or(self.dismissal().map(|it| it.refusal)).or(self.hold.refusal);
        self.replies.push_refusal(error.unwrap_or(NO_ROOM), self.withholds_a_refusal());
    }

    /// So that the client falls silent where its pipeline ends.
    fn withholds_a_refusal(&self) -> bool {
        self.is_refusing() && (self.library.is_pooled || self.dismissal.is_some())
    }
}
