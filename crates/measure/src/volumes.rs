//! The files in members' volumes, where those are on this machine.

use std::fs::{self, DirEntry, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::fs::{Advice, fadvise};

fn data_files(volumes: &[PathBuf]) -> impl Iterator<Item = File> {
    let found = volumes.iter().flat_map(|volume| files(&volume.join("data")));
    found.filter_map(|file| File::open(file.path()).ok())
}

/// Drops the members' data from the kernel's cache.
pub fn uncache(volumes: &[PathBuf]) -> Result<()> {
    Ok(data_files(volumes).try_for_each(|file| fadvise(file, 0, None, Advice::DontNeed))?)
}

/// Reads the members' data through, so that the kernel's cache has it.
pub fn cache(volumes: &[PathBuf]) -> Result<()> {
    Ok(data_files(volumes).try_for_each(|mut file| io::copy(&mut file, &mut io::sink()).map(drop))?)
}

pub fn files(folder: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}
