//! A client's bytes that have been read and not parsed. They are kept in pieces, so that a long backlog is never
//! copied as it grows, and gives its memory back as it is parsed.

use std::collections::VecDeque;

use bytes::BytesMut;

/// More than the parser may leave of an unfinished request.
const PIECE_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Input {
    front: BytesMut,
    pieces: VecDeque<Vec<u8>>,
    bytes_in_pieces: usize,
    /// The client's stream ends after these.
    pub is_complete: bool,
}

impl Input {
    pub fn len(&self) -> usize {
        self.front.len() + self.bytes_in_pieces
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, bytes: &[u8]) {
        if self.pieces.is_empty() && self.front.len() < PIECE_BYTES {
            return self.front.extend_from_slice(bytes);
        }
        if self.pieces.back().is_none_or(|last| last.len() + bytes.len() > PIECE_BYTES) {
            self.pieces.push_back(Vec::with_capacity(PIECE_BYTES));
        }
        self.pieces.back_mut().expect("there is one").extend_from_slice(bytes);
        self.bytes_in_pieces += bytes.len();
    }

    /// For the parser to take from.
    pub fn front(&mut self) -> &mut BytesMut {
        if let Some(piece) = self.pieces.pop_front_if(|_| self.front.len() < PIECE_BYTES) {
            self.bytes_in_pieces -= piece.len();
            self.front.extend_from_slice(&piece);
        }
        &mut self.front
    }

    pub fn has_more_than_its_front(&self) -> bool {
        !self.pieces.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_come_out_in_their_order_through_a_short_front() {
        let sent = Vec::from_iter((0..3_000_000u32).map(|place| (place % 251) as u8));
        let (mut input, mut chunks, mut taken) = (Input::default(), sent.chunks(60_000), Vec::new());
        while taken.len() < sent.len() {
            chunks.by_ref().take(3).for_each(|chunk| input.push(chunk));
            let front = input.front();
            assert!(front.len() <= 2 * PIECE_BYTES);
            taken.extend_from_slice(&front.split_to(front.len().min(50_000)));
        }
        assert!(taken == sent && input.is_empty());
    }
}
