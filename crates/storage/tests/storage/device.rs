//! A pretend device under a folder. The test program replaces the C library's calls that read, write and sync, so
//! it sees those of `lsm-tree` too, and can fail them or work out what a loss of power would leave.
//!
//! Like Linux, it forgets the blocks that a failed sync covered: they read back, but no later sync stores them
//! unless they are written again.
#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_void};
use std::fs;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Image, flip_bit};

const BLOCK: usize = 4096;
const SECTOR: usize = 512;

static DEVICES: RwLock<Vec<Arc<Device>>> = RwLock::new(Vec::new());
/// Until then, reads needn't look for their device.
static HAS_BAD_SECTORS: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub struct Device {
    folder: PathBuf,
    /// Writes that would make a file longer fail.
    pub is_full: AtomicBool,
    pub refused_writes: AtomicU64,
    pub fails_syncs: AtomicBool,
    /// Only syncs of folders fail, and the names that they covered are forgotten.
    pub fails_folder_syncs: AtomicBool,
    /// Each `write` takes only part of its bytes.
    pub cuts_writes_short: AtomicBool,
    /// Power may also be lost during a sync, which then keeps any subset of its sectors.
    pub tears_writes: AtomicBool,
    /// Or it leaves each block that any file has in flight old, new, empty or scrambled, by this seed.
    pub spoils_blocks: Mutex<Option<StdRng>>,
    pub stalls_compactions: AtomicBool,
    pub stalls_flushes: AtomicBool,
    pub stalls_manifests: AtomicBool,
    /// The next table to be synced first has a bit flipped at this offset.
    pub flips_new_table_at: Mutex<Option<usize>>,
    /// How much the test has been told is durable.
    pub acknowledged: AtomicU64,
    synced: Mutex<Synced>,
    bad_sectors: Mutex<Vec<BadSector>>,
}

/// It takes writes, and fails every read that goes past the cache. Whenever it is free, the next table to be synced that
/// is long enough gets it.
struct BadSector {
    offset: u64,
    owner: Option<fs::File>,
}

impl BadSector {
    /// Unless that has been removed, or has a hole there.
    fn file(&self) -> Option<&fs::File> {
        let has_data =
            |file| rustix::fs::seek(file, rustix::fs::SeekFrom::Data(self.offset)) == Ok(self.offset);
        self.owner.as_ref().filter(|file| file.metadata().unwrap().nlink() > 0 && has_data(*file))
    }

    fn is_in(&self, path: &Path) -> bool {
        self.file().is_some_and(|file| file.metadata().unwrap().ino() == fs::metadata(path).unwrap().ino())
    }
}

/// With their inodes.
type Names = BTreeMap<PathBuf, u64>;

#[derive(Default)]
struct Synced {
    names: Names,
    contents: BTreeMap<u64, Vec<u8>>,
    /// By inode, the numbers of the blocks that a failed sync covered.
    forgotten_blocks: BTreeMap<u64, BTreeSet<usize>>,
    /// And of those written since the file's last sync, even with the bytes that they had.
    blocks_in_flight: BTreeMap<u64, BTreeSet<usize>>,
    forgotten_names: BTreeSet<(PathBuf, u64)>,
    power_cuts: Vec<(Image, u64)>,
}

impl Synced {
    fn image(&self, names: Names) -> Image {
        let contents = |inode| self.contents.get(&inode).cloned().unwrap_or_default();
        Image(names.into_iter().map(|(name, inode)| (name, contents(inode))).collect())
    }

    /// As [`Self::image`], but each sector of one file's unsynced writes is kept or lost by itself.
    fn torn_image(&self, names: Names, inode: u64, mut cached: Vec<u8>) -> Image {
        let mut before = self.contents.get(&inode).cloned().unwrap_or_default();
        before.resize(cached.len(), 0);
        let random = &mut StdRng::seed_from_u64(self.power_cuts.len() as u64);
        let lost = cached.chunks_mut(SECTOR).zip(before.chunks(SECTOR)).filter(|_| random.random_bool(0.3));
        lost.for_each(|(new, old)| new.copy_from_slice(old));
        let mut image = self.image(names.clone());
        let torn = names.into_iter().filter(|(_, other)| *other == inode);
        image.0.extend(torn.map(|(name, _)| (name, cached.clone())));
        image
    }

