//! How much data a disk or a volume may hold. Admission, the choice of leavers and hosts, placement, the receivers
//! of copies and the refusal of writes all go by this module.
//!
//! A volume's *capacity* is its `volumeSize`. A disk's is the shard data of all clusters on it, plus its free space,
//! less room for logs and for one compaction. So other programs' files make a disk smaller, not fuller. Each [`Limit`] is
//! a share of either capacity, and whatever Ebb does of its own accord stops at a lower one than writes do.
//!
//! Plans use figures that are a little old, and several clusters plan at once. What makes the limits hold is the
//! receiver's [`Account`]: a copy begins only once its bytes are reserved, where every member on the disk sees them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::guard::Guard;
use crate::map::ShardRecord;
use crate::{COPIES, ClusterId, MemberId, ShardId};

/// Left free on every disk, for logs, for flushes, and for what is written before members hear that it is full.
pub const LOG_RESERVE_BYTES: u64 = 128 << 20;
/// See [`DiskSpace::room_for_a_log`].
const LOG_ROOM_PARTS: u64 = 16;
/// What a member's log may take under writes however little room there is: three whole segments, and their mirrors.
pub const LEAST_LOG_BYTES: u64 = 48 << 20;
/// Left free by a copy that gives room back, as it is by a compaction.
const FREE_BESIDE_A_COPY: u64 = LOG_RESERVE_BYTES / 4;
/// What a member's logs may keep for backups however little room there is.
const LEAST_KEPT_BYTES: u64 = 8 << 20;

/// The limits, in percent of a capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    /// A request that would pass it is refused. The gap to the next is for growth and uneven shards.
    Admit = 80,
    /// Drains and rebalancing wait here.
    Move = 85,
    /// From here on, garbage is given back promptly.
    Compact = 90,
    /// Lost replicas are rebuilt up to here.
    Repair = 95,
    /// Writes that add data are refused.
    Write = 100,
}

impl Limit {
    pub fn of(self, capacity: u64) -> u64 {
        capacity / 100 * self as u64 + capacity % 100 * self as u64 / 100
    }
}

/// Why a shard is copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Move,
    Repair,
}

impl Purpose {
    pub fn of(record: &ShardRecord) -> Purpose {
        let is_whole = record.active.as_ref().is_some_and(|active| active.epoch.full_copies() >= COPIES);
        if is_whole { Purpose::Move } else { Purpose::Repair }
    }

    pub fn limit(self) -> Limit {
        match self {
            Purpose::Move => Limit::Move,
            Purpose::Repair => Limit::Repair,
        }
    }
}

/// What a copy's receiver has of the shard, and gives up once the copy is in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replaced {
    pub files: u64,
    pub log: u64,
}

/// What a copy's receiver has of the shard that isn't counted as data.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uncounted {
    /// The bytes that an earlier attempt has brought.
    pub arrived: u64,
    pub log: u64,
}

/// What one member, or all those on a disk, take up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Usage {
    pub data: u64,
    /// The bytes that are reserved for copies under way.
    pub reserved: u64,
    pub largest_shard: u64,
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Usage::default(), |sum, part| Usage {
            data: sum.data.saturating_add(part.data),
            reserved: sum.reserved.saturating_add(part.reserved),
            largest_shard: sum.largest_shard.max(part.largest_shard),
        })
    }
}

/// A file system that holds volumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DiskSpace {
    /// Equal for all hosts and members that share it.
    pub id: u32,
    pub size: u64,
    pub free: u64,
    /// The usage of all clusters.
    pub usage: Usage,
}

impl DiskSpace {
    pub fn capacity(&self) -> u64 {
        let headroom = LOG_RESERVE_BYTES.saturating_add(self.usage.largest_shard);
        self.usage.data.saturating_add(self.free).saturating_sub(headroom)
    }

    /// What is left of the capacity to members that hold `bytes` of the data between them.
    pub fn capacity_for(&self, bytes: u64) -> u64 {
        self.capacity().saturating_sub(self.usage.data.saturating_sub(bytes))
    }

    /// A shard needs room to be compacted, so the largest is refused first, at [`Limit::Write`].
    pub fn refuses_writes_to(&self, shard_bytes: u64) -> bool {
        self.free <= LOG_RESERVE_BYTES.saturating_add(shard_bytes)
    }

