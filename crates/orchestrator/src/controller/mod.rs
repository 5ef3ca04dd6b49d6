//! One controller's process, around the [`Core`](crate::Core) that it runs whenever it leads.
//!
//! A lone controller leads from the start, and saves to its `store`. When a second is added it moves what it has
//! stored into a [`Replica`](crate::replica::Replica), and from then on leads only when elected. It never goes back.
//! `term` starts what a leader runs, `runner` drives the replica, and `peers` carries its messages.

mod call_back;
mod copies;
mod peers;
mod runner;
mod salvage;
mod term;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, mpsc},
    time::{Duration, SystemTime},
};

use anyhow::Context;
use call_back::call_back;
use ebb_api::{
    ControllerLog, ControllerPlace, ControllerRow, Copied, Error, Home, Link, Login, Result, version_numbers,
};
use ebb_consensus::io::Disk;
use ebb_identity::Issuer;
use ebb_protocol::{Lineage, lineage};
use futures::{StreamExt, stream::FuturesUnordered};
use runner::{Job, Runner};
pub use term::Term;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::{
    Settings,
    replica::{Amendment, Call, Replica, Rows, SetAsideLog, name_of, not_leader},
    store::{self, Store},
};

/// A command waits this long for controllers that only its own machine knows of.
const HEARSAY_PATIENCE: Duration = Duration::from_secs(2);

/// What this controller knows of all of them.
#[derive(Clone, Default)]
pub struct Standing {
    /// Its own first. Empty while it is alone.
    pub addresses: Vec<SocketAddr>,
    /// Only while it leads.
    pub term: Option<Arc<Term>>,
    pub other_leader: Option<SocketAddr>,
    /// The default while it is alone.
    pub log: ControllerLog,
    /// Only a leader's are current.
    pub rows: Vec<ControllerRow>,
    /// Of the controllers that a leader hasn't given up on.
    pub endpoint_ips: BTreeSet<IpAddr>,
    /// It is alone, and leads again once this has passed.
    disk_trouble: Option<String>,
}

pub struct Controller {
    pub home: Home,
    place: ControllerPlace,
    pub issuer: Arc<Issuer>,
    pub settings: Settings,
    clock: crate::clock::WallClock,
    standing: watch::Sender<Standing>,
    /// The home's note from `ebb up --from-copy`.
    copied: watch::Sender<Option<Copied>>,
    /// They wait in the queue until there is a replica.
    jobs: mpsc::Sender<Job>,
    /// Present only while this controller is alone.
    leave_solitude: Mutex<Option<oneshot::Sender<Company>>>,
    links: Mutex<BTreeMap<SocketAddr, Link>>,
    /// As each of the others last gave it.
    versions: Mutex<BTreeMap<SocketAddr, String>>,
}

/// Why a controller stops being alone.
enum Company {
    /// A second one is being added.
    Founding,
    /// There are others already, so its own store is an old one, or a new and empty one.
    Found(Vec<SocketAddr>),
}

pub fn is_replicated(home: &Home) -> bool {
    home.raft_log().exists() || !home.controller_list().read().is_empty()
}

impl Controller {
    /// `alone` is the store of one that isn't replicated. The future runs until it meets damage.
    pub fn start(
        home: &Home,
        place: ControllerPlace,
        issuer: Arc<Issuer>,
        settings: Settings,
        alone: Option<(Store, Rows)>,
    ) -> (Arc<Self>, impl Future<Output = anyhow::Result<()>> + use<>) {
        let ((jobs, queue), (leave, company)) = (mpsc::channel(), oneshot::channel());
        let controller = Arc::new(Controller {
            home: home.clone(),
            place,
            issuer,
            settings,
            clock: Default::default(),
            standing: watch::Sender::default(),
            copied: watch::Sender::new(home.noted_copy()),
            jobs,
            leave_solitude: Mutex::new(alone.is_some().then_some(leave)),
            links: Mutex::default(),
            versions: Mutex::default(),
        });
        let this = controller.clone();
        let run = async move {
            let founding = match alone {
                Some(stored) => this.lead_alone(stored, company).await?,
                None => None,
            };
            Runner::run(this, founding, queue).await
        };
        let this = controller.clone();
        let run = async move {
            tokio::select! {
                outcome = run => outcome,
                never = this.drop_counted_notes() => match never {},
            }
        };
        (controller, run)
    }

