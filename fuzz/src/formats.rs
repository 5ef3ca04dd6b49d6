//! What the targets of files and messages share.

#[path = "../../crates/storage/tests/storage/support.rs"]
pub mod storage;

use std::net::{TcpListener, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use ebb_protocol::ShardId;
use ebb_protocol::store::Store;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A checksummed block, as `ebb_files::block` lays it out.
pub fn storage_value(body: &[u8]) -> Vec<u8> {
    let (format, length) = (1u32.to_le_bytes(), (body.len() as u32).to_le_bytes());
    [&format[..], &length, &xxh3_64_with_seed(body, 1).to_le_bytes(), body].concat()
}

/// Both ends close with a reset, or a run would use up the machine's ports.
pub fn loopback() -> (TcpStream, TcpStream) {
    static LISTENER: LazyLock<TcpListener> = LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());
    let ends = (TcpStream::connect(LISTENER.local_addr().unwrap()).unwrap(), LISTENER.accept().unwrap().0);
    for end in [&ends.0, &ends.1] {
        rustix::net::sockopt::set_socket_linger(end, Some(Duration::ZERO)).unwrap();
    }
    ends
}

/// Reads what a store says that it has. Finding damage is a fair answer.
pub fn read_everything(store: &mut impl Store, shard: ShardId) {
    store.usage(shard);
    let log = store.state(shard).log.clone();
    if log.last().index > log.base.index {
        let _ = store.entries(shard, log.base.index + 1, 1 << 20);
    }
    store.commit(shard, u64::MAX);
    if !store.state(shard).log_only {
        for key in store.scan(shard, 0, 1000).map_or(Vec::new(), |page| page.keys) {
            if store.get(shard, &key).is_err() {
                return;
            }
        }
    }
}
