//! Tells the members and agents of one machine how much of each file system they all take up, and how many logs wait for it.
//!
//! Each member keeps a record of its usage in one file in the machine's memory. Nobody locks the file, and a record
//! lapses by itself, so a frozen or killed process holds nothing up. Its files then count as another program's.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, BufMut};
use ebb_protocol::capacity::{DiskSpace, Usage};
use ebb_protocol::{ClusterId, MemberId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::claims::{CLAIMS_FILE, Claims};
use crate::pools;

/// The file's name in a host's folder in memory.
pub const DISK_USAGE_FILE: &str = "disk-users";

const FORMAT: u32 = 1;
/// The file begins with a random number that tells this machine's devices from another's.
const HEADER_BYTES: usize = 8;
const RECORD_BYTES: usize = 64;
/// Members publish at every heartbeat. This outlasts a pause and a restart.
const RECORD_LASTS: Duration = Duration::from_secs(10);
/// A member that has stopped no longer waits for the disk.
const LOG_SHARE_LASTS_MILLIS: u64 = 1000;
/// Nor will it soon write what it has claimed. A running one renews its claim at every heartbeat.
const CLAIM_LASTS: Duration = Duration::from_secs(3);
/// Shares are counted in these parts.
const WHOLE_SHARE: f64 = 1000.0;
/// Unless it has room reserved, a member reads the whole file only once in this time for each member there. Otherwise the
/// machine's cost would grow with the square of its members.
const MILLIS_PER_MEMBER: u64 = 2;
/// Free places kept after the last record. New members take the first free one, so none is cut off with the rest.
const SPARE_PLACES: usize = 128;

pub type Owner = (ClusterId, MemberId);

#[derive(Clone, Copy)]
struct Record {
    owner: Owner,
    device: u64,
    usage: Usage,
    /// For how much of the time its log waits.
    log_share: u64,
    millis: u64,
}

impl Record {
    fn encode(self) -> Vec<u8> {
        let Record { owner: (cluster, member), device, usage, log_share, millis } = self;
        let mut bytes = Vec::with_capacity(RECORD_BYTES);
        bytes.put_u32_le(FORMAT);
        bytes.put_u32_le(member.0);
        for field in [cluster.0, device, usage.data, usage.reserved, usage.largest_shard, log_share, millis] {
            bytes.put_u64_le(field);
        }
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Record> {
        let (format, member) = (bytes.get_u32_le(), MemberId(bytes.get_u32_le()));
        let [cluster, device, data, reserved, largest_shard, log_share, millis] =
            std::array::from_fn(|_| bytes.get_u64_le());
        let usage = Usage { data, reserved, largest_shard };
        (format == FORMAT).then_some(Record {
            owner: (ClusterId(cluster), member),
            device,
            usage,
            log_share,
            millis,
        })
    }
}

/// Measures the file system that holds one folder.
pub struct SpaceMeter {
    folder: PathBuf,
    records: PathBuf,
    /// The folder's own device, and what that is part of.
    shared_device: Mutex<Option<(u64, u64)>>,
    last_reading: Mutex<Option<Reading>>,
    log_share: AtomicU64,
    /// Of all on the disk, when the whole file was last read.
    log_shares: AtomicU64,
}

/// What a member found when it last read the whole file.
#[derive(Clone, Copy)]
struct Reading {
    place: usize,
    id: u32,
    others: Usage,
    /// Its device, if other members run on that.
    shared_device: Option<u64>,
    good_until: u64,
}

impl SpaceMeter {
    /// `memory` is the host's folder in memory.
    pub fn new(folder: &Path, memory: &Path) -> Self {
        let (shared_device, last_reading, log_share, log_shares) = Default::default();
        Self {
            folder: folder.into(),
            records: memory.join(DISK_USAGE_FILE),
            shared_device,
            last_reading,
            log_share,
            log_shares,
        }
    }

    /// For what share of the time this member's log waits for the disk. It is published with its usage.
    pub fn set_log_share(&self, share: f64) {
        self.log_share.store((share * WHOLE_SHARE) as u64, Relaxed);
    }

    /// The sum of all the shares on the disk.
    pub fn waiting_logs(&self) -> f64 {
        self.log_shares.load(Relaxed) as f64 / WHOLE_SHARE
    }

    /// `None` if the member was alone on its disk at the last [`Self::publish`].
    pub fn claims(&self) -> Option<Claims> {
        let last = (*self.last_reading.lock().expect("a panic ends the process"))?;
        let device = last.shared_device?;
        // All the hosts of a machine link to one file of records, and the claims lie beside that.
        let records = std::fs::read_link(&self.records).unwrap_or_else(|_| self.records.clone());
        Claims::open(&records.with_file_name(CLAIMS_FILE), last.place, device, CLAIM_LASTS).ok()
    }

    /// The disk, and what each running member takes up on it.
    pub fn measure(&self) -> io::Result<(DiskSpace, Vec<(Owner, Usage)>)> {
        let device = self.device()?;
        let (machine, records) = read(&self.open()?)?;
        let here = records.into_iter().flatten().filter(|record| record.device == device);
        let now = now_millis();
        let running = here.clone().filter(|record| record.millis.abs_diff(now) < LOG_SHARE_LASTS_MILLIS);
        self.log_shares.store(running.map(|record| record.log_share.min(WHOLE_SHARE as u64)).sum(), Relaxed);
        let members = Vec::from_iter(here.map(|record| (record.owner, record.usage)));
        let id = xxh3_64_with_seed(&device.to_le_bytes(), machine) as u32;
        Ok((self.space(id, members.iter().map(|(_, usage)| *usage).sum())?, members))
    }

    /// Shows a member's usage to the others, and then measures. Without the shared file, it counts that member alone.
    pub fn publish(&self, owner: Owner, usage: Usage) -> DiskSpace {
        if let Some(disk) = self.publish_by_last_reading(owner, usage) {
            return disk;
        }
        self.publish_and_read(owner, usage).or_else(|_| self.space(owner.1.0, usage)).unwrap_or_default()
    }

    /// Two new members can take the same place in the file, and the loser then takes another. One that keeps losing
    /// is still on the same disk as the others, and is seen by them from its next heartbeat.
    fn publish_and_read(&self, owner: Owner, usage: Usage) -> io::Result<DiskSpace> {
        let mut tries = 0;
        loop {
            tries += 1;
            let place = self.write(owner, usage)?;
            let (disk, members) = self.measure()?;
            if tries < 3 && !members.contains(&(owner, usage)) {
                continue;
            }
            let others = members.iter().filter(|(it, _)| *it != owner).map(|(_, usage)| *usage).sum();
            let shared_device = members.iter().any(|(it, _)| *it != owner).then_some(self.device()?);
            let good_until = now_millis() + members.len() as u64 * MILLIS_PER_MEMBER;
            *self.last_reading.lock().expect("a panic ends the process") =
                Some(Reading { place, id: disk.id, others, shared_device, good_until });
            return Ok(DiskSpace { usage: [others, usage].into_iter().sum(), ..disk });
        }
    }

    /// The others' usage may then be a little old, though never the free space. That won't do for a reservation.
    fn publish_by_last_reading(&self, owner: Owner, usage: Usage) -> Option<DiskSpace> {
        let last = self.last_reading.lock().ok()?.filter(|last| now_millis() < last.good_until)?;
        let (file, mut bytes) = (self.open().ok()?, [0; RECORD_BYTES]);
        file.read_exact_at(&mut bytes, offset_of(last.place)).ok()?;
        let own = Record::decode(&bytes).filter(|it| it.owner == owner && usage.reserved == 0)?;
        let record = Record { usage, log_share: self.log_share.load(Relaxed), millis: now_millis(), ..own };
        file.write_all_at(&record.encode(), offset_of(last.place)).ok()?;
        self.space(last.id, [last.others, usage].into_iter().sum()).ok()
    }

    /// Returns the record's place.
    fn write(&self, owner: Owner, usage: Usage) -> io::Result<usize> {
        let file = self.open()?;
        let (_, records) = read(&file)?;
        let own = records.iter().position(|record| record.is_some_and(|it| it.owner == owner));
        let place = own.or_else(|| records.iter().position(Option::is_none)).unwrap_or(records.len());
        let (device, log_share) = (self.device()?, self.log_share.load(Relaxed));
        let record = Record { owner, device, usage, log_share, millis: now_millis() };
        file.write_all_at(&record.encode(), offset_of(place))?;
        let needed = records.iter().rposition(Option::is_some).unwrap_or(0).max(place) + SPARE_PLACES;
        if records.len() > needed + SPARE_PLACES {
            file.set_len(offset_of(needed))?;
        }
        Ok(place)
    }

    /// The same for all folders that share their free space.
    fn device(&self) -> io::Result<u64> {
        let own = pools::device_of(&self.folder)?;
        let mut known = self.shared_device.lock().expect("a panic ends the process");
        known.take_if(|(device, _)| *device != own);
        Ok(known.get_or_insert_with(|| (own, pools::pool_of(&self.folder).unwrap_or(own))).1)
    }

    fn open(&self) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&self.records)
    }

    fn space(&self, id: u32, usage: Usage) -> io::Result<DiskSpace> {
        let space = rustix::fs::statvfs(&self.folder)?;
        let bytes = |blocks: u64| blocks.saturating_mul(space.f_frsize);
        Ok(DiskSpace { id, size: bytes(space.f_blocks), free: bytes(space.f_bavail), usage })
    }
}

