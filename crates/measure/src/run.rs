//! What the benchmarks of one run share.

use std::cell::OnceCell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use ebb::lab::Lab;

pub(crate) struct Run {
    pub executable: PathBuf,
    pub quick: bool,
    pub parent: PathBuf,
    pub cgroup: Option<PathBuf>,
    pub depth_gb: u16,
    pub clusters: Option<u8>,
    pub out: Option<PathBuf>,
    pub disk_mb_per_second: OnceCell<f64>,
}

impl Run {
    pub(crate) fn lab(&self) -> Result<Lab> {
        Lab::start(&self.executable, &self.parent, false)
    }

    pub(crate) fn sized<T>(&self, full: T, quick: T) -> T {
        if self.quick { quick } else { full }
    }

    /// Their numbers have one width, so that they sort in order.
    pub(crate) fn cluster_names(&self, quick: u8) -> Vec<String> {
        (1..=self.clusters.unwrap_or(self.sized(40, quick)))
            .map(|number| format!("fleet{number:03}"))
            .collect()
    }

    pub(crate) fn seconds(&self, full: u64, quick: u64) -> Duration {
        Duration::from_secs(self.sized(full, quick))
    }
}
