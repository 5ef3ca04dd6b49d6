//! Cuts a link's bytes into answers.
//!
//! Every link of every event loop may be in the middle of a frame. So a long reply is announced first, and is then read
//! straight into a buffer of its size, or skipped if the gateway has no room.

use std::io;

use bytes::Bytes;
use ebb_net::frame::{self, LENGTH_BYTES};

use crate::forward::LongReply;
use crate::wire::{Answer, CopyId, Verdict};

pub const LONG_FRAME_BYTES: usize = 32 << 10;
/// Enough for all that comes before a reply.
const HEAD_BYTES: usize = 32;
/// Their places in [`Verdict`].
const DONE: u32 = 0;
const PREVIEW: u32 = 1;

pub trait Receiver {
    fn announce(&mut self, id: CopyId, is_preview: bool, bytes: usize) -> LongReply;
    fn receive(&mut self, answer: Answer, long: Option<LongReply>);
}

#[derive(Default)]
pub struct Answers {
    /// The start of a frame that comes in parts. A long reply is cut out of it.
    frame: Vec<u8>,
    long: Option<(LongReply, Vec<u8>)>,
    missing_of_long: usize,
}

/// Of the whole frame, or of as much as tells that.
fn frame_bytes(start: &[u8]) -> usize {
    LENGTH_BYTES + start.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize)
}

fn take<'a>(bytes: &mut &'a [u8], most: usize) -> &'a [u8] {
    bytes.split_off(..most.min(bytes.len())).expect("it has so many")
}

impl Answers {
    pub fn feed(&mut self, mut bytes: &[u8], receiver: &mut impl Receiver) -> io::Result<()> {
        loop {
            self.feed_long(&mut bytes);
            while self.frame.is_empty()
                && let length = frame_bytes(bytes)
                && length <= bytes.len().min(LONG_FRAME_BYTES)
            {
                receiver.receive(decode(take(&mut bytes, length))?, None);
            }
            if bytes.is_empty() {
                return Ok(());
            }
            let is_long = frame_bytes(&self.frame) > LONG_FRAME_BYTES;
            let wanted = if is_long { HEAD_BYTES } else { frame_bytes(&self.frame) };
            self.frame.extend_from_slice(take(&mut bytes, wanted - self.frame.len()));
            if is_long && self.frame.len() == HEAD_BYTES {
                self.begin_long(receiver)?;
            } else if self.frame.len() == frame_bytes(&self.frame) {
                self.end_frame(receiver)?;
            }
        }
    }

    /// Leaves the start of the same frame with an empty reply.
    fn begin_long(&mut self, receiver: &mut impl Receiver) -> io::Result<()> {
        let head = std::mem::take(&mut self.frame);
        let ((id, verdict), reply) =
            postcard::take_from_bytes(&head[LENGTH_BYTES + 1..]).map_err(io::Error::other)?;
        let (bytes, mut start) = postcard::take_from_bytes::<usize>(reply).map_err(io::Error::other)?;
        let before = &head[LENGTH_BYTES..HEAD_BYTES - reply.len()];
        let after = (frame_bytes(&head) - (HEAD_BYTES - start.len())).checked_sub(bytes);
        let (Some(after @ 1..1024), DONE | PREVIEW) = (after, verdict) else {
            return Err(io::Error::other("a long frame holds no reply"));
        };
        self.frame = [&((before.len() + 1 + after) as u32).to_le_bytes(), before, &[0]].concat();
        let long = receiver.announce(id, verdict == PREVIEW, bytes);
        let buffer = Vec::with_capacity(if long.reservation.is_some() { bytes } else { 0 });
        (self.long, self.missing_of_long) = (Some((long, buffer)), bytes);
        self.feed_long(&mut start);
        Ok(())
    }

    fn feed_long(&mut self, bytes: &mut &[u8]) {
        let part = take(bytes, self.missing_of_long);
        self.missing_of_long -= part.len();
        if let Some((LongReply { reservation: Some(_), .. }, buffer)) = &mut self.long {
            buffer.extend_from_slice(part);
        }
    }

    fn end_frame(&mut self, receiver: &mut impl Receiver) -> io::Result<()> {
        let mut answer = decode(&std::mem::take(&mut self.frame))?;
        let (long, buffer) = self.long.take().unzip();
        if let (Verdict::Done(reply) | Verdict::Preview { reply, .. }, Some(buffer)) =
            (&mut answer.verdict, buffer)
        {
            *reply = Bytes::from(buffer);
        }
        receiver.receive(answer, long);
        Ok(())
    }
}

fn decode(frame: &[u8]) -> io::Result<Answer> {
    Ok(frame::decode(frame).map_err(io::Error::other)?.expect("the frame is whole").0)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::forward::ReplyRoom;

    /// It has no room for a request's second copy.
    impl Receiver for Vec<Answer> {
        fn announce(&mut self, id: CopyId, is_preview: bool, bytes: usize) -> LongReply {
            assert_eq!(is_preview, id.request == 0);
            LongReply { bytes, reservation: (id.copy != 2).then(|| ReplyRoom::new(0).reserve(bytes)) }
        }

        fn receive(&mut self, answer: Answer, _: Option<LongReply>) {
            self.push(answer);
        }
    }

    fn answers(copy: u32, bytes: usize) -> [Answer; 2] {
        let reply = Bytes::from_iter((0..bytes).map(|at| (at % 251) as u8));
        [(u64::MAX, Verdict::Done(reply.clone())), (0, Verdict::Preview { reply, digest: 7 })].map(
            |(request, verdict)| {
                let (clock, serials, queued) = (Duration::MAX, Default::default(), Duration::ZERO);
                Answer { id: CopyId { request, copy }, verdict, clock, serials, queued }
            },
        )
    }

    #[test]
    fn answers_come_whole_or_without_their_long_replies_however_the_bytes_are_cut() {
        let edge = (LONG_FRAME_BYTES - 60..LONG_FRAME_BYTES).map(|bytes| (u32::MAX, bytes));
        let all = Vec::from_iter([(1, 0), (1, 100_000), (2, 100_000), (1, 3)].into_iter().chain(edge));
        let mut stream = Vec::new();
        for answer in all.iter().flat_map(|&(copy, bytes)| answers(copy, bytes)) {
            frame::encode(&answer, &mut stream).unwrap();
        }
        let expected = Vec::from_iter(
            all.iter().flat_map(|&(copy, bytes)| answers(copy, if copy == 2 { 0 } else { bytes })),
        );
        for step in [1, 7, 33, 4096, 1 << 20] {
            let (mut reader, mut got) = (Answers::default(), Vec::new());
            stream.chunks(step).for_each(|part| reader.feed(part, &mut got).unwrap());
            assert!(got == expected, "in steps of {step}");
        }
    }

    #[test]
    fn a_frame_that_is_no_answer_is_an_error() {
        for start in [[0, 0, 0, 0], [0, 0, 1, 0], [255; 4]] {
            let mut reader = Answers::default();
            let stream = [&start[..], &[1; 100]].concat();
            assert!(stream.chunks(3).any(|part| reader.feed(part, &mut Vec::new()).is_err()));
        }
    }
}
