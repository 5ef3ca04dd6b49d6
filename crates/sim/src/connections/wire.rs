//! A connection's bytes, cut into segments that take time to arrive.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ebb_gateway::connection::Socket;
use ebb_gateway::moves::{Poller, SocketState};
use ebb_protocol::Time;

use crate::trace::now;

/// What a client's machine takes before its program reads.
const RECEIVE_BUFFER: usize = 64 << 10;

#[derive(Clone, Copy)]
pub struct Path {
    pub delay: Duration,
    pub segment_bytes: usize,
    /// Between two segments.
    pub gap: Duration,
}

struct Direction {
    path: Path,
    /// An empty one ends the stream.
    segments: VecDeque<(Time, Vec<u8>)>,
    last_taken: Time,
    /// When its end arrives.
    ends_at: Arc<OnceLock<Time>>,
}

/// Dropping it closes the connection.
pub struct End {
    incoming: Rc<RefCell<Direction>>,
    outgoing: Rc<RefCell<Direction>>,
}

/// The client's end, and the gateway's.
pub fn connect(path: Path) -> (End, End) {
    let back = Path { gap: Duration::ZERO, segment_bytes: 1 << 16, ..path };
    let [up, down] = [path, back].map(|path| {
        Rc::new(RefCell::new(Direction {
            path,
            segments: VecDeque::new(),
            last_taken: now(),
            ends_at: Arc::default(),
        }))
    });
    (End { incoming: down.clone(), outgoing: up.clone() }, End { incoming: up, outgoing: down })
}

impl End {
    pub fn has_bytes(&self) -> bool {
        self.incoming.borrow().segments.front().is_some_and(|(at, _)| *at <= now())
    }

    pub fn has_ended(&self) -> bool {
        self.incoming.borrow().segments.back().is_some_and(|(at, bytes)| *at <= now() && bytes.is_empty())
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let Direction { path, segments, ends_at, .. } = &mut *self.outgoing.borrow_mut();
        if ends_at.set(now() + path.delay).is_err() {
            return;
        }
        segments.retain(|(at, _)| *at <= now() + path.delay);
        segments.push_back((now() + path.delay, Vec::new()));
    }
}

impl Read for End {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.has_bytes() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let (Direction { segments, last_taken, .. }, mut count) = (&mut *self.incoming.borrow_mut(), 0);
        while let Some((at, bytes)) = segments.front_mut().filter(|it| it.0 <= now() && !it.1.is_empty())
            && count < buffer.len()
        {
            let length = bytes.len().min(buffer.len() - count);
            buffer[count..][..length].copy_from_slice(bytes.drain(..length).as_slice());
            (count, *last_taken) = (count + length, *at);
            segments.pop_front_if(|(_, bytes)| bytes.is_empty());
        }
        Ok(count)
    }
}

impl Write for End {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Direction { path, segments, ends_at, .. } = &mut *self.outgoing.borrow_mut();
        for segment in bytes.chunks(path.segment_bytes).filter(|_| ends_at.get().is_none()) {
            let free_at = segments.back().map_or(Time::ZERO, |(at, _)| *at + path.gap);
            segments.push_back((free_at.max(now() + path.delay), segment.to_vec()));
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Socket for End {
    fn silence(&self) -> io::Result<Duration> {
        let incoming = self.incoming.borrow();
        let arrived = incoming.segments.iter().map(|(at, _)| *at).take_while(|at| *at <= now());
        Ok(now() - arrived.last().unwrap_or(incoming.last_taken))
    }

    fn has_undelivered_bytes(&self) -> bool {
        self.outgoing.borrow().segments.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > RECEIVE_BUFFER
    }

    fn segment_bytes(&self) -> io::Result<usize> {
        Ok(self.incoming.borrow().path.segment_bytes)
    }

    fn end_stream(&mut self) -> io::Result<()> {
        drop(Self { incoming: self.incoming.clone(), outgoing: self.outgoing.clone() });
        Ok(())
    }

    fn poller(&self) -> Poller {
        let ends_at = self.incoming.borrow().ends_at.clone();
        let has_ended = move || ends_at.get().is_some_and(|at| *at <= now());
        Box::new(move || if has_ended() { SocketState::HungUp } else { SocketState::Open })
    }
}
