//! What a restore must load.

use std::collections::BTreeSet;

use ebb_protocol::backup::{LoggedTime, Restored, Row, Slots, cover_all, overlap};
use ebb_protocol::slots::slot_of;
use ebb_protocol::token::Token;
use futures::{StreamExt, TryStreamExt, stream};

use crate::archive::CALLS_AT_ONCE;
use crate::catalog::chunks_of;
use crate::error::Result;
use crate::format::{self, Base, Chunk, Moment, Piece, STEPS, Step};
use crate::wire::Source;
use crate::{Archive, Prefetch};

/// A consistent snapshot of format 1 doesn't say how far its shards' clocks lagged the time of day, which was by this
/// much at most.
const UNNOTED_LAG_MILLIS: i64 = 1500;

/// What to load for some of a new cluster's shards.
pub struct Recipe {
    archive: Archive,
    pieces: Vec<Piece>,
    log: Vec<(u64, usize, Chunk)>,
    clocks: Vec<(Slots, LoggedTime)>,
    /// The places of the wanted pieces that have no digest, as in format 1.
    undigested: BTreeSet<usize>,
}

impl Recipe {
    pub async fn read(archive: Archive, source: Source, wanted: Vec<Slots>) -> Result<Self> {
        let Step { newest, mut clocks, moment, notes, .. } =
            archive.step(source.cluster, source.step).await?;
        // Release 0.4.0 left jumps of the time of day out of its snapshots.
        for (_, clock) in clocks.iter_mut().filter(|_| notes.is_none()) {
            *clock = clock.current_at(moment.at.as_millisecond());
        }
        let series = newest.filter(|_| cover_all(clocks.iter().map(|(slots, _)| slots)));
        let series = series.ok_or_else(|| archive.damaged(format::path(STEPS, source.step)))?;
        let pieces = archive.value::<Base>(&series.base).await?.pieces;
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
        let mut undigested = BTreeSet::new();
        for (place, piece) in pieces.iter().enumerate().filter(|(_, piece)| is_wanted(&piece.slots)) {
            undigested.extend(archive.tables(&piece.tables).await?.1.is_none().then_some(place));
        }
        Ok(Self { archive, pieces, log, clocks, undigested })
    }

    /// That the tables have the rows that their replicas had.
    pub async fn check(&self, slots: &Slots) -> Result<()> {
        for (place, piece) in self.pieces.iter().enumerate() {
            if overlap(&piece.slots, slots) && !self.undigested.contains(&place) {
                self.archive.check_piece(piece, slots, |_, _| ()).await?;
            }
        }
        Ok(())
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

    pub fn fetch(&self, chunks: &[(Restored, Chunk)]) -> Prefetch {
        Prefetch::new(&self.archive, chunks.iter().map(|(_, chunk)| chunk.clone()))
    }

    /// Those of a chunk's rows that are to be loaded, with deadlines in Unix time.
    pub fn select(&self, place: Restored, mut rows: Vec<Row>, slots: &Slots) -> Vec<Row> {
        rows.retain_mut(|row| {
            let slot = if row.is_token {
                Token::from_key(&row.key).map(|it| it.slot)
            } else {
                Some(slot_of(&row.key))
            };
            let Some(slot) = slot.filter(|slot| slots.contains(slot)) else { return false };
            let owner = self.pieces.partition_point(|it| it.slots.end <= slot);
            if let Some(value) = row.value.take_if(|value| value.header.deadline.is_some()) {
                let (_, clock) = self.clocks[self.clocks.partition_point(|(it, _)| it.end <= slot)];
                let lag = if self.undigested.contains(&owner) { UNNOTED_LAG_MILLIS } else { 0 };
                row.value = ebb_resp::in_unix_time(clock.after_jump(lag), value);
            }
            match place {
                // A gap may lie between a piece and the log before it.
                Restored::Log { step, .. } => step > self.pieces[owner].step,
                // The halves of a split share their parent's chunks, which have the other half's old rows.
                place => matches!(place, Restored::Tables { piece, .. } if piece == owner),
            }
        });
        rows
    }
}
