//! What keeps certificates current. Every controller copies from the others. A leader also tells the hosts what to trust,
//! and finishes a rotation once nobody needs the old key.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use ebb_api::{Error, Link, Objects, Outcome, Result, SHARED_TOKEN, SharedIdentity, words};
use ebb_tls::{Seconds, Trust};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{Issuer, lock};

const ROUND: Duration = Duration::from_secs(1);
const SAVED_WITHIN: Duration = Duration::from_secs(10);
const ENDS_WITHIN: Duration = Duration::from_secs(5);
/// A new leader takes 10 s to be sure that it knows every local gateway.
const LOCAL_GATEWAYS_WITHIN: Duration = Duration::from_secs(12);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// What the issuer needs of a controller that leads.
pub trait Leader {
    /// The stored objects. The result holds a lock, so drop it before any wait.
    fn objects(&self) -> impl Deref<Target = Objects>;

    /// The time by which the store's objects are dated.
    fn clock(&self) -> Seconds;

    /// Whether the store is known to lack nothing that an earlier one had.
    fn is_current(&self) -> bool;

    /// In words, the local gateways that may trust other authorities than these.
    fn local_laggards(&self, authorities: &str) -> Vec<String>;

    /// Stores what the hosts are to trust, and so tells them.
    fn publish_trust(&self, authority: u64, trust: Trust) -> impl Future<Output = Result<()>> + Send;
}

