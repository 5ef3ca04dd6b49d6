//! Checks a stored piece against its digest.

use std::collections::BTreeMap;

use ebb_protocol::backup::{Slots, overlap};
use ebb_protocol::log::dedup_rank;
use ebb_protocol::slots::{first_rank, rank_of, slot_of_rank};

use super::{Digest, key_hash};
use crate::error::Result;
use crate::format::{Chunk, Piece, Table};
use crate::{Archive, Prefetch};

impl Archive {
    /// Reads a piece's rows in some slots, and compares them with its digest if it has one. Tells of each chunk, with its
    /// count of rows.
    pub async fn check_piece(
        &self,
        piece: &Piece,
        slots: &Slots,
        mut on_chunk: impl FnMut(&Chunk, usize),
    ) -> Result<()> {
        let slots = slots.start.max(piece.slots.start)..slots.end.min(piece.slots.end);
        let (mut tables, mut expected) = self.tables(&piece.tables).await?;
        tables.iter_mut().for_each(|table| table.chunks.retain(|chunk| overlap(&chunk.slots, &slots)));
        expected.iter_mut().for_each(|it| it.sums.retain(|slot, _| slots.contains(slot)));
        let order = interleave(&tables);
        let mut fetched =
            Prefetch::new(self, order.iter().map(|&(table, at)| tables[table].chunks[at].clone()));
        let start = |table: &Table, at| {
            table.chunks.get(at).map_or(u64::MAX, |it: &Chunk| first_rank(it.slots.start))
        };
        // A table's rows are in the order of their ranks, so a key is settled once every table is past it.
        let mut reached = Vec::from_iter(tables.iter().map(|table| start(table, 0)));
        let (mut found, mut open) =
            (Digest::new(expected.as_ref().map_or(0, |it| it.millis)), BTreeMap::new());
        for (table, at) in order {
            let rows = fetched.next().await?;
            on_chunk(&tables[table].chunks[at], rows.len());
            for row in rows.iter().filter(|_| expected.is_some()) {
                let rank = dedup_rank(&row.key).filter(|_| row.is_token).unwrap_or_else(|| rank_of(&row.key));
                let own = (table, found.hash(row));
                open.entry((rank, key_hash(row))).and_modify(|other| *other = own.max(*other)).or_insert(own);
                reached[table] = rank;
            }
            reached[table] = reached[table].max(start(&tables[table], at + 1));
            let unsettled = open.split_off(&(reached.iter().copied().fold(u64::MAX, u64::min), 0));
            for ((rank, _), (_, hash)) in std::mem::replace(&mut open, unsettled) {
                let slot = slot_of_rank(rank).filter(|slot| slots.contains(slot));
                slot.into_iter().for_each(|slot| found.add_hash(slot, hash));
            }
        }
        if expected.is_some_and(|it| it != found) {
            let list = piece.tables.object;
            return Err(self.damaged(format!("{list}, whose tables differ from their replicas' digest,")));
        }
        Ok(())
    }
}

/// Every chunk's table and place, in an order that keeps the tables about level, even within one large slot.
fn interleave(tables: &[Table]) -> Vec<(usize, usize)> {
    let mut all = Vec::new();
    for (table, Table { chunks, .. }) in tables.iter().enumerate() {
        let by_slot = chunks.chunk_by(|one, next| one.slots.start == next.slots.start);
        let keys =
            by_slot.flat_map(|lot| (0..lot.len()).map(|at| (lot[0].slots.start, (at << 20) / lot.len())));
        all.extend(keys.enumerate().map(|(at, key)| (key, table, at)));
    }
    all.sort_unstable();
    all.into_iter().map(|(_, table, at)| (table, at)).collect()
}
