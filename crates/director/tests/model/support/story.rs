//! The verbs that tests tell their stories with.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_director::Settings;
use ebb_model::Member;
use ebb_protocol::admin::{AdminReply, Change, MemberSpec, Policy, Refusal};
use ebb_protocol::map::{Epoch, Replica};
use ebb_protocol::{DiskId, MemberId, ShardId};
use ebb_storage::MemoryDisk;
use rand::Rng;

use super::{Cluster, STEP, Totals, reaches};

pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

impl Cluster {
    /// `zones` has the number of members in zones a, b, c and so on.
    pub fn new(zones: &[usize], shards: u32, shard_bytes: u64) -> Self {
        Self::empty(0, Settings::default()).create(zones, shards, shard_bytes)
    }

    pub fn create(mut self, zones: &[usize], shards: u32, shard_bytes: u64) -> Self {
        self.sizes = (0..shards).map(|_| shard_bytes * self.random.random_range(95..=105) / 100).collect();
        self.grow(zones);
        self.change(Change::CreateShards { count: shards });
        self.settle();
        for (shard, bytes) in (0..).zip(self.sizes.clone()) {
            self.pad(ShardId(shard), bytes);
        }
        // Members tell a new leader their sizes.
        self.change_leader();
        self.run_for(millis(100));
        self.totals = Totals::default();
        self
    }

    /// Admits members without starting them.
    pub fn admit(&mut self, zones: &[usize]) -> Vec<MemberId> {
        let mut specs = Vec::new();
        for (zone, count) in ('a'..).zip(zones) {
            for _ in 0..*count {
                let id = MemberId((self.members.len() + specs.len()) as u32 + 1);
                let spec = MemberSpec {
                    id,
                    zone: zone.into(),
                    host: format!("{zone}-{id}"),
                    capacity_bytes: 1024 * GIB,
                };
                specs.push(spec);
            }
        }
        self.add_members(specs.clone());
        specs.into_iter().map(|spec| spec.id).collect()
    }

    pub fn grow(&mut self, zones: &[usize]) -> Vec<MemberId> {
        let newcomers = self.admit(zones);
        newcomers.iter().for_each(|member| self.start(*member));
        self.run_for(millis(30));
        newcomers
    }

    pub fn in_zone(&self, zone: char) -> Vec<MemberId> {
        let members = self.members.values().filter(|member| member.spec.zone.starts_with(zone));
        members.map(|member| member.spec.id).collect()
    }

    /// The last members of each zone.
    pub fn pick(&self, counts: &[usize]) -> BTreeSet<MemberId> {
        ('a'..)
            .zip(counts)
            .flat_map(|(zone, count)| self.in_zone(zone).into_iter().rev().take(*count))
            .collect()
    }

    /// As after a reboot of its host, so that it can't be a shard's only witness.
    pub fn start(&mut self, member: MemberId) {
        self.member(member).high_water = None;
        self.member(member).commits.clear();
        self.0.start(member);
    }

    pub fn kill(&mut self, member: MemberId) {
        self.0.kill(member);
        self.read_shards_of(member);
    }

    pub fn wipe(&mut self, member: MemberId) {
        self.kill(member);
        (self.member(member).map_version, self.member(member).neighbours_commits) = Default::default();
        self.member(member).disk = MemoryDisk::empty(DiskId(self.random.random()));
    }

    /// Changes a member in a way that primaries may come to notice.
    pub fn disturb(&mut self, member: MemberId, fault: impl FnOnce(&mut Member)) {
        fault(self.member(member));
        self.read_shards_of(member);
    }

    /// A primary misses a replica only when it has asked it for something.
    fn read_shards_of(&mut self, member: MemberId) {
        let shards = self.map.records().filter(|record| record.names(member));
        for slot in Vec::from_iter(shards.map(|record| *self.map.sharding().slots(record.id).start())) {
            self.read(slot);
        }
    }

    /// None of its replica's files can be read.
    pub fn damage(&mut self, member: MemberId, shard: ShardId) {
        self.store(member).damage(shard);
        self.store(member).scrub();
    }

    /// Kills every process, the leader too, and starts them in a random order over `spread`.
    pub fn restart_all(&mut self, spread: Duration) {
        let running = self.members.iter().filter(|(_, member)| member.process.is_some());
        let running: Vec<MemberId> = running.map(|(id, _)| *id).collect();
        let mut starts = BTreeSet::new();
        for member in running {
            self.stop(member);
            starts.insert((self.now + spread.mul_f64(self.random.random()), member));
        }
        self.change_leader();
        for (at, member) in starts {
            let wait = at.saturating_sub(self.now);
            self.run_for(wait);
            self.start(member);
        }
    }

