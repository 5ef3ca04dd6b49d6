//! Removes what `keep` no longer covers. A step first says that it is gone, so a crash only leaves objects over.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, stream};

use crate::Archive;
use crate::archive::CALLS_AT_ONCE;
use crate::error::Result;
use crate::format::{Base, HOLES, Kind, Moment, STEPS, STEPS_IN_A_FOLDER, Series, Table, step_in};

/// How many of these, oldest first, may go. One is needed until the next has reached the age, by both clocks.
pub fn outlived(series: &[Series], now: Moment, keep: Duration) -> usize {
    let is_old = |then: Moment| {
        now.age.saturating_sub(then.age) >= keep
            && Duration::try_from(now.at.duration_since(then.at)).is_ok_and(|age| age >= keep)
    };
    series.iter().skip(1).take_while(|next| is_old(next.first)).count()
}

/// A base shares tables only with the one before, so no later one has an old table that the oldest lacks.
pub async fn sweep(archive: Archive, oldest: Series, first_step: u64) -> Result<()> {
    archive.check_none_held_before(oldest.first.step).await?;
    let mut needed = HashSet::from([oldest.base.object.to_string()]);
    for piece in archive.value::<Base>(&oldest.base).await?.pieces {
        let tables: Vec<Table> = archive.value(&piece.tables).await?;
        let chunks = tables.iter().flat_map(|table| &table.chunks).chain([&piece.tables]);
        needed.extend(chunks.map(|chunk| chunk.object.to_string()));
    }
    // An object that can't be deleted keeps no other.
    let mut outcome = Ok(());
    for (kind, end) in
        [(Kind::Tables.folder(), oldest.first.step), (Kind::Log.folder(), first_step), (STEPS, first_step)]
    {
        let mut folders = archive.list(kind).await?;
        folders.retain(|folder| step_in(folder).is_some_and(|it| it <= end / STEPS_IN_A_FOLDER));
        for folder in folders {
            let mut objects = archive.list(folder.as_ref()).await?;
            objects.retain(|it| step_in(it).is_some_and(|step| step < end) && !needed.contains(it.as_ref()));
            let deletions =
                stream::iter(objects).map(|it| archive.delete(it)).buffer_unordered(CALLS_AT_ONCE);
            outcome = deletions.collect::<Vec<_>>().await.into_iter().fold(outcome, Result::and);
        }
    }
    for hole in archive
        .list(HOLES)
        .await?
        .into_iter()
        .filter(|it| step_in(it) < Some(first_step.min(oldest.first.step)))
    {
        outcome = outcome.and(archive.delete(hole).await);
    }
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Chunk, Name};

    #[test]
    fn nothing_goes_that_a_kept_time_needs_whatever_the_clock_says() {
        let moment = |at, age| Moment {
            step: 0,
            at: jiff::Timestamp::from_second(at).unwrap(),
            age: Duration::from_secs(age),
        };
        let object = Name { kind: Kind::Tables, step: 0, random: 0 };
        let series = [0, 100, 200].map(|time| Series {
            base: Chunk { object, offset: 0, bytes: 0, hash: 0, slots: 0..0 },
            first: moment(time, time as u64),
            last: moment(time + 10, time as u64 + 10),
            follows_on: true,
            shared_bytes: 0,
            own_bytes: 0,
        });
        let going = |at, age| outlived(&series, moment(at, age), Duration::from_secs(150));
        assert_eq!([going(249, 249), going(250, 250), going(9999, 9999)], [0, 1, 2]);
        assert_eq!([going(9999, 210), going(-5, 9999)], [0, 0]);
    }
}
