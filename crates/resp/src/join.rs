//! The commands whose reply a gateway makes from those of shards: `WATCH`, and those whose keys are in several slots.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use ebb_protocol::slots::slot_of;

use crate::command::{Command, MAX_REPLY_BYTES, REPLY_TOO_LARGE};
use crate::parser::{Size, parse_integer};
use crate::reply::{OK, Protocol, Reply};
use crate::request::{Call, Request, Work};
use crate::watch::States;

const PARTLY_DELETED: &str =
    "UNCERTAIN only some of the keys, which are in several slots, may have been deleted";

/// Collects the replies to the parts of one command.
pub struct Join {
    kind: Kind,
    replies: Vec<Bytes>,
    missing: usize,
    bytes: usize,
    /// The part of those that a shard would count towards the limit on a reply.
    value_bytes: usize,
    has_failed: bool,
}

enum Kind {
    Watch(States),
    /// With the part that has each key.
    Values(Vec<usize>),
    Count,
    Deletion,
}

impl Request {
    /// Whether it must go through [`Self::split`] before it is sent.
    pub fn needs_a_join(&self) -> bool {
        matches!(self.work, Work::Watch(..) | Work::AcrossSlots(_))
    }

    pub fn split(self) -> (Vec<Request>, Join) {
        let (parts, kind) = match &self.work {
            Work::Watch(_, states) => {
                let kind = Kind::Watch(states.clone());
                (vec![self], kind)
            }
            Work::AcrossSlots(Command::Del(keys)) => (self.parts(keys, Command::Del), Kind::Deletion),
            Work::AcrossSlots(Command::Exists(keys)) => (self.parts(keys, Command::Exists), Kind::Count),
            Work::AcrossSlots(Command::MGet(keys)) => {
                let parts = self.parts(keys, Command::MGet);
                let part_of = |slot| parts.partition_point(|part| part.slot < slot);
                let kind = Kind::Values(keys.iter().map(|key| part_of(slot_of(key))).collect());
                (parts, kind)
            }
            work => unreachable!("{work:?} needs no join"),
        };
        let join = Join {
            kind,
            replies: vec![Bytes::new(); parts.len()],
            missing: parts.len(),
            bytes: 0,
            value_bytes: 0,
            has_failed: false,
        };
        (parts, join)
    }

    /// In the order of their slots.
    fn parts(&self, keys: &[Bytes], command: fn(Vec<Bytes>) -> Command) -> Vec<Request> {
        let mut by_slot = BTreeMap::<_, Vec<_>>::new();
        keys.iter().for_each(|key| by_slot.entry(slot_of(key)).or_default().push(key.clone()));
        let part = |(slot, keys): (u16, Vec<Bytes>)| {
            let bytes = Size::of(&keys).memory();
            Request {
                slot,
                bytes,
                work: Work::One(Call::from(command(keys))),
                spending: Default::default(),
                ..*self
            }
        };
        by_slot.into_iter().map(part).collect()
    }
}

impl Join {
    /// Whether the connection's next command may need its outcome.
    pub fn holds_up_the_next(&self) -> bool {
        matches!(self.kind, Kind::Watch(_))
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }

    /// How many bytes of values [`Self::add`] would copy if the next part's reply had this size.
    pub fn bytes_to_copy(&self, bytes: usize) -> usize {
        let copies = self.missing == 1 && matches!(self.kind, Kind::Values(_)) && !self.has_failed;
        if copies { self.bytes + bytes } else { 0 }
    }

    /// Takes the reply to one part. The last to come gets the command's.
    pub fn add(&mut self, part: usize, reply: Bytes) -> Option<Bytes> {
        self.value_bytes += value_bytes(&reply);
        let fits = self.value_bytes <= MAX_REPLY_BYTES;
        self.bytes += if fits { reply.len() } else { 0 };
        self.replies[part] = if fits { reply } else { encoded(Reply::error(REPLY_TOO_LARGE)) };
        self.has_failed |= self.replies[part].starts_with(b"-");
        self.missing -= 1;
        (self.missing == 0).then(|| self.finish())
    }

    fn finish(&mut self) -> Bytes {
        let replies = &mut self.replies;
        if let Some(error) = replies.iter().find(|reply| reply.starts_with(b"-")) {
            let is_partial =
                matches!(self.kind, Kind::Deletion) && replies.iter().any(|reply| reply != error);
            return if is_partial { encoded(Reply::error(PARTLY_DELETED)) } else { error.clone() };
        }
        let sum = replies.iter_mut().map(|reply| number(&take_line(reply))).sum();
        match &self.kind {
            Kind::Count | Kind::Deletion => encoded(Reply::Integer(sum)),
            Kind::Watch(states) => {
                states.0.get_or_init(|| Bytes::copy_from_slice(&replies[0][..sum as usize]));
                encoded(OK)
            }
            Kind::Values(parts) => {
                let mut joined = BytesMut::from(format!("*{}\r\n", parts.len()).as_bytes());
                joined.reserve(self.bytes);
                parts.iter().for_each(|&part| joined.extend(take_value(&mut replies[part])));
                joined.freeze()
            }
        }
    }
}

/// For a reply that is the same in both versions of the protocol.
fn encoded(reply: Reply) -> Bytes {
    reply.to_bytes(Protocol::Resp2)
}

/// Of an array of values. Any other reply has none.
fn value_bytes(reply: &Bytes) -> usize {
    let mut rest = reply.clone();
    let count = if reply.starts_with(b"*") { number(&take_line(&mut rest)) } else { 0 };
    (0..count).map(|_| take_value(&mut rest)[1].len().saturating_sub(2)).sum()
}

/// Its header and its body, each with its line's end. A null has no body.
fn take_value(reply: &mut Bytes) -> [Bytes; 2] {
    let line = take_line(reply);
    let rest = usize::try_from(number(&line)).map_or(0, |length| length + 2);
    [line, reply.split_to(rest)]
}

fn take_line(reply: &mut Bytes) -> Bytes {
    reply.split_to(reply.iter().position(|byte| *byte == b'\n').expect("a reply has whole lines") + 1)
}

/// What follows a line's marker. A null gives -1.
fn number(line: &[u8]) -> i64 {
    parse_integer(line[1..].trim_ascii_end()).unwrap_or(-1)
}
