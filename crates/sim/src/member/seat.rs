//! The coordinator's thread of a member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_consensus::model;
use ebb_coordinator::quorum::{
    self, Coordinator, DirectCall, Output, RaftInput, RaftOutput, Settings, Write,
};
use ebb_protocol::admin::{AdminReply, AdminRequest};
use ebb_protocol::control::{Order, Report};
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, Lineage, MemberId, Time};
use rand::Rng;
use tracing::{debug, trace};

use super::{Input, Process};
use crate::environment::{Environment, Site, millis};
use crate::faults::{DiskFault, Fault, Moment};
use crate::operator::Caller;
use crate::world::{Event, World};

pub struct Seat {
    pub core: Coordinator,
    pub(super) sessions: BTreeMap<u64, (MemberId, BootId)>,
    pub(super) unwritten: Vec<Write>,
    /// How many of `unwritten` the running sync covers.
    writing: usize,
    requests: BTreeMap<u64, Caller>,
    calls: BTreeMap<u64, Caller>,
    /// When the earliest reminder of its deadline comes.
    wakes_at: Time,
    needs_poll: bool,
}

impl Seat {
    pub(super) fn wake(&mut self, at: Time) {
        if at == self.wakes_at {
            (self.wakes_at, self.needs_poll) = (Time::MAX, true);
        }
    }

    pub(super) fn hear_of(&mut self, now: Time, lineage: Lineage) {
        self.core.hear_of(now, lineage);
        self.needs_poll = true;
    }

    fn handle(&mut self, now: Time, input: quorum::Input) {
        self.core.handle(now, input);
        self.needs_poll = true;
    }

    /// `None` closes the session.
    fn send(&mut self, me: MemberId, session: u64, order: Option<Order>, env: &mut Environment) {
        let Some(&(member, boot)) = self.sessions.get(&session) else { return };
        if order.is_none() {
            self.sessions.remove(&session);
        }
        let event = Event::Member(member, Some(boot), Input::Order(session, order));
        env.send_in_order(Site::Member(me), Site::Member(member), (session, false), event);
    }

    pub(super) fn close_all(&mut self, me: MemberId, env: &mut Environment) {
        while let Some((&session, _)) = self.sessions.first_key_value() {
            self.send(me, session, None, env);
        }
        for caller in std::mem::take(&mut self.requests).into_values() {
            caller.answer(me, Err("the leader hung up".into()), env);
        }
    }
}

impl Process {
    pub fn has_session(&self) -> bool {
        self.link.is_some()
    }
}

impl World {
    /// The seat, the time on its process's clock, and the environment.
    fn seated(&mut self, id: MemberId) -> Option<(&mut Seat, Time, &mut Environment)> {
        let (process, env) = self.running(id);
        Some((process.seat.as_mut()?, process.clock.read(env.now), env))
    }

    pub fn take_seat(&mut self, id: MemberId) -> (&mut Seat, Time, &mut Environment) {
        if self.seated(id).is_none() {
            let member = self.members.get_mut(&id).expect("it runs");
            let mut found = model::open(&mut member.disk.quorum_log.bytes, &member.high_water.quorum);
            found.is_copy = member.disk.quorum_log.is_copy;
            debug!("reads its coordinator's log: {:?}", found.integrity);
            found.unproved.iter().for_each(|bytes| member.disk.quorum_log.rewrite(bytes));
            let (lineage, host) = (member.disk.lineage, member.host);
            let (process, env) = self.running(id);
            let mut settings =
                Settings { compact_after_bytes: env.conditions.compact_after_bytes, ..Settings::default() };
            settings.director.features = env.finalize.features(Some(host));
            let core =
                Coordinator::new(process.clock.read(env.now), id, env.random.random(), found, settings);
            let mut core = core.expect("its own log");
            core.hear_of(process.clock.read(env.now), lineage);
            let (sessions, unwritten, requests, calls) = Default::default();
            process.seat = Some(Seat {
                core,
                sessions,
                unwritten,
                writing: 0,
                requests,
                calls,
                wakes_at: Time::MAX,
                needs_poll: true,
            });
        }
        self.seated(id).expect("it was just seated")
    }

