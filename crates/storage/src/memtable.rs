//! Keys and values in memory, in scan order.

use std::collections::BTreeMap;

use bytes::Bytes;
use ebb_protocol::log::Entry;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::KeyPage;

/// A key with its value, or with none if it was deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub rank: u64,
    pub key: Bytes,
    pub value: Option<Bytes>,
}

#[derive(Clone, Debug, Default)]
pub struct Memtable {
    rows: BTreeMap<(u64, Bytes), Option<Bytes>>,
    /// Of the keys and values held now.
    pub bytes: u64,
    pub deletions: u64,
}

impl Memtable {
    pub fn apply(&mut self, entry: &Entry) {
        for effect in &entry.effects {
            let size =
                |value: &Option<Bytes>| (effect.key.len() + value.as_ref().map_or(0, Bytes::len)) as u64;
            self.bytes += size(&effect.value);
            self.deletions += u64::from(effect.value.is_none());
            if let Some(old) =
                self.rows.insert((rank_of(&effect.key), effect.key.clone()), effect.value.clone())
            {
                self.bytes -= size(&old);
                self.deletions -= u64::from(old.is_none());
            }
        }
    }

    /// `Some(None)` if the key was deleted.
    pub fn get(&self, rank: u64, key: &[u8]) -> Option<Option<Bytes>> {
        let mut same_rank = self.rows.range((rank, Bytes::new())..).take_while(|(row, _)| row.0 == rank);
        same_rank.find(|(row, _)| row.1 == key).map(|(_, value)| value.clone())
    }

    pub fn rows_from(&self, rank: u64) -> impl Iterator<Item = Row> {
        let rows = self.rows.range((rank, Bytes::new())..);
        rows.map(|((rank, key), value)| Row { rank: *rank, key: key.clone(), value: value.clone() })
    }

    pub fn live_keys(&self) -> u64 {
        self.rows.len() as u64 - self.deletions
    }
}

/// So that a stretch of deleted keys can't make one call slow.
const MAX_DELETIONS_IN_A_PAGE: usize = 10_000;

/// The first page of rows that are in order and name each key once.
pub fn page<E>(rows: impl Iterator<Item = Result<Row, E>>, limit: usize) -> Result<KeyPage, E> {
    let mut page = KeyPage::default();
    let mut last_rank = None;
    let mut deletions = 0;
    for row in rows {
        let row = row?;
        let is_full = page.keys.len() >= limit.max(1) || deletions >= MAX_DELETIONS_IN_A_PAGE;
        if is_full && last_rank != Some(row.rank) {
            page.next_rank = Some(row.rank);
            break;
        }
        last_rank = Some(row.rank);
        match row.value {
            Some(_) => page.keys.push(row.key),
            None => deletions += 1,
        }
    }
    Ok(page)
}
