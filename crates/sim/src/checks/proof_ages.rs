//! How old a proof may be when a volume goes. The coordinators may claim extra time for it only as far
//! as it was seen to be slow.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ebb_protocol::control::Pong;
use ebb_protocol::{MemberId, ShardId, Time};

use crate::verdict::require;

const LIFETIME: Duration = Duration::from_secs(3);
const MOST_EXTRA: Duration = Duration::from_secs(28);
/// From the ticket to the folder's deletion, the disks are waited for this many times as long as for the proof alone.
const ROUNDS: u32 = 4;
const SLACK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ProofAges {
    tickets: BTreeMap<u64, Time>,
    /// From each proof's ticket until it is too old.
    spans: BTreeMap<MemberId, Vec<Range<Time>>>,
    /// When each member last answered a ping with a full, sound replica of the shard.
    confirmed: BTreeMap<ShardId, BTreeMap<MemberId, Time>>,
}

impl ProofAges {
    pub fn note_ticket(&mut self, ticket: u64, now: Time) {
        self.tickets.insert(ticket, now);
    }

    pub fn note_pong(&mut self, member: MemberId, pong: &Pong, now: Time) {
        for &shard in &pong.full {
            self.confirmed.entry(shard).or_default().insert(member, now);
        }
    }

    pub fn holders_since(&self, shard: ShardId, since: Time) -> impl Iterator<Item = MemberId> {
        self.confirmed.get(&shard).into_iter().flatten().filter(move |(_, at)| **at >= since).map(|it| *it.0)
    }

    /// When the operator has the proof. Whatever holds its request up from then on earns it no time.
    pub fn note_proof(&mut self, ticket: u64, leaver: MemberId, claimed: Duration, now: Time) {
        let Some(&began) = self.tickets.get(&ticket) else { return };
        let (took, lifetime) = (now - began, LIFETIME + claimed);
        require!(
            DestroyedOnlyOnProof,
            lifetime <= longest_lifetime(took),
            "a proof that took {took:?} is to last {lifetime:?}"
        );
        self.spans.entry(leaver).or_default().push(began..began + lifetime);
    }

    /// No nonce from before this lets the leaver's volume go at `time`.
    pub fn oldest_allowed(&self, leaver: MemberId, time: Time) -> Time {
        let lasting = self.spans.get(&leaver).into_iter().flatten().filter(|span| span.contains(&time));
        lasting.map(|span| span.start).fold(time.saturating_sub(LIFETIME), Time::min)
    }
}

fn longest_lifetime(took: Duration) -> Duration {
    (took * ROUNDS + SLACK).clamp(LIFETIME, LIFETIME + MOST_EXTRA)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::environment::millis;

    #[test]
    fn only_a_slow_proof_lasts_over_3_s_and_only_for_its_own_leavers() {
        let lifetime = |(took, leaver)| {
            let mut ages = ProofAges::default();
            ages.note_ticket(1, Time::ZERO);
            ages.note_proof(1, MemberId(1), longest_lifetime(millis(took)) - LIFETIME, millis(took));
            (0..).find(|age| !ages.oldest_allowed(MemberId(leaver), millis(1000 * age + 1)).is_zero())
        };
        assert_eq!([(500, 1), (1000, 1), (1000, 2), (20_000, 1)].map(lifetime), [3, 5, 3, 31].map(Some));
    }
}
