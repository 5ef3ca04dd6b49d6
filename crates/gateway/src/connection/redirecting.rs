//! Holds each `MOVED` back until its request has a [ticket](crate::moves), and refuses a request that gets none.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::format::Feature;
use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Operation;
use ebb_resp::{Request, SPARE_SLOT};

use super::arrival::digest;
use super::departure::{Departure, State};
use super::late_login::LateLogin;
use super::verdict::BEFORE_AN_ORDER;
use super::{Backend, Connection, Socket};
use crate::block::SidePort;
use crate::forward::Tag;
use crate::moves::{Answer, Application, DELIVER_WITHIN, Doubted, EqualWrites, Footprint, Redirected};

pub const OVERTAKEN: &[u8] =
    b"-UNCERTAIN not run, though later requests may have: this client is changing its gateway\r\n";
/// redis-rs follows `MOVED` on a connection that it drops when its next map has loaded. After this it loads the map first.
pub const RELOAD: &[u8] = b"-READONLY not run: another gateway is to serve this client; load a new map\r\n";
/// For a ticket, out of the time that is kept for a reply to reach its client.
pub(super) const LEAST_WAIT: Duration = Duration::from_millis(200);
const MOST_HELD_KEYS: usize = 1 << 16;
/// Applications whose redirects leave together. A stream always has another.
const MOST_TOGETHER: usize = 8;
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(2);
/// A client that sends here this long after a refusal has read that, and no notice has moved it.
const STAYS_AFTER: Duration = Duration::from_millis(500);

/// node-redis closes its connection within 5 s of a notice. Until then, what comes may have been sent before that,
/// or before a redirect.
const TO_HEED_A_NOTICE: Duration = Duration::from_secs(10);

/// Where a request is redirected to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Target {
    pub gateway: SocketAddr,
    /// One of its ports.
    pub node: SocketAddr,
    /// No later request of the client can have run there before then.
    pub since: Time,
}

struct Held {
    tag: Tag,
    slot: u16,
    digest: u64,
    target: Target,
    is_write: bool,
    is_watch: bool,
    deadline: Time,
}

#[derive(Default)]
pub(super) struct Redirects {
    unasked: VecDeque<(Held, Redirected)>,
    /// One application is open at a time, so that tickets are issued in order.
    asked: Option<(Vec<Held>, Answer)>,
    /// These wait for the rest. valkey-glide can hang for good if it gets a second `MOVED` just as it has loaded a map.
    answered: Vec<(Vec<Held>, Answer)>,
    first_refused_at: Option<Time>,
    last_sent_at: Option<Time>,
    /// The gateway reaches too few others to count on an answer.
    is_cut_off: bool,
    /// Its redirects to a stopover name the [`SPARE_SLOT`], so that no new call can come between their resends.
    names_the_spare_slot: bool,
}

fn moved(slot: u16, node: SocketAddr, must_reload: bool) -> Bytes {
    if must_reload {
        RELOAD.into()
    } else {
        format!("-MOVED {slot} {}:{}\r\n", node.ip(), node.port()).into()
    }
}

impl<S> Connection<S> {
    pub(super) fn redirect(
        &mut self,
        request: &Request,
        mut target: Target,
        backend: &mut impl Backend,
        (came, now): (Time, Time),
    ) {
        backend.metrics().moved += 1;
        let caller = self.caller(backend.source());
        let footprint = Footprint::of(request, caller.hash());
        let must_reload = self.current_library().resends_in_any_order && request.is_watch();
        if footprint.named_keys().is_empty() || !Guard::RedirectsNeedTickets.holds() {
            return self.replies.push(moved(request.slot(), target.node, must_reload));
        }
        let is_heard = !self.closing.has_ended_its_stream();
        if let Some(departure) = self.departure.as_mut().filter(|_| self.library.stops_over && is_heard) {
            departure
                .place_in_maps
                .get_or_insert_with(|| backend.moves(|moves, _| moves.stopovers.leave(caller)));
        }
        // A redirect doesn't change its map, so none of its new calls can pass for a redirected one there.
        // But a watch is on its connection to the main port.
        let needs_no_watch = !(request.is_watch() || request.is_transaction());
        let has_its_own_port = self.resends_at_the_unlisted_port(target.gateway, backend)
            || self.is_a_nameless_newcomer(target.gateway, backend);
        if is_heard && needs_no_watch && has_its_own_port {
            target.node = SidePort::UNLISTED.at(target.gateway);
        }
        let held = Held {
            tag: self.replies.reserve(size_of_val(footprint.named_keys()), false),
            slot: request.slot(),
            digest: digest(request),
            target,
            is_write: footprint.is_write,
            is_watch: request.is_watch(),
            deadline: self.end_of_wait(came).clamp(now + LEAST_WAIT, now + 2 * DELIVER_WITHIN),
        };
        let redirects = self.redirects.get_or_insert_default();
        let request = Redirected { digest: held.digest, footprint };
        redirects.unasked.push_back((held, request));
    }

