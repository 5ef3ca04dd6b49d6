//! Carries [notes of watches](crate::moves::NoteMessage) to the disk and to other gateways.
//!
//! There can be a round for each `WATCH`, so a connection is kept for as long as more follow.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io};

use ebb_net::NetError;
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::moves::{Author, DELIVER_WITHIN, Letter, Message, Note, NoteMessage, REMEMBERED_FOR, token_at};
use crate::server::Role;
use crate::server::contacts::{Contacts, log_in};

const MOST_QUEUED: usize = 1024;
const IDLE_AFTER: Duration = Duration::from_millis(300);
/// A predecessor has long ended by then, so its file has no other writer.
const AGE_EVERY: Duration = Duration::from_secs(600);

/// Each process has a file for each cluster, since a successor runs beside its predecessor.
type Saved = (Author, Vec<Note>);

/// By where they lead. `None` stands for the disk.
#[derive(Default)]
pub struct Queues(Mutex<BTreeMap<Option<SocketAddr>, Sender<Letter>>>);

impl Queues {
    pub fn send(&self, contacts: &Arc<Contacts>, letter: Letter) {
        if letter.to == letter.from && matches!(letter.message, Message::Notes(NoteMessage::Keep { .. })) {
            self.push(contacts, None, letter);
        } else if contacts.role.token().is_some() {
            contacts.post.lines.send(letter);
        } else if token_at(letter.to).is_some() {
            let offices = contacts.outlook.borrow().view.post_offices().into_iter();
            offices
                .filter_map(|(_, address)| address)
                .for_each(|it| self.push(contacts, Some(it), letter.clone()));
        } else {
            self.push(contacts, Some(letter.to), letter);
        }
    }

    fn push(&self, contacts: &Arc<Contacts>, to: Option<SocketAddr>, letter: Letter) {
        let mut queues = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let queue = queues.entry(to).or_insert_with(|| {
            let (queue, letters) = mpsc::channel(MOST_QUEUED);
            match to {
                None => tokio::spawn(save_all(contacts.clone(), letters)),
                Some(to) => tokio::spawn(deliver_all(contacts.clone(), to, letters)),
            };
            queue
        });
        // A letter may be lost.
        let _ = queue.try_send(letter);
    }

    /// Ends their tasks, each of which keeps the service alive.
    pub fn close(&self) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clear();
    }
}

async fn deliver_all(contacts: Arc<Contacts>, to: SocketAddr, mut letters: Receiver<Letter>) {
    while let Some(mut last) = letters.recv().await {
        // A kept connection may have ended under the last letter.
        for _ in 0..2 {
            if deliver(&contacts, to, &mut last, &mut letters).await.is_ok() {
                break;
            }
        }
    }
}

async fn deliver(
    contacts: &Contacts,
    to: SocketAddr,
    last: &mut Letter,
    more: &mut Receiver<Letter>,
) -> Result<(), NetError> {
    let socket = timeout(DELIVER_WITHIN, log_in(contacts, to)).await.map_err(io::Error::from);
    // They are stale, and would hold up new ones when the gateway is back.
    while socket.is_err() && more.try_recv().is_ok() {}
    let (mut replies, mut socket) = tokio::io::split(socket??);
    let write = async {
        loop {
            socket.write_all(&contacts.post.sign(last)).await?;
            socket.flush().await?;
            let Ok(Some(next)) = timeout(IDLE_AFTER, more.recv()).await else { return Ok(()) };
            *last = next;
        }
    };
    let mut nowhere = tokio::io::sink();
    tokio::select! {
        written = write => written,
        _ = tokio::io::copy(&mut replies, &mut nowhere) => Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
    }
}

async fn save_all(contacts: Arc<Contacts>, mut letters: Receiver<Letter>) {
    let (author, mut batch, mut has_failed) =
        (contacts.post.moves(|moves, _| moves.notes.me), Vec::new(), false);
    let file = folder(&contacts).map(|it| it.join(format!("{}{}", prefix(&contacts), author.process)));
    while letters.recv_many(&mut batch, MOST_QUEUED).await > 0 {
        let latest = batch.iter().rev().find_map(|letter| match &letter.message {
            Message::Notes(NoteMessage::Keep { notes, .. }) => Some((author, notes.clone())),
            _ => None,
        });
        if let Some((file, saved)) = file.clone().zip(latest) {
            let Ok(outcome) = spawn_blocking(move || save(&file, &saved)).await else { return };
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, outcome.is_err()), outcome) {
                tracing::warn!("cannot save which slots are watched, so WATCH may fail: {error}");
            }
        }
        batch.drain(..).filter(|_| !has_failed).for_each(|letter| contacts.post.take(letter));
    }
}

/// A member's volume takes none.
pub(super) fn folder(contacts: &Contacts) -> Option<PathBuf> {
    (!matches!(contacts.role, Role::Member(_))).then(|| contacts.spills.folder.join("watches"))
}

pub(super) fn prefix(contacts: &Contacts) -> String {
    format!("{}-", contacts.access.cluster)
}

pub(super) fn create_folder(folder: &Path) -> io::Result<()> {
    if fs::create_dir(folder).is_ok() { ebb_files::sync_folder_of(folder) } else { Ok(()) }
}

fn save(file: &Path, saved: &Saved) -> io::Result<()> {
    create_folder(file.parent().expect("it was joined to one"))?;
    ebb_files::replace(file, &postcard::to_stdvec(saved).expect("memory takes any notes"))
}

/// What the gateway's processes have saved, other than `me`.
pub(super) fn saved_by_others(folder: &Path, prefix: &str, me: Author) -> Vec<(PathBuf, Saved)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix)).map(|it| it.path());
    let read =
        |file: PathBuf| postcard::from_bytes::<Saved>(&fs::read(&file).ok()?).ok().map(|it| (file, it));
    files.filter(|file| file.extension().is_none()).filter_map(read).filter(|(_, it)| it.0 != me).collect()
}

pub fn load(contacts: &Contacts) {
    let (Some(folder), me) = (folder(contacts), contacts.post.moves(|moves, _| moves.notes.me)) else {
        return;
    };
    for (_, (author, notes)) in saved_by_others(&folder, &prefix(contacts), me) {
        contacts.post.moves(|moves, now| moves.notes.load(author, notes, now));
    }
}

/// Saved notes age only while a gateway runs, since the time of day may be wrong after a restart.
pub async fn keep_ageing(contacts: Arc<Contacts>) {
    let me = contacts.post.moves(|moves, _| moves.notes.me);
    while let (Some(folder), prefix) = (folder(&contacts), prefix(&contacts)) {
        sleep(AGE_EVERY).await;
        let _ = spawn_blocking(move || saved_by_others(&folder, &prefix, me).into_iter().for_each(age)).await;
    }
}

/// A failure only keeps the notes for longer.
fn age((file, (author, mut notes)): (PathBuf, Saved)) {
    notes.iter_mut().for_each(|note| note.age += AGE_EVERY);
    notes.retain(|note| note.age < REMEMBERED_FOR);
    let _ = if notes.is_empty() { fs::remove_file(file) } else { save(&file, &(author, notes)) };
}
