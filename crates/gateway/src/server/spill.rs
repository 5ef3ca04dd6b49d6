//! Keeps a stopped client's replies in a file, and sends them from there.
//!
//! A reply that has begun can't become an error, and closing the connection would have its library send writes again.
//! No event loop waits for the file. If the disk fails or hangs, the bytes stay in memory, and count there.

use std::io::{self, Seek};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use ebb_net::LinkSocket;
use tokio::io::AsyncReadExt;
use tokio::sync::{Notify, Semaphore};
use tokio::task::{AbortHandle, spawn_blocking};

use super::client::Client;
use super::service::Service;
use super::{Event, Limits};
use crate::connection::replies::Output;

const MOST_BYTES: usize = 4 << 30;
/// Each takes two descriptors.
const CONNECTIONS_PER_FILE: usize = 32;
const CHUNK_BYTES: usize = 64 << 10;

/// What all of a gateway's files share.
pub struct Spills {
    pub folder: PathBuf,
    bytes_per_permit: usize,
    room: Arc<Semaphore>,
}

/// Dropping it ends the sending.
pub struct Spill {
    task: AbortHandle,
    recall: Arc<Notify>,
}

pub enum Progress {
    Saved,
    Ended { unsent: Bytes },
    Failed,
}

impl Spills {
    pub fn new(folder: PathBuf, limits: Limits) -> Self {
        let files = (limits.connections / CONNECTIONS_PER_FILE).max(1);
        Self { folder, bytes_per_permit: MOST_BYTES / files, room: Arc::new(Semaphore::new(files)) }
    }
}

impl Spill {
    /// Takes the client's output, if it is worth a file and there is room. [`Event::Spill`] follows.
    pub fn start(key: usize, client: &mut Client, service: &Service) -> Option<Self> {
        let (contacts, in_loop, number) =
            (service.contacts.clone(), service.in_loop, client.placement.number);
        let bytes = Some(client.connection.replies.output.len()).filter(|bytes| *bytes > 2 * CHUNK_BYTES)?;
        let permits = bytes.div_ceil(contacts.spills.bytes_per_permit) as u32;
        let room = contacts.spills.room.clone().try_acquire_many_owned(permits).ok()?;
        let _runtime = service.contacts.runtime.enter();
        let socket = LinkSocket::new(client.connection.socket.inner.clone()).ok()?;
        let output = client.connection.lend_output();
        let recall = Arc::new(Notify::new());
        let recalled = recall.clone();
        let task = tokio::spawn(async move {
            let tell = |progress| contacts.loops.tell(in_loop, Event::Spill { key, number, progress });
            let sent =
                send(output, &socket, contacts.spills.folder.clone(), &recalled, || tell(Progress::Saved))
                    .await;
            drop((socket, room));
            tell(sent.map_or(Progress::Failed, |unsent| Progress::Ended { unsent }));
        });
        Some(Self { task: task.abort_handle(), recall })
    }

    /// Has it end early.
    pub fn recall(&self) {
        self.recall.notify_one();
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Returns what is left unsent.
async fn send(
    mut output: Output,
    socket: &LinkSocket,
    folder: PathBuf,
    recall: &Notify,
    note_saved: impl FnOnce(),
) -> io::Result<Bytes> {
    let bytes = output.clone();
    let save = move || {
        let mut file = tempfile::tempfile_in(folder)?;
        io::copy(&mut bytes.reader(), &mut file)
            .and_then(|_| file.sync_data())
            .and_then(|()| file.rewind())
            .map(|()| file)
    };
    let Ok(file) = spawn_blocking(save).await? else {
        return send_until(recall, socket, &mut output).await.map(|()| output.into_bytes());
    };
    drop(output);
    note_saved();
    let (mut file, mut chunk) = (tokio::fs::File::from_std(file), vec![0; CHUNK_BYTES]);
    loop {
        let count = file.read(&mut chunk).await?;
        let mut part = &chunk[..count];
        send_until(recall, socket, &mut part).await?;
        if count == 0 || !part.is_empty() {
            let mut unsent = part.to_vec();
            file.read_to_end(&mut unsent).await?;
            return Ok(unsent.into());
        }
    }
}

async fn send_until(recall: &Notify, socket: &LinkSocket, bytes: &mut impl Buf) -> io::Result<()> {
    tokio::select! {
        sent = socket.send_from(bytes, Duration::MAX) => sent,
        () = recall.notified() => Ok(()),
    }
}
