//! Has a child process use a folder. A process that waits for a hung file system can't be killed, and a member
//! that can't end keeps its volume and its port from its successor.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use ebb_net::{FrameReader, frame};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::error::Result;
use crate::store::{Call, Reply, Store, failure};

/// Killed workers that may linger before no more are started.
const MOST_STUCK: usize = 2;
const IDLE_FOR: Duration = Duration::from_secs(10);
const HANGS: &str = "its file system doesn't answer";

type Request = (Call, oneshot::Sender<Result<Reply>>);
/// By their numbers, each with its deadline.
type OpenCalls = BTreeMap<u64, (Instant, oneshot::Sender<Result<Reply>>)>;

static ARGUMENTS: OnceLock<&[&str]> = OnceLock::new();

/// From now on this process uses folders through workers. Given these arguments and a URL, its program must [`serve_folder`].
pub fn use_workers(arguments: &'static [&'static str]) {
    ARGUMENTS.get_or_init(|| arguments);
}

/// Answers the calls that come on standard input, until the parent hangs up.
pub async fn serve_folder(url: &str) -> io::Result<()> {
    let (mut reader, mut writer) = split(io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let (store, mut running) = (Arc::new(Store::new(url, None)), FuturesUnordered::new());
    loop {
        tokio::select! {
            request = reader.next::<(u64, Call)>() => {
                let (Ok((number, call)), store) = (request, store.clone()) else { return Ok(()) };
                running.push(async move { (number, store.call(call).await) });
            }
            Some(reply) = running.next() => send(&mut writer, reply).await?,
        }
    }
}

#[derive(Clone)]
pub struct Worker(mpsc::UnboundedSender<Request>);

impl Worker {
    /// Each folder has its own, so that one that hangs fails no other's calls.
    pub fn of(url: &str) -> Option<Self> {
        static ALL: Mutex<BTreeMap<String, Worker>> = Mutex::new(BTreeMap::new());
        let arguments = ARGUMENTS.get()?;
        let start = || {
            let (sender, requests) = mpsc::unbounded_channel();
            tokio::spawn(supervise(arguments, url.into(), requests));
            Self(sender)
        };
        Some(ALL.lock().expect("a panic ends the process").entry(url.into()).or_insert_with(start).clone())
    }

    pub async fn call(&self, url: &str, call: Call) -> Result<Reply> {
        let (sender, reply) = oneshot::channel();
        let _ = self.0.send((call, sender));
        reply.await.map_err(|error| failure(url, &error))?
    }
}

/// Keeps a process running for as long as there are calls.
async fn supervise(arguments: &[&str], url: String, mut requests: mpsc::UnboundedReceiver<Request>) {
    let mut killed = Vec::<Child>::new();
    while let Some(first) = requests.recv().await {
        killed.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        match if killed.len() < MOST_STUCK { start(arguments, &url) } else { Err(io::Error::other(HANGS)) } {
            Ok((mut child, socket)) => {
                let mut open = OpenCalls::new();
                if let Err(error) = relay(socket, first, &mut requests, &mut open).await {
                    open.into_values().for_each(|(_, caller)| _ = caller.send(Err(failure(&url, &error))));
                }
                let _ = tokio::time::timeout(Duration::from_millis(100), child.kill()).await;
                killed.push(child);
            }
            Err(error) => _ = first.1.send(Err(failure(&url, &error))),
        }
    }
}

fn start(arguments: &[&str], url: &str) -> io::Result<(Child, UnixStream)> {
    let ((own, other), mut command) = (UnixStream::pair()?, Command::new("/proc/self/exe"));
    command.arg0("ebb").args(arguments).arg(url);
    Ok((command.stdin(OwnedFd::from(other)).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?, own))
}

/// Returns `Ok` once no call has been open for a while.
async fn relay(
    socket: UnixStream,
    first: Request,
    requests: &mut mpsc::UnboundedReceiver<Request>,
    open: &mut OpenCalls,
) -> io::Result<()> {
    let ((mut reader, mut writer), (to_send, mut unsent)) = (split(socket)?, mpsc::unbounded_channel());
    let mut sending = std::pin::pin!(async {
        while let Some(call) = unsent.recv().await {
            send(&mut writer, call).await?;
        }
        Ok(())
    });
    let (mut next, mut count) = (Some(first), 0_u64);
    loop {
        if let Some((call, caller)) = next.take() {
            count += 1;
            open.insert(count, (Instant::now() + call.patience(), caller));
            let _ = to_send.send((count, call));
        }
        let deadline = open.values().map(|(deadline, _)| *deadline).min();
        tokio::select! {
            biased;
            reply = reader.next::<(u64, Result<Reply>)>() => {
                let (number, reply) = reply.map_err(io::Error::other)?;
                let _ = open.remove(&number).map(|(_, caller)| caller.send(reply));
            }
            ended = &mut sending => return ended,
            () = sleep_until(deadline.unwrap_or_else(|| Instant::now() + IDLE_FOR)) => {
                return deadline.map_or(Ok(()), |_| Err(io::Error::other(HANGS)));
            }
            Some(request) = requests.recv() => next = Some(request),
        }
    }
}

fn split(socket: UnixStream) -> io::Result<(FrameReader<OwnedReadHalf>, OwnedWriteHalf)> {
    socket.set_nonblocking(true)?;
    let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
    Ok((FrameReader::new(reader), writer))
}

async fn send(writer: &mut OwnedWriteHalf, message: impl Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::encode(&message, &mut bytes).map_err(io::Error::other)?;
    drop(message);
    writer.write_all(&bytes).await
}
