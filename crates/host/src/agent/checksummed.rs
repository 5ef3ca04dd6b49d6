//! JSON files that carry their format and a checksum. A lost store is rebuilt from them, so a damaged one must not be
//! believed.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

/// Stands in the checksum's place while that is computed.
const BLANK: &str = "0000000000000000";

#[derive(Serialize, Deserialize)]
struct File<T> {
    /// Of the file's bytes. Earlier releases wrote none.
    checksum: Option<String>,
    format: u32,
    #[serde(flatten)]
    contents: T,
}

fn checksum(blanked: &str) -> String {
    format!("{:016x}", xxh3_64(blanked.as_bytes()))
}

pub fn encode(format: u32, contents: &impl Serialize) -> Result<String> {
    let blanked = serde_json::to_string_pretty(&File { checksum: Some(BLANK.into()), format, contents })?;
    Ok(blanked.replacen(BLANK, &checksum(&blanked), 1))
}

/// The format, and the contents.
pub fn decode(text: &str) -> Result<(u32, Value)> {
    let file: File<Value> = serde_json::from_str(text)?;
    let is_sound = file.checksum.is_none_or(|sum| checksum(&text.replacen(&sum, BLANK, 1)) == sum);
    ensure!(is_sound, "it fails its checksum");
    Ok((file.format, file.contents))
}

pub fn check_format(format: u32, known: u32) -> Result<()> {
    ensure!(format == known, "its format is {format}, and this version of ebb reads {known}");
    Ok(())
}
