//! A gateway passes its ports and its clients to a process of another program.
//!
//! 1. It starts the successor with one end of a Unix socket, and sends its lock, what it serves and its listeners.
//! 2. The successor serves beside it, and says when it has the maps. If it fails by then, the gateway just goes on.
//! 3. The gateway accepts no more, passes each connection on once no request of it is under way, and ends. It says when a
//!    cluster's last has gone, so that one whose requests wait holds up no other's moves of clients.
//!
//! Meanwhile both only follow the members' addresses. So no seal is obeyed, or vouched for, by one that lacks some of
//! the connections.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::stdin;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use ebb_api::Client;
use ebb_gateway::server::{Meter, Passed, Service};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::channel::Channel;
use super::folder::Remembered;
use super::{Front, LONGEST_RETRY};
use crate::files;
use crate::format::FORMAT;
use crate::process::{CHOSEN_VARIABLE, Process};
use crate::runtime::off_thread;
use crate::upgrade::Follower;
use crate::upgrade::unit::Unit;

/// Follows a cluster's name in that message.
const ALL_PASSED: &str = " has passed";
const POLL: Duration = Duration::from_millis(10);
/// A cluster that is down has no map to give.
const MAPS_WITHIN: Duration = Duration::from_secs(2);
/// Latecomers could draw another gateway's hand-over out for ever.
const MOVES_END_WITHIN: Duration = Duration::from_secs(30);
pub(super) const READY_WITHIN: Duration = Duration::from_secs(10);
/// Longer than any request stays under way. The connections that are left by then are closed.
const PASSED_WITHIN: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Opening {
    served: Remembered,
    /// This many follow. A cluster's first comes with the introductions that other gateways have made.
    listeners: usize,
    /// The successor numbers its own connections from here.
    first_connection: u64,
}

/// The gateway that started this process.
pub(super) struct Predecessor {
    channel: Channel,
    opening: Opening,
}

impl Predecessor {
    /// The gateway that this one takes over from, if any, and the lock that both hold.
    pub fn find() -> Result<Option<(Predecessor, File)>> {
        if std::env::var_os(CHOSEN_VARIABLE).is_none() {
            return Ok(None);
        }
        let channel = Channel::from(stdin().as_fd().try_clone_to_owned()?);
        // On a control machine there may be no agent to start another.
        if channel.end_if_too_old()? {
            return Ok(None);
        }
        let (lock, _, opening) = channel.receive()?.context("the gateway before has ended")?;
        Ok(Some((Predecessor { channel, opening: serde_json::from_slice(&opening)? }, lock.into())))
    }
}

/// Tells the predecessor to begin, and returns a queue for each cluster, which ends with its last connection.
fn sort_arrivals<'a>(
    channel: Channel,
    clusters: impl Iterator<Item = &'a String>,
) -> Vec<mpsc::UnboundedReceiver<Passed>> {
    let queue = |cluster: &String| {
        let (sender, arrivals) = mpsc::unbounded_channel();
        ((cluster.clone(), sender), arrivals)
    };
    let (mut senders, arrivals): (BTreeMap<_, _>, _) = clusters.map(queue).unzip();
    tokio::task::spawn_blocking(move || {
        channel.say_ready()?;
        while let Some((socket, cluster, state)) = channel.receive()? {
            if let Some(cluster) = cluster.strip_suffix(ALL_PASSED) {
                senders.remove(cluster);
            } else if let Some(sender) = senders.get(&cluster) {
                sender.send(Passed { socket, state })?;
            }
        }
        anyhow::Ok(())
    });
    arrivals
}

async fn inherit_all(service: &Service, mut arrivals: mpsc::UnboundedReceiver<Passed>) {
    let inherit = async |passed| {
        if let Err(error) = service.inherit(passed).await {
            warn!("cannot take over a connection: {error}");
        }
    };
    stream::poll_fn(|context| arrivals.poll_recv(context)).for_each_concurrent(None, inherit).await;
    // Its event loops answer once they have taken every connection in.
    service.meter().read().await;
    service.set_divided(false);
}

