//! Serves a client that logged in as `proxy`: to it the endpoint is the whole cluster, and never goes away.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use ebb_protocol::{ClusterId, MemberId};
use ebb_resp::{Errand, Node, Server, Session, Step, Topology, is_same_secret, proxy_password};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use super::courier::Courier;
use super::relay::{HOLD, SILENCE, Targets, count_shards, refuse, relay};

/// The most that one client has under way.
const ROUND_REQUESTS: usize = 64;
const ROUND_BYTES: usize = 8 << 20;
const LOGIN_BYTES: usize = 2048;
const READ_BYTES: usize = 16 << 10;
/// Some clients send a whole pipeline before they read, so this much is taken in while replies wait.
const UNREAD_BYTES: usize = 256 << 20;

#[derive(Clone)]
pub(super) struct Proxy {
    targets: watch::Receiver<Targets>,
    courier: watch::Sender<Option<Arc<Courier>>>,
}

struct Facade<'a> {
    password: &'a str,
    topology: Arc<Topology>,
}

enum Work {
    Reply(Bytes),
    Errand(Errand),
}

/// Requests that may run in any order, since no two share a key.
#[derive(Default)]
struct Round {
    work: Vec<Work>,
    keys: BTreeSet<Bytes>,
    bytes: usize,
}

impl Proxy {
    pub fn new(targets: watch::Receiver<Targets>) -> Self {
        Self { targets, courier: watch::Sender::new(None) }
    }

    /// The client's first request decides. One with a wrong password is relayed, and a member turns it away.
    pub async fn serve_or_relay(self, client: TcpStream) -> io::Result<()> {
        let mut start = [0; LOGIN_BYTES];
        let length = timeout(SILENCE, client.peek(&mut start)).await??;
        let courier = match proxy_password(&start[..length]) {
            Some(password) => timeout(HOLD, self.courier_for(password)).await,
            None => Ok(None),
        };
        match courier {
            Ok(Some(courier)) => serve(client, &courier).await,
            Ok(None) => relay(client, self.targets).await,
            Err(_) => refuse(client).await,
        }
    }

    /// The endpoint keeps no password on disk, so it learns the right one from a client that a member accepts.
    async fn courier_for(&self, password: String) -> Option<Arc<Courier>> {
        let fits =
            |courier: &Arc<Courier>| is_same_secret(courier.password().as_bytes(), password.as_bytes());
        let known = || self.courier.borrow().clone().filter(fits);
        if let Some(courier) = known() {
            return Some(courier);
        }
        let shards = count_shards(&self.targets, &password).await?;
        // Two couriers would lend out the same lanes.
        let courier =
            known().unwrap_or_else(|| Arc::new(Courier::new(password.clone(), shards, self.targets.clone())));
        self.courier.send_replace(Some(courier.clone()));
        Some(courier)
    }
}

async fn serve(mut client: TcpStream, courier: &Courier) -> io::Result<()> {
    client.set_nodelay(true)?;
    // `redis-benchmark --cluster` wants two members, so the endpoint appears under two names.
    let address = client.local_addr()?;
    let names = [1, 2].map(|id| Some(Node { id: MemberId(id), address }));
    let topology = Arc::new(Topology::new(ClusterId::default(), 0, names.into()));
    let facade = Facade { password: courier.password(), topology };
    let (mut session, mut input, mut round) = (Session::for_proxy(), BytesMut::new(), Round::default());
    loop {
        let work = match session.next(&mut input, &facade) {
            Some(Step::Reply(reply)) => Work::Reply(reply),
            Some(Step::Run(request)) => Work::Errand(session.errand_for(&request)),
            Some(Step::Close(reply)) => {
                round.work.push(Work::Reply(reply));
                return round.finish(courier, &mut client, &mut input).await;
            }
            None if round.work.is_empty() => {
                input.reserve(READ_BYTES);
                match client.read_buf(&mut input).await? {
                    0 => return Ok(()),
                    _ => continue,
                }
            }
            None => {
                std::mem::take(&mut round).finish(courier, &mut client, &mut input).await?;
                continue;
            }
        };
        if !round.has_room_for(&work) {
            std::mem::take(&mut round).finish(courier, &mut client, &mut input).await?;
        }
        round.push(work);
    }
}

impl Round {
    fn has_room_for(&self, work: &Work) -> bool {
        let is_independent = match work {
            Work::Reply(_) => true,
            Work::Errand(Errand { keys, .. }) => {
                !keys.is_empty() && !keys.iter().any(|key| self.keys.contains(key))
            }
        };
        is_independent && self.work.len() < ROUND_REQUESTS && self.bytes < ROUND_BYTES
    }

    fn push(&mut self, work: Work) {
        self.bytes += match &work {
            Work::Reply(reply) => reply.len(),
            Work::Errand(errand) => {
                self.keys.extend(errand.keys.iter().cloned());
                errand.commands.len()
            }
        };
        self.work.push(work);
    }

    async fn finish(self, courier: &Courier, client: &mut TcpStream, input: &mut BytesMut) -> io::Result<()> {
        let replies = join_all(self.work.into_iter().map(|work| async move {
            match work {
                Work::Reply(reply) => reply,
                Work::Errand(errand) => courier.run(errand).await,
            }
        }));
        let replies = replies.await.concat();
        let (mut source, mut sink) = client.split();
        let mut write = std::pin::pin!(sink.write_all(&replies));
        let mut is_sending = true;
        loop {
            tokio::select! {
                biased;
                written = &mut write => return written,
                read = source.read_buf(input), if is_sending => is_sending = read? > 0 && input.len() < UNREAD_BYTES,
            }
        }
    }
}

impl Server for Facade<'_> {
    fn password(&self) -> &str {
        self.password
    }

    fn id(&self) -> MemberId {
        MemberId(1)
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    /// Never asked: the commands that would are errands.
    fn estimated_keys(&self) -> u64 {
        0
    }
}
