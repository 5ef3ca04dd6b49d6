//! One thread's connections to every member, and the requests that wait for them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::Time;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::io::Errno;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use super::checker::Checker;
use super::link::{Link, SUSPICIOUS_SILENCE};
use super::map_watch::MapWatch;
use super::meter::Cause;
use super::request::Request;
use crate::Value;
use crate::routes::Routes;

const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
/// A gateway answers within 30 s, wherever a request's slot has gone meanwhile.
const REPLY_TIMEOUT: Duration = Duration::from_secs(40);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
const ALARM: Token = Token(usize::MAX);
const LINK_BITS: u32 = 16;

pub(super) enum Ending {
    Reply(Value),
    /// Sent, and then the connection closed.
    Lost(Cause),
    /// Not sent, because no member is known for the slot or because its time ran out.
    Unsent,
}

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub links_to_a_member: usize,
    pub requests_on_a_link: usize,
    pub dialling: Dialling,
}

/// When links are dialled, up to the limit.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dialling {
    /// While requests wait, so that a member that is down gets no flood.
    OneAtATime,
    /// As a library's pool does.
    ForEachWaitingRequest,
    /// As that many separate clients would. Each then takes a request in turn.
    AllAtOnce,
}

pub(super) struct Pool {
    poll: Poll,
    events: Events,
    /// `poll` counts in whole milliseconds, and oversleeping would be charged to the cluster as latency.
    alarm: OwnedFd,
    alarm_set_for: Time,
    map: Arc<MapWatch>,
    map_version: u64,
    routes: Routes,
    members: Vec<Member>,
    buffer: Vec<u8>,
    pub limits: Limits,
    pub ended: Vec<(Request, Ending)>,
}

#[derive(Default)]
struct Member {
    waiting: VecDeque<Request>,
    /// A link keeps its place, which is part of its token.
    links: Vec<Option<Link>>,
    connect_after: Time,
    next_in_turn: usize,
}

