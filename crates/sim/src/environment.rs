//! Time, chance and the network.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt;
use std::time::Duration;

use ebb_protocol::{BootId, MemberId, Time};
use rand::{Rng, SeedableRng};

use crate::faults::Slowness;
use crate::finalize::Finalize;
use crate::member::Input;
use crate::scenario::Conditions;
use crate::world::Event;

/// A named generator, so that a seed means the same with any version of `rand`.
pub type Random = rand_xoshiro::Xoshiro256PlusPlus;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Zone(pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId {
    pub zone: Zone,
    pub number: u8,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    Member(MemberId),
    Operator(HostId),
    Agent(HostId),
    Orchestrator,
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", char::from(b'a' + self.0))
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.zone, self.number)
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Site::Member(member) => write!(f, "member {member}"),
            Site::Operator(host) => write!(f, "operator {host}"),
            Site::Agent(host) => write!(f, "agent {host}"),
            Site::Orchestrator => write!(f, "orchestrator"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Only(Site),
    Host(HostId),
    Zone(Zone),
    /// One bit for each member id, modulo 128.
    Members(u128),
    /// Every member.
    Database,
    Everyone,
}

impl Side {
    pub fn of(members: &[MemberId]) -> Side {
        Side::Members(members.iter().fold(0, |bits, member| bits | bit(*member)))
    }

    /// Every other member, later ones too.
    pub fn all_but(members: &[MemberId]) -> Side {
        Side::Members(members.iter().fold(!0, |bits, member| bits & !bit(*member)))
    }
}

fn bit(member: MemberId) -> u128 {
    1 << (member.0 % u128::BITS)
}

/// Nothing passes from one side to the other, unless both sides hold both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    pub from: Side,
    pub to: Side,
    /// Messages arrive once it heals, as on a TCP connection that survived. Otherwise they are lost.
    pub holds: bool,
}

/// What makes a member slow.
#[derive(Clone, Copy, Debug)]
pub struct Drag {
    pub slowness: Slowness,
    pub by: Duration,
    pub until: Time,
}

/// One direction of a connection, on which order is kept and nothing is lost.
pub type Stream = (u64, bool);

struct Parcel {
    from: Site,
    to: Site,
    stream: Option<Stream>,
    event: Event,
}

pub struct Environment {
    pub now: Time,
    pub random: Random,
    pub conditions: Conditions,
    pub finalize: Finalize,
    pub hosts: BTreeMap<MemberId, HostId>,
    pub drags: BTreeMap<MemberId, Drag>,
    /// When, the order of scheduling, and the place in `events`.
    agenda: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<usize>,
    last_id: u64,
    cuts: Vec<Partition>,
    held: Vec<Parcel>,
    last_arrivals: BTreeMap<Stream, Time>,
}

impl Environment {
    pub fn new(seed: u64, conditions: Conditions) -> Self {
        let (hosts, drags, agenda, events, vacant, cuts, held, last_arrivals) = Default::default();
        let (now, random) = (Time::ZERO, Random::seed_from_u64(seed));
        Self {
            now,
            random,
            conditions,
            finalize: Finalize::new(seed, None),
            hosts,
            drags,
            agenda,
            events,
            vacant,
            last_id: 0,
            cuts,
            held,
            last_arrivals,
        }
    }