impl Issuer {
    /// `others` gives the other controllers, and `leading` this one and its ballot while it leads.
    pub async fn keep_current<L: Leader>(
        &self,
        others: impl Fn() -> Vec<(SocketAddr, Result<Link>)>,
        leading: impl Fn() -> Option<(Arc<L>, (u64, u64))>,
    ) -> Infallible {
        let (mut stepped, mut last_error) = (Instant::now(), None);
        loop {
            sleep(ROUND).await;
            let round = async {
                let are_all_current = self.copy_from(others()).await?;
                let Some((leader, ballot)) = leading() else { return Ok(()) };
                let steps = stepped.elapsed().as_secs() >= Trust::STEP_EVERY;
                if steps {
                    stepped = Instant::now();
                }
                self.lead(&*leader, ballot, steps, are_all_current).await
            };
            let error = round.await.err();
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!("{error}");
            }
            last_error = error;
        }
    }

    /// Returns whether they all have this controller's authority.
    async fn copy_from(&self, others: Vec<(SocketAddr, Result<Link>)>) -> Result<bool> {
        let ask =
            async |link: &Result<Link>| timeout(ANSWER_WITHIN, link.as_ref().ok()?.share()).await.ok()?.ok();
        let answers: Vec<Option<SharedIdentity>> = join_all(others.iter().map(|(_, link)| ask(link))).await;
        if !others.is_empty() {
            self.keep_latecomers(|it| {
                others.iter().zip(&answers).any(|(other, answer)| other.0 == *it && answer.is_none())
            });
        }
        self.update(|SharedIdentity { authority, trust, has_had_hosts, is_old_token_revoked, .. }| {
            for other in answers.iter().flatten() {
                *has_had_hosts |= other.has_had_hosts;
                *is_old_token_revoked |= other.is_old_token_revoked;
                trust.merge(&other.trust);
                let first_format = authority.first_format.max(other.authority.first_format);
                if other.authority.outranks(authority) {
                    *authority = other.authority.clone();
                }
                authority.first_format = first_format;
            }
            Ok(())
        })
        .await?;
        let own = &self.shared().authority;
        let current = answers.iter().flatten().filter(|it| it.authority == *own).count();
        if 2 * (current + 1) > answers.len() + 1 {
            self.held_by_most.send_replace(own.id);
        }
        if current == answers.len() {
            self.note_renewed(own.id, None);
        } else if current < answers.iter().flatten().count() {
            lock(&self.renewed).remove(&(own.id, None));
        }
        Ok(current == answers.len())
    }

    async fn lead(
        &self,
        leader: &impl Leader,
        ballot: (u64, u64),
        steps_time: bool,
        are_controllers_current: bool,
    ) -> Result<()> {
        self.note_format(leader).await?;
        let (published, id) = {
            let objects = &leader.objects();
            (objects.trust(), objects.authority().id)
        };
        let local_laggards = self.local_laggards(leader);
        self.update(|SharedIdentity { authority, trust, has_had_hosts, is_old_token_revoked, .. }| {
            *has_had_hosts |= leader.objects().keepers().is_some();
            *is_old_token_revoked |= leader.objects().token(SHARED_TOKEN).is_some();
            trust.merge(&published);
            if steps_time {
                trust.time = trust.time.max(authority.created);
                trust.time = trust.next_time(leader.clock());
            }
            // An earlier leader's key must be saved again before hosts hear of it, or another's could still turn up and win.
            if authority.is_rotating() && id != authority.id && authority.ballot < ballot {
                authority.ballot = ballot;
                self.held_by_most.send_replace(id);
            }
            let is_known = are_controllers_current && id == authority.id;
            if authority.is_rotating()
                && is_known
                && self.laggards(&leader.objects()).is_empty()
                && local_laggards.is_some_and(|it| it.is_empty())
                && leader.is_current()
            {
                tracing::info!("the authority's old key is no longer trusted");
                *authority = authority.without_old_key();
                lock(&self.renewed).clear();
            }
            Ok(())
        })
        .await?;
        let shared = self.shared();
        // Hosts that renew never go back, so they hear of a key only once it outlives this controller.
        let is_held = *self.held_by_most.borrow() == shared.authority.id;
        let authority = if is_held { shared.authority.id } else { id };
        if (&shared.trust, authority) != (&published, id) {
            leader.publish_trust(authority, shared.trust.clone()).await?;
        }
        Ok(())
    }

    /// Saves a finalized format in the key bundle.
    pub async fn note_format(&self, leader: &impl Leader) -> Result<()> {
        let format = leader.objects().upgrade().map_or(0, |it| it.format);
        if format <= self.shared().authority.first_format {
            return Ok(());
        }
        self.update(|SharedIdentity { authority, .. }| {
            authority.first_format = authority.first_format.max(format);
            Ok(())
        })
        .await
    }

    /// The hosts that may have only certificates of the old key.
    fn laggards(&self, objects: &Objects) -> Vec<String> {
        let (id, renewed) = (self.shared().authority.id, lock(&self.renewed));
        let hosts = objects.hosts.iter().filter(|(_, host)| !host.forgotten).map(|(name, _)| name.clone());
        hosts.filter(|name| !renewed.contains_key(&(id, Some(name.clone())))).collect()
    }

    /// `None` unless a rotation is under way.
    fn local_laggards(&self, leader: &impl Leader) -> Option<Vec<String>> {
        let trusted = Some(self.shared().authority.clone()).filter(|it| it.is_rotating())?.trusted();
        Some(leader.local_laggards(&trusted))
    }

    pub async fn rotate(&self, leader: &impl Leader, ballot: (u64, u64), dry_run: bool) -> Result<Outcome> {
        // A new leader may have yet to copy a key that hosts have heard of.
        let deadline = Instant::now() + SAVED_WITHIN;
        while !self.shared().authority.is_rotating()
            && self.shared().authority.id != leader.objects().authority().id
        {
            if Instant::now() >= deadline {
                return Err(Error::conflict(
                    "the controllers have yet to agree on the authority's key; try again",
                ));
            }
            sleep(ROUND / 10).await;
        }
        let mut was_rotating = false;
        self.update(|SharedIdentity { authority, .. }| {
            was_rotating = authority.is_rotating();
            if !was_rotating && !dry_run {
                *authority = authority.with_new_key()?;
                authority.ballot = authority.ballot.max(ballot);
            }
            Ok(())
        })
        .await?;
        if was_rotating {
            return Err(Error::refused(
                "the last rotation has not finished; `ebb status` says what it waits for",
            ));
        }
        let message = match dry_run {
            true => "would give the authority a new key",
            false => {
                "the authority has a new key, and drops the old one once every machine has renewed. Copy the \
                 control machine's `recovery` file, and give clients what `ebb ca` now prints. Do both again once `ebb status` no longer names the old key"
            }
        };
        let mut held = self.held_by_most.subscribe();
        let is_held = |id: &u64| dry_run || *id == self.shared().authority.id;
        let unsaved = timeout(SAVED_WITHIN, held.wait_for(is_held)).await.is_err().then(|| {
            "the request has taken effect, but is not saved: most controllers have yet to copy the new key".into()
        });
        // With every machine up it ends in a moment, and a person then has only one key bundle to copy.
        let awaits_local_gateways = self.local_laggards(leader).is_some_and(|it| !it.is_empty());
        let deadline =
            Instant::now() + if awaits_local_gateways { LOCAL_GATEWAYS_WITHIN } else { ENDS_WITHIN };
        let is_nobody_away = || leader.objects().hosts.values().all(|it| it.ready || it.forgotten);
        while unsaved.is_none()
            && self.shared().authority.is_rotating()
            && is_nobody_away()
            && Instant::now() < deadline
        {
            sleep(ROUND / 10).await;
        }
        Ok(Outcome { messages: vec![message.into()], unsaved, ..Outcome::default() })
    }

    /// For `status`.
    pub fn warning(&self, leader: &impl Leader) -> Option<String> {
        let local = self.local_laggards(leader)?;
        let laggards = [self.laggards(&leader.objects()), local].concat();
        let awaited = if laggards.is_empty() { "every controller".into() } else { words::list(&laggards) };
        Some(format!(
            "the authority's old key is trusted until it has heard from {awaited}; `ebb forget` any that are gone"
        ))
    }
}
