//! A gateway's request as a shard runs it: once, and after the request that it must follow.

use bytes::{Bytes, BytesMut};
use ebb_gateway::wire::Verdict;
use ebb_protocol::operation::{Keys, Operation, Outcome, Recall, Receipt, Receipts, Stamp};
use ebb_protocol::store::Damage;
use ebb_resp::Reply;

/// What a member needs to know of a client's request, beyond what replication does.
pub trait Command: Operation {
    /// About how much memory it holds.
    fn bytes(&self) -> usize;
    /// Whether it may write anything other than deletions.
    fn may_add_data(&self) -> bool;
    /// As the client is to get it.
    fn encode(&self, reply: Self::Reply) -> Bytes;
    /// The error for a request that needs what no replica can read, if the client knows of one.
    fn damage_error(&self) -> Option<Bytes> {
        None
    }
}

impl Command for ebb_resp::Request {
    fn bytes(&self) -> usize {
        self.bytes()
    }

    fn may_add_data(&self) -> bool {
        self.may_add_data()
    }

    fn encode(&self, reply: Reply) -> Bytes {
        if reply == Reply::Status("OK") {
            return Bytes::from_static(b"+OK\r\n");
        }
        let mut encoded = BytesMut::new();
        ebb_resp::encode(&Outcome::Done(reply), self.protocol(), &mut encoded);
        encoded.freeze()
    }

    fn damage_error(&self) -> Option<Bytes> {
        Some(Bytes::from_static(
            b"-ERR this needs data that is damaged on every replica that is up; see `ebb status`\r\n",
        ))
    }
}

pub struct Forwarded<C> {
    pub(super) stamp: Stamp,
    pub(super) command: Option<C>,
    /// Another copy may have run before the shard was full, or may yet. So a refusal has to be in a receipt.
    pub(super) lacks_room: bool,
}

impl<C: Command> Operation for Forwarded<C> {
    type Reply = Verdict;

    fn slot(&self) -> u16 {
        self.stamp.slot
    }

    fn may_write(&self) -> bool {
        self.stamp.turn.is_some() || self.command.as_ref().is_some_and(C::may_write)
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Verdict, Damage> {
        Ok(self.outcome(keys)?.map_or(Verdict::Done(Bytes::new()), verdict))
    }

    fn run_once(&self, shard: &mut dyn Receipts) -> Result<Verdict, Damage> {
        self.settle_once(shard, |keys| self.outcome(keys))
    }

    fn give_up(&self, shard: &mut dyn Receipts) -> Option<Verdict> {
        let error = self.command.as_ref()?.damage_error()?;
        self.settle_once(shard, |_| Ok(Some(Receipt::Reply(error)))).ok()
    }
}

impl<C: Command> Forwarded<C> {
    fn settle_once(
        &self,
        shard: &mut dyn Receipts,
        outcome: impl FnOnce(&mut dyn Keys) -> Result<Option<Receipt>, Damage>,
    ) -> Result<Verdict, Damage> {
        let Stamp { after, turn, .. } = self.stamp;
        match if after == 0 && turn.is_none() { Recall::Due } else { shard.recall(&self.stamp)? } {
            Recall::Due => {}
            Recall::Ran(receipt) => return Ok(verdict(receipt)),
            Recall::Early => return Ok(Verdict::Early),
            Recall::Unknown => return Ok(Verdict::Uncertain),
            Recall::Forgotten { newest } => return Ok(Verdict::Forgotten { newest }),
        }
        let receipt = outcome(shard)?;
        if let Some(turn) = turn {
            shard.keep(&self.stamp, turn, receipt.as_ref())?;
        }
        Ok(receipt.map_or(Verdict::Done(Bytes::new()), verdict))
    }

    fn outcome(&self, keys: &mut dyn Keys) -> Result<Option<Receipt>, Damage> {
        Ok(match &self.command {
            None => None,
            Some(_) if self.lacks_room => Some(Receipt::NoRoom),
            Some(command) => Some(Receipt::Reply(command.encode(command.run(keys)?))),
        })
    }
}

fn verdict(receipt: Receipt) -> Verdict {
    match receipt {
        Receipt::Reply(reply) => Verdict::Done(reply),
        Receipt::NoRoom => Verdict::NoRoom,
    }
}
