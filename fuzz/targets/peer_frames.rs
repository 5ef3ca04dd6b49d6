//! Frames of each kind that peers send. What decodes is written again in a form that decodes to the same.

#![no_main]

use ebb_net::admin::{DirectCall, DirectReply};
use ebb_net::frame::{decode, encode};
use ebb_net::leader::{FromLeader, Greeting};
use ebb_protocol::admin::{AdminReply, AdminRequest};
use ebb_protocol::control::{Order, Report};
use serde::Serialize;
use serde::de::DeserializeOwned;

const KINDS: [fn(&[u8]); 9] = [
    check::<ebb_replication::Message>,
    check::<ebb_coordinator::quorum::PeerMessage>,
    check::<Report>,
    check::<FromLeader<Order>>,
    check::<AdminRequest>,
    check::<FromLeader<AdminReply>>,
    check::<Greeting>,
    check::<DirectCall>,
    check::<DirectReply>,
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [kind, bytes @ ..] = input else { return };
    let check = KINDS[usize::from(*kind) % KINDS.len()];
    check(bytes);
    check(&[&(bytes.len() as u32 + 1).to_le_bytes()[..], &[ebb_protocol::format::committed()], bytes].concat());
});

fn check<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let Ok(Some((message, used))) = decode::<T>(bytes) else { return };
    assert!(matches!(decode::<T>(&bytes[..used - 1]), Ok(None)));
    let (mut first, mut second) = (Vec::new(), Vec::new());
    encode(&message, &mut first).unwrap();
    encode(&decode::<T>(&first).unwrap().unwrap().0, &mut second).unwrap();
    assert_eq!(first, second);
}
