//! Consistent snapshots, which give all shards one instant without a clock, and what else a member's core has to do
//! with backups.
//!
//! 1. Each primary *holds*: it names the end of its log, and commits nothing past it. No answer can then rest on a later
//!    entry. Nor does it log a write that its gateway may give up before the hold ends.
//! 2. Once every slot is held, the [`SnapshotTaker`] releases them all. That is the snapshot's instant.
//! 3. Each primary *confirms* that it held until then, that its entry is committed, and, as for a read, that it still
//!    leads. So no other primary can have answered before the instant.
//!
//! The snapshot then has every write that was acknowledged or read before its instant, and none that was sent after it. It
//! also has each that was given up as `UNCERTAIN` by then and takes effect. A hold that is not released in time ends, and
//! its snapshot is void.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::expiry::{ClockRecord, Deadline};
use crate::guard::Guard;
use crate::log::{Effect, EntryId, dedup_rank};
use crate::operation::HOLD;
use crate::sharding::Sharding;
use crate::slots::{SLOTS, slot_of_rank};
use crate::token::Token;
use crate::value::Value;
use crate::{MemberId, ShardId, Time};

pub type Slots = Range<u16>;

pub fn slots_of(sharding: Sharding, shard: ShardId) -> Option<Slots> {
    let (first, last) = sharding.depth(shard).map(|_| sharding.slots(shard))?.into_inner();
    Some(first..last + 1)
}

pub fn overlap(one: &Slots, other: &Slots) -> bool {
    one.start < other.end && other.start < one.end
}

pub fn cover_all<'a>(parts: impl IntoIterator<Item = &'a Slots>) -> bool {
    let mut parts = Vec::from_iter(parts);
    parts.sort_by_key(|part| part.start);
    let end = parts.iter().fold(0, |end, part| if part.start <= end { end.max(part.end) } else { end });
    usize::from(end) == SLOTS
}

/// Where a backup is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location<'a> {
    Folder(&'a Path),
    S3 { bucket: &'a str, prefix: &'a str },
}

impl<'a> Location<'a> {
    /// The error doesn't repeat the URL, which may have a secret in it.
    pub fn parse(url: &'a str) -> Result<Self, &'static str> {
        const FORMS: &str = "write s3://BUCKET/PREFIX or file:///FOLDER";
        if url.len() > 800 || url.contains(char::is_control) {
            return Err("a backup's URL has at most 800 bytes, and no control characters");
        }
        if let Some(folder) = url.strip_prefix("file://") {
            let is_sound = folder.starts_with('/') && !folder.trim_matches('/').is_empty();
            return is_sound.then_some(Self::Folder(Path::new(folder))).ok_or(FORMS);
        }
        let rest = url.strip_prefix("s3://").ok_or(FORMS)?.trim_end_matches('/');
        if rest.contains(['@', '?']) {
            return Err("credentials and options go in the AWS_* variables, and not in the URL");
        }
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_sound = bucket.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
            && !rest.split('/').any(|part| matches!(part, "" | "." | ".."));
        is_sound.then_some(Self::S3 { bucket, prefix }).ok_or(FORMS)
    }
}

/// A pod's variable, which names the file with its agent's [`own_store_variables`].
pub const STORE_VARIABLES_AT: &str = "EBB_STORE_VARIABLES";

pub fn own_store_variables() -> BTreeMap<String, String> {
    let all = std::env::vars_os().filter_map(|(name, it)| name.into_string().ok().zip(it.into_string().ok()));
    all.filter(|(name, _)| name.starts_with("AWS_")).collect()
}

/// What a backup keeps of a key, or of a token of `ONCE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub is_token: bool,
    pub key: Bytes,
    /// `None` deletes.
    pub value: Option<Value>,
}

impl Row {
    /// Returns the row with its slot. `None` for a row that means nothing to another cluster, such as a deduplication
    /// record.
    pub fn of(rank: u64, Effect { key, value }: Effect) -> Option<(u16, Self)> {
        let (slot, is_hidden) = (slot_of_rank(rank)?, dedup_rank(&key) == Some(rank));
        (!is_hidden || Token::from_key(&key).is_some())
            .then_some((slot, Self { is_token: is_hidden, key, value }))
    }

    pub fn bytes(&self) -> usize {
        8 + self.key.len() + self.value.as_ref().map_or(0, Value::size)
    }
}

/// While any key has a deadline, its shard logs the time once a minute.
const RECORD_LASTS_MILLIS: i64 = 75_000;

/// A shard's clock, as its log last had it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedTime {
    pub millis: u64,
    pub unix_offset_millis: i64,
}

impl LoggedTime {
    pub fn of(record: Option<&ClockRecord>) -> Self {
        record.map_or_else(Self::default, |it| Self {
            millis: it.millis(),
            unix_offset_millis: it.unix_offset_millis + it.lag_millis(),
        })
    }

    /// A deadline leaves its shard by the later of two clocks that disagree, so that the key lives longer.
    pub fn after_jump(self, millis: i64) -> Self {
        Self { unix_offset_millis: self.unix_offset_millis + millis.max(0), ..self }
    }

