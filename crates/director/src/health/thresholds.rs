//! The figures by which health is judged, and the arithmetic that applies them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::HEARTBEAT_INTERVAL;
use ebb_protocol::{COPIES, MemberId};

use crate::roster::Roster;

/// A wait or a score stands out when it is this many times the usual one, and more than that by a margin.
pub(super) const STANDS_OUT_BY: u32 = 4;
pub(super) const WAIT_MARGIN: Duration = Duration::from_millis(20);
/// A member's links must be slow this many times as often as the median member's. Its partners share its trouble, so
/// among four members the ratio is only three.
pub(super) const LINKS_STAND_OUT_BY: f64 = 2.5;
/// A link's count of stalls must also be this many standard deviations above what the other links lead one to expect.
const DEVIATIONS_BEYOND_CHANCE: f64 = 4.0;
/// A round trip that stands out from this one is no matter of distance.
pub(super) const LONGEST_DISTANCE: Duration = Duration::from_millis(100);
/// A hiccup of 2 s stays within it.
pub(super) const SCORE_MARGIN: Duration = Duration::from_millis(2200);
/// From here, a score can pass the margin on a wait that is over: one heartbeat to report it, and then while it stands.
pub(super) const SUSPECT_SCORE: Duration = SCORE_MARGIN.checked_div(2).unwrap();
/// A reported wait stands for this long, so that evidence has no gaps between heartbeats.
pub(super) const WAIT_STANDS_FOR: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// A longer wait adds to the score faster, by half at most.
pub(super) const LONG_WAIT: Duration = Duration::from_millis(100);
/// The time in which a score fades to a third. It spans several of a lossy link's rare stalls.
pub(super) const MEMORY: Duration = Duration::from_secs(20);
/// A member's own reads and writes explain a wait as long as they would take at this rate.
pub(super) const SOUND_BYTES_PER_SECOND: f64 = (512 << 20) as f64;
/// A member that reads and writes this much may be at its machine's limit, where queues of any length build up.
pub(super) const SATURATING_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

/// Silence and stalls are put up with for this many times the median member's recent peak wait.
pub(super) const PATIENCE_FACTOR: u32 = 20;
pub(super) const LONGEST_PATIENCE: Duration = Duration::from_secs(30);
/// Silence gets no more than this many times its usual limit.
pub(super) const LONGEST_SILENCE_FACTOR: u32 = 8;
/// The time in which peaks and patience fade to a third. A stall that isn't reported for this long is over.
pub(super) const PEAK_MEMORY: Duration = Duration::from_secs(3);

/// The budget: one member in this many, or else this many zones if the cluster can lose them.
pub(super) const BUDGET_ONE_IN: usize = 5;
pub(super) const BUDGET_ZONES: usize = 2;

/// A member that was steadily slow is back once it has been quick for this long. One that was slow only now and then,
/// or has just relapsed, needs [`MEMORY`].
pub(super) const QUICK_FOR: Duration = Duration::from_secs(1);
/// Long enough for an epoch change, a proof, and the operator to finish.
pub(super) const RECALL: Duration = Duration::from_secs(5);
/// What moving a member's data is reckoned to take, with many receivers at work.
pub(super) const MOVE_BYTES_PER_SECOND: u64 = 1 << 30;
pub(super) const LONGEST_MOVE: Duration = Duration::from_secs(300);
/// An emptied member waits this long for a trial, and twice as long each further time, up to the second figure.
pub(super) const HOLD_DOWN: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(3600));
/// A member on trial is given this many shards at most, so that a failed trial wastes little.
pub(super) const SHARDS_ON_TRIAL: usize = 2;

pub(super) fn stands_out(own: Duration, usual: Duration, margin: Duration) -> bool {
    own > usual * STANDS_OUT_BY + margin
}

/// Whether chance can't explain that some links have spent so much longer in stalls than others. Each side is its time
/// and its number of links. The square root of a count of rare events has a standard deviation of a half, whatever their
/// rate. The fewer the other links, the less sure their rate is too, unless the median member `confirms` it.
pub(super) fn is_significant(
    (own, links): (Duration, u32),
    (others, other_links): (Duration, u32),
    confirms: bool,
) -> bool {
    let [own, others] = [own, others].map(|it| it.div_duration_f64(WAIT_STANDS_FOR));
    let ratio = if other_links > 0 { f64::from(links) / f64::from(other_links) } else { 0.0 };
    // Links that have had no stall yet may just have been lucky.
    let (luck, doubt) = if confirms { (0.0, 1.0) } else { (0.25, (1.0 + ratio).sqrt()) };
    own.sqrt() - ((others + luck) * ratio).sqrt() > DEVIATIONS_BEYOND_CHANCE / 2.0 * doubt
}

/// The lower of the two middle values.
pub(super) fn median(mut values: Vec<Duration>) -> Option<Duration> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

/// What is left of `value` after `elapsed`, if it fades to a third in each `period`.
pub(super) fn faded(value: Duration, elapsed: Duration, period: Duration) -> Duration {
    value.mul_f64((-elapsed.div_duration_f64(period)).exp())
}

/// Whether few enough members, or zones, account for all these troubles. Each is between two members, either of which
/// may be at fault, or names one member twice. A few troubles always fit, or small clusters could never act.
pub(super) fn fits_budget(troubles: &[[MemberId; 2]], roster: &Roster, always_fit: usize) -> bool {
    let (mut involved, mut unrelated) = (BTreeSet::new(), 0);
    for ends in troubles {
        if ends.iter().all(|end| !involved.contains(end)) {
            involved.extend(*ends);
            unrelated += 1;
        }
    }
    unrelated <= (roster.live_members() / BUDGET_ONE_IN).max(always_fit) || {
        let zones = troubles.iter().map(|ends| ends.map(|end| roster.members[&end].zone));
        let spare_zones = roster.live_zones().saturating_sub(COPIES).clamp(1, BUDGET_ZONES);
        zones_account_for(&Vec::from_iter(BTreeSet::from_iter(zones)), spare_zones)
    }
}

/// Whether these silent members are beyond the budget, by more than the few that may be late beside lost zones. Unlike
/// [`fits_budget`], it doesn't change as they are judged down.
pub(crate) fn is_widespread<'a>(silent: impl IntoIterator<Item = &'a MemberId>, roster: &Roster) -> bool {
    let mut by_zone = BTreeMap::<usize, usize>::new();
    silent
        .into_iter()
        .filter_map(|it| roster.get(*it))
        .for_each(|it| *by_zone.entry(it.zone).or_default() += 1);
    let mut counts = Vec::from_iter(by_zone.into_values());
    counts.sort_unstable();
    counts.iter().sum::<usize>() > roster.members.len() / BUDGET_ONE_IN
        && counts.iter().rev().skip(BUDGET_ZONES).sum::<usize>() > COPIES
}

/// Whether so many zones can be chosen that each trouble has an end in one of them.
fn zones_account_for(troubles: &[[usize; 2]], zones: usize) -> bool {
    let Some(first) = troubles.first() else { return true };
    let rest = |zone| Vec::from_iter(troubles.iter().copied().filter(|ends| !ends.contains(zone)));
    zones > 0 && first.iter().any(|zone| zones_account_for(&rest(zone), zones - 1))
}
