//! Reads an archive: what can be restored, what a restore must load, and whether all of that is sound.

use std::collections::HashSet;

use ebb_protocol::backup::{LoggedTime, Restored, Row, Slots, cover_all, overlap};
use ebb_protocol::slots::slot_of;
use ebb_protocol::token::Token;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;

use crate::Archive;
use crate::archive::CALLS_AT_ONCE;
use crate::error::{Error, Result};
use crate::format::{self, Chunk, Head, Moment, Piece, STEPS, Series, Snapshot, Step, Table};
use crate::wire::Source;

pub struct Catalog {
    archive: Archive,
    pub head: Head,
    last: Step,
    /// Oldest first.
    pub(crate) series: Vec<Series>,
    /// Why there may be earlier ones.
    pub damage: Option<Error>,
}

/// An unbroken stretch of time that can be restored.
#[derive(Clone, Debug, Serialize)]
pub struct Span {
    pub cluster: String,
    pub earliest: Timestamp,
    pub latest: Timestamp,
    pub bytes: u64,
}

impl Catalog {
    pub async fn read(archive: &Archive) -> Result<Self> {
        let head = archive.head().await?;
        let last = archive.last_step(&head).await?;
        let (mut series, mut damage) = (Vec::new(), None);
        let mut next = last.newest.clone().map(|it| Series { last: head.extend(it.last), ..it });
        while let Some(one) = next.take().filter(|it| it.first.step >= last.first_series) {
            match archive.value::<Snapshot>(&one.snapshot).await {
                Err(error @ (Error::Missing(_) | Error::Damaged(_))) => damage = Some(error),
                snapshot => {
                    next = snapshot?.previous;
                    series.push(one);
                }
            }
        }
        series.reverse();
        Ok(Self { archive: archive.clone(), head, last, series, damage })
    }

    pub fn spans(&self) -> Vec<Span> {
        let span = |series: &[Series]| Span {
            cluster: self.head.name.clone(),
            earliest: series[0].first.at,
            latest: series[series.len() - 1].last.at,
            bytes: series[0].shared_bytes + series.iter().map(|it| it.own_bytes).sum::<u64>(),
        };
        self.series.chunk_by(|_, next| next.follows_on).map(span).collect()
    }

    /// The last cut at or before a time, and the cluster's spec as it was then.
    pub async fn find(&self, time: Timestamp) -> Result<Option<(Moment, String)>> {
        let Some(series) = self.series.iter().rfind(|it| it.first.at <= time) else {
            return self.damage.clone().map_or(Ok(None), Err);
        };
        let (mut found, mut later) = (series.first, series.first.step + 1..series.last.step + 1);
        while !later.is_empty() {
            let middle = if series.last.at <= time { later.end - 1 } else { later.start.midpoint(later.end) };
            let mut step = self.archive.step(self.head.cluster, middle).await?;
            if let Some(cut) = step.newest.as_ref().map(|it| it.last.step).filter(|cut| *cut != middle) {
                step = self.archive.step(self.head.cluster, cut).await?;
            }
            if step.moment.at <= time {
                (found, later.start) = (step.moment, middle + 1);
            } else {
                later.end = middle;
            }
        }
        Ok(Some((found, self.archive.step(self.head.cluster, found.step).await?.spec)))
    }

    async fn verify(&self, progress: &mut impl FnMut(&Verified)) -> Result<Verified> {
        self.damage.clone().map_or(Ok(()), Err)?;
        let (archive, mut verified) = (&self.archive, Verified { spans: self.spans(), rows: 0, bytes: 0 });
        let mut check = async |chunks: Vec<Chunk>| {
            let read = |chunk: Chunk| {
                let archive = archive.clone();
                tokio::spawn(async move {
                    archive.rows(&chunk).await.map(|rows| (rows.len() as u64, chunk.bytes))
                })
            };
            let mut reads = stream::iter(chunks).map(read).buffered(CALLS_AT_ONCE);
            while let Some(read) = reads.next().await {
                let (rows, bytes) = read.expect("reading doesn't panic")?;
                (verified.rows, verified.bytes) = (verified.rows + rows, verified.bytes + bytes);
                progress(&verified);
            }
            Ok(())
        };
        let mut shared = HashSet::new();
        for series in &self.series {
            let earlier = std::mem::take(&mut shared);
            for piece in archive.value::<Snapshot>(&series.snapshot).await?.pieces {
                let chunks = chunks_of(archive, &piece).await?;
                check(chunks.iter().filter(|chunk| !earlier.contains(&chunk_id(chunk))).cloned().collect())
                    .await?;
                shared.extend(chunks.iter().map(chunk_id));
            }
        }
        let numbers = stream::iter(self.last.first_step..=self.last.moment.step);
        let mut steps = numbers.map(|number| archive.step(self.head.cluster, number)).chunks(CALLS_AT_ONCE);
        while let Some(some) = steps.next().await {
            let some = futures::future::try_join_all(some).await?;
            check(some.into_iter().flat_map(|step| step.log).collect()).await?;
        }
        Ok(verified)
    }
}

fn chunk_id(chunk: &Chunk) -> (u64, u64) {
    (chunk.object.random, chunk.offset)
}

