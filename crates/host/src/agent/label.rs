//! A volume's `label.json`. A lost store is rebuilt from these, so a damaged one must not be believed. A spare
//! stands in for it. That isn't synced, since any label may be old.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ebb_api::VolumeLabel;
use serde::{Deserialize, Serialize};
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use crate::{FORMAT, files};

/// Stands in the checksum's place while that is computed.
const BLANK: &str = "0000000000000000";

#[derive(Serialize, Deserialize)]
struct LabelFile {
    /// Of the file's bytes. Earlier releases wrote none.
    checksum: Option<String>,
    format: u32,
    #[serde(flatten)]
    label: VolumeLabel,
}

fn checksum(blanked: &str) -> String {
    format!("{:016x}", xxh3_64(blanked.as_bytes()))
}

fn encode(label: VolumeLabel) -> Result<String> {
    let blanked =
        serde_json::to_string_pretty(&LabelFile { checksum: Some(BLANK.into()), format: FORMAT, label })?;
    Ok(blanked.replacen(BLANK, &checksum(&blanked), 1))
}

fn spare(path: &Path) -> PathBuf {
    path.with_extension("spare")
}

pub fn is_written(path: &Path, label: VolumeLabel) -> bool {
    encode(label).is_ok_and(|text| {
        [path, &spare(path)].iter().all(|it| fs::read(it).is_ok_and(|it| it == text.as_bytes()))
    })
}

pub fn save(path: &Path, label: VolumeLabel) -> Result<()> {
    let text = encode(label)?;
    files::save(path, text.as_bytes())?;
    // The label is saved without it, and the next look tries again.
    let _ = ebb_files::replace_unsynced(&spare(path), text.as_bytes());
    Ok(())
}

pub fn read(path: &Path) -> Result<VolumeLabel> {
    let read = |path: &Path| {
        let label = fs::read_to_string(path).map_err(Into::into).and_then(|text| decode(&text));
        label.with_context(|| format!("cannot read {}", path.display()))
    };
    read(path).inspect_err(|error| warn!("{error:#}")).or_else(|_| read(&spare(path)))
}

fn decode(text: &str) -> Result<VolumeLabel> {
    let file: LabelFile = serde_json::from_str(text)?;
    let is_sound = file.checksum.is_none_or(|sum| checksum(&text.replacen(&sum, BLANK, 1)) == sum);
    ensure!(is_sound, "it fails its checksum");
    ensure!(file.format == FORMAT, "its format is {}, and this version of ebb reads {FORMAT}", file.format);
    Ok(file.label)
}
