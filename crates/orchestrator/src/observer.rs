//! The orchestrator's own line to each cluster's coordinators, for status, admission and recovery.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use ebb_api::{Error, Result};
use ebb_net::{
    Endpoint, OPERATOR,
    admin::{AdminClient, AdminError},
    open_file_limit,
};
use ebb_protocol::{
    BootId, ClusterId, MemberId,
    admin::{Abstention, AdminReply, AdminRequest, Blockage, Hindrance, Observation},
    launch::Directory,
};
use ebb_tls::Keyring;

use ebb_recovery::{Plan, survey_with_logs};
use futures::future::{join, join_all};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    Evidence,
    feed::Feed,
    lookup,
    probe::{self, Account},
};

/// After this the coordinators count as silent.
const OBSERVE_TIMEOUT: Duration = Duration::from_millis(900);
/// A round of pings waits for silent members besides.
const PING_TIMEOUT: Duration = Duration::from_millis(1300);
/// A question stays open this much longer. Its caller waits too if it is patient, or the coordinators are overloaded.
const LATE_ANSWER: Duration = Duration::from_secs(5);
/// Coordinators that take this long to answer are overloaded.
const SLOW_ANSWER: Duration = Duration::from_millis(200);
/// For this long after that, their silence is more likely to be a late answer than an outage.
const OVERLOAD_LASTS: Duration = Duration::from_secs(5);
/// Coordinators that have missed a question are asked again after each such pause, for as long as they are overloaded.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);

/// While no answer has come, each coordinator is asked this often whether it has a leader.
const PROBE_INTERVAL: Duration = Duration::from_millis(300);
/// What one has said stands for this long, so that one slow answer changes no verdict.
const ACCOUNT_STANDS: Duration = Duration::from_secs(3);

type SharedLine = Arc<tokio::sync::Mutex<Line>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    Prompt,
    /// It allows for a slow cluster as much as a proof does, since a change can't end without the answer.
    Patient,
}

pub struct Observer {
    keyring: Keyring,
    feed: Arc<Feed>,
    /// When the core's monotonic clock read zero.
    started: Instant,
    /// One for each question that has a connection of its own.
    askers: Semaphore,
    lines: Mutex<BTreeMap<(ClusterId, Evidence, Haste), SharedLine>>,
    followed: Mutex<BTreeSet<String>>,
    /// What each cluster said when it last answered.
    last_words: Mutex<BTreeMap<ClusterId, LastWord>>,
    /// What each member said when it was last probed, since the cluster's last answer.
    probed: Mutex<BTreeMap<ClusterId, Accounts>>,
    /// The clusters for which that probe also found that `ebb recover` would lose nothing.
    lossless: Mutex<BTreeSet<ClusterId>>,
}

/// Each with when it was given.
type Accounts = BTreeMap<MemberId, (Instant, Account)>;
type LastWord = (Arc<Observation>, Hearing);

#[derive(Clone, Copy)]
struct Hearing {
    at: Instant,
    /// When an answer last came late.
    was_slow: Option<Instant>,
}

impl Hearing {
    fn after(earlier: Option<Hearing>, at: Instant, is_late: bool) -> Self {
        Hearing {
            at,
            was_slow: if is_late { Some(at) } else { earlier.and_then(|earlier| earlier.was_slow) },
        }
    }

    fn age_if_overloaded(self, now: Instant) -> Option<Duration> {
        self.was_slow.is_some_and(|at| now < at + OVERLOAD_LASTS).then(|| now - self.at)
    }
}

struct Line {
    client: AdminClient,
    /// The last observation and when it was asked for, or when the last question failed.
    last: Option<(Instant, Option<Arc<Observation>>)>,
}

/// What it takes to call one cluster.
struct Contact {
    id: ClusterId,
    peer_key: String,
    keyring: Keyring,
    directory: Directory,
}

impl Contact {
    fn endpoint(&self) -> Endpoint {
        Endpoint::new(self.id, OPERATOR, BootId(rand::random()), &self.peer_key, &self.keyring)
    }

    fn client(&self) -> AdminClient {
        AdminClient::new(self.id, &self.peer_key, &self.keyring, self.directory.clone())
    }
}

