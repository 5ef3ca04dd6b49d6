//! How deduplication records are stored. All of it is part of the stored format.

use bytes::{BufMut, Bytes};
use ebb_protocol::log::Effect;
use ebb_protocol::operation::{DedupRecord, Session};
use serde::{Deserialize, Serialize};

/// A slot's list of sessions is cut into pages, so that a change rewrites little of it.
pub const PAGE_SEATS: usize = 64;
/// A list's key has this byte in place of a seat.
const LIST: u8 = u8::MAX;
/// Marks the first of two bytes that name a seat beyond the first page.
const FAR_SEAT: u16 = 1 << 15;
/// These bits mark the key of a far seat's renewal.
const RENEWAL: u16 = FAR_SEAT | 1 << 14;
/// The reply to most writes, which is stored as one bit.
pub const OK: &[u8] = b"+OK\r\n";

#[derive(Serialize, Deserialize)]
enum StoredPage {
    /// The only page. Once it was full, a newcomer replaced its lowest session.
    V1(Vec<Session>),
    V2(Page),
    Restarted(Page),
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// Above the generation of every session that had lost its seat when the page was written.
    pub floor: u64,
    /// Each seat's session, with whether its dedup records may be bulky.
    pub seats: Vec<(Session, bool)>,
    #[serde(skip)]
    pub is_restarted: bool,
}

impl Page {
    pub fn encode(self) -> Bytes {
        let stored = if self.is_restarted { StoredPage::Restarted(self) } else { StoredPage::V2(self) };
        postcard::to_stdvec(&stored).expect("memory takes any page").into()
    }

    pub fn decode(stored: &[u8]) -> Option<Self> {
        Some(match postcard::from_bytes(stored).ok()? {
            StoredPage::V1(sessions) => {
                let lowest = sessions.iter().min().filter(|_| sessions.len() >= PAGE_SEATS);
                let floor = lowest.map_or(0, |lowest| lowest.generation.saturating_add(1));
                let seats = sessions.into_iter().map(|session| (session, true)).collect();
                Self { floor, seats, is_restarted: false }
            }
            StoredPage::V2(page) => page,
            StoredPage::Restarted(page) => Self { is_restarted: true, ..page },
        })
    }
}

pub fn page_key(slot: u16, page: usize) -> Bytes {
    key(slot, &[LIST], page as u32)
}

pub fn cell_key(slot: u16, seat: usize, place: u32) -> Bytes {
    match seat {
        ..PAGE_SEATS => key(slot, &[seat as u8], place),
        _ => key(slot, &(FAR_SEAT | seat as u16).to_be_bytes(), place),
    }
}

pub fn renewal_key(slot: u16, seat: usize) -> Bytes {
    key(slot, &(RENEWAL | seat as u16).to_be_bytes(), 0)
}

pub fn renewal(slot: u16, seat: usize, session: Session) -> Effect {
    let stored = Bytes::from(postcard::to_stdvec(&session).expect("memory takes any session"));
    Effect { key: renewal_key(slot, seat), value: Some(stored.into()) }
}

pub fn decode_renewal(stored: &[u8]) -> Option<Session> {
    postcard::from_bytes(stored).ok()
}

/// The place goes without its leading zeros.
fn key(slot: u16, seat: &[u8], place: u32) -> Bytes {
    let place = &place.to_be_bytes()[place.leading_zeros() as usize / 8..];
    [&slot.to_be_bytes()[..], seat, place].concat().into()
}

/// One varint, whose two low bits say what follows. The next is ignored, and the rest is the number.
pub fn encode_cell(number: u64, dedup_record: Option<&DedupRecord>) -> Bytes {
    let (kind, rest) = match dedup_record {
        Some(DedupRecord::Reply(reply)) if reply == OK => (0, &[][..]),
        Some(DedupRecord::Reply(reply)) => (1, &reply[..]),
        Some(DedupRecord::NoRoom) => (2, &[][..]),
        Some(DedupRecord::AsPreviewed(digest)) => (3, &digest.to_le_bytes()[..]),
        None => (3, &[][..]),
    };
    let mut head = [0; 10];
    let head = postcard::to_slice(&(number << 3 | kind), &mut head).expect("it fits any number");
    let mut stored = Vec::with_capacity(head.len() + rest.len());
    stored.put_slice(head);
    stored.put_slice(rest);
    stored.into()
}

pub fn decode_cell(stored: &Bytes) -> Option<(u64, Option<DedupRecord>)> {
    let (head, rest) = postcard::take_from_bytes::<u64>(stored).ok()?;
    let dedup_record = match (head & 3, rest) {
        (0, _) => Some(DedupRecord::Reply(Bytes::from_static(OK))),
        (1, _) => Some(DedupRecord::Reply(stored.slice_ref(rest))),
        (2, _) => Some(DedupRecord::NoRoom),
        (_, []) => None,
        _ => Some(DedupRecord::AsPreviewed(u64::from_le_bytes(rest.try_into().ok()?))),
    };
    Some((head >> 3, dedup_record))
}

#[cfg(test)]
ebb_pins::pin! {
    postcard: StoredPage;
    "pages' keys": [page_key(1, 0), page_key(1, 2)].concat();
    "cells' keys": [cell_key(1, 2, 3), cell_key(1, 300, 300)].concat();
    "cells": [None, Some(DedupRecord::Reply("reply".into())), Some(DedupRecord::AsPreviewed(2)), Some(DedupRecord::NoRoom)]
        .map(|dedup_record| encode_cell(1, dedup_record.as_ref()))
        .concat();
    "a renewal": {
        let Effect { key, value } = renewal(1, 300, Session { generation: 2, id: 3 });
        [key, value.unwrap().bytes].concat()
    };
}
