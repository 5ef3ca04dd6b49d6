//! The only code that deletes volumes.
//!
//! A proof turns a volume into a tombstone. The folder is on a host that may be away, so a tombstone is no order:
//! its agent must ask, and is allowed to delete only while the proof is as fresh as it had to be for the tombstone.
//! An agent that asks later has the operator prove it again. Slow disks make a proof last longer, but its folder then
//! goes only on a roll call that confirms it, and that is as fresh as a quick proof has to be.

use std::collections::BTreeSet;

use ebb_api::words::count;
use ebb_api::{
    Change, Cluster, Error, Grave, Objects, ProofSummary, Record, RecordKey, Request, Result, Stage, Subject,
    Ticket, Uid, Volume, member_name,
};
use ebb_protocol::{
    COPIES, MemberId, Time,
    admin::{LONGEST_PROOF, Observation, Proof},
    guard::Guard,
};

use super::observations::{Evidence, Observations};
use super::{Entry, Transaction};
use crate::lookup;

/// A longer setting lets the ledger record a destruction, but no folder go.
pub(super) const TICKET_LIFETIME: Time = Time::from_secs(3);

pub(super) struct IssuedTicket {
    ticket: Ticket,
    cluster: String,
    at: Time,
    /// Members of the cluster seen to fail since.
    failed: BTreeSet<MemberId>,
    spent_on: Option<Clearance>,
}

/// The folders that may go for as long as the ticket lasts, and their proof.
struct Clearance {
    volumes: BTreeSet<Uid>,
    proof: Proof,
}

impl IssuedTicket {
    pub fn note_failure(&mut self, cluster: &str, member: MemberId) {
        if self.cluster == cluster {
            self.failed.insert(member);
        }
    }
}

/// Leave to delete one volume. Only a checked proof, or a person naming the whole cluster, makes one.
struct Warrant(Volume);

/// The observation without which this request deletes nothing. It must be asked for after the request has come.
pub fn last_look(objects: &Objects, request: &Request) -> Option<(String, Evidence)> {
    match request {
        // This leaves the folder where it is.
        Request::Destroy { cluster, members, .. } => {
            (!is_renewal(objects, cluster, members)).then(|| (cluster.clone(), Evidence::Heartbeats))
        }
        // A zone that freezes, is cut off or loses power closes no connection, so its heartbeats are missed late.
        Request::MayDelete { volume, is_reversible: false, .. } => {
            let gone = objects.tombstones.get(volume).filter(|gone| !gone.needs_proof)?;
            let evidence =
                if Guard::WitnessesAnswer.holds() { Evidence::RollCall } else { Evidence::Heartbeats };
            Some((gone.cluster.clone(), evidence))
        }
        _ => None,
    }
}

/// A new proof for tombstones changes nothing that lasts, and each folder still gets a last look of its own.
fn is_renewal(objects: &Objects, cluster: &str, members: &BTreeSet<MemberId>) -> bool {
    members.iter().all(|member| !objects.volumes.contains_key(&member_name(cluster, *member)))
}

