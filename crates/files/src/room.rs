//! Room on the disk that is taken early, so that a log can grow and be rewritten once others have filled that disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

use crate::{BLOCK_BYTES, is_full, open_private, replace, sync_folder_of};

/// An empty file beside the log, which holds the blocks for its next version.
const ROOM: &str = "room";

/// Lets this file, and the one that will replace it, each grow to so many bytes, or as far as the disk allows.
pub fn set_room_aside(file: &File, path: &Path, bytes: u64) -> io::Result<()> {
    take_up_to(file, bytes)?;
    let room = path.with_file_name(ROOM);
    if fs::metadata(&room).is_ok_and(|it| it.len() > 0 || it.nlink() > 1) {
        fs::remove_file(&room)?;
    }
    take_up_to(&open_private(&room)?, bytes)
}

/// Some file systems give nothing if they can't give all. Others would then take what an old log has just freed.
fn take_up_to(file: &File, bytes: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes).map_err(io::Error::from) {
        Err(error) if is_full(&error) && bytes > BLOCK_BYTES as u64 => take_up_to(file, bytes - bytes / 8),
        taken => taken,
    }
}

/// Like [`replace`], but on a full disk it uses the room that was set aside. After that error the call can be repeated.
pub fn replace_using_room(path: &Path, contents: &[u8]) -> io::Result<()> {
    match replace(path, contents) {
        Err(error) if is_full(&error) => {}
        outcome => return outcome,
    }
    let room = path.with_file_name(ROOM);
    // A copy of the folder may have a hard link to it.
    if !fs::metadata(&room).is_ok_and(|it| it.len() <= contents.len() as u64 && it.nlink() == 1) {
        return Err(ErrorKind::StorageFull.into());
    }
    let file = open_private(&room)?;
    file.write_all_at(contents, 0)?;
    file.sync_all()?;
    fs::rename(room, path)?;
    sync_folder_of(path)
}
