//! Which transactions a lost watch stops.
//!
//! Any new connection may be that of the client that lost it. A watch that was cut is remembered for a day, in which a program
//! that connects for each try would never get through. So its retry is known by what it repeats, once there have been more
//! such tries than lost watches. One that ended as a finished program's may is soon forgotten, and spares nobody until then.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::Time;

use super::letter::Caller;

/// A library that reconnects at once has done so by this long after a neighbour got through.
const RECONNECTED_WITHIN: Duration = Duration::from_secs(5);
/// After so long, one client's fault no longer costs the clients at other addresses anything.
const OTHERS_REFUSED_FOR: Duration = Duration::from_secs(60);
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

#[derive(Default)]
pub(super) struct Retries {
    first_refusals: BTreeMap<((u64, Time), Option<u16>), Time>,
    /// How often each transaction has been refused, since when, and for how many watches at most.
    refusals: BTreeMap<(Caller, u64), (u32, Time, u32)>,
}

impl Retries {
    pub fn refuses(&mut self, attempt: &Attempt, suspects: &[Suspect], now: Time) -> bool {
        if self.first_refusals.len().max(self.refusals.len()) > MOST_REMEMBERED {
            *self = Self::default();
        }
        let cut = suspects.iter().filter(|it| !it.may_be_finished);
        self.may_be_a_watchers(attempt, cut, now) || suspects.iter().any(|it| it.may_be_finished)
    }

    /// When a watch that was cut first stopped a transaction here.
    pub fn noticed_at(&self, suspect: &Suspect, slot: Option<u16>) -> Option<Time> {
        self.first_refusals.get(&(suspect.id, slot)).copied()
    }

    fn may_be_a_watchers<'a>(
        &mut self,
        attempt: &Attempt,
        cut: impl Iterator<Item = &'a Suspect>,
        now: Time,
    ) -> bool {
        let (mut watches, mut latest) = (0, None);
        for suspect in cut {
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
        // Workers that have each lost a watch may all send the same commands, or watch the same keys next.
        *count <= *most || attempt.connected_at < latest + RECONNECTED_WITHIN
    }
}
