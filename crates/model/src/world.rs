//! The clock, and the events that are to come.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use ebb_director::{ClusterMap, Settings};
use ebb_protocol::{BootId, MemberId, Time};
use rand::SeedableRng;

use crate::client::Request;
use crate::leader::{Leader, LeaderInput};
use crate::member::Input;
use crate::{Hardware, Member, Stream};

#[allow(clippy::large_enum_variant, reason = "most events are for a member")]
pub(crate) enum Event {
    Member(MemberId, BootId, Input),
    Start(MemberId),
    Resume(MemberId),
    /// For the leader of this term.
    Leader(u64, LeaderInput),
    Election,
    Request(Request),
    Step,
}

pub struct World<H: Hardware> {
    pub now: Time,
    pub random: H::Random,
    pub hardware: H,
    pub map: ClusterMap,
    pub members: BTreeMap<MemberId, Member>,
    /// Pairs between which no message passes, the lower id first.
    pub cut_links: Vec<[MemberId; 2]>,
    pub leader_paused: bool,
    pub totals: Totals,
    /// Of the requests that have been answered.
    pub latencies: Vec<Duration>,
    pub(crate) streams: Vec<Stream>,
    pub(crate) leader: Leader,
    agenda: BinaryHeap<Reverse<(Time, u64)>>,
    events: HashMap<u64, Event>,
    last_event: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub copied_bytes: u64,
    pub commands: u64,
    pub orders: u64,
    pub order_bytes: u64,
    /// Real time spent in the director and the map.
    pub deciding: Duration,
}

impl<H: Hardware> World<H> {
    /// With a leader, and no members.
    pub fn new(seed: u64, settings: Settings, hardware: H) -> Self {
        let mut world = Self {
            now: Time::ZERO,
            random: H::Random::seed_from_u64(seed),
            hardware,
            map: ClusterMap::default(),
            members: BTreeMap::new(),
            cut_links: Vec::new(),
            leader_paused: false,
            totals: Totals::default(),
            latencies: Vec::new(),
            streams: Vec::new(),
            leader: Leader::new(settings),
            agenda: BinaryHeap::new(),
            events: HashMap::new(),
            last_event: 0,
        };
        world.elect(seed);
        world.after(H::DELAYS.step, Event::Step);
        world
    }

    pub fn run_for(&mut self, length: Duration) {
        let end = self.now + length;
        while self.agenda.peek().is_some_and(|Reverse((at, _))| *at <= end) {
            self.run_next();
        }
        self.now = end;
    }

    pub(crate) fn after(&mut self, delay: Duration, event: Event) {
        self.last_event += 1;
        self.agenda.push(Reverse((self.now + delay, self.last_event)));
        self.events.insert(self.last_event, event);
    }

    pub(crate) fn run_next(&mut self) {
        let Reverse((at, id)) = self.agenda.pop().expect("steps always recur");
        self.now = at;
        match self.events.remove(&id).expect("each event is scheduled once") {
            Event::Member(id, boot, input) => self.deliver(id, boot, input),
            Event::Start(id) => self.start(id),
            Event::Resume(id) => {
                self.member(id).frozen = false;
                self.wake_members();
            }
            Event::Leader(term, input) => self.deliver_to_leader(term, input),
            Event::Election => self.elect_anew(),
            Event::Request(request) => self.send_to_primary(request),
            Event::Step => {
                self.after(H::DELAYS.step, Event::Step);
                self.wake_members();
                self.wake_leader();
                self.move_bytes();
            }
        }
    }
}

impl<H: Hardware> Deref for World<H> {
    type Target = H;

    fn deref(&self) -> &H {
        &self.hardware
    }
}

/// So that a story sets the hardware's conditions as it does the world's.
impl<H: Hardware> DerefMut for World<H> {
    fn deref_mut(&mut self) -> &mut H {
        &mut self.hardware
    }
}
