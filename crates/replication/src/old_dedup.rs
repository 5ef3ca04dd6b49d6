//! Deletes the [first release's deduplication records](ebb_protocol::old_dedup), which are ordinary keys and so count
//! in `DBSIZE`.
//!
//! They lie only in the first slot of a shard that the cluster was created with, and nothing can write more. So a primary
//! scans that slot once, and notes it in a hidden row. Any release can take the deletions. Only the note waits for the
//! finalize, and until then each new primary scans again.

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::format::Feature;
use ebb_protocol::log::Effect;
use ebb_protocol::old_dedup::is_old_dedup_record;
use ebb_protocol::slots::first_rank;
use ebb_protocol::store::{Place, ReadError, Store};

use crate::dedup::Budget;
use crate::local::Local;

/// Follows the slot in the note's key. No other hidden row has this byte there.
const SWEPT: u8 = 0xfb;
/// A page runs on into the next slots, and most slots are small. So pages begin small, and double.
const FIRST_PAGE_BYTES: usize = 4 << 10;
const LARGEST_PAGE_BYTES: usize = 256 << 10;
/// A smaller shard is scanned again at little cost. So it gets no note, and a cluster that nobody has written to stays empty.
const LEAST_NOTED_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) enum OldDedupRecords {
    #[default]
    Unknown,
    Scanning {
        from: Place,
        page_bytes: usize,
    },
    Unnoted,
    /// The sweep is done, or is left to a later primary since the slot has a hole.
    Done,
}

/// What the primary must log.
#[derive(Default)]
pub(crate) struct Swept {
    pub deletions: Vec<Effect>,
    pub note: Option<Effect>,
}

fn note(slot: u16) -> Effect {
    Effect { key: [&slot.to_be_bytes()[..], &[SWEPT]].concat().into(), value: Some(Bytes::new().into()) }
}

impl OldDedupRecords {
    /// Goes as far as the budget and the caches allow.
    pub fn sweep<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        shard: ShardId,
        budget: &mut Budget,
    ) -> Swept {
        let mut swept = Swept::default();
        if matches!(self, Self::Done) {
            return swept;
        }
        let sharding = local.routing.sharding();
        let slot = *sharding.slots(shard).start();
        if usize::from(shard.0) >= sharding.first() {
            *self = Self::Done;
        }
        if let Err(ReadError::Damaged { .. }) = self.scan(&mut local.store, (shard, slot), budget, &mut swept)
        {
            *self = Self::Done;
        }
        if matches!(self, Self::Unnoted)
            && local.features.has(Feature::SweptDedupRecords)
            && local.store.usage(shard).bytes >= LEAST_NOTED_BYTES
        {
            (*self, swept.note) = (Self::Done, Some(note(slot)));
        }
        swept
    }

    fn scan(
        &mut self,
        store: &mut impl Store,
        (shard, slot): (ShardId, u16),
        budget: &mut Budget,
        swept: &mut Swept,
    ) -> Result<(), ReadError> {
        if matches!(self, Self::Unknown) && budget.spend_spare(0) {
            *self = match store.dedup_record(shard, &note(slot).key)? {
                Some(_) => Self::Done,
                None => {
                    Self::Scanning { from: (first_rank(slot), Bytes::new()), page_bytes: FIRST_PAGE_BYTES }
                }
            };
        }
        let end = first_rank(slot + 1);
        while let Self::Scanning { from, page_bytes } = self
            && budget.spend_spare(*page_bytes)
        {
            let page = store.rows_before(shard, from, end, *page_bytes)?;
            let keys = page.rows.into_iter().filter_map(|((rank, key), _)| (rank < end).then_some(key));
            swept
                .deletions
                .extend(keys.filter(|key| is_old_dedup_record(key)).map(|key| Effect { key, value: None }));
            *self = match page.next.filter(|next| next.0 < end) {
                Some(from) => Self::Scanning { from, page_bytes: LARGEST_PAGE_BYTES.min(2 * *page_bytes) },
                None => Self::Unnoted,
            };
        }
        Ok(())
    }
}

#[cfg(test)]
ebb_pins::pin! { "a note's key": note(1).key; }
