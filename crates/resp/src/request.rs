//! Work for a shard's primary: one command, a transaction, or a page of a scan.

use std::cell::Cell;

use bytes::Bytes;
use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::ReadError;
use ebb_protocol::value::ValueType;
use serde::{Deserialize, Serialize};

use crate::command::{Command, Draft, MAX_REWRITTEN_BYTES, Spending, Stop, lone_get};
use crate::once::Once;
use crate::reply::{Protocol, Reply};
use crate::scan::Page;
use crate::script::Script;
use crate::watch::{self, States, Watched};

const WATCH_AGAIN: &str = "UNCERTAIN not run: this client has changed its gateway; start again from WATCH";

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    #[serde(skip)]
    pub(crate) name: &'static str,
    pub(crate) slot: u16,
    pub(crate) protocol: Protocol,
    pub(crate) bytes: usize,
    pub(crate) work: Work,
    /// Of its random choices. Its member sets it.
    #[serde(skip)]
    pub(crate) seed: u64,
    #[serde(skip)]
    pub(crate) spending: Cell<Spending>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    One(Call),
    Transaction(Option<Box<Once>>, Vec<Call>, Vec<Watched>),
    Scan(Page),
    Watch(Vec<Bytes>, #[serde(skip)] States),
    /// With only the keys of one type.
    ScanOf(Page, ValueType),
    /// It never leaves the gateway, which sends a part to each slot.
    #[serde(skip)]
    AcrossSlots(Command),
}

impl Work {
    /// The memory that it may take at a member, beyond its own and what it reads.
    pub fn padding_bytes(&self) -> usize {
        MAX_REWRITTEN_BYTES.min(self.calls().iter().map(|call| call.command.padding_bytes()).sum())
    }

    pub fn calls(&self) -> &[Call] {
        match self {
            Self::One(call) => std::slice::from_ref(call),
            Self::Transaction(_, calls, _) => calls,
            Self::Scan(_) | Self::ScanOf(..) | Self::Watch(..) | Self::AcrossSlots(_) => &[],
        }
    }
}

/// A command, and the `ONCE` around it if there is one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Call {
    pub once: Option<Box<Once>>,
    pub command: Command,
}

impl From<Command> for Call {
    fn from(command: Command) -> Self {
        Self { once: None, command }
    }
}

impl Call {
    fn run(&self, keys: &mut Draft) -> Result<Reply, Stop> {
        match &self.once {
            Some(once) => once.run(keys, |keys| self.command.run(keys)),
            None => self.command.run(keys),
        }
    }
}

impl Request {
    /// Whether all of it is serialized, so that another gateway's process could start it.
    pub fn is_self_contained(&self) -> bool {
        !matches!(self.work, Work::Watch(..) | Work::AcrossSlots(_))
    }

    /// A plain `SET`, for a benchmark that has no connection to parse one from.
    pub fn set(key: Bytes, value: Bytes) -> Self {
        let (slot, bytes) = (slot_of(&key), key.len() + value.len());
        let set = Command::plain_set(key, value);
        Self {
            name: "set",
            slot,
            protocol: Protocol::Resp2,
            bytes,
            work: Work::One(set.into()),
            seed: 0,
            spending: Cell::default(),
        }
    }

    /// A `GET`, likewise.
    pub fn get(key: Bytes) -> Self {
        let (slot, bytes, get) = (slot_of(&key), key.len(), Command::Get(key));
        Self {
            name: "get",
            slot,
            protocol: Protocol::Resp2,
            bytes,
            work: Work::One(get.into()),
            seed: 0,
            spending: Cell::default(),
        }
    }

    /// An `EVAL` with at least one key, for the simulator.
    pub fn eval(source: Bytes, keys: Vec<Bytes>, arguments: Vec<Bytes>) -> Self {
        let (slot, bytes) = (slot_of(&keys[0]), source.len());
        let script = Command::Script(Script { source, keys, arguments, is_read_only: false }.into());
        Self {
            name: "eval",
            slot,
            protocol: Protocol::Resp2,
            bytes,
            work: Work::One(script.into()),
            seed: 0,
            spending: Spending::untimed().into(),
        }
    }

    /// Every copy of a request must get the same seed, so that it has the reply of its preview.
    pub fn seed(&mut self, seed: u64) {
        self.seed = seed;
    }

    /// A member carries it from one copy of the request to the next.
    pub fn spending(&self) -> &Cell<Spending> {
        &self.spending
    }

    /// Of its command, in lower case. Only its gateway knows it.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// The version to [`encode`](crate::encode) its outcome in.
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn begins_a_scan(&self) -> bool {
        matches!(&self.work, Work::Scan(page) | Work::ScanOf(page, _) if page.is_first())
    }

    /// Clients don't follow a redirected `SCAN`.
    pub fn is_scan(&self) -> bool {
        matches!(self.work, Work::Scan(_) | Work::ScanOf(..))
    }

    pub fn is_transaction(&self) -> bool {
        matches!(self.work, Work::Transaction(..))
    }

    /// Whether it is a transaction that needs no shard.
    pub fn has_no_key(&self) -> bool {
        let is_answered = |call: &Call| matches!(call, Call { once: None, command: Command::Answered(_) });
        matches!(&self.work, Work::Transaction(None, calls, watched) if watched.is_empty() && calls.iter().all(is_answered))
    }

