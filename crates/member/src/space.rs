//! The member's [`Account`] of room, joined to its real disk. Copy threads share it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use ebb_protocol::ShardId;
use ebb_protocol::capacity::{Account, DiskSpace, Purpose, Shortage};
use ebb_protocol::launch::MemberLaunch;
use ebb_storage::{Claims, Owner, SpaceMeter};

pub struct Space {
    account: Mutex<Account>,
    meter: SpaceMeter,
    owner: Owner,
    next_copy: AtomicU64,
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
        arrived: u64,
        purpose: Purpose,
    ) -> Result<Reservation, Shortage> {
        let reservation =
            Reservation { space: self.clone(), copy: self.next_copy.fetch_add(1, Ordering::Relaxed) };
        let publish = |usage| self.meter.publish(self.owner, usage);
        let reserved = self.account().reserve(reservation.copy, (shard, bytes), arrived, purpose, publish);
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
