//! What `ebb up --convert` asks of the orchestrator.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// It fails with [`crate::ErrorKind::Conflict`] while hosts are awaited, and is refused while a person has yet to confirm
/// something.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversion {
    /// Hosts whose agents the command has started, and whose records must therefore be read.
    pub started: BTreeSet<String>,
    /// Hosts that are gone, or that a person distrusts. Their records are not read.
    pub without: BTreeSet<String>,
    /// The codes of the refusals that a person has accepted.
    pub confirmed: Vec<String>,
}
