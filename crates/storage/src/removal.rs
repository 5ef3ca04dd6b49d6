//! Frees space without stalling the device. Where a file system discards freed blocks, the device does little
//! else meanwhile, and every log on it waits.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

const STEP_BYTES: u64 = 4 << 20;
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// With less than this free, space matters more than latency.
const SHORT_OF_SPACE_BYTES: u64 = 1 << 30;

/// Removes a file, or a folder with all that is in it, a few MiB at a time. Each step is followed by a pause
/// `patience` times as long, so all who share a device slow down together when it is busy.
pub fn remove_gently(path: &Path, patience: u32) -> io::Result<()> {
    let kind = fs::symlink_metadata(path)?.file_type();
    if kind.is_dir() {
        fs::read_dir(path)?.try_for_each(|child| remove_gently(&child?.path(), patience))?;
        return fs::remove_dir(path);
    }
    let open = || File::options().write(true).custom_flags(libc::O_NOFOLLOW).open(path).ok();
    let file = kind.is_file().then(open).flatten();
    fs::remove_file(path)?;
    file.map_or(Ok(()), |file| free_in_steps(&file, patience))
}

fn free_in_steps(file: &File, patience: u32) -> io::Result<()> {
    let found = file.metadata()?;
    // Another name for the file, such as a backup's, keeps it whole.
    let mut length = if found.nlink() == 0 { found.len() } else { 0 };
    while length > 0 {
        let start = Instant::now();
        length = length.saturating_sub(STEP_BYTES);
        file.set_len(length)?;
        if free_bytes(file) >= SHORT_OF_SPACE_BYTES {
            std::thread::sleep((start.elapsed() * patience).min(LONGEST_PAUSE));
        }
    }
    Ok(())
}

/// On the file system that holds `file`.
pub(crate) fn free_bytes(file: &File) -> u64 {
    rustix::fs::fstatvfs(file).map_or(0, |space| space.f_bavail * space.f_frsize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_goes_and_whatever_it_links_to_stays_whole() {
        let home = tempfile::tempdir().unwrap();
        let (doomed, kept) = (home.path().join("doomed"), home.path().join("kept"));
        fs::create_dir_all(doomed.join("inner")).unwrap();
        fs::create_dir(&kept).unwrap();
        fs::write(kept.join("file"), "contents").unwrap();
        fs::write(doomed.join("inner/large"), vec![1; STEP_BYTES as usize + 1]).unwrap();
        fs::hard_link(kept.join("file"), doomed.join("hard link")).unwrap();
        std::os::unix::fs::symlink(kept.join("file"), doomed.join("link to file")).unwrap();
        std::os::unix::fs::symlink(&kept, doomed.join("link to folder")).unwrap();

        remove_gently(&doomed, 1).unwrap();
        assert!(!doomed.exists());
        assert_eq!(fs::read_to_string(kept.join("file")).unwrap(), "contents");
    }
}
