//! Carries a call to the leading controller.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, timeout_at};

use super::exchange::{Reached, decode, exchange, unanswered};
use super::leader::Finder;
use super::link::{Link, Location};
use crate::{ControllerList, Error, ErrorKind, Login, Result};

/// How long a call waits for the controllers to elect a leader.
const ELECTION_PATIENCE: Duration = Duration::from_secs(8);

/// Whether a call may be sent again when a leader may already have acted on it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Repeat {
    Harmless,
    Never,
}

#[derive(Clone)]
pub(super) struct Transport {
    pub finder: Arc<Finder>,
    pub login: Arc<Login>,
    file: Option<ControllerList>,
}

impl Transport {
    pub fn new(given: Vec<Location>, login: Login, file: Option<ControllerList>) -> Result<Self> {
        let given = given.into_iter().map(|location| Link::new(location, &login));
        let (given, login) = (given.collect::<Result<_>>()?, Arc::new(login));
        Ok(Transport { finder: Arc::new(Finder::new(given, Arc::clone(&login), file.clone())), login, file })
    }

    pub fn with_login(&self, login: Login) -> Result<Self> {
        let given = self.finder.given.iter().map(|link| Location::clone(&link.location));
        Transport::new(given.collect(), login, self.file.clone())
    }

    pub fn link_to(&self, controller: SocketAddr) -> Result<Link> {
        Link::to(controller, &self.login)
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
        repeat: Repeat,
    ) -> Result<T> {
        let (finder, mut deadline) = (&self.finder, None);
        loop {
            let until = deadline.unwrap_or(Instant::now() + ELECTION_PATIENCE);
            let leader = timeout_at(until, finder.leader()).await.map_err(|_| self.no_leader())??;
            let known = finder.controllers();
            let answer = tokio::select! {
                biased;
                answer = exchange(&leader.link, &known, path, body, limit) => answer,
                () = finder.until_replaced(&leader) => unanswered(Error::lost_lead(), Reached::Sent),
            };
            finder.note(&leader.link, &answer);
            if answer.shows_no_leader() {
                finder.read_file();
            }
            let may_repeat =
                answer.had_no_effect() || (answer.shows_no_leader() && repeat == Repeat::Harmless);
            if !may_repeat && answer.shows_no_leader() && finder.has_choice() {
                return Err(Error::lost_lead());
            }
            // A lone controller that says it has stopped leading is becoming one of several.
            if !may_repeat || !(finder.has_choice() || answer.reached == Reached::Answered) {
                return decode(&answer.body?);
            }
            if Instant::now() >= *deadline.get_or_insert(Instant::now() + ELECTION_PATIENCE) {
                return Err(self.no_leader());
            }
        }
    }

    /// To the first location that the client was given, whether or not it leads.
    pub async fn post_here<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<T> {
        decode(&exchange(&self.finder.given[0], &self.finder.controllers(), path, body, limit).await.body?)
    }

    fn no_leader(&self) -> Error {
        if matches!(*self.login, Login::Token(_)) && self.finder.has_met_earlier_lineage() {
            let message = "the only controller that leads is from before a recovery that this machine has seen. If that \
                 was on a trial copy, run `ebb connect` again. Otherwise check the network to the recovered controllers";
            return Error::new(ErrorKind::Unreachable, message);
        }
        let message = format!(
            "none of the controllers ({}) leads. Most of them must be running, and after a power cut one more: \
             `ebb up` starts one. Bring them back if you can. If they are lost for good, run `ebb up --recover-controllers` on one that is left",
            ControllerList::format(&self.finder.controllers())
        );
        Error::new(ErrorKind::Unreachable, message)
    }
}
