//! Finds a damaged log's [`Fragments`], and keeps them in a file until their shards have gone on.
//!
//! The segments themselves are set aside. So a failure here is logged and stops no start, which would cost more.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::fragments::Fragments;
use ebb_protocol::log::{Entry, LogShape, Position};
use ebb_protocol::recovery::predates_recovery;
use ebb_protocol::sharding::Sharding;

use super::block::{self, invalid};
use super::log::reading::Reader;
use super::log::record::{self, Record};
use super::recovery::Recovered;
use super::split::first_ranks;
use super::validate::check_sharding;
use super::volume::Volume;
use crate::rules;

/// The file is a row of blocks, each with a shard, an entry's predecessor and the entry.
const FORMAT: u32 = 1;

fn path(volume: &Volume) -> PathBuf {
    volume.dir().join("fragments")
}

/// What the log has shown so far that no gap can undo.
struct Settled {
    sharding: Sharding,
    /// Each shard's last committed entry.
    commits: BTreeMap<ShardId, Position>,
}

impl Settled {
    fn split(&mut self, sharding: Sharding) -> io::Result<()> {
        if sharding.count() > self.sharding.count() {
            self.sharding = check_sharding(sharding)?;
        }
        Ok(())
    }

    fn commit(&mut self, shard: ShardId, log: &LogShape, index: u64) {
        self.commits.extend(log.position_at(index).map(|position| (shard, position)));
    }

    /// Only a recovery replaces a committed entry, so short of one, whatever has the next index follows it.
    fn entry_before(&self, shard: ShardId, Position { epoch, index }: Position) -> Option<Position> {
        let committed = *self.commits.get(&shard)?;
        (index.checked_sub(1) == Some(committed.index) && !predates_recovery(committed, epoch))
            .then_some(committed)
    }
}

/// Those of earlier starts and this one's, and the latest sharding in the log. It comes before the new disk id, after
/// which no start sees the damage.
pub fn recover(volume: &Volume, found: &Recovered) -> io::Result<(Fragments, Sharding)> {
    let mut fragments = Fragments::default();
    load(volume, &mut fragments).unwrap_or_else(warn);
    if !found.damaged && fragments.is_empty() {
        return Ok((fragments, found.sharding));
    }
    if !found.damaged {
        // The start that met the damage may have crashed before it had synced a split. Then the old segments remain.
        return Ok((fragments, search_all(volume, found, &mut Fragments::default())?));
    }
    let sharding = search_all(volume, found, &mut fragments)?;
    if !fragments.is_empty() {
        let block = |(shard, previous, entry): (_, _, &Entry)| {
            block::encode_as(FORMAT, &(shard, previous, entry.encoded()))
        };
        let bytes = Vec::from_iter(fragments.all().flat_map(block));
        ebb_files::replace(&path(volume), &bytes).unwrap_or_else(warn);
    }
    Ok((fragments, sharding))
}

fn search_all(volume: &Volume, found: &Recovered, fragments: &mut Fragments) -> io::Result<Sharding> {
    let mut settled = Settled { sharding: found.sharding, commits: BTreeMap::new() };
    let mut reader = Reader::new(volume)?;
    for number in reader.numbers.clone() {
        let read = reader.read(number);
        read.and_then(|it| search(it.records_after(0), found, &mut settled, fragments)).unwrap_or_else(warn);
    }
    Ok(settled.sharding)
}

pub fn forget(volume: &Volume, fragments: &mut Fragments, shard: ShardId) {
    fragments.remove(shard);
    if fragments.is_empty() {
        volume.remove(path(volume));
    }
}

fn warn(error: io::Error) {
    tracing::error!("some of what follows the log's damage may be left out of a recovery: {error}");
}

fn parse(encoded: Bytes) -> io::Result<Entry> {
    Entry::parse(encoded).ok_or_else(|| invalid("an entry makes no sense"))
}

fn load(volume: &Volume, fragments: &mut Fragments) -> io::Result<()> {
    let bytes = match fs::read(path(volume)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => read?,
    };
    let mut unread = &bytes[..];
    while !unread.is_empty() {
        let (shard, previous, encoded) = block::read_as(FORMAT, &mut unread)?;
        fragments.add(shard, previous, parse(encoded)?);
    }
    Ok(())
}

