//! Whom a store waits for after a start, and what it doesn't do meanwhile. It may be an old copy, which only the hosts
//! can reveal. Pods are kept running throughout.

use std::collections::BTreeSet;

use ebb_api::{Error, ErrorKind, Host, RecordKey, Result, Serial, words};
use ebb_protocol::{COPIES, guard::Guard};

use super::{Transaction, keepers::StoreTerm, provenance::ADVICE_ON_UNSIGNED};
use crate::lookup::advice_on_keepers;

impl Transaction<'_> {
    /// It has not shown its records since the start, or has left folders alone whose cluster can now be adopted.
    pub(super) fn must_rejoin(&self, host: &Host) -> bool {
        let is_free = |folder: &ebb_api::SetAside| {
            let holder = self.objects().clusters.get(&folder.cluster);
            let own =
                folder.namesake.filter(|id| self.objects().records.contains_key(&RecordKey::Cluster(*id)));
            own.is_some_and(|own| holder.is_none_or(|holder| holder.id == own))
        };
        !self.core.heard.contains_key(&host.metadata.name) || host.set_aside.iter().any(is_free)
    }

    /// It may hold a request that the store has missed.
    fn may_know_more(&self, host: &Host) -> bool {
        let is_in_doubt = host.unheard || !self.core.is_current || self.core.adopted_at.is_some();
        is_in_doubt && !host.forgotten && self.must_rejoin(host)
    }

    pub(super) fn is_unread(&self, name: &str) -> bool {
        self.objects().hosts.get(name).is_some_and(|host| self.may_know_more(host))
    }

    /// In the store, since a leader that takes over has no other way to know what this one still waited for.
    pub(super) fn note_unheard_hosts(&mut self) {
        let has_changed = |host: &&Host| host.unheard != self.may_know_more(host);
        for host in Vec::from_iter(self.hosts_concerned().into_iter().filter(has_changed).cloned()) {
            self.put_host(Host { unheard: !host.unheard, ..host });
        }
    }

    /// Nothing is decided until each host has joined or has been given up on. A store that has proved to be old doesn't
    /// know which are up, so it gives them all a moment.
    pub(super) fn awaited_host(&self) -> Option<String> {
        let patience = self.core.settings.host_timeout / 2;
        let is_early = self.core.adopted_at.is_some_and(|at| self.now.monotonic < at + patience);
        let is_awaited = |host: &&Host| (host.ready || is_early) && self.may_know_more(host);
        match self.objects().hosts.values().find(is_awaited) {
            Some(host) => Some(format!("host {} has yet to rejoin after the restart", host.metadata.name)),
            // Only the keepers can list the hosts.
            None => {
                (is_early && self.objects().keepers().is_none()).then(|| "the store is being rebuilt".into())
            }
        }
    }

    /// Whether the store has met every request that was acknowledged, or else all that is left of them.
    pub(super) fn has_read_the_keepers(&self) -> bool {
        if self.check_is_converted().is_err() || self.awaits_a_conversion() {
            return false;
        }
        let hosts = &self.objects().hosts;
        let Some(keepers) = self.objects().keepers() else {
            // Earlier releases saved a request on any hosts of so many zones.
            let unheard = hosts.values().filter(|host| self.may_know_more(host));
            return !hosts.is_empty()
                && !self.has_met_only_new_hosts()
                && BTreeSet::from_iter(unheard.map(|host| &host.zone)).len() < COPIES;
        };
        let has_shown_its_copy = |name: &str| {
            hosts.get(name).is_some_and(|it| !it.forgotten && !it.lacks_records && !self.may_know_more(it))
        };
        keepers.is_read_quorum(has_shown_its_copy) || !keepers.hosts().any(|(name, _)| self.is_unread(name))
    }

    /// Most keepers have only unsigned records that are newer than the store's. Going on would overwrite them.
    fn awaits_a_conversion(&self) -> bool {
        let is_ahead = |name: &str| {
            self.core.unsigned.contains(name)
                && self.objects().hosts.get(name).is_some_and(|it| !it.forgotten)
        };
        !self.core.unsigned.is_empty()
            && self
                .objects()
                .keepers()
                .map_or(self.has_met_only_new_hosts(), |it| it.is_read_quorum(is_ahead))
    }

    /// The store was lost, and no host has shown it a record or a label.
    fn has_met_only_new_hosts(&self) -> bool {
        let objects = self.objects();
        let is_blank = objects.keepers().is_none() && objects.clusters.is_empty();
        self.core.replaces_lost_store && is_blank && objects.serial(&RecordKey::Term).term == 0
    }

    /// Before a person's request.
    pub(super) fn check_ready_for_requests(&self) -> Result<()> {
        self.awaited_host()
            .map_or(Ok(()), |why| Err(Error::new(ErrorKind::NotJoined, format!("{why}; try again"))))
    }

    /// Before a decision of the operator's, which also needs some label of the cluster to have been seen.
    pub(super) fn check_store_is_current(&self, cluster: &str) -> Result<()> {
        let objects = self.objects();
        let hosts = || {
            let hosts = objects.volumes_of(cluster).filter_map(|(_, volume)| objects.hosts.get(&volume.host));
            hosts.filter(|host| !host.forgotten)
        };
        let is_unseen = objects.clusters.get(cluster).is_some_and(|cluster| cluster.state.initialised)
            && hosts().next().is_some()
            && hosts().all(|host| self.must_rejoin(host));
        let unseen = is_unseen.then(|| format!("no host of {cluster} has rejoined after the restart"));
        self.awaited_host()
            .or(unseen)
            .filter(|_| Guard::HostsRejoinFirst.holds())
            .map_or(Ok(()), |why| Err(Error::conflict(why)))
    }

    /// Before a token is believed. A new installation has nobody to ask, but a copy may only look like one.
    pub(super) fn check_no_revocation_is_missed(&self) -> Result<()> {
        let is_new = self.objects().hosts.is_empty()
            && !self.core.replaces_lost_store
            && self.objects().lease.copy.is_none();
        if is_new { Ok(()) } else { self.check_no_request_is_missed() }
    }

    /// Before a step that can't be taken back: the keepers have saved the record that asks for it, in this term.
    pub(super) fn check_is_saved(&self, key: &RecordKey) -> Result<()> {
        self.check_no_request_is_missed()?;
        let objects = self.objects();
        let is_saved =
            |term| objects.is_saved(objects.serial(key).max(Serial::new(term, 0)), &self.core.saved);
        match self.core.term.accepted().is_some_and(is_saved) || !Guard::HostsRejoinFirst.holds() {
            true => Ok(()),
            false => Err(Error::conflict(format!(
                "too few hosts have saved the request{}",
                advice_on_keepers(objects)
            ))),
        }
    }

    /// Before a cluster is destroyed. A bare majority may meet a saved request in one keeper, whose disk may be old.
    pub(super) fn check_every_keeper_is_read(&self) -> Result<()> {
        self.check_no_request_is_missed()?;
        let unread = self.objects().keepers().into_iter().flat_map(|it| &it.unread);
        match words::list(unread.filter(|name| self.is_unread(name))) {
            names if names.is_empty() => Ok(()),
            names => Err(Error::conflict(format!(
                "hosts have yet to rejoin after the restart, and may know of a later request; bring back {names}, or \
                 `ebb forget` any that are gone for good"
            ))),
        }
    }

    /// Before a request is judged by what the store lacks.
    pub(super) fn check_no_request_is_missed(&self) -> Result<()> {
        if self.core.term != StoreTerm::Reading || !Guard::HostsRejoinFirst.holds() {
            return Ok(());
        }
        self.check_is_converted()?;
        if self.awaits_a_conversion() {
            return Err(Error::conflict(format!(
                "the hosts have only unsigned records; {ADVICE_ON_UNSIGNED}"
            )));
        }
        if self.has_met_only_new_hosts() {
            return Err(Error::conflict(
                "the store was lost, and no host that knows what it held has rejoined; bring one back, or if all are \
                 gone for good, start a new installation: run `ebb down`, remove the home's `token` and `recovery`, and run `ebb up`",
            ));
        }
        Err(Error::conflict(format!(
            "hosts have yet to rejoin after the restart, and may know of a later request{}",
            advice_on_keepers(self.objects())
        )))
    }
}
