//! A primary's view of its shard's receipts, by which a request that a gateway sends many times runs once.
//!
//! A receipt holds a request's number and reply. It is a row of the shard's tree that no key can name, and is
//! written in the request's own entry. So it is wherever the write is: in the log, the files and every copy. Rows
//! belong to slots, and would go with them if a shard were split.
//!
//! Each slot has a row that lists its sessions. A session's receipts are in *cells*, and a new one overwrites a cell
//! whose answer the gateway has, so there are as many as it ever had requests open on that slot at once.
//!
//! A slot keeps only its highest sessions. Once the list is full its lowest entry can only rise, so a session that was
//! dropped is never taken for a new one, and none of its requests runs again.
//!
//! A reply from a receipt acknowledges a write, so it waits for the commit like the first reply.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use bytes::{BufMut, Bytes};
use ebb_protocol::ShardId;
use ebb_protocol::guard::Guard;
use ebb_protocol::log::Effect;
use ebb_protocol::operation::{Recall, Receipt, Session, Stamp, Turn};
use ebb_protocol::store::{Damage, Store};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// For each slot.
pub const SESSIONS: usize = 64;
/// In a key, in place of a session's place in the list.
const LIST: u8 = u8::MAX;
/// The reply to most writes, which is stored as one bit.
const OK: &[u8] = b"+OK\r\n";

/// Part of the stored format, as are the keys and [`encode`].
#[derive(Serialize, Deserialize)]
enum StoredList {
    V1(Vec<Session>),
}

/// Includes uncommitted entries, so it must not outlive the primary's log.
#[derive(Default)]
pub(crate) struct Receipts {
    slots: FxHashMap<u16, Vec<Listed>>,
    inherited: Inherited,
}

/// The rows of the uncommitted entries that an epoch which takes no writes began with.
#[derive(Default)]
struct Inherited(FxHashMap<Bytes, Option<Bytes>>);

impl Inherited {
    fn over(&self, store: &mut impl Store, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, Damage> {
        self.0.get(key).map_or_else(|| store.receipt(shard, key), |row| Ok(row.clone()))
    }
}

struct Listed {
    session: Session,
    /// By rising number. `None` until they are needed.
    cells: Option<VecDeque<Cell>>,
}

#[derive(Clone, Copy)]
struct Cell {
    place: u32,
    number: u64,
    /// The entry that wrote it, or 0 if it was read from the tree.
    index: u64,
}

impl Receipts {
    pub fn inherit(&mut self, rows: impl Iterator<Item = Effect>) {
        self.inherited.0.extend(rows.map(|row| (row.key, row.value)));
    }

    pub fn recall<S: Store>(
        &mut self,
        store: &mut S,
        shard: ShardId,
        stamp: &Stamp,
    ) -> Result<Recall, Damage> {
        let (list, inherited) = self.list(store, shard, stamp.slot)?;
        let mut last = 0;
        if let Some(seat) = list.iter().position(|listed| listed.session == stamp.session) {
            let cells = list[seat].cells(store, inherited, shard, stamp.slot, seat)?;
            last = cells.back().map_or(0, |cell| cell.number);
            if let Some(Turn { number, .. }) = stamp.turn
                && number <= last
                && Guard::Receipts.holds()
            {
                let Ok(found) = cells.binary_search_by_key(&number, |cell| cell.number) else {
                    return Ok(if Guard::LateCopies.holds() { Recall::Unknown } else { Recall::Due });
                };
                let Cell { place, index, .. } = cells[found];
                let stored = read(store, shard, &key(stamp.slot, seat as u8, place), index)?;
                let (_, receipt) = decode(&stored).ok_or_else(|| malformed(shard))?;
                return Ok(Recall::Ran(receipt));
            }
        } else if stamp.turn.is_some()
            && list.len() >= SESSIONS
            && list.iter().all(|listed| listed.session > stamp.session)
        {
            let newest = list.iter().map(|listed| listed.session.generation).max();
            return Ok(Recall::Forgotten { newest: newest.expect("the list is full") });
        }
        Ok(if stamp.after > last && Guard::Predecessors.holds() { Recall::Early } else { Recall::Due })
    }