    /// How long each member's log may be. It is a part of what is left before writes are refused, so logs shorten as
    /// they take that up, however many there are.
    pub fn room_for_a_log(&self) -> u64 {
        self.spare() / LOG_ROOM_PARTS
    }

    /// Which of a member's logs, given by their sizes, keep nothing for backups. The longest go first.
    pub fn logs_without_room(&self, logs: impl IntoIterator<Item = (u64, ShardId)>) -> Vec<ShardId> {
        let mut logs = Vec::from_iter(logs);
        logs.sort_unstable();
        let (room, mut kept) = ((self.spare() / 2).max(LEAST_KEPT_BYTES), 0);
        let has_room = |(bytes, _): &(u64, _)| {
            kept += bytes;
            kept <= room
        };
        logs.into_iter().skip_while(has_room).map(|(_, shard)| shard).collect()
    }

    /// What is left before writes are refused.
    fn spare(&self) -> u64 {
        let kept_free =
            LOG_RESERVE_BYTES.saturating_add(self.usage.largest_shard).saturating_add(self.usage.reserved);
        self.free.saturating_sub(kept_free)
    }

    /// What may still be added, beside the copies under way.
    pub fn room(&self, limit: Limit) -> u64 {
        limit.of(self.capacity()).saturating_sub(self.usage.data.saturating_add(self.usage.reserved))
    }

    pub fn has_reached(&self, limit: Limit) -> bool {
        self.usage.data >= limit.of(self.capacity())
    }

    /// How full the disk would be with this much more data. At 1, writes are refused.
    pub fn fullness_with(&self, bytes: u64) -> f64 {
        match self.capacity() {
            0 => 1.0,
            capacity => (self.usage.data as f64 + bytes as f64) / capacity as f64,
        }
    }

    /// The disk as it would be with a shard of this size on it, which needs room to be compacted.
    pub fn with_shard(mut self, bytes: u64) -> Self {
        self.usage.largest_shard = self.usage.largest_shard.max(bytes);
        self
    }

    /// Takes in a shard, or with a negative size lets one go.
    pub fn add_shard(&mut self, bytes: i64) {
        *self = self.with_shard(bytes.max(0) as u64);
        self.usage.data = self.usage.data.saturating_add_signed(bytes);
        self.free = self.free.saturating_add_signed(-bytes);
    }

    /// The room for a copy of a shard of this size.
    pub fn room_for_copy(&self, shard_bytes: u64, purpose: Purpose) -> u64 {
        self.with_shard(shard_bytes).room(purpose.limit())
    }

    /// Whether a copy may begin. A repair is also judged by the disk as it will be afterwards, or a stand-in's log would
    /// keep out the only thing that frees it. Until it is in, such a copy borrows the room that is kept for a compaction.
    pub fn takes_copy(&self, bytes: u64, purpose: Purpose, Replaced { files, log }: Replaced) -> bool {
        let (mut afterwards, replaced) = (*self, files.saturating_add(log));
        afterwards.usage.data = self.usage.data.saturating_sub(files);
        afterwards.free = self.free.saturating_add(replaced);
        let pays_off = bytes <= replaced || bytes <= afterwards.room_for_copy(bytes, purpose);
        // Writes leave room for only one large shard.
        let can_borrow = self.usage.reserved <= LOG_RESERVE_BYTES / 2
            && bytes.saturating_add(self.usage.reserved + FREE_BESIDE_A_COPY) <= self.free;
        bytes <= self.room_for_copy(bytes, purpose) || purpose == Purpose::Repair && pays_off && can_borrow
    }
}

/// What an agent says of the file system that holds its volumes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DiskReport {
    pub space: DiskSpace,
    /// The data of each running member.
    pub held: Vec<(ClusterId, MemberId, u64)>,
    /// Why it can't be written to, unless that is only because it is full.
    pub fault: Option<String>,
    /// The disk answers reads from a cache that no process can bypass, so its replicas can't be read back for a proof.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub caches_reads: bool,
    /// See [`crate::launch::BROKEN_END`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub broken_ends: Vec<(ClusterId, MemberId)>,
}

/// Where a member will be once an accepted change is done, and how much it will hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub host: String,
    pub bytes: u64,
}

