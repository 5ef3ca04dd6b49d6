//! Who the controllers are: what the leader hears of each, and when it adds or drops one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ebb_api::{ControllerPlace, ControllerRow, Error, ErrorKind, Result};
use ebb_protocol::{MemberId, Time};

use super::state::{Enrolled, State, Step, id_of, name_of};

const MOST_CONTROLLERS: usize = 5;
const SILENT_AFTER: Duration = ControllerRow::SILENT_AFTER;
const GONE_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub enum Amendment {
    Add(ControllerPlace),
    /// By name.
    Forget(String),
}

/// Loopback on one machine is out of reach from another.
pub fn check_reach(own: ControllerPlace, new: ControllerPlace) -> Result<()> {
    if own.address.ip().is_loopback() == new.address.ip().is_loopback() {
        return Ok(());
    }
    Err(Error::refused(format!(
        "controllers at {} and {} could not reach each other; give each an address with `ebb up --listen`",
        own.address, new.address
    )))
}

/// What the leading controller knows of the others, during one term.
pub(super) struct ControllerRoster {
    leader: MemberId,
    /// When each was last heard or added.
    heard: BTreeMap<MemberId, Time>,
    /// The pid of each that is connected, and whether it says that it is ready.
    connected: BTreeMap<MemberId, (u32, bool)>,
    /// Silence before this is the leader's own doing: it didn't lead yet, or was paused.
    listening_since: Time,
    last_review: Time,
    /// Proposed, and not yet applied.
    dropping: Option<MemberId>,
}

impl ControllerRoster {
    pub fn new(now: Time, leader: MemberId) -> Self {
        let (heard, connected) = (BTreeMap::new(), BTreeMap::new());
        ControllerRoster { leader, heard, connected, listening_since: now, last_review: now, dropping: None }
    }

    pub fn hear(&mut self, now: Time, id: MemberId, pid: u32, is_ready: bool) {
        self.heard.insert(id, now);
        self.connected.insert(id, (pid, is_ready));
    }

    pub fn lose(&mut self, id: MemberId) {
        self.connected.remove(&id);
    }

    fn silence(&self, now: Time, id: MemberId) -> Duration {
        let since = self.heard.get(&id).copied().unwrap_or_default().max(self.listening_since);
        if id == self.leader { Duration::ZERO } else { now.saturating_sub(since) }
    }

    fn is_heard(&self, now: Time, id: MemberId) -> bool {
        id == self.leader || self.connected.contains_key(&id) && self.silence(now, id) < SILENT_AFTER
    }

    pub fn is_gone(&self, now: Time, id: MemberId) -> bool {
        self.silence(now, id) >= GONE_AFTER
    }

    pub fn judge(
        &mut self,
        now: Time,
        state: &State,
        own: ControllerPlace,
        amendment: Amendment,
    ) -> Result<Step> {
        let is_running = |id: &MemberId| self.silence(now, *id) < SILENT_AFTER;
        match amendment {
            Amendment::Add(place) => {
                check_reach(own, place)?;
                let id = id_of(place.address);
                if state.controllers.get(&id).is_some_and(|known| known.place.address != place.address) {
                    return Err(Error::refused(format!(
                        "{} can't be used; choose another port",
                        place.address
                    )));
                }
                let others = || state.ids().iter().copied().filter(|known| *known != id);
                if others().filter(|other| self.is_heard(now, *other)).count() >= MOST_CONTROLLERS {
                    return Err(Error::refused(format!(
                        "{MOST_CONTROLLERS} controllers are running, which is the most; stop one with `ebb down` first"
                    )));
                }
                // One that was just added, or that a new leader has yet to hear, may or may not be running.
                if others().filter(is_running).count() >= MOST_CONTROLLERS {
                    let message = "it isn't known yet how many controllers are running; try again";
                    return Err(Error::new(ErrorKind::Conflict, message));
                }
                self.heard.insert(id, now);
                Ok(Step::Add(place))
            }
            Amendment::Forget(name) => {
                match state.controllers.iter().find(|(_, enrolled)| name_of(enrolled.number) == name) {
                    Some((id, _)) if is_running(id) => {
                        Err(Error::refused(format!("{name} is running; stop it with `ebb down` first")))
                    }
                    Some((id, _)) => Ok(Step::Remove(*id)),
                    None => Err(Error::not_found(format!(
                        "there is no controller named {name:?}; `ebb get controllers` lists them"
                    ))),
                }
            }
        }
    }

    /// Drops one that is gone, if that lets the rest survive more: it holds up a change of voters by never having
    /// arrived, or it makes their number even.
    pub fn review(&mut self, now: Time, state: &State, voters: &BTreeSet<MemberId>) -> Option<Step> {
        if now.saturating_sub(std::mem::replace(&mut self.last_review, now)) >= SILENT_AFTER {
            self.listening_since = now;
        }
        if self.dropping.is_some_and(|id| state.ids().contains(&id) && self.is_gone(now, id)) {
            return None;
        }
        let is_even = ControllerRow::is_one_spare(state.ids().len());
        let spare = state
            .ids()
            .iter()
            .copied()
            .filter(|id| self.is_gone(now, *id) && (is_even || !voters.contains(id)));
        self.dropping = spare.max_by_key(|id| self.silence(now, *id));
        self.dropping.map(Step::Remove)
    }

    pub fn rows(&self, now: Time, state: &State, own_pid: u32) -> Vec<ControllerRow> {
        let mut enrolled = Vec::from_iter(&state.controllers);
        enrolled.sort_by_key(|(_, enrolled)| enrolled.number);
        let row = |(&id, enrolled): (&MemberId, &Enrolled)| {
            let leader = id == self.leader;
            let heard = self.connected.get(&id).copied().filter(|_| self.is_heard(now, id));
            let heard = if leader { Some((own_pid, true)) } else { heard };
            let (pid, ready) = (heard.map(|(pid, _)| pid), heard.is_some_and(|(_, is_ready)| is_ready));
            ControllerRow {
                name: name_of(enrolled.number),
                address: enrolled.place.address,
                pid,
                leader,
                ready,
                version: None,
            }
        };
        enrolled.into_iter().map(row).collect()
    }
}
