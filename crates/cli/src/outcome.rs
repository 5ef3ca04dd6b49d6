//! Prints the reply to a change, with its warnings.

use anyhow::Result;
use ebb_api::{Error, Outcome, Preview};

use crate::output::Format;
use crate::{output, view};

/// Fails if the request isn't saved.
pub fn show(outcome: Outcome, format: Format) -> Result<()> {
    outcome.warnings.iter().for_each(|warning| output::note(&format!("warning: {warning}")));
    for Preview { name, warnings, .. } in &outcome.clusters {
        warnings.iter().for_each(|warning| output::note(&format!("warning: {name}: {warning}")));
    }
    format.print(&outcome, view::change::outcome)?;
    outcome.unsaved.map_or(Ok(()), |why| Err(Error::failed(why).into()))
}
