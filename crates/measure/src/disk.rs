//! The rates that a drain is judged against: eight writers filling files, and syncing as they go.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::task::spawn_blocking;

use crate::Figure;
use crate::run::Run;

const WRITERS: usize = 8;
const BYTES_BETWEEN_SYNCS: usize = 8 << 20;
const BYTES_IN_A_FILE: usize = 256 << 20;

#[derive(Clone, Copy)]
enum Extent {
    /// Each file is removed as soon as it is full.
    For(Duration),
    /// The files stay.
    Bytes(usize),
}

pub async fn figures(run: &Run) -> Result<Vec<Figure>> {
    let rate = mb_per_second(run).await?;
    // A virtual disk's host may take much into its memory at once, and be far slower when that is full. These are the
    // sizes of the main job's tables, and of its drain.
    let [stored, drained] = run.sized([28_000_000_000, 11_000_000_000], [64 << 20, 64 << 20]);
    let (_, _kept) = write_together(run, Extent::Bytes(stored)).await?;
    let (lasting_rate, _) = write_together(run, Extent::Bytes(drained)).await?;
    Ok(vec![
        Figure::new("synced writes, 8 writers", rate, "MB/s"),
        Figure::new("the same, on top of the main job's data", lasting_rate, "MB/s"),
    ])
}

pub async fn mb_per_second(run: &Run) -> Result<f64> {
    if let Some(rate) = run.disk_mb_per_second.get() {
        return Ok(*rate);
    }
    let (rate, _) = write_together(run, Extent::For(run.seconds(10, 1))).await?;
    Ok(*run.disk_mb_per_second.get_or_init(|| rate))
}

/// Returns megabytes a second, and the files that are left, which go when they are dropped.
async fn write_together(run: &Run, extent: Extent) -> Result<(f64, Vec<File>)> {
    let started = Instant::now();
    let writers =
        (0..WRITERS).map(|_| run.parent.clone()).map(|folder| spawn_blocking(move || write(&folder, extent)));
    let results: io::Result<Vec<_>> = try_join_all(writers).await?.into_iter().collect();
    let results = results.with_context(|| format!("cannot write in {}", run.parent.display()))?;
    let (bytes, files): (Vec<usize>, _) = results.into_iter().unzip();
    Ok((bytes.iter().sum::<usize>() as f64 / 1e6 / started.elapsed().as_secs_f64(), files))
}

fn write(folder: &Path, extent: Extent) -> io::Result<(usize, File)> {
    let mut block = vec![0; BYTES_BETWEEN_SYNCS];
    rand::fill(&mut block[..]);
    let (started, mut written) = (Instant::now(), 0);
    let mut file = tempfile::tempfile_in(folder)?;
    loop {
        file.write_all(&block)?;
        file.sync_data()?;
        written += block.len();
        match extent {
            Extent::For(duration) if started.elapsed() >= duration => return Ok((written, file)),
            Extent::Bytes(total) if written >= total / WRITERS => return Ok((written, file)),
            Extent::For(_) if written.is_multiple_of(BYTES_IN_A_FILE) => {
                file = tempfile::tempfile_in(folder)?;
            }
            _ => {}
        }
    }
}
