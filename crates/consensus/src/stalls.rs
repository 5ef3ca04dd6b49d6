//! Whose logs stand still while the commit index is ahead of them. A node with a hung disk may answer all else.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::{MemberId, Time};

/// One that lost its place is remembered for this long, so that others are offered it first.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);

struct Stall {
    matched: u64,
    since: Time,
    last_seen: Time,
}

#[derive(Default)]
pub(crate) struct Stalls(BTreeMap<MemberId, Stall>);

impl Stalls {
    /// `matched` is how far each member that has a place, or is offered one, has synced the log.
    pub fn note(&mut self, now: Time, committed: u64, matched: BTreeMap<MemberId, u64>) {
        for (member, matched) in matched {
            if matched >= committed || self.0.get(&member).is_some_and(|stall| matched > stall.matched) {
                self.0.remove(&member);
            }
            if matched < committed {
                self.0.entry(member).or_insert(Stall { matched, since: now, last_seen: now }).last_seen = now;
            }
        }
        self.0.retain(|_, stall| now < stall.last_seen + REMEMBERED_FOR);
    }

    pub fn lengths(&self) -> impl Iterator<Item = (MemberId, Duration)> {
        self.0.iter().map(|(member, stall)| (*member, stall.last_seen - stall.since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_ends_with_any_progress_and_is_remembered_for_a_while() {
        let (mut stalls, seconds) = (Stalls::default(), Duration::from_secs);
        let mut note = |at, matched: &[(u32, u64)]| {
            stalls.note(seconds(at), 100, matched.iter().map(|&(id, index)| (MemberId(id), index)).collect());
            Vec::from_iter(stalls.lengths().map(|(id, length)| (id.0, length.as_secs())))
        };
        note(0, &[(1, 100), (2, 99), (3, 10)]);
        assert_eq!(note(20, &[(1, 100), (2, 99), (3, 11)]), [(2, 20), (3, 0)]);
        assert_eq!(note(60, &[(1, 100), (3, 100)]), [(2, 20)]);
        assert_eq!(note(140, &[(1, 100), (3, 100)]), []);
    }
}
