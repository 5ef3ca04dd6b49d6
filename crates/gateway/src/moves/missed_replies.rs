//! Keeps a write from running twice when its client gives a connection up, and sends the write again on another.
//!
//! A resend has the same bytes as a new write. But a gateway that lives sees the connection end before its replies can have
//! been read. It then refuses that caller's next equal writes, so a wrong guess costs only an error.
//!
//! In an upgrade two processes serve the port, and a resend may reach the one that didn't see that end. So they share a log.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read, Write};
use std::time::Duration;

use ebb_protocol::Time;
use serde::{Deserialize, Serialize};

use super::letter::Caller;
use crate::forward::Unsettled;

/// Longer than a library's pause before a retry, and the time that its pipeline then takes to arrive.
const RESENT_WITHIN: Duration = Duration::from_secs(15);
pub const MOST_MISSED: usize = 1 << 20;

/// The digests of the writes that a client may send again.
#[derive(Default)]
pub struct MissedWrites {
    pub latest: Vec<u64>,
    /// These were probably awaited. Each counts only against a send of at least its number of bytes.
    pub older: Vec<(u64, u64)>,
}

impl From<Vec<u64>> for MissedWrites {
    fn from(latest: Vec<u64>) -> Self {
        Self { latest, older: Vec::new() }
    }
}

#[derive(Default)]
struct Missed {
    /// How many writes had each digest.
    counts: HashMap<u64, u32>,
    /// The same for [older](MissedWrites::older) ones.
    older: BTreeMap<(u64, u64), u32>,
    until: Time,
    /// Of each connection, with when they expire. Those of another process show nothing before then.
    strays: Vec<(Option<Unsettled>, Time)>,
}

impl Missed {
    fn take_latest(&mut self, digest: u64) -> bool {
        let count = self.counts.remove(&digest);
        self.counts.extend(count.filter(|count| *count > 1).map(|count| (digest, count - 1)));
        count.is_some()
    }

    fn take_older(&mut self, digest: u64, send_bytes: u64) -> bool {
        let Some((&write, count)) = self.older.range_mut((digest, 0)..=(digest, send_bytes)).next_back()
        else {
            return false;
        };
        *count -= 1;
        if *count == 0 {
            self.older.remove(&write);
        }
        true
    }

    fn len(&self) -> usize {
        self.counts.len() + self.older.len()
    }
}

fn each<'a, T: Copy + 'a>(counts: impl IntoIterator<Item = (&'a T, &'a u32)>) -> Vec<T> {
    counts.into_iter().flat_map(|(it, count)| std::iter::repeat_n(*it, *count as usize)).collect()
}

/// A line of JSON in the log. Its times count from when it is read, which errs on the safe side.
#[derive(Serialize, Deserialize)]
struct Entry {
    is_successors: bool,
    caller: Caller,
    digests: Vec<u64>,
    #[serde(default)]
    older: Vec<(u64, u64)>,
    resent_within: Duration,
    strays_life: Duration,
}

struct Log {
    is_successors: bool,
    reader: Box<dyn Read + Send>,
    appender: Box<dyn Write + Send>,
    /// The start of a line that the other process is writing.
    unparsed: Vec<u8>,
}

impl Log {
    fn append(&mut self, entry: &Entry) {
        // The first newline ends a line that a full disk has cut short.
        let line = format!("\n{}\n", serde_json::to_string(entry).expect("it has no map"));
        let _ = self.appender.write_all(line.as_bytes());
    }

    fn read_others(&mut self) -> Vec<Entry> {
        let _ = self.reader.read_to_end(&mut self.unparsed);
        let Some(end) = self.unparsed.iter().rposition(|byte| *byte == b'\n') else { return Vec::new() };
        let whole = self.unparsed.drain(..=end);
        let lines = whole.as_slice().split(|byte| *byte == b'\n');
        let entries = lines.filter_map(|line| serde_json::from_slice::<Entry>(line).ok());
        entries.filter(|entry| entry.is_successors != self.is_successors).collect()
    }
}

#[derive(Default)]
pub struct MissedReplies {
    callers: BTreeMap<Caller, Missed>,
    log: Option<Log>,
}

impl MissedReplies {
    pub fn add(
        &mut self,
        caller: Caller,
        writes: impl Into<MissedWrites>,
        (strays, strays_life): (Unsettled, Duration),
        now: Time,
    ) {
        let is_successors = self.log.as_ref().is_some_and(|log| log.is_successors);
        let MissedWrites { latest: digests, older } = writes.into();
        let entry =
            Entry { is_successors, caller, digests, older, resent_within: RESENT_WITHIN, strays_life };
        self.log.iter_mut().for_each(|log| log.append(&entry));
        self.insert(entry, Some(strays), now);
    }

    fn insert(&mut self, entry: Entry, strays: Option<Unsettled>, now: Time) {
        self.callers.retain(|_, missed| now < missed.until);
        let room = MOST_MISSED.saturating_sub(self.callers.values().map(Missed::len).sum());
        let missed = self.callers.entry(entry.caller).or_default();
        missed.until = missed.until.max(now + entry.resent_within);
        missed.strays.retain(|(_, expiry)| now < *expiry);
        missed.strays.push((strays, now + entry.strays_life));
        let older = entry.older.into_iter().take((room / 2).saturating_sub(entry.digests.len()));
        older.for_each(|it| *missed.older.entry(it).or_default() += 1);
        entry.digests.into_iter().take(room).for_each(|it| *missed.counts.entry(it).or_default() += 1);
    }

