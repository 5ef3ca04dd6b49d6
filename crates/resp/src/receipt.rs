//! Receipts, by which the endpoint's proxy learns the fate of a write whose reply was lost.
//!
//! The proxy numbers each write, and lends it one of the shard's lanes. The primary stores the number and the
//! reply under the lane's key, in the same log entry as the write. So a second copy of the write gets the stored
//! reply and changes nothing, and a copy that arrives after the lane has gone to a later write is refused.
//! If the second copy is refused before it runs, as by a full shard, the proxy voids the receipt instead.

use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use ebb_protocol::operation::Keys;
use ebb_protocol::slots::{SLOTS, slot_of};
use ebb_protocol::store::Damage;

use crate::parser::parse_integer;
use crate::reply::{Protocol, Reply, SYNTAX_ERROR, command};

/// Has the connection's next request run at most once: a slot of its shard, a lane and a number.
pub(crate) const ONCE: &str = "EBB.ONCE";
/// With the same arguments: gets the write's stored reply if it has run, and otherwise keeps it from ever running.
pub(crate) const VOID: &str = "EBB.VOID";
/// Stored as the reply of a write that was voided.
pub(crate) const VOIDED: &str = "VOIDED";
/// Begins the keys of receipts, which `SCAN` leaves out. The last byte is the version of their format.
pub(crate) const PREFIX: &[u8] = b"\0\xffebb-receipt\x01";
const MAX_KEPT_REPLY_BYTES: usize = 4096;
const OVERTAKEN: &str = "OVERTAKEN ";
const REPLY_LOST: &[u8] =
    b"-UNCERTAIN the write took effect, but its reply was lost and is too long to have been kept\r\n";

/// A hash tag for each slot.
static TAGS: LazyLock<Vec<[u8; 2]>> = LazyLock::new(|| {
    let mut tags = vec![[0; 2]; SLOTS];
    for tag in (0..=u16::MAX).map(u16::to_be_bytes).filter(|tag| !tag.contains(&b'}')) {
        tags[usize::from(slot_of(&tag))] = tag;
    }
    tags
});

#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    /// The first slot of the write's shard.
    pub slot: u16,
    pub lane: u32,
    /// Rises with each write in the lane.
    pub number: i64,
}

/// What the reply to a write with a receipt says of it.
#[derive(Debug, PartialEq, Eq)]
pub enum Fate {
    /// It ran once, now or earlier, with this reply.
    Ran(Bytes),
    /// It has not run, and never will.
    Voided,
    /// The lane's last number is this higher one.
    Overtaken(i64),
    /// This copy didn't run, which says nothing of earlier copies.
    Refused,
}

impl Receipt {
    pub fn to_command(self) -> Bytes {
        self.command_named(ONCE)
    }

    pub fn to_void_command(self) -> Bytes {
        self.command_named(VOID)
    }

    fn command_named(self, name: &str) -> Bytes {
        command(&[name.into(), self.slot.to_string(), self.lane.to_string(), self.number.to_string()])
    }

    pub(crate) fn parse(arguments: &[Bytes]) -> Result<Self, Reply> {
        let read = || {
            let [slot, lane, number] =
                <&[_; 3]>::try_from(arguments).ok()?.each_ref().map(|word| parse_integer(word));
            let slot = u16::try_from(slot?).ok().filter(|&slot| usize::from(slot) < SLOTS)?;
            Some(Self { slot, lane: lane?.try_into().ok()?, number: number? })
        };
        read().ok_or(SYNTAX_ERROR)
    }

    fn key(self) -> Bytes {
        [PREFIX, b"{", &TAGS[usize::from(self.slot)], b"}", &self.lane.to_be_bytes()].concat().into()
    }

    /// The write's encoded reply goes back inside a string, which tells it from a refusal.
    pub(crate) fn run_once(
        self,
        keys: &mut dyn Keys,
        protocol: Protocol,
        write: impl FnOnce(&mut dyn Keys) -> Result<Reply, Damage>,
    ) -> Result<Reply, Damage> {
        let key = self.key();
        if let Some(stored) = keys.get(&key)?
            && let Some(last) = stored.first_chunk().copied().map(i64::from_be_bytes)
            && last >= self.number
        {
            return Ok(match last == self.number {
                true => Reply::Bulk(stored.slice(size_of::<i64>()..)),
                false => Reply::error(format!("{OVERTAKEN}{last}")),
            });
        }
        let reply = write(keys)?.to_bytes(protocol);
        let mut stored = self.number.to_be_bytes().to_vec();
        stored.put_slice(if reply.len() <= MAX_KEPT_REPLY_BYTES { &reply } else { REPLY_LOST });
        keys.set(key, Some(stored.into()));
        Ok(Reply::Bulk(reply))
    }
}

impl Fate {
    pub fn of(reply: &Bytes) -> Self {
        let ran = || {
            let start = reply.strip_prefix(b"$")?.iter().position(|&byte| byte == b'\n')? + 2;
            let inner = reply.get(start..reply.len() - 2)?;
            let is_void = inner.strip_prefix(b"-").is_some_and(|error| error.starts_with(VOIDED.as_bytes()));
            Some(if is_void { Self::Voided } else { Self::Ran(reply.slice_ref(inner)) })
        };
        let overtaken = || {
            let last = reply.strip_prefix(b"-")?.strip_prefix(OVERTAKEN.as_bytes())?;
            parse_integer(last.trim_ascii_end()).map(Self::Overtaken)
        };
        ran().or_else(overtaken).unwrap_or(Self::Refused)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_has_a_key_for_receipts() {
        for slot in 0..SLOTS as u16 {
            assert_eq!(slot_of(&Receipt { slot, lane: u32::from(b'}'), number: 1 }.key()), slot);
        }
    }
}
