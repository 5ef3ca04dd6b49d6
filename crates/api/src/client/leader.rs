//! Which controller leads, as far as one client knows.
//!
//! The client keeps a question open at every controller but the leader: "answer when you lead". So it learns of a
//! new leader as soon as there is one, and needs no timeout to give up on a machine that has gone silent.
//!
//! After a forced restart, the controllers that were left out may still have a leader. The question and its answer carry
//! lineages, so the client follows only the highest, and tells an earlier leader that it can reach.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use ebb_protocol::Lineage;
use tokio::{sync::watch, task::AbortHandle, time::sleep, time::timeout};

use super::exchange::{Answer, decode, exchange};
use super::link::{Link, Location};
use crate::{CONTROLLER_PATH, ControllerCall, ControllerList, Error, ErrorKind, LONG_POLL, Login, Result};

const RETRY: Duration = Duration::from_millis(200);
/// How long the known controllers have to answer, before the client follows one that knows nothing of them.
const HEAD_START: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Knowledge {
    /// Empty while the orchestrator is not replicated.
    controllers: Vec<SocketAddr>,
    /// As a leader last listed them, and as they were saved.
    confirmed: Vec<SocketAddr>,
    leader: Option<Leader>,
    /// The highest that it has heard of.
    lineage: Lineage,
    /// Since it last followed a leader, one of an earlier lineage has answered.
    has_met_earlier: bool,
    /// The locations that could not be reached a moment ago.
    down: BTreeMap<Arc<Location>, Error>,
}

impl Knowledge {
    /// Returns whether the lineage is news.
    fn raise(&mut self, lineage: Lineage) -> bool {
        let is_news = lineage > self.lineage;
        if is_news {
            (self.lineage, self.leader) = (lineage, None);
        }
        is_news
    }

    fn is_led_by_a_group(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.address.is_some())
    }

    fn are_all_down_but(&self, link: &Link) -> bool {
        let mut locations = self.controllers.iter().copied().map(Location::from);
        locations.all(|it| it == *link.location || self.down.contains_key(&it))
    }
}

#[derive(Clone)]
pub(super) struct Leader {
    pub link: Link,
    /// As it gives it. A URL that a person typed may be another name for the same controller.
    address: Option<SocketAddr>,
}

impl Leader {
    fn is(&self, link: &Link, address: Option<SocketAddr>) -> bool {
        self.link.location == link.location || (address.is_some() && self.address == address)
    }
}

struct Shared {
    knowledge: watch::Sender<Knowledge>,
    file: Option<ControllerList>,
    login: Arc<Login>,
}

pub(super) struct Finder {
    /// From the URL or the home. They are tried for good, whatever the controllers say.
    pub given: Vec<Link>,
    shared: Arc<Shared>,
    askers: Mutex<BTreeMap<Location, Asker>>,
}

struct Asker(AbortHandle);

impl Drop for Asker {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Finder {
    pub fn new(given: Vec<Link>, login: Arc<Login>, file: Option<ControllerList>) -> Self {
        let shared = Arc::new(Shared { knowledge: watch::Sender::default(), file, login });
        let finder = Finder { given, shared, askers: Mutex::default() };
        finder.read_file();
        finder
    }

    /// Another process of this machine may have learnt more.
    pub fn read_file(&self) {
        self.shared.add(&self.shared.file.iter().flat_map(ControllerList::read).collect::<Vec<_>>());
        let kept = self.shared.file.as_ref().map_or(0, |file| file.lineage(self.shared.login.installation()));
        self.shared.knowledge.send_if_modified(|knowledge| knowledge.raise(kept));
    }

    pub fn controllers(&self) -> Vec<SocketAddr> {
        self.shared.knowledge.borrow().controllers.clone()
    }

    pub fn has_met_earlier_lineage(&self) -> bool {
        self.shared.knowledge.borrow().has_met_earlier
    }

    pub fn has_choice(&self) -> bool {
        self.given.len() > 1 || !self.shared.knowledge.borrow().controllers.is_empty()
    }

    /// Waits until there is one, unless no controller can be reached at all.
    pub async fn leader(&self) -> Result<Leader> {
        if !self.has_choice() {
            return Ok(Leader { link: self.given[0].clone(), address: None });
        }
        let mut news = self.shared.knowledge.subscribe();
        loop {
            let asked = self.ask_everyone()?;
            {
                let Knowledge { leader, down, .. } = &*news.borrow_and_update();
                if let Some(leader) = leader {
                    return Ok(leader.clone());
                }
                if asked.iter().all(|location| down.contains_key(location)) {
                    return Err(down[&self.given[0].location].clone());
                }
            }
            news.changed().await.expect("the finder holds the sender");
        }
    }

    pub async fn until_replaced(&self, old: &Leader) {
        let is_other = |new: &Leader| !new.is(&old.link, old.address);
        let mut news = self.shared.knowledge.subscribe();
        while !news.borrow_and_update().leader.as_ref().is_some_and(is_other) {
            news.changed().await.expect("the finder holds the sender");
            // It may have just learnt of the next leader's address.
            if self.has_choice() {
                let _ = self.ask_everyone();
            }
        }
    }