    /// The reply to such a transaction.
    pub fn local_reply(&self) -> Option<Bytes> {
        let replies = self.calls().iter().filter_map(|call| match &call.command {
            Command::Answered(reply) => Some(Reply::Encoded(reply.clone())),
            _ => None,
        });
        self.has_no_key().then(|| Reply::Array(replies.collect()).to_bytes(self.protocol))
    }

    pub fn is_watch(&self) -> bool {
        matches!(self.work, Work::Watch(..))
    }

    pub fn is_watched(&self) -> bool {
        matches!(&self.work, Work::Transaction(.., watched) if !watched.is_empty())
    }

    /// Those that a transaction depends on.
    pub fn watched_keys(&self) -> Vec<&Bytes> {
        let watched = if let Work::Transaction(.., watched) = &self.work { &watched[..] } else { &[] };
        watched.iter().flat_map(|it| &it.keys).collect()
    }

    /// What it runs, whatever it watches.
    pub fn commands(&self) -> impl Serialize {
        (self.calls(), if let Work::AcrossSlots(command) = &self.work { Some(command) } else { None })
    }

    /// Whether it has a write that no token covers.
    pub fn may_write_twice(&self) -> bool {
        match &self.work {
            Work::AcrossSlots(command) => command.may_write(),
            Work::Transaction(Some(_), ..) => false,
            work => work.calls().iter().any(|call| call.once.is_none() && call.command.may_write()),
        }
    }

    /// Whether it is one command that writes the values which it carries, and reads none.
    pub fn is_blind_write(&self) -> bool {
        matches!(&self.work, Work::One(Call { once: None, command }) if command.is_blind_write())
    }

    pub fn has_token(&self) -> bool {
        matches!(self.work, Work::Transaction(Some(_), ..))
            || self.calls().iter().any(|call| call.once.is_some())
    }

    /// The reply that makes its client start again from `WATCH`, if it is a transaction with watched keys.
    pub fn aborted_reply(&self) -> Option<Bytes> {
        // An abort says that a token is unused, which only its shard knows.
        let reply = || if self.has_token() { Reply::error(WATCH_AGAIN) } else { Reply::Aborted };
        self.is_watched().then(|| reply().to_bytes(self.protocol))
    }

    /// Whether it has a token, and would only give the replies that are kept for its writes.
    fn is_a_repeat(&self, keys: &mut Draft) -> Result<bool, Stop> {
        if let Work::Transaction(Some(once), ..) = &self.work {
            return Ok(keys.token(&once.token)?.is_some());
        }
        self.calls().iter().try_fold(self.has_token(), |is_repeat, call| match &call.once {
            Some(once) if is_repeat => keys.token(&once.token).map(|kept| kept.is_some()),
            _ => Ok(is_repeat && !call.command.may_write()),
        })
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let watched = if let Work::Watch(keys, _) = &self.work { &keys[..] } else { &[] };
        self.calls().iter().flat_map(|call| call.command.keys()).chain(watched)
    }

    /// A script may use any key of its slot, and not only those that it names.
    pub fn has_a_script(&self) -> bool {
        self.calls().iter().any(|call| matches!(call.command, Command::Script(_)))
    }

    /// Redis lacks its command, so a library may not know its key, and send it to any primary.
    pub fn may_go_to_any_node(&self) -> bool {
        self.has_token() || self.calls().iter().any(|call| matches!(call.command, Command::DelIfEq(..)))
    }

    pub fn first_key(&self) -> Option<&Bytes> {
        self.calls().iter().find_map(|call| call.command.first_key())
    }

    fn calls(&self) -> &[Call] {
        self.work.calls()
    }

    fn run_calls(&self, keys: &mut Draft) -> Result<Reply, Stop> {
        let Work::Transaction(once, calls, watched) = &self.work else {
            return self.calls()[0].run(keys);
        };
        for watched in watched {
            // A repeat gets its first reply, whatever has changed since. An abort leaves the token unused.
            if watched.has_changed(keys)? {
                match self.is_a_repeat(keys)? {
                    true => break,
                    false => return Ok(Reply::Aborted),
                }
            }
        }
        let run_all = |keys: &mut Draft| {
            calls
                .iter()
                .map(|call| keys.check_time().and_then(|()| call.run(keys)))
                .collect::<Result<_, _>>()
                .map(Reply::Array)
        };
        match once {
            Some(once) => once.run(keys, run_all),
            None => run_all(keys),
        }
    }
}

impl Operation for Request {
    type Reply = Reply;

    fn slot(&self) -> u16 {
        self.slot
    }

    fn may_write(&self) -> bool {
        self.has_token() || self.calls().iter().any(|call| call.command.may_write())
    }

    fn may_return_values(&self) -> bool {
        self.is_scan() || self.calls().iter().any(|call| call.command.may_return_values())
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Reply, ReadError> {
        match &self.work {
            Work::One(Call { once: None, command: Command::Get(key) }) => lone_get(keys, key),
            Work::One(_) | Work::Transaction(..) => {
                Draft::run(keys, (self.seed, &self.spending), |keys| self.run_calls(keys))
            }
            Work::Scan(page) => page.run(keys, None),
            Work::ScanOf(page, wanted) => page.run(keys, Some(*wanted)),
            Work::Watch(names, _) => {
                Draft::run(keys, (self.seed, &self.spending), |keys| watch::watch(keys, names))
            }
            Work::AcrossSlots(_) => unreachable!("a gateway splits it"),
        }
    }
}
