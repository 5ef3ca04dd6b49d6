//! The introductions that a service has been given, which all its event loops share.
//!
//! They come in at the clients' port, and change other clients' maps. So each is signed with the cluster's peer key.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use ebb_resp::Introduction;
use ring::hmac;
use subtle::ConstantTimeEq;

use crate::hand_over::Arrivals;

pub struct Introductions {
    started: Instant,
    arrivals: Mutex<Arrivals>,
}

pub fn signature(peer_key: &str, introduction: Introduction) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, peer_key.as_bytes());
    let tag = hmac::sign(&key, format!("introduction 1 {}", introduction.words().join(" ")).as_bytes());
    tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

impl Introductions {
    pub fn new() -> Self {
        Self { started: Instant::now(), arrivals: Mutex::default() }
    }

    /// Returns whether it was rightly signed.
    pub fn note(&self, peer_key: &str, introduction: Introduction, signed: &[u8]) -> bool {
        let is_right = signature(peer_key, introduction).as_bytes().ct_eq(signed).into();
        if is_right {
            self.note_own(introduction);
        }
        is_right
    }

    pub fn note_own(&self, introduction: Introduction) {
        self.arrivals().note(introduction, self.started.elapsed());
    }

    pub fn is_awaited(&self, client: IpAddr) -> bool {
        self.arrivals().is_awaited(client, self.started.elapsed())
    }

    pub fn predecessors(&self, client: IpAddr) -> Vec<SocketAddr> {
        self.arrivals().predecessors(client, self.started.elapsed())
    }

    fn arrivals(&self) -> MutexGuard<'_, Arrivals> {
        self.arrivals.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_introduction_that_a_peer_signed_counts() {
        let (client, from) = ([10, 0, 0, 1].into(), ([10, 0, 0, 2], 7000).into());
        let (known, introduction) = (Introductions::new(), Introduction { client, from, is_busy: true });
        let other = Introduction { is_busy: false, ..introduction };
        for wrong in [signature("password", introduction), signature("key", other), String::new()] {
            assert!(!known.note("key", introduction, wrong.as_bytes()) && !known.is_awaited(client));
        }
        assert!(known.note("key", introduction, signature("key", introduction).as_bytes()));
        assert!(known.is_awaited(client) && known.predecessors(client) == [from]);
    }
}
