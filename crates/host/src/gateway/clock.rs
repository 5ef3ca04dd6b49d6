//! The orchestrator's time as a gateway knows it, which is all that old passwords end by.
//!
//! A note in the gateway's folder says when the machine booted by that clock. So a gateway that starts again can count on
//! from its uptime without the orchestrator, until the machine reboots.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ebb_files::checked;
use ebb_net::Stopwatch;
use jiff::Timestamp;
use procfs::sys::kernel::random::boot_id;
use serde::{Deserialize, Serialize};
use tracing::warn;

/// The note is written again once it is off by more.
const PRECISION: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Note {
    boot: String,
    booted: Duration,
}

pub(super) struct OrchestratorClock {
    file: PathBuf,
    /// When the machine booted, from 1970.
    booted: Option<Duration>,
    noted: Option<Duration>,
}

pub(super) fn uptime() -> Duration {
    Stopwatch::start().started_at()
}

fn read(file: &Path) -> Option<Duration> {
    let json = std::fs::read(file).ok().filter(|it| checked::has_checksum(it) && !checked::is_damaged(it))?;
    let Note { boot, booted } = serde_json::from_slice(&json).ok()?;
    (boot == boot_id().ok()?).then_some(booted)
}

fn write(file: &Path, booted: Duration) -> anyhow::Result<()> {
    let json = serde_json::to_vec(&Note { boot: boot_id()?, booted })?;
    Ok(ebb_files::replace_unsynced(file, &checked::with_checksum(&json))?)
}

impl OrchestratorClock {
    pub fn open(folder: &Path) -> Self {
        let file = folder.join("booted.json");
        let booted = read(&file);
        Self { file, booted, noted: booted }
    }

    /// From 1970. `None` if the orchestrator hasn't been heard since the machine booted.
    pub fn now(&self) -> Option<Duration> {
        self.booted.map(|booted| booted.saturating_add(uptime()))
    }

    pub fn set(&mut self, now: Timestamp) {
        let booted = Duration::try_from(now.as_duration()).unwrap_or_default().saturating_sub(uptime());
        self.booted = Some(booted);
        if self.noted.is_none_or(|noted| noted.abs_diff(booted) > PRECISION) {
            self.noted = Some(booted);
            let file = self.file.clone();
            tokio::task::spawn_blocking(move || {
                write(&file, booted)
                    .unwrap_or_else(|error| warn!("cannot note the orchestrator's time: {error:#}"))
            });
        }
    }
}

#[test]
fn only_a_sound_note_of_this_boot_gives_the_time() {
    let folder = tempfile::tempdir().unwrap();
    let (booted, open) = (Duration::from_secs(1000), || OrchestratorClock::open(folder.path()));
    assert_eq!(open().now(), None);
    write(&open().file, booted).unwrap();
    assert!(booted + uptime() <= open().now().unwrap() && open().now().unwrap() <= booted + uptime());

    let damaged = std::fs::read_to_string(open().file).unwrap().replace(":1000,", ":900,");
    let earlier = serde_json::to_vec(&Note { boot: "earlier".into(), booted }).unwrap();
    for json in [damaged.into_bytes(), checked::with_checksum(&earlier)] {
        std::fs::write(open().file, json).unwrap();
        assert_eq!(open().now(), None);
    }
}
