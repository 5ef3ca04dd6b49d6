//! The two files that say whose a volume is. No log can be read without the disk id in them, so they are equal, and
//! either one makes good the loss of the other.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use super::direct;
use super::volume::{is_full, is_io_error};

pub const IDENTITY_FILES: [&str; 2] = ["identity", "identity.spare"];

/// What they should hold. The lock lets one thread at a time replace them.
#[derive(Default)]
pub struct IdentityFiles(Mutex<Vec<u8>>);

pub fn paths(dir: &Path) -> [PathBuf; 2] {
    IDENTITY_FILES.map(|name| dir.join(name))
}

impl IdentityFiles {
    pub fn holding(bytes: Vec<u8>) -> Self {
        Self(Mutex::new(bytes))
    }

    /// Reads both from the device, and writes a damaged one again. A failed read is an error even so, since the device
    /// may have lost more.
    pub fn check(&self, dir: &Path) -> io::Result<()> {
        let (expected, mut outcome) = (self.0.lock().expect("a panic ends the process"), Ok(()));
        let is_sound = |path: &Path| {
            let mut found = Vec::new();
            direct::read(direct::open_past_cache(path)?, |piece| found.extend_from_slice(piece))?;
            io::Result::Ok(found == *expected)
        };
        let mut has_one = false;
        for path in paths(dir) {
            let found = is_sound(&path);
            if matches!(found, Ok(true)) {
                has_one = true;
                continue;
            }
            outcome = found.err().filter(is_io_error).map_or(outcome, Err);
            tracing::error!("found damage in {}, and will write it again", path.display());
            match ebb_files::replace(&path, &expected) {
                Err(error) if is_full(&error) => {}
                written => has_one |= written.and_then(|()| is_sound(&path))?,
            }
        }
        if has_one { outcome } else { Err(io::Error::other("neither identity file is sound")) }
    }
}
