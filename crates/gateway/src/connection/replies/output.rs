//! A client's replies that are ready for its socket. They are kept in pieces, so that a long reply is never copied, and
//! a backlog gives its memory back as it is sent.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

/// A reply of this length is a piece of its own, and shorter ones are gathered up to the next.
const PIECE_BYTES: (usize, usize) = (32 << 10, 256 << 10);
/// A larger buffer is freed once it is empty, so that idle connections stay small.
const KEPT_BYTES: usize = 2 << 10;

#[derive(Clone, Default)]
pub struct Output {
    pieces: VecDeque<Bytes>,
    bytes_in_pieces: usize,
    back: BytesMut,
    /// Of the first piece, or else of `back`. They are freed only with the rest of it.
    sent_bytes: usize,
}

impl Output {
    pub fn len(&self) -> usize {
        self.held_bytes() - self.sent_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes_in_pieces + self.back.len()
    }

    /// A short reply makes room for the `following` bytes too, so that the buffer needn't grow step by step.
    pub fn push(&mut self, reply: &Bytes, following: usize) {
        if reply.len() >= PIECE_BYTES.0 {
            return self.push_piece(reply.clone());
        }
        if self.back.len() + reply.len() > PIECE_BYTES.1 {
            self.end_piece();
        }
        self.back.reserve((reply.len() + following).min(PIECE_BYTES.0));
        self.back.extend_from_slice(reply);
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        // Refusals are topped up as they are sent, so `back` might never be empty.
        if self.back.len() >= PIECE_BYTES.0 {
            self.end_piece();
        }
        self.back.extend_from_slice(bytes);
    }

    fn push_piece(&mut self, piece: Bytes) {
        self.end_piece();
        self.bytes_in_pieces += piece.len();
        self.pieces.push_back(piece);
    }

    /// It takes no spare room along.
    fn end_piece(&mut self) {
        if !self.back.is_empty() {
            self.bytes_in_pieces += self.back.len();
            self.pieces.push_back(Bytes::copy_from_slice(&self.back));
            self.back.clear();
        }
    }

    /// Moves bytes from its front to the end of `other`.
    pub fn move_to(&mut self, other: &mut Self, mut count: usize) {
        while count > 0 {
            let part = self.chunk().len().min(count);
            match self.pieces.front().filter(|_| part == self.chunk().len()) {
                Some(piece) if self.sent_bytes == 0 || other.is_empty() => {
                    other.push_piece(piece.clone());
                    other.sent_bytes += self.sent_bytes;
                }
                _ => other.extend_from_slice(&self.chunk()[..part]),
            }
            self.advance(part);
            count -= part;
        }
    }

    /// Takes all but a copy of the last `kept` bytes, which so hold no piece in memory.
    pub fn take_all_but(&mut self, kept: usize) -> Self {
        self.end_piece();
        let (count, mut taken, mut rest) =
            (self.len().saturating_sub(kept), self.clone(), std::mem::take(self));
        rest.advance(count);
        self.extend_from_slice(&rest.into_bytes());
        while taken.len() > count {
            let mut last = taken.pieces.pop_back().expect("all is in pieces");
            let cut = last.len().min(taken.len() - count);
            last.truncate(last.len() - cut);
            taken.bytes_in_pieces -= cut;
            taken.pieces.extend((!last.is_empty()).then_some(last));
        }
        taken
    }

    pub fn into_bytes(mut self) -> Bytes {
        self.copy_to_bytes(self.len())
    }
}

impl Buf for Output {
    fn remaining(&self) -> usize {
        self.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.pieces.front().map_or(&self.back[..], |piece| piece)[self.sent_bytes..]
    }

    fn advance(&mut self, count: usize) {
        self.sent_bytes += count;
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= self.sent_bytes) {
            self.sent_bytes -= piece.len();
            self.bytes_in_pieces -= piece.len();
        }
        if self.is_empty() {
            (self.sent_bytes, self.pieces) = (0, VecDeque::new());
            self.back.clear();
            if self.back.capacity() > KEPT_BYTES {
                self.back = BytesMut::new();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filled() -> (Output, Vec<u8>) {
        let sizes = [10, 100_000, 50_000, 3].into_iter().chain([20_000; 30]).chain([70_000, 1]);
        let replies =
            Vec::from_iter(sizes.map(|size| Bytes::from_iter((0..size).map(|at| (at % 251) as u8))));
        let mut output = Output::default();
        replies.iter().for_each(|reply| output.push(reply, 0));
        (output, replies.concat())
    }

    #[test]
    fn bytes_keep_their_order_wherever_it_is_cut() {
        for (sent, cut) in
            [0, 5, 10, 500].into_iter().flat_map(|it| [1, 2, 99_510, 400_000].map(|cut| (it, cut)))
        {
            let ((mut output, all), mut front) = (filled(), Output::default());
            output.advance(sent);
            output.move_to(&mut front, cut);
            let middle = output.take_all_but(cut);
            assert_eq!([front.len(), output.len(), output.held_bytes()], [cut; 3]);
            assert!([front, middle, output].map(Output::into_bytes).concat() == all[sent..]);
        }
    }

    #[test]
    fn a_long_reply_is_not_copied_and_counts_until_all_of_it_is_sent() {
        let (mut output, reply) = (Output::default(), Bytes::from(vec![0; 1 << 20]));
        output.push(&reply, 0);
        assert_eq!(output.chunk().as_ptr(), reply.as_ptr());
        output.advance(reply.len() - 1);
        assert_eq!((output.len(), output.held_bytes()), (1, reply.len()));
        output.advance(1);
        assert!(output.held_bytes() == 0 && reply.is_unique());
    }
}
