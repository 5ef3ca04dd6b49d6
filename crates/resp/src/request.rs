//! Work for a shard's primary: one command, a transaction, or a page of a scan.

use bytes::Bytes;
use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::Damage;
use serde::{Deserialize, Serialize};

use crate::command::{Command, Condition, Draft, Stop};
use crate::once::Once;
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
    One(Call),
    Transaction(Option<Box<Once>>, Vec<Call>),
    Scan(Page),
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
    fn run(&self, keys: &mut Draft, protocol: Protocol) -> Result<Reply, Stop> {
        match &self.once {
            Some(once) => once.run(keys, protocol, |keys, _| self.command.run(keys)),
            None => self.command.run(keys),
        }
    }
}

impl Request {
    /// A plain `SET`, for a benchmark that has no connection to parse one from.
    pub fn set(key: Bytes, value: Bytes) -> Self {
        let (slot, bytes) = (slot_of(&key), key.len() + value.len());
        let set = Command::Set { key, value, condition: Condition::Always, returns_old: false };
        Self { slot, protocol: Protocol::Resp2, bytes, work: Work::One(set.into()) }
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
        matches!(&self.work, Work::Scan(page) if page.is_first())
    }

    /// Clients don't follow a redirected `SCAN`.
    pub fn is_scan(&self) -> bool {
        matches!(self.work, Work::Scan(_))
    }

    /// Whether it may write anything other than deletions.
    pub fn may_add_data(&self) -> bool {
        self.has_token() || self.calls().iter().any(|call| call.command.may_add_data())
    }

    pub fn has_token(&self) -> bool {
        matches!(self.work, Work::Transaction(Some(_), _))
            || self.calls().iter().any(|call| call.once.is_some())
    }

    /// As [`Self::may_add_data`], but leaving out what has run before under its token.
    pub fn needs_room(&self, keys: &mut dyn Keys) -> Result<bool, Damage> {
        let mut is_needed = true;
        // For its limit on reads.
        Draft::run(keys, |keys| {
            is_needed = match &self.work {
                Work::Transaction(Some(once), _) => keys.token(&once.token)?.is_none(),
                _ => self.calls().iter().try_fold(false, |is_needed, call| match &call.once {
                    Some(once) if !is_needed => Ok(keys.token(&once.token)?.is_none()),
                    _ => Ok(is_needed || call.command.may_add_data()),
                })?,
            };
            Ok(Reply::Null)
        })?;
        Ok(is_needed)
    }

    fn calls(&self) -> &[Call] {
        match &self.work {
            Work::One(call) => std::slice::from_ref(call),
            Work::Transaction(_, calls) => calls,
            Work::Scan(_) => &[],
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

    fn run(&self, keys: &mut dyn Keys) -> Result<Reply, Damage> {
        match &self.work {
            Work::One(call) => Draft::run(keys, |keys| call.run(keys, self.protocol)),
            Work::Transaction(once, calls) => Draft::run(keys, |keys| {
                let run_all = |keys: &mut Draft, protocol| {
                    calls
                        .iter()
                        .map(|call| call.run(keys, protocol))
                        .collect::<Result<_, _>>()
                        .map(Reply::Array)
                };
                match once {
                    Some(once) => once.run(keys, self.protocol, run_all),
                    None => run_all(keys, self.protocol),
                }
            }),
            Work::Scan(page) => page.run(keys),
        }
    }
}