    /// Whether the request is its first, and alone. Each run of a script sends such a one, so at the main port their
    /// fences would last for as long as the seal.
    fn is_a_nameless_newcomer(&self, successor: SocketAddr, backend: &mut impl Backend) -> bool {
        let is_first = !self.has_run_requests() && self.redirects.is_none() && self.has_no_backlog();
        self.is_nameless()
            && is_first
            && backend.has_side_ports(successor)
            && backend.moves(|moves, _| moves.features.has(Feature::RedirectFences))
    }

    pub(super) fn is_nameless(&self) -> bool {
        !(self.is_a_cluster_library() || self.takes_notices())
    }

    pub(super) fn holds_redirects(&self) -> bool {
        self.redirects.as_ref().is_some_and(|it| it.asked.is_some() || !it.unasked.is_empty())
    }

    /// Whether what it sends may have left before a redirect of this move reached it.
    pub(super) fn may_cross_a_redirect(&self, since: Time) -> bool {
        let sent_at = self.redirects.as_ref().and_then(|it| it.last_sent_at).filter(|at| *at >= since);
        self.holds_redirects() || sent_at.is_some_and(|at| self.last_read < at + TO_HEED_A_NOTICE)
    }

    /// They ask nothing of the members, so they may pass the window.
    pub(super) fn may_hold_more_redirects(&self) -> bool {
        self.holds_redirects()
            && !self.has_requests_under_way()
            && self.replies.open().max(self.replies.awaited_bytes() / size_of::<u64>()) < MOST_HELD_KEYS
    }

    pub(super) fn has_tickets_to_apply_for(&self) -> bool {
        self.redirects.as_ref().is_some_and(|it| it.asked.is_none() && !it.unasked.is_empty())
    }

    /// A notice moves it, so its new calls may reach the successor long before a redirected one with the same words. After
    /// `ASK`, that one comes behind `ASKING`. Any other client needs `MOVED` to move, or has no call out while it follows that.
    fn is_to_mark_its_resends(&self) -> bool {
        let may_heed_its_notice =
            |it: &Departure| it.notified_at.is_none_or(|at| self.last_read < at + TO_HEED_A_NOTICE);
        self.may_mark_its_resends()
            && (self.is_its_clients_only() || self.pauses.has_sent_ahead)
            && self.departure.as_deref().is_some_and(may_heed_its_notice)
    }

    /// For how long it has gone on sending here since its first refusal in this move.
    fn has_stayed_for(&self, since: Time) -> Option<Duration> {
        let notified_at = self.departure.as_ref().and_then(|it| it.notified_at);
        if !self.library.is_pooled && notified_at.is_some_and(|at| self.last_read < at + TO_HEED_A_NOTICE) {
            return None;
        }
        self.last_read.checked_sub(self.redirects.as_ref()?.first_refused_at.filter(|at| *at >= since)?)
    }

