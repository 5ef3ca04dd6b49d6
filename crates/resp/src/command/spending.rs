//! What a request has used over all its runs at one member. A request runs again whenever it has waited for the disk.

use std::time::Duration;

use ebb_lua::Budget;

/// Of processor time, for all runs together. Each one has [`Budget::MOST_TIME`].
const MOST_TIME: Duration = Duration::from_secs(1);
/// A compaction makes a request read its values again, so that holding too many once proves nothing.
const MOST_RESTARTS: u8 = 1;

pub(crate) const TOO_LONG: &str = "ERR request ran too long, and had no effect: it may take 300 ms of processor time at \
    once, and 1 s in all if it waits for the disk in between";
const HOLDS_TOO_MUCH: &str =
    "ERR request reads too much, and had no effect: it may need 80 MiB of values from the disk at once";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spending {
    time: Duration,
    /// The part of that since the member last did anything else.
    unbroken_time: Duration,
    /// The whole values that its last run found.
    values_found: usize,
    has_run: bool,
    restarts: u8,
    is_untimed: bool,
}

impl Spending {
    /// For a request whose outcome mustn't depend on its machine, as in the simulator. Its scripts keep their own limits.
    pub fn untimed() -> Self {
        Self { is_untimed: true, ..Self::default() }
    }

    /// For a request that has held more values from the disk than a member keeps for one, and has lost them.
    pub fn restarted(self) -> Self {
        Self { restarts: self.restarts.saturating_add(1), ..self }
    }

    /// For a request whose run was dropped because its member had no room for the outcome.
    pub fn forgiven(self) -> Self {
        Self { is_untimed: self.is_untimed, ..Self::default() }
    }

    /// For the next run, or the error of the limit that it has passed. A rehearsal follows its run with no break.
    pub(super) fn budget(&self, is_rehearsal: bool) -> Result<Budget, &'static str> {
        let at_once =
            Budget::MOST_TIME.saturating_sub(if is_rehearsal { self.unbroken_time } else { Duration::ZERO });
        match MOST_TIME.saturating_sub(self.time).min(at_once) {
            _ if self.restarts > MOST_RESTARTS => Err(HOLDS_TOO_MUCH),
            _ if self.is_untimed => Ok(Budget::within(Duration::MAX)),
            Duration::ZERO => Err(TOO_LONG),
            left => Ok(Budget::within(left)),
        }
    }

    pub(super) fn has_run(&self) -> bool {
        self.has_run
    }

    pub(super) fn values_found(&self) -> usize {
        self.values_found
    }

    pub(super) fn after(mut self, is_rehearsal: bool, time: Duration, values_found: usize) -> Self {
        self.time += time;
        if !is_rehearsal {
            (self.unbroken_time, self.values_found, self.has_run) = (time, values_found, true);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_may_lose_its_reads_once() {
        let mut spending = Spending::default();
        for error in [None, Some(HOLDS_TOO_MUCH)] {
            spending = spending.restarted();
            assert_eq!(spending.budget(false).err(), error);
        }
    }

    #[test]
    fn a_rehearsal_has_what_its_run_has_left_and_all_runs_share_a_second() {
        let mut spending = Spending::default();
        for _ in 0..4 {
            assert!(spending.budget(false).is_ok());
            spending = spending.after(false, Budget::MOST_TIME, 0);
            assert_eq!(spending.budget(true).err(), Some(TOO_LONG));
        }
        assert_eq!(spending.budget(false).err(), Some(TOO_LONG));
    }
}
