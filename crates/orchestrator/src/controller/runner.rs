//! Drives the [`Replica`] on a thread of its own, so that neither a long decision nor a crowd of callers silences it.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use ebb_consensus::{Write, WriteId, io::Disk};
use ebb_protocol::Lineage;
use tokio::{runtime::Handle, sync::oneshot};

use super::{Controller, Term, is_replicated, peers};
use crate::replica::{Call, CallId, Input, Output, PeerMessage, Replica, Rows};
use crate::store;

const FIRST_WARNING: Duration = Duration::from_secs(5);
const ROOM_LOOK_GAP: Duration = Duration::from_secs(1);

pub(super) enum Job {
    Mail(peers::Envelope),
    Lost(SocketAddr),
    Lineage(Lineage),
    Call(Call, oneshot::Sender<ebb_api::Result<()>>),
    Written(WriteId),
    /// A term's core has been restored.
    Begun(Arc<Term>),
    Failed(anyhow::Error),
}

pub(super) struct Runner {
    controller: Arc<Controller>,
    replica: Replica,
    started: Instant,
    writes: mpsc::Sender<Write>,
    peers: BTreeMap<SocketAddr, tokio::sync::mpsc::Sender<PeerMessage>>,
    callers: BTreeMap<CallId, oneshot::Sender<ebb_api::Result<()>>>,
    last_call: CallId,
    term: Option<u64>,
    /// The controllers' addresses, as the home's file has them.
    listed: Vec<SocketAddr>,
    has_dropped_store: bool,
    warn_at: Instant,
}

impl Runner {
    /// With `founding`, it starts a quorum of its own from those rows.
    pub async fn run(
        controller: Arc<Controller>,
        founding: Option<Rows>,
        queue: mpsc::Receiver<Job>,
    ) -> Result<()> {
        let (runtime, (stopped, outcome)) = (Handle::current(), oneshot::channel());
        std::thread::Builder::new().spawn(move || {
            let _runtime = runtime.enter();
            let _ = stopped.send(Runner::outlast_failing_disks(&controller, founding, &queue));
        })?;
        outcome.await?
    }

    /// After its disk has failed or filled up, it starts again from what is stored, as a new process would.
    fn outlast_failing_disks(
        controller: &Arc<Controller>,
        founding: Option<Rows>,
        queue: &mpsc::Receiver<Job>,
    ) -> Result<()> {
        let (mut runner, mut writer) = Runner::open(controller.clone(), founding)?;
        loop {
            match runner.serve(queue) {
                Err(error) if store::is_of_the_disk(&error) && is_replicated(&controller.home) => {
                    tracing::error!("{error:#}; waiting until the disk takes writes");
                }
                outcome => return outcome,
            }
            controller.end_term();
            controller.standing.send_modify(|it| (it.other_leader, it.log.has_leader) = (None, false));
            let _ = writer.join();
            (runner, writer) = loop {
                await_room(controller, queue)?;
                match Runner::open(controller.clone(), None) {
                    Err(error) if store::is_of_the_disk(&error) => {}
                    opened => break opened?,
                }
            };
        }
    }

    fn open(controller: Arc<Controller>, founding: Option<Rows>) -> Result<(Runner, JoinHandle<()>)> {
        let (home, started) = (&controller.home, Instant::now());
        let unreadable = || {
            let log = home.raft_log();
            format!(
                "cannot open {}; if it is damaged, move it aside, and it is fetched from the others",
                log.display()
            )
        };
        let (disk, found) = Disk::open(home.raft_log(), home.high_water_link().join("controller"))
            .with_context(unreadable)?;
        let (listed, pid) = (home.controller_list().read(), std::process::id());
        let mut replica = Replica::new(Duration::ZERO, controller.place, pid, rand::random(), found, &listed)
            .with_context(unreadable)?;
        if let Some(rows) = founding {
            replica.found(Duration::ZERO, rows);
        }
        let ((writes, unwritten), jobs) = (mpsc::channel(), controller.jobs.clone());
        let writer = std::thread::Builder::new().spawn(move || {
            if let Err(error) = disk.serve(&unwritten, |id| drop(jobs.send(Job::Written(id)))) {
                let _ = jobs.send(Job::Failed(anyhow!(error).context("cannot write the controller's log")));
            }
        })?;
        let runner = Runner {
            controller,
            replica,
            started,
            writes,
            peers: BTreeMap::new(),
            callers: BTreeMap::new(),
            last_call: 0,
            term: None,
            listed,
            has_dropped_store: false,
            warn_at: started + FIRST_WARNING,
        };
        Ok((runner, writer))
    }

    fn serve(mut self, queue: &mpsc::Receiver<Job>) -> Result<()> {
        loop {
            let outputs = self.replica.poll(self.started.elapsed());
            // Whoever gets an answer finds a standing that is at least as new.
            self.publish()?;
            outputs.into_iter().for_each(|output| self.carry_out(output));
            let first = queue.recv_timeout(self.replica.deadline().saturating_sub(self.started.elapsed()));
            first.into_iter().chain(queue.try_iter().take(1024)).try_for_each(|job| self.take(job))?;
        }
    }