    /// The rows that record a request which is due, and which must go into the log as entry `index`. With no receipt,
    /// it drops all the others if it can.
    pub fn keep<S: Store>(
        &mut self,
        store: &mut S,
        (shard, index): (ShardId, u64),
        (Stamp { slot, session, .. }, turn): (Stamp, Turn),
        receipt: Option<&Receipt>,
    ) -> Result<Vec<Effect>, Damage> {
        let mut rows = Vec::with_capacity(1);
        let (list, inherited) = self.list(store, shard, slot)?;
        let known = list.iter().position(|listed| listed.session == session);
        let seat = match known {
            Some(seat) => seat,
            None if list.len() < SESSIONS => {
                list.push(Listed { session, cells: Some(VecDeque::new()) });
                list.len() - 1
            }
            None => (0..list.len()).min_by_key(|&seat| list[seat].session).expect("the list is full"),
        };
        let cells = list[seat].cells(store, inherited, shard, slot, seat)?;
        let is_answered = |cell: &Cell| cell.number < turn.oldest_open;
        if known.is_none() || (receipt.is_none() && cells.back().is_some_and(is_answered)) {
            let others = cells.drain(..).filter(|cell| cell.place > 0);
            rows.extend(others.map(|cell| Effect { key: key(slot, seat as u8, cell.place), value: None }));
        }
        let place =
            cells.pop_front_if(|cell| is_answered(cell)).map_or(cells.len() as u32, |cell| cell.place);
        cells.push_back(Cell { place, number: turn.number, index });
        rows.push(Effect { key: key(slot, seat as u8, place), value: Some(encode(turn.number, receipt)) });
        if known.is_none() {
            list[seat].session = session;
            let stored = StoredList::V1(list.iter().map(|listed| listed.session).collect());
            let stored = postcard::to_stdvec(&stored).expect("memory takes any list");
            rows.push(Effect { key: key(slot, LIST, 0), value: Some(stored.into()) });
        }
        Ok(rows)
    }

    fn list<S: Store>(
        &mut self,
        store: &mut S,
        shard: ShardId,
        slot: u16,
    ) -> Result<(&mut Vec<Listed>, &Inherited), Damage> {
        let unread = match self.slots.entry(slot) {
            Entry::Occupied(list) => return Ok((list.into_mut(), &self.inherited)),
            Entry::Vacant(unread) => unread,
        };
        let StoredList::V1(sessions) = match self.inherited.over(store, shard, &key(slot, LIST, 0))? {
            Some(stored) => postcard::from_bytes(&stored).map_err(|_| malformed(shard))?,
            None => StoredList::V1(Vec::new()),
        };
        let list = sessions.into_iter().map(|session| Listed { session, cells: None }).collect();
        Ok((unread.insert(list), &self.inherited))
    }
}

impl Listed {
    fn cells<S: Store>(
        &mut self,
        store: &mut S,
        inherited: &Inherited,
        shard: ShardId,
        slot: u16,
        seat: usize,
    ) -> Result<&mut VecDeque<Cell>, Damage> {
        if self.cells.is_none() {
            let mut cells = Vec::new();
            while let Some(stored) =
                inherited.over(store, shard, &key(slot, seat as u8, cells.len() as u32))?
            {
                let (number, _) = decode(&stored).ok_or_else(|| malformed(shard))?;
                cells.push(Cell { place: cells.len() as u32, number, index: 0 });
            }
            cells.sort_unstable_by_key(|cell| cell.number);
            self.cells = Some(cells.into());
        }
        Ok(self.cells.get_or_insert_default())
    }
}

/// A row, as entry `index` left it.
fn read<S: Store>(store: &mut S, shard: ShardId, key: &[u8], index: u64) -> Result<Bytes, Damage> {
    let stored = if index > store.state(shard).committed {
        let entries = store.entries(shard, index, 0)?;
        entries.first().and_then(|entry| entry.receipts().find(|row| row.key == key)?.value)
    } else {
        store.receipt(shard, key)?
    };
    stored.ok_or_else(|| malformed(shard))
}

/// The slot, the session's place in the list, and the cell's place without its leading zeros.
fn key(slot: u16, seat: u8, place: u32) -> Bytes {
    let place = &place.to_be_bytes()[place.leading_zeros() as usize / 8..];
    [&slot.to_be_bytes()[..], &[seat], place].concat().into()
}

/// One varint, whose two low bits say what follows. The next is ignored, and the rest is the number.
fn encode(number: u64, receipt: Option<&Receipt>) -> Bytes {
    let (kind, reply) = match receipt {
        Some(Receipt::Reply(reply)) if reply != OK => (1, &reply[..]),
        Some(Receipt::NoRoom) => (2, &[][..]),
        _ => (0, &[][..]),
    };
    let mut head = [0; 10];
    let head = postcard::to_slice(&(number << 3 | kind), &mut head).expect("it fits any number");
    let mut stored = Vec::with_capacity(head.len() + reply.len());
    stored.put_slice(head);
    stored.put_slice(reply);
    stored.into()
}

fn decode(stored: &Bytes) -> Option<(u64, Receipt)> {
    let (head, reply) = postcard::take_from_bytes::<u64>(stored).ok()?;
    let receipt = match head & 3 {
        0 => Receipt::Reply(Bytes::from_static(OK)),
        1 => Receipt::Reply(stored.slice_ref(reply)),
        2 => Receipt::NoRoom,
        _ => return None,
    };
    Some((head >> 3, receipt))
}

fn malformed(shard: ShardId) -> Damage {
    Damage { shard, cause: "a receipt is missing or malformed".into() }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::log::{Entry, Position};
    use ebb_protocol::{BootId, DiskId};
    use ebb_storage::{MemoryDisk, MemoryStore};

    use super::*;

    const SHARD: ShardId = ShardId(0);

    struct Primary {
        store: MemoryStore,
        receipts: Receipts,
    }

    impl Primary {
        fn new() -> Self {
            let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1));
            Self { store, receipts: Receipts::default() }
        }