/// Returns once the predecessor has passed its last.
pub(super) async fn take_clients(services: &BTreeMap<String, Service>, channel: Channel) {
    let deadline = Instant::now() + MAPS_WITHIN;
    while Instant::now() < deadline && !services.values().all(|service| service.has_a_map()) {
        sleep(POLL).await;
    }
    let arrivals = sort_arrivals(channel, services.keys());
    join_all(services.values().zip(arrivals).map(|(service, it)| inherit_all(service, it))).await;
}

impl Front {
    /// Returns once the predecessor has ended.
    pub(super) async fn succeed(&mut self, predecessor: Predecessor, client: &Client) -> Result<()> {
        let Predecessor { channel, opening } = predecessor;
        self.clusters = opening.served.clusters;
        // Release 0.5.0 leaves no note of the time, and the connections with old passwords must stay open.
        if self.clusters.values().any(|it| it.members.users.overlaps().next().is_some()) {
            self.logins.await_time(client, self.watch(client)).await;
        }
        self.gateway.number_connections_from(opening.first_connection);
        let mut listeners = BTreeMap::<_, (Vec<_>, _)>::new();
        for _ in 0..opening.listeners {
            let (listener, cluster, introductions) =
                channel.receive()?.context("the gateway before has ended")?;
            listeners.entry(cluster).or_insert((Vec::new(), introductions)).0.push(listener.into());
        }
        for (cluster, (listeners, introductions)) in listeners {
            self.open_on(&cluster, listeners, false)?;
            self.services[&cluster].set_divided(true);
            self.services[&cluster].inherit_introductions(&introductions)?;
        }
        tokio::select! {
            () = take_clients(&self.services, channel) => Ok(()),
            never = self.follow_members(client) => never,
        }
    }

    /// Serves until a successor has taken over.
    pub(super) async fn serve(&mut self, client: &Client, follower: &mut Follower) {
        while !self.has_let_go.get() {
            let (sealer, meters) = (self.sealer.clone(), self.meters.subscribe());
            let is_due = async {
                let mut due_since = None;
                loop {
                    let next = follower.next_program(client).await;
                    let is_overdue = due_since.get_or_insert_with(Instant::now).elapsed() > MOVES_END_WITHIN;
                    // A hand-over can't be passed on midway.
                    if sealer.is_saved()
                        && (is_overdue || !meters.borrow().values().any(Meter::has_clients_on_the_move))
                        && (!sealer.has_a_seal() || meters.borrow().values().all(Meter::is_sealed))
                    {
                        return next;
                    }
                    sleep(LONGEST_RETRY).await;
                }
            };
            let next = tokio::select! {
                never = self.follow(client) => never,
                next = is_due => next,
            };
            let give_way = async {
                self.services.values().for_each(|service| service.set_divided(true));
                let steps = async {
                    let channel = self.start_successor(&follower.unit, &next.program).await?;
                    self.has_let_go.set(true);
                    pass_clients(&self.services, &self.lock, channel, sleep(PASSED_WITHIN)).await
                };
                if let Err(error) = steps.await {
                    follower.note_failure(next, error).await;
                }
                self.services.values().for_each(|service| service.set_divided(self.has_let_go.get()));
            };
            tokio::select! {
                () = give_way => {}
                never = self.follow_members(client) => never,
            }
        }
    }

    async fn follow_members(&self, client: &Client) -> ! {
        let mut watch = self.watch(client);
        loop {
            sleep(if watch.next().await.is_ok() { Duration::ZERO } else { 10 * POLL }).await;
            for (name, service) in &self.services {
                let served =
                    watch.objects().clusters.get(name).and_then(|it| self.describe(watch.objects(), it));
                if let Some(served) = served.filter(|it| it.access == self.clusters[name].access) {
                    service.set_members(served.members);
                }
            }
        }
    }

