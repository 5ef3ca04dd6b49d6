//! Removes files on another thread, since freeing their blocks can wait for the device. So can any look at a name.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use super::volume::spawn;
use crate::removal::remove_gently;

const PATIENCE: u32 = 2;

#[derive(Default)]
pub struct Trash {
    queue: Arc<Mutex<Queue>>,
    remover: Mutex<Option<JoinHandle<()>>>,
}

#[derive(Default)]
struct Queue {
    files: Vec<(PathBuf, u64)>,
    unmeasured: Vec<PathBuf>,
    bytes: u64,
    tolerated_bytes: Option<u64>,
    has_remover: bool,
}

impl Trash {
    /// While more than this waits, removal makes no pauses. On a busy disk they would leave it behind the compactions.
    pub fn tolerate(&self, bytes: u64) {
        self.queue.lock().unwrap().tolerated_bytes = Some(bytes);
    }

    /// Of the files that wait, as far as they have been measured.
    pub fn bytes(&self) -> u64 {
        self.queue.lock().unwrap().bytes
    }

    pub fn is_busy(&self) -> bool {
        self.queue.lock().unwrap().has_remover
    }

    pub fn add(&self, path: PathBuf) {
        let mut queue = self.queue.lock().unwrap();
        queue.unmeasured.push(path);
        if !std::mem::replace(&mut queue.has_remover, true) {
            let queue = self.queue.clone();
            *self.remover.lock().unwrap() = Some(spawn("ebb-remove", move || {
                while let Some((path, patience)) = measure_and_take(&queue) {
                    // What stays is removed at the next start.
                    let _ = remove_gently(&path, patience);
                }
            }));
        }
    }
}

fn measure_and_take(queue: &Mutex<Queue>) -> Option<(PathBuf, u32)> {
    let mut locked = queue.lock().unwrap();
    while let Some(path) = locked.unmeasured.pop() {
        drop(locked);
        let bytes = path.metadata().map_or(0, |file| file.len());
        locked = queue.lock().unwrap();
        locked.files.push((path, bytes));
        locked.bytes += bytes;
    }
    locked.next()
}

impl Queue {
    fn next(&mut self) -> Option<(PathBuf, u32)> {
        let is_behind = self.tolerated_bytes.is_some_and(|tolerated| self.bytes > tolerated);
        self.has_remover = !self.files.is_empty();
        let (path, bytes) = self.files.pop()?;
        self.bytes -= bytes;
        Some((path, if is_behind { 0 } else { PATIENCE }))
    }
}

impl Drop for Trash {
    fn drop(&mut self) {
        let _ = self.remover.get_mut().unwrap().take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removal_hurries_only_until_what_waits_is_tolerable() {
        let files = vec![(PathBuf::new(), 10); 4];
        let mut queue =
            Queue { files, bytes: 40, tolerated_bytes: Some(20), has_remover: true, ..Queue::default() };
        let patiences: Vec<_> = std::iter::from_fn(|| queue.next()).map(|(_, patience)| patience).collect();
        assert_eq!((patiences, queue.has_remover), (vec![0, 0, PATIENCE, PATIENCE], false));
    }
}
