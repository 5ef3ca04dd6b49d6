//! `ebb user`. A cluster's users are in its record, so a removal outlives the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use ebb_api::{
    Change, Cluster, Error, Outcome, RequestRecord, Result, SavedUser, SavedUsers, Secret, Subject,
    UserChange, validate_name,
};
use ebb_protocol::ClusterId;
use ebb_protocol::users::{DEFAULT_USER, GATEWAY_USER, PROXY_USER, User, Users, Verifier};

use super::{Transaction, commands::said};
use crate::lookup;

/// Every volume's label has them all.
const MOST_USERS: usize = 100;
const MOST_OVERLAPPING: usize = 4;

impl Transaction<'_> {
    pub(super) fn change_user(
        &mut self,
        (cluster, name): (&str, &str),
        change: UserChange,
        dry_run: bool,
        by: &str,
    ) -> Result<Outcome> {
        validate_name("user", name)?;
        let cluster = lookup::cluster(self.objects(), cluster)?.clone();
        let (mut secret, password) = (self.objects().secrets[cluster.name()].clone(), self.new_secret());
        let users = Arc::make_mut(&mut secret.users.by_name);
        let (to_do, done) = match change {
            UserChange::Add { read_only } => {
                add(users, name, User { read_only, verifier: Verifier::of(&password), ..User::default() })?;
                ("add", "added")
            }
            _ if !users.contains_key(name) => {
                let cluster = cluster.name();
                return Err(Error::not_found(format!(
                    "{cluster} has no user {name}; `ebb user list {cluster}` lists them"
                )));
            }
            UserChange::Remove => {
                users.remove(name);
                // Or a later user of that name would be theirs too.
                Arc::make_mut(&mut secret.users.gateway_tokens)
                    .values_mut()
                    .for_each(|it| _ = it.users.remove(name));
                ("remove", "removed")
            }
            UserChange::Rotate { overlap } => {
                let too_long = || Error::invalid("that overlap is too long");
                let end = (!overlap.is_zero()).then(|| self.end_after(overlap)?.ok_or_else(too_long));
                let end = end.transpose()?.map(|end| end.as_second() + 1);
                rotate(users.get_mut(name).expect("it was found"), Verifier::of(&password), end)?;
                ("rotate the password of", "rotated the password of")
            }
            UserChange::EndOverlap => {
                users.get_mut(name).expect("it was found").overlapping.clear();
                ("end the old passwords of", "ended the old passwords of")
            }
        };
        let mut url = None;
        if let UserChange::Add { .. } | UserChange::Rotate { .. } = change {
            lookup::whole_cluster(self.objects(), cluster.name())?;
            url = Some(cluster.url(name, &password).ok_or_else(|| lookup::no_endpoint(cluster.name()))?);
            if name == DEFAULT_USER {
                secret.encrypted_password = self.core.settings.root_key.encrypt(&password);
            }
        }
        let whom = format!("the user {name} of {}", cluster.name());
        self.notice(Some(cluster.name()), "UsersChanged", format!("{done} {whom}, by {by}"));
        self.put_users(cluster, secret);
        let message = if dry_run { format!("would {to_do} {whom}") } else { format!("{done} {whom}") };
        Ok(Outcome { secret: url.filter(|_| !dry_run), ..said(message) })
    }

    /// For a cluster that has just been created.
    pub(super) fn restore_users(&mut self, cluster: &str, saved_users: SavedUsers) -> Result<()> {
        let mut secret = self.objects().secrets[cluster].clone();
        for (name, SavedUser { read_only, verifier }) in saved_users {
            validate_name("user", &name)?;
            add(
                Arc::make_mut(&mut secret.users.by_name),
                &name,
                User { read_only, verifier, ..User::default() },
            )?;
        }
        self.put_secret(cluster, secret);
        Ok(())
    }

    /// Not in a store that may be old, whose other users would then pass for the latest.
    pub(super) fn end_overlaps(&mut self) {
        let wall = self.settled_time();
        let users = self.core.objects.secrets.values().map(|secret| &secret.users);
        let ended = self.core.overlap_ends.passwords_due(users, wall, self.now.monotonic);
        let has_one_due = |secret: &Secret| {
            secret
                .users
                .by_name
                .values()
                .flat_map(|user| user.overlapping.keys())
                .any(|old| ended.contains(old))
        };
        let secrets = self.objects().secrets.iter().filter(|_| self.core.term.number().is_some());
        let due = secrets.filter(|(_, it)| has_one_due(it)).map(|(name, it)| (name.clone(), it.clone()));
        for (cluster, mut secret) in Vec::from_iter(due) {
            for (name, user) in Arc::make_mut(&mut secret.users.by_name) {
                if user.overlapping.extract_if(.., |old, _| ended.contains(old)).count() > 0 {
                    self.notice(
                        Some(&cluster),
                        "UsersChanged",
                        format!("an old password of {name} has ended"),
                    );
                }
            }
            self.put_users(self.objects().clusters[&cluster].clone(), secret);
        }
    }

    /// Gateways learn of it with the users, so that no old store can lift it.
    pub(super) fn tell_users_of_tls(&mut self, cluster: &Cluster) {
        let (secret, is_required) =
            (self.objects().secrets.get(cluster.name()), cluster.spec.tls.is_required());
        if let Some(mut secret) = secret.filter(|it| it.users.need_tls != is_required).cloned() {
            secret.users.need_tls = is_required;
            self.put_secret(cluster.name(), secret);
        }
    }

    pub(super) fn put_users(&mut self, cluster: Cluster, secret: Secret) {
        self.put_secret(cluster.name(), secret);
        self.put_cluster(cluster);
    }

    /// Those that gateways may have had from this store, or from the stores that wrote these records.
    pub(super) fn users_in_circulation(&self, records: &[RequestRecord]) -> Vec<(ClusterId, Users)> {
        let of = |subject: &Subject| match subject {
            Subject::Cluster(it) => Some((it.id, it.secret.users.clone())),
            _ => None,
        };
        let stored = records.iter().filter_map(|record| self.objects().subject(&record.subject.key()));
        records.iter().map(|record| &record.subject).chain(stored).filter_map(of).collect()
    }

    /// A change that was never saved may have lost to another record. Gateways must then drop it too.
    pub(super) fn outrank_lost_users(&mut self, others: Vec<(ClusterId, Users)>) {
        for (id, others) in others {
            let Some(cluster) = self.cluster_by_id(id) else { continue };
            let secret = &self.objects().secrets[cluster.name()];
            if others.rank() >= secret.users.rank() && others != secret.users {
                self.put_users(cluster.clone(), secret.clone());
            }
        }
    }

    /// Due once the store has a term.
    pub(super) fn number_drafts_of_users(&mut self) {
        let drafts = self.objects().secrets.iter().filter(|(_, secret)| secret.users.draft > 0);
        let drafts = drafts.map(|(name, secret)| (self.objects().clusters[name].clone(), secret.clone()));
        Vec::from_iter(drafts).into_iter().for_each(|(cluster, secret)| self.put_users(cluster, secret));
    }

    pub(super) fn note_users_saved(&mut self, cluster: String, version: u64) {
        let secret = self.objects().secrets.get(&cluster);
        if let Some(secret) = secret.filter(|it| (it.users.version, it.users.draft) == (version, 0)) {
            self.change(Change::Secret(cluster, Some(secret.awaiting_nothing())));
        }
    }

    /// Terms are far apart, so starting from one passes whatever an earlier store has told the gateways.
    fn put_secret(&mut self, cluster: &str, mut secret: Secret) {
        let objects = self.objects();
        if objects.clusters.get(cluster).is_some_and(|it| it.endpoint.is_some()) {
            secret.are_users_awaited = true;
            secret.is_tls_awaited |= secret.users.need_tls && !objects.secrets[cluster].users.need_tls;
        }
        let Users { version, draft, .. } = &mut secret.users;
        match self.core.term.number() {
            Some(term) => (*version, *draft) = (term.max(*version + 1), 0),
            None => *draft += 1,
        }
        self.change(Change::Secret(cluster.into(), Some(secret)));
    }
}

fn add(users: &mut BTreeMap<String, User>, name: &str, user: User) -> Result<()> {
    let why = if [PROXY_USER, GATEWAY_USER].contains(&name) {
        format!("the name {name} is Ebb's own; choose another")
    } else if users.insert(name.into(), user).is_some() {
        format!("there is a user named {name}; `ebb user rotate` gives it a new password")
    } else if users.len() > MOST_USERS {
        format!("a cluster may have {MOST_USERS} users")
    } else {
        return Ok(());
    };
    Err(Error::refused(why))
}

fn rotate(user: &mut User, new: Verifier, overlap_ends: Option<i64>) -> Result<()> {
    let old = std::mem::replace(&mut user.verifier, new);
    match overlap_ends {
        None => user.overlapping.clear(),
        Some(_) if user.overlapping.len() >= MOST_OVERLAPPING => {
            return Err(Error::refused(format!(
                "{MOST_OVERLAPPING} old passwords still work; end them first, with --finish"
            )));
        }
        Some(end) => {
            user.overlapping.values_mut().for_each(|earlier| *earlier = end.min(*earlier));
            user.overlapping.insert(old, end);
        }
    }
    Ok(())
}
