//! Frames: a little-endian `u32` that counts the rest, the format, then one postcard value.

use std::ops::Range;

use bytes::{Buf, BytesMut};
use ebb_protocol::format;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Gate, NetError};

/// Frames flow only after the handshake, and a buffer takes memory only as their bytes arrive. Any entry that a log
/// can hold fits, since an earlier release wrote some of hundreds of megabytes.
pub const MAX_FRAME_BYTES: usize = u32::MAX as usize - 1;

pub const LENGTH_BYTES: usize = 4;
const HEAD_BYTES: usize = LENGTH_BYTES + 1;
const SMALLEST_READ: usize = 2 << 10;
const LARGEST_READ: usize = 256 << 10;
/// An emptied buffer larger than this is freed, so that idle connections stay small.
const KEPT_BUFFER: usize = 2 * LARGEST_READ;
/// These frames get a buffer of their own size. Doubling would take up to three times that, and keep it for later ones.
const SIZED_EXACTLY: Range<usize> = KEPT_BUFFER..128 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {0} bytes is outside the limits of 1 to {MAX_FRAME_BYTES}")]
    Length(usize),
    #[error("the peer writes format {0}, which this build can't read")]
    Version(u8),
    #[error("a frame doesn't hold the expected message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("a frame has bytes left over after its message")]
    TrailingBytes,
}

/// Appends one frame. On an error the buffer is left as it was.
pub fn encode<T: Serialize + ?Sized>(message: &T, buffer: &mut Vec<u8>) -> Result<(), FrameError> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0, 0, 0, 0, format::committed()]);
    let written = postcard::to_io(message, &mut *buffer).map(drop).map_err(FrameError::from);
    let length = buffer.len() - start - LENGTH_BYTES;
    if let Err(error) = written.and_then(|()| check_length(length)) {
        buffer.truncate(start);
        return Err(error);
    }
    buffer[start..start + LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

/// Appends this part of a message's frame, and returns whether the frame ends in it. The message must not change between parts.
pub fn encode_part<T: Serialize + ?Sized>(
    message: &T,
    part: Range<usize>,
    buffer: &mut Vec<u8>,
) -> Result<bool, FrameError> {
    let mut excerpt = Excerpt { part, position: 0, buffer };
    excerpt.add(&if excerpt.part.start < HEAD_BYTES { head(message)? } else { [0; HEAD_BYTES] });
    let excerpt = postcard::to_io(message, excerpt)?;
    Ok(excerpt.position <= excerpt.part.end)
}

/// What a frame has before its message.
pub fn head<T: Serialize + ?Sized>(message: &T) -> Result<[u8; HEAD_BYTES], FrameError> {
    let length = 1 + postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())?;
    check_length(length)?;
    let mut head = [format::committed(); HEAD_BYTES];
    head[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(head)
}

/// Keeps only one part of the bytes that are written to it.
struct Excerpt<'a> {
    part: Range<usize>,
    position: usize,
    buffer: &'a mut Vec<u8>,
}

impl Excerpt<'_> {
    fn add(&mut self, bytes: &[u8]) {
        let [start, end] =
            [self.part.start, self.part.end].map(|at| at.saturating_sub(self.position).min(bytes.len()));
        self.buffer.extend_from_slice(&bytes[start..end]);
        self.position += bytes.len();
    }
}

impl std::io::Write for Excerpt<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.add(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// The first message in `bytes` and how many bytes it took, or `None` if its frame is incomplete.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>, FrameError> {
    let Some((length, rest)) = bytes.split_first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    check_length(length)?;
    if let Some(&version) = rest.first().filter(|version| !format::build().formats.contains(version)) {
        return Err(FrameError::Version(version));
    }
    let Some(payload) = rest.get(1..length) else { return Ok(None) };
    match postcard::take_from_bytes(payload)? {
        (message, []) => Ok(Some((message, LENGTH_BYTES + length))),
        _ => Err(FrameError::TrailingBytes),
    }
}

fn check_length(length: usize) -> Result<(), FrameError> {
    if (1..=MAX_FRAME_BYTES).contains(&length) { Ok(()) } else { Err(FrameError::Length(length)) }
}

pub struct FrameReader<R> {
    source: R,
    buffer: BytesMut,
    read_size: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R) -> Self {
        Self { source, buffer: BytesMut::new(), read_size: SMALLEST_READ }
    }

    /// The next message. Cancelling loses nothing.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<T, NetError> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            self.fill().await?;
        }
    }

    /// The size of the next message, before most of a large one is read. Cancelling loses nothing.
    pub async fn next_length(&mut self) -> Result<usize, NetError> {
        loop {
            if let Some(length) = self.buffer.first_chunk() {
                return Ok(u32::from_le_bytes(*length) as usize);
            }
            self.fill().await?;
        }
    }

    /// The next message if it has been read already, for callers that take messages in batches.
    pub fn buffered<T: DeserializeOwned>(&mut self) -> Result<Option<T>, FrameError> {
        let Some((message, used)) = decode(&self.buffer)? else { return Ok(None) };
        self.buffer.advance(used);
        if self.buffer.is_empty() && used > KEPT_BUFFER {
            self.buffer = BytesMut::new();
        }
        Ok(Some(message))
    }

    async fn fill(&mut self) -> Result<(), NetError> {
        let length = self.buffer.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
        match length.map(|length| LENGTH_BYTES + length).filter(|bytes| SIZED_EXACTLY.contains(bytes)) {
            Some(frame_bytes) if frame_bytes > self.buffer.capacity() => {
                let arrived = std::mem::replace(&mut self.buffer, BytesMut::with_capacity(frame_bytes));
                self.buffer.extend_from_slice(&arrived);
            }
            Some(_) => {}
            None => self.buffer.reserve(self.read_size),
        }
        match self.source.read_buf(&mut self.buffer).await? {
            0 => return Err(NetError::Closed),
            read if read >= self.read_size => self.read_size = LARGEST_READ.min(self.read_size * 2),
            _ => {}
        }
        Ok(())
    }
}

pub struct FrameWriter<W> {
    sink: W,
    gate: Gate,
    buffer: Vec<u8>,
    written: usize,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(sink: W, gate: Gate) -> Self {
        Self { sink, gate, buffer: Vec::new(), written: 0 }
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn push<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), FrameError> {
        encode(message, &mut self.buffer)
    }

    /// Queues frames that [`encode`] made.
    pub fn push_encoded(&mut self, frames: &[u8]) {
        self.buffer.extend_from_slice(frames);
    }

    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written
    }

    /// Frees the room that earlier, larger messages needed.
    pub fn shrink(&mut self) {
        self.buffer.shrink_to(SMALLEST_READ);
    }

    /// Writes what is queued, waiting while the way to the peer is cut. Cancelling loses nothing.
    pub async fn flush(&mut self) -> Result<(), NetError> {
        while self.queued_bytes() > 0 {
            self.gate.opened().await;
            match self.sink.write(&self.buffer[self.written..]).await? {
                0 => return Err(NetError::Closed),
                written => self.written += written,
            }
        }
        self.written = 0;
        self.buffer.clear();
        self.buffer.shrink_to(KEPT_BUFFER);
        Ok(())
    }

    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), NetError> {
        self.push(message)?;
        self.flush().await
    }
}
