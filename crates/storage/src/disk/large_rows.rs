//! Merges a tree's runs in bounded memory, however large their values are.
//!
//! A merge holds the next row of every run. Once those take too much, a large one waits as its key alone, and its value is
//! read again if it turns out to be the newest.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;

use super::table::{BadTable, TableKey};
use super::tree::{Rows, Run, newest_rows_by_source};
use crate::row::Row;

const MOST_HELD_BYTES: u64 = 16 << 20;
/// Even the most runs that a tree may have hold no more than that in smaller rows.
const LARGE_ROW_BYTES: u64 = 256 << 10;

#[derive(Default)]
struct Waiting {
    held_bytes: u64,
    /// The rows that lack their values, each with the place of its run.
    stubs: BTreeSet<(u64, Bytes, usize)>,
}

/// As [`super::tree::newest_rows`], for the rows in memory and then those that `rows_of` gives for each run.
pub fn newest_rows_of_runs<'a>(
    mut in_memory: Vec<Rows<'a>>,
    runs: &'a [Run],
    rows_of: impl Fn(&'a Run) -> Rows<'a>,
) -> impl Iterator<Item = Result<Row, BadTable>> {
    let first_run = in_memory.len();
    in_memory.extend(runs.iter().map(rows_of));
    merge(in_memory, first_run, move |source, stub| {
        let table = &runs[source - first_run].tables_from(stub.rank)[0];
        let value = table.get(&TableKey::new(stub.rank, &stub.key))?.flatten();
        value
            .map(|value| Row::new(stub.rank, stub.key, Some(value)))
            .ok_or_else(|| table.bad(std::io::Error::other("its index lacks a row")))
    })
}

/// The sources from `first_run` on can be read again.
fn merge<'a>(
    sources: Vec<Rows<'a>>,
    first_run: usize,
    read_again: impl Fn(usize, Row) -> Result<Row, BadTable>,
) -> impl Iterator<Item = Result<Row, BadTable>> {
    let waiting = Rc::new(RefCell::new(Waiting::default()));
    let lighten = |(source, rows): (usize, Rows<'a>)| -> Rows<'a> {
        if source < first_run {
            return rows;
        }
        let (waiting, mut held_bytes) = (waiting.clone(), 0);
        Box::new(rows.map(move |row| {
            let (row, mut waiting) = (row?, waiting.borrow_mut());
            waiting.held_bytes -= std::mem::take(&mut held_bytes);
            if row.bytes() >= LARGE_ROW_BYTES && waiting.held_bytes + row.bytes() > MOST_HELD_BYTES {
                row.check();
                waiting.stubs.insert((row.rank, row.key.clone(), source));
                return Ok(Row::new(row.rank, row.key, None));
            }
            held_bytes = row.bytes();
            waiting.held_bytes += held_bytes;
            Ok(row)
        }))
    };
    let rows = newest_rows_by_source(sources.into_iter().enumerate().map(lighten).collect());
    rows.map(move |newest| {
        let ((row, source), stubs, mut is_stub) = (newest?, &mut waiting.borrow_mut().stubs, false);
        while stubs.first().is_some_and(|(rank, key, _)| (*rank, key) <= (row.rank, &row.key)) {
            is_stub |= stubs
                .pop_first()
                .is_some_and(|(rank, key, its)| (rank, &key, its) == (row.rank, &row.key, source));
        }
        if is_stub { read_again(source, row) } else { Ok(row) }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const RUNS: u64 = 40;
    const VALUE_BYTES: usize = 1 << 20;

    /// The count of its `Arc` says how many values are in memory.
    struct Counted(Vec<u8>, #[allow(dead_code)] Arc<()>);

    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    #[test]
    fn a_merge_of_many_runs_holds_few_large_values_and_gives_the_newest_of_each_key() {
        let count = Arc::new(());
        // Each run shares a key with the next, and the first deletes its second.
        let row = |run: u64, rank: u64| {
            let value = Bytes::from_owner(Counted(vec![run as u8; VALUE_BYTES], count.clone()));
            Row::new(rank, "key".into(), ((run, rank) != (0, 1)).then(|| value.into()))
        };
        let sources =
            (0..RUNS).map(|run| Box::new((run..run + 2).map(move |rank| Ok(row(run, rank)))) as Rows);
        let mut merged = Vec::new();
        for newest in merge(sources.collect(), 0, |run, stub| Ok(row(run as u64, stub.rank))) {
            assert!(Arc::strong_count(&count) < 22, "{}", Arc::strong_count(&count));
            merged.push(newest.ok().unwrap().value.map(|value| u64::from(value.bytes[VALUE_BYTES - 1])));
        }
        assert_eq!(merged, Vec::from_iter([Some(0), None].into_iter().chain((1..RUNS).map(Some))));
    }
}
