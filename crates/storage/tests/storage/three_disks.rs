//! Three stores take the same entries, epochs, splits and removals, and flush and restart at their own times. Then the power fails, or
//! they stop, and their files are damaged. `EBB_STORAGE_SEEDS=2000` makes it a long run. Threads keep a seed from
//! repeating exactly.
//!
//! - A loss of power alone costs no store its disk id.
//! - A store that keeps its id has every acknowledged entry.
//! - No store offers an entry that its shard never had.
//! - A recovery gets as far as the first entry that is sound on no disk, and serves every key up to there.
//! - A bad sector in every table costs nothing.
//! - If all three copies of a manifest or a split are damaged, a store still serves no wrong value, and a recovery
//!   gets as far as the first entry that is sound in no log and no table with a label.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use ebb_protocol::format::Features;
use ebb_protocol::log::{Effect, Entry, LogShape, Position};
use ebb_protocol::recovery::{Survey, best_copy};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::Store;
use ebb_protocol::{DiskId, MemberId, ShardId};
use ebb_storage::{DiskStore, Limits, Options};
use memchr::memmem;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::device::Device;
use crate::support::{Home, Running, TINY, at, frames_in};

const MOST_SHARDS: usize = 8;

#[test]
fn every_entry_that_is_sound_on_any_disk_is_recovered() {
    holds(0..seeds_or(60), Labels::Always, false);
}

#[test]
fn every_entry_that_is_sound_on_any_disk_is_recovered_before_a_finalize() {
    holds(0..seeds_or(60), Labels::Never, false);
}

#[test]
fn every_entry_that_is_sound_on_any_disk_is_recovered_across_a_finalize() {
    holds(0..seeds_or(60), Labels::FromMidRun, false);
}

/// See journal/bugs/lost-split-frame-costs-keys.md.
#[test]
fn every_sound_entry_is_recovered_with_no_manifest_file() {
    holds(950..950 + seeds_or(50), Labels::Always, true);
}

#[test]
fn every_logged_entry_is_recovered_with_no_manifest_file_before_a_finalize() {
    holds(950..950 + seeds_or(50), Labels::Never, true);
}

#[test]
fn every_logged_entry_is_recovered_with_no_manifest_file_across_a_finalize() {
    holds(950..950 + seeds_or(50), Labels::FromMidRun, true);
}

/// When tables get labels, which is once the store's upgrade is finalized.
#[derive(Clone, Copy, PartialEq)]
enum Labels {
    Always,
    Never,
    /// Each store learns of it at a step of its own.
    FromMidRun,
}

