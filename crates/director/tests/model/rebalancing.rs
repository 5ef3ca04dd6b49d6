//! What must move no data: splits, sizes that are late or that wander, and a load that doesn't last.

use std::collections::BTreeSet;

use ebb_protocol::admin::{Change, Hindrance, Policy};
use ebb_protocol::capacity::{DiskSpace, LOG_RESERVE_BYTES, Usage};
use ebb_protocol::control::{Heartbeat, ReplicaSize, Report};
use ebb_protocol::cost::Costs;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, GIB, MIB, millis, seconds};

impl Cluster {
    fn primary_of(&self, shard: ShardId) -> MemberId {
        self.epochs().nth(shard.0.into()).unwrap().primary
    }

    fn size_now(&self, shard: ShardId, bytes: u64) -> ReplicaSize {
        ReplicaSize { shard, depth: self.map.sharding().depth(shard).unwrap(), bytes, backlog_bytes: 0 }
    }

    fn report_size(&mut self, size: ReplicaSize) {
        let primary = self.primary_of(size.shard);
        let free = self.members[&primary].disk_free_bytes;
        let disk = DiskSpace { id: primary.0, size: free, free, ..DiskSpace::default() };
        self.report(
            primary,
            Report::Heartbeat(Heartbeat { sizes: vec![size], disk, ..Heartbeat::default() }),
        );
    }

    fn resize(&mut self, shard: ShardId, bytes: u64) {
        self.sizes[usize::from(shard.0)] = bytes;
        self.pad(shard, bytes);
        self.report_size(self.size_now(shard, bytes));
    }

    /// Splits an eighth of the shards, as the operator does. Returns their sizes from before.
    fn split_some(&mut self) -> Vec<ReplicaSize> {
        let (mut sharding, mut whole) = (self.map.sharding(), Vec::new());
        for _ in 0..sharding.count().next_power_of_two().max(sharding.count() + 1) / 16 {
            let parent = sharding.next_to_split().unwrap();
            let bytes = self.sizes[usize::from(parent.0)];
            whole.push(self.size_now(parent, bytes));
            self.sizes[usize::from(parent.0)] = bytes / 2;
            self.sizes.push(bytes / 2);
            sharding = sharding.with_count(sharding.count() + 1);
        }
        self.change(Change::SplitShards { count: sharding.count() as u32 });
        whole
    }
}