    fn doubted(&self) -> Doubted {
        let cut =
            self.departure.as_deref().filter(|it| self.may_be_cut_from_a_pipeline(it) && !it.pilot.has_come);
        if let Some(Departure { state, pilot, .. }) = cut.filter(|_| !self.closing.has_ended_its_stream()) {
            let holds_later_replies = *state == State::Piloting && pilot.end < Some(self.bytes_read);
            if holds_later_replies { Doubted::AllWritesUnlessResent } else { Doubted::AllWrites }
        } else if !self.library.is_pooled {
            // Nothing shows that a client awaits its replies: this may be the first time that it doesn't.
            Doubted::EqualRequests
        } else {
            Doubted::Nothing
        }
    }

    /// Whether ioredis may make a new call after it has read some of the redirects that are held, and before the rest.
    fn may_call_amid_redirects(&self, node: SocketAddr, have_some_left: bool) -> bool
    where
        S: Socket,
    {
        let count = self
            .redirects
            .as_ref()
            .map_or(0, |it| it.unasked.len() + it.answered.iter().map(|(held, _)| held.len()).sum::<usize>());
        let bytes = count * moved(u16::MAX, node, false).len();
        let is_a_stream = self.departure.as_ref().is_some_and(|it| it.is_a_stream);
        let may_come_in_parts =
            || have_some_left || self.socket.segment_bytes().is_ok_and(|segment| bytes > segment);
        is_a_stream && count > 1 || self.pauses.has_sent_ahead && may_come_in_parts()
    }

    /// Due before an application for ioredis's stopover. Returns whether a new call could still shift equal writes there,
    /// as when a proxy cuts their redirects. With only two, a fence refuses the second.
    fn keep_new_calls_from_stopover(&mut self, have_some_left: bool) -> bool {
        let redirects = &mut **self.redirects.get_or_insert_default();
        let answered = redirects.answered.iter().flat_map(|(held, _)| held);
        let together = Vec::from_iter(answered.chain(redirects.unasked.iter().map(|(held, _)| held)));
        // The rest of a pipeline must get the same redirect as its start.
        if !have_some_left {
            redirects.names_the_spare_slot = self.has_a_spare_slot && together.len() > 1;
        }
        let may_be_followed = |it: &&&Held| !redirects.names_the_spare_slot || it.slot == SPARE_SLOT;
        let writes = together.iter().filter(may_be_followed).filter(|it| it.is_write);
        let mut digests = Vec::from_iter(writes.map(|it| it.digest));
        digests.sort_unstable();
        digests.windows(3).any(|it| it[0] == it[2])
    }

    /// Due after requests have been parsed.
    pub(super) fn apply_for_tickets(&mut self, backend: &mut impl Backend, now: Time)
    where
        S: Socket,
    {
        let next = self.redirects.as_ref().filter(|it| it.asked.is_none()).and_then(|it| it.unasked.front());
        let Some(&(Held { target: Target { gateway, node, since }, .. }, _)) = next else {
            return;
        };
        let (library, is_unlisted) = (self.current_library(), |node| node == SidePort::UNLISTED.at(gateway));
        let is_for_a_stopover =
            (library.stops_over || library.resends_in_any_order || self.is_nameless()) && is_unlisted(node);
        let have_some_left = self.redirects.as_ref().and_then(|it| it.last_sent_at) >= Some(since);
        let may_be_shifted =
            library.stops_over && is_for_a_stopover && self.keep_new_calls_from_stopover(have_some_left);
        let (can_fence, is_cut_off, hand_over_age) = backend.moves(|moves, now| {
            (moves.features.has(Feature::RedirectFences), moves.is_cut_off, now - moves.hand_over_began)
        });
        // Its request may have waited for this connection for longer than that has lasted.
        let may_be_older =
            self.may_send_ahead() && self.departure.is_some() && !self.closing.has_ended_its_stream();
        let least_age = if may_be_older { hand_over_age + BEFORE_AN_ORDER } else { Duration::ZERO };
        let mut application = Application {
            caller: self.caller(backend.source()),
            connection: self.session.id(),
            age: now.saturating_sub(since).max(least_age),
            counts_from_login: matches!(self.late_login, LateLogin::NotedAt(it) if it == gateway),
            is_for_a_stopover,
            // Its stopover may have had later calls by now.
            may_be_scattered: self.may_have_scattered_calls()
                || library.stops_over && is_for_a_stopover && have_some_left,
            equal_writes: match library {
                _ if library.resends_in_any_order => EqualWrites::MaySwap,
                _ if may_be_shifted
                    || is_for_a_stopover && self.may_call_amid_redirects(node, have_some_left) =>
                {
                    EqualWrites::MayShift
                }
                _ if library.is_pooled || is_for_a_stopover => EqualWrites::KeepTheirOrder,
                _ => EqualWrites::MayShift,
            },
            must_move: self.has_stayed_for(since) >= Some(STAYS_AFTER) || self.closing.has_ended_its_stream(),
            doubted: if can_fence { self.doubted() } else { Doubted::Nothing },
            requests: Vec::new(),
        };
        let redirects = &mut **self.redirects.get_or_insert_default();
        redirects.is_cut_off = is_cut_off;
        let Redirects { unasked, asked, .. } = redirects;
        let held;
        let goes_along = |it: Target| it.gateway == gateway && is_unlisted(it.node) == is_unlisted(node);
        (held, application.requests) =
            std::iter::from_fn(|| unasked.pop_front_if(|(it, _)| goes_along(it.target))).unzip();
        *asked = Some((held, backend.moves(|moves, now| moves.applications.make(gateway, application, now))));
    }

