//! A lone controller's note of the last end of a token. It shows whether a store lacks one, while the keepers are away and
//! can't. It is in the machine's memory, since a snapshot would take a file back together with the store.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use ebb_api::{Home, Objects, Serial, Subject, highest_serial};

pub struct LastRevocation {
    file: PathBuf,
    /// `None` after a reboot, and in a copy of the home.
    noted: Mutex<Option<Serial>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl LastRevocation {
    pub fn read(home: &Home) -> Self {
        let file = home.high_water_link().join("last-revocation");
        // Another controller may have led since.
        let bytes = std::fs::read(&file).ok().filter(|_| !home.raft_log().exists());
        let noted = bytes.and_then(|it| serde_json::from_slice(&it).ok());
        Self { file, noted: Mutex::new(noted), turn: Default::default() }
    }

    fn noted(&self) -> std::sync::MutexGuard<'_, Option<Serial>> {
        self.noted.lock().expect("a panic ends the process")
    }

    /// A valid token counts too, since it may have taken the place of a revoked one of its name.
    pub fn last_in(objects: &Objects) -> Serial {
        let records = objects.records.range(ebb_api::RecordKey::Token(String::new())..).map(|(_, it)| it);
        highest_serial(records.filter(|it| matches!(it.subject, Subject::Token(_))))
    }

    pub fn is_in(&self, objects: &Objects) -> bool {
        self.noted().is_some_and(|noted| noted <= Self::last_in(objects))
    }

    /// Only a store that `is_current` may begin a note.
    pub async fn advance(&self, last: Serial, is_current: bool) {
        let turn = self.turn.clone().lock_owned().await;
        if self.noted().map_or(!is_current, |noted| noted >= last) {
            return;
        }
        *self.noted() = Some(last);
        let file = self.file.clone();
        let save = move || {
            let (_turn, json) = (turn, serde_json::json!(last).to_string());
            if let Err(error) = ebb_files::replace_unsynced(&file, json.as_bytes()) {
                tracing::warn!("cannot write {}: {error}", file.display());
                let _ = std::fs::remove_file(&file);
            }
        };
        let _ = tokio::task::spawn_blocking(save).await;
    }
}