/// Adds the segment's entries that the start has left out of the replicas.
fn search<'a>(
    frames: impl Iterator<Item = (&'a [u8], bool)>,
    found: &Recovered,
    settled: &mut Settled,
    fragments: &mut Fragments,
) -> io::Result<()> {
    // Each shard's log, as far as the frames since the last gap show it.
    let mut logs = BTreeMap::<ShardId, LogShape>::new();
    for (records, follows_a_gap) in frames {
        if follows_a_gap {
            logs.clear();
        }
        // Entries that are repeated in a row come from one log.
        let mut repeated = None::<(ShardId, Position)>;
        for record in record::decode(records) {
            let just_repeated = repeated.take();
            let (shard, encoded, is_new) = match record.map_err(io::Error::other)? {
                Record::Append(shard, encoded) => (shard, encoded, true),
                Record::Repeat(shard, encoded) => (shard, encoded, false),
                Record::Manifest(shard, manifest) => {
                    if manifest.state == rules::UNKNOWN {
                        fragments.remove(shard);
                    }
                    settled.commit(shard, &manifest.state.log, manifest.state.committed);
                    logs.insert(shard, manifest.state.log);
                    continue;
                }
                Record::Checkpoint(_, sharding, all) => {
                    settled.split(sharding)?;
                    all.iter()
                        .for_each(|(shard, it)| settled.commit(*shard, &it.state.log, it.state.committed));
                    logs = all.into_iter().map(|(shard, manifest)| (shard, manifest.state.log)).collect();
                    continue;
                }
                Record::Split(sharding) => {
                    settled.split(sharding)?;
                    continue;
                }
                Record::Commit(shard, index) if logs.contains_key(&shard) => {
                    settled.commit(shard, &logs[&shard], index);
                    continue;
                }
                _ => continue,
            };
            let entry = parse(Bytes::copy_from_slice(encoded))?;
            let position = entry.position;
            let log = logs.get(&shard).filter(|log| is_new || log.contains(position));
            let shown = log.and_then(|log| log.position_at(position.index.checked_sub(1)?));
            let in_a_row = just_repeated
                .filter(|(of, last)| {
                    !is_new && *of == shard && position.index.checked_sub(1) == Some(last.index)
                })
                .map(|(_, last)| last);
            repeated = (!is_new).then_some((shard, position));
            let previous = shown
                .or(in_a_row)
                .or(settled.entry_before(shard, position))
                .unwrap_or(in_same_epoch(position));
            if is_new && previous < position && position.index > 0 {
                if shown.is_none() {
                    logs.insert(shard, LogShape::starting_after(previous));
                }
                logs.entry(shard).or_default().push(position);
            }
            let is_left_out = |shard: &ShardId| {
                let kept = found.replicas.get(shard).map(|replica| &replica.state.log);
                !kept.is_some_and(|log| log.contains(position) || position <= log.base)
            };
            for half in found.heirs.of(shard, position).filter(is_left_out) {
                fragments.add(half, previous, entry.within(&first_ranks(found.sharding, half)));
            }
            if is_left_out(&shard) {
                fragments.add(shard, previous, entry);
            }
        }
    }
    Ok(())
}

/// An entry's predecessor, unless the entry opened its epoch. Then no log has this position, so none is joined there.
fn in_same_epoch(Position { epoch, index }: Position) -> Position {
    if index > 1 { Position { epoch, index: index - 1 } } else { Position::default() }
}

/// These logs are as earlier releases wrote them, with no manifest before an epoch's first entry.
#[cfg(test)]
mod tests {
    use ebb_protocol::recovery::next_era;

    use super::*;

    const SHARD: ShardId = ShardId(0);

    enum Logged {
        Entry(u64, u64),
        Commit(u64),
        Gap,
    }

    fn at(epoch: u64, index: u64) -> Position {
        Position { epoch, index }
    }

    /// Each fragment's base and end.
    fn fragments_in(frames: &[Logged]) -> Vec<(Position, Position)> {
        let mut segment = Vec::new();
        for logged in frames {
            let mut records = Vec::new();
            match *logged {
                Logged::Entry(epoch, index) => {
                    Record::Append(SHARD, Entry::new(at(epoch, index), &[], None).encoded())
                        .encode(&mut records)
                }
                Logged::Commit(index) => Record::Commit(SHARD, index).encode(&mut records),
                Logged::Gap => {}
            }
            segment.push((records, matches!(logged, Logged::Gap)));
        }
        let mut settled = Settled { sharding: Sharding::default(), commits: BTreeMap::new() };
        let mut fragments = Fragments::default();
        search(
            segment.iter().map(|(records, is_gap)| (&records[..], *is_gap)),
            &Recovered::default(),
            &mut settled,
            &mut fragments,
        )
        .unwrap();
        fragments.logs(SHARD).iter().map(|log| (log.base, log.last())).collect()
    }

    #[test]
    fn an_epoch_is_joined_to_the_one_before_only_where_the_log_shows_it() {
        use Logged::{Entry, Gap};
        let found = fragments_in(&[
            Gap,
            Entry(1, 3),
            Entry(1, 4),
            Entry(2, 4),
            Entry(2, 5),
            Gap,
            Entry(4, 6),
            Entry(4, 7),
        ]);
        // No log has the last one's base, so it doesn't pass for what follows entry 5 of epoch 2.
        assert_eq!(found, [(at(1, 2), at(1, 4)), (at(1, 3), at(2, 5)), (at(4, 5), at(4, 7))]);
    }

    #[test]
    fn an_epoch_that_opens_after_a_gap_is_joined_only_to_an_entry_that_the_gap_cannot_have_replaced() {
        use Logged::{Commit, Entry, Gap};
        let found = |committed, epoch| {
            fragments_in(&[Entry(1, 1), Entry(1, 2), Entry(1, 3), Commit(committed), Gap, Entry(epoch, 4)])
        };
        let apart = |epoch| [(at(0, 0), at(1, 3)), (at(epoch, 3), at(epoch, 4))];
        assert_eq!(found(3, 5), [(at(0, 0), at(5, 4))]);
        assert_eq!(found(2, 5), apart(5));
        assert_eq!(found(3, next_era(1)), apart(next_era(1)));
    }
}
