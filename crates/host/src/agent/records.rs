//! The host's copy of the record of requests.
//!
//! It is in two files, which are overwritten one after the other. So a crash or a bad block leaves one whole, and a disk
//! that has filled up can still save the request that is to relieve it.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_api::{RequestRecord, Serial, highest_serial};
use ebb_files::stamp::{Origin, Progress, Stamp};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::warn;

use super::checksummed;
use super::shared::Agent;
use crate::host_dir::HostDir;
use crate::runtime::off_thread;

const FORMAT: u32 = 1;
/// A file is padded to a multiple of this, and never shortened.
const PADDING: usize = 16 << 10;
const RETRY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Contents {
    records: Vec<RequestRecord>,
}

fn read_file(path: &Path) -> Result<Vec<RequestRecord>> {
    let (format, json) = checksummed::decode(std::fs::read_to_string(path)?.trim_end())?;
    checksummed::check_format(format, FORMAT)?;
    Ok(serde_json::from_value::<Contents>(json)?.records)
}

/// For [`ebb_api::Join::records`], with whether they may be old. A host without a sound and current copy is not counted
/// as a keeper until it has been sent one.
pub(super) fn read(host: &HostDir) -> (Vec<RequestRecord>, bool) {
    let origin = Stamp::read(&host.0).map(|stamp| stamp.origin());
    let read = |path: &Path| {
        read_file(path).inspect_err(|error| warn!("cannot read {}: {error:#}", path.display())).ok()
    };
    let records =
        host.records().iter().filter(|path| path.exists()).find_map(|it| read(it)).unwrap_or_default();
    let may_be_old = match origin {
        Ok(Origin::Unstamped) => false,
        Ok(Origin::Original(saved)) => highest_serial(&records) < Serial::new(saved.history, saved.count),
        Ok(Origin::Copy) | Err(_) => true,
    };
    (records, may_be_old)
}

fn save(host: &HostDir, records: Vec<RequestRecord>) -> Result<()> {
    let serial = highest_serial(&records);
    let (mut bytes, mut paths) =
        (checksummed::encode(FORMAT, &Contents { records })?.into_bytes(), host.records());
    // The only sound copy must be the last to be overwritten.
    if read_file(&paths[1]).is_err() {
        paths.reverse();
    }
    let needed = bytes.len();
    for path in &paths {
        let mut write = || {
            ebb_files::unshare(path)?;
            let file = ebb_files::open_private(path)?;
            let length = file.metadata()?.len() as usize;
            bytes
                .resize(if needed <= length { length } else { (2 * needed).next_multiple_of(PADDING) }, b' ');
            file.write_all_at(&bytes, 0)?;
            file.sync_data()?;
            if needed > length { ebb_files::sync_folder_of(path) } else { Ok(()) }
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
    }
    let progress = Progress { history: serial.term, count: serial.sequence };
    // A full disk may refuse this, and the request is saved all the same.
    if let Err(error) =
        Stamp::read(&host.0).and_then(|mut stamp| stamp.advance(progress).and_then(|()| stamp.sync()))
    {
        warn!("cannot stamp {}: {error}", host.0.display());
    }
    Ok(())
}

/// Saves the newest records that it is sent, and reports each time that they are on disk.
pub(super) fn keep(agent: Arc<Agent>) -> watch::Sender<Vec<RequestRecord>> {
    let (sender, mut wanted) = watch::channel(Vec::new());
    tokio::spawn(async move {
        let mut has_failed = false;
        loop {
            match timeout(RETRY, wanted.changed()).await {
                Ok(Err(_stopped)) => return,
                Err(_elapsed) if !has_failed => continue,
                _ => {}
            }
            let (dir, records) = (agent.dir.clone(), wanted.borrow_and_update().clone());
            let serial = highest_serial(&records);
            let outcome = off_thread(move || save(&dir, records)).await;
            match &outcome {
                Ok(()) => agent.reporter.saved(serial),
                Err(error) if !has_failed => warn!("{error:#}"),
                Err(_) => {}
            }
            has_failed = outcome.is_err();
        }
    });
    sender
}

#[cfg(test)]
ebb_pins::pin! {
    "a file": checksummed::encode(FORMAT, &Contents { records: Vec::new() }).unwrap().into_bytes();
}

#[cfg(test)]
mod tests {
    use ebb_api::Subject;

    use super::*;

    #[test]
    fn either_file_is_enough_and_a_damaged_one_is_not_believed() {
        let scratch = tempfile::tempdir().unwrap();
        let host = HostDir(scratch.path().into());
        let records = |count| vec![RequestRecord::unsigned(Serial::new(7, 0), Subject::Term); count];
        let damage = |path: &Path| {
            std::fs::write(path, std::fs::read_to_string(path).unwrap().replace(": 7", ": 9")).unwrap()
        };
        save(&host, records(1000)).unwrap();
        for path in &host.records() {
            save(&host, records(2)).unwrap();
            damage(path);
            assert_eq!(read(&host), (records(2), false));
        }
        damage(&host.records()[0]);
        assert_eq!(read(&host).0, []);
    }

    #[test]
    fn records_that_are_put_back_may_be_old_until_the_next_are_saved() {
        let records = |term| vec![RequestRecord::unsigned(Serial::new(term, 0), Subject::Term)];
        for with_the_stamp in [false, true] {
            let scratch = tempfile::tempdir().unwrap();
            let host = HostDir(scratch.path().into());
            save(&host, records(7)).unwrap();
            let files = std::fs::read_dir(&host.0).unwrap().map(|entry| entry.unwrap().path());
            let files = files.filter(|path| with_the_stamp || host.records().contains(path));
            let backup = Vec::from_iter(files.map(|path| (std::fs::read(&path).unwrap(), path)));
            save(&host, records(8)).unwrap();
            backup.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
            assert_eq!(read(&host), (records(7), true));
            save(&host, records(9)).unwrap();
            assert_eq!(read(&host), (records(9), false));
        }
    }
}
