//! The orchestrator's decisions, with no I/O: state, a request and the time go in; a reply and the writes to
//! persist come out. The caller makes the writes that a reply promises durable before it passes on the reply
//! or shows them.
//!
//! Every change of stored state is made in one [`Transaction`], whose entries alone rebuild the state. What is kept
//! only in memory (who has joined, tickets, contests) may be forgotten at any time: that delays decisions, and
//! never permits one.

mod adoption;
mod agents;
mod archive;
mod audit;
mod backups;
mod clocks;
mod commands;
mod conversion;
mod copies;
mod destroy;
mod disks;
mod fleet;
mod found_volumes;
mod gateway_tokens;
mod gateways;
mod graves;
mod history;
mod holds;
mod identity;
mod invariants;
mod keepers;
mod labels;
mod maintenance;
mod observations;
mod operate;
mod operator_pod;
pub(crate) mod policy;
mod provenance;
mod rebalance;
mod rebase;
mod records;
mod recovery;
mod review;
mod revocations;
mod roll_call;
mod rollouts;
mod saved;
mod selection;
mod shrinks;
mod specs;
mod steering;
mod tokens;
mod transaction;
mod upgrade;
mod usage;
mod users;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use self::observations::{Evidence, Observations};
pub use self::selection::select;
pub(crate) use agents::not_joined;
pub use archive::Page;
pub(crate) use audit::{AuditEntry, ROWS_PER_SERIES, clusters_in, series};
pub(crate) use clocks::{TIED_CLOCKS, credential_time};
pub use commands::clusters_to_observe;
pub(crate) use conversion::ADDS_NO_HOST;
use ebb_api::{
    Cluster, Grave, Objects, Release, Reply, Request, Result, RootKey, Secret, Serial, Uid, highest_serial,
};
use ebb_protocol::{ClusterId, Time, countdowns, format::Features};
use jiff::Timestamp;
use rand::{SeedableRng, rngs::StdRng};
pub use rollouts::clusters_in_turn;
pub use saved::Entry;
pub(crate) use saved::RECORDS;
pub use tokens::Author;
use transaction::Transaction;
pub(crate) use upgrade::{check_host_version, check_is_not_retired};

/// The reason of an event.
pub const STATE_CHANGED: &str = "StateChanged";

/// The observation that this request is judged by. It must be asked for after the request has come.
pub fn last_look(objects: &Objects, request: &Request) -> Option<(String, Evidence)> {
    match request {
        Request::Operate(batch) if holds::needs_an_observation(objects, batch) => {
            Some((batch.cluster.clone(), Evidence::Heartbeats))
        }
        _ => destroy::last_look(objects, request),
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// For records that people read.
    pub wall: Timestamp,
    /// For tickets and heartbeats.
    pub monotonic: Time,
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub ticket_lifetime: Duration,
    /// A host is not ready once its agent has been silent for this long.
    pub host_timeout: Duration,
    /// The operator is moved once it has shown no progress for this long.
    pub operator_timeout: Duration,
    /// What this controller runs.
    pub release: Release,
    pub root_key: RootKey,
    pub features: Features,
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            ticket_lifetime: destroy::TICKET_LIFETIME,
            host_timeout: Duration::from_secs(5),
            operator_timeout: Duration::from_secs(4),
            release: Release::of_this_build(String::new()),
            root_key: RootKey([0; 32]),
            features: Features::default(),
        }
    }
}

