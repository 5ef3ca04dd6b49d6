//! Checks that the store still has what the newest cut needs, since every later cut would need it too.

use std::collections::HashSet;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use crate::Archive;
use crate::catalog::chunks_of;
use crate::error::{Error, Result, unless_bad};
use crate::format::{Chunk, Series, Snapshot, Step};

const REST: Duration = Duration::from_secs(10);
const PAUSE_FOR_AN_OBJECT: Duration = Duration::from_millis(100);

/// Returns the first object that it finds missing or damaged. New steps are checked soon, and all else in turn.
pub async fn first_hole(archive: Archive, series: Series, last: watch::Receiver<Step>) -> Error {
    let (cluster, newest) = (last.borrow().cluster, || last.borrow().moment.step);
    let new_steps = async || -> Result<()> {
        let mut next = newest();
        loop {
            let end = newest() + 1;
            sleep(REST).await;
            for number in std::mem::replace(&mut next, end)..end {
                archive.check_presence(&archive.step(cluster, number).await?.log).await?;
            }
        }
    };
    let everything = async || -> Result<()> {
        loop {
            sleep(REST).await;
            let pieces = archive.value::<Snapshot>(&series.snapshot).await?.pieces;
            for piece in &pieces {
                check_slowly(&archive, chunks_of(&archive, piece).await?).await?;
            }
            let first = pieces.iter().map(|it| it.step + 1).min().unwrap_or(u64::MAX);
            for number in first..=newest() {
                check_slowly(&archive, archive.step(cluster, number).await?.log).await?;
            }
        }
    };
    loop {
        let ended = tokio::try_join!(new_steps(), everything());
        if let Ok(Err(hole)) = unless_bad(ended) {
            return hole;
        }
    }
}

async fn check_slowly(archive: &Archive, chunks: Vec<Chunk>) -> Result<()> {
    archive.check_presence(&chunks).await?;
    let objects = HashSet::<_>::from_iter(chunks.iter().map(|it| it.object)).len();
    sleep(PAUSE_FOR_AN_OBJECT * (1 + objects as u32)).await;
    Ok(())
}
