//! Spares a client that was idle through a seal the refusals that its neighbours would cost it.
//!
//! A [ticket](crate::moves) is refused if its keys have been used at the successor since the move began. But a pipeline that takes
//! all its connections before it sends anything has sent nothing while one of them logs in. So that login's reply waits until the
//! successor has noted the moment, and only later uses count. The pool is prompted to replace its idle connections.

use std::net::SocketAddr;

use bytes::Bytes;
use ebb_protocol::Time;

use super::departure::Departure;
use super::orders::Stage;
use super::redirecting::{LEAST_WAIT, LOOK_EVERY};
use super::{Backend, Connection};
use crate::moves::{Answer, Application};

/// A client skips it. A pool that finds it on an idle connection opens another.
const STALE: &[u8] = b">1\r\n$5\r\nstale\r\n";

#[derive(Default)]
pub(super) enum LateLogin {
    #[default]
    No,
    Prompted,
    /// Its reply is kept back until then.
    Kept(Time, Option<(SocketAddr, Answer)>),
    NotedAt(SocketAddr),
}

impl<S> Connection<S> {
    /// Due after requests have been parsed, and before `library` follows them.
    pub(super) fn report_late_login(&mut self, backend: &mut impl Backend, now: Time) {
        let Some(order) = self.departure.as_ref().map(|it| it.order).filter(|it| it.is_seal) else { return };
        let has_just_named_itself = self.current_library().connects_first && !self.library.connects_first;
        if has_just_named_itself && self.redirects.is_none() && self.has_no_backlog() {
            self.late_login = LateLogin::Kept(now + LEAST_WAIT, None);
        }
        let (caller, connection) = (self.caller(backend.source()), self.session.id());
        if let (LateLogin::Kept(_, asked @ None), Some(to)) = (&mut self.late_login, order.to) {
            let report = Application { connection, counts_from_login: true, ..Application::question(caller) };
            *asked = Some((to, backend.moves(|moves, now| moves.applications.make(to, report, now))));
        }
    }

    pub(super) fn has_a_login_to_report(&self) -> bool {
        matches!(self.late_login, LateLogin::Kept(_, None))
            && self.departure.as_ref().is_some_and(|it| it.order.is_seal && it.order.to.is_some())
    }

    /// Returns when to look again.
    pub(super) fn review_late_login(&mut self, now: Time) -> Option<Time> {
        self.late_login = match &self.late_login {
            LateLogin::Kept(_, Some((to, answer))) if answer.get().is_some() => LateLogin::NotedAt(*to),
            LateLogin::Kept(until, _) if now < *until => return Some(now + LOOK_EVERY),
            LateLogin::Kept(..) => LateLogin::Prompted,
            _ => return None,
        };
        None
    }

    pub(super) fn prompt_late_login(&mut self, departure: &Departure) {
        let is_over = departure.order.is_seal && departure.order.stage >= Stage::Redirect;
        let is_unused = self.is_idle() && !self.is_readable && !departure.is_redirected;
        if is_over
            && is_unused
            && self.library.connects_first
            && self.session.speaks_resp3()
            && matches!(self.late_login, LateLogin::No)
        {
            self.replies.push_unasked(&Bytes::from_static(STALE));
            // Or it would pass for a late reply, and the pool's close for a timeout.
            self.notice_bytes = STALE.len();
            self.late_login = LateLogin::Prompted;
        }
    }
}
