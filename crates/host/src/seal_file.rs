//! The file in which a gateway keeps its seal across restarts.

use std::path::{Path, PathBuf};

use ebb_api::{Seal, Uid};
use serde::{Deserialize, Serialize};

use crate::files;

pub(crate) const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct SealFile {
    pub format: u32,
    pub seal: Option<Seal>,
}

pub(crate) fn seal_file(folder: &Path) -> PathBuf {
    folder.join("seal.json")
}

pub(crate) fn saved_in(folder: &Path) -> Option<Seal> {
    match files::read_json(&seal_file(folder)) {
        Ok(SealFile { format: FORMAT, seal }) => seal,
        // The orchestrator lifts a seal that has no reason.
        _ => seal_file(folder).exists().then(|| Seal { id: Uid(rand::random()), ..Seal::default() }),
    }
}
