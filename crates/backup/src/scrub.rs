//! Checks that the store still has what the newest consistent snapshot needs, since every later snapshot would need it too.

use std::collections::HashSet;
use std::time::Duration;

use object_store::PutMode;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Archive;
use crate::catalog::chunks_of;
use crate::error::{Error, Result};
use crate::format::{Base, Chunk, HOLES, Series, Step, step_in};

const REST: Duration = Duration::from_secs(10);
const PAUSE_FOR_AN_OBJECT: Duration = Duration::from_millis(100);

impl Archive {
    /// Tells readers where to look, since they can't afford to look at every object.
    pub(crate) async fn note_hole(&self, step: u64) -> Result<()> {
        self.put(&format!("{HOLES}/{step:010}"), Vec::new(), PutMode::Overwrite).await
    }

    pub(crate) async fn holes(&self) -> Result<Vec<u64>> {
        Ok(self.list(HOLES).await?.iter().filter_map(step_in).collect())
    }
}

/// Returns the first object that it finds missing or damaged, with its step. New steps are checked soon, and all else in turn.
pub async fn first_hole(archive: Archive, series: Series, last: watch::Receiver<Step>) -> (u64, Error) {
    let (cluster, newest) = (last.borrow().cluster, || last.borrow().moment.step);
    let new_steps = async || -> Result<(), (u64, Error)> {
        let mut next = newest();
        loop {
            let end = newest() + 1;
            sleep(REST).await;
            for number in std::mem::replace(&mut next, end)..end {
                let check = async { archive.check_presence(&archive.step(cluster, number).await?.log).await };
                check.await.map_err(|error| (number, error))?;
            }
        }
    };
    let everything = async || -> Result<(), (u64, Error)> {
        loop {
            sleep(REST).await;
            let tables = async {
                let base = archive.value::<Base>(&series.base).await?;
                for piece in &base.pieces {
                    check_slowly(&archive, chunks_of(&archive, piece).await?).await?;
                }
                Ok(base.first_step())
            };
            for number in tables.await.map_err(|error| (series.first.step, error))?..=newest() {
                let check = async { check_slowly(&archive, archive.step(cluster, number).await?.log).await };
                check.await.map_err(|error| (number, error))?;
            }
        }
    };
    loop {
        if let Err(hole @ (_, Error::Missing(_) | Error::Damaged(_))) =
            tokio::try_join!(new_steps(), everything())
        {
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