pub struct Core {
    objects: Objects,
    graves: BTreeMap<ClusterId, Grave>,
    last_event: u64,
    /// How many rows each series of the audit has had.
    audit_counts: BTreeMap<String, u64>,
    replaces_lost_store: bool,
    settings: Settings,
    random: StdRng,
    // The rest is lost in a restart.
    term: keepers::StoreTerm,
    /// What each host last reported as saved.
    saved: BTreeMap<String, Serial>,
    /// The store is from a release that kept no record of requests.
    must_migrate: bool,
    /// The store's version at the start.
    restored_version: u64,
    /// The store is the one that the last leader was using, so no host need show that it is current.
    is_current: bool,
    /// When the store proved to be lost or old.
    adopted_at: Option<Time>,
    /// The volumes that each host had removed when it joined.
    removed: BTreeMap<String, BTreeSet<Uid>>,
    /// Clusters that the store had at the start, and that hosts have shown to be destroyed.
    buried: BTreeMap<ClusterId, (Cluster, Secret)>,
    /// Destroyed clusters whose folders hosts have shown to be back.
    restored: BTreeSet<ClusterId>,
    /// When each host's name was last claimed by an agent that was refused.
    contested: BTreeMap<String, Time>,
    /// When each agent that has joined since the start was last heard.
    heard: BTreeMap<String, Time>,
    /// Of the certificates with which they joined.
    generations: BTreeMap<String, u64>,
    converting: conversion::Converting,
    strangers: conversion::Strangers,
    /// Hosts that have joined with unsigned records which are newer than the store's.
    unsigned: BTreeSet<String>,
    /// When the operator last failed on each host.
    operator_failures: BTreeMap<String, Time>,
    /// Where its last pod was.
    last_operator_host: Option<String>,
    /// Silence before this is the orchestrator's own fault: it was down, or paused.
    listening_since: Time,
    last_tick: Time,
    tickets: BTreeMap<u64, destroy::IssuedTicket>,
    /// Of the clusters that rollouts are at.
    streaks: BTreeMap<String, rollouts::Streak>,
    meters: usage::Meters,
    hold_readings: holds::Readings,
    autoscale_failures: BTreeMap<String, review::Failure>,
    upgrade: upgrade::Progress,
    token_ends: countdowns::Countdowns<String>,
    overlap_ends: countdowns::Countdowns<ebb_protocol::users::Verifier>,
    clocks: clocks::Clocks,
}

impl Core {
    /// `saved` is the newest entry for each [`Entry::key`], in key order; or every entry ever written, in order.
    pub fn restore(saved: impl IntoIterator<Item = Entry>, settings: Settings, seed: u64, now: Now) -> Core {
        let mut core = Core {
            term: keepers::StoreTerm::Reading,
            saved: BTreeMap::new(),
            must_migrate: false,
            restored_version: 0,
            is_current: false,
            adopted_at: None,
            removed: BTreeMap::new(),
            buried: BTreeMap::new(),
            restored: BTreeSet::new(),
            contested: BTreeMap::new(),
            objects: Objects::default(),
            graves: BTreeMap::new(),
            last_event: 0,
            audit_counts: BTreeMap::new(),
            replaces_lost_store: false,
            settings,
            random: StdRng::seed_from_u64(seed),
            heard: BTreeMap::new(),
            generations: BTreeMap::new(),
            converting: Default::default(),
            strangers: Default::default(),
            unsigned: BTreeSet::new(),
            operator_failures: BTreeMap::new(),
            last_operator_host: None,
            listening_since: now.monotonic,
            last_tick: now.monotonic,
            tickets: BTreeMap::new(),
            streaks: BTreeMap::new(),
            meters: Default::default(),
            hold_readings: BTreeMap::new(),
            autoscale_failures: BTreeMap::new(),
            upgrade: Default::default(),
            token_ends: Default::default(),
            overlap_ends: Default::default(),
            clocks: Default::default(),
        };
        for entry in saved {
            match entry {
                Entry::Change(mut change) => {
                    change.encrypt_password(&core.settings.root_key);
                    core.objects.apply(*change);
                }
                entry => core.absorb(&entry),
            }
        }
        // An earlier release may have stored them, or an installation whose key was lost.
        core.objects.records.values_mut().for_each(|record| record.sign(&core.settings.root_key));
        core.restored_version = core.objects.version;
        core.hold_readings = holds::first_readings(&core.objects, now.monotonic);
        core.must_migrate =
            core.objects.version > 0 && highest_serial(core.objects.records.values()).term == 0;
        for cluster in core.objects.clusters.values_mut() {
            // The first release kept only the graves.
            if cluster.predecessors.is_empty() {
                let namesakes = core.graves.values().filter(|grave| grave.name == cluster.metadata.name);
                cluster.predecessors = namesakes.map(|grave| grave.id).collect();
            }
            // A destruction that was never saved leaves a living cluster with a grave of its own.
            cluster.predecessors.retain(|id| *id != cluster.id);
        }
        core
    }

