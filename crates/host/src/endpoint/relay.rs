//! Carries one client's connection to a member that answers.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use ebb_net::redis::ask;
use ebb_resp::{CUT_OFF, PROBE, command};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::seq::SliceRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::conversation::Conversation;

/// How long a request waits for any member to come up.
pub(super) const HOLD: Duration = Duration::from_secs(5);
/// A member that takes longer than this to answer a probe is raced against the next.
const HEDGE: Duration = Duration::from_millis(100);
/// A member that was last probed this long ago is probed again before it is trusted with a request.
const STALE: Duration = Duration::from_secs(1);
/// After a member says that it is cut off, this many others are asked, for at most this long.
const MOST_SECOND_OPINIONS: usize = 16;
const SECOND_OPINIONS: Duration = Duration::from_millis(500);
/// A client that has neither a member nor a password is dropped after this long.
pub(super) const SILENCE: Duration = Duration::from_secs(60);
const CHUNK: usize = 64 << 10;
const NO_MEMBER: &[u8] = b"-CLUSTERDOWN no member of this cluster answers; see `ebb status`\r\n";

/// Where a cluster's members listen.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Targets {
    pub staying: Vec<SocketAddr>,
    /// Leavers and members not known to be up, for when nobody else answers.
    pub others: Vec<SocketAddr>,
}

struct Member {
    address: SocketAddr,
    stream: TcpStream,
    probed: Instant,
    is_cut_off: bool,
}

pub(super) async fn relay(mut client: TcpStream, targets: watch::Receiver<Targets>) -> io::Result<()> {
    client.set_nodelay(true)?;
    let mut conversation = Conversation::default();
    let mut member: Option<Member> = None;
    loop {
        // Here the connection is at rest, and the client may have sent its next request.
        if !next_request(&client, &mut member, &conversation).await? {
            return Ok(());
        }
        let mut chosen = match still_good(member.take(), &targets).await {
            Some(member) => member,
            None => match timeout(HOLD, dial(&targets, conversation.setup())).await {
                Ok(member) => member,
                Err(_) => return refuse(client).await,
            },
        };
        exchange(&mut client, &mut chosen.stream, &mut conversation).await?;
        member = Some(chosen);
    }
}

/// Waits for the client, and lets go of a member that hangs up meanwhile. False if the client has left.
async fn next_request(
    client: &TcpStream,
    member: &mut Option<Member>,
    conversation: &Conversation,
) -> io::Result<bool> {
    let (mut from_client, mut from_member) = ([0], [0]);
    if let Some(present) = member {
        tokio::select! {
            biased;
            _ = present.stream.peek(&mut from_member) => *member = None,
            peeked = client.peek(&mut from_client) => return Ok(peeked? > 0),
        }
    }
    let peeked = client.peek(&mut from_client);
    Ok(if conversation.setup().is_empty() { timeout(SILENCE, peeked).await?? } else { peeked.await? } > 0)
}

async fn still_good(member: Option<Member>, targets: &watch::Receiver<Targets>) -> Option<Member> {
    let mut member = member?;
    let outranked = {
        let staying = &targets.borrow().staying;
        !staying.is_empty() && !staying.contains(&member.address)
    };
    if outranked {
        return None;
    }
    if member.probed.elapsed() > STALE {
        if timeout(HEDGE, says_it_is_cut_off(&mut member.stream)).await.ok()?.ok()? {
            return None;
        }
        member.probed = Instant::now();
    }
    Some(member)
}

