//! The commands between `MULTI` and `EXEC`.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::once::Once;
use crate::parser::{REQUEST_TOO_LARGE, Size};
use crate::reply::{CROSS_SLOT, OK, Protocol, Reply};
use crate::request::{Call, Work};
use crate::watch::Watches;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Transaction {
    once: Option<Box<Once>>,
    calls: Vec<Call>,
    pub size: Size,
    slot: Option<u16>,
    crosses_slots: bool,
    /// A command was refused, so `EXEC` will be too, with this error.
    aborted: Option<Cow<'static, str>>,
}

impl Transaction {
    /// Call with each command's words before it is queued.
    pub fn cover(&mut self, name: &str, arguments: &[Bytes]) {
        if let Some(once) = &mut self.once {
            once.cover(name, arguments);
        }
    }

    pub fn queue(&mut self, call: Call, slot: Option<u16>, size: Size) -> Result<(), Reply> {
        if self.aborted.is_some() {
            return Ok(());
        }
        self.size = self.size.plus(size);
        if self.size.is_too_large() {
            return Err(Reply::error(REQUEST_TOO_LARGE));
        }
        slot.into_iter().for_each(|slot| self.touch(slot));
        self.calls.push(call);
        Ok(())
    }

    fn touch(&mut self, slot: u16) {
        self.crosses_slots |= *self.slot.get_or_insert(slot) != slot;
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Has all of it run once. Returns what to queue in the place of `ONCE`.
    pub fn guard(&mut self, mut once: Once) -> Call {
        // Its reply is an array, so it is no repeat of a lone command.
        once.cover("multi", &[]);
        self.once = Some(Box::new(once));
        Command::Answered(OK.to_bytes(Protocol::Resp2)).into()
    }

    pub fn abort(&mut self, error: &'static str) {
        *self = Self { aborted: self.aborted.take().or(Some(error.into())), ..Self::default() };
    }

    /// The work and its slot, or its refusal. Work with no key may run anywhere.
    pub fn finish(mut self, mut watches: Watches) -> Result<(u16, Work), Reply> {
        if let Some(error) = self.aborted {
            return Err(Reply::error(error));
        }
        self.slot.inspect(|slot| watches.drop_failed_outside(*slot));
        watches.slots().for_each(|slot| self.touch(slot));
        if self.crosses_slots {
            return Err(CROSS_SLOT);
        }
        // An abort says that a token is unused, which only its shard knows.
        if watches.has_failed() && self.once.is_none() && self.calls.iter().all(|call| call.once.is_none()) {
            return Err(Reply::Aborted);
        }
        Ok((self.slot.unwrap_or(0), Work::Transaction(self.once, self.calls, watches.finish())))
    }
}
