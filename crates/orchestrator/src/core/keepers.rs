//! The store's term, and its choice of keepers.
//!
//! Any store may be an old copy, so each run of the orchestrator goes through three steps, as a Paxos proposer does:
//!
//! 1. It reads most of the keepers, and so has every request that was acknowledged.
//! 2. It takes a term above all that it has seen, and has most of the keepers save that.
//! 3. It numbers its changes with that term. Every later store will see the term, and take a higher one.
//!
//! So no copy that turns up late can outrank a request that was acknowledged after it was written.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::Range,
};

use ebb_api::{
    Cluster, Founding, Host, KeeperSet, Keepers, RecordKey, RequestRecord, Serial, Subject, Volume,
    highest_serial,
};
use ebb_protocol::{COPIES, guard::Guard};
use rand::Rng;

use super::Transaction;

/// Random, so that two groups of controllers that have read the same keepers don't take the same term.
const TERM_STEP: Range<u64> = 1 << 20..1 << 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum StoreTerm {
    Reading,
    Proposed(u64),
    Accepted(u64),
}

impl StoreTerm {
    pub fn number(self) -> Option<u64> {
        if let StoreTerm::Proposed(term) | StoreTerm::Accepted(term) = self { Some(term) } else { None }
    }

    pub fn accepted(self) -> Option<u64> {
        if let StoreTerm::Accepted(term) = self { Some(term) } else { None }
    }
}