fn offset_of(place: usize) -> u64 {
    (HEADER_BYTES + place * RECORD_BYTES) as u64
}

/// The machine's number, and each place's record unless it has lapsed.
fn read(mut file: &File) -> io::Result<(u64, Vec<Option<Record>>)> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    if bytes.len() < HEADER_BYTES {
        bytes = rand::random::<u64>().to_le_bytes().into();
        file.write_all_at(&bytes, 0)?;
    }
    let (mut header, records) = bytes.split_at(HEADER_BYTES);
    let now = now_millis();
    let is_current = |record: &Record| Duration::from_millis(record.millis.abs_diff(now)) < RECORD_LASTS;
    let records = records.chunks_exact(RECORD_BYTES).map(|record| Record::decode(record).filter(is_current));
    Ok((header.get_u64_le(), records.collect()))
}

/// By a clock that all processes share, and that nobody can set.
pub(crate) fn now_millis() -> u64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_of_all_clusters_on_one_file_system_are_added_up() {
        let home = tempfile::tempdir().unwrap();
        let meter = SpaceMeter::new(home.path(), home.path());
        let usage = |data, reserved| Usage { data, reserved, largest_shard: data };
        let first = meter.publish((ClusterId(1), MemberId(1)), usage(10, 7));
        meter.publish((ClusterId(2), MemberId(1)), usage(30, 5));
        let last = meter.publish((ClusterId(1), MemberId(1)), usage(20, 0));
        assert_eq!(last.usage, Usage { data: 50, reserved: 5, largest_shard: 30 });
        assert!(first.id == last.id && last.size >= last.free);

        let (elsewhere, members) = SpaceMeter::new(Path::new("/proc"), home.path()).measure().unwrap();
        assert!(elsewhere.id != last.id && members.is_empty());
    }

    #[test]
    fn only_running_members_add_to_the_waiting_logs() {
        let home = tempfile::tempdir().unwrap();
        let meter = SpaceMeter::new(home.path(), home.path());
        let (owner, usage) = (|member| (ClusterId(1), MemberId(member)), Usage::default());
        let (device, now) = (SpaceMeter::new(home.path(), home.path()).device().unwrap(), now_millis());
        meter.measure().unwrap();
        // One that is running, one that has stopped, and one on another disk.
        let others = [(device, now + 900), (device, now - 2000), (device + 1, now)];
        for (place, (device, millis)) in others.into_iter().enumerate() {
            let record = Record { owner: owner(place as u32), device, usage, log_share: 500, millis };
            meter.open().unwrap().write_all_at(&record.encode(), offset_of(place)).unwrap();
        }
        meter.set_log_share(0.25);
        meter.publish(owner(9), usage);
        assert_eq!(meter.waiting_logs(), 0.75);
    }

    #[test]
    fn on_a_crowded_machine_only_a_reservation_is_sure_to_read_everyone_elses_usage() {
        let home = tempfile::tempdir().unwrap();
        let [own, other] = [(); 2].map(|()| SpaceMeter::new(home.path(), home.path()));
        let (usage, owner) =
            (|data| Usage { data, ..Usage::default() }, |member| (ClusterId(1), MemberId(member)));
        own.publish(owner(0), usage(1));
        own.last_reading.lock().unwrap().as_mut().unwrap().good_until = u64::MAX;
        other.publish(owner(1), usage(100));
        assert_eq!(own.publish(owner(0), usage(2)).usage.data, 2);
        assert_eq!(other.measure().unwrap().0.usage.data, 102);
        assert_eq!(own.publish(owner(0), Usage { reserved: 1, ..usage(3) }).usage.data, 103);
    }

    #[test]
    fn members_that_start_together_agree_on_which_disk_they_share() {
        for _ in 0..20 {
            let (home, start) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(32));
            let meter = || SpaceMeter::new(home.path(), home.path());
            let id = meter().measure().unwrap().0.id;
            std::thread::scope(|scope| {
                for member in (0..32).map(MemberId) {
                    let (meter, start) = (meter(), &start);
                    scope.spawn(move || {
                        start.wait();
                        assert_eq!(meter.publish((ClusterId(1), member), Usage::default()).id, id);
                    });
                }
            });
        }
    }

    #[test]
    fn the_places_of_members_that_are_gone_are_given_back() {
        let home = tempfile::tempdir().unwrap();
        let meter = SpaceMeter::new(home.path(), home.path());
        meter.open().unwrap().set_len(offset_of(3600)).unwrap();
        meter.publish((ClusterId(1), MemberId(1)), Usage::default());
        assert_eq!(meter.records.metadata().unwrap().len(), offset_of(SPARE_PLACES));
    }

    #[test]
    fn without_the_shared_file_a_member_counts_itself() {
        let home = tempfile::tempdir().unwrap();
        let usage = Usage { data: 10, ..Usage::default() };
        let meter = SpaceMeter::new(home.path(), &home.path().join("gone"));
        let disk = meter.publish((ClusterId(1), MemberId(1)), usage);
        assert!(disk.usage == usage && disk.free > 0);
    }
}
