//! Finds the coordinators' leader, for a member's session or an operator's requests.

use std::time::Duration;

use ebb_protocol::launch::Directory;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::admin::DirectCall;
use crate::error::NetError;
use crate::lineage::Highest;
use crate::relay_choice::RelayChoice;
pub use crate::search::SUSPICION;
use crate::search::{Contact, Search, Whereabouts};
use crate::{Channel, Endpoint, FrameReader, FrameWriter, Stream};

/// A leader is never quiet for longer toward a session, or toward a request that it is working on.
pub const PULSE_INTERVAL: Duration = Duration::from_millis(250);
/// A line on which nothing was said for this long may be dead without our knowing.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(5);

/// Between a relayed session's tries of the direct way.
const DIRECT_RETRY: Duration = Duration::from_secs(1);

/// What a member says first on the `Session` and `Admin` channels. It sends `Elsewhere` whenever its
/// belief changes, until it leads or the caller hangs up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    Elsewhere(Whereabouts),
    Leading { term: u64, known: Whereabouts },
}

/// What a leader says after [`Greeting::Leading`]. It hangs up when it stops leading.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromLeader<T> {
    Item(T),
    Pulse,
    Moved(Whereabouts),
}

pub struct LeaderLine {
    pub term: u64,
    pub known: Whereabouts,
    pub reader: FrameReader<Stream>,
    pub writer: FrameWriter<Stream>,
    pub is_relayed: bool,
}

type Hint = (Contact, Whereabouts, oneshot::Sender<bool>);

/// Searches until a member says that it leads in the `highest` lineage, which rises with all that the search hears. If
/// that is the lineage of `known`, it must lead in `least_term` or later. `new_directory` is polled for the directory,
/// and returns it at least the first time. If `must_answer`, a greeting by the direct way isn't enough.
pub async fn find_leader(
    endpoint: &Endpoint,
    channel: Channel,
    highest: &Highest,
    known: &Whereabouts,
    least_term: u64,
    must_answer: bool,
    mut new_directory: impl FnMut() -> Option<Directory>,
) -> LeaderLine {
    let start = Instant::now();
    let mut search = Search::new(known, rand::random::<u32>() as usize);
    let (hint_sender, mut hints) = mpsc::unbounded_channel::<Hint>();
    let (mut lines, mut relayed_lines, mut relays) = (JoinSet::new(), JoinSet::new(), RelayChoice::default());
    let is_new_enough = |line: &LeaderLine| (line.known.lineage, line.term) >= (known.lineage, least_term);
    loop {
        if let Some(directory) = new_directory() {
            highest.raise(directory.lineage);
            relays.cluster_size = directory.members.len();
            search.read_directory(directory);
        }
        for contact in search.due(start.elapsed()) {
            let (endpoint, hints) = (endpoint.clone(), hint_sender.clone());
            lines.spawn(async move {
                let line = ask(&endpoint, contact, channel, &hints).await;
                let is_one_way = must_answer && line.is_ok() && !answers(&endpoint, contact).await;
                (contact, if is_one_way { Err(NetError::TimedOut) } else { line })
            });
        }
        if channel == Channel::Session
            && let Some(relay) = relays.due(start.elapsed())
        {
            relayed_lines.spawn(ask_once(endpoint.clone(), relay, Channel::SessionRelay));
        }
        tokio::select! {
            Some(Ok(line)) = relayed_lines.join_next() => {
                if let Some(line) = line.filter(|it| it.known.lineage >= highest.get() && is_new_enough(it)) {
                    highest.raise(line.known.lineage);
                    return line;
                }
            }
            Some((from, hint, keep)) = hints.recv() => {
                highest.raise(hint.lineage);
                let (me, leader) = (endpoint.member(), hint.leader.map(|(leader, _)| leader));
                relays.heard(start.elapsed(), from, leader.filter(|it| from.0 != me && ![me, from.0].contains(it)));
                let _ = keep.send(search.heard(from, &hint));
            }
            Some(Ok((contact, outcome))) = lines.join_next() => match outcome {
                Ok(line) if line.known.lineage < highest.get() => {
                    highest.compare_with(endpoint, contact);
                    search.ended(contact, start.elapsed());
                }
                Ok(line) if is_new_enough(&line) => {
                    highest.raise(line.known.lineage);
                    return line;
                }
                // An old leader hangs up on its sessions before it leads again, so it isn't asked twice.
                Ok(_) => {}
                Err(_) => {
                    relays.ended(contact);
                    search.ended(contact, start.elapsed());
                }
            },
            () = sleep_until(start + search.next_wake(start.elapsed())) => {}
        }
    }
}

