//! The accepting side of the handshake. The input's bodies are signed with the right key, as hellos. No input
//! can answer the fresh challenge, so none is let in.

#![no_main]

use std::io::Write;
use std::net::Shutdown;
use std::sync::LazyLock;

use ebb_net::Endpoint;
use ebb_protocol::{BootId, ClusterId, MemberId};
use ring::hmac;
use tokio::runtime::{Builder, Runtime};

const KEY: &str = "key";

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let key = hmac::Key::new(hmac::HMAC_SHA256, KEY.as_bytes());
    let sign = |hello: &[u8], _| [hello, hmac::sign(&key, &[&[0], hello].concat()).as_ref()].concat();
    let (mut dialler, acceptor) = ebb_fuzz::loopback();
    dialler.write_all(&ebb_fuzz::framed(input, sign)).unwrap();
    dialler.shutdown(Shutdown::Write).unwrap();
    acceptor.set_nonblocking(true).unwrap();
    let endpoint = Endpoint::new(ClusterId(1), MemberId(2), BootId(3), KEY);
    let accepted = RUNTIME.block_on(async { endpoint.accept(acceptor.try_into().unwrap()).await });
    assert!(accepted.is_err());
});