    pub fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    /// From a tenth of `most`, evenly.
    pub fn up_to(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.random.random_range(0.1..1.0))
    }

    /// Each order of magnitude is as likely as the next.
    pub fn between(&mut self, least: Duration, most: Duration) -> Duration {
        let doublings = (most.as_nanos() / least.as_nanos()).ilog2();
        let low = least * (1 << self.random.random_range(0..=doublings));
        self.random.random_range(low..=most.min(2 * low))
    }

    pub fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.random.random_range(0..choices.len())))
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        let order = self.new_id();
        self.agenda.push(Reverse((self.now + delay, order, place)));
    }

    /// For one process start only.
    pub fn remind(&mut self, (member, boot): (MemberId, BootId), delay: Duration, input: Input) {
        self.after(delay, Event::Member(member, Some(boot), input));
    }

    pub fn next(&mut self) -> Event {
        let Reverse((at, _, place)) = self.agenda.pop().expect("timers always recur");
        self.now = at;
        self.vacant.push(place);
        self.events[place].take().expect("each event is scheduled once")
    }

    pub fn latency(&mut self) -> Duration {
        self.up_to(self.conditions.latency)
    }

    pub fn drag(&self, member: MemberId, slowness: Slowness) -> Duration {
        let drag = self.drags.get(&member).filter(|drag| drag.slowness == slowness && self.now < drag.until);
        drag.map_or(Duration::ZERO, |drag| drag.by)
    }

    /// The message may be lost, repeated or overtaken, and reaches whichever process start is there by then.
    pub fn send(&mut self, from: MemberId, to: MemberId, input: impl Fn() -> Input) {
        let mishap = self.conditions.mishap;
        for _ in 0..usize::from(!self.chance(mishap)) + usize::from(self.chance(mishap)) {
            let event = Event::Member(to, None, input());
            self.carry(Parcel { from: Site::Member(from), to: Site::Member(to), stream: None, event });
        }
    }

    pub fn send_in_order(&mut self, from: Site, to: Site, stream: Stream, event: Event) {
        self.carry(Parcel { from, to, stream: Some(stream), event });
    }

    /// Nothing more arrives on the stream for a while.
    pub fn congest(&mut self, stream: Stream, length: Duration) {
        let last = self.last_arrivals.entry(stream).or_default();
        *last = (self.now + length).max(*last);
    }

    fn carry(&mut self, parcel: Parcel) {
        if let Some(cut) = self.cut_between(parcel.from, parcel.to) {
            self.held.extend((cut.holds || parcel.stream.is_some()).then_some(parcel));
            return;
        }
        let is_late = self.chance(self.conditions.mishap / if parcel.stream.is_some() { 4.0 } else { 1.0 });
        let mut delay = if is_late { self.between(millis(5), millis(3000)) } else { self.latency() };
        if let (Site::Member(from), Site::Member(to)) = (parcel.from, parcel.to) {
            let drag = self.drag(from, Slowness::Link).max(self.drag(to, Slowness::Link));
            if !drag.is_zero() && from != to && self.chance(0.3) {
                delay += drag;
            }
        }
        if let Some(stream) = parcel.stream {
            let last = self.last_arrivals.entry(stream).or_default();
            *last = (self.now + delay).max(*last);
            delay = *last - self.now;
        }
        self.after(delay, parcel.event);
    }

    fn is_on(&self, side: Side, site: Site) -> bool {
        let host = || match site {
            Site::Member(member) => self.hosts.get(&member).copied(),
            Site::Operator(host) | Site::Agent(host) => Some(host),
            Site::Orchestrator => None,
        };
        match side {
            Side::Only(only) => site == only,
            Side::Host(wanted) => host() == Some(wanted),
            Side::Zone(zone) => host().is_some_and(|host| host.zone == zone),
            Side::Members(bits) => matches!(site, Site::Member(member) if bits & bit(member) != 0),
            Side::Database => matches!(site, Site::Member(_)),
            Side::Everyone => true,
        }
    }

    fn cut_between(&self, from: Site, to: Site) -> Option<Partition> {
        let parts = |cut: &Partition, from, to| self.is_on(cut.from, from) && self.is_on(cut.to, to);
        self.cuts.iter().copied().find(|cut| parts(cut, from, to) && !parts(cut, to, from))
    }

    pub fn reaches(&self, from: Site, to: Site) -> bool {
        self.cut_between(from, to).is_none()
    }

    pub fn connects(&self, one: Site, other: Site) -> bool {
        self.reaches(one, other) && self.reaches(other, one)
    }

    pub fn cut(&mut self, cut: Partition) {
        self.cuts.push(cut);
    }

    pub fn heal(&mut self, healed: Partition) {
        self.cuts.retain(|cut| *cut != healed);
        std::mem::take(&mut self.held).into_iter().for_each(|parcel| self.carry(parcel));
    }
}

/// A process's monotonic clock, which can jump ahead, and stand still while the process is paused.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    lost: Duration,
    gained: Duration,
}

impl Clock {
    pub fn starting(now: Time) -> Clock {
        Clock { lost: now, gained: Duration::ZERO }
    }

    pub fn read(&self, now: Time) -> Time {
        now + self.gained - self.lost
    }

    pub fn jump(&mut self, ahead: Duration) {
        self.gained += ahead;
    }

    pub fn stood_still(&mut self, length: Duration) {
        self.lost += length;
    }
}

/// The time of day, on a clock that is off by `error`.
pub fn wall_clock(now: Time, error: jiff::SignedDuration) -> jiff::Timestamp {
    jiff::Timestamp::constant(1_800_000_000, 0) + now + error
}