/// Copies both ways until the connection is at rest again. A request is never sent twice, so if the member
/// fails here, the client's connection ends too.
async fn exchange(
    client: &mut TcpStream,
    member: &mut TcpStream,
    conversation: &mut Conversation,
) -> io::Result<()> {
    let ((mut client_in, mut client_out), (mut member_in, mut member_out)) = (client.split(), member.split());
    let (mut requests, mut replies) = (Vec::with_capacity(CHUNK), Vec::with_capacity(CHUNK));
    let mut client_done = false;
    loop {
        let (request_waits, reply_waits) = (!requests.is_empty(), !replies.is_empty());
        let upstream = async {
            match request_waits {
                true => member_out.write(&requests).await,
                false => client_in.read_buf(&mut requests).await,
            }
        };
        let downstream = async {
            match reply_waits {
                true => client_out.write(&replies).await,
                false => member_in.read_buf(&mut replies).await,
            }
        };
        tokio::select! {
            moved = upstream, if !client_done => match moved? {
                written if request_waits => drop(requests.drain(..written)),
                0 => {
                    client_done = true;
                    member_out.shutdown().await?;
                }
                _ => conversation.client_sent(&requests),
            },
            moved = downstream => match moved? {
                written if reply_waits => drop(replies.drain(..written)),
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                _ => conversation.member_sent(&replies),
            },
        }
        if requests.is_empty() && replies.is_empty() && conversation.can_move() {
            return Ok(());
        }
    }
}

/// The request was never passed on, so `CLUSTERDOWN` is true of it.
pub(super) async fn refuse(mut client: TcpStream) -> io::Result<()> {
    client.write_all(NO_MEMBER).await?;
    client.shutdown().await?;
    // Closing with the request unread would reset the connection, and lose the reply.
    timeout(STALE, tokio::io::copy(&mut client, &mut tokio::io::sink())).await?.map(drop)
}

/// Waits for a member that has a map. `None` if the password is wrong.
pub(super) async fn count_shards(targets: &watch::Receiver<Targets>, password: &str) -> Option<usize> {
    loop {
        let mut member = dial(targets, &[command(&["AUTH", password]).into()]).await;
        if let Ok(reply) = ask(&mut member.stream, &command(&["CLUSTER", "INFO"])).await {
            let count =
                str::from_utf8(&reply).ok()?.lines().find_map(|line| line.strip_prefix("ebb_shards:"))?;
            if count != "0" {
                return count.parse().ok();
            }
        }
        sleep(HEDGE).await;
    }
}

/// Tries members until one answers. A frozen process still accepts connections, so only an answer counts.
/// One that is cut off is the last resort: without a quorum they all are, and healthy shards still serve.
async fn dial(targets: &watch::Receiver<Targets>, setup: &[Vec<u8>]) -> Member {
    let mut search = Search { targets, setup, untried: Vec::new(), attempts: FuturesUnordered::new() };
    let first = search.next_answer().await;
    if !first.is_cut_off {
        return first;
    }
    let better = async {
        for _ in 0..MOST_SECOND_OPINIONS {
            if search.untried.is_empty() && search.attempts.is_empty() {
                break;
            }
            let member = search.next_answer().await;
            if !member.is_cut_off {
                return Some(member);
            }
        }
        None
    };
    timeout(SECOND_OPINIONS, better).await.ok().flatten().unwrap_or(first)
}

struct Search<'a> {
    targets: &'a watch::Receiver<Targets>,
    setup: &'a [Vec<u8>],
    /// The next to try is last.
    untried: Vec<SocketAddr>,
    attempts: FuturesUnordered<BoxFuture<'a, io::Result<Member>>>,
}

impl Search<'_> {
    async fn next_answer(&mut self) -> Member {
        loop {
            if self.untried.is_empty() {
                let Targets { mut staying, mut others } = self.targets.borrow().clone();
                staying.sort_unstable();
                // The first choice is always the same, since some clients take the endpoint for one member.
                staying.split_last_mut().into_iter().for_each(|(_, rest)| rest.shuffle(&mut rand::rng()));
                others.shuffle(&mut rand::rng());
                self.untried = [others, staying].concat();
            }
            self.attempts.extend(self.untried.pop().map(|address| greet(address, self.setup).boxed()));
            let mut pause = std::pin::pin!(sleep(HEDGE));
            loop {
                tokio::select! {
                    Some(attempt) = self.attempts.next() => match attempt {
                        Ok(member) => return member,
                        Err(_) if self.untried.is_empty() => {}
                        Err(_) => break,
                    },
                    () = &mut pause => break,
                }
            }
        }
    }
}