/// Waits until the leader of a relayed session can be reached without the relay.
pub async fn reach_directly(endpoint: &Endpoint, leader: Option<Contact>) -> LeaderLine {
    loop {
        sleep(DIRECT_RETRY).await;
        if let Some(leader) = leader
            && answers(endpoint, leader).await
            && let Some(line) = ask_once(endpoint.clone(), leader, Channel::Session).await
        {
            return line;
        }
    }
}

/// A greeting comes unasked, so it doesn't show that anything but a handshake gets there.
async fn answers(endpoint: &Endpoint, (member, address): Contact) -> bool {
    matches!(timeout(LONGEST_SILENCE, endpoint.call(member, address, &DirectCall::Inspect)).await, Ok(Ok(_)))
}

/// Hangs up unless a leader answers.
async fn ask_once(endpoint: Endpoint, contact: Contact, channel: Channel) -> Option<LeaderLine> {
    let (unheard, _) = mpsc::unbounded_channel();
    ask(&endpoint, contact, channel, &unheard).await.ok()
}

async fn ask(
    endpoint: &Endpoint,
    contact: Contact,
    channel: Channel,
    hints: &mpsc::UnboundedSender<Hint>,
) -> Result<LeaderLine, NetError> {
    let (peer, stream) = endpoint.dial(contact.0, contact.1, channel).await?;
    let (mut reader, writer) = endpoint.framed(peer.member, stream);
    loop {
        match timeout(LONGEST_SILENCE, reader.next()).await.map_err(|_| NetError::TimedOut)?? {
            Greeting::Leading { term, known } => {
                return Ok(LeaderLine {
                    term,
                    known,
                    reader,
                    writer,
                    is_relayed: channel == Channel::SessionRelay,
                });
            }
            Greeting::Elsewhere(hint) => {
                let (keep, verdict) = oneshot::channel();
                if hints.send((contact, hint, keep)).is_err() || verdict.await != Ok(true) {
                    return Err(NetError::Closed);
                }
            }
        }
    }
}

pub enum Heard<T> {
    Item(T),
    /// The leader is there, with nothing to say.
    Pulse,
    /// The coordinators' whereabouts changed.
    Moved,
    /// The line closed, or stayed quiet for [`LONGEST_SILENCE`].
    Lost,
    Superseded(Box<LeaderLine>),
}

/// Waits for the leader's next word, and keeps `known` current. A leader that goes quiet is given up
/// only for a newer one, or after a long time, so a busy machine doesn't cost a session.
pub async fn listen<T, F>(
    reader: &mut FrameReader<Stream>,
    known: &mut Whereabouts,
    find_newer: impl Fn(Whereabouts) -> F,
) -> Heard<T>
where
    T: serde::de::DeserializeOwned,
    F: Future<Output = LeaderLine>,
{
    let message = match timeout(SUSPICION, reader.next()).await {
        Ok(message) => message,
        Err(_) => tokio::select! {
            biased;
            message = reader.next() => message,
            newer = timeout(LONGEST_SILENCE, Box::pin(find_newer(known.clone()))) => {
                return newer.map_or(Heard::Lost, |line| Heard::Superseded(Box::new(line)));
            }
        },
    };
    match message {
        Ok(FromLeader::Item(item)) => Heard::Item(item),
        Ok(FromLeader::Pulse) => Heard::Pulse,
        Ok(FromLeader::Moved(whereabouts)) => {
            *known = whereabouts;
            Heard::Moved
        }
        Err(error) => {
            tracing::debug!(%error, "lost the line to the coordinators' leader");
            Heard::Lost
        }
    }
}