    pub fn note(&self, link: &Link, answer: &Answer) {
        self.shared.note(link, answer);
    }

    /// Returns whom it is asking. A task ends with its runtime, which a client may outlive.
    fn ask_everyone(&self) -> Result<Vec<Location>> {
        let given = self.given.iter().map(|link| (*link.location).clone());
        let wanted = Vec::from_iter(given.chain(self.controllers().into_iter().map(Location::from)));
        let mut askers = self.askers();
        askers.retain(|location, asker| wanted.contains(location) && !asker.0.is_finished());
        for location in &wanted {
            if !askers.contains_key(location) {
                let link = Link::new(location.clone(), &self.shared.login)?;
                let task = tokio::spawn(self.shared.clone().keep_asking(link));
                askers.insert(location.clone(), Asker(task.abort_handle()));
            }
        }
        Ok(wanted)
    }

    fn askers(&self) -> MutexGuard<'_, BTreeMap<Location, Asker>> {
        self.askers.lock().expect("a panic ends the process")
    }
}

impl Shared {
    async fn keep_asking(self: Arc<Self>, link: Link) {
        let (mut news, mut address) = (self.knowledge.subscribe(), None);
        loop {
            let _ = news.wait_for(|it| !it.leader.as_ref().is_some_and(|it| it.is(&link, address))).await;
            self.knowledge.send_if_modified(|knowledge| knowledge.down.remove(&link.location).is_some());
            let answer = self.ask(&link).await;
            address = answer.controllers.first().copied().or(address);
            if let Ok(body) = &answer.body
                && !self.follows(decode(body).unwrap_or(0), &answer.controllers)
            {
                self.knowledge.send_if_modified(|it| !std::mem::replace(&mut it.has_met_earlier, true));
                sleep(RETRY).await;
                continue;
            }
            // A controller that was rebuilt alone lists no others, and its group may be leading without it.
            if answer.body.is_ok() && answer.controllers.is_empty() {
                address = None;
                let is_settled = |it: &Knowledge| it.is_led_by_a_group() || it.are_all_down_but(&link);
                let _ = timeout(HEAD_START, news.wait_for(is_settled)).await;
                if news.borrow().is_led_by_a_group() {
                    let _ = news.wait_for(|it| !it.is_led_by_a_group()).await;
                    continue;
                }
            }
            self.note(&link, &answer);
            match answer.body {
                Ok(_) => {
                    let leader = Leader { link: link.clone(), address };
                    self.knowledge.send_modify(|it| (it.leader, it.has_met_earlier) = (Some(leader), false))
                }
                Err(error) if error.kind == ErrorKind::NotLeader => {}
                Err(error) => {
                    self.knowledge.send_modify(|it| drop(it.down.insert(link.location.clone(), error)));
                    sleep(RETRY).await;
                }
            }
        }
    }

    /// The question is put together at once.
    fn ask(&self, link: &Link) -> impl Future<Output = Answer> + use<> {
        let Knowledge { controllers, lineage, .. } = &*self.knowledge.borrow();
        let (link, known) = (link.clone(), controllers.clone());
        let call = ControllerCall::AwaitLead { known: known.clone(), lineage: *lineage };
        async move { exchange(&link, &known, CONTROLLER_PATH, &call, 2 * LONG_POLL).await }
    }

    /// Whether to follow a leader of this lineage. A new one is told to the controllers that it leaves out.
    fn follows(&self, lineage: Lineage, listed: &[SocketAddr]) -> bool {
        if self.knowledge.send_if_modified(|knowledge| knowledge.raise(lineage)) {
            self.file
                .iter()
                .for_each(|file| drop(file.write_with(listed, self.login.installation(), lineage)));
            let known = self.knowledge.borrow().controllers.clone();
            let left_out = known.into_iter().filter(|address| !listed.contains(address));
            for link in left_out.flat_map(|address| Link::to(address, &self.login)) {
                tokio::spawn(self.ask(&link));
            }
        }
        lineage == self.knowledge.borrow().lineage
    }

    /// Only the leader's list can take a controller off.
    fn note(&self, link: &Link, answer: &Answer) {
        let mut listed = answer.controllers.clone();
        listed.sort();
        if answer.body.is_err() {
            self.add(&listed);
        } else if !listed.is_empty() && listed != self.knowledge.borrow().confirmed {
            // It is only a help in finding them, so a home that can't be written is no reason to fail.
            self.file.iter().for_each(|file| drop(file.write(&listed)));
            self.knowledge.send_modify(|it| (it.confirmed, it.controllers) = (listed.clone(), listed));
        }
        if answer.shows_no_leader() {
            let was_leader = |leader: &mut Leader| leader.link.location == link.location;
            self.knowledge.send_if_modified(|knowledge| knowledge.leader.take_if(was_leader).is_some());
        }
    }

    fn add(&self, addresses: &[SocketAddr]) {
        self.knowledge.send_if_modified(|Knowledge { controllers, .. }| {
            let before = controllers.len();
            controllers.extend(addresses);
            controllers.sort();
            controllers.dedup();
            controllers.len() > before
        });
    }
}