    /// Takes [`crate::replica::Output::Lead`]'s word for whether another leader has just been serving from this store.
    pub fn after_failover(self, is_failover: bool) -> Core {
        Core { is_current: is_failover, ..self }
    }

    /// Takes the word of a file outside the store that the installation isn't new. A blank store is then an old one.
    pub fn having_had_hosts(self, has_had_hosts: bool) -> Core {
        Core { replaces_lost_store: self.replaces_lost_store || has_had_hosts, ..self }
    }

    pub fn objects(&self) -> &Objects {
        &self.objects
    }

    /// Whether the host has shown its volumes since the start.
    pub fn has_joined(&self, host: &str) -> bool {
        self.heard.contains_key(host)
    }

    /// Whether a token, a password or a maintenance has yet to end at a stored time of day.
    pub fn has_deadlines_after(&self, time: jiff::Timestamp) -> bool {
        self.objects.tokens().any(|it| !it.revoked && it.expires.is_some())
            || self.objects.secrets.values().any(|it| it.users.overlaps().next().is_some())
            || self.objects.hosts.values().any(|it| it.in_maintenance(time))
    }

    /// A request that fails changes nothing and writes nothing.
    pub fn handle(
        &mut self,
        request: Request,
        observed: &Observations,
        now: Now,
    ) -> Result<(Reply, Vec<Entry>)> {
        let keep = !matches!(request, Request::User { dry_run: true, .. });
        let mut transaction = Transaction::begin(self, now);
        transaction.is_request =
            matches!(request, Request::User { .. } | Request::AdvanceRollouts | Request::Review(_));
        transaction.concerns_keepers =
            matches!(request, Request::User { .. } | Request::Join(_) | Request::BeginCopy(_));
        transaction.is_report = matches!(request, Request::Report(_) | Request::GatewayStatus { .. });
        let mut reply = transaction.dispatch(request, observed)?;
        let entries = transaction.finish(keep);
        if let Some(Reply::Outcome(outcome)) = &mut reply {
            outcome.serial = self.term.number().map(|_| highest_serial(self.objects.records.values()));
        }
        Ok((reply.unwrap_or(Reply::Version(self.objects.version)), entries))
    }

    /// Notices silent hosts, and archives old records. Call it about twice a second.
    pub fn tick(&mut self, now: Now) -> Vec<Entry> {
        if now.monotonic.saturating_sub(self.last_tick) > self.settings.host_timeout / 2 {
            self.listening_since = now.monotonic;
        }
        self.last_tick = now.monotonic;
        let mut transaction = Transaction::begin(self, now);
        transaction.concerns_keepers = true;
        transaction.notice_silent_hosts();
        let _ = transaction.settle_clocks();
        transaction.end_contests();
        transaction.end_overlaps();
        transaction.end_tokens();
        transaction.count_holds();
        transaction.archive_ledgers();
        transaction.finish(true)
    }

    /// Takes in an entry that is not a change of objects.
    fn absorb(&mut self, entry: &Entry) {
        match entry {
            Entry::Version(version) => self.objects.version = *version,
            Entry::Event(event) => self.last_event = self.last_event.max(event.sequence),
            Entry::Audit(entry) => self.count_audit_entry(entry),
            Entry::Grave(grave) => drop(self.graves.insert(grave.id, grave.clone())),
            Entry::Page(page) => self.objects.drop_records_before(page.cluster, page.end, &page.destroyed),
            Entry::ReplacesLostStore(it) => self.replaces_lost_store = *it,
            Entry::Change(_) | Entry::Archived(..) => {}
        }
    }
}

