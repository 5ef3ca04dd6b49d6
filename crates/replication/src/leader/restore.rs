//! Loads a backup's rows through the log, so that a restore outlasts whatever a write does.
//!
//! A hidden row in the shard's first slot says how far it has got, and so does one where it would split. Going on from an
//! earlier point ends the same. The last entry puts that row in every slot, so that no late order can load anything over
//! clients' writes.

use bytes::Bytes;
use ebb_protocol::backup::{Restored, Row};
use ebb_protocol::expiry::Deadline;
use ebb_protocol::log::Effect;
use ebb_protocol::slots::first_rank;
use ebb_protocol::store::Store;

use super::Leader;
use crate::local::Local;

const VERSION: u8 = 1;
/// Follows the slot in the row's key. No key of a deduplication record has this byte there.
const RESTORED: u8 = 0xfc;
/// About how much may be uncommitted, going by the size of the next entry.
const WINDOW_BYTES: usize = 2 << 20;
const WINDOW_ENTRIES: usize = 128;

fn key(slot: u16) -> Bytes {
    [&slot.to_be_bytes()[..], &[RESTORED]].concat().into()
}

impl Leader {
    /// `None` while that can't be told. It may wait for the disk, since there are no clients yet.
    pub fn restored<S: Store, R>(&self, local: &mut Local<S, R>) -> Option<Restored> {
        let shard = self.term.shard;
        let blocked = local.store.set_blocking(true);
        let row = local.store.dedup_record(shard, &key(*local.routing.sharding().slots(shard).start()));
        local.store.set_blocking(blocked);
        let (version, restored) =
            row.ok()?.map_or(Some((VERSION, Restored::Nothing)), |row| postcard::from_bytes(&row).ok())?;
        let is_latest = restored == Restored::All || local.committed(shard) == local.log(shard).last().index;
        (version == VERSION && is_latest).then_some(restored)
    }

    /// Deadlines are in Unix time. Returns false if the rows have to wait.
    pub fn restore<S: Store, R>(&mut self, local: &mut Local<S, R>, rows: &[Row], reached: Restored) -> bool {
        let shard = self.term.shard;
        let bytes: usize = rows.iter().map(Row::bytes).sum();
        let window = (WINDOW_BYTES / bytes.max(1)).clamp(1, WINDOW_ENTRIES) as u64;
        if !self.can_snapshot(local) || local.log(shard).last().index >= local.committed(shard) + window {
            return false;
        }
        let blocked = local.store.set_blocking(true);
        let tokens = self.overlay.tokens.restored_rows(&mut local.store, rows, local.now);
        local.store.set_blocking(blocked);
        let Ok(mut hidden) = tokens else { return false };
        let keys = rows.iter().filter(|row| !row.is_token);
        let mut effects =
            Vec::from_iter(keys.map(|row| Effect { key: row.key.clone(), value: row.value.clone() }));
        let mut deadlines =
            effects.iter_mut().filter_map(|it| it.value.as_mut()?.header.deadline.as_mut()).peekable();
        if deadlines.peek().is_some() {
            let Some(instant) = self.overlay.clock.read(local, &self.epoch.replicas) else {
                self.wants_round = true;
                return false;
            };
            for deadline in deadlines {
                let own = deadline.get().saturating_add_signed(-instant.now().unix_offset_millis);
                *deadline = Deadline::new(own).unwrap_or(Deadline::MIN);
            }
            // As with a `SET` whose time has passed. The log may take a second to say so, and an export goes by that.
            effects.iter_mut().for_each(|it| _ = it.value.take_if(|it| it.has_expired(instant.now().millis)));
            if self.overlay.clock.is_record_due(instant) {
                hidden.push(self.overlay.clock.record(local, (shard, &self.epoch.replicas), instant));
            }
        }
        let note = Bytes::from(postcard::to_stdvec(&(VERSION, reached)).expect("memory takes any note"));
        let (slots, boundary) =
            (local.routing.sharding().slots(shard), local.routing.sharding().next_boundary(shard));
        let is_noted = |slot: &u16| {
            reached == Restored::All || slot == slots.start() || Some(first_rank(*slot)) == boundary
        };
        hidden.extend(
            slots
                .clone()
                .filter(is_noted)
                .map(|slot| Effect { key: key(slot), value: Some(note.clone().into()) }),
        );
        self.append(local, effects, None, &hidden);
        true
    }
}

#[cfg(test)]
ebb_pins::pin! { postcard: Restored; }
