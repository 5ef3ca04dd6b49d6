//! Carries out the node's copies. The bytes move on threads of their own, which yield to client traffic.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ebb_net::{Channel, FrameReader, FrameWriter, Gate, Handshake, Socket, Stream};
use ebb_protocol::capacity::{Purpose, Uncounted};
use ebb_protocol::copy::{CopyFailure, DiskUse, FilesWanted};
use ebb_protocol::store::Store;
use ebb_protocol::waits::Waits;
use ebb_protocol::{MemberId, ShardId, Time};
use ebb_replication::{CopyRequest, CopyStream, Verdict};
use ebb_storage::{Admission, CopySocket, CopyTimes, DiskCopy, Export};
use tokio::io::AsyncWriteExt;
use tokio::task::{JoinHandle, spawn_local};
use tracing::{Level, debug, enabled, info};

use crate::core::Pace;
use crate::limiter::{Direction, Limiter, Limiters};
use crate::member::Member;
use crate::note::Note;
use crate::space::{Reservation, Space};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(2);
const SIGN_OF_PROGRESS_AFTER: Duration = Duration::from_millis(500);
/// A disk that hangs on writes can still be copied from.
const STUCK_TRIM: Duration = Duration::from_secs(10);
const NICENESS: i32 = 5;

pub struct Copies {
    tasks: RefCell<BTreeMap<CopyStream, JoinHandle<()>>>,
    limiters: Arc<Limiters>,
    saved_pace: RefCell<Note<Pace>>,
    /// Lets the coordinators hear of the bytes before they hear that the drain is over.
    pub finished: tokio::sync::Notify,
}

impl Copies {
    pub fn new(saved_pace: Note<Pace>) -> Self {
        let (tasks, limiters, finished) = Default::default();
        Self { tasks, limiters, finished, saved_pace: saved_pace.into() }
    }

    pub fn set_cap(&self, bytes_per_second: Option<u64>) {
        self.limiters.set_cap(bytes_per_second);
    }

    /// Due after each heartbeat.
    pub fn steer(&self, now: Time, pace: &mut Pace, waits: &Waits) {
        let used = ebb_storage::take_disk_use();
        let allowance = pace.steer(now, used);
        if used.reads.bytes + used.writes.bytes > 0 {
            self.saved_pace.borrow_mut().write(pace);
        }
        ebb_storage::set_disk_rates(allowance.disk);
        self.limiters.set_window(allowance.window);
        self.log_pace(pace, used, waits);
    }

    /// `experiments/pace/timeline.py` reads these lines.
    fn log_pace(&self, pace: &Pace, used: DiskUse, waits @ Waits { load, .. }: &Waits) {
        let (times, tasks) = (CopyTimes::take(), self.tasks.borrow());
        if !enabled!(Level::DEBUG) || !pace.is_draining() && tasks.is_empty() {
            return;
        }
        let incoming = tasks.keys().filter(|stream| matches!(stream, CopyStream::Incoming(_))).count();
        let mut followers = Vec::from_iter(waits.followers.values().filter_map(|waits| waits.mean()));
        followers.sort_unstable();
        let followers =
            Vec::from_iter(followers.iter().map(|wait| format!("{:.1}", wait.as_secs_f64() * 1e3)));
        debug!(
            followers = %followers.join(","),
            period = load.period.as_millis(),
            busy = load.busy.as_millis(),
            starved = load.starved.as_millis(),
            throttle = load.throttle.as_millis(),
            incoming,
            outgoing = tasks.len() - incoming,
            written = used.writes.bytes,
            read = used.reads.bytes,
            writing = used.writes.busy.as_millis(),
            reading = used.reads.busy.as_millis(),
            longest_sync = used.longest_sync.as_millis(),
            "pace {pace}{times}"
        );
    }

    pub fn start(&self, member: &Rc<Member>, request: CopyRequest) {
        let task = spawn_local(receive(member.clone(), request));
        self.tasks.borrow_mut().insert(CopyStream::Incoming(request.id), task);
    }

    pub fn cancel(&self, stream: CopyStream) {
        self.tasks.borrow_mut().remove(&stream).inspect(JoinHandle::abort);
    }
}

/// Counts an attempt's end, however it comes.
struct Metered {
    member: Rc<Member>,
    is_whole: bool,
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.member.meter.note_copy_end(self.is_whole);
    }
}

async fn receive(member: Rc<Member>, request: CopyRequest) {
    let CopyRequest { id, shard, from, .. } = request;
    let started = Instant::now();
    member.meter.note_copy_start();
    let mut metered = Metered { member: member.clone(), is_whole: false };
    let fetched = fetch(&member, request).await;
    match &fetched {
        Ok(_) => info!("copied shard {shard} from member {from} in {:.0?}", started.elapsed()),
        Err(failure) => info!("the copy of shard {shard} from member {from} ended early: {failure}"),
    }
    metered.is_whole = fetched.is_ok();
    member.copies.tasks.borrow_mut().remove(&CopyStream::Incoming(id));
    let copy = fetched.map(|(copy, reservation)| {
        reservation.into_iter().for_each(Reservation::installed);
        copy
    });
    member.feed().copy_finished(request, copy);
    // A heartbeat goes through every shard, which is too much for each of thousands of small copies.
    if !member.copies.tasks.borrow().keys().any(|stream| matches!(stream, CopyStream::Incoming(_))) {
        member.copies.finished.notify_one();
    }
}