impl Transaction<'_> {
    /// `None` stands for the store's version, which is known once the transaction commits.
    fn dispatch(&mut self, request: Request, observed: &Observations) -> Result<Option<Reply>> {
        Ok(match request {
            Request::User { by, dry_run, command } => {
                self.check_is_converted()?;
                Some(Reply::Outcome(self.command(command, &by, dry_run, observed)?))
            }
            Request::AcquireLease { pod, floor } => Some(Reply::Lease(self.acquire_lease(pod, floor)?)),
            Request::RaiseLease { lease, floor } => Some(Reply::Lease(self.raise_lease(lease, floor)?)),
            Request::TakeTicket { lease, cluster, members } => {
                Some(Reply::Ticket(self.take_ticket(lease, &cluster, &members)?))
            }
            Request::Join(join) => self.join(join)?,
            Request::MayDelete { host, volume, is_reversible } => {
                Some(Reply::MayDelete(self.may_delete(&host, volume, is_reversible, observed)?))
            }
            Request::Report(mut report) => {
                let processors = report.processors.take().map(|it| (report.host.clone(), it));
                self.report(report)?;
                if let Some((host, processors)) = processors {
                    self.core.meters.note(&host, processors, self.now.monotonic);
                }
                None
            }
            Request::GatewayStatus { host, ip, status } => {
                self.note_gateway(&host, ip, status).map(|()| None)?
            }
            Request::SetEndpoint { cluster, address, replaces } => {
                self.set_endpoint(&cluster, address, replaces).map(|()| None)?
            }
            Request::Operate(batch) => self.operate(batch, observed).map(|()| None)?,
            Request::NoteState { cluster, warning, message } => {
                self.event(Some(&cluster), warning, STATE_CHANGED, message);
                None
            }
            Request::Audit { who, need, outcome } => {
                // A caller is told of its token's end only once that is stored.
                self.end_tokens();
                self.audit(&who, &need, outcome);
                None
            }
            Request::KeepSalvage { ledgers, audit } => {
                self.add_earlier_rows(audit)?;
                ledgers
                    .iter()
                    .for_each(|(id, records)| self.save(Entry::Page(Page::of_salvage(*id, records))));
                None
            }
            Request::ShowStranger(join, source) => self.judge_stranger(&join, source).map(|()| None)?,
            Request::Convert(asked) => Some(Reply::Outcome(self.convert(&asked)?)),
            Request::CheckRecords => self.settle_clocks().map(|()| None)?,
            Request::BeginCopy(copied) => {
                self.begin_copy(copied);
                None
            }
            Request::NoteMoved { cluster, moved } => self.note_moved(cluster, moved).map(|()| None)?,
            Request::NoteShown { cluster, shown } => self.note_shown(cluster, shown).map(|()| None)?,
            Request::NoteUsersSaved { cluster, version } => {
                self.note_users_saved(cluster, version);
                None
            }
            Request::AdvanceRollouts => self.advance_rollouts(observed).map(|()| None)?,
            Request::Review(measured) => self.review(measured, observed).map(|()| None)?,
            Request::AdvanceUpgrade(controllers) => Some(Reply::Upgrade(self.advance_upgrade(&controllers)?)),
            Request::PublishTrust { authority, trust } => {
                self.publish_trust(authority, trust);
                None
            }
            Request::Daemon(report) => {
                self.note_daemon(*report);
                None
            }
            Request::Destroy { cluster, members, ticket, proof } => self
                .destroy_proved(&cluster, &members, &ticket, &proof, observed.get(&cluster))
                .map(|()| None)?,
        })
    }
}
