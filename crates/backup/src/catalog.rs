//! Reads an archive: what can be restored, and whether all of that is sound.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Bound::{Excluded, Included};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;

use crate::archive::CALLS_AT_ONCE;
use crate::error::{Error, Result, unless_bad};
use crate::format::{Base, Chunk, Head, Lapse, Moment, Piece, Series, Step};
use crate::newest::Newest;
use crate::{Archive, Prefetch, dating};

const PIECES_AT_ONCE: usize = 4;

/// A consistent snapshot this much older than the wanted time is no news.
const USUAL_LAG: Duration = Duration::from_secs(5);

pub struct Catalog {
    archive: Archive,
    pub head: Head,
    pub last: Step,
    /// Oldest first.
    pub(crate) series: Vec<Series>,
    /// By their series' first steps.
    bad_bases: BTreeMap<u64, Error>,
    /// One that is later than `last`.
    bad_step: Option<Error>,
    /// Some bad object that it has met.
    pub damage: Option<Error>,
}

pub struct Found {
    pub snapshot: Moment,
    /// The cluster's, as it was then.
    pub spec: String,
    /// About how much one copy of the data takes while it is restored.
    pub bytes: u64,
    /// Why this may not be the data of the wanted time.
    pub doubt: Option<String>,
}

/// What has been read of the steps, by their numbers.
#[derive(Default)]
struct Snapshots {
    moments: BTreeMap<u64, Moment>,
    unchanged_until: BTreeMap<u64, Timestamp>,
    bad: BTreeMap<u64, Error>,
}

/// A stretch of time of which no log is missing.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Span {
    pub cluster: String,
    pub earliest: Timestamp,
    pub latest: Timestamp,
    #[serde(rename = "withoutCuts")]
    pub without_snapshots: Vec<Lapse>,
    pub bytes: u64,
}

impl Catalog {
    pub async fn read(archive: &Archive) -> Result<Self> {
        let Newest { head, last, bad_head, bad_step, .. } = Newest::read(archive).await?;
        let (mut series, mut bad_bases) = (Vec::new(), BTreeMap::new());
        let mut next = last.newest.clone().map(|it| Series { last: head.extend(it.last), ..it });
        while let Some(one) = next.take().filter(|it| it.first.step >= last.first_series) {
            match unless_bad(archive.value::<Base>(&one.base).await)? {
                Ok(base) => next = base.previous,
                Err(error) => {
                    bad_bases.insert(one.first.step, error);
                    // Each step before it names the series before, too.
                    next = sound_step_before(archive, &last, one.first.step).await?.and_then(|it| it.newest);
                }
            }
            series.push(one);
        }
        series.reverse();
        let damage = bad_head.or(bad_step.clone()).or(bad_bases.values().next_back().cloned());
        Ok(Self { archive: archive.clone(), head, last, series, bad_bases, bad_step, damage })
    }

    pub async fn spans(&self) -> Result<Vec<Span>> {
        let lapses = self.lapses().await?;
        let within = |first: u64, last| lapses.range((Excluded(first), Included(last))).map(|(_, it)| *it);
        let span = |series: &[Series]| Span {
            cluster: self.head.name.clone(),
            earliest: series[0].first.at,
            latest: series[series.len() - 1].last.at,
            without_snapshots: within(series[0].first.step, series[series.len() - 1].last.step).collect(),
            bytes: series[0].shared_bytes + series.iter().map(|it| it.own_bytes).sum::<u64>(),
        };
        let (mut series, mut spoilt) = (self.series.clone(), self.bad_bases.keys().copied().collect());
        for hole in self.archive.holes().await? {
            self.leave_out_lost_log(hole, &mut series, &mut spoilt).await?;
            self.leave_out_lost_tables(hole, &mut spoilt).await?;
        }
        let is_sound = |series: &Series| !spoilt.contains(&series.first.step);
        let unbroken = series.chunk_by(|one, next| next.follows_on && is_sound(one) && is_sound(next));
        Ok(unbroken.filter(|it| is_sound(&it[0])).map(span).collect())
    }