fn seeds_or(usual: u64) -> u64 {
    std::env::var("EBB_STORAGE_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

fn holds(seeds: Range<u64>, labels: Labels, always_loses_manifests: bool) {
    let failures = seeds.filter_map(|seed| {
        Some(format!("seed {seed}: {}", run(seed, labels, always_loses_manifests).err()?))
    });
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn run(seed: u64, labels: Labels, always_loses_manifests: bool) -> Result<(), String> {
    let random = &mut StdRng::seed_from_u64(seed);
    let segment_bytes = *[8 << 10, 32 << 10, 1 << 20].choose(random).unwrap();
    let limits = Limits { segment_bytes, window_bytes: 8 << 20, ..TINY };
    let homes = [(); 3].map(|()| Home::in_memory());
    let devices = homes.each_ref().map(|home| Device::under(home.data()));
    let features = [(); 3]
        .map(|()| if labels == Labels::Always { Features::default() } else { Features::unfinalized() });
    let open = |store: usize| {
        Running::open(Options { features: features[store].clone(), ..homes[store].options() }, limits)
            .unwrap()
    };
    let mut stores = [0, 1, 2].map(open);
    let disks = stores.each_ref().map(|running| running.store.disk_id());
    let mut history = History::new();
    let steps = random.random_range(5..70);
    for step in 0..steps {
        if labels == Labels::FromMidRun {
            let finalized = features.iter().zip(steps / 2..).filter(|(_, due)| *due == step);
            finalized.for_each(|(features, _)| features.commit(Features::default().committed()));
        }
        history.step(&mut stores, random);
        if random.random_ratio(1, 20) {
            history.sync(&mut stores);
            let mut numbers = 0..;
            stores = stores.map(|running| {
                let (kept, store) = (random.random_bool(0.5).then_some(running), numbers.next().unwrap());
                kept.unwrap_or_else(|| open(store))
            });
        }
        devices.iter().for_each(|device| drop(device.power_cuts()));
    }
    history.sync(&mut stores);

    let (cuts_power, is_damaged) = *[(true, false), (true, true), (false, true)].choose(random).unwrap();
    let in_flight = history.next_entry(ShardId(0));
    for ((running, home), device) in stores.into_iter().zip(&homes).zip(&devices) {
        if cuts_power {
            cut_power(running, home, device, &in_flight, random);
        } else {
            drop(running);
            device.remove();
        }
    }
    let frames = Vec::from_iter(homes.iter().flat_map(logged_frames));
    let loses_manifests = is_damaged && (random.random_ratio(1, 4) || always_loses_manifests);
    for home in homes.iter().filter(|_| is_damaged) {
        damage(home, cuts_power, random);
        if loses_manifests {
            home.lose_manifest_files();
        }
    }
    let tables =
        homes.iter().filter(|_| is_damaged && seed.is_multiple_of(2)).flat_map(|home| home.files("table"));
    let tables = Vec::from_iter(tables.map(|table| (fs::read(&table).unwrap().len(), table)));
    for (bytes, table) in tables.iter().filter(|(bytes, _)| *bytes > 0) {
        spoil(table, 0..*bytes, &[1, 512, 4096], random);
    }
    let left = BTreeSet::from_iter(homes.iter().flat_map(logged_frames));
    let sound = Vec::from_iter(frames.into_iter().filter(|frame| left.contains(frame)).flatten());

    let without_manifests = if labels == Labels::Always { Due::Flushed } else { Due::Logged };
    // The first start may stop before it has synced anything more, and the next must know as much.
    for start in 1..=2 {
        let mut stores = [0, 1, 2]
            .map(|store| open_and_repair(&homes[store], || open(store), start == 1 && !tables.is_empty()));
        let checked = history.check_witnesses(&stores, disks, is_damaged);
        let checked = checked.and_then(|()| match loses_manifests {
            true => history.check_recovery(&mut stores, &sound, without_manifests).and_then(|()| {
                stores.iter_mut().try_for_each(|running| history.check_alone(&mut running.store))
            }),
            false if start == 1 => history.check_recovery(&mut stores, &sound, Due::Flushed),
            false => history.check_recovery(&mut stores, &sound, Due::Served),
        });
        checked.map_err(|error| {
            format!("{error} (start {start}, power cut {cuts_power}, damage {is_damaged})")
        })?;
    }
    Ok(())
}

/// A note has the store check a table at once, as it would after a read had failed.
fn open_and_repair(home: &Home, open: impl FnOnce() -> Running, has_bad_tables: bool) -> Running {
    for table in home.files("table").into_iter().filter(|_| has_bad_tables) {
        fs::write(table.with_extension("suspect"), "").unwrap();
    }
    let mut running = open();
    // A store that has lost manifests may name tables that are gone.
    running.eventually(|| !home.files("suspect").iter().any(|note| note.with_extension("table").exists()));
    running
}

/// During the sync of one more entry.
fn cut_power(mut running: Running, home: &Home, device: &Arc<Device>, entry: &Entry, random: &mut StdRng) {
    *device.spoils_blocks.lock().unwrap() = Some(StdRng::from_rng(random));
    running.store.append(ShardId(0), std::slice::from_ref(entry));
    running.sync();
    let (image, _) = device.power_cuts().pop().unwrap();
    drop(running);
    device.remove();
    home.restore(&image);
    home.lose_high_water();
}

fn logged_frames(home: &Home) -> Vec<Vec<u8>> {
    let files =
        [home.files("log"), home.files("mirror")].concat().into_iter().map(|it| fs::read(it).unwrap());
    files.flat_map(|bytes| frames_in(&bytes).into_iter().map(move |frame| bytes[frame].to_vec())).collect()
}

/// Hits a few frames, each in the log and its mirror or else in the log and the manifest file.
fn damage(home: &Home, after_power_cut: bool, random: &mut StdRng) {
    let of_file = |log: PathBuf| {
        let bytes = fs::read(&log).unwrap();
        frames_in(&bytes).into_iter().map(move |frame| (log.clone(), bytes[frame.clone()].to_vec(), frame))
    };
    let frames = Vec::from_iter(home.files("log").into_iter().flat_map(of_file));
    let (count, spares_mirror) = (random.random_range(1..=6), !after_power_cut && random.random_ratio(1, 5));
    // With no trailer on the disk, heavier damage to the log's end is the same as a torn write.
    let widest = if after_power_cut { &[1][..] } else { &[1, 1, 512, 4096] };
    for (log, frame, place) in frames.choose_multiple(random, count) {
        spoil(log, place.clone(), widest, random);
        let other = log.with_extension(if spares_mirror { "manifest" } else { "mirror" });
        let bytes = fs::read(&other).unwrap_or_default();
        let place = match spares_mirror {
            true => frames_in(&bytes).into_iter().choose(random),
            false => memmem::find(&bytes, frame).map(|start| start..start + frame.len()),
        };
        place.into_iter().for_each(|place| spoil(&other, place, widest, random));
    }
}

/// Flips a bit, or empties a sector or a block.
fn spoil(file: &PathBuf, within: Range<usize>, widths: &[usize], random: &mut StdRng) {
    let (mut bytes, offset) = (fs::read(file).unwrap(), random.random_range(within));
    match *widths.choose(random).unwrap() {
        1 => bytes[offset] ^= 1 << random.random_range(0..8),
        width => bytes.chunks_mut(width).nth(offset / width).unwrap().fill(0),
    }
    fs::write(file, bytes).unwrap();
}

#[derive(Clone, Default)]
struct Shard {
    /// Each entry as it was first logged, and then as each split that made this shard left it.
    entries: Vec<Vec<Entry>>,
    epoch: u64,
    acknowledged: usize,
    /// The most that any store has in tables.
    flushed: usize,
}

impl Shard {
    fn position(&self, index: usize) -> Position {
        self.entries[..index].last().map_or(Position::default(), |forms| forms[0].position)
    }
}

/// What a recovery must give. Each includes those before it.
#[derive(Clone, Copy, PartialEq)]
enum Due {
    /// The entries that are sound in some log.
    Logged,
    /// Those in tables.
    Flushed,
    /// Their keys.
    Served,
}

struct History {
    sharding: Sharding,
    shards: BTreeMap<ShardId, Shard>,
    /// The value that each entry gave its keys, those that were replaced too.
    values: BTreeMap<(ShardId, Position), Bytes>,
}

impl History {
    fn new() -> Self {
        let shards = [0, 1].map(|id| (ShardId(id), Shard { epoch: 1, ..Shard::default() }));
        Self { sharding: Sharding::even(2), shards: shards.into(), values: BTreeMap::new() }
    }

    fn step(&mut self, stores: &mut [Running; 3], random: &mut StdRng) {
        let id = *self.shards.keys().choose(random).unwrap();
        match random.random_range(0..40) {
            0..3 => {
                // The next epoch replaces what isn't acknowledged.
                let shard = self.shards.get_mut(&id).unwrap();
                shard.entries.truncate(shard.acknowledged);
                shard.epoch += 1;
                self.append(stores, id);
            }
            3..6 if self.sharding.count() < MOST_SHARDS => self.split(stores, random.random_range(1..=3)),
            6..8 => {
                self.sync(stores);
                let (shard, running) =
                    (self.shards.get_mut(&id).unwrap(), &mut stores[random.random_range(0..3)]);
                running.store.hold_log(id, random.random());
                running.flush(id, shard.acknowledged as u64);
                shard.flushed = shard.acknowledged;
            }
            8 if id != ShardId(0) => {
                self.shards.remove(&id);
                stores.iter_mut().for_each(|running| running.store.discard(id));
            }
            _ => self.append(stores, id),
        }
        if random.random_ratio(3, 4) {
            self.sync(stores);
        }
    }

    /// It has a key in each part that its shard can be split into.
    fn next_entry(&mut self, id: ShardId) -> Entry {
        let (shard, finest) = (&self.shards[&id], self.sharding.with_count(MOST_SHARDS));
        let position = at(shard.epoch, shard.entries.len() as u64 + 1);
        let value = Bytes::from(format!("value {}.", self.values.len()));
        let key_in = |part| {
            let mut keys = (0..).map(|turn| format!("{}.{turn}", position.index));
            keys.find(|key| finest.ranks(ShardId(part)).contains(&rank_of(key.as_bytes()))).unwrap()
        };
        let effect = |part| Effect { key: key_in(part).into(), value: Some(value.to_vec().into()) };
        let effects = Vec::from_iter((0..MOST_SHARDS as u16).map(effect));
        self.values.insert((id, position), value);
        Entry::new(position, &effects, None).within(&self.sharding.ranks(id))
    }

    fn append(&mut self, stores: &mut [Running; 3], id: ShardId) {
        let entry = vec![self.next_entry(id)];
        stores.iter_mut().for_each(|running| running.store.append(id, &entry));
        self.shards.get_mut(&id).unwrap().entries.push(entry);
    }

    fn sync(&mut self, stores: &mut [Running; 3]) {
        stores.iter_mut().for_each(Running::sync);
        for (&id, shard) in &mut self.shards {
            shard.acknowledged = shard.entries.len();
            stores.iter_mut().for_each(|running| running.store.commit(id, shard.acknowledged as u64));
        }
    }

    /// Both halves go on to epochs of the same number.
    fn split(&mut self, stores: &mut [Running; 3], more: usize) {
        let count = self.sharding.count();
        self.sharding = self.sharding.with_count(MOST_SHARDS.min(count + more));
        stores.iter_mut().for_each(|running| running.store.split(self.sharding));
        self.shards.values_mut().for_each(|shard| shard.epoch += 1);
        for (parent, shard) in self.shards.clone() {
            for id in self.sharding.descendants(parent, count) {
                let (mut half, ranks) =
                    (shard.clone(), self.sharding.with_count(usize::from(id.0) + 1).ranks(id));
                half.entries.iter_mut().for_each(|forms| forms.push(forms[0].within(&ranks)));
                self.shards.insert(id, half);
                let shared = self.values.clone().into_iter().filter(|((of, _), _)| *of == parent);
                self.values.extend(shared.map(|((_, position), value)| ((id, position), value)));
            }
        }
    }

    fn check_witnesses(
        &self,
        stores: &[Running; 3],
        disks: [DiskId; 3],
        is_damaged: bool,
    ) -> Result<(), String> {
        for (Running { store, .. }, disk) in stores.iter().zip(disks) {
            let has_all = |(id, shard): (&ShardId, &Shard)| {
                store.state(*id).log.contains(shard.position(shard.acknowledged))
            };
            if store.disk_id() == disk && !self.shards.iter().all(has_all) {
                return Err("a store has silently lost acknowledged entries".into());
            }
            if store.disk_id() != disk && !is_damaged {
                return Err("a loss of power passed for damage".into());
            }
        }
        Ok(())
    }

    fn check_recovery(&self, stores: &mut [Running; 3], sound: &[u8], owed: Due) -> Result<(), String> {
        let surveys = stores.each_ref().map(|running| Survey::of(&running.store));
        for (&id, shard) in &self.shards {
            let is_sound =
                |forms: &&Vec<Entry>| forms.iter().any(|it| memmem::find(sound, it.encoded()).is_some());
            let copies =
                surveys.each_ref().map(|survey| survey.copy_of(id, self.sharding).unwrap_or_default());
            let is_held = |index: &usize| {
                owed != Due::Logged
                    || copies.iter().any(|it| it.full && it.log.contains(shard.position(*index)))
            };
            let held = (1..=shard.flushed).rfind(is_held).unwrap_or(0);
            let due = held + shard.entries[held..].iter().take_while(is_sound).count();
            let best = best_copy(&Vec::from_iter((0..).map(MemberId).zip(&copies)));
            if best.log.last() < shard.position(due) {
                let reached = best.log.last().index;
                return Err(format!("a recovery leaves out sound entries: {id} reaches {reached} of {due}"));
            }
            let mut offered = BTreeMap::new();
            for entry in stores.iter_mut().flat_map(|running| offers(&mut running.store, id)) {
                self.check_entry(id, &entry)?;
                offered.insert(entry.position, entry);
            }
            if let Some(source) = best.source.filter(|_| owed == Due::Served) {
                self.check_keys(&mut stores[source.0 as usize], id, &best.log, &offered, due)?;
            }
        }
        Ok(())
    }

    fn check_entry(&self, id: ShardId, entry: &Entry) -> Result<(), String> {
        let (own, value) = (entry.within(&self.sharding.ranks(id)), self.values.get(&(id, entry.position)));
        let found = value.and_then(|value| memmem::find(own.encoded(), value));
        found.map(drop).ok_or_else(|| format!("a store offers a wrong entry: {id} at {:?}", entry.position))
    }

    fn check_alone(&self, store: &mut DiskStore) -> Result<(), String> {
        if store.sharding().count() < self.sharding.count() {
            store.split(self.sharding);
        }
        for (&id, shard) in &self.shards {
            offers(store, id).iter().try_for_each(|entry| self.check_entry(id, entry))?;
            let held =
                (1..=shard.acknowledged).rfind(|index| store.state(id).log.contains(shard.position(*index)));
            store.commit(id, held.unwrap_or(0) as u64);
            for forms in &shard.entries[..held.unwrap_or(0)] {
                let (entry, value) =
                    (forms[0].within(&self.sharding.ranks(id)), self.values.get(&(id, forms[0].position)));
                if entry.effects().any(|it| store.get(id, &it.key).is_ok_and(|got| got.as_ref() != value)) {
                    return Err(format!("a store serves a wrong value: {id} at {:?}", entry.position));
                }
            }
        }
        Ok(())
    }

    fn check_keys(
        &self,
        source: &mut Running,
        id: ShardId,
        log: &LogShape,
        offered: &BTreeMap<Position, Entry>,
        due: usize,
    ) -> Result<(), String> {
        if source.store.sharding().count() < self.sharding.count() {
            source.store.split(self.sharding);
        }
        let own =
            source.store.state(id).log.meeting_point(log).ok_or("a source doesn't meet the recovered log")?;
        for position in (own.index + 1..).map_while(|index| log.position_at(index)) {
            let entry = offered.get(&position).ok_or("a recovery counts on an entry that no store has")?;
            source.store.append(id, std::slice::from_ref(entry));
        }
        source.store.commit(id, due as u64);
        for entry in
            self.shards[&id].entries[..due].iter().map(|forms| forms[0].within(&self.sharding.ranks(id)))
        {
            let value = Ok(self.values.get(&(id, entry.position)).cloned());
            if entry.effects().any(|effect| source.store.get(id, &effect.key) != value) {
                return Err(format!("a recovery loses keys: {id} at {:?}", entry.position));
            }
        }
        Ok(())
    }
}

/// From its log and its fragments.
fn offers(store: &mut DiskStore, id: ShardId) -> Vec<Entry> {
    let log = store.state(id).log.clone();
    let logged = (log.base.index + 1..=log.last().index)
        .flat_map(|index| store.entries(id, index, 1).unwrap_or_default());
    let logged = Vec::from_iter(logged);
    store.fragments().all().filter(|it| it.0 == id).map(|it| it.2).chain(logged).collect()
}
