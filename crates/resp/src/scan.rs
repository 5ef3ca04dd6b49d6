//! `SCAN`, which stays complete while shards change their primaries.
//!
//! A cluster client scans each member that its map names, and that map may be old. So a member answers for
//! every shard that it has led since shortly before the client connected, and fetches the pages of those that
//! have moved from their new primaries. The server keeps nothing between pages: a cursor is a key's rank,
//! whose low bits are replaced by a mark that says which shards the scan covers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::operation::Keys;
use ebb_protocol::slots::{first_rank, rank_of, slot_of_rank};
use ebb_protocol::store::Damage;
use ebb_protocol::{MemberId, ShardId, Time};

use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Reply, SYNTAX_ERROR, command};
use crate::table::is;
use crate::topology::Topology;
use crate::{glob, receipt};

/// Asks a primary for one page: the cursor to give after its shard, then the arguments of `SCAN`.
pub(crate) const PAGE: &str = "EBB.PAGE";

/// A page is read while the member does nothing else, so `COUNT` is capped, and so is a pattern.
const MAX_COUNT: i64 = 1000;
const MAX_PATTERN_BYTES: usize = 1024;
/// How much older than its connection a client's map may be.
const MAP_AGE: Duration = Duration::from_secs(60);
/// The bits of a cursor that hold its mark.
const MARKS: u64 = (1 << 20) - 1;
const EVERY_SHARD: u64 = 0;

/// The shards that this process has ceased to lead.
#[derive(Clone, Debug, Default)]
pub struct Handovers {
    /// Shifts the marks, so that those of another process are seen to be foreign.
    salt: u64,
    led: BTreeSet<ShardId>,
    count: u64,
    /// Each shard's latest handover: how many came before it, and when it was.
    latest: BTreeMap<ShardId, (u64, Time)>,
}

impl Handovers {
    /// `salt` is random for each start of a process.
    pub fn new(salt: u64) -> Self {
        Self { salt: salt % MARKS, ..Self::default() }
    }

    /// Due whenever the map changes.
    pub fn note(&mut self, led: BTreeSet<ShardId>, now: Time) {
        for &shard in self.led.difference(&led) {
            self.latest.insert(shard, (self.count, now));
            self.count += 1;
        }
        self.led = led;
    }

    fn mark_since(&self, time: Time) -> u64 {
        let first = self.latest.values().filter(|(_, at)| *at >= time).map(|(number, _)| *number).min();
        1 + (self.salt + first.unwrap_or(self.count)) % MARKS
    }

    /// Whether a scan covers a shard that this member doesn't lead. A foreign mark covers them all.
    fn covers(&self, mark: u64, shard: ShardId) -> bool {
        let first = (mark + MARKS - 1 - self.salt) % MARKS;
        let was_handed_over = self.latest.get(&shard).is_some_and(|(number, _)| *number >= first);
        mark == EVERY_SHARD || first > self.count || was_handed_over
    }
}

/// Whose keys a connection's scans return.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Reach {
    /// This member's, as a client that connected at that time may know them.
    Member(Time),
    /// The connection came through the endpoint, so its client knows of no other member.
    Cluster,
}

impl Default for Reach {
    fn default() -> Self {
        Self::Member(Time::ZERO)
    }
}

/// One page from one shard.
#[derive(Debug)]
pub(crate) struct Page {
    pub slot: u16,
    cursor: u64,
    count: usize,
    pattern: Option<Bytes>,
    /// Where the next shard of the scan begins, or 0 after the last.
    cursor_after_shard: u64,
}

impl Page {
    /// The next page of a client's scan. `Err` is the whole reply, when no shard needs to be read.
    pub fn plan(arguments: &[Bytes], topology: &Topology, me: MemberId, reach: Reach) -> Result<Self, Reply> {
        let page = Self::parse(arguments, 0)?;
        let handovers = topology.handovers();
        let mark = match reach {
            Reach::Cluster => EVERY_SHARD,
            Reach::Member(since) if page.cursor == 0 => handovers.mark_since(since.saturating_sub(MAP_AGE)),
            Reach::Member(_) => page.cursor & MARKS,
        };
        let mut starts = (topology.shards_from(topology.shard_of(page.slot)?))
            .filter(|&(shard, _, primary)| primary == Some(me) || handovers.covers(mark, shard))
            .map(|(_, first_slot, _)| first_slot);
        let slot = starts.next().ok_or_else(finished)?.max(page.slot);
        let cursor = (page.cursor & !MARKS).max(first_rank(slot)) | mark;
        let cursor_after_shard = starts.next().map_or(0, |slot| first_rank(slot) | mark);
        Ok(Self { slot, cursor, cursor_after_shard, ..page })
    }

