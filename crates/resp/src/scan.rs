//! `SCAN`, a page of one shard at a time. The server keeps nothing between pages: a cursor is a key's rank.

use bytes::Bytes;
use ebb_protocol::format::Feature;
use ebb_protocol::old_dedup::is_old_dedup_record;
use ebb_protocol::operation::Keys;
use ebb_protocol::slots::{SLOTS, first_rank, hash_tag, rank_of, slot_of, slot_of_rank};
use ebb_protocol::store::{KeyPage, ReadError};
use ebb_protocol::value::ValueType;
use serde::{Deserialize, Serialize};

use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Reply, SYNTAX_ERROR};
use crate::request::Work;
use crate::table::is;
use crate::{Server, discovery, glob};

/// A page is read while the member does nothing else, so `COUNT` is capped.
const MAX_COUNT: i64 = 1000;
/// A page also ends once its keys may take this many steps to match.
pub(crate) const MAX_MATCH_STEPS: usize = 32 << 20;

/// One page from one shard.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub slot: u16,
    cursor: u64,
    count: usize,
    pattern: Option<Bytes>,
    /// Where the shard's ranks end, or those of the pattern's slot. The member may know the shard as wider or
    /// narrower, having heard of other splits.
    shard_end: u64,
    /// Where the next shard of the scan begins, or 0 after the last.
    cursor_after_shard: u64,
    /// Only its gateway knows it.
    #[serde(skip)]
    is_first: bool,
}

impl Page {
    /// The next page of a client's scan, with its slot. `Err` is the whole reply, when no shard needs to be read.
    pub fn plan(arguments: &[Bytes], server: &dyn Server) -> Result<(u16, Work), Reply> {
        let ((page, wanted), sharding) = (Self::parse(arguments)?, discovery::sharding(server)?);
        let pinned = page.pattern.as_deref().and_then(slot_of_pattern);
        let slots = server.scanned_slots().unwrap_or(0..=SLOTS as u16 - 1);
        let slot = pinned.unwrap_or(page.slot.max(*slots.start()));
        if slot < page.slot || !slots.contains(&slot) {
            return Err(finished());
        }
        let shard = sharding.shards_from(slot).next().ok_or_else(finished)?.1;
        let next_slot = pinned.unwrap_or(*shard.end().min(slots.end())) + 1;
        let (cursor, shard_end) = (page.cursor.max(first_rank(slot)), first_rank(next_slot));
        let cursor_after_shard = if pinned.is_none() && slots.contains(&next_slot) { shard_end } else { 0 };
        let page = Self { slot, cursor, shard_end, cursor_after_shard, ..page };
        match wanted {
            Some(wanted) if server.features().has(Feature::Collections) => {
                Ok((slot, Work::ScanOf(page, wanted)))
            }
            // Until then every value is a string.
            None | Some(ValueType::String) => Ok((slot, Work::Scan(page))),
            Some(_) => Err(finished()),
        }
    }

    /// Whether [`Self::plan`] could have made it.
    pub fn is_sound(&self) -> bool {
        (1..=MAX_COUNT as usize).contains(&self.count)
            && slot_of_rank(self.cursor) == Some(self.slot)
            && glob::check_size(self.pattern.as_ref().map_or(0, Bytes::len)).is_ok()
    }

    pub fn is_first(&self) -> bool {
        self.is_first
    }

    fn parse(arguments: &[Bytes]) -> Result<(Self, Option<ValueType>), Reply> {
        let cursor = parse_cursor(&arguments[0])?;
        let (mut count, mut pattern, mut type_name) = (10, None, None);
        for option in arguments[1..].chunks(2) {
            match option {
                [name, wanted] if is(name, "count") => match parse_integer(wanted).ok_or(NOT_AN_INTEGER)? {
                    ..1 => return Err(SYNTAX_ERROR),
                    wanted => count = wanted.min(MAX_COUNT) as usize,
                },
                [name, wanted] if is(name, "match") => pattern = Some(wanted.clone()),
                [name, kind] if is(name, "type") => type_name = Some(kind),
                _ => return Err(SYNTAX_ERROR),
            }
        }
        glob::check_size(pattern.as_ref().map_or(0, Bytes::len))?;
        let named =
            |name: &Bytes| ValueType::ALL.into_iter().find(|it| is(name, it.name())).ok_or_else(finished);
        let wanted = type_name.map(named).transpose()?;
        let slot = slot_of_rank(cursor).ok_or_else(finished)?;
        Ok((
            Self { slot, cursor, count, pattern, shard_end: 0, cursor_after_shard: 0, is_first: cursor == 0 },
            wanted,
        ))
    }

    pub fn run(&self, keys: &mut dyn Keys, wanted: Option<ValueType>) -> Result<Reply, ReadError> {
        let page = keys.scan(self.cursor, self.count)?;
        let next_rank = page.next_rank;
        let rows = page.into_rows().filter(|(_, header)| wanted.is_none_or(|it| it == header.value_type));
        let mut found = KeyPage { keys: rows.map(|(key, _)| key).collect(), next_rank, ..KeyPage::default() };
        found.keys.retain(|key| !is_old_dedup_record(key) && first_rank(slot_of(key)) < self.shard_end);
        if let Some(pattern) = &self.pattern {
            end_within_steps(&mut found, pattern);
            found.keys.retain(|key| glob::matches(pattern, key));
        }
        Ok(reply(
            found.next_rank.filter(|&rank| rank < self.shard_end).unwrap_or(self.cursor_after_shard),
            found.keys,
        ))
    }
}

/// It never splits a rank, and so always gets further.
fn end_within_steps(page: &mut KeyPage, pattern: &[u8]) {
    let mut steps = 0;
    let last = page.keys.windows(2).position(|pair| {
        steps += pattern.len() * pair[0].len();
        steps > MAX_MATCH_STEPS && rank_of(&pair[0]) < rank_of(&pair[1])
    });
    if let Some(last) = last {
        page.next_rank = Some(rank_of(&page.keys[last + 1]));
        page.keys.truncate(last + 1);
    }
}

/// The slot of every key that matches, if the pattern has a hash tag before any wildcard.
fn slot_of_pattern(pattern: &[u8]) -> Option<u16> {
    let literal = pattern.split(|byte| b"*?[\\".contains(byte)).next()?;
    hash_tag(literal).map(|_| slot_of(literal))
}

pub(crate) fn parse_cursor(word: &[u8]) -> Result<u64, Reply> {
    str::from_utf8(word).ok().and_then(|text| text.parse().ok()).ok_or(Reply::error("ERR invalid cursor"))
}

fn finished() -> Reply {
    reply(0, Vec::new())
}

fn reply(cursor: u64, keys: Vec<Bytes>) -> Reply {
    let keys = keys.into_iter().map(Reply::Bulk).collect();
    Reply::Array(vec![Reply::bulk(cursor.to_string()), Reply::Array(keys)])
}