    /// Corrects the time when another clock says that the record was still the latest at this Unix time.
    pub fn current_at(self, unix_millis: i64) -> Self {
        let age = unix_millis - self.unix_offset_millis - self.millis as i64;
        if self.millis > 0 && age > RECORD_LASTS_MILLIS { self.after_jump(age) } else { self }
    }

    /// The value with its deadline in Unix time, unless the shard had found it expired. It sees only the header, so a
    /// client's value goes through `ebb_resp::in_unix_time`.
    pub fn in_unix_time(self, mut value: Value) -> Option<Value> {
        if let Some(deadline) = value.header.deadline {
            // No server takes a later `PXAT`.
            let unix = Deadline::new(
                deadline.get().saturating_add_signed(self.unix_offset_millis).min(i64::MAX as u64),
            );
            value.header.deadline = Some(unix.filter(|_| !value.has_expired(self.millis))?);
        }
        Some(value)
    }
}

/// The entries of one shard that a member can give to a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptLog {
    pub shard: ShardId,
    pub slots: Slots,
    /// The index before the first.
    pub base: u64,
    pub committed: u64,
    pub has_sound_files: bool,
    /// The member is the primary of an epoch that takes writes.
    pub leads: bool,
}

/// How far a shard has been restored. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Restored {
    Nothing,
    Tables { piece: usize, chunk: usize },
    Log { step: u64, chunk: usize },
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    #[serde(rename = "cut")]
    pub snapshot: u64,
    pub limit: Duration,
    /// The member also keeps each shard's rows as of its entry.
    #[serde(rename = "is_at_commit")]
    pub is_for_export: bool,
}

impl Hold {
    /// Its snapshot is void unless it is released before then.
    pub fn ends_at(self, began: Time) -> Time {
        began + self.limit.min(HOLD)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSnapshot {
    pub primary: MemberId,
    pub shard: ShardId,
    pub slots: Slots,
    pub entry: EntryId,
    pub time: LoggedTime,
}

/// Takes one snapshot.
#[derive(Clone, Debug, Default)]
pub struct SnapshotTaker {
    holders: BTreeSet<MemberId>,
    held: Vec<Slots>,
    is_released: bool,
    confirmed: Vec<ShardSnapshot>,
}

impl SnapshotTaker {
    /// Returns whether this is the snapshot's instant, at which all are to be released.
    pub fn held(&mut self, member: MemberId, slots: Vec<Slots>) -> bool {
        if !self.is_released || !Guard::LateHoldsAreVoid.holds() {
            self.holders.insert(member);
        }
        self.held.extend(slots);
        !std::mem::replace(&mut self.is_released, cover_all(&self.held)) && self.is_released
    }

    pub fn is_released(&self) -> bool {
        self.is_released
    }

    /// Returns the snapshot, in the order of slots, once it is whole.
    pub fn confirmed(&mut self, shards: Vec<ShardSnapshot>) -> Option<Vec<ShardSnapshot>> {
        self.confirmed.extend(shards.into_iter().filter(|it| self.holders.contains(&it.primary)));
        self.confirmed.sort_by_key(|it| it.slots.start);
        let is_whole = cover_all(self.confirmed.iter().map(|it| &it.slots))
            && self.confirmed.is_sorted_by(|one, next| one.slots.end == next.slots.start);
        (self.is_released && is_whole).then(|| std::mem::take(&mut self.confirmed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_a_folder_or_a_bucket_and_never_a_secret() {
        assert_eq!(Location::parse("s3://b/x/y/"), Ok(Location::S3 { bucket: "b", prefix: "x/y" }));
        assert_eq!(Location::parse("file:///x/"), Ok(Location::Folder(Path::new("/x"))));
        for url in
            ["", "/x", "file://x", "file:///", "s3://", "s3://k:s@b", "s3://b?k=s", "s3://b/../c", "gs://b"]
        {
            assert!(Location::parse(url).is_err(), "{url}");
        }
    }

    #[test]
    fn the_latest_deadline_leaves_as_it_came() {
        let latest = Deadline::new(i64::MAX as u64);
        let value =
            LoggedTime { millis: 100, unix_offset_millis: 648 }.in_unix_time(Value::new("v".into(), latest));
        assert_eq!(value.unwrap().header.deadline, latest);
    }

    #[test]
    fn a_deadline_leaves_by_the_later_of_two_clocks() {
        let time = LoggedTime { millis: 100, unix_offset_millis: 0 };
        let unix = |time: LoggedTime| time.in_unix_time(Value::new("v".into(), Deadline::new(900)));
        let times = [
            time.after_jump(-500),
            time.current_at(60_000),
            time.after_jump(99_000),
            time.current_at(99_100),
        ];
        assert_eq!(
            times.map(|it| unix(it).unwrap().header.deadline.unwrap().get()),
            [900, 900, 99_900, 99_900]
        );
    }

    #[test]
    fn a_key_that_its_shard_found_expired_has_no_unix_deadline() {
        let time = LoggedTime { millis: 100, unix_offset_millis: 5000 };
        let unix = |deadline| {
            Some(time.in_unix_time(Value::new("v".into(), Deadline::new(deadline)))?.header.deadline)
        };
        assert_eq!([0, 99, 100].map(unix), [Some(None), None, Some(Deadline::new(5100))]);
    }
}