impl Transaction<'_> {
    pub(super) fn take_ticket(
        &mut self,
        lease: u64,
        cluster: &str,
        members: &BTreeSet<MemberId>,
    ) -> Result<Ticket> {
        self.check_lease(lease)?;
        let uid_of = |&member| match self.tombstone_of(cluster, member) {
            Some(gone) => Ok(gone.metadata.uid),
            None => Ok(lookup::volume(self.objects(), cluster, member)?.metadata.uid),
        };
        let volumes = members.iter().map(uid_of).collect::<Result<_>>()?;
        let ticket = Ticket { id: self.new_uid().0, lease, volumes };
        let (at, lifetime) = (self.now.monotonic, self.core.settings.ticket_lifetime);
        self.core.tickets.retain(|_, issued| at.saturating_sub(issued.at) < lifetime + LONGEST_PROOF);
        let issued = IssuedTicket {
            ticket: ticket.clone(),
            cluster: cluster.into(),
            at,
            failed: BTreeSet::new(),
            spent_on: None,
        };
        self.core.tickets.insert(ticket.id, issued);
        Ok(ticket)
    }

    /// `None` if the member has a volume, which is then what counts.
    fn tombstone_of(&self, cluster: &str, member: MemberId) -> Option<&Volume> {
        let objects = self.objects();
        let id = objects.clusters.get(cluster)?.id;
        let gone = objects.tombstones.values().find(|gone| (gone.cluster_id, gone.member) == (id, member));
        gone.filter(|gone| !objects.volumes.contains_key(&gone.metadata.name))
    }

    pub(super) fn destroy_proved(
        &mut self,
        name: &str,
        members: &BTreeSet<MemberId>,
        ticket: &Ticket,
        proof: &Proof,
        seen: Option<&Observation>,
    ) -> Result<()> {
        self.check_lease(ticket.lease)?;
        let mut cluster = lookup::cluster(self.objects(), name)?.clone();
        if cluster.requests.hold_removals() {
            return Err(Error::refused(format!(
                "{name} is paused, stopped or being adopted, so no volume goes"
            )));
        }
        // A lineage's maps are numbered above it.
        if proof.map_version < cluster.state.lineage {
            return Err(Error::refused(format!(
                "the proof is from coordinators that {name} had before a recovery"
            )));
        }
        let ticket_age =
            if Guard::Ticket.holds() { self.check_ticket(ticket, members, proof, seen)? } else { Time::ZERO };
        self.check_store_is_current(name)?;
        self.check_no_request_is_missed()?;
        self.check_witnesses(name, proof)?;
        let (mut volumes, mut renewed) = (BTreeSet::new(), 0);
        for &member in members {
            if let Some(gone) = self.tombstone_of(name, member).cloned() {
                check_covered(&gone, ticket, proof)?;
                volumes.insert(gone.metadata.uid);
                self.change(Change::Tombstone(
                    gone.metadata.uid,
                    Some(Volume { needs_proof: false, ..gone }),
                ));
                renewed += 1;
                continue;
            }
            let last = self.objects().newest_record(cluster.id, member).cloned();
            let (warrant, verified) = self.warrant(name, member, last.as_ref(), ticket, proof)?;
            let summary = ProofSummary {
                ticket_age_ms: Some(ticket_age.as_millis() as u64),
                ..ProofSummary::of(proof, member)
            };
            let reason = format!(
                "a fresh proof found its {} shards on {COPIES} full replicas elsewhere",
                summary.shards
            );
            let (stage, at, lease) = (Stage::Destroyed, self.now.wall, ticket.lease);
            self.append(
                cluster.id,
                Record { stage, at, lease, reason, proof: Some(summary), ..verified.clone() },
            );
            volumes.insert(warrant.0.metadata.uid);
            self.delete_volume(warrant);
            cluster.requests.replace.remove(&member);
            cluster.state.configs.remove(&member);
        }
        if renewed > 0 {
            let message = format!("proof {:016x} lets {} go late", proof.nonce, count(renewed, "folder"));
            self.notice(Some(name), "ProofRenewed", message);
        }
        if members.len() > renewed {
            let volumes = count(members.len() - renewed, "volume");
            self.notice(
                Some(name),
                "VolumesDestroyed",
                format!("destroyed {volumes} on proof {:016x}", proof.nonce),
            );
            self.put_cluster(cluster);
            self.drop_emptied_hosts();
        }
        if let Some(issued) = self.core.tickets.get_mut(&ticket.id) {
            issued.spent_on = Some(Clearance { volumes, proof: proof.clone() });
        }
        Ok(())
    }

    /// An agent asks before it moves a folder aside, and again afterwards. So the folder left its place while the
    /// proof was fresh, however long the agent was paused, and every witness has answered since. No clock but this
    /// process's is read. Only the second question waits for the coordinators, who may be seconds behind.
    pub(super) fn may_delete(
        &mut self,
        host: &str,
        volume: Uid,
        is_reversible: bool,
        observed: &Observations,
    ) -> Result<bool> {
        let Some(gone) = self.objects().tombstones.get(&volume).filter(|gone| gone.host == host).cloned()
        else {
            return Ok(false);
        };
        let request = RecordKey::Cluster(gone.cluster_id);
        if self.has_grave(gone.cluster_id) {
            self.renumber_in_this_term(&request);
            return Ok(self.check_is_saved(&request).is_ok());
        }
        if !Guard::LateDeletionNeedsProof.holds() {
            return Ok(true);
        }
        let cluster = self.objects().clusters.get(&gone.cluster).filter(|it| it.id == gone.cluster_id);
        let seen = observed.get(&gone.cluster);
        let lifetime = self.core.settings.ticket_lifetime.min(TICKET_LIFETIME);
        let check = |issued: &IssuedTicket| {
            let clearance =
                issued.spent_on.as_ref().filter(|clearance| clearance.volumes.contains(&volume))?;
            let expiry = issued.at + lifetime + clearance.proof.grace;
            let fresh = match is_reversible {
                true => self.check_age(issued, lifetime, &clearance.proof),
                false => self.check_fresh(issued, lifetime, &clearance.proof, seen).and_then(|age| {
                    if age < lifetime { Ok(age) } else { self.check_confirmed(lifetime, seen) }
                }),
            };
            Some((expiry, fresh))
        };
        let checks = Vec::from_iter(self.core.tickets.values().filter_map(check));
        let is_allowed = cluster.is_some_and(|cluster| !cluster.requests.hold_removals())
            && checks.iter().any(|(_, fresh)| fresh.is_ok());
        // A question that came just before the proof has had no last look, and the next one will.
        let is_early = seen.is_none() && checks.iter().any(|(expiry, _)| self.now.monotonic < *expiry);
        if !is_allowed && !is_early && !gone.needs_proof {
            let newest =
                checks.into_iter().max_by_key(|(expiry, _)| *expiry).and_then(|(_, fresh)| fresh.err());
            let why = newest.map(|why| format!(", since {why}")).unwrap_or_default();
            let message = format!(
                "the folder of {} stays on {host} until there is a new proof{why}",
                gone.metadata.name
            );
            self.notice(Some(&gone.cluster), "ProofLapsed", message);
            self.change(Change::Tombstone(volume, Some(Volume { needs_proof: true, ..gone })));
        }
        Ok(is_allowed
            && [request, RecordKey::Host(host.into())].iter().all(|it| self.check_is_saved(it).is_ok()))
    }

    /// Returns the ticket's age.
    fn check_ticket(
        &self,
        ticket: &Ticket,
        members: &BTreeSet<MemberId>,
        proof: &Proof,
        seen: Option<&Observation>,
    ) -> Result<Time> {
        let is_unspent = |issued: &&IssuedTicket| issued.ticket == *ticket && issued.spent_on.is_none();
        let lifetime = self.core.settings.ticket_lifetime;
        match self.core.tickets.get(&ticket.id).filter(is_unspent) {
            Some(issued) if is_renewal(self.objects(), &issued.cluster, members) => {
                self.check_age(issued, lifetime, proof)
            }
            Some(issued) => self.check_fresh(issued, lifetime, proof, seen),
            None => Err(void("it was spent, has expired, or is from before a restart")),
        }
    }

    fn check_age(&self, issued: &IssuedTicket, lifetime: Time, proof: &Proof) -> Result<Time> {
        let (age, lifetime) = (self.now.monotonic.saturating_sub(issued.at), lifetime + proof.grace);
        if age < lifetime {
            Ok(age)
        } else {
            Err(void(&format!("it is {age:.1?} old, and lasts {lifetime:?}")))
        }
    }

    fn check_fresh(
        &self,
        issued: &IssuedTicket,
        lifetime: Time,
        proof: &Proof,
        seen: Option<&Observation>,
    ) -> Result<Time> {
        let age = self.check_age(issued, lifetime, proof)?;
        // The coordinators notice a lost zone seconds before its hosts count as silent here.
        let silent = || void(&format!("the coordinators of {} do not answer", issued.cluster));
        let views = seen.ok_or_else(silent)?.members.iter();
        let unsteady = views.filter(|view| !view.up || u128::from(view.steady_millis) < age.as_millis());
        let mut failed = issued.failed.iter().copied().chain(unsteady.map(|view| view.spec.id));
        match failed.find(|member| proof.replicas.contains(member)) {
            Some(failed) => {
                Err(void(&format!("{} has failed since the proof", member_name(&issued.cluster, failed))))
            }
            None => Ok(age),
        }
    }

    /// In a roll call, each member lists the shards of which it has a full, sound replica. That waits for no sync. Returns
    /// the roll call's age.
    fn check_confirmed(&self, lifetime: Time, seen: Option<&Observation>) -> Result<Time> {
        let whole = seen.filter(|seen| seen.shards.by_copies[COPIES] == seen.shards.total);
        let short = || void(&format!("it is slow, and not every shard has confirmed {COPIES} full replicas"));
        let age = self.now.monotonic.saturating_sub(whole.ok_or_else(short)?.asked_at);
        match age < lifetime {
            true => Ok(age),
            false => Err(void(&format!("it is slow, and even the roll call after it took {age:.1?}"))),
        }
    }

    /// A second look, from the orchestrator's own records, at what the coordinators have already checked.
    fn check_witnesses(&self, cluster: &str, proof: &Proof) -> Result<()> {
        let leaver_vouched = proof.leavers.iter().any(|(leaver, _)| proof.replicas.contains(leaver));
        let witnesses =
            || self.objects().volumes_of(cluster).filter(|(member, _)| proof.replicas.contains(member));
        let mut hosts = witnesses().filter_map(|(_, volume)| self.objects().hosts.get(&volume.host));
        if let Some(host) = hosts.find(|host| host.caches_reads()) {
            return Err(Error::refused(format!("the proof may have read a cache on {}", host.metadata.name)));
        }
        let zones: BTreeSet<_> = witnesses().map(|(_, volume)| &volume.zone).collect();
        let has_shards = proof.leavers.iter().any(|(_, shards)| *shards > 0);
        if leaver_vouched || (has_shards && zones.len() < COPIES) {
            return Err(Error::refused(format!(
                "the proof does not rest on staying members in {COPIES} zones"
            )));
        }
        Ok(())
    }

    fn warrant<'r>(
        &self,
        cluster: &str,
        member: MemberId,
        last: Option<&'r Record>,
        ticket: &Ticket,
        proof: &Proof,
    ) -> Result<(Warrant, &'r Record)> {
        let volume = lookup::volume(self.objects(), cluster, member)?;
        let refuse = |why| Err(Error::refused(format!("volume {} stays: {why}", volume.metadata.name)));
        let Some(verified) = last.filter(|record| record.stage == Stage::Verified) else {
            return refuse("the ledger does not have it as verified");
        };
        let nonce = ProofSummary::of(proof, member).nonce;
        if Guard::FreshProof.holds() && verified.proof.as_ref().is_some_and(|old| old.nonce == nonce) {
            return refuse("the proof is the one that verified it, not a new one");
        }
        check_covered(volume, ticket, proof)?;
        Ok((Warrant(volume.clone()), verified))
    }

    /// The one exception to proofs. `repeated` is the name as the person typed it a second time.
    pub(super) fn destroy_cluster(&mut self, cluster: &Cluster, repeated: &str) -> Result<usize> {
        let name = cluster.name();
        if repeated != name {
            return Err(Error::refused(format!(
                "to destroy the data of {name}, repeat its name, not {repeated:?}"
            )));
        }
        self.check_every_keeper_is_read()?;
        Ok(self.remove_cluster(cluster, false))
    }

    /// For a cluster that a person has destroyed. Returns how many volumes it had. Unless that request is this one, they
    /// are kept, since they may have been restored.
    pub(super) fn remove_cluster(&mut self, cluster: &Cluster, is_kept: bool) -> usize {
        let name = cluster.name();
        let warrants: Vec<_> = self
            .objects()
            .volumes_of(name)
            .map(|(_, volume)| Warrant(Volume { cluster_destroyed: true, is_kept, ..volume.clone() }))
            .collect();
        let destroyed = warrants.len();
        warrants.into_iter().for_each(|warrant| self.delete_volume(warrant));
        let grave = match self.objects().subject(&RecordKey::Cluster(cluster.id)) {
            Some(Subject::Grave(adopted)) => adopted.clone(),
            _ => Grave {
                id: cluster.id,
                name: name.into(),
                next_member: cluster.state.next_member,
                last_request: cluster.requests.number(),
                restore: cluster.requests.restore.clone().filter(|it| it.hold.is_some()),
                users: self.users_for_restores(cluster),
            },
        };
        self.set_record(Subject::Grave(grave.clone()));
        self.save(Entry::Grave(grave));
        self.change(Change::Cluster(name.into(), None));
        self.change(Change::Secret(name.into(), None));
        self.change(Change::Moved(name.into(), None));
        if self.has_feature(ebb_protocol::format::Feature::Planning) {
            for removal in [
                Change::History(name.into(), None),
                Change::Demand(name.into(), None),
                Change::Hours(name.into(), None),
            ] {
                self.change(removal);
            }
        }
        if self.objects().shown.contains_key(name) {
            self.change(Change::Shown(name.into(), None));
        }
        self.drop_emptied_hosts();
        destroyed
    }

    fn delete_volume(&mut self, Warrant(volume): Warrant) {
        self.remove_pod(&volume.metadata.name);
        self.change(Change::Volume(volume.metadata.name.clone(), None));
        self.change(Change::Tombstone(volume.metadata.uid, Some(volume)));
    }
}

fn void(why: &str) -> Error {
    Error::refused(format!("the ticket is void: {why}"))
}

fn check_covered(volume: &Volume, ticket: &Ticket, proof: &Proof) -> Result<()> {
    let refuse = |why| Err(Error::refused(format!("volume {} stays: {why}", volume.metadata.name)));
    if !proof.leavers.iter().any(|(leaver, _)| *leaver == volume.member) {
        refuse("the proof does not cover it")
    } else if Guard::Ticket.holds() && !ticket.volumes.contains(&volume.metadata.uid) {
        refuse("the ticket does not name it")
    } else {
        Ok(())
    }
}
