//! Reads an archive: what can be restored, and whether all of that is sound.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;

use crate::archive::CALLS_AT_ONCE;
use crate::error::{Error, Result, unless_bad};
use crate::format::{Chunk, Head, Moment, Piece, Series, Snapshot, Step, Table};
use crate::newest::Newest;
use crate::{Archive, dating};

/// A cut this much older than the wanted time is no news.
const USUAL_LAG: Duration = Duration::from_secs(5);

pub struct Catalog {
    archive: Archive,
    pub head: Head,
    pub last: Step,
    /// Oldest first.
    pub(crate) series: Vec<Series>,
    /// By their series' first steps.
    bad_snapshots: BTreeMap<u64, Error>,
    /// One that is later than `last`.
    bad_step: Option<Error>,
    /// Some bad object that it has met.
    pub damage: Option<Error>,
}

pub struct Found {
    pub cut: Moment,
    /// The cluster's, as it was then.
    pub spec: String,
    /// Why this may not be the data of the wanted time.
    pub doubt: Option<String>,
}

/// What has been read of the steps, by their numbers.
#[derive(Default)]
struct Cuts {
    moments: BTreeMap<u64, Moment>,
    unchanged_until: BTreeMap<u64, Timestamp>,
    bad: BTreeMap<u64, Error>,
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
        let Newest { head, last, bad_head, bad_step, .. } = Newest::read(archive).await?;
        let (mut series, mut bad_snapshots) = (Vec::new(), BTreeMap::new());
        let mut next = last.newest.clone().map(|it| Series { last: head.extend(it.last), ..it });
        while let Some(one) = next.take().filter(|it| it.first.step >= last.first_series) {
            match unless_bad(archive.value::<Snapshot>(&one.snapshot).await)? {
                Ok(snapshot) => next = snapshot.previous,
                Err(error) => {
                    bad_snapshots.insert(one.first.step, error);
                    // Each step before it names the series before, too.
                    for number in (last.first_step..one.first.step).rev() {
                        if let Ok(step) = unless_bad(archive.step(head.cluster, number).await)? {
                            next = step.newest;
                            break;
                        }
                    }
                }
            }
            series.push(one);
        }
        series.reverse();
        let damage = bad_head.or(bad_step.clone()).or(bad_snapshots.values().next_back().cloned());
        Ok(Self { archive: archive.clone(), head, last, series, bad_snapshots, bad_step, damage })
    }

    pub fn spans(&self) -> Vec<Span> {
        let span = |series: &[Series]| Span {
            cluster: self.head.name.clone(),
            earliest: series[0].first.at,
            latest: series[series.len() - 1].last.at,
            bytes: series[0].shared_bytes + series.iter().map(|it| it.own_bytes).sum::<u64>(),
        };
        let is_sound = |series: &Series| !self.bad_snapshots.contains_key(&series.first.step);
        let unbroken = self.series.chunk_by(|one, next| next.follows_on && is_sound(one) && is_sound(next));
        unbroken.filter(|it| is_sound(&it[0])).map(span).collect()
    }

    /// The last cut at or before a time, or the last of all.
    pub async fn find(&self, time: Option<Timestamp>) -> Result<Option<Found>> {
        let chosen = match time {
            Some(time) => self.choose(time).await?,
            None => self.series.last().map(|it| (it.last.step, None)),
        };
        let Some((number, doubt)) = chosen else { return self.damage.clone().map_or(Ok(None), Err) };
        if let Some(error) = self.bad_snapshots.get(&self.series[self.series_of(number)].first.step) {
            return Err(error.clone());
        }
        let Step { moment: cut, spec, .. } = self.archive.step(self.head.cluster, number).await?;
        match self.bad_step.as_ref().filter(|_| time.is_none()) {
            Some(error) => {
                Err(Error::Refused(format!("{error}; the last cut before it is `--at {}`", cut.at)))
            }
            None => Ok(Some(Found { cut, spec, doubt })),
        }
    }

    /// For how long the backup must go on until `keep` lets a cut go.
    pub fn life_left(&self, cut: Moment, keep: Duration) -> Duration {
        let next = self.series.get(self.series_of(cut.step) + 1).map_or(self.last.moment, |it| it.first);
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
        let mut cuts = Cuts::default();
        cuts.moments.extend(self.series.iter().map(|it| (it.first.step, it.first)));
        cuts.moments
            .extend((!self.last.clocks.is_empty()).then_some((self.last.moment.step, self.last.moment)));
        let (moments, choice) = loop {
            for place in due.drain(..) {
                self.read_cuts(&self.series[place], &mut cuts).await?;
                read.insert(place);
            }
            let moments = Vec::from_iter(cuts.moments.values().copied());
            let Some(choice) = dating::choose(&moments, time) else { return Ok(None) };
            match self.series_of(moments[choice.cut].step) {
                place if read.contains(&place) => break (moments, choice),
                place => due.push(place),
            }
        };
        let (Moment { step, at, .. }, next) = (moments[choice.cut], moments.get(choice.cut + 1));
        let between = cuts.bad.range(step..next.map_or(u64::MAX, |it| it.step)).map(|(_, error)| error);
        let bad = between.chain(self.bad_step.iter().filter(|_| next.is_none())).next();
        let until = choice.until.max(cuts.unchanged_until.get(&step).copied().unwrap_or(at));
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

    async fn read_cuts(&self, Series { first, last, .. }: &Series, cuts: &mut Cuts) -> Result<()> {
        let read = |number| async move { (number, self.archive.step(self.head.cluster, number).await) };
        let mut steps = stream::iter(first.step..=last.step).map(read).buffered(CALLS_AT_ONCE);
        while let Some((number, step)) = steps.next().await {
            match unless_bad(step)? {
                Ok(step) => cuts.moments.extend((!step.clocks.is_empty()).then_some((number, step.moment))),
                Err(error) => _ = cuts.bad.insert(number, error),
            }
        }
        cuts.unchanged_until.insert(last.step, last.at);
        Ok(())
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

pub(crate) async fn chunks_of(archive: &Archive, piece: &Piece) -> Result<Vec<Chunk>> {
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
