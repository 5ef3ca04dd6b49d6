//! The rate that a drain is judged against: eight writers filling files, and syncing as they go.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::task::spawn_blocking;

use super::{Figure, Run};

const WRITERS: usize = 8;
const BYTES_BETWEEN_SYNCS: usize = 8 << 20;
const BYTES_IN_A_FILE: usize = 256 << 20;

pub async fn figures(run: &Run) -> Result<Vec<Figure>> {
    Ok(vec![Figure::new("synced writes, 8 writers", mb_per_second(run).await?, "MB/s")])
}

pub async fn mb_per_second(run: &Run) -> Result<f64> {
    if let Some(rate) = run.disk_mb_per_second.get() {
        return Ok(*rate);
    }
    let (started, duration) = (Instant::now(), run.seconds(10, 1));
    let writers = (0..WRITERS)
        .map(|_| run.parent.clone())
        .map(|folder| spawn_blocking(move || write(folder, duration)));
    let written: io::Result<usize> = try_join_all(writers).await?.into_iter().sum();
    let written = written.with_context(|| format!("cannot write in {}", run.parent.display()))?;
    Ok(*run.disk_mb_per_second.get_or_init(|| written as f64 / 1e6 / started.elapsed().as_secs_f64()))
}

fn write(folder: PathBuf, duration: Duration) -> io::Result<usize> {
    let mut block = vec![0; BYTES_BETWEEN_SYNCS];
    rand::fill(&mut block[..]);
    let (started, mut written) = (Instant::now(), 0);
    let mut file = tempfile::tempfile_in(&folder)?;
    while started.elapsed() < duration {
        file.write_all(&block)?;
        file.sync_data()?;
        written += block.len();
        if written.is_multiple_of(BYTES_IN_A_FILE) {
            file = tempfile::tempfile_in(&folder)?;
        }
    }
    Ok(written)
}