        fn recall(&mut self, stamp: Stamp) -> Recall {
            self.receipts.recall(&mut self.store, SHARD, &stamp).unwrap()
        }

        /// Returns the bytes that the receipt adds to its entry.
        fn run(&mut self, stamp: Stamp, receipt: Option<Receipt>) -> usize {
            assert_eq!(self.recall(stamp), Recall::Due);
            let position = Position { epoch: 1, index: self.store.state(SHARD).log.last().index + 1 };
            let (entry, request) = ((SHARD, position.index), (stamp, stamp.turn.unwrap()));
            let rows = self.receipts.keep(&mut self.store, entry, request, receipt.as_ref()).unwrap();
            let entry = Entry::with_receipts(position, &[], None, &rows);
            self.store.append(SHARD, std::slice::from_ref(&entry));
            entry.size() - Entry::new(position, &[], None).size()
        }

        /// Goes on as another primary would, from the tree alone. Returns the tree's size.
        fn fail_over(&mut self) -> u64 {
            self.store.commit(SHARD, u64::MAX);
            self.receipts = Receipts::default();
            self.store.usage(SHARD).bytes
        }
    }

    fn stamp(generation: u64, number: u64, oldest_open: u64) -> Stamp {
        let turn = Some(Turn { number, oldest_open, is_repeat: false });
        Stamp { slot: 9000, session: Session { generation, id: u64::MAX }, after: 0, turn }
    }

    fn reply(bytes: impl Into<Bytes>) -> Option<Receipt> {
        Some(Receipt::Reply(bytes.into()))
    }

    #[test]
    fn every_open_request_gets_its_own_reply_before_its_commit_and_after_a_failover() {
        let mut primary = Primary::new();
        let receipts = [reply(OK), reply(":7\r\n"), Some(Receipt::NoRoom), reply(vec![1; 8 << 20])];
        let numbered = || (1..).zip(receipts.iter().cycle()).take(300).filter(|(n, _)| n % 4 > 0 || *n < 9);
        numbered().for_each(|(number, receipt)| _ = primary.run(stamp(1, number, 1), receipt.clone()));
        for _ in 0..2 {
            for (number, receipt) in numbered() {
                assert!(primary.recall(stamp(1, number, 1)) == Recall::Ran(receipt.clone().unwrap()));
            }
            // It was given up, and later ones have run.
            assert_eq!(primary.recall(stamp(1, 12, 1)), Recall::Unknown);
            primary.fail_over();
        }
    }

    #[test]
    fn a_read_finds_its_predecessor_among_inherited_entries() {
        let mut primary = Primary::new();
        primary.run(stamp(1, 1, 1), reply(OK));
        primary.receipts = Receipts::default();
        primary.receipts.inherit(primary.store.entries(SHARD, 1, 0).unwrap()[0].receipts());
        let read_after = |after| Stamp { after, turn: None, ..stamp(1, 0, 0) };
        assert_eq!([1, 2].map(|after| primary.recall(read_after(after))), [Recall::Due, Recall::Early]);
    }

    #[test]
    fn a_plain_write_costs_nine_bytes_of_log_and_none_of_the_tree() {
        let mut primary = Primary::new();
        primary.run(stamp(1, 5000, 5000), reply(OK));
        let size = primary.fail_over();
        for number in 5001..6000 {
            assert_eq!(primary.run(stamp(1, number, number), reply(OK)), 9);
        }
        assert_eq!(primary.fail_over(), size);
    }

    #[test]
    fn large_replies_go_when_their_gateway_says_so() {
        let mut primary = Primary::new();
        (1..=20).for_each(|number| _ = primary.run(stamp(1, number, 1), reply(vec![1; 100_000])));
        assert!(primary.fail_over() > 2_000_000);
        primary.run(stamp(1, 21, 21), None);
        assert!(primary.fail_over() < 200);
        assert_eq!(primary.recall(stamp(1, 3, 1)), Recall::Unknown);
    }

    #[test]
    fn a_slot_remembers_only_its_highest_sessions_and_never_takes_a_forgotten_one_back() {
        let mut primary = Primary::new();
        let last = 10 * SESSIONS as u64;
        for generation in 1..=last {
            (1..=3).for_each(|number| _ = primary.run(stamp(generation, number, 1), reply(OK)));
        }
        assert!(primary.fail_over() < 32 * SESSIONS as u64);
        let oldest = last + 1 - SESSIONS as u64;
        assert_eq!(primary.recall(stamp(oldest, 2, 1)), Recall::Ran(reply(OK).unwrap()));
        for number in [1, 4] {
            assert_eq!(primary.recall(stamp(oldest - 1, number, number)), Recall::Forgotten { newest: last });
        }
        primary.run(stamp(last + 1, 1, 1), reply(OK));
        primary.fail_over();
        assert_eq!(primary.recall(stamp(last + 1, 2, 1)), Recall::Due);
    }
}