pub type Claims = BTreeMap<MemberId, Claim>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortage {
    #[error("the copy would bring this member too near its volumeSize")]
    Volume,
    #[error("the copy would leave too little room on this member's disk")]
    Disk,
}

/// What one member holds, and what it has reserved for the copies that it receives.
#[derive(Debug, Default)]
pub struct Account {
    volume_size: Option<u64>,
    held: BTreeMap<ShardId, u64>,
    /// The sum of `held`, so that a copy costs the same however many shards there are.
    held_usage: Usage,
    reserved: BTreeMap<u64, (ShardId, u64)>,
}

impl Account {
    pub fn set_volume_size(&mut self, bytes: u64) {
        self.volume_size = Some(bytes);
    }

    pub fn set_held(&mut self, sizes: impl IntoIterator<Item = (ShardId, u64)>) {
        self.held = sizes.into_iter().collect();
        self.held_usage =
            self.held.values().map(|&data| Usage { data, reserved: 0, largest_shard: data }).sum();
    }

    pub fn usage(&self) -> Usage {
        std::iter::once(self.held_usage)
            .chain(self.reserved.values().map(|&(_, reserved)| Usage {
                data: 0,
                reserved,
                largest_shard: reserved,
            }))
            .sum()
    }

    /// `publish` shows this member's usage to the others on its disk, and then measures the disk. In that order, two
    /// members that race can't both take the last of the room. After a refusal, the caller publishes again.
    ///
    /// A copy that is resumed reserves its whole size again. What has arrived of it is on the disk, but isn't data yet.
    ///
    /// Only the leader, which knows how full the shard's other holders are, holds a repair to `volumeSize`.
    pub fn reserve(
        &mut self,
        copy: u64,
        (shard, bytes): (ShardId, u64),
        Uncounted { arrived, log }: Uncounted,
        purpose: Purpose,
        publish: impl FnOnce(Usage) -> DiskSpace,
    ) -> Result<(), Shortage> {
        if !Guard::ReserveAtReceiver.holds() {
            return Ok(());
        }
        self.reserved.insert(copy, (shard, bytes));
        let usage = self.usage();
        let mut disk = publish(usage);
        disk.usage.reserved = disk.usage.reserved.saturating_sub(bytes);
        disk.free = disk.free.saturating_add(arrived);
        // The copy takes the place of whatever is held of the shard.
        let files = self.held.get(&shard).copied().unwrap_or(0);
        let afterwards = usage.data.saturating_add(usage.reserved) - files;
        let shortage = if bytes == 0 {
            return Ok(());
        } else if purpose == Purpose::Move
            && self.volume_size.is_some_and(|it| afterwards > Limit::Move.of(it))
        {
            Shortage::Volume
        } else if !disk.takes_copy(bytes, purpose, Replaced { files, log }) {
            Shortage::Disk
        } else {
            return Ok(());
        };
        self.release(copy);
        Err(shortage)
    }

    /// The copy's bytes are data from now on.
    pub fn installed(&mut self, copy: u64) {
        let Some((shard, bytes)) = self.reserved.remove(&copy) else { return };
        let usage = &mut self.held_usage;
        usage.data =
            usage.data.saturating_sub(self.held.insert(shard, bytes).unwrap_or(0)).saturating_add(bytes);
        usage.largest_shard = usage.largest_shard.max(bytes);
    }

    pub fn release(&mut self, copy: u64) {
        self.reserved.remove(&copy);
    }
}

/// A member, to [`spread`]. Zones and disks are known by their index.
#[derive(Clone, Copy, Debug)]
pub struct Holder {
    pub zone: usize,
    pub disk: usize,
    /// Its part of the data is in proportion to this, until a limit is reached.
    pub weight: u64,
    pub limit: u64,
}

/// A member's weight: the smaller of its volume and its part of its disk. Room beyond what is [`ample`] counts for
/// nothing, since a larger disk seldom comes with a quicker processor.
pub fn weight(volume_size: u64, part_of_disk: u64, ample: u64) -> u64 {
    volume_size.min(part_of_disk).min(ample).max(1)
}

/// The part of a disk that leaves it a third full. `own` is what a member holds on average, and `of_others` what other
/// clusters hold beside it.
pub fn ample(own: u64, of_others: u64) -> u64 {
    /// Clients could fill less than this before data has been moved away.
    const LEAST_BYTES: u64 = 4 * LOG_RESERVE_BYTES;
    own.saturating_mul(3)
        .saturating_add(of_others.saturating_mul(2))
        .min(own.saturating_mul(10))
        .max(LEAST_BYTES)
}