    /// Returns once it is ready for the clients.
    async fn start_successor(&self, unit: &Unit, program: &std::path::Path) -> Result<Channel> {
        let mut listeners = Vec::new();
        for (cluster, service) in &self.services {
            let shared = service.share_listeners().await.context("could not be given a port")?;
            let mut introductions = service.introductions();
            listeners.extend(
                shared.into_iter().map(|it| (cluster.clone(), it, std::mem::take(&mut introductions))),
            );
        }
        let opening = serde_json::to_vec(&Opening {
            served: Remembered { format: FORMAT, clusters: self.clusters.clone() },
            listeners: listeners.len(),
            first_connection: self.gateway.unreached_connection_number(),
        })?;
        let ((channel, other_end), lock) = (Channel::pair()?, OwnedFd::from(self.lock.try_clone()?));
        let mut command = unit.role.daemon(program, &unit.path, &unit.log())?;
        command.env(CHOSEN_VARIABLE, "1").stdin(other_end);
        let successor = Process::spawn(command).context("could not start")?;
        let open = off_thread(move || {
            channel.send(&lock, "", &opening)?;
            listeners
                .iter()
                .try_for_each(|(cluster, listener, body)| channel.send(listener, cluster, body))?;
            channel.await_ready().map(|_| channel)
        });
        let failure = match timeout(READY_WITHIN, open).await {
            Ok(Ok(channel)) => return Ok(channel),
            Ok(Err(_)) => anyhow!("ended with: {}", files::last_line(&unit.log()).unwrap_or_default()),
            Err(_) => anyhow!("wasn't ready within {READY_WITHIN:?}"),
        };
        successor.signal(Signal::KILL)?;
        successor.ended().await;
        Err(failure)
    }
}

/// Fails only if the successor does. The connections that are left once `patience` returns end with this program.
pub(super) async fn pass_clients(
    services: &BTreeMap<String, Service>,
    lock: &File,
    channel: Channel,
    patience: impl Future<Output = ()>,
) -> Result<()> {
    let (sender, mut leaving) = mpsc::unbounded_channel();
    for (cluster, service) in services {
        let (cluster, sender) = (cluster.clone(), sender.clone());
        service.pass_on(move |passed, turn| drop(sender.send(Some((cluster.clone(), passed, Some(turn))))));
    }
    let send = off_thread(move || {
        let mut count = 0;
        while let Some(Some((cluster, Passed { socket, state }, _turn))) = leaving.blocking_recv() {
            channel.send(&socket, &cluster, &state).context("ended or hung as it took the clients over")?;
            count += 1;
        }
        Ok(count)
    });
    let began = Instant::now();
    let empty = async {
        let sender = &sender;
        let each = services.iter().map(|(cluster, service)| async move {
            while !(service.is_empty().await && service.has_saved_its_watches()) {
                sleep(POLL).await;
            }
            // Every message has a descriptor. Without this one, the successor waits for the end.
            if let Ok(lock) = lock.try_clone() {
                let nothing = Passed { socket: lock.into(), state: Vec::new() };
                sender.send(Some((format!("{cluster}{ALL_PASSED}"), nothing, None)))?;
            }
            anyhow::Ok(())
        });
        tokio::select! {
            emptied = try_join_all(each) => drop(emptied?),
            () = patience => warn!("closing the connections that haven't moved in {:.0?}", began.elapsed()),
        }
        Ok(sender.send(None)?)
    };
    let (count, ()) = tokio::try_join!(send, empty)?;
    info!("passed {count} connections on in {:.1?}", began.elapsed());
    Ok(())
}

#[cfg(test)]
#[tokio::test]
async fn one_clusters_succession_ends_while_anothers_goes_on() {
    let ((own, other_end), socket) = (Channel::pair().unwrap(), tempfile::tempfile().unwrap().into());
    let mut arrivals = sort_arrivals(other_end.into(), ["down".to_owned(), "up".into()].iter());
    own.await_ready().unwrap();
    ["up", &format!("up{ALL_PASSED}"), "down"].iter().for_each(|name| own.send(&socket, name, b"").unwrap());
    assert!(arrivals[0].recv().await.is_some() && arrivals[1].recv().await.is_some());
    assert_eq!([arrivals[0].is_closed(), arrivals[1].is_closed()], [false, true]);
}

#[cfg(test)]
ebb_pins::pin! { json: Opening; }
