//! Work for a shard's primary: one command, a transaction, or a page of a scan.

use bytes::Bytes;
use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::store::Damage;
use serde::{Deserialize, Serialize};

use crate::command::{Command, ReplyBudget};
use crate::receipt::{Receipt, VOIDED};
use crate::reply::{Protocol, Reply};
use crate::scan::Page;

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    pub(crate) slot: u16,
    pub(crate) protocol: Protocol,
    pub(crate) bytes: usize,
    pub(crate) work: Work,
    #[serde(skip)]
    pub(crate) receipt: Option<Receipt>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    One(Command),
    Transaction(Vec<Command>),
    /// For a client, whichever member leads the shard.
    Scan(Page),
    /// For a member that has a client's scan.
    Page(Page),
    /// Takes the place of the write that the request's receipt is for.
    Void,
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

    /// Clients don't follow a redirected `SCAN`. The member sends this command to the slot's primary for them.
    pub fn to_fetch(&self) -> Option<Bytes> {
        if let Work::Scan(page) = &self.work { Some(page.to_command()) } else { None }
    }

    /// Whether it may write anything other than deletions.
    pub fn may_add_data(&self) -> bool {
        match &self.work {
            Work::One(command) => command.may_add_data(),
            Work::Transaction(commands) => commands.iter().any(Command::may_add_data),
            Work::Scan(_) | Work::Page(_) | Work::Void => false,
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
            Work::Void => true,
            Work::Scan(_) | Work::Page(_) => false,
        }
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Reply, Damage> {
        match self.receipt {
            None => self.work.run(keys),
            Some(receipt) => receipt.run_once(keys, self.protocol, |keys| self.work.run(keys)),
        }
    }
}

impl Work {
    fn run(&self, keys: &mut dyn Keys) -> Result<Reply, Damage> {
        let mut budget = ReplyBudget::new();
        match self {
            Work::One(command) => command.run(keys, &mut budget),
            Work::Transaction(commands) => {
                let replies = commands.iter().map(|command| command.run(keys, &mut budget));
                replies.collect::<Result<_, _>>().map(Reply::Array)
            }
            Work::Scan(page) | Work::Page(page) => page.run(keys),
            Work::Void => Ok(Reply::error(VOIDED)),
        }
    }
}