    pub(super) fn leave_seat_if_unneeded(&mut self, id: MemberId, counted: Option<&BTreeSet<MemberId>>) {
        let Some((seat, now, _)) = self.seated(id) else { return };
        // A real thread waits for its last writes as it ends.
        if !seat.core.is_needed(now, counted) && seat.unwritten.is_empty() {
            self.running(id).0.seat = None;
        }
    }

    pub(super) fn tell_coordinators_of_loss(&mut self, lost: MemberId) {
        for (&id, member) in &self.members {
            if member.process.as_ref().is_some_and(|process| process.seat.is_some()) {
                self.env.send(lost, id, || Input::Quorum(quorum::Input::Raft(RaftInput::PeerLost(lost))));
            }
        }
    }

    pub(super) fn take_quorum_input(&mut self, id: MemberId, input: quorum::Input) {
        let (seat, now, _) = self.take_seat(id);
        seat.handle(now, input);
    }

    /// The member must be running.
    pub fn call_directly(&mut self, id: MemberId, caller: Caller, call: DirectCall) {
        let has_session = self.running(id).0.has_session();
        let (seat, now, env) = self.take_seat(id);
        let number = env.new_id();
        seat.calls.insert(number, caller);
        seat.handle(now, quorum::Input::Connected);
        seat.handle(now, quorum::Input::Direct { id: number, call, has_session });
        let (process, env) = self.running(id);
        env.remind(process.id, Time::ZERO, Input::EndOfBatch);
    }

    pub(super) fn take_report(&mut self, id: MemberId, session: u64, mut report: Option<Report>) {
        let Some(&(member, _)) = self.seated(id).and_then(|(seat, ..)| seat.sessions.get(&session)) else {
            return;
        };
        if let Some(report) = &mut report {
            self.space.weigh(member, report);
            self.space.note_logs(member, report, self.env.now);
        }
        let (seat, now, _) = self.seated(id).expect("it has the session");
        match report {
            Some(report) => seat.handle(now, quorum::Input::Report { session, member, report }),
            None => {
                seat.sessions.remove(&session);
                seat.handle(now, quorum::Input::SessionClosed(session));
            }
        }
    }

    pub(super) fn take_admin_request(&mut self, id: MemberId, caller: Caller, request: AdminRequest) {
        if self.is_lost_with_its_sender(caller) {
            return;
        }
        if let Some((_, call)) = DirectCall::for_seed(&request) {
            if matches!(call, DirectCall::FoundAgain { lineage, .. } if lineage > self.lineage_of(id)) {
                self.checks.check_founding();
            }
            return self.call_directly(id, caller, call);
        }
        match self.seated(id).filter(|(seat, ..)| seat.core.serving_term().is_some()) {
            Some((seat, now, env)) => {
                let request_id = env.new_id();
                seat.requests.insert(request_id, caller);
                seat.handle(now, quorum::Input::Admin { id: request_id, request });
            }
            None => caller.answer(id, Err("it no longer leads".into()), &mut self.env),
        }
    }

    pub(super) fn finish_log_writes(&mut self, id: MemberId) {
        let (seat, now, _) = self.seated(id).expect("a seat stays while it writes");
        let writes: Vec<Write> = seat.unwritten.drain(..std::mem::take(&mut seat.writing)).collect();
        let last = writes.last().expect("a sync covers a write");
        seat.handle(now, quorum::Input::Raft(RaftInput::Written(last.id)));
        let is_sole_voter = seat.core.survivor().is_some_and(|log| log.voters == [id].into());
        let member = self.members.get_mut(&id).expect("it runs");
        writes.iter().for_each(|write| member.disk.quorum_log.write(write));
        model::note_sync(&mut member.disk.quorum_log.bytes);
        member.high_water.quorum = last.high_water.clone();
        if is_sole_voter && self.checks.history.acknowledged == 0 {
            self.keep_seed_log(id);
        }
    }

