//! Reads a member's logs and tables for a backup, and its keys for an export.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use ebb_backup::format::{Kind, Piece};
use ebb_backup::rows::{Batch, next_batch};
use ebb_backup::wire::{Pinned, Shipment, Shipped, Upload};
use ebb_backup::{Draft, Packer, Result};
use ebb_protocol::ShardId;
use ebb_protocol::backup::{Row, ShardSnapshot, Slots, slots_of};
use ebb_protocol::log::{Effect, Entry};
use ebb_protocol::store::{ReadError, Store};
use ebb_storage::Export;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::background::{POLL, archive, failed, in_background, threads};
use super::trees;
use crate::member::Member;

/// Clients wait while this much of the log is looked up.
const SLICE_BYTES: usize = 512 << 10;
/// A backup that is far behind catches up over several steps.
const MOST_BYTES_OF_A_LOG: usize = 64 << 20;
const LONGEST_SHIPMENT: Duration = Duration::from_secs(30);
/// A follower hears of a commit within this time.
const COMMIT_WITHIN: Duration = Duration::from_secs(1);

/// Each after its table's place in the tree.
pub type Batches = mpsc::Receiver<Result<(usize, Batch)>>;
type Sink = mpsc::Sender<Result<(usize, Batch)>>;

pub fn own_row(slots: &Slots, (rank, effect): (u64, Effect)) -> Option<(u16, Row)> {
    Row::of(rank, effect)
        .filter(|(slot, row)| slots.contains(slot) && !ebb_resp::is_old_dedup_record(&row.key))
}

pub async fn logs(member: &Member, to: &str, step: u64, logs: Vec<Shipment>) -> Result<Vec<Shipped>> {
    let mut packer = Packer::new(&archive(member, to).await?, Kind::Log, step);
    if logs.is_empty() {
        return in_background(async move {
            let trial = Shipped { slots: 0..0, end: None, chunks: vec![packer.add_value(&()).await?] };
            packer.finish().await.map(|()| vec![trial])
        })
        .await;
    }
    let (sender, mut slices) = mpsc::channel::<(usize, Slots, Vec<Entry>)>(4);
    let mut chunks = vec![Vec::new(); logs.len()];
    let pack = in_background(async move {
        while let Some((log, slots, entries)) = slices.recv().await {
            let mut rows = last_writes(&slots, &entries).into_iter();
            while let Some(batch) = next_batch(&mut rows) {
                chunks[log].push(packer.add(batch).await?);
            }
        }
        packer.finish().await.map(|()| chunks)
    });
    let read = async move {
        let (mut ends, until) = (Vec::new(), member.now() + LONGEST_SHIPMENT);
        for (number, mut log) in logs.into_iter().enumerate().take_while(|_| member.now() < until) {
            let (mut end, mut bytes) = (None, 0);
            await_commit(member, log.shard, log.through).await;
            while log.after.position.index < log.through
                && (end.is_none() || member.now() < until)
                && bytes < MOST_BYTES_OF_A_LOG
                && let Some(entries) = next_entries(member, &log).await
                && let Some(last) = entries.last()
            {
                (log.after, end) = (last.id(), Some(last.id()));
                bytes += entries.iter().map(Entry::size).sum::<usize>();
                // The packer has failed, and says why.
                let _ = sender.send((number, log.slots.clone(), entries)).await;
                tokio::task::yield_now().await;
            }
            ends.push((log.slots, end));
        }
        Ok(ends)
    };
    let (chunks, ends) = tokio::try_join!(pack, read)?;
    Ok(ends.into_iter().zip(chunks).map(|((slots, end), chunks)| Shipped { slots, end, chunks }).collect())
}

/// No consistent snapshot lies among these entries, so only the last write of each key matters.
fn last_writes(slots: &Slots, entries: &[Entry]) -> Vec<(u16, Row)> {
    let rows = entries.iter().rev().flat_map(Entry::rows).filter_map(|row| own_row(slots, row));
    let mut seen = HashSet::with_capacity(entries.len());
    rows.filter(|(_, row)| seen.insert((row.is_token, row.key.clone()))).collect()
}