#[test]
fn splits_move_no_data_though_only_some_shards_have_reported_their_first_rows() {
    let mut cluster = Cluster::new(&[2; 5], 16, 0);
    (0..8).for_each(|shard| cluster.resize(ShardId(shard), 128 << 10));
    while cluster.sizes.len() < 128 {
        cluster.split_some();
        cluster.settle();
    }
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn splits_move_no_data_though_sizes_from_before_them_arrive_late() {
    let mut cluster = Cluster::new(&[6; 5], 256, 256 * MIB);
    while cluster.sizes.len() < 512 {
        let whole = cluster.split_some();
        whole.iter().for_each(|size| cluster.report_size(*size));
        cluster.settle();
    }
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn garbage_that_comes_and_goes_moves_no_data_and_lasting_growth_does() {
    let mut cluster = Cluster::new(&[3; 5], 128, GIB);
    let swell = |cluster: &mut Cluster, member: MemberId, percent: u64| {
        for shard in cluster.store(member).shards() {
            cluster.resize(shard, GIB * percent / 100);
        }
        cluster.run_for(seconds(35));
    };
    for member in cluster.ids().into_iter().take(3) {
        swell(&mut cluster, member, 130);
        swell(&mut cluster, member, 100);
    }
    assert_eq!(cluster.totals.copied_bytes, 0);
    swell(&mut cluster, MemberId(1), 200);
    cluster.settle();
    assert!(cluster.skew().0 < 1.3 && cluster.totals.copied_bytes > 0);
}

#[test]
fn a_stand_in_needs_no_room_to_compact_the_shard_whose_log_it_takes() {
    let mut cluster = Cluster::new(&[2, 1, 1], 1, 100 * MIB);
    let holds_it = |member: &MemberId| cluster.members[member].is_full(ShardId(0));
    let (replicas, others): (Vec<_>, Vec<_>) = cluster.in_zone('a').into_iter().partition(holds_it);
    cluster.kill(replicas[0]);
    cluster.run_for(seconds(1));
    assert!(cluster.is_writable());

    // Another cluster's small shards have taken it to 95%. Zone b's disk is full, so nothing could stand in for it.
    let is_refused_with = |cluster: &mut Cluster, member: MemberId| {
        let usage = Usage { data: 950 * MIB, reserved: 0, largest_shard: MIB };
        let disk = DiskSpace { id: member.0, size: 2 * GIB, free: LOG_RESERVE_BYTES + 51 * MIB, usage };
        let full = DiskSpace { id: 99, size: GIB, free: LOG_RESERVE_BYTES + 200 * MIB, usage };
        let full = DiskSpace { usage: Usage { largest_shard: 200 * MIB, ..usage }, ..full };
        for _ in 0..30 {
            for (member, disk) in [(member, disk), (cluster.in_zone('b')[0], full)] {
                cluster.heartbeat_after(member, seconds(15));
                cluster.report(member, Report::Heartbeat(Heartbeat { disk, ..Heartbeat::default() }));
            }
            cluster.run_for(millis(10));
        }
        cluster.observe().blocked.iter().any(|blockage| blockage.kind == Hindrance::Full)
    };
    assert!(!is_refused_with(&mut cluster, others[0]));
    let replica = cluster.in_zone('c')[0];
    assert!(is_refused_with(&mut cluster, replica));
}

#[test]
fn primaries_are_shared_by_number_again_once_a_skewed_load_has_ended() {
    let mut cluster = Cluster::new(&[4; 5], 256, MIB);
    let led = |cluster: &Cluster| {
        Vec::from_iter(
            cluster.members.keys().map(|id| cluster.epochs().filter(|it| it.primary == *id).count()),
        )
    };
    let pass = |cluster: &mut Cluster, time| {
        let end = cluster.now + time;
        cluster.run_until(|cluster| cluster.now >= end);
    };
    for _ in 0..40 {
        let primary = cluster.primary_of(ShardId(0));
        let free = cluster.members[&primary].disk_free_bytes;
        let disk = DiskSpace { id: primary.0, size: free, free, ..DiskSpace::default() };
        let requests = (0..256).map(|shard| (ShardId(shard), 300 / (1 + u32::from(shard)))).collect();
        cluster.report(primary, Report::Heartbeat(Heartbeat { requests, disk, ..Heartbeat::default() }));
        pass(&mut cluster, seconds(1));
    }
    assert_eq!(led(&cluster).into_iter().min(), Some(1), "the hottest shard has a member to itself");
    pass(&mut cluster, seconds(120));
    assert!(led(&cluster).iter().all(|led| (10..=16).contains(led)), "{:?}", led(&cluster));
}

impl Cluster {
    fn holders(&self) -> Vec<BTreeSet<MemberId>> {
        self.epochs().map(|epoch| epoch.replicas.iter().map(|it| it.member).collect()).collect()
    }

    /// Writes go to these shards alone.
    fn write_to(&mut self, hot: &[ShardId], time: u64) {
        for _ in 0..time {
            let member = self.primary_of(hot[0]);
            let free = self.members[&member].disk_free_bytes;
            let disk = DiskSpace { id: member.0, size: free, free, ..DiskSpace::default() };
            let requests = hot.iter().map(|shard| (*shard, 1000)).collect();
            self.report(member, Report::Heartbeat(Heartbeat { requests, disk, ..Heartbeat::default() }));
            self.report(
                member,
                Report::Costs(hot.iter().map(|it| (*it, Costs::of_one(true, 300, 5))).collect()),
            );
            let end = self.now + seconds(1);
            self.run_until(|cluster| cluster.now >= end);
        }
    }

    fn most_held_of(&self, hot: &[ShardId]) -> usize {
        let holders = self.holders();
        let held = |member| hot.iter().filter(|shard| holders[usize::from(shard.0)].contains(member)).count();
        self.members.keys().map(held).max().unwrap()
    }
}

#[test]
fn hot_shards_leave_a_member_that_stays_busy_and_no_set_is_added() {
    let mut cluster = Cluster::new(&[3; 5], 256, MIB);
    let (before, first) = (cluster.holders(), cluster.primary_of(ShardId(0)));
    let on_the_first = (0..256).filter(|shard| before[usize::from(*shard)].contains(&first));
    let hot = Vec::from_iter(on_the_first.take(12).map(ShardId));
    cluster.write_to(&hot, 50);
    assert_eq!(cluster.holders(), before, "a brief load moves only primaries");

    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    cluster.write_to(&hot, 100);
    assert_eq!(cluster.holders(), before, "a paused cluster moves nothing");

    cluster.set_policy(Policy::default());
    cluster.write_to(&hot, 240);
    let after = cluster.holders();
    assert!(cluster.most_held_of(&hot) <= 4, "{} of 12", cluster.most_held_of(&hot));
    assert_eq!(BTreeSet::from_iter(&after), BTreeSet::from_iter(&before));
    cluster.write_to(&hot, 180);
    assert_eq!(cluster.holders(), after);
}
