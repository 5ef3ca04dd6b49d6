//! Which transactions a lost watch stops.
//!
//! Any new connection may be that of the client that lost it. So a program that connects for each try would never get
//! through, unless a retry were known by what it repeats.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ebb_protocol::Time;

use super::letter::Caller;
use super::notes::RETURNED_WITHIN;

/// A library that reconnects at once has done so by this long after a neighbour got through.
const RECONNECTED_WITHIN: Duration = Duration::from_secs(5);
/// After so long, one client's fault no longer costs the clients at other addresses anything.
const OTHERS_REFUSED_FOR: Duration = Duration::from_secs(60);
/// Watchers may finish without end, so they stop only so many tries in a row.
const MOST_TRIES: u32 = 4;
/// Forgetting costs only more refusals.
const MOST_REMEMBERED: usize = 1 << 18;

/// A transaction that is about to start.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// By its address, and [by its user](Caller::anywhere).
    pub callers: [Caller; 2],
    /// One with no key may follow a watch of any slot.
    pub slot: Option<u16>,
    pub connected_at: Time,
    pub is_watched: bool,
    pub may_write: bool,
    /// Of what a retry repeats: its watched keys, or else its commands.
    pub digest: u64,
}

/// Lost watches, of which an attempt's client may have had one.
pub(super) struct Suspect {
    /// It changes whenever they turn out to be open still.
    pub id: (u64, Time),
    pub watches: u32,
    pub is_of_its_address: bool,
    /// An `EXEC` may have started behind them.
    pub may_have_run: bool,
    /// Its connection ended as a finished program's may.
    pub may_be_finished: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    NotRun,
    /// Its library may be sending it again.
    MayHaveRun,
}

#[derive(Default)]
pub(super) struct Retries {
    first_refusals: BTreeMap<((u64, Time), Option<u16>), Time>,
    /// How often each transaction has been refused, since when, and for how many watches at most.
    refusals: BTreeMap<(Caller, u64), (u32, Time, u32)>,
    tries: BTreeMap<(Caller, u64), Tries>,
}

/// Refusals of one transaction, each on a connection that was opened after the one before was refused, and took its place.
#[derive(Default)]
struct Tries {
    count: u32,
    first: Time,
    last: Time,
    last_connection: Weak<u64>,
}

impl Retries {
    /// `refused` is the digest of the connection's last transaction, if that was refused.
    pub fn refuses(
        &mut self,
        attempt: &Attempt,
        mut suspects: Vec<Suspect>,
        refused: &mut Option<Arc<u64>>,
        now: Time,
    ) -> bool {
        if self.first_refusals.len().max(self.refusals.len()) > MOST_REMEMBERED {
            *self = Self::default();
        }
        let Attempt { callers: [caller, _], digest, connected_at, .. } = *attempt;
        // It has gone on over the same connection, so whoever sends those commands next is another watcher.
        if let Some(digest) = refused.take() {
            self.tries.remove(&(caller, *digest));
        }
        if suspects.is_empty() {
            return false;
        }
        let tries = self.tries.remove(&(caller, digest)).filter(|it| now < it.last + RETURNED_WITHIN);
        let mut tries = tries.unwrap_or(Tries { first: now, ..Tries::default() });
        if connected_at >= tries.last && tries.last_connection.strong_count() == 0 {
            (tries.count, tries.last) = (tries.count.saturating_add(1), now);
            if tries.count > MOST_TRIES && connected_at >= tries.first + RECONNECTED_WITHIN {
                suspects.retain(|it| !it.may_be_finished);
            }
        }
        if self.may_be_a_watchers(attempt, suspects, now) {
            tries.last_connection = Arc::downgrade(refused.insert(Arc::new(digest)));
            self.tries.insert((caller, digest), tries);
        }
        refused.is_some()
    }

    fn may_be_a_watchers(&mut self, attempt: &Attempt, suspects: Vec<Suspect>, now: Time) -> bool {
        let (mut watches, mut latest) = (0, None);
        for suspect in suspects {
            let first = *self.first_refusals.entry((suspect.id, attempt.slot)).or_insert(now);
            if suspect.is_of_its_address || attempt.connected_at < first + OTHERS_REFUSED_FOR {
                (watches, latest) = (watches + suspect.watches, latest.max(Some(first)));
            }
        }
        let Some(latest) = latest else { return false };
        let (count, since, most) = self.refusals.entry((attempt.callers[0], attempt.digest)).or_default();
        if *since < latest {
            (*count, *since, *most) = (0, latest, 0);
        }
        // The count includes refusals for watches that have since lapsed.
        (*count, *most) = (count.saturating_add(1), watches.max(*most));
        // Workers that have each lost a watch may all send the same commands.
        *count <= if attempt.is_watched { 1 } else { *most }
            || attempt.connected_at < latest + RECONNECTED_WITHIN
    }
}
