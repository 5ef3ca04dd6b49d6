//! How a new program has fared in one role on this machine.

use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::Result;
use ebb_api::Uid;
use serde::{Deserialize, Serialize};

use super::Unit;
use crate::{FORMAT, files};

/// Anybody may kill a process once or twice.
const MOST_FAILURES: u32 = 3;

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Trial {
    #[serde(skip)]
    file: PathBuf,
    format: u32,
    attempt: Uid,
    /// It has worked, and not failed since.
    has_passed: bool,
    pub failures: u32,
    last_failure: String,
}

impl Trial {
    pub fn read(file: PathBuf, attempt: Uid) -> Trial {
        let found = files::read_json(&file).ok().filter(|it: &Trial| it.attempt == attempt);
        Trial { file, format: FORMAT, attempt, ..found.unwrap_or_default() }
    }

    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    /// Why the program has been given up, if it has.
    pub fn failure(&self) -> Option<String> {
        (self.failures >= MOST_FAILURES)
            .then(|| format!("it fell back, since the new program {}", self.last_failure))
    }

    pub fn pass(self) -> Result<()> {
        Trial { has_passed: true, ..self }.save()
    }

    pub fn fail(self, last_failure: String) -> Result<()> {
        Trial { has_passed: false, failures: self.failures + 1, last_failure, ..self }.save()
    }

    fn save(&self) -> Result<()> {
        files::save_json(&self.file, self)
    }
}

static THIS_PROCESS: OnceLock<Unit> = OnceLock::new();

pub(super) fn count_panics_of(unit: Unit) {
    THIS_PROCESS.get_or_init(|| unit);
}

/// For the panic hook. Only a parent could otherwise tell a late crash from a kill.
pub fn note_panic(message: &str) {
    if let Some(unit) = THIS_PROCESS.get()
        && let Some(upgrade) = unit.programs().upgrade()
        && upgrade.to == *ebb_release::own()
        && !upgrade.stage.is_final()
    {
        let _ = unit.trial(&upgrade).fail(format!("panicked: {}", message.replace(char::is_control, " ")));
    }
}

#[cfg(test)]
ebb_pins::pin! { json: Trial; }