    /// Ends each series before a step that is bad. Those that have no snapshot before it are `spoilt`.
    async fn leave_out_lost_log(
        &self,
        hole: u64,
        series: &mut [Series],
        spoilt: &mut BTreeSet<u64>,
    ) -> Result<()> {
        let archive = &self.archive;
        let check = async { archive.check_presence(&archive.step(self.head.cluster, hole).await?.log).await };
        if hole < self.last.first_step || unless_bad(check.await)?.is_ok() {
            return Ok(());
        }
        for place in series.partition_point(|it| it.last.step < hole)..series.len() {
            let Ok(base) = unless_bad(archive.value::<Base>(&series[place].base).await)? else {
                continue;
            };
            if base.first_step().min(series[place].first.step) > hole {
                break;
            }
            let before = sound_step_before(archive, &self.last, hole).await?.and_then(|it| it.newest);
            match before.filter(|it| it.first.step == series[place].first.step) {
                Some(before) => series[place].last = before.last,
                None => _ = spoilt.insert(series[place].first.step),
            }
            series.iter_mut().skip(place + 1).take(1).for_each(|next| next.follows_on = false);
        }
        Ok(())
    }

    /// The series before the one that begins at this step may share its lost table.
    async fn leave_out_lost_tables(&self, hole: u64, spoilt: &mut BTreeSet<u64>) -> Result<()> {
        for series in self.series.iter().rev().skip_while(|it| it.first.step != hole) {
            let check = async {
                for piece in self.archive.value::<Base>(&series.base).await?.pieces {
                    self.archive.check_presence(&chunks_of(&self.archive, &piece).await?).await?;
                }
                Ok(())
            };
            if unless_bad(check.await)?.is_ok() {
                break;
            }
            spoilt.insert(series.first.step);
        }
        Ok(())
    }

    /// By the steps that ended them.
    async fn lapses(&self) -> Result<BTreeMap<u64, Lapse>> {
        let (mut all, mut notes) = (BTreeMap::new(), self.last.notes);
        while let Some((step, lapse)) = notes.take().and_then(|it| it.lapse) {
            all.insert(step, lapse);
            notes = sound_step_before(&self.archive, &self.last, step).await?.and_then(|it| it.notes);
        }
        Ok(all)
    }

    /// The last snapshot at or before a time, or the last of all.
    pub async fn find(&self, time: Option<Timestamp>) -> Result<Option<Found>> {
        let chosen = match time {
            Some(time) => self.choose(time).await?,
            None => self.series.last().map(|it| (it.last.step, None)),
        };
        let Some((number, doubt)) = chosen else { return self.damage.clone().map_or(Ok(None), Err) };
        if let Some(error) = self.bad_bases.get(&self.series[self.series_of(number)].first.step) {
            return Err(error.clone());
        }
        let Step { moment: snapshot, spec, notes, .. } = self.archive.step(self.head.cluster, number).await?;
        let Base { pieces, .. } = self.archive.value(&self.series[self.series_of(number)].base).await?;
        let tables: u64 = pieces.iter().map(|it| it.shared_bytes + it.own_bytes).sum();
        let bytes = tables.max(notes.unwrap_or_default().data_bytes);
        match self.bad_step.as_ref().filter(|_| time.is_none()) {
            Some(error) => {
                Err(Error::Refused(format!("{error}; the last cut before it is `--at {}`", snapshot.at)))
            }
            None => Ok(Some(Found { snapshot, spec, bytes, doubt })),
        }
    }

    /// For how long the backup must go on until `keep` lets a snapshot go.
    pub fn life_left(&self, snapshot: Moment, keep: Duration) -> Duration {
        let next = self.series.get(self.series_of(snapshot.step) + 1).map_or(self.last.moment, |it| it.first);
        (next.age + keep).saturating_sub(self.last.moment.age)
    }

    fn series_of(&self, step: u64) -> usize {
        self.series.partition_point(|it| it.first.step <= step) - 1
    }

