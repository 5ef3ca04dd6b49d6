//! A member's session with the coordinators' leader.

use std::time::Duration;

use ebb_member::core::Measured;
use ebb_net::leader::{LONGEST_SILENCE, SUSPICION};
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::control::{COMMITS_LAG_AFTER, HEARTBEAT_INTERVAL, Order, Report};
use ebb_protocol::waits::Load;
use ebb_protocol::{BootId, MemberId, Time};
use tracing::{debug, trace};

use super::{Input, Process, Seat};
use crate::environment::{Environment, Site, millis};
use crate::world::{Event, World};

#[derive(Clone, Copy)]
pub struct Link {
    session: u64,
    leader: (MemberId, BootId),
    term: u64,
    heard: Time,
    was_served: bool,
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

    fn hear_leader(&mut self, now: Time) {
        let link = self.link.as_mut().expect("it has a session");
        self.seeker.backoff.leader_spoke(now - std::mem::replace(&mut link.heard, now));
        self.seeker.stop();
        self.heard_leader_at = now;
    }

    fn send_heartbeat(&mut self, env: &mut Environment) {
        let disk = DiskSpace { id: self.id.0.0, size: 1 << 40, free: 1 << 40, ..DiskSpace::default() };
        // A slow disk is one that many members share, all as busy as this one.
        let logs = if env.conditions.sync >= millis(10) { 450.0 } else { 1.0 };
        let now = self.node.now();
        let share = self.node.sync_cycle().take_share(now);
        self.node.sync_cycle().steer(now, share * logs, || 1.0);
        let has_leader = env.now < self.heard_leader_at + COMMITS_LAG_AFTER;
        let heartbeat = self.node.heartbeat(Measured { disk, load: Load::default(), has_leader });
        self.report(heartbeat, env);
        self.node.costs().into_iter().for_each(|costs| self.report(costs, env));
    }
}

impl World {
    /// For callers other than members: one that leads in `least_term` or later, as far as it knows, and that `from` can connect to.
    pub fn find_leader(&mut self, from: Site, least_term: u64) -> Option<((MemberId, BootId), u64)> {
        let was_restarted = self.members.values().any(|member| member.disk.lineage > 0);
        let stored = was_restarted.then(|| self.orchestrator.snapshot()).flatten();
        let lineage = stored.map_or(0, |snapshot| snapshot.cluster.state.lineage);
        let leading = self.members.values().filter_map(|member| {
            let process = member.awake().filter(|_| member.disk.lineage >= lineage)?;
            Some((process.id, process.seat.as_ref()?.core.serving_term()?))
        });
        let usable = |((leader, _), term): &(_, u64)| {
            *term >= least_term && self.env.connects(from, Site::Member(*leader))
        };
        let found: Vec<_> = leading.filter(usable).collect();
        self.env.pick(found)
    }

    pub(super) fn open_session(&mut self, id: MemberId, leader: (MemberId, BootId), term: u64) {
        debug!("opens a session with {} in term {term}", leader.0);
        let (process, env) = self.running(id);
        let (session, me) = (env.new_id(), process.id);
        if let Some(old) = process.link {
            process.seeker.backoff.session_ended(old.was_served);
        }
        process.hang_up(env);
        process.link = Some(Link { session, leader, term, heard: env.now, was_served: false });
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
            let pause = process.seeker.backoff.session_ended(link.was_served);
            self.begin_search(id, 0, pause);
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
        link.was_served = true;
        process.hear_leader(env.now);
        if matches!(order, Order::Room(_)) {
            process.room = order.clone();
        }
        let to_note = if let Order::NoteVersion(version) = order { Some(version) } else { None };
        process.node.obey(order);
        if let Some(version) = to_note {
            process.report(Report::VersionNoted(version), env);
            self.members
                .entry(id)
                .and_modify(|it| it.disk.synced_map_version = it.disk.synced_map_version.max(version));
        }
    }

    pub(super) fn heartbeat(&mut self, id: MemberId) {
        let clock = self.nemesis.clocks.read(self.env.hosts[&id], self.env.now);
        let (process, env) = self.running(id);
        process.node.set_machine_clock(clock);
        env.remind(process.id, HEARTBEAT_INTERVAL, Input::Heartbeat);
        process.send_heartbeat(env);
        process.node.sweep_dedup_records(|| true);
        let (link, now) = (process.link, env.now);
        let leaders_seat = link.and_then(|link| self.pulsing_seat(id, link));
        let counted = leaders_seat.map(|seat| seat.core.coordinators());
        self.leave_seat_if_unneeded(id, counted.as_ref());

        let Some(link) = link else { return };
        let quiet = now - link.heard;
        if counted.is_some() {
            let known = self.whereabouts(link.leader.0);
            let process = self.running(id).0;
            process.seeker.known = known;
            process.hear_leader(now);
        } else if quiet > SUSPICION + LONGEST_SILENCE {
            self.break_session(id);
        } else if quiet > SUSPICION && !self.running(id).0.seeker.is_searching() {
            let delay = self.running(id).0.seeker.backoff.delay();
            self.begin_search(id, link.term + 1, delay);
        }
    }

    /// The leader's seat, if its pulses on this session are arriving.
    fn pulsing_seat(&self, id: MemberId, link: Link) -> Option<&Seat> {
        let seat = self.members.get(&link.leader.0)?.awake()?.seat.as_ref()?;
        let arrives = self.env.reaches(Site::Member(link.leader.0), Site::Member(id));
        (arrives && seat.sessions.contains_key(&link.session)).then_some(seat)
    }
}
