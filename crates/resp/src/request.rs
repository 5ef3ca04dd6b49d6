//! Work for a shard's primary: one command, a transaction, or a page of a scan.

use bytes::Bytes;
use ebb_protocol::MemberId;
use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::slots::{first_rank, slot_of_rank};
use ebb_protocol::store::Damage;

use crate::command::{Command, ReplyBudget};
use crate::glob;
use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Protocol, Reply, SYNTAX_ERROR};
use crate::table::is;
use crate::topology::Topology;

/// A page is read while the member does nothing else, so `COUNT` is capped, and so is a pattern.
const MAX_SCAN_COUNT: i64 = 1000;
const MAX_PATTERN_BYTES: usize = 1024;

#[derive(Debug)]
pub struct Request {
    pub(crate) slot: u16,
    pub(crate) protocol: Protocol,
    pub(crate) bytes: usize,
    pub(crate) work: Work,
}

#[derive(Debug)]
pub(crate) enum Work {
    One(Command),
    Transaction(Vec<Command>),
    Scan(Scan),
}

impl Request {
    /// The version to [`encode`](crate::encode) its outcome in.
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Operation for Request {
    type Reply = Reply;

    fn slot(&self) -> u16 {
        self.slot
    }

    fn may_write(&self) -> bool {
        match &self.work {
            Work::One(command) => command.may_write(),
            Work::Transaction(commands) => commands.iter().any(Command::may_write),
            Work::Scan(_) => false,
        }
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Reply, Damage> {
        let mut budget = ReplyBudget::new();
        match &self.work {
            Work::One(command) => command.run(keys, &mut budget),
            Work::Transaction(commands) => {
                let replies = commands.iter().map(|command| command.run(keys, &mut budget));
                replies.collect::<Result<_, _>>().map(Reply::Array)
            }
            Work::Scan(scan) => scan.run(keys),
        }
    }
}

/// One page from one shard. A cursor is a rank, so the server keeps nothing between pages.
#[derive(Debug)]
pub(crate) struct Scan {
    from_rank: u64,
    count: usize,
    pattern: Option<Bytes>,
    /// Where the next shard that this member leads begins, or 0 after the last.
    cursor_after_shard: u64,
}

impl Scan {
    /// The slot to run on, and the scan. `Err` is the whole reply, when no shard needs to be read.
    pub fn plan(arguments: &[Bytes], topology: &Topology, me: MemberId) -> Result<(u16, Self), Reply> {
        let cursor = str::from_utf8(&arguments[0]).ok().and_then(|text| text.parse::<u64>().ok());
        let cursor = cursor.ok_or(Reply::error("ERR invalid cursor"))?;
        let mut scan = Self { from_rank: cursor, count: 10, pattern: None, cursor_after_shard: 0 };
        let mut wants_strings = true;
        for option in arguments[1..].chunks(2) {
            match option {
                [name, count] if is(name, "count") => match parse_integer(count).ok_or(NOT_AN_INTEGER)? {
                    ..1 => return Err(SYNTAX_ERROR),
                    count => scan.count = count.min(MAX_SCAN_COUNT) as usize,
                },
                [name, pattern] if is(name, "match") => scan.pattern = Some(pattern.clone()),
                [name, kind] if is(name, "type") => wants_strings = is(kind, "string"),
                _ => return Err(SYNTAX_ERROR),
            }
        }
        if scan.pattern.as_ref().is_some_and(|pattern| pattern.len() > MAX_PATTERN_BYTES) {
            return Err(Reply::error("ERR pattern is too large: it may have 1 KiB"));
        }
        let finished = || page(0, Vec::new());
        let from_slot = slot_of_rank(cursor).filter(|_| wants_strings).ok_or_else(finished)?;
        let mut shard_starts = topology.starts_of_shards_led_by(me, from_slot);
        let slot = shard_starts.next().ok_or_else(finished)?;
        scan.from_rank = cursor.max(first_rank(slot));
        scan.cursor_after_shard = shard_starts.next().map_or(0, first_rank);
        Ok((slot, scan))
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Reply, Damage> {
        let mut found = keys.scan(self.from_rank, self.count)?;
        if let Some(pattern) = &self.pattern {
            found.keys.retain(|key| glob::matches(pattern, key));
        }
        Ok(page(found.next_rank.unwrap_or(self.cursor_after_shard), found.keys))
    }
}

fn page(cursor: u64, keys: Vec<Bytes>) -> Reply {
    let keys = keys.into_iter().map(Reply::Bulk).collect();
    Reply::Array(vec![Reply::bulk(cursor.to_string()), Reply::Array(keys)])
}
