//! Makes events of the changes in a backup's status.

use ebb_api::{BACKUP_IS_LATE_AFTER, BackupStatus, Write};

use super::work::event;

/// What the events have told so far.
#[derive(Default)]
pub struct Announcer {
    warns: bool,
    gap: bool,
    gaps: u64,
}

impl Announcer {
    pub fn news(&mut self, status: &BackupStatus) -> Option<Write> {
        let (to, warning) = (&status.to, status.warning());
        // By the count, since a gap can open and close between two looks.
        if status.gaps > self.gaps {
            *self = Self { warns: true, gap: true, gaps: status.gaps };
            let closed = || format!("the backup to {to} has had a gap; see `ebb backup list {to}`");
            return Some(event(true, "BackupGap", warning.filter(|_| status.gap).unwrap_or_else(closed)));
        }
        let is_well = status.latest.is_some() && status.lag_seconds < BACKUP_IS_LATE_AFTER.as_secs_f64();
        let state = (warning.is_some(), status.gap);
        if state == (self.warns, self.gap) || warning.is_none() && !is_well {
            return None;
        }
        (self.warns, self.gap) = state;
        Some(match warning {
            Some(warning) => event(true, "BackupLagging", warning),
            None => event(false, "BackupCaughtUp", format!("the backup to {to} is current again")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_that_closed_between_two_looks_has_its_event() {
        let status = BackupStatus { latest: Some(Default::default()), gaps: 1, ..BackupStatus::default() };
        let mut announcer = Announcer::default();
        let reasons = std::iter::from_fn(|| match announcer.news(&status)? {
            Write::Event { reason, .. } => Some(reason),
            _ => None,
        });
        assert_eq!(Vec::from_iter(reasons), ["BackupGap", "BackupCaughtUp"]);
    }
}