    /// Dates needn't rise, so it reads every step of each series that may have the time, as a restore of it would.
    async fn choose(&self, time: Timestamp) -> Result<Option<(u64, Option<String>)>> {
        let may_have_it = |place: &usize| {
            let Series { first, last, .. } = self.series[*place];
            let length = last.age.saturating_sub(first.age);
            [first.at..=last.at, first.at..=first.at + length, last.at - length..=last.at]
                .iter()
                .any(|dates| dates.contains(&time))
        };
        let (mut due, mut read) =
            (Vec::from_iter((0..self.series.len()).filter(may_have_it)), BTreeSet::new());
        let mut snapshots = Snapshots::default();
        snapshots.moments.extend(self.series.iter().map(|it| (it.first.step, it.first)));
        snapshots
            .moments
            .extend((!self.last.clocks.is_empty()).then_some((self.last.moment.step, self.last.moment)));
        let (moments, choice) = loop {
            for place in due.drain(..) {
                self.read_snapshots(&self.series[place], &mut snapshots).await?;
                read.insert(place);
            }
            let moments = Vec::from_iter(snapshots.moments.values().copied());
            let Some(choice) = dating::choose(&moments, time) else { return Ok(None) };
            match self.series_of(moments[choice.snapshot].step) {
                place if read.contains(&place) => break (moments, choice),
                place => due.push(place),
            }
        };
        let (Moment { step, at, .. }, next) = (moments[choice.snapshot], moments.get(choice.snapshot + 1));
        let between = snapshots.bad.range(step..next.map_or(u64::MAX, |it| it.step)).map(|(_, error)| error);
        let bad = between.chain(self.bad_step.iter().filter(|_| next.is_none())).next();
        let until = choice.until.max(snapshots.unchanged_until.get(&step).copied().unwrap_or(at));
        let place = self.series_of(step);
        let goes_on =
            step < self.series[place].last.step || self.series.get(place + 1).is_some_and(|it| it.follows_on);
        let doubt = if let Some(error) = bad.filter(|_| at != time) {
            Some(format!("{error}, and may have had a cut between {at} and {time}"))
        } else if choice.is_in_doubt {
            Some(format!(
                "the clock that dated the backup was set back, so the cut of {at} may be of another time"
            ))
        } else {
            (time > if goes_on { until + USUAL_LAG } else { until })
                .then(|| format!("the backup doesn't cover {time}; its last cut before that was at {at}"))
        };
        Ok(Some((step, doubt)))
    }

    async fn read_snapshots(
        &self,
        Series { first, last, .. }: &Series,
        snapshots: &mut Snapshots,
    ) -> Result<()> {
        let read = |number| async move { (number, self.archive.step(self.head.cluster, number).await) };
        let mut steps = stream::iter(first.step..=last.step).map(read).buffered(CALLS_AT_ONCE);
        while let Some((number, step)) = steps.next().await {
            match unless_bad(step)? {
                Ok(step) => {
                    snapshots.moments.extend((!step.clocks.is_empty()).then_some((number, step.moment)))
                }
                Err(error) => _ = snapshots.bad.insert(number, error),
            }
        }
        snapshots.unchanged_until.insert(last.step, last.at);
        Ok(())
    }

    async fn verify(&self, progress: &mut impl FnMut(&Verified)) -> Result<Verified> {
        self.damage.clone().map_or(Ok(()), Err)?;
        let (archive, spans) = (&self.archive, self.spans().await?);
        let tally = RefCell::new((Verified { spans, rows: 0, bytes: 0 }, progress));
        let count = |chunk: &Chunk, rows: usize| {
            let (verified, progress) = &mut *tally.borrow_mut();
            (verified.rows, verified.bytes) = (verified.rows + rows as u64, verified.bytes + chunk.bytes);
            progress(verified);
        };
        let met = RefCell::new(HashSet::new());
        for series in &self.series {
            let (earlier, pieces) = (met.take(), archive.value::<Base>(&series.base).await?.pieces);
            let count_once = |chunk: &Chunk, rows| {
                if met.borrow_mut().insert(chunk_id(chunk)) && !earlier.contains(&chunk_id(chunk)) {
                    count(chunk, rows);
                }
            };
            let checks = pieces.iter().map(|piece| archive.check_piece(piece, &piece.slots, count_once));
            stream::iter(checks).buffered(PIECES_AT_ONCE).try_collect::<()>().await?;
        }
        let numbers = stream::iter(self.last.first_step..=self.last.moment.step);
        let mut steps = numbers.map(|number| archive.step(self.head.cluster, number)).chunks(CALLS_AT_ONCE);
        while let Some(some) = steps.next().await {
            let some = futures::future::try_join_all(some).await?;
            let chunks = Vec::from_iter(some.into_iter().flat_map(|step| step.log));
            let mut fetched = Prefetch::new(archive, chunks.clone());
            for chunk in &chunks {
                count(chunk, fetched.next().await?.len());
            }
        }
        Ok(tally.into_inner().0)
    }
}

async fn sound_step_before(archive: &Archive, last: &Step, number: u64) -> Result<Option<Step>> {
    for number in (last.first_step..number).rev() {
        if let Ok(step) = unless_bad(archive.step(last.cluster, number).await)? {
            return Ok(Some(step));
        }
    }
    Ok(None)
}

fn chunk_id(chunk: &Chunk) -> (u64, u64) {
    (chunk.object.random, chunk.offset)
}

pub(crate) async fn chunks_of(archive: &Archive, piece: &Piece) -> Result<Vec<Chunk>> {
    Ok(archive.tables(&piece.tables).await?.0.into_iter().flat_map(|table| table.chunks).collect())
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