impl Transaction<'_> {
    /// Takes whichever steps are due.
    pub(super) fn attend_to_keepers(&mut self) {
        if self.core.term == StoreTerm::Reading
            && self.awaited_host().is_none()
            && self.has_read_the_keepers()
        {
            self.drop_unsaved_namesakes_of_graves();
            self.propose_term();
        }
        let Some(term) = self.core.term.number() else { return };
        let mut keepers = self.objects().keepers().cloned().unwrap_or_default();
        // On a person's word, and so without the others' agreement.
        keepers.retain(|name| self.objects().hosts.get(name).is_some_and(|host| !host.forgotten));
        if self.core.term == StoreTerm::Proposed(term) {
            let is_saved = keepers.is_read_quorum(|host| self.has_saved(host, Serial::new(term, 0)));
            if !is_saved && Guard::TermIsSavedFirst.holds() {
                return;
            }
            keepers.unread = &keepers.unread | &keepers.hosts().map(|(name, _)| name.into()).collect();
            keepers.standing = self.objects().clusters.values().map(|cluster| cluster.id).collect();
            self.begin_term(term, &keepers);
        }
        keepers.unread.retain(|name| self.is_unread(name));
        if keepers.is_write_quorum(|host| self.has_saved(host, self.objects().serial(&RecordKey::Keepers))) {
            keepers.former.clear();
        }
        let chosen = self.choose_keepers(&keepers.current);
        let last = std::mem::replace(&mut keepers.current, chosen);
        // A new installation's first hosts have nothing to hand on, and may not stay.
        let is_founding = last.len() < COPIES && self.objects().clusters.is_empty();
        if keepers.former.is_empty() && last != keepers.current && !is_founding {
            keepers.former = last;
        }
        self.release_volumes();
        self.set_record(Subject::Keepers(keepers));
    }

    fn has_saved(&self, host: &str, serial: Serial) -> bool {
        self.core.saved.get(host).is_some_and(|saved| *saved >= serial)
    }

    fn propose_term(&mut self) {
        let term = match highest_serial(self.objects().records.values()).term {
            // It may be a lost store that only new hosts have reached, so it must outrank no other.
            0 => 1,
            last => last + self.core.random.random_range(TERM_STEP),
        };
        self.put_record(RequestRecord::unsigned(Serial::new(term, 0), Subject::Term));
        self.core.term = StoreTerm::Proposed(term);
        self.number_drafts_of_users();
        for host in Vec::from_iter(self.objects().hosts.values().filter(|host| host.lacks_records).cloned()) {
            self.put_host(Host { lacks_records: false, ..host });
        }
    }

    /// The drafts have met every acknowledged request by now, so they stand.
    fn begin_term(&mut self, term: u64, keepers: &Keepers) {
        self.core.term = StoreTerm::Accepted(term);
        let drafts = self.objects().records.values().filter(|record| record.serial.draft > 0);
        for subject in Vec::from_iter(drafts.map(|record| record.subject.clone())) {
            self.renumber(subject);
        }
        // The operator will act on these once they are saved, so no unsaved founding may turn up later, and win.
        let is_due = |it: &&Cluster| it.state.founding.is_some_and(|it| it != Founding::Unseated);
        let young = self.objects().clusters.values().filter(is_due);
        for key in Vec::from_iter(young.map(|cluster| RecordKey::Cluster(cluster.id))) {
            self.renumber_in_this_term(&key);
        }
        // A change of keepers that an earlier store began must not turn up later, and win.
        self.renumber(Subject::Keepers(keepers.clone()));
        self.restore_listed_volumes(None);
        self.drop_emptied_hosts();
        self.readmit_needed_hosts();
    }

    /// Another store wrote this. Unless this one's term is already above it, it needs a new one.
    pub(super) fn note_foreign_serial(&mut self, serial: Serial) {
        if self.core.term.accepted().is_none_or(|term| serial.term >= term) {
            self.core.term = StoreTerm::Reading;
        }
    }

    /// The fittest few hosts of each zone. One that is down stays until another can take its place, so that a zone
    /// keeps its vote through an outage.
    fn choose_keepers(&self, present: &KeeperSet) -> KeeperSet {
        let mut zones = BTreeMap::<&String, Vec<&Host>>::new();
        for host in self.objects().hosts.values().filter(|host| !host.forgotten) {
            zones.entry(&host.zone).or_default().push(host);
        }
        let stays = |hosts: &[&Host]| hosts.iter().any(|host| !host.retiring);
        if zones.values().filter(|hosts| stays(hosts)).count() >= COPIES {
            zones.retain(|_, hosts| stays(hosts));
        }
        // People switch off hosts that have no data, and many at once. So those only stand in.
        let started = self.objects().volumes.values().filter(|volume| !volume.is_pending);
        let in_use = HashSet::<&String>::from_iter(started.map(|volume| &volume.host));
        let choose = |(zone, mut hosts): (&String, Vec<&Host>)| {
            // A retired host may be switched off at any time, so it only stands in while no other is up.
            let has_one_up = hosts.iter().any(|host| host.ready && !host.retiring);
            if stays(&hosts) {
                hosts.retain(|host| !host.retiring || host.ready && !has_one_up);
            }
            let is_fit =
                |host: &Host| host.ready && host.fault().is_none() && !host.in_maintenance(self.now.wall);
            if hosts.iter().any(|host| is_fit(host) && in_use.contains(&host.metadata.name)) {
                hosts.retain(|host| in_use.contains(&host.metadata.name));
            }
            hosts.sort_by_cached_key(|host| {
                let is_new = !present.get(zone).is_some_and(|keepers| keepers.contains(&host.metadata.name));
                let is_empty = !in_use.contains(&host.metadata.name);
                (!host.ready, host.fault().is_some(), host.in_maintenance(self.now.wall), is_empty, is_new)
            });
            (zone.clone(), hosts.iter().take(Keepers::PER_ZONE).map(|it| it.metadata.name.clone()).collect())
        };
        zones.into_iter().map(choose).collect()
    }

    /// A new volume gets its folder once any later store is sure to know that its number is taken.
    fn release_volumes(&mut self) {
        let pending = self.objects().volumes.values().filter(|volume| volume.is_pending);
        for key in BTreeSet::from_iter(pending.map(|volume| RecordKey::Roster(volume.cluster_id))) {
            self.renumber_in_this_term(&key);
        }
        let objects = self.objects();
        let is_saved = |volume: &&Volume| {
            let roster = objects.serial(&RecordKey::Roster(volume.cluster_id));
            let needed = roster.max(objects.serial(&RecordKey::Keepers));
            objects.keepers().is_some_and(|it| it.is_write_quorum(|host| self.has_saved(host, needed)))
        };
        let due = objects.volumes.values().filter(|volume| volume.is_pending).filter(is_saved);
        for volume in Vec::from_iter(due.cloned()) {
            self.put_volume(Volume { is_pending: false, ..volume });
        }
    }
}
