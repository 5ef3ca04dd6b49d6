//! The load generator, which blocks, as something that async code can wait for and drop.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use ebb_check::{Bench, Dialler, Report, Stage, Workload};
use tokio::task::spawn_blocking;

use crate::output::Progress;
use crate::view::units::bar;

/// Dropping it ends the load.
pub struct Load(Arc<Bench>);

impl Load {
    pub async fn connect(dialler: Dialler, workload: Workload) -> Result<Load> {
        Ok(Load(Arc::new(spawn_blocking(move || Bench::connect_with(dialler, workload)).await??)))
    }

    /// Writes every key once.
    pub async fn preload(&self, progress: Option<Progress>) -> Result<()> {
        self.run(Bench::preload, progress).await
    }

    /// Stops the load, and reads back every acknowledged write.
    pub async fn finish(&self, progress: Option<Progress>) -> Result<Report> {
        self.run(Bench::finish, progress).await
    }

    /// The same, failing unless every answer was right.
    pub async fn passed(&self) -> Result<Report> {
        let report = self.finish(None).await?;
        ensure!(report.passed(), "the check failed after {}", crate::view::load::report(&report));
        Ok(report)
    }

    async fn run<T: Send + 'static>(
        &self,
        step: fn(&Bench) -> Result<T>,
        progress: Option<Progress>,
    ) -> Result<T> {
        let bench = self.0.clone();
        let mut step = spawn_blocking(move || step(&bench));
        let Some(mut progress) = progress else { return step.await? };
        loop {
            match tokio::time::timeout(Duration::from_millis(100), &mut step).await {
                Ok(result) => return result?,
                Err(_) => progress.show(|| self.line(), || self.line()),
            }
        }
    }

    /// What it is doing now.
    pub fn line(&self) -> String {
        let now = self.0.progress();
        let keys = format!("{} of {} keys", bar(now.keys_done, now.keys_total), now.keys_total);
        match now.stage {
            Stage::Preloading => format!("writing {keys}"),
            Stage::ReadingBack => format!("reading back {keys}"),
            Stage::Idle | Stage::Running => crate::view::load::running(&now),
        }
    }
}

impl std::ops::Deref for Load {
    type Target = Bench;

    fn deref(&self) -> &Bench {
        &self.0
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.0.abort();
    }
}
