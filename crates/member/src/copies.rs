//! Shard copies between members. The bytes move on threads of their own, which yield to client traffic.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use ebb_net::{Channel, FrameReader, FrameWriter, Handshake};
use ebb_protocol::ShardId;
use ebb_replication::CopyRequest;
use ebb_storage::{DiskCopy, Export};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use tracing::{debug, info};

use crate::intake::Intake;
use crate::member::Member;

const SILENCE: Duration = Duration::from_secs(10);
/// The source may hear of a commit a moment after it is asked for files that cover it.
const EXPORT_PATIENCE: Duration = Duration::from_secs(1);
const NICENESS: i32 = 5;

#[derive(Serialize, Deserialize)]
struct FilesWanted {
    shard: ShardId,
    min_index: u64,
}

#[derive(Default)]
pub struct Copies {
    /// The copies being received, by id, each with the flag that cancels it.
    under_way: RefCell<BTreeMap<u64, Arc<AtomicBool>>>,
    intake: Arc<Intake>,
    /// Lets the coordinators hear of the bytes before they hear that the drain is over.
    pub finished: tokio::sync::Notify,
}

impl Copies {
    pub fn received_bytes(&self) -> u64 {
        self.intake.bytes()
    }

    pub fn is_receiving(&self) -> bool {
        !self.under_way.borrow().is_empty()
    }

    pub fn pace(&self, bytes_per_second: Option<u64>) {
        self.intake.set_rate(bytes_per_second);
    }

    pub fn start(&self, member: &Rc<Member>, request: CopyRequest) {
        let cancelled = Arc::<AtomicBool>::default();
        self.under_way.borrow_mut().insert(request.id, cancelled.clone());
        member.meter.note_copy_start();
        let member = member.clone();
        spawn_local(async move {
            let CopyRequest { id, shard, from, .. } = request;
            let started = Instant::now();
            let copy = fetch(&member, request, cancelled).await;
            match &copy {
                Ok(_) => info!("copied shard {shard} from member {from} in {:.0?}", started.elapsed()),
                Err(error) => info!("the copy of shard {shard} from member {from} ended early: {error:#}"),
            }
            member.meter.note_copy_end(copy.is_ok());
            member.copies.under_way.borrow_mut().remove(&id);
            member.feed().copy_finished(request, copy.ok());
            member.copies.finished.notify_one();
        });
    }

    pub fn cancel(&self, id: u64) {
        if let Some(cancelled) = self.under_way.borrow().get(&id) {
            self.intake.cancel(cancelled);
        }
    }
}

async fn fetch(
    member: &Member,
    request: CopyRequest,
    cancelled: Arc<AtomicBool>,
) -> anyhow::Result<DiskCopy> {
    let CopyRequest { shard, from, min_index, .. } = request;
    let address = member.node.borrow().routing().peer(from).and_then(|peer| peer.address);
    let (_, mut stream) =
        member.endpoint.dial(from, address.context("its address is unknown")?, Channel::Copy).await?;
    let gate = member.endpoint.gate(from);
    FrameWriter::new(&mut stream, gate.clone()).send(&FilesWanted { shard, min_index }).await?;
    let import = member.feed().store_mut().import(shard);
    let intake = member.copies.intake.clone();
    let on_bytes = move |bytes| {
        intake.take(bytes, &cancelled);
        let goes_on = !cancelled.load(Ordering::Relaxed) && gate.reversed().is_open();
        if goes_on { Ok(()) } else { Err(io::Error::other("cancelled")) }
    };
    on_own_thread(stream, move |stream| import.receive(stream, on_bytes)).await
}

/// Sends a shard's files to the peer that asks for them.
pub async fn serve(member: Rc<Member>, peer: Handshake, mut stream: TcpStream) {
    let sent = async {
        let wanted = tokio::time::timeout(SILENCE, FrameReader::new(&mut stream).next()).await??;
        let export = export(&member, wanted).await?;
        on_own_thread(stream, move |stream| export.send(stream)).await
    };
    if let Err(error) = sent.await {
        debug!("a copy to member {} ended early: {error:#}", peer.member);
    }
}

async fn export(member: &Member, FilesWanted { shard, min_index }: FilesWanted) -> io::Result<Export> {
    let started = Instant::now();
    loop {
        let export = member.feed().store_mut().export(shard, min_index);
        if export.is_ok() || started.elapsed() > EXPORT_PATIENCE {
            return export;
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

async fn on_own_thread<T: Send + 'static>(
    stream: TcpStream,
    work: impl FnOnce(&mut std::net::TcpStream) -> io::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let mut stream = stream.into_std()?;
    stream.set_nonblocking(false)?;
    stream.set_read_timeout(Some(SILENCE))?;
    stream.set_write_timeout(Some(SILENCE))?;
    let (done, result) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("copy".into()).spawn(move || {
        let _ = rustix::process::nice(NICENESS);
        let _ = done.send(work(&mut stream));
    })?;
    Ok(result.await??)
}