    pub fn step(&mut self) {
        self.run_for(STEP);
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            if self.now > start + seconds(200) {
                let unsettled =
                    self.map.records().find(|it| !it.is_settled() || !it.copies.is_empty()).cloned();
                panic!("no progress: {:?}\n{unsettled:?}", self.observe().blocked);
            }
            self.step();
        }
        self.now - start
    }

    /// Runs until every shard is fully replicated and nothing is left to move.
    #[track_caller]
    pub fn settle(&mut self) -> Duration {
        let start = self.now;
        loop {
            self.run_until(|cluster| {
                cluster.is_whole() && cluster.map.records().all(|it| it.copies.is_empty())
            });
            let observation = self.observe();
            if observation.balanced && observation.shards.fully_replicated == self.sizes.len() {
                return self.now - start;
            }
            assert!(self.now < start + seconds(200), "never balanced: {:?}", observation.blocked);
        }
    }

    pub fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.map.records().filter_map(|record| record.active.as_ref().map(|active| &active.epoch))
    }

    pub fn epoch_changes(&self) -> u64 {
        self.epochs().map(|epoch| epoch.number - 1).sum()
    }

    fn all_answer(&self, epoch: &Epoch) -> bool {
        let answers = |replica: &Replica| {
            let process = self.members[&replica.member].process.as_ref();
            reaches(self, epoch.primary, replica.member) && process.is_some_and(|it| it.boot == replica.boot)
        };
        epoch.replicas.iter().all(answers)
    }

    pub fn is_readable(&self) -> bool {
        self.epochs().filter(|epoch| self.all_answer(epoch) && self.members[&epoch.primary].runs()).count()
            == self.sizes.len()
    }

    /// Of slot 0.
    pub fn answers_a_read(&mut self) -> bool {
        let before = self.latencies.len();
        self.read(0);
        self.run_for(seconds(1));
        self.latencies.len() > before
    }

    pub fn is_writable(&self) -> bool {
        self.epochs().all(Epoch::takes_writes) && self.is_readable()
    }

    pub fn is_whole(&self) -> bool {
        self.map.records().all(|record| record.is_settled()) && self.is_writable()
    }

    pub fn bytes_on(&self, members: &BTreeSet<MemberId>) -> u64 {
        let copies = |epoch: &Epoch| {
            epoch.replicas.iter().filter(|it| it.full && members.contains(&it.member)).count()
        };
        self.epochs().zip(&self.sizes).map(|(epoch, bytes)| copies(epoch) as u64 * bytes).sum()
    }

    pub fn exclude(&mut self, members: &BTreeSet<MemberId>) {
        let if_version = self.observe().exclusion_version;
        self.change(Change::Exclude { if_version, members: members.clone() });
    }

    /// Waits for nothing but the comparisons that follow repairs.
    pub fn prove_and_retire(&mut self, leavers: &BTreeSet<MemberId>) -> AdminReply {
        let until = self.now + seconds(10);
        loop {
            match self.try_change(Change::ProveAndRetire(leavers.clone())) {
                AdminReply::Refused(Refusal::Waiting(why))
                    if why.ends_with("being compared") && self.now < until =>
                {
                    self.run_for(millis(50))
                }
                reply => return reply,
            }
        }
    }

    pub fn set_policy(&mut self, policy: Policy) {
        self.change(Change::SetPolicy(policy));
    }

    #[track_caller]
    pub fn assert_blocked_by(&mut self, words: &str) {
        let blocked = self.observe().blocked;
        assert!(blocked.iter().any(|reason| reason.text.contains(words)), "no {words:?} in {blocked:?}");
    }

    /// The most that a member holds and leads, in parts of its zone's mean and the cluster's.
    pub fn skew(&mut self) -> (f64, f64) {
        let mut members = self.observe().members;
        members.retain(|member| member.replicas > 0);
        let over_mean = |values: Vec<u64>| {
            (values.iter().max().unwrap() * values.len() as u64) as f64 / values.iter().sum::<u64>() as f64
        };
        members.sort_by_key(|member| member.spec.zone.clone());
        let zones = members.chunk_by(|a, b| a.spec.zone == b.spec.zone);
        let bytes = zones.map(|zone| over_mean(zone.iter().map(|member| member.bytes).collect()));
        (bytes.fold(1.0, f64::max), over_mean(members.iter().map(|member| member.primaries as u64).collect()))
    }

    /// The mean number of peers that a member exchanges writes with.
    pub fn scatter(&self) -> f64 {
        let links =
            self.epochs().flat_map(|epoch| epoch.replicas.iter().map(|it| (epoch.primary, it.member)));
        let links = links.flat_map(|(primary, member)| [(primary, member), (member, primary)]);
        let (own, others): (BTreeSet<_>, BTreeSet<_>) = links.partition(|(first, second)| first == second);
        others.len() as f64 / own.len() as f64
    }
}
