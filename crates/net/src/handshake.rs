//! Three messages of fixed sizes, so that nothing past them is read, each ending in an HMAC-SHA256.
//!
//! 1. The dialler's hello says who it is and whom it wants, with a nonce. Without the key it is
//!    answered by nothing at all.
//! 2. The acceptor's welcome adds its boot id and nonce, and signs both messages.
//! 3. The dialler signs both in turn, which shows that the hello wasn't a replay.
//!
//! | Message | Fields, little-endian, with their bytes |
//! | --- | --- |
//! | Hello | [`MAGIC`] 1, version 1, committed format 1, newest format 1, channel 1, cluster 8, wanted member 4, own member 4, boot 8, nonce 16, tag 32 |
//! | Welcome | boot 8, nonce 16, tag 32 |
//! | Confirmation | tag 32 |
//!
//! A tag covers the step's number and everything said so far. What follows is neither encrypted nor signed.

use bytes::{Buf, BufMut};
use ebb_protocol::{BootId, ClusterId, MemberId, format};
use ring::hmac;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Gate, NetError};

/// The first byte of a peer's connection. No RESP request or inline command begins with it.
pub const MAGIC: u8 = 0xEB;

const VERSION: u8 = 6;
const NONCE_BYTES: usize = 16;
const TAG_BYTES: usize = 32;
const HELLO_BYTES: usize = 5 + 8 + 4 + 4 + 8 + NONCE_BYTES;
const WELCOME_BYTES: usize = 8 + NONCE_BYTES;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Shard,
    Copy,
    Session,
    Raft,
    Admin,
    /// One question to one member about its own part in the quorum, leader or no leader.
    Direct,
    /// The member sends its metrics and hangs up.
    Metrics,
    /// A gateway's requests, and their answers.
    Gateway,
    /// The member tells a gateway who leads each shard.
    Map,
    /// Each side sends the highest lineage that it has heard of.
    Lineage,
    /// The member says which copies it holds, and hangs up.
    Survey,
    /// The member carries a gateway's link to another member.
    Relay,
    /// `ebb recover` sends the epochs that it revokes. The member says for how long it has kept them.
    Revoke,
    /// Cuts, uploads and restores.
    Backup,
}

impl Channel {
    const ALL: [Self; 14] = [
        Self::Shard,
        Self::Copy,
        Self::Session,
        Self::Raft,
        Self::Admin,
        Self::Direct,
        Self::Metrics,
        Self::Gateway,
        Self::Map,
        Self::Lineage,
        Self::Survey,
        Self::Relay,
        Self::Revoke,
        Self::Backup,
    ];
}

/// The other side, as it proved itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handshake {
    pub member: MemberId,
    pub boot: BootId,
    pub channel: Channel,
}

/// Keeps one message's tag from standing in for another's.
#[derive(Clone, Copy)]
enum Step {
    Hello,
    Welcome,
    Confirm,
}

pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub member: MemberId,
    pub boot: BootId,
    key: hmac::Key,
}

impl Identity {
    pub fn new(cluster: ClusterId, member: MemberId, boot: BootId, peer_key: &str) -> Self {
        Self { cluster, member, boot, key: hmac::Key::new(hmac::HMAC_SHA256, peer_key.as_bytes()) }
    }

    pub async fn introduce(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        member: MemberId,
        channel: Channel,
    ) -> Result<Handshake, NetError> {
        let (peer, confirmation) = self.greet(stream, member, channel).await?;
        stream.write_all(&confirmation).await?;
        Ok(peer)
    }

    /// The first two steps. The acceptor makes no use of the connection until it gets the confirmation.
    pub async fn greet(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        member: MemberId,
        channel: Channel,
    ) -> Result<(Handshake, Vec<u8>), NetError> {
        let hello = self.hello(member, channel);
        stream.write_all(&self.signed(Step::Hello, &[], &hello)).await?;

        let welcome = self.read_signed(stream, Step::Welcome, &hello, WELCOME_BYTES).await?;
        let boot = BootId(welcome.as_slice().get_u64_le());
        Ok((Handshake { member, boot, channel }, self.signed(Step::Confirm, &[hello, welcome].concat(), &[])))
    }

