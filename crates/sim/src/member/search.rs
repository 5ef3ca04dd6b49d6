//! A member's search for the leader: the shipped [`Search`] and [`Backoff`], on lines that are looked at whenever
//! the search wakes.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_net::leader::LONGEST_SILENCE;
use ebb_net::search::{Backoff, Contact, Search, Whereabouts};
use ebb_protocol::{BootId, MemberId, Time};
use rand::Rng;

use super::{Input, Process};
use crate::environment::Site;
use crate::world::World;

#[derive(Default)]
pub struct Seeker {
    pub backoff: Backoff,
    /// From its last leader.
    pub known: Whereabouts,
    /// How many searches it has begun. A reminder for an earlier one is ignored.
    count: u32,
    current: Option<Searching>,
}

struct Searching {
    search: Search,
    least_term: u64,
    began: Time,
    /// When each was dialled, or last spoke.
    lines: BTreeMap<Contact, Time>,
}

enum Greeting {
    Leading(BootId, u64),
    Elsewhere(Whereabouts),
    Refused,
    Silence,
}

impl Seeker {
    pub fn is_searching(&self) -> bool {
        self.current.is_some()
    }

    pub fn stop(&mut self) {
        self.current = None;
    }
}

impl World {
    pub(super) fn begin_search(&mut self, id: MemberId, least_term: u64, after: Duration) {
        let (process, env) = self.running(id);
        let seeker = &mut process.seeker;
        let search = Search::new(&seeker.known, env.random.random::<u32>() as usize);
        seeker.current =
            Some(Searching { search, least_term, began: env.now + after, lines: BTreeMap::new() });
        seeker.count += 1;
        env.remind(process.id, after, Input::SeekLeader(seeker.count));
    }

    pub(super) fn seek_leader(&mut self, id: MemberId, number: u32) {
        let seeker = &mut self.running(id).0.seeker;
        let Some(mut searching) = seeker.current.take_if(|_| number == seeker.count) else { return };
        let Searching { search, least_term, began, lines } = &mut searching;
        let (now, member) = (self.env.now.saturating_sub(*began), &self.members[&id]);
        let directory = self.hosts[&member.host].directories.get(&member.label.volume.cluster_id);
        let directory = directory.cloned().unwrap_or_default();
        let mut highest = member.disk.lineage.max(directory.lineage);
        let known = self.running(id).0.seeker.known.lineage;
        search.read_directory(directory);
        lines.extend(search.due(now).into_iter().map(|contact| (contact, now)));
        for (contact, heard) in std::mem::take(lines) {
            let greeting = self.greeting(id, contact);
            let is_answered = matches!(greeting, Greeting::Leading(..) | Greeting::Elsewhere(_));
            let theirs = if is_answered { self.lineage_of(contact.0) } else { 0 };
            highest = highest.max(theirs);
            match greeting {
                Greeting::Leading(..) if theirs < highest => {
                    self.env.send(id, contact.0, || Input::Lineage(id, highest));
                    search.ended(contact, now);
                }
                Greeting::Leading(boot, term) if (theirs, term) >= (known, *least_term) => {
                    self.raise_lineage(id, highest);
                    self.running(id).0.seeker.stop();
                    self.running(id).0.seeker.known = self.whereabouts(contact.0);
                    return self.open_session(id, (contact.0, boot), term);
                }
                Greeting::Leading(..) => {}
                Greeting::Elsewhere(hint) if search.heard(contact, &hint) => drop(lines.insert(contact, now)),
                Greeting::Silence if now < heard + LONGEST_SILENCE => drop(lines.insert(contact, heard)),
                _ => search.ended(contact, now),
            }
        }
        let (process, env) = self.running(id);
        env.remind(process.id, search.next_wake(now) - now, Input::SeekLeader(number));
        process.seeker.current = Some(searching);
        self.raise_lineage(id, highest);
    }

    fn greeting(&self, asker: MemberId, (id, address): Contact) -> Greeting {
        let process = self.members.get(&id).and_then(|member| member.process.as_deref());
        let Some(process) = process.filter(|process| process.address == address) else {
            return Greeting::Refused;
        };
        if process.paused.is_some() || !self.env.connects(Site::Member(asker), Site::Member(id)) {
            return Greeting::Silence;
        }
        match process.seat.as_ref().and_then(|seat| seat.core.serving_term()) {
            Some(term) => Greeting::Leading(process.id.1, term),
            None => Greeting::Elsewhere(self.whereabouts(id)),
        }
    }

    /// What a running member tells those who ask. Coordinators tell each other their addresses as they connect.
    pub(super) fn whereabouts(&self, id: MemberId) -> Whereabouts {
        let process = |id| self.members.get(&id).and_then(|member| member.process.as_deref());
        let own: &Process = process(id).expect("it runs");
        let seat = own.seat.as_ref().filter(|seat| !own.has_session() || seat.core.serving_term().is_some());
        let Some(core) = seat.map(|seat| &seat.core) else { return own.seeker.known.clone() };
        let contact = |id| Some((id, process(id).map(|it| it.address).or(core.map().address(id))?));
        Whereabouts {
            leader: core.leader().and_then(contact),
            coordinators: core.coordinators().into_iter().filter_map(contact).collect(),
            lineage: self.lineage_of(id),
        }
    }
}