pub async fn await_commit(member: &Member, shard: ShardId, index: u64) {
    let until = member.now() + COMMIT_WITHIN;
    let is_due = || {
        let core = member.node.borrow();
        let state = core.store().state(shard);
        state.committed < index && index <= state.log.last().index
    };
    while is_due() && member.now() < until {
        sleep(POLL).await;
    }
}

/// `None` if this log doesn't go on from there.
pub async fn next_entries(
    member: &Member,
    Shipment { shard, slots, after, through }: &Shipment,
) -> Option<Vec<Entry>> {
    let mut held = Vec::new();
    loop {
        {
            let mut core = member.node.borrow_mut();
            if slots_of(core.routing().sharding(), *shard)? != *slots || !core.has_entry(*shard, *after) {
                return None;
            }
            let through = core.store().state(*shard).committed.min(*through);
            match core.store_mut().entries(*shard, after.position.index + 1, SLICE_BYTES) {
                Err(ReadError::Pending) => held.extend(core.store_mut().take_pending_reads()),
                entries => {
                    return Some(
                        entries.ok()?.into_iter().filter(|it| it.position.index <= through).collect(),
                    );
                }
            }
        }
        held.iter().filter(|read| !read.is_done()).for_each(|read| read.clone().start(member.now()));
        while !held.iter().all(|read| read.is_done()) {
            sleep(POLL).await;
        }
    }
}

pub async fn piece(member: &Member, order: Upload, Pinned { id, millis }: Pinned) -> Result<Piece> {
    let slots = order.slots.clone();
    let (_, tree) = trees::unpin(member, id)?;
    let digest = trees::digest(tree.clone(), Vec::new(), slots.clone(), millis).await?;
    let mut draft = in_background(Draft::begin(archive(member, &order.to).await?, order, digest)).await?;
    let (position, member, is_new) = (tree.position(), member.launch.member, draft.list(tree.checksums()));
    let mut batches = read_on_a_thread(move |sink| {
        let mut new = tree.by_table().enumerate().filter(|(table, _)| is_new[*table]);
        new.try_for_each(|(table, rows)| send_all(sink, table, rows, |row| own_row(&slots, row)))
    })?;
    in_background(async move {
        while let Some((table, batch)) = batches.recv().await.transpose()? {
            draft.add(table, batch).await?;
        }
        draft.finish(member, position).await
    })
    .await
}

pub fn live_keys(trees: Vec<(ShardSnapshot, Export)>, pattern: Option<Bytes>) -> Result<Batches> {
    read_on_a_thread(move |sink| {
        trees.into_iter().try_for_each(|(snapshot, tree)| {
            send_all(sink, 0, tree.merged(), |row| {
                let (slot, row) = own_row(&snapshot.slots, row)?;
                let value = Some(ebb_resp::in_unix_time(snapshot.time, row.value?)?);
                let is_wanted =
                    !row.is_token && pattern.as_ref().is_none_or(|it| ebb_resp::matches(it, &row.key));
                is_wanted.then_some((slot, Row { value, is_token: false, key: row.key }))
            })
        })
    })
}

fn read_on_a_thread(read: impl FnOnce(&Sink) -> Result<()> + Send + 'static) -> Result<Batches> {
    let (sink, batches) = mpsc::channel(2);
    threads()?.spawn_blocking(move || read(&sink).map_err(|error| sink.blocking_send(Err(error))).is_ok());
    Ok(batches)
}

fn send_all(
    sink: &Sink,
    table: usize,
    rows: impl Iterator<Item = io::Result<(u64, Effect)>>,
    choose: impl Fn((u64, Effect)) -> Option<(u16, Row)>,
) -> Result<()> {
    let mut outcome = Ok(());
    let sound = rows.map_while(|row| row.map_err(|error| outcome = Err(failed(error))).ok());
    let mut rows = sound.fuse().filter_map(choose);
    while let Some(batch) = next_batch(&mut rows) {
        sink.blocking_send(Ok((table, batch))).map_err(failed)?;
    }
    drop(rows);
    outcome
}