    fn spoiled_image(&self, folder: &Path, names: Names, random: &mut StdRng) -> Image {
        let mut image = self.image(names.clone());
        for (name, bytes) in &mut image.0 {
            let cached = fs::read(folder.join(&name)).unwrap_or_default();
            for &number in self.blocks_in_flight.get(&names[name]).into_iter().flatten() {
                let Some(new) = cached.chunks(BLOCK).nth(number) else { continue };
                bytes.resize(bytes.len().max(number * BLOCK + new.len()), 0);
                let block = &mut bytes[number * BLOCK..][..new.len()];
                match random.random_range(0..4) {
                    0 => {}
                    1 => block.copy_from_slice(new),
                    2 => block.fill(0),
                    _ => random.fill(block),
                }
            }
        }
        image
    }

    fn store(&mut self, inode: u64, mut cached: Vec<u8>) {
        self.blocks_in_flight.remove(&inode);
        let mut before = self.contents.remove(&inode).unwrap_or_default();
        before.resize(cached.len(), 0);
        let forgotten = self.forgotten_blocks.entry(inode).or_default();
        for (number, (new, old)) in cached.chunks_mut(BLOCK).zip(before.chunks(BLOCK)).enumerate() {
            if forgotten.contains(&number) {
                new.copy_from_slice(old);
            }
        }
        self.contents.insert(inode, cached);
    }

    fn forget(&mut self, inode: u64, cached: &[u8]) {
        let mut stored = self.contents.get(&inode).map_or(&[][..], Vec::as_slice).chunks(BLOCK);
        let differing = cached.chunks(BLOCK).enumerate().filter(|(_, block)| stored.next() != Some(block));
        self.forgotten_blocks.entry(inode).or_default().extend(differing.map(|(number, _)| number));
    }
}

impl Device {
    pub fn under(folder: PathBuf) -> Arc<Self> {
        let device = Arc::new(Self { folder, ..Self::default() });
        DEVICES.write().unwrap().push(device.clone());
        device
    }

    pub fn remove(self: &Arc<Self>) {
        DEVICES.write().unwrap().retain(|device| !Arc::ptr_eq(device, self));
    }

    /// What a loss of power just before each sync could have left, with what had been acknowledged by then.
    pub fn power_cuts(&self) -> Vec<(Image, u64)> {
        std::mem::take(&mut self.synced.lock().unwrap().power_cuts)
    }

    pub fn add_bad_sectors(&self, offsets: impl IntoIterator<Item = u64>) {
        HAS_BAD_SECTORS.store(true, SeqCst);
        let sectors = offsets.into_iter().map(|offset| BadSector { offset, owner: None });
        self.bad_sectors.lock().unwrap().extend(sectors);
    }

    /// Files lose what they have in bad sectors, as they do once the cache is gone. Returns how many sectors are in files.
    pub fn drop_cache(&self) -> usize {
        let sectors = self.bad_sectors.lock().unwrap();
        let wipe = |it: &BadSector| it.file().map(|file| file.write_all_at(&[0; SECTOR], it.offset).unwrap());
        sectors.iter().filter_map(wipe).count()
    }

    fn hand_out_bad_sectors(&self, open_file: &Path) {
        let holds_rows =
            |path: PathBuf| ["table", "part"].iter().any(|it| path.extension() == Some(it.as_ref()));
        for sector in self.bad_sectors.lock().unwrap().iter_mut().filter(|sector| sector.file().is_none()) {
            if fs::read_link(open_file).is_ok_and(holds_rows) {
                sector.owner = fs::File::options().write(true).open(open_file).ok();
            }
        }
    }

    /// What a loss of power now is sure to leave.
    pub fn stored(&self) -> Image {
        let synced = self.synced.lock().unwrap();
        synced.image(synced.names.clone())
    }