async fn chunks_of(archive: &Archive, piece: &Piece) -> Result<Vec<Chunk>> {
    Ok(archive.value::<Vec<Table>>(&piece.tables).await?.into_iter().flat_map(|table| table.chunks).collect())
}

#[derive(Clone, Debug, Serialize)]
pub struct Verified {
    pub spans: Vec<Span>,
    pub rows: u64,
    pub bytes: u64,
}

/// Reads every row that any restore would.
pub async fn verify(archive: &Archive, mut progress: impl FnMut(&Verified)) -> Result<Verified> {
    let mut catalog = Catalog::read(archive).await?;
    loop {
        let verified = catalog.verify(&mut progress).await;
        let Err(Error::Missing(_)) = verified else { return verified };
        // It may have been removed for its age meanwhile.
        let before = std::mem::replace(&mut catalog, Catalog::read(archive).await?);
        if before.last.first_series == catalog.last.first_series {
            return verified;
        }
    }
}

/// What to load for some of a new cluster's shards.
pub struct Recipe {
    archive: Archive,
    pieces: Vec<Piece>,
    log: Vec<(u64, usize, Chunk)>,
    clocks: Vec<(Slots, LoggedTime)>,
}

impl Recipe {
    pub async fn read(archive: Archive, source: Source, wanted: Vec<Slots>) -> Result<Self> {
        let Step { newest, mut clocks, moment, .. } = archive.step(source.cluster, source.step).await?;
        clocks.iter_mut().for_each(|(_, clock)| *clock = clock.current_at(moment.at.as_millisecond()));
        let series = newest.filter(|_| cover_all(clocks.iter().map(|(slots, _)| slots)));
        let series = series.ok_or_else(|| archive.damaged(format::path(STEPS, source.step)))?;
        let pieces = archive.value::<Snapshot>(&series.snapshot).await?.pieces;
        let is_wanted = |slots: &Slots| wanted.iter().any(|it| overlap(it, slots));
        let own = Vec::from_iter(pieces.iter().filter(|piece| is_wanted(&piece.slots)).cloned());
        let first = own.iter().map(|piece| piece.step + 1).min().unwrap_or(u64::MAX);
        let read = |number| archive.step(source.cluster, number);
        let (mut steps, mut log) =
            (stream::iter(first..=source.step).map(read).buffered(CALLS_AT_ONCE), Vec::new());
        while let Some(Step { moment: Moment { step, .. }, log: chunks, .. }) = steps.try_next().await? {
            let chunks = chunks.into_iter().enumerate().filter(|(_, chunk)| is_wanted(&chunk.slots));
            let is_new = |chunk: &Chunk| {
                own.iter().any(|piece| piece.step < step && overlap(&piece.slots, &chunk.slots))
            };
            log.extend(chunks.filter(|(_, chunk)| is_new(chunk)).map(|(place, chunk)| (step, place, chunk)));
        }
        drop(steps);
        let mut pieces = pieces;
        pieces.sort_by_key(|piece| piece.slots.start);
        Ok(Self { archive, pieces, log, clocks })
    }

    /// In order, each with how far a shard has got once it has it. That doesn't depend on the shard's slots.
    pub async fn chunks(&self, slots: &Slots) -> Result<Vec<(Restored, Chunk)>> {
        let mut all = Vec::new();
        for (piece, own) in self.pieces.iter().enumerate() {
            if overlap(&own.slots, slots) {
                let chunks = chunks_of(&self.archive, own).await?.into_iter().enumerate();
                all.extend(chunks.map(|(chunk, it)| (Restored::Tables { piece, chunk }, it)));
            }
        }
        all.retain(|(_, chunk)| overlap(&chunk.slots, slots));
        let log = self.log.iter().filter(|(_, _, chunk)| overlap(&chunk.slots, slots)).cloned();
        all.extend(log.map(|(step, chunk, it)| (Restored::Log { step, chunk }, it)));
        Ok(all)
    }

    /// Those of a chunk's rows that are to be loaded, with deadlines in Unix time.
    pub async fn rows(&self, (place, chunk): &(Restored, Chunk), slots: &Slots) -> Result<Vec<Row>> {
        let mut rows = self.archive.rows(chunk).await?;
        rows.retain_mut(|row| {
            let slot = if row.is_token {
                Token::from_key(&row.key).map(|it| it.slot)
            } else {
                Some(slot_of(&row.key))
            };
            let Some(slot) = slot.filter(|slot| slots.contains(slot)) else { return false };
            if let Some(value) = row.value.take_if(|value| value.header.deadline.is_some()) {
                row.value =
                    self.clocks[self.clocks.partition_point(|(it, _)| it.end <= slot)].1.in_unix_time(value);
            }
            let owner = self.pieces.partition_point(|it| it.slots.end <= slot);
            match *place {
                // A gap may lie between a piece and the log before it.
                Restored::Log { step, .. } => step > self.pieces[owner].step,
                // The halves of a split share their parent's chunks, which have the other half's old rows.
                place => matches!(place, Restored::Tables { piece, .. } if piece == owner),
            }
        });
        Ok(rows)
    }
}
