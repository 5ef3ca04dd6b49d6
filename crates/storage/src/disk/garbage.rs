//! Bounds the space that overwritten and deleted values take, by making writes pay for compaction.
//!
//! Writes are held to the pace of compactions, and not until the garbage is gone. After a mass deletion that could
//! take many minutes, in which stopping them would free nothing sooner.

use super::tree::{Run, Tree};

/// Deleted data, over live data, at which a tree is compacted however little else is written.
pub const DELETED_RATIO: f64 = 0.25;
/// Garbage, over live data, at which writes begin to pay, and at which they pay in full. With the tables' own
/// overhead, the log and a compaction's output, the second still leaves a member under twice its live data.
const PRICED_GARBAGE: (f64, f64) = (0.40, 0.55);
/// Bytes to compact for each byte written. Keeping the runs of a 10 GB shard few takes up to 5 of them, and the
/// other 3 free more than the write added.
const FULL_PRICE: f64 = 8.0;

/// The bytes in tables, as estimated.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Space {
    pub live: u64,
    pub garbage: u64,
}

impl Space {
    pub fn garbage_ratio(self) -> f64 {
        self.garbage as f64 / self.live.max(1) as f64
    }

    /// Garbage below `negligible_bytes` is free, however little is live.
    pub fn price(self, negligible_bytes: u64) -> f64 {
        let (free, full) = PRICED_GARBAGE;
        let share = ((self.garbage_ratio() - free) / (full - free)).clamp(0.0, 1.0);
        if self.garbage < negligible_bytes { 0.0 } else { share * FULL_PRICE }
    }
}

impl Tree {
    /// Whether much of its garbage has no new value in its place. Overwrites come with flushes and compactions that give
    /// their space back. After a deletion or an expiry, there may be none for days.
    pub fn has_shrunk(&self) -> bool {
        self.would_shrink_with(self.expired_bytes())
    }

    /// The same, if this much more were found gone.
    fn would_shrink_with(&self, gone: u64) -> bool {
        let deleted = |run: &Run| {
            let deletions: u64 = run.tables.iter().map(|table| table.meta.deletions).sum();
            let share = (deletions as f64 / run.shadow.rows.max(1) as f64).min(1.0);
            (run.shadow.bytes as f64 * share).max(run.shadow.bytes.saturating_sub(run.bytes) as f64)
        };
        let live = self.space().live.saturating_sub(gone);
        self.runs.iter().map(deleted).sum::<f64>() + gone as f64 > DELETED_RATIO * live as f64
    }

    /// Whether a flush, which alone finds garbage, might show that: memory holds deletions, or values that may have
    /// replaced much larger ones.
    pub fn may_have_shrunk(&self) -> bool {
        let is_in_memory = |rank| self.memtables.iter().any(|memtable| memtable.row_at(rank).is_some());
        let hidden: u64 = self.tables().map(|table| table.most_bytes_of(is_in_memory)).sum();
        let gone = hidden.saturating_sub(self.memtables.iter().map(|memtable| memtable.bytes).sum());
        let has_deletions = self.memtables.iter().any(|it| it.deletions > 0 || it.has_deleted_dedup_records);
        self.has_expired_in_memory()
            || !self.runs.is_empty() && (has_deletions || (gone > 0 && self.would_shrink_with(gone)))
    }
}

/// The work of compaction that writes have bought and that is still to be done.
#[derive(Default)]
pub struct Debt {
    pub bytes: u64,
    written: u64,
    compacted: u64,
}

impl Debt {
    /// Takes the totals of the bytes written and compacted so far. A price of 0 forgives the debt.
    pub fn update(&mut self, price: f64, written: u64, compacted: u64) {
        let bought = (written - std::mem::replace(&mut self.written, written)) as f64 * price;
        let paid = compacted - std::mem::replace(&mut self.compacted, compacted);
        self.bytes = if price > 0.0 { (self.bytes + bought as u64).saturating_sub(paid) } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_garbage_that_is_much_and_a_large_share_has_a_price() {
        let price = |live, garbage| Space { live, garbage }.price(100);
        assert_eq!([price(1000, 400), price(10, 99)], [0.0; 2]);
        assert!(0.0 < price(1000, 450) && price(1000, 450) < FULL_PRICE);
        assert_eq!([price(1000, 600), price(0, 1 << 40)], [FULL_PRICE; 2]);
    }

    #[test]
    fn writes_owe_nothing_while_compactions_outpace_them_and_cannot_save_up() {
        let mut debt = Debt::default();
        debt.update(8.0, 10, 1000);
        assert_eq!(debt.bytes, 0);
        debt.update(8.0, 110, 1300);
        assert_eq!(debt.bytes, 500);
        debt.update(0.0, 110, 1300);
        assert_eq!(debt.bytes, 0);
    }
}
