//! Damage in a store in memory: ranges of a tree that can't be read, and spells in which no read works.

use std::ops::Range;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::store::{Place, ReadError, RowPage, Store, end_rank};
use ebb_protocol::value::Value;

use super::{Change, MemoryDisk, MemoryStore, Replica};
use crate::memtable::{self, Memtable};
use crate::row::Row;
use crate::rules;

#[derive(Clone, Debug, Default)]
pub(super) struct Holes(Vec<Range<Place>>);

fn first_place(rank: u64) -> Place {
    (rank, Bytes::new())
}

impl Holes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn first(&self) -> Option<Place> {
        self.first_from(&first_place(0))
    }

    /// The first place at or after `from` that is in a hole.
    fn first_from(&self, from: &Place) -> Option<Place> {
        self.0.iter().filter(|hole| hole.end > *from).map(|hole| (&hole.start).max(from)).min().cloned()
    }

    /// Of a hole that `place` is in.
    pub fn end_of(&self, place: &Place) -> Option<Place> {
        self.0.iter().find(|hole| hole.contains(place)).map(|hole| hole.end.clone())
    }

    pub fn ranks(&self) -> Vec<Range<u64>> {
        self.0.iter().map(|hole| hole.start.0..end_rank(&hole.end)).collect()
    }

    pub fn within(&self, ranks: &Range<u64>) -> Self {
        let mut part = self.clone();
        part.remove(&(first_place(0)..first_place(ranks.start)));
        part.remove(&(first_place(ranks.end)..first_place(u64::MAX)));
        part
    }

    fn remove(&mut self, filled: &Range<Place>) {
        let sides = |Range { start, end }: Range<Place>| {
            [start.clone()..end.clone().min(filled.start.clone()), start.max(filled.end.clone())..end]
        };
        self.0 = self.0.drain(..).flat_map(sides).filter(|side| !side.is_empty()).collect();
    }
}

impl Replica {
    /// They end in an error at the first hole, which gives its place.
    pub(super) fn rows_from(&self, from: &Place) -> impl Iterator<Item = Result<Row, Place>> {
        let hole = self.holes.first_from(from);
        let end = hole.clone().unwrap_or(first_place(u64::MAX));
        let rows = self.tree.rows_from(from.0).take_while(move |row| (row.rank, &row.key) < (end.0, &end.1));
        rows.inspect(Row::check).map(Ok).chain(hole.map(Err))
    }

    pub(super) fn page(&self, from: &Place, end: u64, max_bytes: usize) -> Option<RowPage> {
        let index = self.state.committed;
        match memtable::row_page(self.rows_from(from), (index, from), end, max_bytes) {
            Ok(page) => Some(page),
            Err(hole) => (hole > *from).then(|| RowPage {
                index,
                from: from.clone(),
                rows: Vec::new(),
                next: Some(hole),
            }),
        }
    }

    /// The page takes the place of its range, so that a wrong one shows.
    pub(super) fn fill(&mut self, page: &RowPage) {
        let filled = page.from.clone()..page.next.clone().unwrap_or(first_place(u64::MAX));
        let mut tree = Memtable::default();
        tree.insert(
            self.tree.rows().iter().filter(|row| !filled.contains(&(row.rank, row.key.clone()))).cloned(),
        );
        tree.insert(page.rows.iter().cloned().map(|((rank, key), value)| Row::new(rank, key, Some(value))));
        self.tree = tree;
        self.holes.remove(&filled);
        self.apply_after(page.index);
    }
}

impl MemoryDisk {
    /// The places among `ranks` that none of these replicas can read, in a tree of any age.
    pub fn bad_on_all<'a>(
        replicas: impl Iterator<Item = (&'a Self, ShardId)>,
        ranks: Range<u64>,
    ) -> Vec<Range<Place>> {
        let all = Holes(Vec::from_iter([first_place(ranks.start)..first_place(ranks.end)]));
        let mut bad = all.clone();
        let replicas = replicas.filter_map(|(disk, shard)| disk.replicas.get(&shard));
        for replica in replicas.filter(|it| !it.state.log_only && it.state.committed > 0) {
            let mut sound = all.clone();
            replica.holes.0.iter().for_each(|hole| sound.remove(hole));
            sound.0.iter().for_each(|places| bad.remove(places));
        }
        bad.0
    }
}

