//! Redis clients: their sockets, and their requests' way into the node and back.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use ebb_gateway::wire::{self, CopyId, Forward, Verdict};
use ebb_protocol::operation::{self, Operation, Outcome, Stamp};
use ebb_resp::{Protocol, Reply, Request, Session, Step};
use slab::Slab;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::Notify;

use crate::connection::{Answer, Connection};
use crate::member::Member;
use crate::pages::Pages;
use crate::parting::Notice;
use crate::warmers::Warmed;

pub const TIME_TO_AUTHENTICATE: Duration = Duration::from_secs(60);
/// Stands for all clients that are connected to the member itself.
pub const DIRECT: crate::core::LinkId = 0;
const READ_BYTES: usize = 16 << 10;
/// How many of a connection's requests may wait in line behind one that is being warmed.
const LINE_LENGTH: usize = 128;
const KEPT_OUTPUT_BYTES: usize = 64 << 10;
const OVERTAKES: &str = "an earlier request for this slot in the pipeline was refused";

#[derive(Default)]
struct Client {
    connection: RefCell<Connection>,
    changed: Notify,
    has_room: Notify,
    is_closing: Cell<bool>,
    is_sending: Cell<bool>,
    /// It comes from the endpoint, which finds another member by itself.
    is_relayed: Cell<bool>,
    /// Set while the next request is awaited and [`Session::login`] is all the connection's state.
    login: Cell<Option<u8>>,
}

impl Client {
    /// Relies on being polled after the connection's reader and writer, whose progress it waits for.
    async fn comes_to_rest(&self) -> u8 {
        let login = || {
            let connection = self.connection.borrow();
            let owes_nothing =
                connection.is_answered() && connection.output.is_empty() && !self.is_sending.get();
            self.login.get().filter(|_| owes_nothing)
        };
        std::future::poll_fn(|_| login().map_or(Poll::Pending, Poll::Ready)).await
    }
}

struct Pending {
    client: Rc<Client>,
    place: u64,
    slot: u16,
    protocol: Protocol,
}

#[derive(Default)]
pub struct Clients {
    pending: RefCell<Slab<Pending>>,
    connections: Cell<u64>,
}

impl Clients {
    pub fn reply(&self, member: &Member, wire::Answer { id, verdict }: wire::Answer) {
        let Pending { client, place, slot, protocol } = self.pending.borrow_mut().remove(id.request as usize);
        let mut connection = client.connection.borrow_mut();
        if !matches!(verdict, Verdict::Done(_) | Verdict::Uncertain | Verdict::NoRoom) {
            connection.note_refusal(slot, member.now());
        }
        let address = |id| member.node.borrow().routing().peer(id)?.address;
        let outcome = match verdict {
            Verdict::Done(reply) => Outcome::Done(Reply::Encoded(reply)),
            Verdict::Moved(Some(id)) if let Some(to) = address(id) => Outcome::Moved { slot, to },
            Verdict::Unavailable(reason) => {
                Outcome::Done(Reply::Error(format!("CLUSTERDOWN {reason}").into()))
            }
            Verdict::NoRoom => Outcome::NoRoom,
            Verdict::Uncertain => Outcome::Uncertain,
            _ => Outcome::TryAgain("the shard is moving"),
        };
        connection.answer(place, Answer::Outcome(outcome, protocol));
        client.changed.notify_one();
    }

    async fn await_admission(&self, client: &Client) {
        while !client.connection.borrow().has_room() {
            client.has_room.notified().await;
        }
    }
}

pub async fn serve(member: Rc<Member>, mut stream: TcpStream, mut removal: Notice) {
    let client = Rc::new(Client::default());
    let _ = stream.set_nodelay(true);
    let (source, sink) = stream.split();
    let read = async {
        Box::pin(member.await_first_map()).await;
        read_requests(&member, &client, source).await?;
        client.is_closing.set(true);
        client.changed.notify_one();
        Ok(())
    };
    let login = tokio::select! {
        biased;
        // A client that hangs up is nobody's problem: its requests finish, and their replies are dropped.
        _ = async { tokio::try_join!(read, write_replies(&member, &client, sink)) } => return,
        login = async {
            removal.given().await;
            client.comes_to_rest().await
        } => login,
    };
    if !client.is_relayed.get() {
        member.parting.hand_over(stream, login).await;
    }
}

