//! Room for long replies, which all of a gateway's event loops share.
//!
//! A long reply is let into memory only once room is reserved for it. Otherwise a read is parked or gets an error.
//!
//! A write's reply may be the only copy of a value, so it is never dropped, and its write must not run unless there is room.
//! A few writes at a time are sent with room for any value. The others ask for a preview if their reply is large, and
//! are refused if that doesn't fit.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ebb_protocol::slots::MAX_VALUE_BYTES;

pub const REPLY_DROPPED: &[u8] = b"-UNCERTAIN it has run, but the gateway has no room for its reply\r\n";
/// Nearly all that is reserved for any value goes unused, so that gets only one part in so many of the free room.
const PARTS: usize = 3;
/// A reply that has begun to leave can't be dropped, and with a full disk it stays for as long as its client is stopped.
/// So those of over this size leave one part in so many to other clients' requests and smaller replies.
const BULKY_BYTES: usize = 1 << 20;
const SPARED_PARTS: usize = 10;

pub struct ReplyRoom {
    most: usize,
    /// What connections and links have been charged.
    pub charged: AtomicUsize,
    reserved: AtomicUsize,
}

/// Room for a reply, until it is charged to its connection.
pub struct Reservation {
    room: Arc<ReplyRoom>,
    bytes: usize,
}

/// A reply that was announced before it was read. Without a reservation it was skipped, and is empty.
pub struct LongReply {
    pub bytes: usize,
    pub reservation: Option<Reservation>,
}

impl ReplyRoom {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, charged: 0.into(), reserved: 0.into() })
    }

    pub fn uncharged(&self) -> usize {
        self.most.saturating_sub(self.charged.load(Relaxed))
    }

    pub fn free(&self) -> usize {
        self.uncharged().saturating_sub(self.reserved.load(Relaxed))
    }

    pub fn try_reserve(self: &Arc<Self>, bytes: usize) -> Option<Reservation> {
        let spared = if bytes > BULKY_BYTES { self.most / SPARED_PARTS } else { 0 };
        self.reserve_within(bytes, || self.uncharged().saturating_sub(spared))
    }

    pub(super) fn try_reserve_any_value(self: &Arc<Self>) -> Option<Reservation> {
        self.reserve_within(MAX_VALUE_BYTES, || self.uncharged() / PARTS)
    }

    /// For a reply that can't be dropped.
    pub fn reserve(self: &Arc<Self>, bytes: usize) -> Reservation {
        self.reserve_within(bytes, || usize::MAX).expect("there is no limit")
    }

    fn reserve_within(self: &Arc<Self>, bytes: usize, limit: impl Fn() -> usize) -> Option<Reservation> {
        let add = |reserved| Some(reserved + bytes).filter(|sum| *sum <= limit());
        self.reserved
            .fetch_update(Relaxed, Relaxed, add)
            .ok()
            .map(|_| Reservation { room: self.clone(), bytes })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.room.reserved.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulky_replies_leave_room_for_others() {
        let room = ReplyRoom::new(400 << 20);
        let _stuck = Vec::from_iter(std::iter::from_fn(|| room.try_reserve(MAX_VALUE_BYTES)));
        assert!(room.free() >= 32 << 20 && room.try_reserve(BULKY_BYTES).is_some());
    }
}
