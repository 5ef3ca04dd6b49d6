//! Clients. Each value names its writer and counts the writes before it, so any answer can be judged at once.
//!
//! A deleted value could carry no count. So each key has a *twin* in its slot, which every write sets or deletes
//! in the same entry, and the key's value says which it did.

use bytes::{Buf, BufMut, Bytes};
use ebb_protocol::operation::{Keys, Operation, Outcome};
use ebb_protocol::store::Damage;
use ebb_protocol::{MemberId, ShardId, slots};
use ebb_replication::Ticket;
use rand::Rng;
use tracing::debug;

use crate::faults::Moment;
use crate::member::Input;
use crate::verdict::require;
use crate::world::{Event, World};

const KEYS_PER_SHARD: usize = 2;
const KINDS: [Kind; 7] =
    [Kind::Read, Kind::Read, Kind::Read, Kind::Write, Kind::Write, Kind::WriteIfEven, Kind::Delete];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Version {
    pub count: u64,
    pub writer: Ticket,
    pub has_twin: bool,
}

impl Version {
    pub fn decode(value: Option<Bytes>) -> Version {
        value.map_or_else(Version::default, |mut value| Version {
            count: value.get_u64(),
            writer: value.get_u64(),
            has_twin: value.get_u8() == 1,
        })
    }

    fn encode(self, bytes: usize) -> Bytes {
        let mut value = Vec::new();
        value.put_u64(self.count);
        value.put_u64(self.writer);
        value.put_u8(self.has_twin.into());
        value.resize(bytes.max(value.len()), 0);
        value.into()
    }

    /// Reads a key, and checks its twin against it.
    pub fn read(
        key: &Bytes,
        mut get: impl FnMut(&Bytes) -> Result<Option<Bytes>, Damage>,
    ) -> Result<Version, Damage> {
        let (version, twin) = (Version::decode(get(key)?), get(&twin_of(key))?);
        let (twin, expected) =
            (twin.map(|twin| Version::decode(Some(twin))), version.has_twin.then_some(version));
        require!(Linearizable, twin == expected, "the twin of {key:?} is {twin:?}, not {expected:?}");
        Ok(version)
    }
}

fn twin_of(key: &[u8]) -> Bytes {
    [b"{", key, b"}twin"].concat().into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
    /// A conditional write, which fails on an odd count.
    WriteIfEven,
    /// A write that deletes the twin.
    Delete,
}

#[derive(Clone, Debug)]
pub struct Access {
    pub ticket: Ticket,
    pub key: Bytes,
    pub kind: Kind,
    value_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub found: Version,
    pub wrote: bool,
}

impl Operation for Access {
    type Reply = Seen;

    fn slot(&self) -> u16 {
        slots::slot_of(&self.key)
    }

    fn may_write(&self) -> bool {
        self.kind != Kind::Read
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Seen, Damage> {
        let found = Version::read(&self.key, |key| keys.get(key))?;
        let wrote = self.may_write() && (self.kind != Kind::WriteIfEven || found.count.is_multiple_of(2));
        if wrote {
            let has_twin = self.kind != Kind::Delete;
            let version = Version { count: found.count + 1, writer: self.ticket, has_twin };
            keys.set(self.key.clone(), Some(version.encode(self.value_bytes)));
            keys.set(twin_of(&self.key), has_twin.then(|| version.encode(0)));
        }
        Ok(Seen { found, wrote })
    }
}

pub struct Clients {
    pub keys: Vec<(ShardId, Bytes)>,
}

impl Clients {
    pub fn new(shards: usize) -> Clients {
        let keys_of = |shard| {
            let names = (0..).map(|number| Bytes::from(format!("k{number}")));
            let placed = names.map(move |key| (slots::shard_of(slots::slot_of(&key), shards), key));
            placed.filter(move |(home, _)| *home == ShardId(shard)).take(KEYS_PER_SHARD)
        };
        Clients { keys: (0..shards as u16).flat_map(keys_of).collect() }
    }
}

impl World {
    /// Sends one request, or a pipeline of them, mostly to a member that believes it leads the shard.
    pub fn send_requests(&mut self) {
        let gap = self.env.up_to(self.env.conditions.client_gap);
        self.env.after(gap, Event::Client);
        if !self.story.has_clients() {
            return;
        }
        let (shard, key) = self.env.pick(&self.clients.keys).expect("there are keys").clone();
        let believer = self.env.pick(self.would_serve(shard)).filter(|_| self.env.chance(0.95));
        let Some(member) = believer.or_else(|| self.env.pick(self.members.keys().copied())) else { return };
        let count = if self.env.chance(0.2) { self.env.random.random_range(2..5) } else { 1 };
        let mut previous = None;
        for _ in 0..count {
            let kind = self.env.pick(KINDS);
            previous = Some(self.send_request(member, key.clone(), kind.expect("there are kinds"), previous));
        }
    }

    /// `after` is the request before it in a pipeline.
    pub fn send_request(
        &mut self,
        member: MemberId,
        key: Bytes,
        kind: Kind,
        after: Option<Ticket>,
    ) -> Ticket {
        let access =
            Access { ticket: self.env.new_id(), key, kind, value_bytes: self.env.conditions.value_bytes };
        let ticket = access.ticket;
        debug!("{access:?} goes to member {member}");
        self.checks.history.sent(&access, after);
        self.env.after(Default::default(), Event::Member(member, None, Input::Client(access)));
        ticket
    }

    pub fn take_reply(&mut self, ticket: Ticket, outcome: Outcome<Seen>) {
        debug!("answers request {ticket}: {outcome:?}");
        let is_acknowledged = matches!(outcome, Outcome::Done(Seen { wrote: true, .. }));
        self.checks.logs.answered(ticket, is_acknowledged && !self.checks.are_waived);
        let member = self.checks.history.answered(ticket, &outcome);
        if is_acknowledged {
            self.notice(Moment::WriteAcknowledged, member);
        }
    }
}
