//! A volume's `label.json`. A spare stands in for a damaged one. That isn't synced, since any label may be old.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ebb_api::{VolumeLabel, migrate_label};
use tracing::warn;

use super::checksummed;
use crate::files;

const FORMAT: u32 = 2;

fn encode(label: VolumeLabel) -> Result<String> {
    checksummed::encode(FORMAT, &label)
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
    match checksummed::decode(text)? {
        (1, old) => Ok(migrate_label(old)?),
        (format, label) => {
            checksummed::check_format(format, FORMAT)?;
            Ok(serde_json::from_value(label)?)
        }
    }
}
