//! A lone controller's note, outside its store, of the last end of a token. It shows whether a store lacks one, while the
//! keepers are away and can't.

use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use ebb_api::{Home, Objects, RequestRecord, Serial, Subject, highest_serial};
use ebb_files::stamp::{Origin, Progress, Stamp};

pub struct LastRevocation {
    folder: PathBuf,
    /// `None` if it is missing, or came with a copy of the home.
    noted: Mutex<Option<Serial>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl LastRevocation {
    pub fn read(home: &Home) -> Self {
        let folder = home.root().join("last-revocation");
        let noted = match Stamp::read(&folder).map(|stamp| stamp.origin()) {
            // Another controller may have led since.
            Ok(Origin::Original(it)) if !home.raft_log().exists() => Some(Serial::new(it.history, it.count)),
            _ => None,
        };
        Self { folder, noted: Mutex::new(noted), turn: Default::default() }
    }

    fn noted(&self) -> std::sync::MutexGuard<'_, Option<Serial>> {
        self.noted.lock().expect("a panic ends the process")
    }

    pub fn is_in(&self, objects: &Objects) -> bool {
        self.noted().is_some_and(|noted| noted <= highest_serial(tokens(objects, |_| true)))
    }

    /// Only a store that `is_current` may begin a note.
    pub async fn advance(&self, last: Serial, is_current: bool) {
        let turn = self.turn.clone().lock_owned().await;
        if self.noted().map_or(!is_current, |noted| noted >= last) {
            return;
        }
        *self.noted() = Some(last);
        let folder = self.folder.clone();
        let save = move || {
            let (_turn, progress) = (turn, Progress { history: last.term, count: last.sequence });
            let stamp = || -> io::Result<()> {
                std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
                let mut stamp = Stamp::read(&folder)?;
                stamp.advance(progress).and_then(|()| stamp.sync())
            };
            if let Err(error) = stamp() {
                tracing::warn!("cannot stamp {}: {error}", folder.display());
                let _ = std::fs::remove_dir_all(&folder);
            }
        };
        let _ = tokio::task::spawn_blocking(save).await;
    }
}

pub fn last_in(objects: &Objects) -> Serial {
    highest_serial(tokens(objects, |is_revoked| is_revoked))
}

fn tokens(objects: &Objects, counts: fn(bool) -> bool) -> impl Iterator<Item = &RequestRecord> {
    let records = objects.records.range(ebb_api::RecordKey::Token(String::new())..).map(|(_, it)| it);
    records.filter(move |it| matches!(&it.subject, Subject::Token(token) if counts(token.revoked)))
}
