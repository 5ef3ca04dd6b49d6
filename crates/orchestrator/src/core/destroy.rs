//! The only code that deletes volumes.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::words::count;
use ebb_api::{Change, Cluster, Error, ProofSummary, Record, Result, Stage, Ticket, Volume, member_name};
use ebb_protocol::{
    COPIES, MemberId, Time,
    admin::{Observation, Proof},
    guard::Guard,
};

use super::{Entry, Grave, Transaction};
use crate::lookup;

pub(super) struct IssuedTicket {
    ticket: Ticket,
    cluster: String,
    at: Time,
    /// Members of the cluster seen to fail since.
    failed: BTreeSet<MemberId>,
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

impl Transaction<'_> {
    pub(super) fn take_ticket(
        &mut self,
        lease: u64,
        cluster: &str,
        members: &BTreeSet<MemberId>,
    ) -> Result<Ticket> {
        self.check_lease(lease)?;
        let uid_of = |&member| Ok(lookup::volume(self.objects(), cluster, member)?.metadata.uid);
        let volumes = members.iter().map(uid_of).collect::<Result<_>>()?;
        let ticket = Ticket { id: self.new_uid().0, lease, volumes };
        let (at, lifetime) = (self.now.monotonic, self.core.settings.ticket_lifetime);
        self.core.tickets.retain(|_, issued| at.saturating_sub(issued.at) < lifetime);
        let issued =
            IssuedTicket { ticket: ticket.clone(), cluster: cluster.into(), at, failed: BTreeSet::new() };
        self.core.tickets.insert(ticket.id, issued);
        Ok(ticket)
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
        if cluster.requests.paused || cluster.requests.deleted {
            return Err(Error::refused(format!("{name} is paused or stopped, so no volume goes")));
        }
        let ticket_age =
            if Guard::Ticket.holds() { self.check_ticket(ticket, proof, seen)? } else { Time::ZERO };
        self.check_witnesses(name, proof)?;
        let ledger = self.objects().ledger(cluster.id).iter();
        let leaving = ledger.filter(|record| members.contains(&record.member_id));
        let last: BTreeMap<_, _> = leaving.map(|record| (record.member_id, record.clone())).collect();
        for &member in members {
            let (warrant, verified) = self.warrant(name, member, last.get(&member), ticket, proof)?;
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
            self.delete_volume(warrant);
            cluster.requests.replace.remove(&member);
            cluster.state.configs.remove(&member);
        }
        let message = format!("destroyed {} on proof {:016x}", count(members.len(), "volume"), proof.nonce);
        self.notice(Some(name), "VolumesDestroyed", message);
        self.put_cluster(cluster);
        self.drop_emptied_hosts();
        self.core.tickets.remove(&ticket.id);
        Ok(())
    }

    /// Returns the ticket's age.
    fn check_ticket(&self, ticket: &Ticket, proof: &Proof, seen: Option<&Observation>) -> Result<Time> {
        let lapsed = |why: String| Err(Error::refused(format!("the ticket is void: {why}")));
        let Some(issued) = self.core.tickets.get(&ticket.id).filter(|issued| issued.ticket == *ticket) else {
            return lapsed("it was spent, has expired, or is from before a restart".into());
        };
        let (age, lifetime) =
            (self.now.monotonic.saturating_sub(issued.at), self.core.settings.ticket_lifetime);
        if age >= lifetime {
            return lapsed(format!("it is {age:.1?} old, and lasts {lifetime:?}"));
        }
        // The coordinators notice a lost zone seconds before its hosts count as silent here.
        let views = seen.iter().flat_map(|seen| &seen.members);
        let unsteady = views.filter(|view| !view.up || u128::from(view.steady_millis) < age.as_millis());
        let mut failed = issued.failed.iter().copied().chain(unsteady.map(|view| view.spec.id));
        match failed.find(|member| proof.replicas.contains(member)) {
            Some(failed) => {
                lapsed(format!("{} has failed since the proof", member_name(&issued.cluster, failed)))
            }
            None => Ok(age),
        }
    }

    /// A second look, from the orchestrator's own records, at what the coordinators have already checked.
    fn check_witnesses(&self, cluster: &str, proof: &Proof) -> Result<()> {
        let leaver_vouched = proof.leavers.iter().any(|(leaver, _)| proof.replicas.contains(leaver));
        let witnesses =
            self.objects().volumes_of(cluster).filter(|(member, _)| proof.replicas.contains(member));
        let zones: BTreeSet<_> = witnesses.map(|(_, volume)| &volume.zone).collect();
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
        if !proof.leavers.iter().any(|(leaver, _)| *leaver == member) {
            refuse("the proof does not cover it")
        } else if Guard::FreshProof.holds() && verified.proof.as_ref().is_some_and(|old| old.nonce == nonce) {
            refuse("the proof is the one that verified it, not a new one")
        } else if Guard::Ticket.holds() && !ticket.volumes.contains(&volume.metadata.uid) {
            refuse("the ticket does not name it")
        } else {
            Ok((Warrant(volume.clone()), verified))
        }
    }

    /// The one exception to proofs. `repeated` is the name as the person typed it a second time.
    pub(super) fn destroy_cluster(&mut self, cluster: &Cluster, repeated: &str) -> Result<usize> {
        let name = cluster.name();
        if repeated != name {
            return Err(Error::refused(format!(
                "to destroy the data of {name}, repeat its name, not {repeated:?}"
            )));
        }
        let warrants: Vec<_> =
            self.objects().volumes_of(name).map(|(_, volume)| Warrant(volume.clone())).collect();
        let destroyed = warrants.len();
        warrants.into_iter().for_each(|warrant| self.delete_volume(warrant));
        self.save(Entry::Grave(Grave {
            id: cluster.id,
            name: name.into(),
            next_member: cluster.state.next_member,
        }));
        self.change(Change::Cluster(name.into(), None));
        self.change(Change::Secret(name.into(), None));
        self.drop_emptied_hosts();
        Ok(destroyed)
    }

    fn delete_volume(&mut self, Warrant(volume): Warrant) {
        self.remove_pod(&volume.metadata.name);
        self.change(Change::Volume(volume.metadata.name.clone(), None));
        self.change(Change::Tombstone(volume.metadata.uid, Some(volume)));
    }
}