async fn fetch(
    member: &Member,
    request: CopyRequest,
) -> Result<(DiskCopy, Option<Reservation>), CopyFailure> {
    let CopyRequest { shard, from, is_paced, .. } = request;
    let address = member.node.borrow().routing().peer(from).and_then(|peer| peer.address);
    let address = address.ok_or_else(|| CopyFailure::at_source("its address is unknown"))?;
    let dialled = member.endpoint.dial(from, address, Channel::Copy).await;
    let (_, mut stream) = dialled.map_err(CopyFailure::at_source)?;
    let (gate, limiters) = (member.endpoint.gate(from), &member.copies.limiters);
    let wanted = request.wanted(limiters.piece_bytes());
    FrameWriter::new(&mut stream, gate.clone()).send(&wanted).await.map_err(CopyFailure::at_source)?;

    let (limiter, _open) = limiters.open(Direction::In, is_paced);
    let (purpose, space, gate) = (request.purpose, member.space.clone(), gate.reversed());
    let log_bytes = member.node.borrow().store().usage(shard).backlog_bytes;
    let mut limits = Limits { shard, from, purpose, log_bytes, space, reservation: None, limiter, gate };
    let import = member.feed().store_mut().import(shard);
    let work = move |stream: &mut Blocking| {
        import.receive(stream, &mut limits).map(|copy| (copy, limits.reservation))
    };
    let (copy, reservation) = on_own_thread(stream, work).await.map_err(CopyFailure::at_receiver)??;
    crate::hot_keys::warm(member, request, &copy).await;
    Ok((copy, reservation))
}

/// What an incoming copy may take.
struct Limits {
    shard: ShardId,
    from: MemberId,
    purpose: Purpose,
    /// The size of the log that the copy replaces.
    log_bytes: u64,
    space: Arc<Space>,
    reservation: Option<Reservation>,
    limiter: Limiter,
    gate: Gate,
}

impl Admission for Limits {
    fn reserve(&mut self, bytes: u64, arrived: u64) -> io::Result<()> {
        let uncounted = Uncounted { arrived, log: self.log_bytes };
        self.reservation =
            Some(self.space.reserve(self.shard, bytes, uncounted, self.purpose).map_err(io::Error::other)?);
        Ok(())
    }

    fn admit(&mut self, most: usize) -> io::Result<usize> {
        if self.gate.is_open() { self.limiter.admit(most) } else { Err(io::Error::other("the link is cut")) }
    }

    fn is_paced(&self) -> bool {
        self.limiter.is_paced()
    }

    fn window(&self, round_trip: Duration) -> Option<usize> {
        self.limiter.window_from(self.from, round_trip)
    }
}

/// Sends a shard's files to the peer that asks for them, for as long as that takes. Only the peer can tell a slow
/// copy from a dead one, and it then asks again.
pub async fn serve(member: Rc<Member>, peer: Handshake, mut stream: Stream) {
    let request = tokio::time::timeout(REQUEST_TIMEOUT, FrameReader::new(&mut stream).next()).await;
    let Ok(Ok(wanted @ FilesWanted { shard, .. })) = request else { return };
    let (to, sender) = (peer.member, member.clone());
    let name = CopyStream::Outgoing(shard, to);
    member.copies.cancel(name);
    let task = spawn_local(async move {
        if let Err(error) = send(&sender, to, wanted, stream).await {
            debug!("a copy to member {to} ended early: {error}");
        }
        sender.copies.tasks.borrow_mut().remove(&name);
    });
    member.copies.tasks.borrow_mut().insert(name, task);
}

async fn send(member: &Member, to: MemberId, wanted: FilesWanted, mut stream: Stream) -> io::Result<()> {
    let (mut asked, mut trimmed, mut trimmed_at) = (Instant::now(), None, Instant::now());
    loop {
        // A trim is quicker than sending another shard's rows, so time in which trims get on doesn't count as waiting.
        let progress = member.node.borrow().store().trim_progress(wanted.shard);
        if progress > trimmed {
            (trimmed, trimmed_at) = (progress, Instant::now());
        }
        let is_trimming = progress.is_some() && trimmed_at.elapsed() < STUCK_TRIM;
        if is_trimming && asked.elapsed() >= SIGN_OF_PROGRESS_AFTER {
            asked = Instant::now();
            stream.write_all(&Export::sign_of_progress()).await?;
        }
        let verdict = member.feed().consider_sending(to, wanted, asked.elapsed());
        match verdict {
            Verdict::Send => break,
            Verdict::Wait => tokio::time::sleep(ASK_AGAIN_AFTER).await,
            Verdict::Refuse(why) => return stream.write_all(&Export::refusal(why)).await,
        }
    }
    let export = member.feed().store_mut().export(wanted.shard, wanted.min_index)?;
    let (mut limiter, _open) = member.copies.limiters.open(Direction::Out, wanted.is_paced);
    on_own_thread(stream, move |stream| export.send(stream, &mut limiter)).await?
}

/// Dropping the future ends the work's reads and writes.
async fn on_own_thread<T: Send + 'static>(
    stream: Stream,
    work: impl FnOnce(&mut Blocking) -> T + Send + 'static,
) -> io::Result<T> {
    let mut stream = Blocking(stream.into_socket());
    rustix::io::ioctl_fionbio(&stream, false)?;
    let _hang_up = HangUpOnDrop(stream.0.clone());
    let (done, result) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("copy".into()).spawn(move || {
        let _ = rustix::process::nice(NICENESS);
        let _ = done.send(work(&mut stream));
    })?;
    result.await.map_err(io::Error::other)
}

struct Blocking(Socket);

impl CopySocket for Blocking {
    fn is_encrypted(&self) -> bool {
        self.0.session.is_some()
    }
}

impl AsFd for Blocking {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Read for Blocking {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Blocking {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct HangUpOnDrop(Socket);

impl Drop for HangUpOnDrop {
    fn drop(&mut self) {
        self.0.hang_up();
    }
}