    /// From now on it adds what it knows to a log, and reads the other process's entries before each answer.
    pub fn share(
        &mut self,
        is_successors: bool,
        reader: impl Read + Send + 'static,
        appender: impl Write + Send + 'static,
        now: Time,
    ) {
        self.end_sharing(now);
        let mut log = Log {
            is_successors,
            reader: Box::new(reader),
            appender: Box::new(appender),
            unparsed: Vec::new(),
        };
        for (&caller, Missed { counts, older, until, .. }) in
            self.callers.iter().filter(|(_, it)| now < it.until)
        {
            let (digests, older) = (each(counts), each(older));
            let strays_life =
                self.unsettled(caller, now).iter().map(|(_, life)| *life).max().unwrap_or_default();
            log.append(&Entry {
                is_successors,
                caller,
                digests,
                older,
                resent_within: *until - now,
                strays_life,
            });
        }
        self.log = Some(log);
    }

    /// Due once the other process has no connection left.
    pub fn end_sharing(&mut self, now: Time) {
        self.catch_up(now);
        self.log = None;
    }

    fn catch_up(&mut self, now: Time) {
        for entry in self.log.as_mut().map(Log::read_others).unwrap_or_default() {
            self.insert(entry, None, now);
        }
    }

    /// Whether some write in a send of that length may be a resend.
    pub fn has_any(&mut self, caller: Caller, send_bytes: u64, now: Time) -> bool {
        self.catch_up(now);
        self.callers.get(&caller).filter(|missed| now < missed.until).is_some_and(|missed| {
            !missed.counts.is_empty() || missed.older.keys().any(|(_, bytes)| *bytes <= send_bytes)
        })
    }

    /// Whether a write in a send of that length may be a resend. Each missed reply accounts for one.
    pub fn take(&mut self, caller: Caller, digest: u64, send_bytes: u64, now: Time) -> bool {
        self.catch_up(now);
        let Some(missed) = self.callers.get_mut(&caller) else { return false };
        if missed.until <= now {
            self.callers.remove(&caller);
            return false;
        }
        missed.take_older(digest, send_bytes) || missed.take_latest(digest)
    }

    /// Its missed writes that can still take effect, with for how long.
    pub fn unsettled(&self, caller: Caller, now: Time) -> Vec<(Option<Unsettled>, Duration)> {
        let all = self.callers.get(&caller).into_iter().flat_map(|missed| &missed.strays);
        let alive = all.filter(|(strays, expiry)| {
            now < *expiry && strays.as_ref().is_none_or(|it| it.strong_count() > 0)
        });
        alive.map(|(strays, expiry)| (strays.clone(), *expiry - now)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_missed_reply_stops_one_equal_write_of_its_caller_for_a_while() {
        let [caller, other] = [1, 2].map(|library| Caller { source: [10, 0, 0, 1].into(), library });
        let mut missed = MissedReplies::default();
        let (strays, life) = (std::sync::Arc::new(()), Duration::from_secs(3));
        missed.add(caller, vec![7, 7, 8], (std::sync::Arc::downgrade(&strays), life), Time::ZERO);
        assert_eq!([Time::ZERO, life].map(|now| missed.unsettled(caller, now).len()), [1, 0]);
        drop(strays);
        assert!(missed.unsettled(caller, Time::ZERO).is_empty());
        assert!(!missed.take(other, 7, 0, Time::ZERO));
        assert_eq!([9, 7, 7, 7].map(|it| missed.take(caller, it, 0, Time::ZERO)), [false, true, true, false]);
        assert!(!missed.take(caller, 8, 0, RESENT_WITHIN));
    }

    #[test]
    fn either_process_of_an_upgrade_stops_the_resend_of_what_the_other_saw_given_up() {
        let (caller, now) = (Caller { source: [10, 0, 0, 1].into(), library: 1 }, Time::ZERO);
        let [mut old, mut new] = <[MissedReplies; 2]>::default();
        let log = tempfile::NamedTempFile::new().unwrap();
        let appender = || std::fs::File::options().append(true).open(&log).unwrap();
        old.add(caller, vec![1, 1], Default::default(), now);
        old.add(caller, MissedWrites { latest: Vec::new(), older: vec![(4, 900)] }, Default::default(), now);
        old.share(false, log.reopen().unwrap(), appender(), now);
        new.share(true, log.reopen().unwrap(), appender(), now);
        appender().write_all(b"{\"cut short").unwrap();
        new.add(caller, vec![2], Default::default(), now);
        assert_eq!([2, 2].map(|it| old.take(caller, it, 0, now)), [true, false]);
        old.add(caller, vec![3], (Default::default(), Duration::from_secs(3)), now);
        new.end_sharing(now);
        assert_eq!([1, 1, 1, 3].map(|it| new.take(caller, it, 0, now)), [true, true, false, true]);
        assert_eq!([899, 900, 900].map(|bytes| new.take(caller, 4, bytes, now)), [false, true, false]);
        assert_eq!(new.unsettled(caller, now).len(), 1);
    }
}