fn usual_limit(evidence: Evidence) -> Duration {
    if evidence == Evidence::Heartbeats { OBSERVE_TIMEOUT } else { PING_TIMEOUT }
}

/// Turns a refusal or silence into an error for people.
pub fn answered(cluster: &str, reply: Result<AdminReply, AdminError>) -> Result<AdminReply> {
    match reply {
        Ok(AdminReply::Refused(refusal)) => {
            Err(Error::refused(ebb_plan::name_members(cluster, &refusal.to_string())))
        }
        Ok(reply) => Ok(reply),
        Err(error) => {
            Err(Error::failed(format!("{cluster} can't be asked: {error}; see `ebb status {cluster}`")))
        }
    }
}

pub fn unexpected_reply() -> Error {
    Error::failed("the coordinators gave the wrong kind of reply; do they run the same version of ebb?")
}

impl Observer {
    pub fn new(feed: Arc<Feed>, keyring: Keyring, started: Instant) -> Self {
        let (lines, followed, last_words, probed, lossless) = Default::default();
        // A search for the leader dials every coordinator.
        let askers = Semaphore::new((open_file_limit() / 128).clamp(1, 256));
        Observer { feed, keyring, started, askers, lines, followed, last_words, probed, lossless }
    }

    pub async fn observe(self: &Arc<Self>, cluster: &str) -> Option<Arc<Observation>> {
        self.observe_by(Evidence::Heartbeats, Haste::Prompt, cluster).await
    }

    /// An observation asked for after this call began, or `None` if none came. Callers that wait
    /// together share one.
    pub async fn observe_by(
        self: &Arc<Self>,
        evidence: Evidence,
        haste: Haste,
        cluster: &str,
    ) -> Option<Arc<Observation>> {
        // The question outlives its caller. Giving it up would cost the connection, and a new one takes longer still.
        let mut answer = tokio::spawn(self.clone().question(evidence, haste, cluster.into(), Instant::now()));
        if haste == Haste::Patient || self.last_seen_if_overloaded(cluster).is_some() {
            answer.await.ok()?
        } else if let Ok(answer) = timeout(usual_limit(evidence), &mut answer).await {
            answer.ok()?
        } else {
            // A round of pings waits out the round trip to a slow member, and the leader has said if there is one.
            let seen = self.contact(cluster).ok().and_then(|it| self.last_seen(it.id));
            let is_slow = |it: &Blockage| matches!(it.kind, Hindrance::SlowLink | Hindrance::SlowMember);
            let waits =
                evidence == Evidence::Ping && seen.is_some_and(|seen| seen.blocked.iter().any(is_slow));
            if waits { answer.await.ok()? } else { None }
        }
    }

    async fn question(
        self: Arc<Self>,
        evidence: Evidence,
        haste: Haste,
        cluster: String,
        wanted: Instant,
    ) -> Option<Arc<Observation>> {
        let line = self.line(&self.contact(&cluster).ok()?, evidence, haste);
        let mut line = line.lock().await;
        // Whoever waited through a failure has waited long enough.
        if let Some((_, seen)) = line.last.as_ref().filter(|(as_of, _)| *as_of >= wanted) {
            return seen.clone();
        }
        let contact = self.contact(&cluster).ok()?;
        let request = match (evidence, haste) {
            (Evidence::Heartbeats, _) => AdminRequest::Observe,
            (Evidence::Ping, Haste::Prompt) => AdminRequest::Ping,
            (Evidence::Ping, Haste::Patient) => AdminRequest::PatientPing,
            (Evidence::RollCall, _) => AdminRequest::RollCall,
        };
        let stretch =
            self.last_seen(contact.id).filter(|_| haste == Haste::Patient).map(|seen| seen.proof_stretch);
        line.client.set_timeout(usual_limit(evidence) + LATE_ANSWER + stretch.unwrap_or_default());
        line.client.set_directory(contact.directory.clone());
        let asked = Instant::now();
        let seen = tokio::select! {
            reply = line.client.request_following(&request, || self.directory(&cluster)) => match reply {
                Ok(AdminReply::Observation(observation)) => {
                    Some(Arc::new(Observation { asked_at: asked - self.started, ..*observation }))
                }
                _ => None,
            },
            never = self.keep_probing(&cluster, &contact) => match never {},
        };
        let probed = seen.as_ref().and_then(|_| self.probed().remove(&contact.id));
        let was_down = probed.iter().flat_map(BTreeMap::values).any(|(_, it)| it.is_leaderless);
        line.last = Some((if seen.is_some() { asked } else { Instant::now() }, seen.clone()));
        if let Some(observation) = seen.clone().filter(|seen| !seen.is_registering()) {
            // A round of pings waits for members, so its time says less of the leader's speed.
            let slow = if evidence == Evidence::Heartbeats { SLOW_ANSWER } else { PING_TIMEOUT };
            let mut words = self.last_words();
            let earlier = words.get(&contact.id).map(|(_, hearing)| *hearing);
            let hearing = Hearing::after(earlier, Instant::now(), asked.elapsed() >= slow && !was_down);
            words.insert(contact.id, (observation, hearing));
        }
        seen
    }