    /// Returns when to look again.
    pub(super) fn review_redirects(&mut self, now: Time) -> Option<Time> {
        let Redirects { unasked, asked, answered, .. } = &mut **self.redirects.as_mut()?;
        let Some((held, answer)) = asked.take_if(|(held, it)| it.get().is_some() || now >= held[0].deadline)
        else {
            return asked.as_ref().map(|_| now + LOOK_EVERY);
        };
        let awaits_more = answer.get().is_some() && !unasked.is_empty() && answered.len() < MOST_TOGETHER;
        if let Some((next, _)) = unasked.front_mut().filter(|_| awaits_more) {
            next.deadline = next.deadline.min(held[0].deadline);
        }
        answered.push((held, answer));
        if !awaits_more {
            std::mem::take(answered).into_iter().for_each(|(held, it)| self.send_redirects(held, &it, now));
        }
        None
    }

    fn send_redirects(&mut self, held: Vec<Held>, answer: &Answer, now: Time) {
        for (place, Held { tag, slot, digest, target, is_write, is_watch, .. }) in
            held.into_iter().enumerate()
        {
            let may_go = match answer.get() {
                Some(issued) => issued.get(place) == Some(&true),
                None if !self.redirects.as_ref().is_some_and(|it| it.is_cut_off) => false,
                // To the others this gateway is dead, and it must not keep its clients for ever.
                None => {
                    !is_write
                        || self.has_stayed_for(target.since).is_some()
                            && self.replies.open() == 1
                            && place == 0
                }
            };
            if may_go {
                self.redirects.get_or_insert_default().last_sent_at = Some(now);
                if answer.get().is_some() {
                    self.closing.note_redirect(target.gateway, digest, now);
                }
            } else {
                if is_watch && self.watching.is_elsewhere {
                    self.session.fail_watch();
                }
                let refused_at = &mut self.redirects.get_or_insert_default().first_refused_at;
                *refused_at = refused_at.filter(|at| *at >= target.since).or(Some(now));
            }
            let must_reload = is_watch && self.library.resends_in_any_order;
            let names_the_spare_slot = self.redirects.as_ref().is_some_and(|it| it.names_the_spare_slot)
                && target.node == SidePort::UNLISTED.at(target.gateway);
            let slot = if names_the_spare_slot { SPARE_SLOT } else { slot };
            let reply = match may_go {
                true if answer.get().is_some() && !is_watch && self.is_to_mark_its_resends() => {
                    format!("-ASK {slot} {}:{}\r\n", target.node.ip(), target.node.port()).into()
                }
                true => moved(slot, target.node, must_reload),
                false => OVERTAKEN.into(),
            };
            self.replies.fill(tag, reply);
        }
    }
}