    /// Returns what it has stored, if that is what the controllers are to start from.
    async fn lead_alone(
        self: &Arc<Self>,
        (mut store, mut rows): (Store, Rows),
        mut company: oneshot::Receiver<Company>,
    ) -> anyhow::Result<Option<Rows>> {
        loop {
            let error = match self.lead_one_term_alone(store, rows, &mut company).await {
                Err(error) if store::is_of_the_disk(&error) && !company.is_terminated() => error,
                outcome => return outcome,
            };
            tracing::error!("{error:#}");
            let trouble = match store::is_full(&error) {
                true => "the disk is full; free some space".into(),
                false => format!("{error:#}"),
            };
            self.standing.send_modify(|standing| standing.disk_trouble = Some(trouble));
            (store, rows) = Store::open_once_the_disk_works(&self.home.store_file()).await?;
            self.standing.send_modify(|standing| standing.disk_trouble = None);
        }
    }

    async fn lead_one_term_alone(
        self: &Arc<Self>,
        store: Store,
        rows: Rows,
        company: &mut oneshot::Receiver<Company>,
    ) -> anyhow::Result<Option<Rows>> {
        let store = Arc::new(Mutex::new(Some(store)));
        let journal = store.clone();
        let save = move |edits| {
            journal.lock().expect("a panic ends the process").as_ref().context("it is closed")?.write(edits)
        };
        let (term, duties) = Term::begin(self, None, &rows, false, Box::new(save))
            .map_err(|error| Store::explain(&self.home.store_file(), error))?;
        drop(rows);
        let (name, pid) = (name_of(1), Some(std::process::id()));
        let row = ControllerRow {
            name,
            address: self.place.address,
            pid,
            leader: true,
            ready: true,
            version: None,
        };
        self.standing.send_modify(|standing| (standing.term, standing.rows) = (Some(term), vec![row]));
        let company = tokio::select! {
            failure = duties => Err(failure),
            company = company => company.map_err(anyhow::Error::from),
        };
        self.end_term();
        let store = store.lock().expect("a panic ends the process").take().expect("it is taken once");
        match company? {
            Company::Founding => Ok(Some(store.read()?)),
            Company::Found(others) => {
                tracing::warn!(
                    "there are other controllers, so this one's store is old; catching up from them"
                );
                self.home.controller_list().write(&others)?;
                Ok(None)
            }
        }
    }

    fn end_term(&self) {
        self.standing.send_modify(|standing| standing.term.take().iter().for_each(|term| term.end()));
    }

    fn is_alone(&self) -> bool {
        self.leave_solitude.lock().expect("a panic ends the process").is_some()
    }

    /// Returns once a lone term can answer nothing more.
    async fn leave_solitude(&self, company: Company) {
        let leave = self.leave_solitude.lock().expect("a panic ends the process").take();
        if leave.is_some_and(|leave| leave.send(company).is_ok()) {
            self.until(|standing| !standing.addresses.is_empty()).await;
        }
    }

    /// A caller knows of these controllers.
    pub async fn hear_of(&self, controllers: Vec<SocketAddr>) {
        if !controllers.is_empty() {
            self.leave_solitude(Company::Found(controllers)).await;
        }
    }

    /// A caller has heard of this lineage. Returns once no earlier one is served.
    pub async fn hear_of_lineage(&self, lineage: Lineage) {
        if lineage > self.standing.borrow().log.lineage && !self.is_alone() {
            let _ = self.jobs.send(Job::Lineage(lineage));
            self.until(|standing| standing.log.lineage >= lineage).await;
        }
    }