async fn greet(address: SocketAddr, setup: &[Vec<u8>]) -> io::Result<Member> {
    let mut stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    ebb_net::keep_alive(&stream)?;
    let is_cut_off = says_it_is_cut_off(&mut stream).await?;
    for command in setup {
        ask(&mut stream, command).await?;
    }
    Ok(Member { address, stream, probed: Instant::now(), is_cut_off })
}

async fn says_it_is_cut_off(stream: &mut TcpStream) -> io::Result<bool> {
    let reply = ask(stream, &command(&[PROBE])).await?;
    Ok(reply.trim_ascii().strip_prefix(b"+") == Some(CUT_OFF.as_bytes()))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::task::JoinHandle;

    use super::*;

    async fn listen() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    /// Serves one connection. It answers with its name once it has seen `AUTH`, and hangs up on `INCR`.
    async fn member(name: &'static str) -> (JoinHandle<()>, SocketAddr) {
        let (listener, address) = listen().await;
        let serve = async move {
            let (mut stream, _) = listener.accept().await.unwrap();
            let (mut buffer, mut known) = ([0; 512], false);
            while let Ok(read @ 1..) = stream.read(&mut buffer).await {
                let request = String::from_utf8_lossy(&buffer[..read]);
                if request.contains("INCR") {
                    return;
                }
                known |= request.contains("AUTH");
                let reply = if known { format!("+{name}\r\n") } else { "-NOAUTH\r\n".into() };
                stream.write_all(reply.as_bytes()).await.unwrap();
            }
        };
        (tokio::spawn(serve), address)
    }

    async fn connect(targets: Targets) -> (TcpStream, watch::Sender<Targets>) {
        let (listener, address) = listen().await;
        let (sender, receiver) = watch::channel(targets);
        let client = TcpStream::connect(address).await.unwrap();
        tokio::spawn(relay(listener.accept().await.unwrap().0, receiver));
        (client, sender)
    }

    async fn call(client: &mut TcpStream, name: &str) -> String {
        client.write_all(format!("*1\r\n${}\r\n{name}\r\n", name.len()).as_bytes()).await.unwrap();
        let mut buffer = [0; 512];
        let read = client.read(&mut buffer).await.unwrap_or(0);
        String::from_utf8_lossy(&buffer[..read]).trim().into()
    }

    fn staying(address: SocketAddr) -> Targets {
        Targets { staying: vec![address], others: Vec::new() }
    }

    #[tokio::test]
    async fn a_connection_outlives_its_member_and_keeps_its_login() {
        let ((first, first_address), (_second, second_address)) = (member("one").await, member("two").await);
        let (mut client, targets) = connect(staying(first_address)).await;
        assert_eq!(call(&mut client, "AUTH").await, "+one");

        first.abort();
        targets.send_replace(staying(second_address));
        assert_eq!(call(&mut client, "GET").await, "+two");
    }

    #[tokio::test]
    async fn a_frozen_member_is_passed_over() {
        let ((_frozen, frozen), (_live, live)) = (listen().await, member("live").await);
        let (mut client, _targets) = connect(Targets { staying: vec![frozen], others: vec![live] }).await;
        assert_eq!(call(&mut client, "AUTH").await, "+live");
    }

    #[tokio::test]
    async fn a_request_waits_for_a_member_to_come_up() {
        let (mut client, targets) = connect(Targets::default()).await;
        let (_late, address) = member("late").await;
        let come_up = async {
            sleep(HEDGE).await;
            targets.send_replace(staying(address));
        };
        assert_eq!(tokio::join!(call(&mut client, "AUTH"), come_up).0, "+late");
    }

    #[tokio::test]
    async fn a_write_that_its_member_died_on_is_not_sent_to_another() {
        let ((_first, first), (_second, second)) = (member("one").await, member("two").await);
        let (mut client, targets) = connect(staying(first)).await;
        call(&mut client, "AUTH").await;
        targets.send_replace(Targets { staying: vec![first, second], others: Vec::new() });
        assert_eq!(call(&mut client, "INCR").await, "", "the connection is closed");
    }
}
