//! A stretch of log is a layer too: a key that it names needs nothing older.

use std::collections::BTreeMap;

use bytes::Bytes;
use ebb_protocol::log::{Entry, LogShape};
use ebb_protocol::recovery::readable_log;
use ebb_protocol::store::{Layer, Place, ReadError, RowPage, Store};
use ebb_protocol::value::Value;

use crate::local::{Local, Term};
use crate::message::BATCH_BYTES;

/// A log isn't in the order of its rows, so each pass over it keeps those of many pages.
const WINDOW_BYTES: usize = 16 * BATCH_BYTES;

/// The rows of a member's log and fragments, as far as the primary's log shows them to be its own.
pub(crate) struct LogLayers {
    term: Term,
    from: Place,
    fragments: Vec<Stretch>,
    log: Stretch,
    /// The last entry that `log` is to take.
    log_end: u64,
}

impl LogLayers {
    /// A page of each. `kept` has what earlier calls read. It fails only if a read is pending.
    pub fn read<S: Store, R>(
        kept: &mut Option<Box<Self>>,
        local: &mut Local<S, R>,
        (term, primarys): (Term, &LogShape),
        from: &Place,
    ) -> Result<Vec<Layer>, ReadError> {
        kept.take_if(|it| it.term != term || it.from > *from || it.stretches().any(|it| it.end <= *from));
        let this = kept.get_or_insert_with(|| Box::new(Self::new(local, term, primarys, from)));
        while (local.log(term.shard).base.index..this.log_end).contains(&this.log.through) {
            match local.store.entries(term.shard, this.log.through + 1, 8 * BATCH_BYTES) {
                Err(ReadError::Pending) => return Err(ReadError::Pending),
                Ok(entries) if !entries.is_empty() => this.log.extend(entries, this.log_end, &this.from),
                _ => break,
            }
        }
        let shards_end = local.routing.sharding().ranks(term.shard).end;
        let stretches = this.stretches().filter(|it| it.through > it.after);
        Ok(stretches.map(|it| it.layer(from, shards_end)).collect())
    }

    fn new<S: Store, R>(local: &Local<S, R>, term: Term, primarys: &LogShape, from: &Place) -> Self {
        let Term { shard, .. } = term;
        let end = (local.routing.sharding().ranks(shard).end, Bytes::new());
        let shared = |log: &LogShape| log.meeting_point(primarys).map_or(0, |it| it.index);
        let of_fragment = |log: LogShape| {
            let mut stretch = Stretch::new(log.base.index, end.clone());
            stretch.extend(local.store.fragments().entries(shard, log.base, log.last()), shared(&log), from);
            stretch
        };
        let fragments = local.store.fragments().logs(shard).into_iter().map(of_fragment).collect();
        let log = readable_log(&local.store, shard);
        let (log, log_end) = (Stretch::new(log.base.index, end), shared(&log));
        Self { term, from: from.clone(), fragments, log, log_end }
    }

    fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.fragments.iter().chain([&self.log])
    }
}

/// The last write of each row below `end`, among the entries `after + 1..=through`.
struct Stretch {
    after: u64,
    through: u64,
    rows: BTreeMap<Place, Option<Value>>,
    bytes: usize,
    end: Place,
}

fn size_of_row(place: &Place, value: &Option<Value>) -> usize {
    size_of::<(Place, Value)>() + place.1.len() + value.as_ref().map_or(0, Value::size)
}

impl Stretch {
    fn new(after: u64, end: Place) -> Self {
        Self { after, through: after, rows: BTreeMap::new(), bytes: 0, end }
    }

    fn extend(&mut self, entries: impl IntoIterator<Item = Entry>, last: u64, from: &Place) {
        for entry in entries.into_iter().take_while(|entry| entry.position.index <= last) {
            self.through = entry.position.index;
            for (rank, row) in entry.rows() {
                if (from..&self.end).contains(&&(rank, row.key.clone())) {
                    // Slices would keep their whole entries in memory.
                    let value = row.value.map(|it| Value { bytes: Bytes::copy_from_slice(&it.bytes), ..it });
                    self.insert((rank, Bytes::copy_from_slice(&row.key)), value);
                }
            }
        }
    }

    fn insert(&mut self, place: Place, value: Option<Value>) {
        self.bytes += size_of_row(&place, &value);
        if let Some(replaced) = self.rows.insert(place.clone(), value) {
            self.bytes -= size_of_row(&place, &replaced);
        }
        while self.bytes > WINDOW_BYTES
            && self.rows.len() > 1
            && let Some((place, value)) = self.rows.pop_last()
        {
            self.bytes -= size_of_row(&place, &value);
            self.end = place;
        }
    }

    fn layer(&self, from: &Place, shards_end: u64) -> Layer {
        let next = Some(self.end.clone()).filter(|end| end.0 < shards_end);
        let mut page = RowPage { index: self.through, from: from.clone(), rows: Vec::new(), next };
        let (mut deleted, mut bytes) = (Vec::new(), 0);
        for (place, value) in self.rows.range(from..) {
            if bytes >= BATCH_BYTES {
                page.next = Some(place.clone());
                break;
            }
            bytes += size_of_row(place, value);
            match value {
                Some(value) => page.rows.push((place.clone(), value.clone())),
                None => deleted.push(place.clone()),
            }
        }
        Layer { after: self.after, through: self.through, page, deleted }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_end_where_the_window_has_left_rows_out() {
        let mut stretch = Stretch::new(0, (100, Bytes::new()));
        let value = Value::from(Bytes::from(vec![0; WINDOW_BYTES * 2 / 5]));
        [3, 1, 2].into_iter().for_each(|rank| stretch.insert((rank, Bytes::new()), Some(value.clone())));
        let page = |rank| {
            let page = stretch.layer(&(rank, Bytes::new()), 100).page;
            (Vec::from_iter(page.rows.iter().map(|(place, _)| place.0)), page.next.unwrap().0)
        };
        assert_eq!([page(0), page(2)], [(vec![1], 2), (vec![2], 3)]);
    }
}