    /// A person's machine knows of these controllers and this lineage. That counts only if one of them bears it out.
    pub async fn check_hearsay(&self, controllers: &[SocketAddr], lineage: Lineage) {
        let is_alone = self.is_alone();
        if !is_alone && lineage <= self.standing.borrow().log.lineage {
            return;
        }
        let ask = async |other| timeout(HEARSAY_PATIENCE, self.link_to(other).ok()?.log()).await.ok()?.ok();
        let others = Vec::from_iter(controllers.iter().copied().filter(|it| *it != self.place.address));
        let mut answers = FuturesUnordered::from_iter(others.into_iter().map(ask));
        while let Some(answer) = answers.next().await {
            if let Some(log) = answer
                && !log.controllers.is_empty()
                && (is_alone || log.lineage >= lineage)
            {
                self.hear_of(log.controllers).await;
                return self.hear_of_lineage(lineage.min(log.lineage)).await;
            }
        }
    }

    /// Waits until the log has been read.
    pub async fn log(&self) -> Result<ControllerLog> {
        let log = if self.is_alone() {
            ControllerLog { has_leader: true, ..ControllerLog::default() }
        } else {
            self.until(|standing| standing.log != ControllerLog::default()).await;
            let log = self.standing().log;
            ControllerLog { last: log.last.or(self.best_set_aside()?.map(|it| it.last)), ..log }
        };
        let has_counted_copies = self.service().is_some_and(|it| *it.are_copies_counted.borrow());
        Ok(ControllerLog { is_copy: self.copied().is_some(), has_counted_copies, ..log })
    }

    /// The best log that it has set aside, if it has none now. The lineage that it gave way to may have been lost
    /// before it gave this controller another.
    fn best_set_aside(&self) -> Result<Option<SetAsideLog>> {
        if self.standing().log.last.is_some() {
            return Ok(None);
        }
        let read = || -> anyhow::Result<_> {
            let mut logs = Vec::new();
            for found in Disk::read_set_aside(&self.home.raft_log())? {
                logs.extend(Replica::read_set_aside(self.place, found)?);
            }
            Ok(logs.into_iter().max_by_key(|log| log.last))
        };
        read().map_err(|error| Error::failed(format!("cannot read a log that was set aside: {error:#}")))
    }

    pub async fn receive(&self, body: &[u8]) -> Result<()> {
        let envelope = peers::Envelope::decode(body)?;
        crate::core::check_is_not_retired(&envelope.version)?;
        self.hear_of(vec![envelope.from]).await;
        self.versions
            .lock()
            .expect("a panic ends the process")
            .insert(envelope.from, envelope.version.clone());
        let _ = self.jobs.send(Job::Mail(envelope));
        Ok(())
    }

    pub fn rows(&self) -> Vec<ControllerRow> {
        let versions = self.versions.lock().expect("a panic ends the process");
        let with_version = |row: ControllerRow| {
            let own = row.leader.then(|| self.settings.release.to_string());
            ControllerRow { version: own.or_else(|| versions.get(&row.address).cloned()), ..row }
        };
        self.standing().rows.into_iter().map(with_version).collect()
    }

    /// While it believes that it leads.
    pub fn service(&self) -> Option<Arc<crate::service::Service>> {
        self.standing.borrow().term.as_ref().map(|term| term.service.clone())
    }

    pub async fn keep_certificates_current(&self) -> std::convert::Infallible {
        let others =
            || self.standing().addresses.into_iter().skip(1).map(|it| (it, self.link_to(it))).collect();
        self.issuer.keep_current(others, || Some((self.service()?, self.ballot()))).await
    }

