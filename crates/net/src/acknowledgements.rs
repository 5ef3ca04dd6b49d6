//! For a connection that carries messages one way: the receiver sends back a byte for what has arrived.
//!
//! A proxy may acknowledge packets and drop them, and answers that come by another connection say nothing of this one.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::leader::LONGEST_SILENCE;
use crate::{NetError, Stream};

const GAP: Duration = Duration::from_secs(1);

/// The receiver reads through this.
pub struct Acknowledger {
    stream: Stream,
    arrived: Notify,
}

impl Acknowledger {
    pub fn new(stream: Stream) -> Self {
        Self { stream, arrived: Notify::new() }
    }

    /// Runs beside the reads.
    pub async fn run(&self) -> Result<(), NetError> {
        loop {
            self.arrived.notified().await;
            self.stream.clone().write_u8(0).await?;
            sleep(GAP).await;
        }
    }
}

impl AsyncRead for &Acknowledger {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream.clone()).poll_read(context, buffer))?;
        self.arrived.notify_one();
        Poll::Ready(Ok(()))
    }
}

/// Runs beside the sender's writes, each of which first changes `sent`. Fails once the connection is closed or dead.
pub async fn expect(mut stream: Stream, mut sent: watch::Receiver<()>) -> Result<(), NetError> {
    loop {
        tokio::select! {
            byte = stream.read_u8() => byte?,
            Ok(()) = sent.changed() => {
                timeout(LONGEST_SILENCE, stream.read_u8()).await.map_err(|_| NetError::TimedOut)??
            }
        };
        sent.mark_unchanged();
    }
}
