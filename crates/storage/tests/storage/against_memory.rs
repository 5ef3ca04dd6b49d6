//! The same random calls, restarts and crashes go to a `DiskStore` and a `MemoryStore`, which must agree.
//! `EBB_STORAGE_SEEDS=2000` makes it a long run.

use ebb_protocol::log::{Effect, Entry, Position};
use ebb_protocol::store::Store;
use ebb_protocol::value::{Header, Value};
use ebb_protocol::{BootId, DiskId, ShardId};
use ebb_storage::{Limits, MemoryDisk, MemoryStore};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{Home, Running, TINY, at, copy};

const SHARDS: u16 = 3;
const KEYS: u64 = 150;

#[test]
fn the_disk_store_agrees_with_the_memory_store() {
    let seeds = std::env::var("EBB_STORAGE_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (home, source_home) = (Home::in_memory(), Home::in_memory());
        let mut pair = Pair::new(&home, &source_home, seed);
        for _ in 0..1000 {
            pair = pair.step();
        }
        pair.restart(true).compare_all();
    }
}

struct Pair<'a> {
    home: &'a Home,
    limits: Limits,
    disk: Running,
    memory: MemoryStore,
    source: Running,
    /// What each shard's primary has. A replica's committed entries are always a part of it.
    histories: Vec<Vec<Entry>>,
    /// For each shard, the index up to which its history is final.
    decided: Vec<u64>,
    epoch: u64,
    rng: StdRng,
}

