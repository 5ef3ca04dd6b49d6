//! Warms a new copy with the keys that the shard's clients have lately read. A failure only leaves it cold.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use ebb_net::{Channel, Handshake, Stream};
use ebb_protocol::format::Feature;
use ebb_protocol::{MemberId, ShardId};
use ebb_replication::CopyRequest;
use ebb_storage::DiskCopy;
use futures::future::join_all;
use tokio::time::timeout;

use crate::member::Member;

/// The copy waits for the answers.
const PATIENCE: Duration = Duration::from_secs(1);

/// Every replica is asked, since the one that served the reads may have handed its shard over for the drain.
pub async fn warm(member: &Member, request: CopyRequest, copy: &DiskCopy) {
    if copy.is_cached() || !member.node.borrow().features().has(Feature::HotKeys) {
        return;
    }
    let others = request.replicas.into_iter().flatten().filter(|replica| *replica != member.launch.member);
    let answers =
        join_all(others.map(|replica| timeout(PATIENCE, ask(member, replica, request.shard)))).await;
    let keys: HashSet<Bytes> = answers.into_iter().flatten().flatten().flatten().collect();
    if !keys.is_empty() {
        member.node.borrow().store().warm(copy, keys);
    }
}

async fn ask(member: &Member, replica: MemberId, shard: ShardId) -> Option<Vec<Bytes>> {
    let address = member.node.borrow().routing().peer(replica)?.address?;
    let (_, stream) = member.endpoint.dial(replica, address, Channel::HotKeys).await.ok()?;
    let (mut reader, mut writer) = member.endpoint.framed(replica, stream);
    writer.send(&shard).await.ok()?;
    reader.next().await.ok()
}

pub async fn serve(member: &Member, peer: Handshake, stream: Stream) {
    let (mut reader, mut writer) = member.endpoint.framed(peer.member, stream);
    if let Ok(Ok(shard)) = timeout(PATIENCE, reader.next()).await {
        let keys = member.node.borrow().store().hot_keys(shard);
        let _ = timeout(PATIENCE, writer.send(&keys)).await;
    }
}