    /// Reads what [`Page::to_command`] wrote.
    pub fn from_command(arguments: &[Bytes]) -> Result<Self, Reply> {
        match arguments {
            [after, rest @ ..] if !rest.is_empty() => Self::parse(rest, parse_cursor(after)?),
            _ => Err(Reply::wrong_arity(PAGE)),
        }
    }

    pub fn to_command(&self) -> Bytes {
        let start = format!("{PAGE} {} {} COUNT {}", self.cursor_after_shard, self.cursor, self.count);
        let pattern = self.pattern.iter().flat_map(|pattern| [b"MATCH", &pattern[..]]);
        command(&start.split(' ').map(str::as_bytes).chain(pattern).collect::<Vec<_>>())
    }

    fn parse(arguments: &[Bytes], cursor_after_shard: u64) -> Result<Self, Reply> {
        let cursor = parse_cursor(&arguments[0])?;
        let (mut count, mut pattern, mut wants_strings) = (10, None, true);
        for option in arguments[1..].chunks(2) {
            match option {
                [name, wanted] if is(name, "count") => match parse_integer(wanted).ok_or(NOT_AN_INTEGER)? {
                    ..1 => return Err(SYNTAX_ERROR),
                    wanted => count = wanted.min(MAX_COUNT) as usize,
                },
                [name, wanted] if is(name, "match") => pattern = Some(wanted.clone()),
                [name, kind] if is(name, "type") => wants_strings = is(kind, "string"),
                _ => return Err(SYNTAX_ERROR),
            }
        }
        if pattern.as_ref().is_some_and(|pattern| pattern.len() > MAX_PATTERN_BYTES) {
            return Err(Reply::error("ERR pattern is too large: it may have 1 KiB"));
        }
        let slot = slot_of_rank(cursor).filter(|_| wants_strings).ok_or_else(finished)?;
        Ok(Self { slot, cursor, count, pattern, cursor_after_shard })
    }

    pub fn run(&self, keys: &mut dyn Keys) -> Result<Reply, Damage> {
        let from = self.cursor & !MARKS;
        let mut count = self.count;
        let mut found = keys.scan(from, count)?;
        // A cursor can't tell apart ranks that differ only in the mark's bits, so those share a page.
        while found.next_rank.is_some_and(|rank| rank & !MARKS == from) {
            count *= 2;
            found = keys.scan(from, count)?;
        }
        let end = found.next_rank.map(|rank| rank & !MARKS);
        found
            .keys
            .retain(|key| end.is_none_or(|end| rank_of(key) < end) && !key.starts_with(receipt::PREFIX));
        if let Some(pattern) = &self.pattern {
            found.keys.retain(|key| glob::matches(pattern, key));
        }
        Ok(reply(end.map_or(self.cursor_after_shard, |end| end | self.cursor & MARKS), found.keys))
    }
}

fn parse_cursor(word: &[u8]) -> Result<u64, Reply> {
    str::from_utf8(word).ok().and_then(|text| text.parse().ok()).ok_or(Reply::error("ERR invalid cursor"))
}

fn finished() -> Reply {
    reply(0, Vec::new())
}

fn reply(cursor: u64, keys: Vec<Bytes>) -> Reply {
    let keys = keys.into_iter().map(Reply::Bulk).collect();
    Reply::Array(vec![Reply::bulk(cursor.to_string()), Reply::Array(keys)])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn covered(handovers: &Handovers, mark: u64) -> Vec<u16> {
        (0..4).filter(|&shard| handovers.covers(mark, ShardId(shard))).collect()
    }

    fn lead(handovers: &mut Handovers, shards: &[u16], second: u64) {
        handovers.note(shards.iter().copied().map(ShardId).collect(), Time::from_secs(second));
    }

    #[test]
    fn a_scan_covers_the_shards_handed_over_since_its_mark() {
        let mut handovers = Handovers::new(MARKS - 1);
        lead(&mut handovers, &[0, 1, 2], 1);
        lead(&mut handovers, &[1, 2], 10);
        let [early, late] = [5, 15].map(|second| handovers.mark_since(Time::from_secs(second)));
        assert_eq!((covered(&handovers, early), covered(&handovers, late)), (vec![0], vec![]));
        lead(&mut handovers, &[2], 20);
        assert_eq!((covered(&handovers, early), covered(&handovers, late)), (vec![0, 1], vec![1]));
    }

    #[test]
    fn a_scan_that_began_before_a_restart_covers_every_shard() {
        let mark = Handovers::new(77).mark_since(Time::ZERO);
        assert_eq!(covered(&Handovers::new(1234), mark), [0, 1, 2, 3]);
    }
}