    /// Returns whether it succeeded.
    fn sync(&self, open_file: &Path) -> bool {
        let stalls =
            |flag: &AtomicBool, name| flag.load(SeqCst) && std::thread::current().name() == Some(name);
        while stalls(&self.stalls_compactions, "ebb-merge")
            || stalls(&self.stalls_flushes, "ebb-flush")
            || stalls(&self.stalls_manifests, "ebb-manifest")
        {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        self.hand_out_bad_sectors(open_file);
        let is_table = fs::read_link(open_file).is_ok_and(|path| path.extension() == Some("table".as_ref()));
        if let Some(offset) = self.flips_new_table_at.lock().unwrap().take_if(|_| is_table) {
            flip_bit(open_file, offset, 0);
        }
        let mut synced = self.synced.lock().unwrap();
        let files = fs::read_dir(&self.folder).unwrap().flatten();
        let present: BTreeMap<_, _> = files.map(|file| (file.file_name().into(), file.ino())).collect();
        // New names, renames and removals may reach the device before the folder is synced, or not.
        for names in [synced.names.clone(), present.clone()] {
            let image = synced.image(names);
            synced.power_cuts.push((image, self.acknowledged.load(SeqCst)));
        }
        let file = fs::metadata(open_file).unwrap();
        if !file.is_dir() && self.tears_writes.load(SeqCst) {
            let image = synced.torn_image(present.clone(), file.ino(), fs::read(open_file).unwrap());
            synced.power_cuts.push((image, self.acknowledged.load(SeqCst)));
        }
        if let Some(random) = &mut *self.spoils_blocks.lock().unwrap() {
            let image = synced.spoiled_image(&self.folder, present.clone(), random);
            synced.power_cuts.push((image, self.acknowledged.load(SeqCst)));
        }
        let fails = self.fails_syncs.load(SeqCst) || (file.is_dir() && self.fails_folder_syncs.load(SeqCst));
        match (file.is_dir(), fails) {
            (true, true) => {
                let new =
                    Vec::from_iter(present.into_iter().filter(|(name, _)| !synced.names.contains_key(name)));
                synced.forgotten_names.extend(new);
            }
            (true, false) => {
                synced.names =
                    present.into_iter().filter(|name| !synced.forgotten_names.contains(name)).collect();
            }
            (false, true) => synced.forget(file.ino(), &fs::read(open_file).unwrap()),
            (false, false) => synced.store(file.ino(), fs::read(open_file).unwrap()),
        }
        !fails
    }

    fn note_write(&self, open_file: &Path, offset: usize, length: usize) {
        let inode = fs::metadata(open_file).unwrap().ino();
        let blocks = offset / BLOCK..(offset + length).div_ceil(BLOCK);
        let mut synced = self.synced.lock().unwrap();
        synced.forgotten_blocks.entry(inode).or_default().retain(|block| !blocks.contains(block));
        synced.blocks_in_flight.entry(inode).or_default().extend(blocks);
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
    if device_of(fd).is_some_and(|(device, file)| !device.sync(&file)) {
        return fail(libc::EIO) as c_int;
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
    let is_short = device_of(fd).is_some_and(|(device, _)| device.cuts_writes_short.load(SeqCst));
    let length = if is_short { length.div_ceil(2) } else { length };
    // SAFETY: the caller's arguments are passed on, with a length that is no greater.
    unsafe { libc::syscall(libc::SYS_write, fd, bytes, length) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(fd: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    if has_no_space(fd, Some(offset as u64 + length as u64)) {
        return fail(libc::ENOSPC);
    }
    if let Some((device, file)) = device_of(fd) {
        device.note_write(&file, offset as usize, length);
    }
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { libc::syscall(libc::SYS_pwrite64, fd, bytes, length, offset) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(fd: c_int, bytes: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the call takes no pointers.
    let is_direct = || unsafe { libc::fcntl(fd, libc::F_GETFL) } & libc::O_DIRECT != 0;
    if let Some((device, file)) =
        (HAS_BAD_SECTORS.load(SeqCst) && is_direct()).then(|| device_of(fd)).flatten()
    {
        let is_hit = |it: &BadSector| (offset as u64..offset as u64 + length as u64).contains(&it.offset);
        if device.bad_sectors.lock().unwrap().iter().any(|it| is_hit(it) && it.is_in(&file)) {
            return fail(libc::EIO);
        }
    }
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { libc::syscall(libc::SYS_pread64, fd, bytes, length, offset) as isize }
}
