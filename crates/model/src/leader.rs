//! The coordinators: a director, its sessions, and a log that commits after a delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use ebb_director::{Action, Command, Director, SessionId, Settings};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, Observation};
use ebb_protocol::control::{Registration, Report};
use rand::Rng;

use crate::member::Input;
use crate::world::Event;
use crate::{Hardware, World};

/// As in a real leader, events that come close together share a poll.
const POLL_DELAY: Duration = Duration::from_millis(5);

pub(crate) enum LeaderInput {
    Event(Box<ebb_director::Event>),
    /// Of the oldest command in the log.
    Commit,
    Poll,
}

#[derive(Default)]
pub(crate) struct Leader {
    settings: Settings,
    term: u64,
    director: Option<Director>,
    log: VecDeque<Command>,
    poll_at: Option<Duration>,
    sessions: BTreeMap<SessionId, MemberId>,
    last_session: SessionId,
    reply: Option<AdminReply>,
    /// What came while it was paused.
    held: Vec<LeaderInput>,
}

impl Leader {
    pub fn new(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }

    pub fn is_elected(&self) -> bool {
        self.director.is_some()
    }
}

impl<H: Hardware> World<H> {
    pub fn request(&mut self, request: AdminRequest) -> AdminReply {
        self.request_and(request, |_| {})
    }

    pub fn request_and(&mut self, request: AdminRequest, meanwhile: impl FnOnce(&mut Self)) -> AdminReply {
        while !self.leader.is_elected() {
            self.run_next();
        }
        let event = ebb_director::Event::Admin { id: 0, request };
        self.deliver_to_leader(self.leader.term, LeaderInput::Event(event.into()));
        meanwhile(self);
        loop {
            match self.leader.reply.take() {
                Some(reply) => return reply,
                None => self.run_next(),
            }
        }
    }

    pub fn try_change(&mut self, change: Change) -> AdminReply {
        self.request(AdminRequest::Change { fence: 1, change })
    }

    #[track_caller]
    pub fn change(&mut self, change: Change) {
        assert_eq!(self.try_change(change), AdminReply::Done);
    }

    pub fn observe(&mut self) -> Observation {
        let AdminReply::Observation(seen) = self.request(AdminRequest::Observe) else { unreachable!() };
        *seen
    }

    /// As `observe`, but takes no time and disturbs nothing. `None` while no leader runs.
    pub fn peek(&self) -> Option<Observation> {
        let director = self.leader.director.as_ref().filter(|_| !self.leader_paused)?;
        let AdminReply::Observation(seen) = director.peek(&self.map) else { unreachable!() };
        Some(*seen)
    }

    /// A new term, at once.
    pub fn change_leader(&mut self) {
        self.end_term();
        self.elect_anew();
    }

    /// A new term, after a time with no leader.
    pub fn lose_leader(&mut self, election: Duration) {
        self.end_term();
        self.after(election, Event::Election);
    }

    /// A random part of what was proposed turns out to be committed, and only a snapshot of the map is left.
    fn end_term(&mut self) {
        let Leader { settings, term, log, last_session, .. } = std::mem::take(&mut self.leader);
        self.leader = Leader { settings, term: term + 1, last_session, ..Leader::default() };
        let committed = self.random.random_range(0..=log.len());
        for command in log.into_iter().take(committed) {
            self.map.apply(command);
        }
        self.map = ebb_director::ClusterMap::decode(&self.map.encode()).expect("it was just encoded");
        self.members.values_mut().flat_map(|it| &mut it.process).for_each(|process| process.session = None);
    }

    pub(crate) fn elect_anew(&mut self) {
        let seed = self.random.random();
        self.elect(seed);
    }

    pub(crate) fn elect(&mut self, seed: u64) {
        let settings = self.leader.settings.clone();
        self.leader.director = Some(Director::new(self.now, &self.map, MemberId(1), seed, settings));
        self.poll_within(POLL_DELAY);
    }

    /// The registration need not come from the process that is running.
    pub fn open_session(&mut self, registration: Registration) -> SessionId {
        self.leader.last_session += 1;
        let (session, member) = (self.leader.last_session, registration.member);
        self.leader.sessions.insert(session, member);
        if self.members.get(&member).is_some_and(|it| it.is_relayed) {
            self.tell_leader(ebb_director::Event::Relayed(session));
        }
        self.tell_leader(ebb_director::Event::Report {
            session,
            member,
            report: Report::Register(registration),
        });
        session
    }

    /// It is lost if the member has no session.
    pub fn report(&mut self, member: MemberId, report: Report) {
        if let Some(session) = self.process(member).session {
            self.tell_leader(ebb_director::Event::Report { session, member, report });
        }
    }

    pub(crate) fn tell_leader(&mut self, event: ebb_director::Event) {
        self.after(H::DELAYS.latency, Event::Leader(self.leader.term, LeaderInput::Event(event.into())));
    }

    pub(crate) fn wake_leader(&mut self) {
        if !self.leader_paused && !self.leader.held.is_empty() {
            self.leader.poll_at = None;
            self.poll_within(POLL_DELAY);
            for input in std::mem::take(&mut self.leader.held) {
                self.deliver_to_leader(self.leader.term, input);
            }
        }
    }

    pub(crate) fn deliver_to_leader(&mut self, term: u64, input: LeaderInput) {
        let (leader, started) = (&mut self.leader, Instant::now());
        let Some(director) = leader.director.as_mut().filter(|_| term == leader.term) else { return };
        if self.leader_paused || !leader.held.is_empty() {
            return leader.held.push(input);
        }
        let event = match input {
            LeaderInput::Event(event) => *event,
            LeaderInput::Commit => {
                let command = leader.log.pop_front().expect("each command has one commit");
                ebb_director::Event::Applied(self.map.apply(command))
            }
            LeaderInput::Poll if leader.poll_at == Some(self.now) => {
                let (actions, deadline) = (director.poll(self.now, &self.map), director.deadline());
                self.totals.deciding += started.elapsed();
                leader.poll_at = None;
                self.poll_within(deadline.saturating_sub(self.now).max(Duration::from_millis(1)));
                return actions.into_iter().for_each(|action| self.carry_out(action));
            }
            LeaderInput::Poll => return,
        };
        director.handle(self.now, &self.map, event);
        self.totals.deciding += started.elapsed();
        self.poll_within(POLL_DELAY);
    }

    fn poll_within(&mut self, delay: Duration) {
        if self.leader.poll_at.is_none_or(|at| at > self.now + delay) {
            self.leader.poll_at = Some(self.now + delay);
            self.after(delay, Event::Leader(self.leader.term, LeaderInput::Poll));
        }
    }

    fn carry_out(&mut self, action: Action) {
        let (session, order) = match action {
            Action::Send { session, order } => {
                self.totals.orders += 1;
                self.totals.order_bytes +=
                    postcard::experimental::serialized_size(&order).expect("an order can be encoded") as u64;
                (session, Some(order))
            }
            Action::Close { session, .. } => (session, None),
            Action::Propose(command) => {
                self.totals.commands += 1;
                self.leader.log.push_back(command);
                let delay = H::commit_time(self);
                return self.after(delay, Event::Leader(self.leader.term, LeaderInput::Commit));
            }
            Action::Reply { reply, .. } => return self.leader.reply = Some(reply),
        };
        if let Some(&member) = self.leader.sessions.get(&session) {
            self.send(member, H::DELAYS.latency, Input::Order(session, order));
        }
    }
}
