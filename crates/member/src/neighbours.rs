//! Shares a host's copy bandwidth among the clusters that are copying into it.
//!
//! Each leader sets its receivers' allowances as if its cluster were alone. The receivers post them on a board,
//! one file in the host's memory, and each works out its own share from what it reads there. Nobody locks the
//! board or waits for anyone, and a notice lapses by itself, so a frozen or killed process holds nothing up.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::{Buf, BufMut};
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::{ClusterId, MemberId};

use crate::copies::Copies;

const FORMAT: u32 = 1;
const SLOTS: usize = 512;
const SLOT_BYTES: usize = 32;
/// Three heartbeats, at each of which a receiver posts again.
const NOTICE_LASTS: Duration = Duration::from_millis(750);
/// At less than this, the leader could take a receiver for stuck.
const LEAST_SHARE: u64 = 512 << 10;
const UNCAPPED: u64 = u64::MAX;

/// Holds a member's copies to its share of what the leader last allowed.
pub struct Allowance {
    neighbours: Neighbours,
    /// `None` is no cap.
    bytes_per_second: Option<u64>,
    fixed: bool,
    received_bytes: u64,
}

impl Allowance {
    pub fn new(launch: &MemberLaunch) -> Self {
        let neighbours =
            Neighbours::new(&launch.marks.with_file_name("copies"), launch.cluster, launch.member);
        Self { neighbours, bytes_per_second: None, fixed: false, received_bytes: 0 }
    }

    pub fn set(&mut self, copies: &Copies, bytes_per_second: Option<u64>, fixed: bool) {
        (self.bytes_per_second, self.fixed) = (bytes_per_second, fixed);
        self.apply(copies);
    }

    /// Due at each heartbeat. Short copies can start and end between two.
    pub fn review(&mut self, copies: &Copies) {
        let before = std::mem::replace(&mut self.received_bytes, copies.received_bytes());
        if copies.is_receiving() || before != self.received_bytes {
            self.apply(copies);
        }
    }

    fn apply(&self, copies: &Copies) {
        copies.pace(match self.fixed {
            true => self.bytes_per_second,
            false => self.neighbours.share_of(self.bytes_per_second, SystemTime::now()),
        });
    }
}

#[derive(Clone, Copy)]
struct Notice {
    cluster: ClusterId,
    member: MemberId,
    bytes_per_second: u64,
    posted_millis: u64,
}

impl Notice {
    fn encode(self) -> Vec<u8> {
        let mut slot = Vec::with_capacity(SLOT_BYTES);
        slot.put_u32_le(FORMAT);
        slot.put_u32_le(self.member.0);
        slot.put_u64_le(self.cluster.0);
        slot.put_u64_le(self.bytes_per_second);
        slot.put_u64_le(self.posted_millis);
        slot
    }

    fn decode(mut slot: &[u8]) -> Option<Notice> {
        (slot.get_u32_le() == FORMAT).then(|| Notice {
            member: MemberId(slot.get_u32_le()),
            cluster: ClusterId(slot.get_u64_le()),
            bytes_per_second: slot.get_u64_le(),
            posted_millis: slot.get_u64_le(),
        })
    }
}

/// One member's access to its host's board.
struct Neighbours {
    board: PathBuf,
    cluster: ClusterId,
    member: MemberId,
}

impl Neighbours {
    fn new(board: &Path, cluster: ClusterId, member: MemberId) -> Self {
        Self { board: board.into(), cluster, member }
    }

    /// Says that this member is receiving copies, and returns how much of its allowance it may use. `None` is no
    /// cap. Without a board it uses all.
    fn share_of(&self, allowance: Option<u64>, now: SystemTime) -> Option<u64> {
        let own = Notice {
            cluster: self.cluster,
            member: self.member,
            bytes_per_second: allowance.unwrap_or(UNCAPPED),
            posted_millis: now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64,
        };
        let others = self.post(own).unwrap_or_default();
        Some(share(own, &others)).filter(|share| *share != UNCAPPED)
    }

    /// Returns the others' notices. If two members take one slot, the loser takes another at its next post.
    fn post(&self, own: Notice) -> io::Result<Vec<Notice>> {
        let board = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.board)?;
        let mut slots = current_notices(&board, own.posted_millis)?;
        let is_own = |notice: Notice| (notice.cluster, notice.member) == (own.cluster, own.member);
        let start = (own.cluster.0 % SLOTS as u64) as usize + own.member.0 as usize;
        let free = || (start..start + SLOTS).map(|slot| slot % SLOTS).find(|&slot| slots[slot].is_none());
        if let Some(slot) = slots.iter().position(|slot| slot.is_some_and(is_own)).or_else(free) {
            board.write_all_at(&own.encode(), (slot * SLOT_BYTES) as u64)?;
            slots[slot] = None;
        }
        Ok(slots.into_iter().flatten().collect())
    }
}