    /// Keeps asking coordinators that are slow, so that the next person's question finds that they still are.
    pub fn follow(self: &Arc<Self>, cluster: &str) {
        if !self.followed().insert(cluster.into()) {
            return;
        }
        let (observer, cluster) = (Arc::downgrade(self), cluster.to_owned());
        tokio::spawn(async move {
            while let Some(observer) = observer.upgrade() {
                observer
                    .clone()
                    .question(Evidence::Heartbeats, Haste::Prompt, cluster.clone(), Instant::now())
                    .await;
                if observer.last_seen_if_overloaded(&cluster).is_none() {
                    observer.followed().remove(&cluster);
                    return;
                }
                sleep(FOLLOW_INTERVAL).await;
            }
        });
    }

    fn followed(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.followed.lock().expect("a panic ends the process")
    }

    async fn keep_probing(&self, cluster: &str, contact: &Contact) -> Infallible {
        let endpoint = contact.endpoint();
        let probe = async |(member, address)| {
            let answer = timeout(PROBE_INTERVAL, probe::ask(&endpoint, member, address)).await;
            let mut probed = self.probed();
            let accounts = probed.entry(contact.id).or_default();
            match answer.ok().flatten() {
                Some(account) => drop(accounts.insert(member, (Instant::now(), account))),
                None => accounts.retain(|id, (at, _)| *id != member || at.elapsed() < ACCOUNT_STANDS),
            }
        };
        loop {
            sleep(PROBE_INTERVAL).await;
            let Directory { mut members, coordinators, .. } = self.feed.read().objects.directory(cluster);
            members.retain(|member, _| coordinators.is_empty() || coordinators.contains(member));
            join(join_all(members.into_iter().map(&probe)), self.plan_recovery(cluster, contact)).await;
        }
    }

    /// Only while a coordinator can't prove its log, since it asks every member.
    async fn plan_recovery(&self, cluster: &str, contact: &Contact) {
        let Some(snapshot) = self.feed.read().objects.snapshot(cluster) else { return };
        let id = snapshot.cluster.id;
        let has_an_unproved_log =
            |(_, why): &(_, _)| matches!(why, Some(Abstention::Awaits(_) | Abstention::Unprovable));
        let loses_nothing = self.leaderless(id).iter().any(has_an_unproved_log) && {
            let mut client = contact.client();
            client.set_timeout(PROBE_INTERVAL / 2);
            let answers = survey_with_logs(&contact.endpoint(), &client, &snapshot, PROBE_INTERVAL).await;
            Plan::new(&snapshot, &answers, None).having_heard(self.last_named(id)).loses_nothing()
        };
        let mut lossless = self.lossless.lock().expect("a panic ends the process");
        if loses_nothing {
            lossless.insert(id)
        } else {
            lossless.remove(&id)
        };
    }

    pub fn recovery_loses_nothing(&self, cluster: ClusterId) -> bool {
        self.lossless.lock().expect("a panic ends the process").contains(&cluster)
    }

    pub fn endpoint(&self, cluster: &str) -> Result<Endpoint> {
        Ok(self.contact(cluster)?.endpoint())
    }

    /// The members that know no leader, each with why it can't vote for one, if it can't.
    pub fn leaderless(&self, cluster: ClusterId) -> Vec<(MemberId, Option<Abstention>)> {
        let probed = self.probed();
        let accounts = probed.get(&cluster).into_iter().flatten().filter(|(_, (_, it))| it.is_leaderless);
        accounts.map(|(member, (_, it))| (*member, it.abstention.clone())).collect()
    }

