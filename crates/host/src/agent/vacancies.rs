//! Keeps a member's address answering when the member is no longer there.
//!
//! Some clients never reload their map unless they are told `MOVED`, and others forget the endpoint once they
//! know the members. So a deleted pod's port queues connections for the next pod, and an address that is given
//! up for good relays to the cluster's endpoint, as do the connections that a removed member had open.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ebb_api::{Objects, Pod, Record, Stage};
use ebb_net::redis::ask;
use ebb_net::{MAGIC, bequest};
use ebb_resp::{PROBE, command};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::memory::Memory;

/// How long a deleted pod's port queues connections before it refuses them.
const QUEUE_FOR: Duration = Duration::from_secs(2);
/// How long a removed member gets to hand over its connections.
const HAND_OVER_WITHIN: Duration = Duration::from_millis(500);
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(500);
const RELAY_FOR: Duration = Duration::from_secs(24 * 3600);
const MOST_RELAYED_PORTS: usize = 64;
const YIELD_EVERY: Duration = Duration::from_millis(500);
const FIRST_REQUEST_WITHIN: Duration = Duration::from_secs(60);

/// Closes when the agent stops listening on a port.
type HeldPort = watch::Receiver<()>;

/// The agent's ends of a running member's sockets.
pub(super) struct Sockets {
    listener: TcpListener,
    bequests: UnixStream,
}

impl Sockets {
    pub fn share(listener: TcpListener, member: &mut Command) -> io::Result<Self> {
        let (bequests, members_end) = UnixStream::pair()?;
        member.stdin(OwnedFd::from(listener.try_clone()?)).stdout(OwnedFd::from(members_end));
        Ok(Self { listener, bequests })
    }

    /// From a member that an earlier agent started.
    pub async fn reclaim(marks: &Path) -> io::Result<Self> {
        let member = tokio::net::UnixStream::connect(marks.join(bequest::SOCKET)).await?;
        let (listener, _) = bequest::receive(&member).await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(Self { listener: listener.into(), bequests: member.into_std()? })
    }
}

#[derive(Clone)]
struct Way {
    endpoint: SocketAddr,
    password: Arc<str>,
}

impl Way {
    fn for_clients_of(pod: &Pod, objects: &Objects) -> Option<Self> {
        let cluster = objects.clusters.get(pod.cluster()?).filter(|cluster| !cluster.requests.deleted)?;
        let password = objects.secrets.get(cluster.name())?.password.as_str().into();
        Some(Self { endpoint: cluster.endpoint?, password })
    }
}

struct Vacancy {
    way: Way,
    is_for_good: bool,
    queue: Option<Arc<TcpListener>>,
}

#[derive(Default)]
struct State {
    /// By the name of the deleted pod.
    vacancies: BTreeMap<String, Vacancy>,
    /// Oldest first.
    relayed: VecDeque<(Option<SocketAddr>, AbortHandle)>,
}

#[derive(Clone, Default)]
pub(super) struct Vacancies(Arc<Mutex<State>>);

impl Vacancies {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Due before the pod's runner hears of the deletion.
    pub fn note_deleted(&self, objects: &Objects, pod: &Pod) {
        let name = pod.metadata.name.clone();
        let is_for_good = objects.tombstones.values().any(|volume| volume.metadata.name == name)
            || objects.volumes.get(&name).is_some_and(|volume| {
                let is_verified = |record: &Record| record.member == name && record.stage == Stage::Verified;
                objects.ledger(volume.cluster_id).iter().any(is_verified)
            });
        match Way::for_clients_of(pod, objects) {
            Some(way) => self.state().vacancies.insert(name, Vacancy { way, is_for_good, queue: None }),
            None => self.state().vacancies.remove(&name),
        };
    }

    /// Due before a deleted pod's process is killed. Only a member whose removal is final is told.
    pub async fn take_over(&self, pod: &str, Sockets { listener, bequests }: Sockets) {
        let found = self.state().vacancies.get(pod).map(|vacancy| (vacancy.way.clone(), vacancy.is_for_good));
        match found {
            Some((way, true)) => {
                let port = self.relay_from(pod, listener);
                let _ = timeout(HAND_OVER_WITHIN, inherit(bequests, way, port)).await;
            }
            Some((_, false)) => self.queue_on(pod, Arc::new(listener)),
            None => {}
        }
    }

    /// Due once a deleted pod's process has ended, for the case that the agent didn't have its sockets.
    pub fn note_ended(&self, pod: &str, address: Option<SocketAddr>) {
        if self.state().vacancies.get(pod).is_some_and(|vacancy| vacancy.is_for_good) {
            self.give_up(pod, address);
        }
    }

    /// The member's port if it still queues connections. Otherwise it is free in a moment.
    pub fn take_back(&self, pod: &str, address: SocketAddr) -> Option<TcpListener> {
        self.stop_relaying(|relayed| relayed == address);
        self.take_queue(pod).filter(|queue| queue.local_addr().is_ok_and(|queued| queued == address))
    }

    fn take_queue(&self, pod: &str) -> Option<TcpListener> {
        Arc::into_inner(self.state().vacancies.get_mut(pod)?.queue.take()?)
    }

