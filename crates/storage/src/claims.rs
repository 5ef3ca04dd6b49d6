//! Tells the members that share a nearly full disk what each of them is about to write.
//!
//! A member writes its claim, then reads the others', and then measures the disk. So of two that want the same room, at least
//! one sees the other. Nobody locks the file, and a claim lapses by itself, so a frozen or killed process holds nothing up.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use bytes::{Buf, BufMut};

use crate::disk_usage::now_millis;

/// The file's name in the machine's memory.
pub const CLAIMS_FILE: &str = "disk-claims";

const RECORD_BYTES: usize = 40;

/// Bytes that a disk has yet to take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// For the log and its mirror.
    pub log: u64,
    /// For the tables of what has been logged.
    pub unflushed: u64,
    /// For the rest of the flushes and compactions that are running.
    pub jobs: u64,
}

/// One member's place in the file.
pub struct Claims {
    file: File,
    place: usize,
    device: u64,
    lasts: Duration,
}

impl Claims {
    /// No other member of the machine may have the same `place`. Only claims on the same `device` are added up, and
    /// only while they are younger than `lasts`.
    pub fn open(path: &Path, place: usize, device: u64, lasts: Duration) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        Ok(Self { file, place, device, lasts })
    }

    /// Replaces this member's claim, and returns the sum of the others'. Without the file, a member counts only its own.
    pub fn exchange(&self, own: Claim) -> Claim {
        let mut record = Vec::with_capacity(RECORD_BYTES);
        for field in [self.device, own.log, own.unflushed, own.jobs, now_millis()] {
            record.put_u64_le(field);
        }
        let _ = self.file.write_all_at(&record, (self.place * RECORD_BYTES) as u64);
        self.of_others().unwrap_or_default()
    }

    fn of_others(&self) -> io::Result<Claim> {
        let mut bytes = vec![0; self.file.metadata()?.len() as usize];
        self.file.read_exact_at(&mut bytes, 0)?;
        let (now, mut sum) = (now_millis(), Claim::default());
        for (place, mut record) in bytes.chunks_exact(RECORD_BYTES).enumerate() {
            let [device, log, unflushed, jobs, millis] = std::array::from_fn(|_| record.get_u64_le());
            let is_current = Duration::from_millis(millis.abs_diff(now)) < self.lasts;
            if place != self.place && device == self.device && is_current {
                sum =
                    Claim { log: sum.log + log, unflushed: sum.unflushed + unflushed, jobs: sum.jobs + jobs };
            }
        }
        Ok(sum)
    }
}

#[test]
fn only_the_others_current_claims_on_the_same_disk_are_added_up() {
    let home = tempfile::tempdir().unwrap();
    let open =
        |place, device, lasts| Claims::open(&home.path().join(CLAIMS_FILE), place, device, lasts).unwrap();
    let claim = |bytes| Claim { log: bytes, unflushed: 2 * bytes, jobs: 3 * bytes };
    for (place, device, bytes) in [(0, 7, 1), (2, 7, 10), (4, 8, 100)] {
        open(place, device, Duration::MAX).exchange(claim(bytes));
    }
    assert_eq!(open(1, 7, Duration::MAX).exchange(claim(1000)), claim(11));
    assert_eq!(open(1, 7, Duration::ZERO).exchange(claim(1000)), claim(0));
}