impl Pool {
    pub fn new(map: Arc<MapWatch>, limits: Limits) -> io::Result<Self> {
        let poll = Poll::new()?;
        let alarm = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&alarm.as_raw_fd()), ALARM, Interest::READABLE)?;
        let (map_version, latest) = map.latest();
        Ok(Self {
            poll,
            events: Events::with_capacity(1024),
            alarm,
            alarm_set_for: Time::ZERO,
            routes: Routes::new(&latest),
            map,
            map_version,
            members: Vec::new(),
            buffer: vec![0; 64 << 10],
            limits,
            ended: Vec::new(),
        })
    }

    pub fn submit(&mut self, request: Request) {
        let Some(member) = self.routes.owner(request.slot) else {
            self.map.refresh();
            return self.ended.push((request, Ending::Unsent));
        };
        if member >= self.members.len() {
            self.members.resize_with(member + 1, Member::default);
        }
        self.members[member].waiting.push_back(request);
    }

    /// One `MOVED` is about one slot. Its neighbours have moved too, and a new map will say so.
    pub fn redirect(&mut self, slot: u16, to: SocketAddr) {
        self.routes.assign(slot..=slot, to);
        self.map.refresh();
    }

    pub fn send(&mut self, checker: &mut Checker, now: Time) -> io::Result<()> {
        self.follow_map();
        for member in 0..self.members.len() {
            if self.members[member].waiting.is_empty() {
                continue;
            }
            self.send_to(member, checker, now);
            if self.limits.dialling == Dialling::AllAtOnce || !self.members[member].waiting.is_empty() {
                while self.add_link(member, now)? {}
            }
        }
        Ok(())
    }

    fn send_to(&mut self, member: usize, checker: &mut Checker, now: Time) {
        let Limits { requests_on_a_link, dialling, .. } = self.limits;
        let as_a_crowd = dialling == Dialling::AllAtOnce;
        let Member { waiting, links, next_in_turn, .. } = &self.members[member];
        let (count, first) = (links.len(), *next_in_turn);
        let each = if as_a_crowd { waiting.len().div_ceil(count.max(1)) } else { requests_on_a_link };
        for place in (first..count).chain(0..first) {
            let Member { waiting, links, next_in_turn, .. } = &mut self.members[member];
            if waiting.is_empty() {
                break;
            }
            if as_a_crowd {
                *next_in_turn = place + 1;
            }
            if let Some(link) = &mut links[place]
                && link
                    .send(waiting, requests_on_a_link.min(link.in_flight.len() + each), checker, now)
                    .is_err()
            {
                self.close(member, place, Cause::Closed, now);
            }
        }
    }

    /// Sleeps until something arrives, or until `deadline`.
    pub fn wait(&mut self, deadline: Time, now: Time) -> io::Result<()> {
        let may_sleep = deadline > now && self.ended.is_empty();
        if may_sleep && deadline != self.alarm_set_for {
            let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)?;
            self.alarm_set_for = deadline;
        }
        match self.poll.poll(&mut self.events, Some(if may_sleep { deadline - now } else { Duration::ZERO }))
        {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// Reads from the connections that `wait` found ready.
    pub fn receive(&mut self, now: Time) {
        let mut broken = Vec::new();
        for event in self.events.iter().filter(|event| event.token() != ALARM) {
            let (member, place) = (event.token().0 >> LINK_BITS, event.token().0 % (1 << LINK_BITS));
            let Some(link) = &mut self.members[member].links[place] else { continue };
            let closing = event.is_read_closed() || event.is_error();
            let deliver = |request, reply| self.ended.push((request, Ending::Reply(reply)));
            let read = if event.is_readable() || closing {
                link.receive(closing, &mut self.buffer, now, deliver)
            } else {
                Ok(())
            };
            if read.and_then(|()| link.flush()).is_err() {
                broken.push((member, place));
            }
        }
        broken.into_iter().for_each(|(member, place)| self.close(member, place, Cause::Closed, now));
    }

    /// Gives up on silent connections, and on waiting requests that were due before `expired`.
    pub fn sweep(&mut self, expired: Time, now: Time) {
        for member in 0..self.members.len() {
            while let Some(request) =
                self.members[member].waiting.pop_front_if(|request| request.due < expired)
            {
                self.ended.push((request, Ending::Unsent));
            }
            for place in 0..self.members[member].links.len() {
                let Some(link) = &self.members[member].links[place] else { continue };
                if link.silence(now) > if link.is_logged_in() { REPLY_TIMEOUT } else { LOGIN_TIMEOUT } {
                    self.close(member, place, Cause::Timeout, now);
                } else if link.silence(now) > SUSPICIOUS_SILENCE {
                    self.map.refresh();
                }
            }
        }
    }

    fn follow_map(&mut self) {
        if self.map.version() == self.map_version {
            return;
        }
        let (version, latest) = self.map.latest();
        self.map_version = version;
        if self.routes.adopt(&latest) {
            let queues: Vec<_> =
                self.members.iter_mut().map(|member| std::mem::take(&mut member.waiting)).collect();
            queues.into_iter().flatten().for_each(|request| self.submit(request));
        }
    }

    /// Returns whether it dialled.
    fn add_link(&mut self, number: usize, now: Time) -> io::Result<bool> {
        let member = &mut self.members[number];
        let usable = |link: &Link| link.is_logged_in() && link.silence(now) <= SUSPICIOUS_SILENCE;
        let place = member.links.iter().position(Option::is_none).unwrap_or(member.links.len());
        let is_wanted = || match self.limits.dialling {
            Dialling::OneAtATime => member.links.iter().flatten().all(usable),
            Dialling::ForEachWaitingRequest => {
                member.links.iter().flatten().filter(|link| !link.is_logged_in()).count()
                    < member.waiting.len()
            }
            Dialling::AllAtOnce => true,
        };
        if now < member.connect_after || place >= self.limits.links_to_a_member || !is_wanted() {
            return Ok(false);
        }
        member.links.resize_with(member.links.len().max(place + 1), || None);
        let token = Token(number << LINK_BITS | place);
        match Link::open(self.routes.address(number), self.map.dialler(), self.poll.registry(), token, now) {
            Ok(link) => member.links[place] = Some(link),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                return Err(io::Error::other("too many open files: raise `ulimit -n`, or use fewer clients"));
            }
            Err(_) => self.close(number, place, Cause::Closed, now),
        }
        Ok(true)
    }

    fn close(&mut self, member: usize, place: usize, cause: Cause, now: Time) {
        let member = &mut self.members[member];
        member.connect_after = now + RECONNECT_PAUSE;
        let lost = member.links[place].take().into_iter().flat_map(|link| link.in_flight);
        self.ended.extend(lost.map(|request| (request, Ending::Lost(cause))));
        self.map.refresh();
    }
}
