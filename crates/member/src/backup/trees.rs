//! Takes a replica's tree for a piece, and hashes its rows as of the entry at which another replica took its own.

use std::collections::HashMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use ebb_backup::wire::{Answer, Pin, Pinned, Shipment};
use ebb_backup::{Digest, Result};
use ebb_protocol::ShardId;
use ebb_protocol::backup::{Row, Slots, slots_of};
use ebb_protocol::log::EntryId;
use ebb_protocol::store::Store;
use ebb_storage::Export;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::background::{failed, threads};
use super::upload::{await_commit, next_entries, own_row};
use crate::member::Member;

const PINNED_FOR: Duration = Duration::from_secs(30);
/// Hashing rests for as long as it has worked, after each so many bytes.
const STEP_BYTES: usize = 4 << 20;

pub type Tree = std::sync::Arc<Export>;

/// The tree as it is, which must cover `end`.
async fn take(member: &Member, shard: ShardId, slots: &Slots, end: EntryId) -> Result<Tree> {
    await_commit(member, shard, end.position.index).await;
    let mut core = member.feed();
    let has_end = core.store().state(shard).log.base > end.position || core.has_entry(shard, end);
    if !has_end || slots_of(core.routing().sharding(), shard).as_ref() != Some(slots) {
        return Err(moved(shard));
    }
    core.store_mut().export(shard, end.position.index).map(Tree::new).map_err(failed)
}

pub async fn pin(member: &Rc<Member>, pin: Pin) -> Result<Answer> {
    let (id, tree) = (pin.id, take(member, pin.shard, &pin.slots, pin.end).await?);
    let (answer, member) = (Answer::Pinned { entry: tree.entry(), millis: tree.millis() }, member.clone());
    member.backups.pins.borrow_mut().insert(id, (pin, tree));
    spawn_local(async move {
        sleep(PINNED_FOR).await;
        member.backups.pins.borrow_mut().remove(&id);
    });
    Ok(answer)
}

pub fn unpin(member: &Member, id: u64) -> Result<(Pin, Tree)> {
    member.backups.pins.borrow_mut().remove(&id).ok_or_else(|| failed("it has let the shard's tables go"))
}

pub async fn digest_through(member: &Member, pinned: Pinned, entry: EntryId) -> Result<Digest> {
    let (Pin { shard, slots, .. }, tree) = unpin(member, pinned.id)?;
    let mut log = Shipment { shard, slots, after: tree.entry(), through: entry.position.index };
    await_commit(member, shard, log.through).await;
    let mut later = Vec::new();
    while log.after.position != entry.position {
        let entries = next_entries(member, &log).await.unwrap_or_default();
        log.after = entries.last().ok_or_else(|| moved(shard))?.id();
        later.extend(entries.iter().flat_map(|it| it.rows()).filter_map(|row| own_row(&log.slots, row)));
    }
    digest(tree, later, log.slots, pinned.millis).await
}

pub async fn digest(tree: Tree, later: Vec<(u16, Row)>, slots: Slots, millis: u64) -> Result<Digest> {
    let (sender, outcome) = oneshot::channel();
    threads()?.spawn_blocking(move || {
        let later = HashMap::<_, _>::from_iter(later.iter().map(|it| ((it.1.is_token, &it.1.key[..]), it)));
        let (mut digest, mut bytes, mut began) = (Digest::new(millis), 0, Instant::now());
        later.values().for_each(|(slot, row)| digest.add(*slot, row));
        let hashed = tree.merged().take_while(|_| !sender.is_closed()).try_for_each(|row| {
            let Some((slot, row)) = own_row(&slots, row.map_err(failed)?) else { return Ok(()) };
            if !later.contains_key(&(row.is_token, &row.key[..])) {
                digest.add(slot, &row);
            }
            bytes += row.bytes();
            if bytes >= STEP_BYTES {
                std::thread::sleep(began.elapsed().min(Duration::from_secs(1)));
                (bytes, began) = (0, Instant::now());
            }
            Ok(())
        });
        let _ = sender.send(hashed.map(|()| digest));
    });
    outcome.await.map_err(failed)?
}

fn moved(shard: ShardId) -> ebb_backup::Error {
    failed(format!("shard {shard} has moved or split"))
}
