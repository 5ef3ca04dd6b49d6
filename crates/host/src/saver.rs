//! Keeps files current from a thread of its own, for callers that can't wait for a disk.
//!
//! Each is synced, since a power cut could otherwise empty it, and a gateway's is the only record of its ports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tracing::warn;

/// Pauses are this many times as long as the saves, so a slow disk gets fewer of them.
const PATIENCE: u32 = 4;
const RETRY: Duration = Duration::from_secs(1);

/// `None` removes the file.
type Save<T> = (PathBuf, Option<T>);
type Write<T> = fn(&Path, &T) -> Result<()>;

pub(crate) struct Saver<T>(Sender<Save<T>>);

impl<T: Send + 'static> Saver<T> {
    /// `on_saved` is told of each content once it is on disk.
    pub fn start(write: Write<T>, on_saved: impl FnMut(&Path, Option<&T>) + Send + 'static) -> Result<Self> {
        let (saves, unsaved) = mpsc::channel();
        let thread = std::thread::Builder::new().name("saver".into());
        thread.spawn(move || keep_saving(&unsaved, write, on_saved)).context("cannot start a thread")?;
        Ok(Saver(saves))
    }

    /// Of several contents that wait for one path, only the last is written.
    pub fn save(&self, path: PathBuf, content: Option<T>) {
        self.0.send((path, content)).expect("the thread outlives the sender");
    }
}

/// A file that can't be written is tried again until it can.
fn keep_saving<T>(unsaved: &Receiver<Save<T>>, write: Write<T>, mut on_saved: impl FnMut(&Path, Option<&T>)) {
    let (mut due, mut last_error) = (BTreeMap::<PathBuf, _>::new(), String::new());
    loop {
        let first = match unsaved.recv_timeout(if due.is_empty() { Duration::MAX } else { RETRY }) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        due.extend(first.into_iter().chain(unsaved.try_iter()));
        let began = Instant::now();
        due.retain(|path, content| {
            let Some(content) = content else {
                let _ = std::fs::remove_file(path);
                on_saved(path, None);
                return false;
            };
            let Err(error) = write(path, content) else {
                on_saved(path, Some(content));
                return false;
            };
            if last_error != error.root_cause().to_string() {
                warn!("{error:#}");
                last_error = error.root_cause().to_string();
            }
            true
        });
        std::thread::sleep(began.elapsed() * PATIENCE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files;

    #[test]
    fn each_file_ends_as_it_was_last_saved_whatever_becomes_of_the_others() {
        let scratch = tempfile::tempdir().unwrap();
        let [unwritable, kept, removed] = ["a/b", "kept", "removed"].map(|name| scratch.path().join(name));
        std::fs::write(&removed, "0").unwrap();
        let (saves, unsaved) = mpsc::channel();
        for (path, content) in [(&unwritable, Some(1)), (&kept, Some(2)), (&removed, None), (&kept, Some(3))]
        {
            saves.send((path.clone(), content)).unwrap();
        }
        drop(saves);

        let mut told = Vec::new();
        keep_saving(&unsaved, files::save_json, |_, content| told.push(content.copied()));
        assert_eq!(told, [Some(3), None]);
        assert_eq!(files::read_json::<u32>(&kept).unwrap(), 3);
        assert!(!removed.exists());
    }
}
