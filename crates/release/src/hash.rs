//! Programs' hashes. A process hands those that it knows down to its children, so that a restart reads no program.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use ebb_api::Release;
use ring::digest::{Context, SHA256};

pub const HASHES_VARIABLE: &str = "EBB_HASHES";
const MOST_KNOWN: usize = 16;

/// By what tells a file from any other, and from itself before a change.
fn known() -> MutexGuard<'static, BTreeMap<String, String>> {
    static KNOWN: LazyLock<Mutex<BTreeMap<String, String>>> = LazyLock::new(|| {
        serde_json::from_str(&std::env::var(HASHES_VARIABLE).unwrap_or_default()).unwrap_or_default()
    });
    KNOWN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// For a child's [`HASHES_VARIABLE`].
pub fn known_hashes() -> String {
    // Or each child would work this one out.
    own();
    serde_json::json!(*known()).to_string()
}

pub fn hash_of_file(path: &Path) -> io::Result<String> {
    let file = File::open(path)?;
    let it = file.metadata()?;
    let identity = format!("{} {} {} {}.{}", it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec());
    if let Some(hash) = known().get(&identity) {
        return Ok(hash.clone());
    }
    let (hash, mut known) = (hash_of(file)?, known());
    if known.len() >= MOST_KNOWN {
        known.clear();
    }
    known.insert(identity, hash.clone());
    Ok(hash)
}

pub(crate) fn hash_of(mut source: impl Read) -> io::Result<String> {
    let (mut hash, mut buffer) = (Context::new(&SHA256), vec![0; 64 << 10]);
    loop {
        match source.read(&mut buffer)? {
            0 => return Ok(hash.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect()),
            count => hash.update(&buffer[..count]),
        }
    }
}

pub fn own() -> &'static Release {
    static OWN: LazyLock<Release> =
        LazyLock::new(|| Release::of_this_build(hash_of_file(own_file()).unwrap_or("unreadable".into())));
    &OWN
}

/// This process's program, even once its file has been replaced.
pub fn own_file() -> &'static Path {
    Path::new("/proc/self/exe")
}