/// The sizes of a cluster's shards.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grain {
    pub mean: u64,
    pub largest: u64,
}

impl Grain {
    /// How much of `room` placement can be sure to fill, since shards move whole. An outsized one is left out of
    /// account, because the others make way for it.
    pub fn fills(self, room: u64) -> u64 {
        let largest = self.largest.clamp(self.mean, self.mean.saturating_mul(2));
        room.checked_div(largest).map_or(room, |count| (count * self.mean).max(room.saturating_sub(largest)))
    }
}

/// Shares out `total` bytes by weight, within the limits of members, disks and zones. The shares add up to less if
/// there is no room for it all.
pub fn spread(holders: &[Holder], disk_limits: &[u64], zone_limits: &[u64], total: u64) -> Vec<u64> {
    let floats = |limits: &[u64]| Vec::from_iter(limits.iter().map(|&limit| limit as f64));
    let (mut disks, mut zones, mut left) = (floats(disk_limits), floats(zone_limits), total as f64);
    let mut shares = vec![0.0; holders.len()];
    let mut open: Vec<usize> = (0..holders.len()).filter(|&index| holders[index].weight > 0).collect();
    // All shares rise together until a limit is reached. Those that it bounds then stand still.
    while !open.is_empty() && left >= 1.0 {
        let (mut on_disk, mut in_zone) = (vec![0.0; disks.len()], vec![0.0; zones.len()]);
        for holder in open.iter().map(|&index| &holders[index]) {
            on_disk[holder.disk] += holder.weight as f64;
            in_zone[holder.zone] += holder.weight as f64;
        }
        let most_rise = |&index: &usize| {
            let Holder { zone, disk, weight, limit } = holders[index];
            let own = (limit as f64 - shares[index]) / weight as f64;
            own.min(disks[disk] / on_disk[disk]).min(zones[zone] / in_zone[zone]).max(0.0)
        };
        let bounds: Vec<f64> = open.iter().map(most_rise).collect();
        let rise = bounds.iter().copied().fold(left / in_zone.iter().sum::<f64>(), f64::min);
        for &index in &open {
            let (holder, bytes) = (holders[index], rise * holders[index].weight as f64);
            shares[index] += bytes;
            disks[holder.disk] -= bytes;
            zones[holder.zone] -= bytes;
            left -= bytes;
        }
        let mut bounds = bounds.into_iter();
        open.retain(|_| bounds.next().is_some_and(|bound| bound > rise * (1.0 + 1e-9)));
    }
    shares.into_iter().map(|share| share.round() as u64).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(free: u64, usage: Usage) -> DiskSpace {
        DiskSpace { id: 0, size: 1 << 40, free: LOG_RESERVE_BYTES + free, usage }
    }

    fn holders(places: &[(usize, usize, u64)]) -> Vec<Holder> {
        places.iter().map(|&(zone, disk, weight)| Holder { zone, disk, weight, limit: u64::MAX }).collect()
    }

    #[test]
    fn logs_that_are_kept_for_backups_leave_room_for_writes() {
        let logs = [(60 << 20, ShardId(0)), (1 << 20, ShardId(1)), (30 << 20, ShardId(2))];
        let dropped = |spare: u64| disk(spare << 20, Usage::default()).logs_without_room(logs);
        assert_eq!([200, 100, 0].map(dropped), [vec![], vec![ShardId(0)], vec![ShardId(2), ShardId(0)]]);
    }

    #[test]
    fn other_programs_files_make_a_disk_smaller_and_not_fuller() {
        let nearly_taken = disk(900, Usage { data: 200, reserved: 50, largest_shard: 100 });
        assert_eq!((nearly_taken.capacity(), nearly_taken.room(Limit::Move)), (1000, 600));
        assert_eq!(nearly_taken.fullness_with(0), 0.2);
    }

    #[test]
    fn a_reservation_counts_until_it_is_released_and_an_installed_copy_stays() {
        let mut account = Account::default();
        account.set_volume_size(1000);
        let reserve = |account: &mut Account, copy: u16| {
            account.reserve(copy.into(), (ShardId(copy), 400), Uncounted::default(), Purpose::Move, |usage| {
                disk(1 << 30, usage)
            })
        };
        assert_eq!(
            [1, 2, 3].map(|copy| reserve(&mut account, copy)),
            [Ok(()), Ok(()), Err(Shortage::Volume)]
        );
        account.installed(1);
        assert_eq!(reserve(&mut account, 3), Err(Shortage::Volume));
        account.release(2);
        assert_eq!(reserve(&mut account, 3), Ok(()));
    }

    #[test]
    fn a_shard_that_replaces_its_own_old_files_counts_once() {
        let mut account = Account::default();
        account.set_volume_size(1000);
        account.set_held([(ShardId(1), 700)]);
        assert_eq!(
            account.reserve(1, (ShardId(1), 700), Uncounted::default(), Purpose::Move, |usage| disk(
                1 << 30,
                usage
            )),
            Ok(())
        );
    }

    #[test]
    fn a_repair_may_take_room_that_a_move_must_leave_and_others_reservations_count() {
        let reserve = |bytes, purpose| {
            let others = Usage { data: 700, reserved: 100, largest_shard: 200 };
            let publish = |own| disk(500, [own, others].into_iter().sum());
            Account::default().reserve(1, (ShardId(1), bytes), Uncounted::default(), purpose, publish)
        };
        assert_eq!([50, 51].map(|bytes| reserve(bytes, Purpose::Move)), [Ok(()), Err(Shortage::Disk)]);
        assert_eq!([150, 151].map(|bytes| reserve(bytes, Purpose::Repair)), [Ok(()), Err(Shortage::Disk)]);
    }

    #[test]
    fn a_repair_may_borrow_room_if_what_it_replaces_pays_that_back() {
        const MIB: u64 = 1 << 20;
        // The shard has 100 MiB.
        let takes = |purpose, [free, reserved, files, log]: [u64; 4]| {
            let mut account = Account::default();
            account.set_held([(ShardId(1), files * MIB)]);
            let others = Usage { data: 200 * MIB, reserved: reserved * MIB, largest_shard: 0 };
            let publish = |own| DiskSpace { free: free * MIB, ..disk(0, [own, others].into_iter().sum()) };
            let uncounted = Uncounted { arrived: 0, log: log * MIB };
            account.reserve(1, (ShardId(1), 100 * MIB), uncounted, purpose, publish).is_ok()
        };
        for taken in [[132, 0, 0, 100], [132, 0, 100, 0], [300, 0, 0, 50], [196, 64, 0, 100]] {
            assert!(takes(Purpose::Repair, taken) && !takes(Purpose::Move, taken), "{taken:?}");
        }
        for refused in
            [[131, 0, 0, 900], [132, 0, 0, 99], [300, 0, 0, 40], [195, 64, 0, 100], [300, 65, 0, 100]]
        {
            assert!(!takes(Purpose::Repair, refused), "{refused:?}");
        }
    }

    #[test]
    fn a_copy_that_is_resumed_needs_the_same_room_as_at_its_start() {
        let reserve = |free: u64, arrived| {
            let publish = |own| disk(free - arrived, own);
            Account::default().reserve(
                1,
                (ShardId(1), 850),
                Uncounted { arrived, log: 0 },
                Purpose::Move,
                publish,
            )
        };
        for arrived in [0, 800, 850] {
            assert_eq!([reserve(1850, arrived), reserve(1849, arrived)], [Ok(()), Err(Shortage::Disk)]);
        }
    }

    #[test]
    fn a_zone_holds_one_copy_at_most_so_its_room_does_not_help_a_small_zone() {
        let members = holders(&[(0, 0, 1), (0, 0, 1), (0, 0, 2), (1, 0, 1), (2, 0, 1)]);
        assert_eq!(spread(&members, &[u64::MAX], &[100; 3], 300), [25, 25, 50, 100, 100]);
    }

    #[test]
    fn a_full_disk_passes_its_part_on_and_what_fits_nowhere_is_left_over() {
        let members = holders(&[(0, 0, 1), (1, 0, 1), (2, 1, 1), (3, 2, 1)]);
        assert_eq!(spread(&members, &[120, 500, 500], &[100; 4], 300), [60, 60, 90, 90]);
        assert_eq!(spread(&members, &[60, 500, 500], &[100; 4], 300), [30, 30, 100, 100]);
    }
}
