//! The evidence of where a host's folder is, and where it was.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ebb_api::VolumeLabel;

use crate::host_dir::{HostDir, children};
use crate::{files, process};

/// A copy of the folder is another inode, and a copy of the machine has other network cards. The machine's id would
/// not do, because it is copied with the disk.
pub(super) fn fingerprint(host: &HostDir) -> Result<String> {
    let folder = files::identity(&host.0).with_context(|| format!("cannot read {}", host.0.display()))?;
    let cards = children(Path::new("/sys/class/net")).filter(|card| card.join("device").exists());
    let mut machine: BTreeSet<_> = cards.filter_map(|card| fs::read(card.join("address")).ok()).collect();
    // A container has no card of its own, so it counts as another machine after each boot.
    if machine.is_empty() {
        machine.extend(fs::read("/proc/sys/kernel/random/boot_id").ok());
    }
    let evidence = format!("{machine:?} {folder}");
    Ok(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(evidence.as_bytes())))
}

/// The other folders in which the labels were written.
#[derive(Default)]
pub(super) struct Origins {
    pub vacated: BTreeSet<PathBuf>,
    /// Processes still run from these, on this machine.
    pub in_use: BTreeSet<PathBuf>,
}

pub(super) fn origins(host: &HostDir, labels: &[VolumeLabel]) -> Result<Origins> {
    let roots: BTreeSet<_> = labels.iter().filter_map(|label| label.volume.path.parent()).collect();
    let mut origins = Origins::default();
    for root in roots.into_iter().filter(|root| *root != host.volumes()) {
        let folder = root.parent().unwrap_or(root);
        match process::find(|_, path| path.starts_with(folder))?.is_empty() {
            true => origins.vacated.insert(root.into()),
            false => origins.in_use.insert(root.into()),
        };
    }
    Ok(origins)
}
