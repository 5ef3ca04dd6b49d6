//! The time by which tokens and old passwords end. [`ebb_protocol::countdowns`] has the rule.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::{Error, ErrorKind, Result};
use ebb_protocol::countdowns::{Majority, Witnesses};
use jiff::Timestamp;

use super::{Core, Now, Transaction};

pub const TIED_CLOCKS: &str = "the keepers' clocks disagree, and one that could decide is away, so no lifetime can be \
                               judged; put the wrong clock right, or bring that host back";

#[derive(Default)]
pub(super) struct Clocks {
    witnesses: Witnesses,
    majority: Majority,
    /// The origin of the time on which the keepers last agreed, and were heeded.
    agreed: Option<Duration>,
    /// The keepers have been read since the start, and their clocks too.
    is_settled: bool,
    /// Until then, the clocks of the hosts that have been heard, if they confirm this controller's.
    confirming: Option<Majority>,
    /// Those that have been heard since the start leave it to one that hasn't.
    is_tied: bool,
}

fn since_1970(time: Timestamp) -> Duration {
    time.as_duration().try_into().unwrap_or_default()
}

/// This controller's time, unless the keepers overrule it.
pub fn credential_time(majority: Majority, now: Now) -> Timestamp {
    let overruled = majority.overrule(since_1970(now.wall), now.monotonic);
    overruled.and_then(|time| Timestamp::UNIX_EPOCH.checked_add(time).ok()).unwrap_or(now.wall)
}

impl Core {
    /// `None` until the keepers have been heard, or other hosts have confirmed the time. A cluster serves without keepers.
    pub fn majority_of_clocks(&self) -> Option<Majority> {
        self.clocks.is_settled.then_some(self.clocks.majority).or(self.clocks.confirming)
    }
}

impl Transaction<'_> {
    pub(super) fn note_clock(&mut self, host: &str, time: Timestamp) {
        self.core.clocks.witnesses.note(host, since_1970(time), self.now.monotonic);
    }

    /// Compares the keepers' clocks anew. Fails while one that could change the verdict has yet to report.
    fn compare_clocks(&mut self) -> Result<()> {
        let Core { objects, clocks, saved, .. } = &mut *self.core;
        let keepers = objects.keepers().into_iter().flat_map(|it| it.hosts()).map(|(name, _)| name);
        let keepers = BTreeSet::from_iter(keepers);
        let of_keepers = clocks.witnesses.majority(&keepers);
        clocks.majority = of_keepers.with_running_time(clocks.agreed);
        let time = since_1970(credential_time(clocks.majority, self.now));
        if clocks.is_settled && of_keepers.confirms(time, self.now.monotonic) {
            clocks.agreed = Some(time.saturating_sub(self.now.monotonic));
        }
        if !clocks.is_settled {
            let of_hosts = clocks.witnesses.majority(&objects.hosts.keys().map(String::as_str).collect());
            clocks.confirming =
                Some(of_hosts).filter(|it| it.confirms(since_1970(self.now.wall), self.now.monotonic));
            clocks.is_tied = clocks.confirming.is_none() && clocks.witnesses.are_tied(&keepers);
        }
        let is_awaited = |name: &&&str| {
            objects.hosts.get(**name).is_some_and(|it| it.ready) && !saved.contains_key(**name)
        };
        let is_confirmed = clocks.majority.confirms(since_1970(self.now.wall), self.now.monotonic);
        match keepers.iter().find(is_awaited).filter(|_| !clocks.is_settled && !is_confirmed) {
            Some(host) => Err(Error::new(
                ErrorKind::NotJoined,
                format!("host {host} has yet to show its clock; try again"),
            )),
            None => Ok(()),
        }
    }

    /// Before a token is believed, or a stored end is acted on. A tie stops only the credentials that have an end.
    pub(super) fn settle_clocks(&mut self) -> Result<()> {
        let compared = self.compare_clocks();
        self.check_no_revocation_is_missed().and(compared)?;
        self.core.clocks.is_settled = !self.core.clocks.is_tied;
        Ok(())
    }

    pub(super) fn credential_time(&self) -> Timestamp {
        credential_time(self.core.clocks.majority, self.now)
    }

    /// From 1970, and `None` while this controller's clock is the only word.
    pub(super) fn settled_time(&self) -> Option<Duration> {
        self.core.clocks.is_settled.then(|| since_1970(self.credential_time()))
    }

    /// The end of a credential that is to last this long. `None` if that is beyond the calendar.
    pub(super) fn end_after(&mut self, life: Duration) -> Result<Option<Timestamp>> {
        self.compare_clocks()?;
        if self.core.clocks.is_tied {
            return Err(Error::conflict(TIED_CLOCKS));
        }
        Ok(self.credential_time().checked_add(life).ok())
    }
}