async fn read_requests(member: &Member, client: &Rc<Client>, mut source: ReadHalf<'_>) -> io::Result<()> {
    let clients = &member.clients;
    clients.connections.update(|count| count + 1);
    let mut session = Session::new(clients.connections.get());
    let mut pages = Pages::default();
    let mut input = BytesMut::new();
    // A short read shows that the client had sent no more for now.
    let mut was_drained = true;
    // Its requests have all come from one read of the socket, which bounds their size.
    let mut line = Vec::new();
    loop {
        clients.await_admission(client).await;
        let answer_now = |reply| {
            client.connection.borrow_mut().answer_next(Answer::Encoded(reply));
            client.changed.notify_one();
        };
        let step = session.next(&mut input, member);
        let may_join_line = matches!(&step, Some(Step::Run(request)) if request.to_fetch().is_none());
        if !line.is_empty() && (!may_join_line || line.len() == LINE_LENGTH) {
            Box::pin(submit_in_order(member, client, std::mem::take(&mut line))).await;
        }
        match step {
            Some(Step::Run(request)) => match request.to_fetch() {
                None => {
                    let warmed = member.gateways.warmers.warm(&member.node.borrow(), &request);
                    if warmed.is_none() && line.is_empty() {
                        member.gateways.turns.wait().await;
                        submit(member, client, request);
                    } else {
                        line.push((request, warmed));
                    }
                }
                Some(command) => {
                    let page = Box::pin(pages.fetch(member, request.slot(), &command)).await;
                    answer_now(page);
                }
            },
            Some(Step::Reply(reply)) => {
                if let Some(slot) = session.take_redirected_slot() {
                    client.connection.borrow_mut().note_refusal(slot, member.now());
                }
                answer_now(reply);
            }
            Some(Step::Close(reply)) => {
                answer_now(reply);
                return Ok(());
            }
            None => {
                client.login.set(session.login().filter(|_| input.is_empty()));
                client.is_relayed.set(session.is_relayed());
                input.reserve(READ_BYTES);
                let read = source.read_buf(&mut input);
                let count = match session.is_authenticated() {
                    true => read.await?,
                    false => tokio::time::timeout(TIME_TO_AUTHENTICATE, read).await??,
                };
                client.login.set(None);
                member.gateways.received_bytes.update(|bytes| bytes + count as u64);
                if count == 0 {
                    return Ok(());
                }
                if was_drained && client.connection.borrow().is_answered() {
                    client.connection.borrow_mut().note_pause();
                }
                was_drained = input.len() < READ_BYTES / 2;
            }
        }
    }
}

async fn submit_in_order(member: &Member, client: &Rc<Client>, line: Vec<(Request, Option<Warmed>)>) {
    for (request, warmed) in line {
        if let Some(warmed) = warmed {
            let _ = warmed.await;
        }
        member.clients.await_admission(client).await;
        member.gateways.turns.wait().await;
        submit(member, client, request);
    }
}

fn submit(member: &Member, client: &Rc<Client>, request: Request) {
    let mut node = member.feed();
    let mut connection = client.connection.borrow_mut();
    let (slot, protocol, now) = (request.slot(), request.protocol(), node.now());
    member.gateways.turns.note_request(now);
    let shard = node.routing().shard_of(slot);
    if connection.would_overtake(slot, now) && shard.is_some_and(|shard| node.may_serve(shard)) {
        connection.answer_next(Answer::Outcome(Outcome::TryAgain(OVERTAKES), protocol));
        return client.changed.notify_one();
    }
    let pending = Pending { client: client.clone(), place: connection.next_place(), slot, protocol };
    let id = CopyId { request: member.clients.pending.borrow_mut().insert(pending) as u64, copy: 1 };
    let stamp = Stamp { slot, session: operation::Session { generation: 0, id: 0 }, after: 0, turn: None };
    let before = node.started_bytes();
    node.take(DIRECT, Forward { id, stamp, operation: Some(request) }, false);
    connection.reserve_place(node.started_bytes() - before);
}

async fn write_replies(member: &Member, client: &Client, mut sink: WriteHalf<'_>) -> io::Result<()> {
    let mut sending = BytesMut::new();
    loop {
        std::mem::swap(&mut sending, &mut client.connection.borrow_mut().output);
        client.is_sending.set(!sending.is_empty());
        client.has_room.notify_one();
        if sending.is_empty() {
            if client.is_closing.get() && client.connection.borrow().is_answered() {
                return Ok(());
            }
            client.changed.notified().await;
            continue;
        }
        // Replies go on being made while a client that doesn't read holds this write up.
        let mut write = std::pin::pin!(sink.write_all(&sending));
        loop {
            tokio::select! {
                biased;
                written = &mut write => break written?,
                () = client.changed.notified() => client.has_room.notify_one(),
            }
        }
        member.gateways.sent_bytes.update(|bytes| bytes + sending.len() as u64);
        sending.clear();
        if sending.capacity() > KEPT_OUTPUT_BYTES {
            sending = BytesMut::new();
        }
    }
}
