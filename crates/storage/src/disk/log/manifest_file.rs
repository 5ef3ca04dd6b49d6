//! Beside each segment, a synced file with the records that no peer has: all but entries and commits.
//!
//! Each frame that has such records is there *abridged*, under its own number. So a frame that the segment and its mirror
//! have lost costs only entries. No write waits for this file. What can't be undone does: the removal of a table or a
//! segment, and the frame after a split.

use std::fs::File;
use std::io;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use ebb_files::log::{Header, Scan, Writer};
use ebb_protocol::store::SyncId;

use super::frame::salt;
use crate::disk::volume::{Kind, Volume, spawn};

/// The frame itself is durable.
pub struct Abridged {
    pub number: u64,
    pub payload: Vec<u8>,
}

enum Job {
    Add(u64, Vec<Abridged>, SyncId),
    /// Dropped once all before it is done.
    Wait(mpsc::Sender<()>),
}

pub struct ManifestFiles(Option<(mpsc::Sender<Job>, JoinHandle<()>)>);

impl ManifestFiles {
    pub fn start(volume: Arc<Volume>, on_saved: impl Fn(SyncId) + Send + 'static) -> Self {
        let (sender, jobs) = mpsc::channel();
        let mut file = ManifestFile { volume, segment: 0, writer: None, unsaved: Vec::new() };
        let work = move || {
            while let Ok(first) = jobs.recv() {
                let (mut last_sync, mut waiting) = (None, Vec::new());
                for job in std::iter::once(first).chain(jobs.try_iter()) {
                    match job {
                        Job::Add(segment, frames, sync) => {
                            file.add(segment, frames);
                            last_sync = Some(sync);
                        }
                        Job::Wait(waiter) => waiting.push(waiter),
                    }
                }
                file.save();
                last_sync.into_iter().for_each(&on_saved);
            }
        };
        Self(Some((sender, spawn("ebb-manifest", work))))
    }

    pub fn add(&self, segment: u64, frames: Vec<Abridged>, sync: SyncId) {
        self.send(Job::Add(segment, frames, sync));
    }

    pub fn wait(&self) {
        let (waiter, done) = mpsc::channel();
        self.send(Job::Wait(waiter));
        let _ = done.recv();
    }

    fn send(&self, job: Job) {
        self.0.as_ref().and_then(|(jobs, _)| jobs.send(job).ok()).expect("the thread runs until the drop");
    }
}

impl Drop for ManifestFiles {
    fn drop(&mut self) {
        let _ = self.0.take().map(|(_, thread)| thread).map(JoinHandle::join);
    }
}

struct ManifestFile {
    volume: Arc<Volume>,
    segment: u64,
    writer: Option<Writer>,
    unsaved: Vec<Abridged>,
}

impl ManifestFile {
    fn add(&mut self, segment: u64, frames: Vec<Abridged>) {
        if segment != self.segment {
            self.save();
            (self.segment, self.writer, self.unsaved) = (segment, None, Vec::new());
        }
        self.unsaved.extend(frames);
    }

    /// A failure holds nothing up, since only the removals that wait for this can empty a full disk.
    fn save(&mut self) {
        if !self.unsaved.is_empty()
            && let Err(error) = self.write()
        {
            tracing::warn!(
                "the manifest file can't be written, so only the log has the latest changes: {error}"
            );
        }
    }

    fn write(&mut self) -> io::Result<()> {
        let salt = salt(self.volume.first_disk_id, self.segment);
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                let path = self.volume.path(Kind::Manifest, self.segment);
                let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
                let Scan { frames, tail, .. } = Scan::read(&file, salt, &mut Vec::new())?;
                let writer = Writer::new(file, salt, tail)?;
                if frames.is_empty() {
                    self.volume.sync_folder()?;
                }
                self.unsaved.retain(|new| frames.binary_search_by_key(&new.number, |it| it.number).is_err());
                writer
            }
        };
        if let Some(last) = self.unsaved.last() {
            let encode = |it: &Abridged| {
                [&Header::of(it.number, &[&it.payload]).encode(salt), &it.payload[..]].concat()
            };
            writer.append_frames(last.number, &[&Vec::from_iter(self.unsaved.iter().flat_map(encode))])?;
            writer.sync()?;
        }
        (self.writer, self.unsaved) = (Some(writer), Vec::new());
        Ok(())
    }
}
