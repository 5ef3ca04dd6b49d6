//! `SCAN`, which stays complete while shards change their primaries.
//!
//! A cluster client scans each address in its map, and nothing tells a member how old that map is. So a member
//! answers for every shard that was ever led from its address, and fetches the pages of those that have moved
//! from their new primaries. The server keeps nothing between pages: a cursor is a key's rank.

use bytes::Bytes;
use ebb_protocol::operation::Keys;
use ebb_protocol::slots::{first_rank, slot_of_rank};
use ebb_protocol::store::Damage;
use serde::{Deserialize, Serialize};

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

/// Whose keys a connection's scans return.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Reach {
    /// Those that any map, however old, places at this member's address.
    #[default]
    Member,
    /// The connection came through the endpoint, so its client knows of no other member.
    Cluster,
}

/// One page from one shard.
#[derive(Debug, Serialize, Deserialize)]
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
    pub fn plan(arguments: &[Bytes], topology: &Topology, reach: Reach) -> Result<Self, Reply> {
        let page = Self::parse(arguments, 0)?;
        let mut starts = (topology.shards_from(topology.shard_of(page.slot)?))
            .filter(|&(shard, _)| reach == Reach::Cluster || topology.was_led_here(shard))
            .map(|(_, first_slot)| first_slot);
        let slot = starts.next().ok_or_else(finished)?.max(page.slot);
        let cursor = page.cursor.max(first_rank(slot));
        let cursor_after_shard = starts.next().map_or(0, first_rank);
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
        let mut found = keys.scan(self.cursor, self.count)?;
        found.keys.retain(|key| !key.starts_with(receipt::PREFIX));
        if let Some(pattern) = &self.pattern {
            found.keys.retain(|key| glob::matches(pattern, key));
        }
        Ok(reply(found.next_rank.unwrap_or(self.cursor_after_shard), found.keys))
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
