//! Fetches a backup's rows for the shards that this member leads, and feeds them to their logs.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ebb_backup::wire::{Restoring, Source};
use ebb_backup::{Error, Recipe, Result};
use ebb_protocol::backup::{KeptLog, Restored, Row, Slots};
use ebb_protocol::capacity::Limit;
use ebb_protocol::format::Feature;
use ebb_protocol::value::ValueType;
use ebb_protocol::{EpochNumber, ShardId};
use futures::{StreamExt, stream};
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;

use super::background::{POLL, archive, failed, in_background};
use crate::member::Member;

const SHARDS_AT_ONCE: usize = 2;
const RETRY_AFTER: Duration = Duration::from_secs(1);
const ENTRY_BYTES: usize = 256 << 10;

type Term = (ShardId, EpochNumber);

#[derive(Default)]
pub struct Restores {
    is_running: bool,
    pub is_paused: bool,
    shards: BTreeMap<ShardId, Restoring>,
}

impl super::Backups {
    pub fn is_restoring(&self) -> bool {
        self.restores.borrow().is_running
    }
}

/// Says how far each shard that it leads has got, and sees to those that aren't whole.
pub fn go_on(member: &Rc<Member>, source: Source) -> Vec<Restoring> {
    let (mut core, mut restores) = (member.feed(), member.backups.restores.borrow_mut());
    restores.is_paused = false;
    let (mut reports, mut open) = (Vec::new(), Vec::new());
    for KeptLog { shard, slots, .. } in core.kept_logs().into_iter().filter(|log| log.leads) {
        let restored = core.restored(shard);
        let is_done = matches!(restored, Some((_, Restored::All)));
        open.extend(
            restored.filter(|_| !is_done).map(|(epoch, reached)| ((shard, epoch), slots.clone(), reached)),
        );
        reports.push(Restoring {
            slots,
            is_done,
            ..restores.shards.get(&shard).cloned().unwrap_or_default()
        });
    }
    if !open.is_empty() && !std::mem::replace(&mut restores.is_running, true) {
        spawn_local(restore_all(member.clone(), source, open));
    }
    reports
}

async fn restore_all(member: Rc<Member>, source: Source, shards: Vec<(Term, Slots, Restored)>) {
    let wanted = shards.iter().map(|(_, slots, _)| slots.clone()).collect();
    let read = async {
        in_background(Recipe::read(archive(&member, &source.from).await?, source.clone(), wanted)).await
    };
    let (recipe, member) = (&read.await.map(Arc::new), &member);
    let restore = |(term, slots, reached): (Term, _, _)| async move {
        let outcome = async { restore(member, recipe.clone()?, term, slots, reached).await }.await;
        let failure = outcome.err().filter(|error| !matches!(error, Error::Cluster(_)));
        member.backups.restores.borrow_mut().shards.entry(term.0).or_default().failure = failure;
    };
    stream::iter(shards).for_each_concurrent(SHARDS_AT_ONCE, restore).await;
    if member.backups.restores.borrow().shards.values().any(|shard| shard.failure.is_some()) {
        sleep(RETRY_AFTER).await;
    }
    member.backups.restores.borrow_mut().is_running = false;
}

async fn restore(
    member: &Member,
    recipe: Arc<Recipe>,
    term: Term,
    slots: Slots,
    mut reached: Restored,
) -> Result<()> {
    let (own_recipe, own_slots) = (recipe.clone(), slots.clone());
    check_may_load(member, term.0)?;
    let mut chunks = in_background(async move {
        if reached == Restored::Nothing {
            own_recipe.check(&own_slots).await?;
        }
        own_recipe.chunks(&own_slots).await
    })
    .await?;
    let total: u64 = chunks.iter().map(|(_, chunk)| chunk.bytes).sum();
    chunks.retain(|(place, _)| *place > reached);
    let mut left: u64 = chunks.iter().map(|(_, chunk)| chunk.bytes).sum();
    let mut fetched = recipe.fetch(&chunks);
    for (place, chunk) in chunks {
        let (recipe, slots) = (recipe.clone(), slots.clone());
        let unpack =
            async move { Ok((entries(recipe.select(place, fetched.next().await?, &slots)), fetched)) };
        let (entries, rest) = in_background(unpack).await?;
        fetched = rest;
        for (number, rows) in entries.iter().enumerate() {
            log(member, term, rows, if number + 1 == entries.len() { place } else { reached }).await?;
        }
        (reached, left) = (place, left - chunk.bytes);
        let percent = (100 - 100 * left / total) as u8;
        member
            .backups
            .restores
            .borrow_mut()
            .shards
            .insert(term.0, Restoring { percent, ..Restoring::default() });
    }
    log(member, term, &[], Restored::All).await
}

/// A chunk names each key once, as an entry must.
fn entries(rows: Vec<Row>) -> Vec<Vec<Row>> {
    let (mut entries, mut bytes) = (Vec::new(), ENTRY_BYTES);
    for row in rows {
        if bytes >= ENTRY_BYTES {
            entries.push(Vec::new());
            bytes = 0;
        }
        bytes += row.bytes();
        entries.last_mut().expect("one was begun").push(row);
    }
    entries
}

/// Like a drain, a restore stops well before the other clusters on its disks would have writes refused.
fn check_may_load(member: &Member, shard: ShardId) -> Result<()> {
    if member.backups.restores.borrow().is_paused {
        return Err(failed("the cluster is paused"));
    }
    let is_tight = member.backups.disk.get().is_some_and(|disk| disk.has_reached(Limit::Move));
    if is_tight && member.space.is_shared() || member.node.borrow().room(shard).is_some() {
        return Err(Error::Store(format!(
            "shard {shard} has no room; free disk space, or give the cluster more members or larger volumes"
        )));
    }
    Ok(())
}

async fn log(member: &Member, term: Term, rows: &[Row], reached: Restored) -> Result<()> {
    let mut values = rows.iter().filter_map(|row| row.value.as_ref());
    if !member.node.borrow().features().has(Feature::Collections)
        && let Some(value) = values.find(|value| value.header.value_type != ValueType::String)
    {
        let name = value.header.value_type.name();
        return Err(Error::Store(format!(
            "the backup has a {name}, which waits for `ebb upgrade --finalize`"
        )));
    }
    loop {
        check_may_load(member, term.0)?;
        // Rows that wait for a flush take memory, and no client waits for these.
        let keeps_up = member.node.borrow().store().back_pressure() == 0.0;
        let is_logged = keeps_up
            && member.feed().restore(term, rows, reached).ok_or_else(|| failed("the epoch is over"))?;
        if is_logged {
            yield_now().await;
            return Ok(());
        }
        sleep(POLL).await;
    }
}