    /// For [`ebb_tls::Authority::ballot`].
    pub fn ballot(&self) -> (Lineage, u64) {
        self.standing.borrow().log.last.map_or((0, 0), |(lineage, term, _)| (lineage, term))
    }

    pub fn standing(&self) -> Standing {
        self.standing.borrow().clone()
    }

    pub fn until<F: Fn(&Standing) -> bool>(&self, is_met: F) -> impl Future<Output = ()> + use<F> {
        let mut news = self.standing.subscribe();
        async move { drop(news.wait_for(is_met).await) }
    }

    /// Succeeds only if no other controller had been elected when this was called.
    pub async fn confirmed_term(&self) -> Result<Arc<Term>> {
        self.until(|it| it.term.is_some() || !it.addresses.is_empty() || it.disk_trouble.is_some()).await;
        if let Some(trouble) = &self.standing.borrow().disk_trouble {
            return Err(Error::failed(format!("the orchestrator can't write its store: {trouble}")));
        }
        let term = self.standing.borrow().term.clone().ok_or_else(not_leader)?;
        match term.number {
            Some(number) => self.call(Call::Confirm { term: number }).await.map_err(|_| not_leader())?,
            None if self.is_alone() => {}
            None => return Err(not_leader()),
        }
        Ok(term)
    }

    /// `version` is that of the `ebb` which adds it. Release 0.4.0 gives none.
    pub async fn check_newcomer(&self, place: ControllerPlace, version: Option<&str>) -> Result<()> {
        crate::replica::check_reach(self.place, place)?;
        let (own, given) = (&self.settings.release, version.unwrap_or("0.4.0"));
        crate::core::check_is_not_retired(given)?;
        if version_numbers(given) < version_numbers(&own.version) {
            let term = self.confirmed_term().await?;
            crate::core::check_host_version(&term.service.feed.read().objects, own, given)?;
        }
        if self.is_alone() && place.address != self.place.address {
            call_back(place.address).await?;
        }
        Ok(())
    }

    pub async fn change(&self, amendment: Amendment) -> Result<()> {
        if self.is_alone() {
            match &amendment {
                Amendment::Add(place) if place.address != self.place.address => {
                    self.leave_solitude(Company::Founding).await;
                }
                Amendment::Add(_) => return Ok(()),
                Amendment::Forget(_) => return Err(Error::refused("there is only one controller")),
            }
        }
        self.confirmed_term().await?;
        self.call(Call::Amend(amendment)).await
    }

    pub async fn recover(&self, highest: Lineage) -> Result<()> {
        if self.is_alone() {
            return Err(Error::refused("there is only one controller, and it leads"));
        }
        let store = self.home.store_file();
        let failed = |error: anyhow::Error| Error::failed(format!("{error:#}"));
        let spare = match self.best_set_aside()? {
            Some(log) => log.rows,
            None if store.exists() => Store::open(&store).map_err(failed)?.1,
            None => Rows::new(),
        };
        let highest =
            highest.max(self.home.controller_list().lineage(self.issuer.shared().authority.installation));
        let highest = highest.max(lineage::reached_by(SystemTime::now()));
        self.copied.send_replace(self.home.noted_copy());
        self.call(Call::Recover { spare, highest }).await
    }

    async fn call(&self, call: Call) -> Result<()> {
        self.submit(call).await.unwrap_or_else(|_| Err(Error::lost_lead()))
    }

    fn submit(&self, call: Call) -> oneshot::Receiver<Result<()>> {
        let (answer, answered) = oneshot::channel();
        let _ = self.jobs.send(Job::Call(call, answer));
        answered
    }

    pub fn link_to(&self, address: SocketAddr) -> Result<Link> {
        let mut links = self.links.lock().expect("a panic ends the process");
        if let Some(link) = links.get(&address) {
            return Ok(link.clone());
        }
        Ok(links
            .entry(address)
            .or_insert(Link::to(address, &Login::Identity(self.issuer.keyring.clone()))?)
            .clone())
    }
}