    /// The member won't be at this address again.
    pub fn give_up(&self, pod: &str, address: Option<SocketAddr>) {
        let bind = || TcpListener::bind(address.filter(|address| address.port() != 0)?).ok();
        match self.take_queue(pod).or_else(bind) {
            Some(listener) => drop(self.relay_from(pod, listener)),
            None => drop(self.state().vacancies.remove(pod)),
        }
    }

    /// Frees the ports that a member or an endpoint on this machine has asked for, having found no other.
    pub async fn yield_wanted_ports(self, memory: Memory) {
        loop {
            sleep(YIELD_EVERY).await;
            self.stop_relaying(|address| memory.is_wanted(address.port()));
        }
    }

    /// Their ports are free in a moment.
    fn stop_relaying(&self, is_chosen: impl Fn(SocketAddr) -> bool) {
        self.state().relayed.retain(|(address, task)| {
            let stops = address.is_some_and(&is_chosen);
            if stops {
                task.abort();
            }
            !stops
        });
    }

    fn queue_on(&self, pod: &str, listener: Arc<TcpListener>) {
        let (vacancies, name, queued) = (self.clone(), pod.to_owned(), Arc::downgrade(&listener));
        self.state().vacancies.entry(name.clone()).and_modify(|vacancy| vacancy.queue = Some(listener));
        tokio::spawn(async move {
            sleep(QUEUE_FOR).await;
            if let Some(vacancy) = vacancies.state().vacancies.get_mut(&name) {
                vacancy.queue.take_if(|_| queued.strong_count() > 0);
            }
        });
    }

    fn relay_from(&self, pod: &str, listener: TcpListener) -> HeldPort {
        let mut state = self.state();
        let (holder, port) = watch::channel(());
        let Some(Vacancy { way, .. }) = state.vacancies.remove(pod) else { return port };
        let address = listener.local_addr().ok();
        state.relayed.push_back((
            address,
            tokio::spawn(timeout(RELAY_FOR, accept(listener, way, holder))).abort_handle(),
        ));
        if state.relayed.len() > MOST_RELAYED_PORTS {
            state.relayed.pop_front().inspect(|(_, oldest)| oldest.abort());
        }
        port
    }
}

async fn inherit(member: UnixStream, way: Way, port: HeldPort) -> io::Result<()> {
    member.set_nonblocking(true)?;
    let mut member = tokio::net::UnixStream::from_std(member)?;
    member.write_u8(bequest::VERSION).await?;
    while let Some((client, login)) = bequest::receive(&member).await? {
        relay_while(port.clone(), TcpStream::from_std(client.into())?, login, way.clone());
    }
    Ok(())
}

async fn accept(listener: TcpListener, way: Way, holder: watch::Sender<()>) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    loop {
        match listener.accept().await {
            Ok((client, _)) => relay_while(holder.subscribe(), client, 0, way.clone()),
            Err(_) => sleep(ACCEPT_AGAIN_AFTER).await,
        }
    }
}

/// Once the port is free, a new member may get it. A client that was sent there would use its old connection to
/// that address, and be sent there again for ever.
fn relay_while(mut port: HeldPort, client: TcpStream, login: u8, way: Way) {
    tokio::spawn(async move {
        tokio::select! {
            _ = relay(client, login, way) => {}
            _ = port.changed() => {}
        }
    });
}

async fn relay(mut client: TcpStream, login: u8, way: Way) -> io::Result<()> {
    let probe = command(&[PROBE]);
    let mut start = vec![0; probe.len()];
    let peeked = client.peek(&mut start);
    let length = if login == 0 { timeout(FIRST_REQUEST_WITHIN, peeked).await?? } else { peeked.await? };
    // Peers and the endpoint are looking for the member itself.
    if length == 0 || start[0] == MAGIC || start == probe {
        return Ok(());
    }
    let mut endpoint = TcpStream::connect(way.endpoint).await?;
    client.set_nodelay(true).and(endpoint.set_nodelay(true))?;
    if login != 0 {
        let hello = command(&["HELLO", &login.to_string(), "AUTH", "default", &way.password]);
        if ask(&mut endpoint, &hello).await?.starts_with(b"-") {
            return Ok(());
        }
    }
    tokio::io::copy_bidirectional(&mut client, &mut endpoint).await.map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn an_old_port_s_connections_close_when_it_is_given_back() {
        let endpoint = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let way = Way { endpoint: endpoint.local_addr().unwrap(), password: "".into() };
        let vacancies = Vacancies::default();
        vacancies.state().vacancies.insert("gone".into(), Vacancy { way, is_for_good: true, queue: None });
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
        vacancies.relay_from("gone", port);
        client.write_all(b"PING\r\n").await.unwrap();
        let (mut relayed, _) = endpoint.accept().await.unwrap();
        relayed.read_exact(&mut [0; 6]).await.unwrap();

        vacancies.stop_relaying(|_| true);
        assert_eq!(timeout(Duration::from_secs(30), client.read(&mut [0])).await.unwrap().unwrap(), 0);
    }
}