/// One for each slot. After a jump of the clock, either way, all notices have lapsed.
fn current_notices(board: &File, now_millis: u64) -> io::Result<Vec<Option<Notice>>> {
    let mut bytes = Vec::with_capacity(SLOTS * SLOT_BYTES);
    board.take((SLOTS * SLOT_BYTES) as u64).read_to_end(&mut bytes)?;
    bytes.resize(SLOTS * SLOT_BYTES, 0);
    let is_current =
        |notice: &Notice| Duration::from_millis(notice.posted_millis.abs_diff(now_millis)) < NOTICE_LASTS;
    Ok(bytes.chunks_exact(SLOT_BYTES).map(|slot| Notice::decode(slot).filter(is_current)).collect())
}

/// The host is taken to bear the most that any one cluster with a cap is allowed on it. Clusters get equal parts
/// of that, and what one doesn't ask for goes to the rest.
fn share(own: Notice, others: &[Notice]) -> u64 {
    let mut demands: BTreeMap<ClusterId, u64> = BTreeMap::new();
    for notice in others.iter().chain([&own]) {
        let demand = demands.entry(notice.cluster).or_default();
        *demand = demand.saturating_add(notice.bytes_per_second);
    }
    let bandwidth = demands.values().copied().filter(|demand| *demand != UNCAPPED).max();
    let Some(bandwidth) = bandwidth.filter(|_| demands.len() > 1) else { return own.bytes_per_second };
    let receivers = 1 + others.iter().filter(|notice| notice.cluster == own.cluster).count() as u64;
    let part = largest_part(bandwidth, demands.into_values().collect());
    (part / receivers).max(LEAST_SHARE).min(own.bytes_per_second)
}

/// The most that anyone gets when `total` is shared max-min fairly.
fn largest_part(mut total: u64, mut demands: Vec<u64>) -> u64 {
    demands.sort_unstable();
    let mut part = total;
    for (served, demand) in demands.iter().enumerate() {
        part = (total / (demands.len() - served) as u64).min(*demand);
        total -= part;
    }
    part
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    struct Host {
        memory: tempfile::TempDir,
        now: SystemTime,
    }

    impl Host {
        fn new() -> Host {
            Host { memory: tempfile::tempdir().unwrap(), now: SystemTime::now() }
        }

        /// Each receiver is a cluster, a member and an allowance in MiB/s. Returns the shares once all have posted.
        fn shares(&self, receivers: &[(u64, u32, Option<u64>)]) -> Vec<Option<u64>> {
            let share = |&(cluster, member, allowance): &(u64, u32, Option<u64>)| {
                let neighbours = Neighbours::new(&self.board(), ClusterId(cluster), MemberId(member));
                neighbours.share_of(allowance.map(|mib| mib * MIB), self.now).map(|bytes| bytes / MIB)
            };
            receivers.iter().map(share).for_each(drop);
            receivers.iter().map(share).collect()
        }

        fn board(&self) -> PathBuf {
            self.memory.path().join("board")
        }
    }

    #[test]
    fn a_cluster_alone_gets_what_its_leader_allows() {
        assert_eq!(Host::new().shares(&[(1, 1, Some(40)), (1, 2, Some(36))]), [Some(40), Some(36)]);
        assert_eq!(Host::new().shares(&[(1, 1, None), (1, 2, Some(36))]), [None, Some(36)]);
    }

    #[test]
    fn clusters_get_equal_parts_however_many_members_they_have_here() {
        let receivers = [(1, 1, Some(40)), (1, 2, Some(40)), (1, 3, Some(40)), (2, 1, Some(100))];
        assert_eq!(Host::new().shares(&receivers), [Some(20), Some(20), Some(20), Some(60)]);
    }

    #[test]
    fn what_a_slow_cluster_leaves_goes_to_the_others() {
        let receivers = [(1, 1, Some(10)), (2, 1, Some(100)), (3, 1, Some(90))];
        assert_eq!(Host::new().shares(&receivers), [Some(10), Some(45), Some(45)]);
    }

    #[test]
    fn a_cluster_without_clients_keeps_to_the_pace_of_one_that_has_some() {
        assert_eq!(Host::new().shares(&[(1, 1, None), (2, 1, Some(80))]), [Some(40), Some(40)]);
        assert_eq!(Host::new().shares(&[(1, 1, None), (2, 1, None)]), [None, None]);
    }

    #[test]
    fn a_frozen_or_killed_neighbour_soon_stops_counting() {
        let mut host = Host::new();
        assert_eq!(host.shares(&[(1, 1, Some(80)), (2, 1, Some(80))]), [Some(40), Some(40)]);
        host.now += NOTICE_LASTS;
        assert_eq!(host.shares(&[(1, 1, Some(80))]), [Some(80)]);
    }

    #[test]
    fn copies_go_on_with_a_board_that_is_garbled_full_or_missing() {
        let host = Host::new();
        std::fs::write(host.board(), vec![1; 3 * SLOTS * SLOT_BYTES + 5]).unwrap();
        assert_eq!(host.shares(&[(1, 1, Some(80))]), [Some(80)]);

        let crowd: Vec<_> = (0..SLOTS as u64 + 10).map(|cluster| (cluster, 1, Some(2048))).collect();
        assert!(host.shares(&crowd).iter().all(|share| matches!(share, Some(3 | 4))));

        let lost = Neighbours::new(&host.board().join("nowhere"), ClusterId(1), MemberId(1));
        assert_eq!(lost.share_of(Some(MIB), host.now), Some(MIB));
    }
}
