//! The version of a host's files.

use std::path::Path;

/// The format of the files that this crate writes.
pub const FORMAT: u32 = 1;

pub(crate) fn check_format(format: u32, file: &Path) -> anyhow::Result<()> {
    let file = file.display();
    anyhow::ensure!(format == FORMAT, "{file} has format {format}, which needs another version of ebb");
    Ok(())
}