impl<'a> Pair<'a> {
    fn new(home: &'a Home, source_home: &Home, seed: u64) -> Self {
        let limits = Limits { held_log_bytes: [0, 8 << 10, 1 << 20][seed as usize % 3], ..TINY };
        Self {
            home,
            limits,
            disk: home.open(limits),
            memory: MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(0)),
            source: source_home.open(TINY),
            histories: vec![Vec::new(); SHARDS.into()],
            decided: vec![0; SHARDS.into()],
            epoch: 1,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    fn step(mut self) -> Self {
        // The last shard is written rarely, so that its entries grow old in the log.
        let shard = ShardId(if self.rng.random_ratio(1, 15) { 2 } else { self.rng.random_range(0..2) });
        match self.rng.random_range(0..200) {
            0..80 => self.append(shard),
            80..125 => self.commit(shard),
            125..160 => self.sync(),
            160..168 => self.disk.store.hold_log(shard, self.rng.random()),
            168..174 => self.change_primary(shard),
            174..177 => self.install(shard),
            177..179 => self.become_stand_in(shard),
            179..182 => return self.restart(true),
            182..185 => return self.restart(false),
            _ => self.compare(shard),
        }
        self
    }

    fn history(&mut self, shard: ShardId) -> &mut Vec<Entry> {
        &mut self.histories[usize::from(shard.0)]
    }

    fn position(&mut self, shard: ShardId, index: u64) -> Position {
        index.checked_sub(1).map_or(Position::default(), |place| self.history(shard)[place as usize].position)
    }

    /// How far the replica's log agrees with the history.
    fn agreed(&mut self, shard: ShardId) -> u64 {
        let log = self.memory.state(shard).log.clone();
        let agreed = self.history(shard).iter().rev().find(|entry| log.contains(entry.position));
        agreed.map_or(0, |entry| entry.position.index)
    }

    fn append(&mut self, shard: ShardId) {
        for _ in 0..self.rng.random_range(1..6) {
            let first_key = self.rng.random_range(0..KEYS);
            let effects = (first_key..KEYS.min(first_key + self.rng.random_range(0..4))).map(|key| {
                let longest = if self.rng.random_ratio(1, 50) { 9000 } else { 200 };
                let value = vec![self.rng.random::<u8>(); self.rng.random_range(0..longest)];
                let deadline = u64::MAX.unbounded_shr(value.len() as u32).try_into().ok();
                let header = Header { deadline, ..Header::default() };
                Effect {
                    key: key_named(key).into(),
                    value: self.rng.random_ratio(4, 5).then(|| Value { header, bytes: value.into() }),
                }
            });
            let effects: Vec<_> = effects.collect();
            let position = at(self.epoch, self.history(shard).len() as u64 + 1);
            let proof_nonce = self.rng.random_ratio(1, 20).then(|| self.rng.random());
            self.history(shard).push(Entry::new(position, &effects, proof_nonce));
        }
        let agreed = self.agreed(shard) as usize;
        let entries = self.history(shard)[agreed..].to_vec();
        self.disk.store.append(shard, &entries);
        self.memory.append(shard, &entries);
    }

    fn decide(&mut self, shard: ShardId, index: u64) {
        let decided = &mut self.decided[usize::from(shard.0)];
        *decided = index.max(*decided);
    }

    fn commit(&mut self, shard: ShardId) {
        let index = self.agreed(shard).saturating_sub(self.rng.random_range(0..3));
        self.decide(shard, index);
        self.disk.store.commit(shard, index);
        self.memory.commit(shard, index);
    }

    fn change_primary(&mut self, shard: ShardId) {
        let kept = self.rng.random_range(
            self.decided[usize::from(shard.0)]..=self.histories[usize::from(shard.0)].len() as u64,
        );
        self.history(shard).truncate(kept as usize);
        self.epoch += 1;
    }

    fn become_stand_in(&mut self, shard: ShardId) {
        let base = self.position(shard, self.decided[usize::from(shard.0)]);
        self.disk.store.discard(shard);
        self.memory.discard(shard);
        self.disk.store.start_log(shard, base);
        self.memory.start_log(shard, base);
    }

    fn install(&mut self, shard: ShardId) {
        // Below its base the disk's log would start again, and the two trim at different times.
        let oldest = self.disk.store.state(shard).log.base.index;
        let index = self.rng.random_range(oldest..=self.histories[usize::from(shard.0)].len() as u64);
        self.decide(shard, index);
        let entries = self.history(shard)[..index as usize].to_vec();
        self.source.store.discard(shard);
        for entries in entries.chunks(60) {
            self.source.store.append(shard, entries);
            self.source.store.commit(shard, index);
            self.source.sync();
        }
        let mut model = MemoryStore::open(MemoryDisk::empty(DiskId(2)), None, BootId(0));
        model.append(shard, &entries);
        model.commit(shard, index);
        self.memory.install(shard, model.export(shard, index).unwrap());
        let copy = copy(&mut self.source, &mut self.disk, shard);
        self.disk.store.install(shard, copy);
        self.sync();
    }

    /// Also waits until installed copies have caught up.
    fn sync(&mut self) {
        self.memory.sync_all();
        let memory = &self.memory;
        self.disk.until(|disk| {
            let is_caught_up =
                |shard| disk.state(ShardId(shard)).log_only == memory.state(ShardId(shard)).log_only;
            disk.synced() == disk.pending_sync() && (0..SHARDS).all(is_caught_up)
        });
        assert_eq!(self.disk.damaged, []);
    }

    /// Changes since the last `maintain` never reach the disk.
    fn restart(mut self, sync_first: bool) -> Self {
        if sync_first {
            self.sync();
        }
        let (last_boot, disk_id) = (self.disk.boot, self.disk.store.disk_id());
        drop(self.disk);
        self.disk = self.home.open(self.limits);
        assert!(self.disk.store.is_unbroken_since(last_boot) && self.disk.store.disk_id() == disk_id);
        let (disk, high_water) = self.memory.crash(0);
        self.memory = MemoryStore::open(disk, Some(high_water), BootId(self.rng.random()));
        for shard in (0..SHARDS).map(ShardId) {
            // Either may have kept a later commit point than the other.
            let committed = self.disk.store.state(shard).committed.max(self.memory.state(shard).committed);
            self.disk.store.commit(shard, committed);
            self.memory.commit(shard, committed);
        }
        self.sync();
        self.compare_all();
        self
    }

    fn compare_all(&mut self) {
        assert_eq!(self.disk.store.shards(), self.memory.shards());
        (0..SHARDS).for_each(|shard| self.compare(ShardId(shard)));
    }

    fn compare(&mut self, shard: ShardId) {
        let (disk, memory) = (&mut self.disk.store, &mut self.memory);
        let mut expected = memory.state(shard).clone();
        let base = disk.state(shard).log.base.index;
        if !expected.log_only {
            assert!(base <= expected.committed);
            expected.log.trim_up_to(base);
        }
        assert_eq!(*disk.state(shard), expected);
        let mut entries = Vec::new();
        while base + (entries.len() as u64) < expected.log.last().index {
            entries.extend(disk.entries(shard, base + 1 + entries.len() as u64, 3000).unwrap());
        }
        assert_eq!(entries, memory.entries(shard, base + 1, usize::MAX).unwrap());
        for key in (0..KEYS).map(key_named) {
            assert_eq!(disk.value(shard, key.as_bytes()), memory.value(shard, key.as_bytes()), "{key}");
        }
        if !expected.log_only {
            assert_eq!(scan_all(disk, shard, 17), scan_all(memory, shard, usize::MAX));
        }
    }
}

fn scan_all(store: &mut impl Store, shard: ShardId, limit: usize) -> Vec<bytes::Bytes> {
    let mut keys = Vec::new();
    let mut next_rank = Some(0);
    while let Some(rank) = next_rank {
        let page = store.scan(shard, rank, limit).unwrap();
        assert!(page.keys.len() <= limit);
        keys.extend(page.keys);
        next_rank = page.next_rank;
    }
    keys
}

fn key_named(number: u64) -> String {
    if number == 0 { String::new() } else { format!("key {number}") }
}