impl MemoryStore {
    /// Damages all of a full replica's files. The next read, export or [`Self::scrub`] finds it.
    pub fn damage(&mut self, shard: ShardId) {
        self.damage_ranks(shard, self.sharding().ranks(shard));
    }

    pub fn damage_ranks(&mut self, shard: ShardId, ranks: Range<u64>) {
        if self.state(shard).log_only || self.state(shard).committed == 0 {
            return;
        }
        for disk in [&mut self.visible, &mut self.durable] {
            if let Some(replica) = disk.replicas.get_mut(&shard).filter(|replica| !replica.state.log_only) {
                replica.holes.0.push(first_place(ranks.start)..first_place(ranks.end));
            }
        }
    }

    /// As a bug might, so that no checksum or hash shows it.
    pub fn add_stray_row(&mut self, shard: ShardId, key: &'static [u8]) {
        let (rank, key) = (ebb_protocol::slots::rank_of(key), bytes::Bytes::from_static(key));
        let row = Row::new(rank, key.clone(), Some(key.into()));
        for replica in
            [&mut self.visible, &mut self.durable].into_iter().flat_map(|it| it.replicas.get_mut(&shard))
        {
            replica.tree.insert([row.clone()].into_iter());
        }
    }

    /// Changes a key's value in this process alone, as bad memory would.
    pub fn flip_a_bit(&mut self, shard: ShardId, key: &[u8]) {
        let replica = self.visible.replicas.get_mut(&shard).expect("it has the shard");
        replica.tree.flip_a_bit(ebb_protocol::slots::rank_of(key), key);
    }

    /// As if the flipped bits in these places had flipped back.
    pub fn undo_damage(&mut self, places: &Range<Place>) {
        let replicas = self.visible.replicas.values_mut().chain(self.durable.replicas.values_mut());
        replicas.for_each(|replica| replica.holes.remove(places));
    }

    /// While set, every read of a tree fails, though no byte has changed.
    pub fn fail_reads(&mut self, fails_reads: bool) {
        self.fails_reads = fails_reads;
    }

    pub fn scrub(&mut self) {
        for shard in self.shards() {
            let _ = self.read(shard, |replica| replica.holes.is_empty().then_some(()));
        }
    }

    pub(super) fn value_at(
        &mut self,
        shard: ShardId,
        rank: u64,
        key: &[u8],
    ) -> Result<Option<Value>, ReadError> {
        self.read(shard, |replica| {
            let place = || (rank, Bytes::copy_from_slice(key));
            let is_in_hole = replica.holes.0.iter().any(|hole| hole.contains(&place()));
            (!is_in_hole).then(|| replica.tree.get(rank, key).flatten())
        })
    }

    pub(super) fn read<T>(
        &mut self,
        shard: ShardId,
        read: impl FnOnce(&Replica) -> Option<T>,
    ) -> Result<T, ReadError> {
        let replica = self.visible.replicas.entry(shard).or_default();
        if replica.state.log_only {
            return Err(rules::no_tree(shard));
        }
        let has_files = replica.state.committed > 0;
        let found = read(replica).filter(|_| !(self.fails_reads && has_files));
        if found.is_none() && !replica.is_suspect {
            self.change(shard, Change::Suspect(true));
            self.damage_news.push(shard);
        }
        found.ok_or_else(|| ReadError::Damaged { shard, cause: "a table can't be read".into() })
    }

    pub(super) fn recheck_suspects(&mut self) {
        let passes = |replica: &Replica| replica.is_suspect && replica.holes.is_empty() && !self.fails_reads;
        let sound = self.visible.replicas.iter().filter(|(_, replica)| passes(replica));
        for shard in Vec::from_iter(sound.map(|(&shard, _)| shard)) {
            self.change(shard, Change::Suspect(false));
            self.damage_news.push(shard);
        }
    }
}
