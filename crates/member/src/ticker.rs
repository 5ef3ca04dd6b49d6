//! Spaces the node's ticks. They only resend and time out, yet on a quiet member they are most of its wake-ups.

use std::time::Duration;

use ebb_replication::TICK;

/// For a member that is seldom woken otherwise, such as one that only waits for a copy.
const QUIET_GAP: Duration = Duration::from_millis(150);
/// On an overloaded host, resending on time would only add to the load.
const GAP_PER_LATENESS: u32 = 4;
/// Short of what the node takes for a pause of its own, which would excuse a stalled peer.
const LONGEST_GAP: Duration = Duration::from_millis(400);

/// The time to the next tick, given how `late` this one came and the other wake-ups in the `gap` before it.
pub fn next_gap(gap: Duration, wakes: u32, late: Duration) -> Duration {
    let least = if TICK * wakes <= 2 * gap { QUIET_GAP } else { TICK };
    (late * GAP_PER_LATENESS).clamp(least, LONGEST_GAP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_member_on_a_host_with_time_to_spare_ticks_at_the_full_rate() {
        let millis = Duration::from_millis;
        assert_eq!(next_gap(TICK, 30, millis(2)), TICK);
        assert_eq!(next_gap(TICK, 1, millis(2)), QUIET_GAP);
        assert_eq!(next_gap(QUIET_GAP, 30, millis(60)), millis(240));
        assert_eq!(next_gap(TICK, 30, millis(5000)), LONGEST_GAP);
    }
}
