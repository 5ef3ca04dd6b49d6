//! A connection to one member that carries the requests of many proxied clients.

use std::io;
use std::net::SocketAddr;

use bytes::Bytes;
use ebb_net::redis::{ask, next_reply};
use ebb_resp::{PROBE, Replies, command};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;

struct Call {
    commands: Bytes,
    awaited: Awaited,
}

struct Awaited {
    replies: usize,
    answer: oneshot::Sender<io::Result<Bytes>>,
}

#[derive(Clone)]
pub(super) struct Link {
    calls: mpsc::UnboundedSender<Call>,
    task: AbortHandle,
}

impl Link {
    pub fn open(to: SocketAddr, login: Bytes) -> Self {
        let (calls, mut queue) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let _ = converse(to, &login, &mut queue).await;
            queue.close();
            while let Ok(unsent) = queue.try_recv() {
                let _ = unsent.awaited.answer.send(Err(io::ErrorKind::NotConnected.into()));
            }
        });
        Self { calls, task: task.abort_handle() }
    }

    pub fn is_open(&self) -> bool {
        !self.calls.is_closed()
    }

    pub fn close(&self) {
        self.task.abort();
    }

    /// Returns the first error among the replies, or else the last. `NotConnected` means that nothing was sent.
    pub async fn call(&self, commands: Bytes, replies: usize) -> io::Result<Bytes> {
        let (answer, answered) = oneshot::channel();
        let call = Call { commands, awaited: Awaited { replies, answer } };
        self.calls.send(call).map_err(|_| io::ErrorKind::NotConnected)?;
        answered.await.map_err(|_| io::ErrorKind::ConnectionAborted)?
    }
}

async fn converse(to: SocketAddr, login: &[u8], queue: &mut mpsc::UnboundedReceiver<Call>) -> io::Result<()> {
    let mut stream = TcpStream::connect(to).await?;
    stream.set_nodelay(true)?;
    ebb_net::keep_alive(&stream)?;
    ask(&mut stream, &command(&[PROBE])).await?;
    if ask(&mut stream, login).await?.starts_with(b"-") {
        return Ok(());
    }
    let ((source, sink), (sent, awaited)) = (stream.split(), mpsc::unbounded_channel());
    tokio::select! {
        ended = send(sink, queue, sent) => ended,
        ended = receive(source, awaited) => ended,
    }
}

async fn send(
    mut sink: WriteHalf<'_>,
    queue: &mut mpsc::UnboundedReceiver<Call>,
    sent: mpsc::UnboundedSender<Awaited>,
) -> io::Result<()> {
    let mut calls = Vec::new();
    while queue.recv_many(&mut calls, 256).await > 0 {
        let mut bytes = Vec::new();
        for Call { commands, awaited } in calls.drain(..) {
            bytes.extend_from_slice(&commands);
            let _ = sent.send(awaited);
        }
        sink.write_all(&bytes).await?;
    }
    Ok(())
}

async fn receive(mut source: ReadHalf<'_>, mut awaited: mpsc::UnboundedReceiver<Awaited>) -> io::Result<()> {
    let mut input = Replies::default();
    loop {
        let mut reply = next_reply(&mut source, &mut input).await?;
        let Awaited { replies, answer } = awaited.try_recv().map_err(|_| io::ErrorKind::InvalidData)?;
        for _ in 1..replies {
            let next = next_reply(&mut source, &mut input).await?;
            if !reply.starts_with(b"-") {
                reply = next;
            }
        }
        let _ = answer.send(Ok(reply));
    }
}
