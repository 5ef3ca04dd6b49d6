//! Has members sync their notes of the map's version, where nothing else would keep the quorum from
//! [resuming](crate::ClusterMap::may_resume) from an older map.
//!
//! That is before an epoch of too few replicas answers, since it shows writes that were in flight and is on two disks at
//! most. And it is before the members who keep those notes change.

use std::collections::BTreeSet;

use ebb_protocol::control::Order;
use ebb_protocol::guard::Guard;

use super::Director;
use crate::command::Step;
use crate::proposer::COMMANDS_IN_FLIGHT;
use crate::{Action, ClusterMap, SWEEP_INTERVAL};

pub(super) struct Notes {
    /// An earlier leader's log may end in commands that were never committed, and so reach any version below this.
    least: u64,
    /// The highest that any shard has needed.
    for_epochs: u64,
    /// The version that named the next noters, and whether this leader has proposed to seat them.
    change: Option<(u64, bool)>,
    pub is_naming: bool,
}

impl Notes {
    pub fn new(map: &ClusterMap) -> Self {
        let doubt = if Guard::NotesPassUncommittedVersions.holds() { COMMANDS_IN_FLIGHT + 1 } else { 0 };
        Self { least: map.version() + doubt as u64, for_epochs: 0, change: None, is_naming: false }
    }

    /// Returns the version that must be noted before the epoch answers.
    pub fn need_for_an_epoch(&mut self, map: &ClusterMap) -> u64 {
        self.for_epochs = map.version().max(self.least);
        self.for_epochs
    }
}

impl Director {
    /// A change waits for a sweep, so that members who come together are named together.
    pub(super) fn name_noters(&mut self, map: &ClusterMap, sweeping: bool) {
        if (sweeping || map.noters.is_none()) && !self.notes.is_naming && map.needs_new_noters() {
            self.notes.is_naming = true;
            self.proposer.push(Step::NameStayingNoters);
        }
    }

    pub(super) fn gather_notes(&mut self, map: &ClusterMap) {
        let (notes, roster, now) = (&mut self.notes, &mut self.facts.roster, self.facts.now);
        let named_at = map.next_noters_named_at().filter(|_| map.unconfirmed.is_none());
        if named_at != notes.change.map(|(version, _)| version) {
            notes.change = named_at.map(|version| (version, false));
        }
        let for_change = notes.change.filter(|(_, is_done)| !is_done).map(|(at, _)| at.max(notes.least));
        let for_epochs = Some(notes.for_epochs).filter(|version| *version > roster.noted_by_most);
        let Some(wanted) = for_change.max(for_epochs) else {
            roster.awaits_notes_since = None;
            return;
        };
        let since = *roster.awaits_notes_since.get_or_insert(now);
        if map.version() < wanted {
            return self.proposer.raise_version();
        }

        // One member of each zone is enough, and a thousand syncs are dear.
        let asks_all = for_epochs.is_some() || now >= since + SWEEP_INTERVAL;
        let asked = if asks_all { Vec::from_iter(map.member_ids()) } else { map.noters().collect() };
        let mut zones = BTreeSet::new();
        for member in asked {
            let Some(presence) = roster.get_mut(member) else { continue };
            if let Some(session) =
                presence.session.as_mut().filter(|_| zones.insert(presence.zone) || asks_all)
                && session.asked_to_note < wanted
            {
                session.asked_to_note = wanted;
                self.actions.push(Action::Send { session: session.id, order: Order::NoteVersion(wanted) });
            }
        }

        let noted = |member| roster.session(member).map_or(0, |session| session.noted);
        if let Some((version, (named_at, is_done))) = for_change.zip(notes.change.as_mut())
            && (map.have_noters_noted(|it| noted(it) >= version) || !Guard::NewMembersAreNoted.holds())
        {
            *is_done = true;
            self.proposer.push(Step::SeatNoters(*named_at));
        }
        let versions = BTreeSet::from_iter(map.member_ids().take_while(|_| for_epochs.is_some()).map(noted));
        let mut later = versions.range(roster.noted_by_most + 1..).rev();
        if let Some(&version) = later.find(|version| map.is_noted(|it| noted(it) >= **version)) {
            let news = std::mem::replace(&mut roster.noted_by_most, version) + 1..=version;
            let freed = map.records().filter(|it| news.contains(&self.facts.known(it.id).version_to_note));
            freed.for_each(|record| self.publisher.note_record(record.id));
        }
    }
}