    pub async fn receive(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        gate_to: impl Fn(MemberId) -> Gate,
    ) -> Result<Handshake, NetError> {
        let hello = self.read_signed(stream, Step::Hello, &[], HELLO_BYTES).await?;
        let peer = self.check_hello(&hello)?;
        let gate = gate_to(peer.member);
        gate.reversed().opened().await;
        gate.opened().await;

        let welcome = self.boot_and_nonce();
        stream.write_all(&self.signed(Step::Welcome, &hello, &welcome)).await?;
        self.read_signed(stream, Step::Confirm, &[hello, welcome].concat(), 0).await?;
        Ok(peer)
    }

    fn hello(&self, member: MemberId, channel: Channel) -> Vec<u8> {
        let mut hello =
            vec![MAGIC, VERSION, format::committed(), *format::build().formats.end(), channel as u8];
        hello.put_u64_le(self.cluster.0);
        hello.put_u32_le(member.0);
        hello.put_u32_le(self.member.0);
        hello.extend(self.boot_and_nonce());
        hello
    }

    fn check_hello(&self, mut hello: &[u8]) -> Result<Handshake, NetError> {
        if (hello.get_u8(), hello.get_u8()) != (MAGIC, VERSION) {
            return Err(NetError::Refused("the peer speaks another version"));
        }
        let (writes, reads) = (hello.get_u8(), hello.get_u8());
        if !format::build().formats.contains(&writes) || reads < format::committed() {
            return Err(NetError::Refused("one side has missed an upgrade that is final"));
        }
        let channel = Channel::ALL.get(usize::from(hello.get_u8()));
        let channel = *channel.ok_or(NetError::Refused("the peer asks for an unknown channel"))?;
        if ClusterId(hello.get_u64_le()) != self.cluster {
            return Err(NetError::Refused("the peer belongs to another cluster"));
        }
        if MemberId(hello.get_u32_le()) != self.member {
            return Err(NetError::Refused("the peer wants another member"));
        }
        Ok(Handshake { member: MemberId(hello.get_u32_le()), boot: BootId(hello.get_u64_le()), channel })
    }

    fn boot_and_nonce(&self) -> Vec<u8> {
        [&self.boot.0.to_le_bytes()[..], &rand::random::<[u8; NONCE_BYTES]>()].concat()
    }

    fn signed(&self, step: Step, earlier: &[u8], body: &[u8]) -> Vec<u8> {
        [body, hmac::sign(&self.key, &transcript(step, earlier, body)).as_ref()].concat()
    }

    async fn read_signed(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        step: Step,
        earlier: &[u8],
        body_bytes: usize,
    ) -> Result<Vec<u8>, NetError> {
        let mut body = vec![0; body_bytes + TAG_BYTES];
        stream.read_exact(&mut body).await.map_err(|_| NetError::Declined)?;
        let tag = body.split_off(body_bytes);
        hmac::verify(&self.key, &transcript(step, earlier, &body), &tag)
            .map_err(|_| NetError::Refused("the peer doesn't have this cluster's key"))?;
        Ok(body)
    }
}

fn transcript(step: Step, earlier: &[u8], body: &[u8]) -> Vec<u8> {
    [&[step as u8], earlier, body].concat()
}

#[cfg(test)]
ebb_pins::pin! {
    "the channels, in order": format!("{:?}", Channel::ALL).into_bytes();
    "a tag": Identity::new(ClusterId(1), MemberId(2), BootId(3), "key").signed(Step::Confirm, b"earlier", b"");
    "a hello, less its nonce": {
        let hello = Identity::new(ClusterId(1), MemberId(2), BootId(3), "key").hello(MemberId(4), Channel::Map);
        hello[..HELLO_BYTES - NONCE_BYTES].to_vec()
    };
}
