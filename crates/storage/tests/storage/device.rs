//! A pretend device under a folder. The test program replaces the C library's calls that write and sync, so
//! it sees those of `lsm-tree` too, and can fail them or work out what a loss of power would leave.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::fs;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock};

use crate::support::Image;

static DEVICES: RwLock<Vec<Arc<Device>>> = RwLock::new(Vec::new());

#[derive(Default)]
pub struct Device {
    folder: PathBuf,
    /// Writes that would make a file longer fail.
    pub is_full: AtomicBool,
    pub refused_writes: AtomicU64,
    pub fails_syncs: AtomicBool,
    pub stalls_merges: AtomicBool,
    /// How much the test has been told is durable.
    pub acknowledged: AtomicU64,
    synced: Mutex<Synced>,
}

#[derive(Default)]
struct Synced {
    names: BTreeMap<PathBuf, u64>,
    contents: BTreeMap<u64, Vec<u8>>,
    power_cuts: Vec<(Image, u64)>,
}

impl Device {
    pub fn under(folder: PathBuf) -> Arc<Self> {
        let device = Arc::new(Self { folder, ..Self::default() });
        DEVICES.write().unwrap().push(device.clone());
        device
    }

    /// What a loss of power just before each sync could have left, with what had been acknowledged by then.
    pub fn power_cuts(&self) -> Vec<(Image, u64)> {
        std::mem::take(&mut self.synced.lock().unwrap().power_cuts)
    }

    fn sync(&self, open_file: &Path) {
        while self.stalls_merges.load(SeqCst) && std::thread::current().name() == Some("ebb-merge") {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let mut synced = self.synced.lock().unwrap();
        let files = fs::read_dir(&self.folder).unwrap().flatten();
        let present: BTreeMap<_, _> = files.map(|file| (file.file_name().into(), file.ino())).collect();
        // New names, renames and removals may reach the device before the folder is synced, or not.
        for names in [synced.names.clone(), present.clone()] {
            let contents = |inode| synced.contents.get(&inode).cloned().unwrap_or_default();
            let image = Image(names.into_iter().map(|(name, inode)| (name, contents(inode))).collect());
            synced.power_cuts.push((image, self.acknowledged.load(SeqCst)));
        }
        match fs::metadata(open_file).unwrap() {
            file if file.is_dir() => synced.names = present,
            file => drop(synced.contents.insert(file.ino(), fs::read(open_file).unwrap())),
        }
    }
}

fn device_of(fd: c_int) -> Option<(Arc<Device>, PathBuf)> {
    let open_file = PathBuf::from(format!("/proc/self/fd/{fd}"));
    let path = fs::read_link(&open_file).ok()?;
    let device = DEVICES.read().unwrap().iter().find(|device| path.starts_with(&device.folder))?.clone();
    Some((device, open_file))
}

fn fail(errno: c_int) -> isize {
    // SAFETY: the C library keeps this pointer valid for the thread.
    unsafe { *libc::__errno_location() = errno };
    -1
}

fn has_no_space(fd: c_int, end: Option<u64>) -> bool {
    device_of(fd).is_some_and(|(device, file)| {
        let grows = || end.is_none_or(|end| end > fs::metadata(file).unwrap().len());
        let refused = device.is_full.load(SeqCst) && grows();
        device.refused_writes.fetch_add(refused.into(), SeqCst);
        refused
    })
}

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    match device_of(fd) {
        Some((device, _)) if device.fails_syncs.load(SeqCst) => return fail(libc::EIO) as c_int,
        Some((device, file)) => device.sync(&file),
        None => {}
    }
    // SAFETY: the call takes no pointers.
    unsafe { libc::syscall(libc::SYS_fsync, fd) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(fd: c_int, bytes: *const c_void, length: usize) -> isize {
    if has_no_space(fd, None) {
        return fail(libc::ENOSPC);
    }
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { libc::syscall(libc::SYS_write, fd, bytes, length) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(fd: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    if has_no_space(fd, Some(offset as u64 + length as u64)) {
        return fail(libc::ENOSPC);
    }
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { libc::syscall(libc::SYS_pwrite64, fd, bytes, length, offset) as isize }
}
