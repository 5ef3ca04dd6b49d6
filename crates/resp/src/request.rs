//! Work for a shard's primary: one command, a transaction, or a page of a scan.

use bytes::Bytes;
use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::Damage;
use serde::{Deserialize, Serialize};

use crate::command::{Command, Condition, Draft};
use crate::reply::{Protocol, Reply};
use crate::scan::Page;

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    pub(crate) slot: u16,
    pub(crate) protocol: Protocol,
    pub(crate) bytes: usize,
    pub(crate) work: Work,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    One(Command),
    Transaction(Vec<Command>),
    Scan(Page),
}

impl Request {
    /// A plain `SET`, for a benchmark that has no connection to parse one from.
    pub fn set(key: Bytes, value: Bytes) -> Self {
        let (slot, bytes) = (slot_of(&key), key.len() + value.len());
        let set = Command::Set { key, value, condition: Condition::Always, returns_old: false };
        Self { slot, protocol: Protocol::Resp2, bytes, work: Work::One(set) }
    }

    /// The version to [`encode`](crate::encode) its outcome in.
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Clients don't follow a redirected `SCAN`.
    pub fn is_scan(&self) -> bool {
        matches!(self.work, Work::Scan(_))
    }

    /// Tells a scan with [`Duty::AnswerIfMoved`](crate::Duty) that its slot has been shown at another gateway.
    pub fn note_move(&mut self) {
        if let Work::Scan(page) = &mut self.work {
            page.only_if_moved = false;
        }
    }

    /// Whether its reply may be far larger than it.
    pub fn may_return_values(&self) -> bool {
        match &self.work {
            Work::One(command) => command.may_return_values(),
            Work::Transaction(commands) => commands.iter().any(Command::may_return_values),
            Work::Scan(_) => true,
        }
    }

    /// Whether it may write anything other than deletions.
    pub fn may_add_data(&self) -> bool {
        match &self.work {
            Work::One(command) => command.may_add_data(),
            Work::Transaction(commands) => commands.iter().any(Command::may_add_data),
            Work::Scan(_) => false,
        }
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
        match &self.work {
            Work::One(command) => Draft::run(keys, |keys| command.run(keys)),
            Work::Transaction(commands) => Draft::run(keys, |keys| {
                commands.iter().map(|command| command.run(keys)).collect::<Result<_, _>>().map(Reply::Array)
            }),
            Work::Scan(page) => page.run(keys),
        }
    }
}
