//! What agents, operators and people ask of the controllers, and the check of every answer.

use std::collections::BTreeSet;

use ebb_api::{
    Batch, ClusterSpec, Command, ErrorKind, Join, Manifest, ProofSummary, Reply, Request, Stage, Ticket,
    Write,
};
use ebb_orchestrator::replica::{Rows, edits_of};
use ebb_orchestrator::{Core, Entry, Now, Observations, Settings};
use ebb_protocol::admin::{Observation, Proof};
use ebb_protocol::{MemberId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::machine::TermId;
use super::{Event, Group, Turn};
use crate::environment::{millis, wall_clock};
use crate::scenario::CLUSTER;
use crate::verdict::require;

const ZONES: [&str; 5] = ["a", "b", "c", "d", "e"];
const LEAVER: MemberId = MemberId(5);

fn proof(nonce: u64) -> Proof {
    Proof {
        nonce,
        map_version: 1,
        leavers: vec![(LEAVER, 4)],
        replicas: [1, 2, 3].map(MemberId).into(),
        ..Proof::default()
    }
}

fn host(zone: &str) -> String {
    format!("{zone}-1")
}

fn join(zone: &str) -> Request {
    Request::Join(Join::new(&host(zone), zone))
}

/// What a lone controller has stored: a cluster, one of whose members is ready to be destroyed.
pub fn lone_store() -> Rows {
    let now = Now { wall: wall_clock(Time::ZERO, Default::default()), monotonic: Time::ZERO };
    let (mut core, mut saved) = (Core::restore([], Settings::default(), 0, now), Vec::new());
    let mut send = |core: &mut Core, request| {
        saved.extend(core.handle(request, &Observations::new(), now).expect("it is in order").1);
    };
    ZONES.into_iter().for_each(|zone| send(&mut core, join(zone)));
    send(&mut core, Request::AcquireLease { pod: None, floor: 0 });
    let manifests = vec![Manifest::new(CLUSTER, ClusterSpec::new(5))];
    let command = Command::Apply { manifests, if_generation: None };
    send(&mut core, Request::User { by: "sim".into(), dry_run: false, command });

    let volumes =
        (1..).zip(ZONES).map(|(id, zone)| Write::CreateVolume { member: MemberId(id), host: host(zone) });
    let records = [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified].map(|stage| {
        let (by, reason, proof) = ("sim".into(), String::new(), Some(ProofSummary::of(&proof(0), LEAVER)));
        Write::Record { member: LEAVER, stage, operation: 1, by, reason, proof }
    });
    let (lease, cluster) = (core.objects().lease.number, &core.objects().clusters[CLUSTER]);
    let (cluster_id, if_version) = (cluster.id, Some(cluster.metadata.resource_version));
    let writes = volumes.chain(records).collect();
    send(
        &mut core,
        Request::Operate(Batch { lease, cluster: CLUSTER.into(), cluster_id, if_version, writes }),
    );
    edits_of(&saved).into_iter().filter_map(|(key, row)| Some((key, row?))).collect()
}

/// The newest that any answer has shown.
#[derive(Clone, Copy, Debug, Default)]
struct Known {
    term: Option<TermId>,
    version: u64,
    lease: u64,
}

#[derive(Clone, Debug)]
enum Task {
    Read,
    Write(u16),
    Join(&'static str),
    TakeLease,
    TakeTicket,
    Destroy(Ticket, Issue),
    MayDelete(Ticket, Issue),
}

/// By whom and when a ticket was issued.
type Issue = (TermId, Time);

#[derive(Clone, Debug)]
pub struct Job {
    task: Task,
    /// When it was sent, and what was known by then.
    sent: (Time, Known),
}

pub struct Answer {
    /// `None` for a read.
    reply: Option<ebb_api::Result<Reply>>,
    version: u64,
    lease: u64,
    has_written: bool,
}

impl Job {
    fn new(task: Task) -> Job {
        Job { task, sent: Default::default() }
    }

    pub fn put_to(&self, core: &mut Core, now: Now) -> (Answer, Vec<Entry>) {
        let (cluster, members) = (CLUSTER.to_owned(), BTreeSet::from([LEAVER]));
        let request = match self.task.clone() {
            Task::Read => None,
            Task::Write(port) => Some(Request::SetEndpoint {
                cluster,
                address: ([10, 0, 0, 1], port).into(),
                replaces: core.objects().clusters[CLUSTER].endpoint,
            }),
            Task::Join(zone) => Some(join(zone)),
            Task::TakeLease => Some(Request::AcquireLease { pod: None, floor: 0 }),
            Task::TakeTicket => Some(Request::TakeTicket { lease: self.sent.1.lease, cluster, members }),
            Task::Destroy(ticket, _) => {
                Some(Request::Destroy { cluster, members, proof: proof(ticket.id), ticket })
            }
            Task::MayDelete(ticket, _) => ticket.volumes.iter().next().map(|&volume| Request::MayDelete {
                host: host("e"),
                volume,
                is_reversible: false,
            }),
        };
        let observed = [(CLUSTER.into(), Observation::default())].into();
        let (reply, entries) = match request.map(|request| core.handle(request, &observed, now)) {
            Some(Ok((reply, entries))) => (Some(Ok(reply)), entries),
            Some(Err(error)) => (Some(Err(error)), Vec::new()),
            None => (None, Vec::new()),
        };
        let (version, lease) = (core.objects().version, core.objects().lease.number);
        (Answer { reply, version, lease, has_written: !entries.is_empty() }, entries)
    }
}

#[derive(Default)]
pub struct Callers {
    known: Known,
    /// Of the store, after each acknowledged write.
    versions: BTreeSet<u64>,
    /// The terms that have spent a ticket.
    cleared_in: BTreeSet<TermId>,
    /// Answers to what was sent before this are not judged.
    since: Time,
}

impl Callers {
    /// Whatever was acknowledged until now may be gone.
    pub fn after_loss(now: Time) -> Callers {
        Callers { since: now, ..Callers::default() }
    }
}

impl Group {
    pub(super) fn call(&mut self) {
        let pause = self.up_to(millis(80));
        self.after(pause, Turn::Caller);
        let task = match self.random.random_range(0..200) {
            0 => Task::TakeLease,
            1..40 => Task::Join(ZONES.choose(&mut self.random).expect("there are zones")),
            40..70 => Task::TakeTicket,
            70..130 => Task::Read,
            _ => Task::Write(self.random.random()),
        };
        self.send(Job::new(task));
    }

    /// To any controller that believes that it leads. Callers reach even one that its peers can't.
    pub(super) fn send(&mut self, job: Job) {
        if let Some(&leader) = self.leaders().choose(&mut self.random) {
            self.soon(Turn::Machine(
                leader,
                Event::Arrival(Job { sent: (self.now, self.callers.known), ..job }),
            ));
        }
    }

    pub(super) fn take_answer(&mut self, term: TermId, job: Job, answer: Answer) {
        let (Job { task, sent: (sent_at, known) }, Answer { reply, version, lease, has_written }) =
            (job, answer);
        if sent_at < self.callers.since {
            return;
        }
        require!(Saved, version >= known.version, "{task:?} finds version {version} after {}", known.version);
        require!(Saved, lease >= known.lease, "{task:?} finds lease {lease} after {}", known.lease);
        require!(Linearizable, Some(term) >= known.term, "a leader that has been replaced answers {task:?}");
        if has_written {
            require!(Saved, self.callers.versions.insert(version), "two writes make version {version}");
            self.tally.writes += 1;
        }
        let newest = &mut self.callers.known;
        *newest = Known {
            term: newest.term.max(Some(term)),
            version: newest.version.max(version),
            lease: newest.lease.max(lease),
        };

        let lifetime = Settings::default().ticket_lifetime;
        let next = match (task, reply) {
            (Task::TakeTicket, Some(Ok(Reply::Ticket(ticket)))) => Task::Destroy(ticket, (term, self.now)),
            (Task::Destroy(ticket, issue @ (issuer, at)), Some(Ok(_))) => {
                require!(DestroyedOnlyOnProof, issuer == term, "one leader's ticket is spent under another");
                require!(DestroyedOnlyOnProof, sent_at < at + lifetime, "a ticket is spent after its time");
                require!(
                    DestroyedOnlyOnProof,
                    ticket.lease >= known.lease,
                    "a replaced operator spends a ticket"
                );
                self.tally.tickets_spent += 1;
                self.callers.cleared_in.insert(term);
                Task::MayDelete(ticket, issue)
            }
            (Task::Destroy(_, (issuer, at)), Some(Err(error))) => {
                let is_voided =
                    error.kind == ErrorKind::Refused && issuer != term && self.now < at + lifetime;
                return self.tally.tickets_voided += u64::from(is_voided);
            }
            (Task::MayDelete(_, (issuer, _)), Some(Ok(Reply::MayDelete(true)))) => {
                let is_cleared = issuer == term || self.callers.cleared_in.contains(&term);
                return require!(
                    DestroyedOnlyOnProof,
                    is_cleared,
                    "a folder goes on an earlier leader's proof"
                );
            }
            _ => return,
        };
        let pause = self.up_to(lifetime + millis(500));
        self.after(pause, Turn::Job(Job::new(next)));
    }
}
