//! The epochs that `ebb recover` has told this very member are revoked. A recovery counts on the member to pass them on
//! with every grant of a lease, so they are synced before it is answered.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use ebb_files::BlockFormat;
use ebb_net::{Handshake, NetError, Stream};
use ebb_protocol::Time;
use ebb_protocol::lease::Revoked;
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::member::Member;

/// The tag ends in the format's version.
const BLOCK: BlockFormat = BlockFormat { tag: *b"Rev1", seed: 0 };

pub struct Revocations {
    path: PathBuf,
    kept: Revoked,
    since: Time,
}

impl Revocations {
    /// Comes before the member's first grant. One that has lost the file learns again from the grants that it gets.
    pub fn open(member: &Member) -> Self {
        let path = member.launch.volume.join("revoked");
        let kept = match std::fs::read(&path) {
            Ok(bytes) => BLOCK.body(&bytes).and_then(|body| postcard::from_bytes(body).ok()),
            Err(error) => (error.kind() == ErrorKind::NotFound).then(Revoked::default),
        };
        let kept = kept.unwrap_or_else(|| {
            warn!(?path, "can't read which epochs are revoked");
            Revoked::default()
        });
        member.feed().revoke(&kept);
        Self { path, kept, since: member.now() }
    }

    /// Returns for how long the member has been passing these on.
    async fn keep(&mut self, member: &Member, mut revoked: Revoked) -> io::Result<Time> {
        if !self.kept.covers(&revoked) {
            warn!(?revoked, "`ebb recover` revokes epochs");
            revoked.add(&self.kept);
            let (path, bytes) = (self.path.clone(), BLOCK.encode(&revoked));
            spawn_blocking(move || ebb_files::replace(&path, &bytes)).await??;
            member.feed().revoke(&revoked);
            (self.kept, self.since) = (revoked, member.now());
        }
        Ok(member.now() - self.since)
    }
}

pub async fn serve(
    member: &Member,
    revocations: &tokio::sync::Mutex<Revocations>,
    peer: Handshake,
    stream: Stream,
) -> Result<(), NetError> {
    let (mut reader, mut writer) = member.endpoint.framed(peer.member, stream);
    let revoked = reader.next().await?;
    let kept_for = revocations.lock().await.keep(member, revoked).await;
    writer.send(&kept_for.inspect_err(|error| warn!("can't save which epochs are revoked: {error}"))?).await
}