    /// By what members have said since the last answer of a leader.
    pub fn stranded_coordinators(&self, cluster: ClusterId) -> Option<BTreeSet<MemberId>> {
        let probed = self.probed();
        probe::stranded_coordinators(&probed.get(&cluster)?.iter().map(|(id, (_, it))| (*id, it)).collect())
    }

    fn probed(&self) -> MutexGuard<'_, BTreeMap<ClusterId, Accounts>> {
        self.probed.lock().expect("a panic ends the process")
    }

    /// The newest observation that had every figure, however old. It is for showing, never for deciding.
    pub fn last_seen(&self, cluster: ClusterId) -> Option<Arc<Observation>> {
        self.last_words().get(&cluster).map(|(observation, _)| observation.clone())
    }

    /// The members in that observation.
    pub fn last_named(&self, cluster: ClusterId) -> Option<BTreeSet<MemberId>> {
        Some(self.last_seen(cluster)?.members.iter().map(|it| it.spec.id).collect())
    }

    /// That observation and its age, if the coordinators have just shown that they are alive but slow.
    pub fn last_seen_if_overloaded(&self, cluster: &str) -> Option<(Arc<Observation>, Duration)> {
        let id = self.contact(cluster).ok()?.id;
        let (observation, hearing) = self.last_words().get(&id)?.clone();
        Some((observation, hearing.age_if_overloaded(Instant::now())?))
    }

    fn last_words(&self) -> MutexGuard<'_, BTreeMap<ClusterId, LastWord>> {
        self.last_words.lock().expect("a panic ends the process")
    }

    /// A connection of its own, so that a slow request holds up no status.
    pub fn client(&self, cluster: &str) -> Result<AdminClient> {
        Ok(self.contact(cluster)?.client())
    }

    pub async fn ask(&self, cluster: &str, request: &AdminRequest) -> Result<AdminReply> {
        let _turn = self.askers.acquire().await;
        answered(cluster, self.client(cluster)?.request_following(request, || self.directory(cluster)).await)
    }

    /// While pods restart, a search that kept its first addresses might know no live one.
    fn directory(&self, cluster: &str) -> Option<Directory> {
        Some(self.feed.read().objects.directory(cluster))
    }

    fn contact(&self, name: &str) -> Result<Contact> {
        let objects = &self.feed.read().objects;
        let cluster = lookup::running_cluster(objects, name)?;
        let started = objects.pods_of(name).any(|(_, pod)| pod.status.pid.is_some());
        let Some(secret) = objects.secrets.get(name).filter(|_| started) else {
            return Err(Error::failed(format!("no member of {name} is running; see `ebb status {name}`")));
        };
        Ok(Contact {
            id: cluster.id,
            peer_key: secret.peer_key.clone(),
            keyring: self.keyring.clone(),
            directory: objects.directory(name),
        })
    }

    fn line(&self, contact: &Contact, evidence: Evidence, haste: Haste) -> SharedLine {
        let mut lines = self.lines.lock().expect("a panic ends the process");
        if !lines.contains_key(&(contact.id, evidence, haste)) {
            let clusters = &self.feed.read().objects.clusters;
            let exists = |id: &ClusterId| clusters.values().any(|cluster| cluster.id == *id);
            lines.retain(|(id, ..), _| exists(id));
            self.last_words().retain(|id, _| exists(id));
            self.probed().retain(|id, _| exists(id));
        }
        let connect = || Arc::new(Line { client: contact.client(), last: None }.into());
        lines.entry((contact.id, evidence, haste)).or_insert_with(connect).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_passes_for_overload_only_soon_after_a_late_answer() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let prompt = Hearing::after(None, start, false);
        assert_eq!(prompt.age_if_overloaded(start + second), None);

        let late = Hearing::after(Some(prompt), start, true);
        let prompt_again = Hearing::after(Some(late), start + second, false);
        assert_eq!(prompt_again.age_if_overloaded(start + 3 * second), Some(2 * second));
        assert_eq!(prompt_again.age_if_overloaded(start + OVERLOAD_LASTS), None);
    }
}
