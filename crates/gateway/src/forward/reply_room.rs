//! Room for the replies of writes that return values.
//!
//! Such a reply may be the only copy of a value, so it is never dropped, and its write must not run unless there is room.
//! A few writes at a time are sent with room for any value. The others ask for a preview if their reply is large, and
//! are refused if that doesn't fit.

use ebb_protocol::slots::MAX_VALUE_BYTES;

/// What one write has been given.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Reserved {
    #[default]
    Nothing,
    AnyValue,
    Preview(usize),
}

pub(super) struct ReplyRoom {
    /// What the rest of the gateway leaves.
    pub bytes: usize,
    for_any_value: usize,
    in_previews: usize,
}

impl ReplyRoom {
    pub const UNLIMITED: Self = Self { bytes: usize::MAX, for_any_value: 0, in_previews: 0 };

    /// Returns whether the write can do without a preview.
    pub fn reserve_any_value(&mut self, reserved: &mut Reserved) -> bool {
        if *reserved == Reserved::Nothing && self.for_any_value + MAX_VALUE_BYTES <= self.bytes / 2 {
            (self.for_any_value, *reserved) = (self.for_any_value + MAX_VALUE_BYTES, Reserved::AnyValue);
        }
        *reserved != Reserved::Nothing
    }

    /// Returns whether it fits. What is reserved for any value doesn't count, since nearly all of that goes unused.
    pub fn reserve_preview(&mut self, reserved: &mut Reserved, bytes: usize) -> bool {
        self.release(std::mem::replace(reserved, Reserved::Preview(bytes)));
        self.in_previews += bytes;
        self.in_previews <= self.bytes
    }

    pub fn release(&mut self, reserved: Reserved) {
        match reserved {
            Reserved::Nothing => {}
            Reserved::AnyValue => self.for_any_value -= MAX_VALUE_BYTES,
            Reserved::Preview(bytes) => self.in_previews -= bytes,
        }
    }
}
