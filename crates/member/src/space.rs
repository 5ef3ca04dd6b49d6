//! The member's [`Account`] of room, joined to its real disk. Copy threads share it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use ebb_protocol::ShardId;
use ebb_protocol::capacity::{Account, DiskSpace, LOG_RESERVE_BYTES, Purpose, Shortage, Uncounted};
use ebb_protocol::launch::MemberLaunch;
use ebb_storage::{Claims, Owner, SpaceMeter};

pub struct Space {
    account: Mutex<Account>,
    meter: SpaceMeter,
    owner: Owner,
    next_copy: AtomicU64,
    reported: Mutex<Reported>,
}

/// The free space that the coordinators are told of. They keep room for a compaction, so one that is using that room
/// must not make the disk look fuller.
#[derive(Default)]
struct Reported {
    free: u64,
    borrowed: u64,
}

impl Reported {
    fn update(&mut self, free: u64, borrowed: u64) -> u64 {
        // A table counts nowhere for a moment as it passes from a job to the store, and from there to its removal.
        let returning = borrowed.max(std::mem::replace(&mut self.borrowed, borrowed));
        // Below this the figure decides failovers.
        let is_running_out = free < LOG_RESERVE_BYTES * 3 / 4;
        self.free = if is_running_out { free } else { self.free.clamp(free, free.saturating_add(returning)) };
        self.free
    }
}

/// Room that is set aside for one copy. Dropping it gives the room back.
pub struct Reservation {
    space: Arc<Space>,
    copy: u64,
}

impl Space {
    pub fn new(launch: &MemberLaunch) -> Arc<Space> {
        Arc::new(Space {
            account: Mutex::default(),
            meter: SpaceMeter::new(
                &launch.volume,
                launch.high_water_dir.parent().unwrap_or(&launch.high_water_dir),
            ),
            owner: (launch.cluster, launch.member),
            next_copy: AtomicU64::new(0),
            reported: Mutex::default(),
        })
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().expect("a panic ends the process")
    }

    pub fn set_volume_size(&self, bytes: u64) {
        self.account().set_volume_size(bytes);
    }

    /// Takes the size of every replica.
    pub fn set_held(&self, sizes: impl IntoIterator<Item = (ShardId, u64)>) {
        self.account().set_held(sizes);
    }

    /// Due at each heartbeat.
    pub fn measure(&self) -> DiskSpace {
        let account = self.account();
        self.meter.publish(self.owner, account.usage())
    }

    /// That measurement for the heartbeat itself, without the dip that the store's `borrowed` bytes have caused.
    pub fn to_report(&self, disk: DiskSpace, borrowed: u64) -> DiskSpace {
        let free = self.reported.lock().expect("a panic ends the process").update(disk.free, borrowed);
        DiskSpace { free, ..disk }
    }

    /// As of the last measurement.
    pub fn claims(&self) -> Option<Claims> {
        self.meter.claims()
    }

    /// Whether a member of another cluster runs on the disk.
    pub fn is_shared(&self) -> bool {
        !self.meter.measure().is_ok_and(|(_, members)| members.iter().all(|(it, _)| it.0 == self.owner.0))
    }

    /// Shown to the others on the disk with the next measurement.
    pub fn set_log_share(&self, share: f64) {
        self.meter.set_log_share(share);
    }

    /// The sum of the shares of time for which the disk's logs wait, as of the last measurement.
    pub fn waiting_logs(&self) -> f64 {
        self.meter.waiting_logs()
    }

    pub fn reserve(
        self: &Arc<Self>,
        shard: ShardId,
        bytes: u64,
        uncounted: Uncounted,
        purpose: Purpose,
    ) -> Result<Reservation, Shortage> {
        let reservation =
            Reservation { space: self.clone(), copy: self.next_copy.fetch_add(1, Ordering::Relaxed) };
        let publish = |usage| self.meter.publish(self.owner, usage);
        let reserved = self.account().reserve(reservation.copy, (shard, bytes), uncounted, purpose, publish);
        reserved.map(|()| reservation)
    }
}

impl Reservation {
    pub fn installed(self) {
        self.space.account().installed(self.copy);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut account = self.space.account();
        account.release(self.copy);
        self.space.meter.publish(self.space.owner, account.usage());
    }
}

#[test]
fn a_compaction_neither_lowers_nor_raises_the_reported_space_until_the_disk_runs_out() {
    let mut reported = Reported::default();
    for (free, borrowed, shown) in [
        (300, 0, 300),
        (200, 100, 300),
        (140, 150, 290),
        (140, 0, 290),
        (280, 150, 290),
        (400, 0, 400),
        (90, 310, 90),
    ] {
        assert_eq!(reported.update(free << 20, borrowed << 20) >> 20, shown);
    }
}
