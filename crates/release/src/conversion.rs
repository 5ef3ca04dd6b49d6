//! Whether a controller's home is this release's to start, or must first be converted.

use ebb_api::{Error, Home, UpgradeStage};
use ebb_protocol::format;

use crate::Programs;
use crate::hash::own;

/// Whether `ebb up --convert` has begun here, and the installation has yet to finish it.
pub fn is_converting(home: &Home) -> bool {
    let is_over = |it: ebb_api::Upgrade| it.has_reached(own()) && it.stage != UpgradeStage::Finalizing;
    home.conversion_note().exists() && !Programs::of(home).upgrade().is_some_and(is_over)
}

/// Refuses a home that is in a format which this release can't write. It changes nothing.
pub fn check_format(home: &Home) -> Result<(), Error> {
    let oldest = *format::build().formats.start();
    if Programs::of(home).upgrade().is_some() || home.first_format().is_none_or(|it| it >= oldest) {
        return Ok(());
    }
    Err(Error::refused(format!(
        "{} is in the format of an earlier release, which ebb {} doesn't write. It may be an old backup, which lacks \
         whatever was written since. If it is the latest, stop Ebb on every machine and run `ebb up --convert`, \
         which can't be undone",
        home.root().display(),
        own().version
    )))
}
