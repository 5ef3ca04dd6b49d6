//! Chooses the members that this gateway reaches through another, because the direct link is slow or loses packets.
//!
//! Late answers only raise the suspicion, since the member or its shards may be the cause. Dials by both ways decide.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::MemberId;
use tokio::time::Instant;

/// Less than a lost packet costs.
pub const LATE: Duration = Duration::from_millis(150);
pub const DETOUR_LASTS: Duration = Duration::from_secs(30);
const SUSPICIOUS: u32 = 3;
/// Late answers are counted over this long, and each such window has one trial at most.
const WINDOW: Duration = Duration::from_secs(10);
const DIALS: u32 = 8;
const LONGEST_DIAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct LateAnswers {
    counts: BTreeMap<MemberId, u32>,
    window_ends: Option<Instant>,
    has_tried: bool,
}

impl LateAnswers {
    /// Returns whether to try a detour, which is only if most late answers are this member's.
    pub fn note(&mut self, now: Instant, member: MemberId) -> bool {
        if self.window_ends.is_none_or(|end| now >= end) {
            *self = Self { window_ends: Some(now + WINDOW), ..Self::default() };
        }
        let own = *self.counts.entry(member).and_modify(|count| *count += 1).or_insert(1);
        own >= SUSPICIOUS
            && 2 * own > self.counts.values().sum()
            && !std::mem::replace(&mut self.has_tried, true)
    }
}

/// Each closure dials once, and says whether that worked.
pub async fn is_quicker<R, D>(relayed: impl Fn() -> R, direct: impl Fn() -> D) -> bool
where
    R: Future<Output = bool>,
    D: Future<Output = bool>,
{
    let direct = time(direct).await;
    direct > 2 * LATE && direct > 4 * time(relayed).await
}

async fn time<F: Future<Output = bool>>(dial: impl Fn() -> F) -> Duration {
    let mut total = Duration::ZERO;
    for _ in 0..DIALS {
        let began = Instant::now();
        let has_worked = tokio::time::timeout(LONGEST_DIAL, dial()).await == Ok(true);
        total += if has_worked { began.elapsed() } else { LONGEST_DIAL };
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_detour_is_tried_once_in_a_window_and_not_when_many_members_are_late() {
        let (mut late, start) = (LateAnswers::default(), Instant::now());
        let mut trials = |windows, members: &[u32]| {
            members.iter().filter(|member| late.note(start + WINDOW * windows, MemberId(**member))).count()
        };
        assert_eq!(trials(0, &[1, 2, 3, 1, 2, 3, 1, 2, 3]), 0);
        assert_eq!(trials(1, &[1, 2, 1, 1, 1, 1]), 1);
        assert_eq!(trials(2, &[1, 1]), 0);
    }
}