    pub(super) fn poll_seat(&mut self, id: MemberId) {
        if self.seated(id).is_some_and(|(seat, ..)| seat.needs_poll && seat.core.wants_directory()) {
            let member = &self.members[&id];
            let members = member.directory.clone();
            let directory = self.hosts[&member.host].directories.get(&member.label.volume.cluster_id);
            let given_up = directory.map(|it| it.given_up.clone()).unwrap_or_default();
            let node = &self.running(id).0.node;
            let (disk, version) = (Some(node.store().disk_id()), node.map_version());
            let (seat, now, _) = self.take_seat(id);
            seat.handle(now, quorum::Input::Raft(RaftInput::GivenUp(given_up)));
            seat.handle(now, quorum::Input::Raft(RaftInput::Directory { members, disk, version }));
        }
        let Some((seat, now, _)) = self.seated(id).filter(|(seat, ..)| seat.needs_poll) else { return };
        seat.needs_poll = false;
        for output in seat.core.poll(now) {
            self.carry_out_for_seat(id, output);
        }
        self.check_coordinator(id);
        let lineage = self.seated(id).and_then(|(seat, ..)| seat.core.lineage());
        self.raise_lineage(id, lineage.unwrap_or(0));

        let me = self.running(id).0.id;
        let (seat, now, env) = self.seated(id).expect("it was polled");
        let delay = seat.core.deadline().saturating_sub(now).max(millis(1));
        if env.now + delay < seat.wakes_at {
            seat.wakes_at = env.now + delay;
            env.remind(me, delay, Input::Deadline(seat.wakes_at));
        }
        if seat.writing == 0 && !seat.unwritten.is_empty() {
            seat.writing = seat.unwritten.len();
            let sync_time = self.members[&id].sync_time(id, &mut self.env);
            self.env.remind(me, sync_time, Input::LogWritten);
            self.notice(Moment::CoordinatorWrites, id);
            if std::mem::take(
                &mut self.members.get_mut(&id).expect("it runs").disk.quorum_log.fails_next_sync,
            ) {
                self.env.after(Duration::ZERO, Event::Strike(Fault::Disk(DiskFault::FailedSync), id));
            }
        }
    }

    fn carry_out_for_seat(&mut self, id: MemberId, output: Output) {
        let (seat, _, env) = self.seated(id).expect("it was polled");
        match output {
            Output::Raft(RaftOutput::Send { to, message }) => {
                trace!("to coordinator {to}: {message:?}");
                env.send(id, to, || {
                    Input::Quorum(quorum::Input::Raft(RaftInput::Peer { from: id, message: message.clone() }))
                });
            }
            Output::Raft(RaftOutput::Write(write)) => seat.unwritten.push(write),
            Output::Order { session, order } => seat.send(id, session, Some(order), env),
            Output::Close { session, reason } => {
                debug!(
                    "closes the session of {:?}: {reason}",
                    seat.sessions.get(&session).map(|peer| peer.0)
                );
                seat.send(id, session, None, env);
            }
            Output::Reply { id: request, reply } => {
                let Some(caller) = seat.requests.remove(&request) else { return };
                match &reply {
                    AdminReply::Observation(seen) if caller.is_orchestrator() => {
                        return self.check_answer(id, caller, seen);
                    }
                    AdminReply::Observation(seen) => self.take_observation(seen),
                    AdminReply::Impasses(impasses) => self.take_impasses(impasses.clone()),
                    AdminReply::Done if caller == Caller::PERSON => self.take_recovery(),
                    _ => {}
                }
                caller.answer(id, Ok(reply), &mut self.env);
            }
            Output::Answer { id: call, reply } => {
                let caller = seat.calls.remove(&call).expect("a call is answered once");
                caller.answer(id, Ok(reply.into()), env);
            }
            Output::CompareLineages(other) => self.compare_lineages(id, other),
            Output::Resigned => seat.close_all(id, env),
        }
    }
}
