//! Keeps a write from running twice when its client gives a connection up, and sends the write again on another.
//!
//! A resend has the same bytes as a new write. But a gateway that lives sees the connection end before its replies can have
//! been read. It then refuses that caller's next equal writes, so a wrong guess costs only an error.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use ebb_protocol::Time;

use super::letter::Caller;
use crate::forward::Unsettled;

/// Longer than a library's pause before a retry, and the time that its pipeline then takes to arrive.
const RESENT_WITHIN: Duration = Duration::from_secs(15);
pub const MOST_MISSED: usize = 1 << 20;

#[derive(Default)]
struct Missed {
    /// How many writes had each digest.
    counts: HashMap<u64, u32>,
    until: Time,
    /// Of each connection, with when they expire.
    strays: Vec<(Unsettled, Time)>,
}

#[derive(Default)]
pub struct MissedReplies(BTreeMap<Caller, Missed>);

impl MissedReplies {
    pub fn add(
        &mut self,
        caller: Caller,
        digests: Vec<u64>,
        (strays, life): (Unsettled, Duration),
        now: Time,
    ) {
        self.0.retain(|_, missed| now < missed.until);
        let room = MOST_MISSED.saturating_sub(self.0.values().map(|missed| missed.counts.len()).sum());
        let missed = self.0.entry(caller).or_default();
        missed.until = now + RESENT_WITHIN;
        missed.strays.retain(|(_, expiry)| now < *expiry);
        missed.strays.push((strays, now + life));
        digests.into_iter().take(room).for_each(|digest| *missed.counts.entry(digest).or_default() += 1);
    }

    /// Whether a write may be a resend. Each missed reply accounts for one.
    pub fn take(&mut self, caller: Caller, digest: u64, now: Time) -> bool {
        let Some(missed) = self.0.get_mut(&caller) else { return false };
        let count = missed.counts.remove(&digest).filter(|_| now < missed.until);
        missed.counts.extend(count.filter(|count| *count > 1).map(|count| (digest, count - 1)));
        if missed.until <= now {
            self.0.remove(&caller);
        }
        count.is_some()
    }

    /// Its missed writes that can still take effect, with for how long.
    pub fn unsettled(&self, caller: Caller, now: Time) -> Vec<(Unsettled, Duration)> {
        let all = self.0.get(&caller).into_iter().flat_map(|missed| &missed.strays);
        let alive = all.filter(|(strays, expiry)| now < *expiry && strays.strong_count() > 0);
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
        assert!(!missed.take(other, 7, Time::ZERO));
        assert_eq!([9, 7, 7, 7].map(|it| missed.take(caller, it, Time::ZERO)), [false, true, true, false]);
        assert!(!missed.take(caller, 8, RESENT_WITHIN));
    }
}
