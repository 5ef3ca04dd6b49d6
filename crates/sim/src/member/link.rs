//! A member's session with the coordinators' leader. It finds any member that believes it leads, a
//! deposed one too.

use std::time::Duration;

use ebb_member::core::Measured;
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Order, Report};
use ebb_protocol::waits::Load;
use ebb_protocol::{BootId, MemberId, Time};
use tracing::{debug, trace};

use super::{Input, Process, Seat};
use crate::environment::{Environment, Site, millis};
use crate::world::{Event, World};

/// After this much quiet, a newer leader is taken if there is one.
const SUSPICION: Duration = millis(700);
const LONGEST_SILENCE: Duration = millis(5700);

#[derive(Clone, Copy)]
pub struct Link {
    session: u64,
    leader: (MemberId, BootId),
    term: u64,
    heard: Time,
    /// Sessions in a row that ended before their first order.
    tries: u32,
}

impl Process {
    fn send_to_leader(&self, report: Option<Report>, env: &mut Environment) {
        if let Some(Link { session, leader: (leader, boot), .. }) = self.link {
            let event = Event::Member(leader, Some(boot), Input::Report(session, report));
            env.send_in_order(Site::Member(self.id.0), Site::Member(leader), (session, true), event);
        }
    }

    pub(super) fn report(&self, report: Report, env: &mut Environment) {
        self.send_to_leader(Some(report), env);
    }

    pub(super) fn hang_up(&mut self, env: &mut Environment) {
        self.send_to_leader(None, env);
        self.link = None;
    }

    fn send_heartbeat(&mut self, env: &mut Environment) {
        let disk = DiskSpace { id: self.id.0.0, size: 1 << 40, free: 1 << 40, ..DiskSpace::default() };
        let heartbeat =
            self.node.heartbeat(Measured { disk, copied_bytes: self.copied_bytes, load: Load::default() });
        self.report(heartbeat, env);
    }
}

impl World {
    /// A member that leads in `least_term` or later, as far as it knows, and that `from` can connect to.
    pub fn find_leader(&mut self, from: Site, least_term: u64) -> Option<((MemberId, BootId), u64)> {
        let leading = self.members.values().filter_map(|member| {
            let process = member.awake()?;
            Some((process.id, process.seat.as_ref()?.core.serving_term()?))
        });
        let usable = |((leader, _), term): &(_, u64)| {
            *term >= least_term && self.env.connects(from, Site::Member(*leader))
        };
        let found: Vec<_> = leading.filter(usable).collect();
        self.env.pick(found)
    }

    pub(super) fn seek_leader(&mut self, id: MemberId, tries: u32) {
        match self.find_leader(Site::Member(id), 0) {
            Some((leader, term)) => self.open_session(id, leader, term, tries),
            None => self.seek_again(id, tries + 1),
        }
    }

    fn seek_again(&mut self, id: MemberId, tries: u32) {
        let (process, env) = self.running(id);
        let pause = env.up_to(millis(15) * (tries + 1).min(20));
        env.remind(process.id, pause, Input::SeekLeader(tries));
    }

    fn open_session(&mut self, id: MemberId, leader: (MemberId, BootId), term: u64, tries: u32) {
        debug!("opens a session with {} in term {term}", leader.0);
        let (process, env) = self.running(id);
        let (session, me) = (env.new_id(), process.id);
        process.hang_up(env);
        process.link = Some(Link { session, leader, term, heard: env.now, tries });
        let registration = process.node.register();
        process.room = Order::Room(Default::default());
        process.report(registration, env);
        process.send_heartbeat(env);
        self.running(leader.0).0.seat.as_mut().expect("a leader has a seat").sessions.insert(session, me);
    }

    /// Ends the session from the member's side, if it has one.
    pub fn break_session(&mut self, id: MemberId) {
        if let Some(link) = self.process(id).and_then(|process| process.link) {
            let (process, env) = self.running(id);
            process.hang_up(env);
            self.seek_again(id, link.tries + 1);
        }
    }

    /// The member's orders come late, while its reports flow.
    pub fn hold_orders(&mut self, id: MemberId, length: Duration) {
        if let Some(link) = self.process(id).and_then(|process| process.link) {
            self.env.congest((link.session, false), length);
        }
    }

    pub(super) fn take_order(&mut self, id: MemberId, session: u64, order: Option<Order>) {
        let (process, env) = self.running(id);
        let Some(link) = process.link.as_mut().filter(|link| link.session == session) else { return };
        let Some(order) = order else { return self.break_session(id) };
        trace!("{order:?}");
        (link.heard, link.tries) = (env.now, 0);
        if matches!(order, Order::Room(_)) {
            process.room = order.clone();
        }
        process.node.obey(order);
    }

    pub(super) fn heartbeat(&mut self, id: MemberId) {
        let (process, env) = self.running(id);
        env.remind(process.id, HEARTBEAT_INTERVAL, Input::Heartbeat);
        process.send_heartbeat(env);
        let (link, now) = (process.link, env.now);
        let leaders_seat = link.and_then(|link| self.pulsing_seat(id, link));
        let is_left_out = leaders_seat.map(|seat| !seat.core.coordinators().contains(&id));
        self.leave_seat_if_unneeded(id, is_left_out == Some(true));

        let Some(link) = link else { return };
        if is_left_out.is_some() {
            self.running(id).0.link = Some(Link { heard: now, ..link });
        } else if now > link.heard + LONGEST_SILENCE {
            self.break_session(id);
        } else if now > link.heard + SUSPICION
            && let Some((leader, term)) = self.find_leader(Site::Member(id), link.term + 1)
        {
            self.open_session(id, leader, term, 0);
        }
    }

    /// The leader's seat, if its pulses on this session are arriving.
    fn pulsing_seat(&self, id: MemberId, link: Link) -> Option<&Seat> {
        let seat = self.members.get(&link.leader.0)?.awake()?.seat.as_ref()?;
        let arrives = self.env.reaches(Site::Member(link.leader.0), Site::Member(id));
        (arrives && seat.sessions.contains_key(&link.session)).then_some(seat)
    }
}
