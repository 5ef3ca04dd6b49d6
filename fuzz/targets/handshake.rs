//! What a stranger can send: a peer's TLS handshake, a hello on the Unix socket, and records in a session. No input has a
//! key, so none is let in, and nothing of it is read.

#![no_main]

use std::io::Write;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::LazyLock;

use ebb_net::Endpoint;
use ebb_protocol::{BootId, ClusterId, MemberId};
use ebb_tls::{Authority, Keyring};
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static KEYRING: LazyLock<Keyring> = LazyLock::new(|| Authority::new(1, ebb_tls::now()).keyring("a"));

fn holding(input: &[u8]) -> UnixStream {
    let (mut sender, receiver) = UnixStream::pair().unwrap();
    sender.write_all(input).and_then(|()| receiver.set_nonblocking(true)).unwrap();
    receiver
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut dialler, acceptor) = ebb_fuzz::loopback();
    dialler.write_all(input).and_then(|()| dialler.shutdown(Shutdown::Write)).unwrap();
    acceptor.set_nonblocking(true).unwrap();
    let (endpoint, configs) =
        (Endpoint::new(ClusterId(1), MemberId(2), BootId(3), "key", &KEYRING), KEYRING.last());
    RUNTIME.block_on(async {
        assert!(endpoint.accept(acceptor.try_into().unwrap()).await.is_err());
        assert!(endpoint.accept_local(holding(input).try_into().unwrap()).await.is_err());
        let (mut near, mut far) = tokio::io::duplex(1 << 16);
        let client = ebb_tls::connect(&mut near, &configs.to_peers);
        let (_, server) = tokio::try_join!(client, ebb_tls::accept(&mut far, &configs.for_clients)).unwrap();
        assert_eq!(server.session.read(holding(input), &mut Vec::new()).unwrap_or(0), 0);
    });
});
