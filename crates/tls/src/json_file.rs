//! Reads the key bundle or an identity's file, and checks its version.

use crate::error::invalid;

/// Of the key bundle and of an identity's file.
pub(crate) const FORMAT: u32 = 1;

pub(crate) fn read_json<T: serde::de::DeserializeOwned>(file: &std::path::Path) -> std::io::Result<T> {
    let read = || {
        let json = std::fs::read(file)?;
        // Only the key bundle has a checksum.
        if ebb_files::checked::is_damaged(&json) {
            return Err(invalid("it is damaged; put your copy of it there, or another controller's"));
        }
        let value: serde_json::Value = serde_json::from_slice(&json)?;
        if value["format"] != FORMAT {
            return Err(invalid("it is of another version of ebb"));
        }
        Ok(serde_json::from_value(value)?)
    };
    read().map_err(|error| {
        std::io::Error::new(error.kind(), format!("cannot read {}: {error}", file.display()))
    })
}
