//! Gateways' links: their requests' way into the core, and the answers' way back.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use ebb_gateway::wire::{Answer, Forward, Verdict};
use ebb_net::{FrameReader, LinkSocket, NetError, Socket, frame};
use ebb_protocol::slots::MAX_VALUE_BYTES;
use ebb_resp::Request;
use futures::FutureExt;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tracing::debug;

use crate::core::{LARGE_REQUEST_BYTES, LinkId};
use crate::guests::Pass;
use crate::member::Member;
use crate::turns::Turns;

const KEPT_BUFFER_BYTES: usize = 64 << 10;
/// Only so many bytes of large requests are read at once.
const INTAKE_BYTES: usize = 12 << 20;
/// The largest transaction, and as much again of watched keys.
const LONGEST_FROM_A_GUEST: usize = 80 << 20;
/// A gateway that stops in the middle of one holds up the others for no longer, or for that much for each value's worth
/// of a larger one. A busy machine would otherwise read the largest from all its links at once.
const LONGEST_INTAKE: Duration = Duration::from_secs(1);

/// A gateway that takes none of its answers for this long loses its link, which frees them.
const LONGEST_STALL: Duration = Duration::from_secs(6);

struct Intake(Semaphore);

impl Default for Intake {
    fn default() -> Self {
        Self(Semaphore::new(INTAKE_BYTES))
    }
}

#[derive(Default)]
struct Link {
    queued: RefCell<Vec<u8>>,
    has_queued: Notify,
}

#[derive(Default)]
pub struct Gateways {
    links: RefCell<FxHashMap<LinkId, Rc<Link>>>,
    last_link: Cell<LinkId>,
    flushed: Notify,
    intake: Intake,
    pub turns: Turns,
    pub sent_bytes: Cell<u64>,
    pub received_bytes: Cell<u64>,
}

impl Gateways {
    pub fn answer(&self, link: LinkId, answer: &Answer) {
        if let Some(link) = self.links.borrow().get(&link) {
            let mut queued = link.queued.borrow_mut();
            if queued.is_empty() {
                link.has_queued.notify_one();
            }
            if let Verdict::Done(reply) | Verdict::Preview { reply, .. } = &answer.verdict {
                // Or the fields after a huge reply would have all of it copied again.
                queued.reserve(reply.len() + 2 * size_of::<Answer>());
            }
            frame::encode(answer, &mut queued).expect("replies are limited to far less than a frame");
        }
    }

    pub fn note_flush(&self) {
        self.turns.note_pump();
        self.flushed.notify_waiters();
    }
}

/// A guest comes with a pass, and its link lasts only `until_ended`.
pub async fn serve(
    member: Rc<Member>,
    socket: Socket,
    pass: Option<Pass>,
    until_ended: impl Future<Output = ()>,
) {
    let Ok(socket) = LinkSocket::new(socket) else { return };
    let gateways = &member.gateways;
    gateways.last_link.update(|last| last + 1);
    let (id, link) = (gateways.last_link.get(), Rc::new(Link::default()));
    gateways.links.borrow_mut().insert(id, link.clone());
    member.feed().note_unsent(id, 0);
    let Err(error) = tokio::select! {
        biased;
        ended = write_answers(&member, id, &link, &socket) => ended,
        ended = read_requests(&member, id, &socket, pass) => ended,
        () = until_ended => Err(NetError::Refused("its token has ended")),
    };
    debug!("a gateway's link ended: {error}");
    gateways.links.borrow_mut().remove(&id);
    member.feed().link_closed(id);
}

async fn read_requests(
    member: &Rc<Member>,
    link: LinkId,
    socket: &LinkSocket,
    mut pass: Option<Pass>,
) -> Result<Infallible, NetError> {
    let gateways = &member.gateways;
    let mut frames = FrameReader::new(socket);
    let mut busy_since = member.now();
    loop {
        if frames.next_length().now_or_never().transpose()?.is_none() {
            frames.next_length().await?;
            busy_since = member.now();
        }
        while !member.node.borrow().has_room_for(link) {
            gateways.flushed.notified().await;
        }
        if pass.is_some() && frames.next_length().await? > LONGEST_FROM_A_GUEST {
            return Err(NetError::Refused("the request is longer than any client's"));
        }
        let (first, _permit) = read_request(member, &mut frames).await?;
        let mut next = Some(first);
        gateways.turns.wait().await;
        while let Some(forward) = next {
            let mut core = member.feed();
            let request = forward.operation.as_ref();
            gateways.received_bytes.update(|bytes| bytes + request.map_or(0, Request::bytes) as u64);
            gateways.turns.note_request(core.now());
            let unread_for = core.now().saturating_sub(busy_since);
            core.note_unread_for(unread_for);
            match &mut pass {
                Some(pass) => pass.submit(&mut core, link, forward)?,
                None => core.take(link, forward),
            }
            next = if gateways.turns.is_over() { None } else { frames.buffered()? };
        }
    }
}

/// A large one comes with a permit, to be kept until the core has taken it.
async fn read_request<'a>(
    member: &'a Member,
    frames: &mut FrameReader<&LinkSocket>,
) -> Result<(Forward<Request>, Option<SemaphorePermit<'a>>), NetError> {
    let length = frames.next_length().await?;
    if length > LARGE_REQUEST_BYTES {
        let permit = member.gateways.intake.0.acquire_many(length.min(INTAKE_BYTES) as u32).await.ok();
        while !member.node.borrow().has_room_for_large(length) {
            member.gateways.flushed.notified().await;
        }
        if let Ok(request) =
            timeout(LONGEST_INTAKE * (length / MAX_VALUE_BYTES).clamp(1, 4) as u32, frames.next()).await
        {
            return Ok((request?, permit));
        }
    }
    Ok((frames.next().await?, None))
}

async fn write_answers(
    member: &Member,
    id: LinkId,
    link: &Link,
    socket: &LinkSocket,
) -> Result<Infallible, NetError> {
    let mut sending = Vec::new();
    loop {
        link.has_queued.notified().await;
        std::mem::swap(&mut sending, &mut link.queued.borrow_mut());
        socket.send(&sending, LONGEST_STALL).await?;
        member.gateways.sent_bytes.update(|bytes| bytes + sending.len() as u64);
        let was_held_up = sending.len() > LARGE_REQUEST_BYTES || !member.node.borrow().has_room_for(id);
        // Most often nothing waits for this, and the pump needn't run.
        let mut core = if was_held_up { member.feed() } else { member.node.borrow_mut() };
        core.note_unsent(id, link.queued.borrow().len());
        drop(core);
        sending.clear();
        sending.shrink_to(KEPT_BUFFER_BYTES);
    }
}
