//! Keeps a write that its gateway has given up from running after a later one on its slot, with no clock.
//!
//! A member numbers what it hears and says. Each copy of a write has two of those *serials*: one by which the write had
//! arrived, and one after which its gateway still wanted it. A copy runs only if it was wanted after every write of
//! other gateways that has run on its slot had arrived. None of those can then have been sent after it was given up.
//! Otherwise it is refused, and a gateway that still waits sends it again. Writes of one gateway have their numbers.
//! Any numbered request counts as a write here, since it leaves a deduplication record.
//!
//! On a busy slot a distant gateway would always be too late. So the refusal leaves a *claim*, and writes that arrive
//! after it wait for the next copy. Only the end of a claim that nobody takes up needs a clock, and no answer rests on it.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::operation::{Fenced, Serials, Stamp};
use rustc_hash::FxHashMap;

/// A refusal waits for a commit, and the next copy takes a round trip.
const CLAIM_LASTS: Duration = Duration::from_secs(1);

/// The fences that one primary keeps in one epoch.
#[derive(Default)]
pub(super) struct Fences {
    /// Whatever ran in earlier epochs had arrived by then.
    since: Option<u64>,
    slots: FxHashMap<u16, Fence>,
    /// The claim that the last copy of a request took up, and its slot.
    taken_up: Option<(u16, Claim)>,
}

#[derive(Default)]
struct Fence {
    /// The last arrival among the writes that have run, and its session's id.
    last: (u64, u64),
    /// The last arrival among the writes of other sessions.
    last_of_others: u64,
    claims: Vec<Claim>,
}

struct Claim {
    session: u64,
    serial: u64,
    ends: Time,
}

impl Fences {
    /// `serial` is a new one. A write that passes counts as having run.
    pub fn pass(&mut self, stamp: &Stamp, copy: Serials, serial: u64, now: Time) -> Result<(), Fenced> {
        let (session, since) = (stamp.session.id, *self.since.get_or_insert(serial));
        let Fence { last, last_of_others, claims } = self.slots.entry(stamp.slot).or_default();
        claims.retain(|claim| now < claim.ends);
        let own = claims.iter().position(|claim| claim.session == session && claim.serial <= copy.wanted);
        self.taken_up = own.map(|place| (stamp.slot, claims.remove(place)));
        if claims.iter().any(|claim| claim.session != session && claim.serial < copy.arrived) {
            return Err(Fenced::Waits);
        }
        if copy.wanted < since.max(if last.1 == session { *last_of_others } else { last.0 }) {
            if claims.iter().all(|claim| claim.session != session) {
                claims.push(Claim { session, serial, ends: now + CLAIM_LASTS });
            }
            return Err(Fenced::Overtaken);
        }
        if last.1 != session {
            *last_of_others = (*last_of_others).max(last.0.min(copy.arrived));
        }
        *last = (*last).max((copy.arrived, session));
        Ok(())
    }

    /// The copy that has just passed must wait for the disk, and would be overtaken again meanwhile.
    pub fn restore_claim(&mut self) {
        if let Some((slot, claim)) = self.taken_up.take() {
            self.slots.entry(slot).or_default().claims.push(claim);
        }
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::operation::Session;

    use super::*;

    /// Its clock stands still.
    #[derive(Default)]
    struct Primary {
        fences: Fences,
        serial: u64,
        now: Time,
    }

    impl Primary {
        fn serving() -> Self {
            let mut primary = Self::default();
            let first = primary.send();
            assert_eq!(primary.take(9, 0, first), Err(Fenced::Overtaken), "earlier epochs are unknown");
            primary
        }

        fn next(&mut self) -> u64 {
            self.serial += 1;
            self.serial
        }

        /// From a gateway that has just had an answer.
        fn send(&mut self) -> Serials {
            Serials { wanted: self.next(), arrived: self.next() }
        }

        fn take(&mut self, id: u64, slot: u16, copy: Serials) -> Result<(), Fenced> {
            let stamp = Stamp { slot, session: Session { generation: 0, id }, after: 0, turn: None };
            let serial = self.next();
            self.fences.pass(&stamp, copy, serial, self.now)
        }

        fn write(&mut self, id: u64) -> Result<(), Fenced> {
            let copy = self.send();
            self.take(id, 7, copy)
        }
    }

    #[test]
    fn a_copy_that_was_held_up_follows_no_later_write_of_another_gateway() {
        for writers in [&[2][..], &[2, 1], &[1, 2, 1, 1], &[2, 3]] {
            let mut primary = Primary::serving();
            let wanted = primary.next();
            writers.iter().for_each(|&id| primary.write(id).unwrap());
            let copy = Serials { wanted, arrived: primary.next() };
            assert_eq!(primary.take(1, 8, copy), Ok(()), "on another slot");
            assert_eq!(primary.take(1, 7, copy), Err(Fenced::Overtaken));
        }
    }

    #[test]
    fn a_gateway_is_not_fenced_by_its_own_writes() {
        let mut primary = Primary::serving();
        primary.write(2).unwrap();
        let wanted = primary.next();
        for _ in 0..3 {
            let arrived = primary.next();
            assert_eq!(primary.take(1, 7, Serials { wanted, arrived }), Ok(()));
        }
    }

    #[test]
    fn distant_gateways_all_get_through_a_busy_slot_with_their_second_copies() {
        let mut primary = Primary::serving();
        let firsts = Vec::from_iter((10..100).map(|id| (id, primary.send())));
        primary.write(1).unwrap();
        firsts.iter().for_each(|&(id, copy)| assert_eq!(primary.take(id, 7, copy), Err(Fenced::Overtaken)));
        let wanted = primary.next();
        for (id, copy) in firsts.into_iter().rev() {
            assert_eq!(primary.write(1), Err(Fenced::Waits));
            assert_eq!(primary.take(id, 7, Serials { wanted, ..copy }), Ok(()));
        }
        assert_eq!(primary.write(1), Ok(()));
    }

    #[test]
    fn a_claim_outlasts_its_copys_wait_for_the_disk() {
        let mut primary = Primary::serving();
        let first = primary.send();
        primary.write(1).unwrap();
        assert_eq!(primary.take(2, 7, first), Err(Fenced::Overtaken));
        let second = Serials { wanted: primary.next(), ..first };
        primary.take(2, 7, second).unwrap();
        primary.fences.restore_claim();
        assert_eq!(primary.write(1), Err(Fenced::Waits));
        assert_eq!([primary.take(2, 7, second), primary.write(1)], [Ok(()); 2]);
    }

    #[test]
    fn a_claim_that_nobody_takes_up_ends() {
        let mut primary = Primary::serving();
        let copy = primary.send();
        primary.write(1).unwrap();
        assert_eq!([primary.take(2, 7, copy), primary.write(1)], [Fenced::Overtaken, Fenced::Waits].map(Err));
        primary.now += CLAIM_LASTS;
        assert_eq!([primary.write(1), primary.take(2, 7, copy)], [Ok(()), Err(Fenced::Overtaken)]);
    }
}
