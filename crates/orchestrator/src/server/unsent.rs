//! Bounds the memory held by replies that their callers have not read yet.
//!
//! A new reply is never held back. Past the limit, the connections with the oldest unread replies are closed, so
//! callers that don't read can only cost each other their connections.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use axum::{
    body::{Body, Bytes},
    response::Response,
};
use http_body_util::BodyExt;
use tokio::sync::Notify;

pub struct Unsent {
    limit: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bytes: usize,
    added: u64,
    /// Each piece's size and the signal that closes its connection, oldest first.
    pieces: BTreeMap<u64, (usize, Arc<Notify>)>,
}

/// Part of a reply. It counts until the last of it has gone to the kernel.
struct Piece {
    bytes: Bytes,
    number: u64,
    unsent: Arc<Unsent>,
}

impl Unsent {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Unsent { limit, state: Mutex::default() })
    }

    pub fn count(self: Arc<Self>, response: Response, close: Arc<Notify>) -> Response {
        let count = move |bytes| Bytes::from_owner(self.add(bytes, &close));
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&count))))
    }

    fn add(self: &Arc<Self>, bytes: Bytes, close: &Arc<Notify>) -> Piece {
        let mut state = self.state();
        state.bytes += bytes.len();
        while state.bytes > self.limit
            && let Some((_, (size, close))) = state.pieces.pop_first()
        {
            state.bytes -= size;
            close.notify_one();
        }
        state.added += 1;
        let number = state.added;
        state.pieces.insert(number, (bytes.len(), close.clone()));
        Piece { bytes, number, unsent: self.clone() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        let mut state = self.unsent.state();
        if let Some((size, _)) = state.pieces.remove(&self.number) {
            state.bytes -= size;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_oldest_unread_replies_cost_their_connections() {
        let unsent = Unsent::new(250);
        let connections = [(); 5].map(|()| Arc::new(Notify::new()));
        let reply = |to: usize| unsent.add(vec![0; 100].into(), &connections[to]);
        drop(reply(0));
        let _unread = [reply(1), reply(2), reply(3)];
        drop(reply(4));
        let closed = connections.each_ref().map(|close| close.notified().now_or_never().is_some());
        assert_eq!(closed, [false, true, true, false, false]);
    }
}
