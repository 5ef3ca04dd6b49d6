//! Writing a draft and renaming it, so that a reader finds the old file or the new one.
//!
//! The draft's name is fixed, so crashes leave at most one behind. A file must have one writer at a time.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};

/// Replaces a file atomically and durably with one that only its owner can read.
pub fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    through_draft(path, contents, File::sync_all)?;
    sync_folder_of(path)
}

/// Like [`replace`], for what can be written again after a power cut.
pub fn replace_unsynced(path: &Path, contents: &[u8]) -> io::Result<()> {
    through_draft(path, contents, |_| Ok(()))
}

/// Like [`replace`], for a small file of JSON. It keeps room for the next version in a blank file, and on a full disk the two
/// change places. So each is padded with spaces.
pub fn replace_even_if_full(path: &Path, json: &[u8]) -> io::Result<()> {
    const PADDING: usize = 16 << 10;
    let (mut padded, room) = (json.to_vec(), path.with_added_extension("room"));
    padded.resize(json.len().next_multiple_of(PADDING), b' ');
    let overwrite_room = |bytes: &[u8]| {
        unshare(&room)?;
        let mut file = open_private(&room)?;
        file.write_all(bytes)?;
        file.set_len(bytes.len() as u64).map(|()| file)
    };
    match replace(path, &padded) {
        Err(error) if crate::is_full(&error) => {
            overwrite_room(&padded)?.sync_all()?;
            renameat_with(CWD, &room, CWD, path, RenameFlags::EXCHANGE).map_err(|_| error)?;
            sync_folder_of(path)?;
        }
        outcome => outcome?,
    }
    let _ = overwrite_room(&vec![b' '; padded.len()]);
    Ok(())
}

fn through_draft(path: &Path, contents: &[u8], finish: fn(&File) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = private().truncate(true).open(&draft)?;
    file.write_all(contents)?;
    finish(&file)?;
    fs::rename(draft, path)
}

/// Gives a file that has other hard links bytes of its own, so that writing to a copy leaves the original alone.
pub fn unshare(path: &Path) -> io::Result<()> {
    if !fs::symlink_metadata(path).is_ok_and(|file| file.is_file() && file.nlink() > 1) {
        return Ok(());
    }
    let draft = path.with_added_extension("unshared");
    fs::copy(path, &draft)?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, path)?;
    sync_folder_of(path)
}

/// Opens a file for writing as it is, or creates it for its owner only.
pub fn open_private(path: &Path) -> io::Result<File> {
    private().open(path)
}

fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.create(true).write(true).mode(0o600);
    options
}

/// Makes the path's creation, renaming or removal durable.
pub fn sync_folder_of(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_longer_draft_left_by_a_crash_does_not_show_through() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("address");
        open_private(&folder.path().join("address.new")).unwrap().write_all(b"left behind").unwrap();

        replace(&path, b"new").unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