    fn take(&mut self, job: Job) -> Result<()> {
        let now = self.started.elapsed();
        match job {
            Job::Mail(peers::Envelope { from, pid, now: time_of_day, messages, .. }) => {
                if let Some(leaders) =
                    time_of_day.filter(|_| self.controller.standing.borrow().term.is_none())
                {
                    self.controller.clock.follow(leaders);
                }
                messages
                    .into_iter()
                    .for_each(|message| self.replica.handle(now, Input::Peer { from, pid, message }));
            }
            Job::Lost(peer) => self.replica.handle(now, Input::PeerLost(peer)),
            Job::Lineage(lineage) => self.replica.handle(now, Input::Lineage(lineage)),
            Job::Written(id) => self.replica.handle(now, Input::Written(id)),
            Job::Call(call, answer) => {
                self.last_call += 1;
                self.callers.insert(self.last_call, answer);
                self.replica.handle(now, Input::Call { id: self.last_call, call });
            }
            Job::Begun(term) if term.number == self.term => {
                self.controller.standing.send_modify(|standing| standing.term = Some(term));
            }
            Job::Begun(term) => term.end(),
            Job::Failed(error) => return Err(error),
        }
        Ok(())
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Send { to, message } => {
                let peer = self.peers.entry(to).or_insert_with(|| peers::open(self.controller.clone(), to));
                let _ = peer.try_send(message);
            }
            Output::Write(write) => drop(self.writes.send(write)),
            Output::Done { id, outcome } => drop(self.callers.remove(&id).map(|caller| caller.send(outcome))),
            Output::Lead { term, rows, is_failover } => {
                tracing::info!("leading the controllers");
                self.term = Some(term);
                let controller = self.controller.clone();
                tokio::task::spawn_blocking(move || lead(controller, term, &rows, is_failover));
            }
            Output::Resigned => {
                tracing::info!("no longer leading the controllers");
                self.term = None;
                self.controller.end_term();
            }
        }
    }

    fn publish(&mut self) -> Result<()> {
        let (home, addresses) = (&self.controller.home, self.replica.addresses());
        if let Some(enrolled) = self.replica.enrolled() {
            if enrolled != self.listed {
                home.controller_list().write(&enrolled).context("cannot write the controllers' addresses")?;
                self.listed = enrolled;
            }
            if !std::mem::replace(&mut self.has_dropped_store, true) {
                let _ = std::fs::remove_file(home.store_file());
            }
        }
        let leader = self.replica.leader();
        if leader.is_some() {
            self.warn_at = Instant::now() + FIRST_WARNING;
        } else if Instant::now() >= self.warn_at {
            self.warn_at += 10 * FIRST_WARNING;
            tracing::warn!(
                "no controller leads; start the others, or if most are lost for good, run `ebb up \
                 --recover-controllers`"
            );
        }
        let other_leader = leader.filter(|leader| *leader != self.controller.place.address);
        let now = self.started.elapsed();
        self.controller.standing.send_if_modified(|standing| {
            (standing.rows, standing.endpoint_ips) = (self.replica.rows(now), self.replica.endpoint_ips(now));
            let log = self.replica.log();
            let is_news = (&standing.addresses, standing.other_leader, standing.log.lineage)
                != (&addresses, other_leader, log.lineage);
            (standing.addresses, standing.other_leader, standing.log) = (addresses, other_leader, log);
            is_news
        });
        Ok(())
    }
}

/// Meanwhile callers are turned away, and what was meant for the last replica is dropped.
fn await_room(controller: &Controller, queue: &mpsc::Receiver<Job>) -> Result<()> {
    let mut heard_of = None;
    loop {
        std::thread::sleep(ROOM_LOOK_GAP);
        for job in queue.try_iter() {
            match job {
                Job::Lineage(lineage) => heard_of = heard_of.max(Some(lineage)),
                Job::Begun(term) => term.end(),
                _ => {}
            }
        }
        if store::has_room(&controller.home.orchestrator_dir())? {
            let _ = heard_of.map(|lineage| controller.jobs.send(Job::Lineage(lineage)));
            return Ok(());
        }
    }
}

fn lead(controller: Arc<Controller>, number: u64, rows: &Rows, is_failover: bool) {
    let saver = controller.clone();
    let save = move |edits| Ok(saver.submit(Call::Save { term: number, edits }).blocking_recv()??);
    let (term, duties) = match Term::begin(&controller, Some(number), rows, is_failover, Box::new(save)) {
        Ok(begun) => begun,
        Err(error) => return drop(controller.jobs.send(Job::Failed(error))),
    };
    let ended = term.ended();
    let _ = controller.jobs.send(Job::Begun(term));
    // A save fails only with the term.
    tokio::spawn(async move {
        tokio::select! {
            () = ended => {}
            _ = duties => {}
        }
    });
}
