//! The first message in each direction, which says which process is at that end. TLS has by then shown which host.

use ebb_protocol::{BootId, ClusterId, MemberId, format};
use ebb_tls::Holder;
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::channel::Channel;
use crate::error::NetError;
use crate::{FrameError, Stream};

const VERSION: u8 = 6;

/// The other side, as it proved itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handshake {
    pub member: MemberId,
    pub boot: BootId,
    pub channel: Channel,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    committed_format: u8,
    newest_format: u8,
    channel: Channel,
    cluster: ClusterId,
    from: MemberId,
    to: MemberId,
    boot: BootId,
    /// On a Unix socket, whose other end is the same user, it is taken on trust.
    pub holder: Holder,
    /// The session's binding, signed with the cluster's key. A host's certificate alone opens no cluster.
    tag: [u8; 32],
}

impl Hello {
    pub fn sender(&self) -> Handshake {
        Handshake { member: self.from, boot: self.boot, channel: self.channel }
    }

    pub async fn send(&self, stream: &mut Stream) -> Result<(), NetError> {
        let body = postcard::to_stdvec(self).map_err(FrameError::from)?;
        let length = u8::try_from(body.len()).expect("a host's name is short");
        Ok(stream.write_all(&[&[VERSION, length], &body[..]].concat()).await?)
    }

    /// Reads nothing past it.
    pub async fn receive(stream: &mut Stream) -> Result<Self, NetError> {
        let [version, length] = stream.read_u16().await.map_err(|_| NetError::Declined)?.to_be_bytes();
        if version != VERSION {
            return Err(NetError::Refused("the peer speaks another version"));
        }
        let mut body = vec![0; length.into()];
        stream.read_exact(&mut body).await?;
        Ok(postcard::from_bytes(&body).map_err(FrameError::from)?)
    }
}

/// One process, as a cluster knows it.
pub(crate) struct Party {
    cluster: ClusterId,
    pub member: MemberId,
    boot: BootId,
    key: hmac::Key,
}

impl Party {
    pub fn new(cluster: ClusterId, member: MemberId, boot: BootId, peer_key: &str) -> Self {
        Self { cluster, member, boot, key: hmac::Key::new(hmac::HMAC_SHA256, peer_key.as_bytes()) }
    }

    /// The same process, to those who have this key.
    pub fn with_key(&self, key: &str) -> Self {
        Self::new(self.cluster, self.member, self.boot, key)
    }

    pub fn hello(&self, to: MemberId, channel: Channel, holder: Holder, binding: &[u8]) -> Hello {
        let tag = hmac::sign(&self.key, &signed_text(binding, self.member));
        Hello {
            committed_format: format::committed(),
            newest_format: *format::build().formats.end(),
            channel,
            cluster: self.cluster,
            from: self.member,
            to,
            boot: self.boot,
            holder,
            tag: tag.as_ref().try_into().expect("it has 256 bits"),
        }
    }

    pub fn check(&self, hello: &Hello, binding: &[u8]) -> Result<(), NetError> {
        if !format::build().formats.contains(&hello.committed_format)
            || hello.newest_format < format::committed()
        {
            return Err(NetError::Refused("one side has missed an upgrade that is final"));
        }
        if hello.cluster != self.cluster {
            return Err(NetError::Refused("the peer belongs to another cluster"));
        }
        if hello.to != self.member {
            return Err(NetError::Refused("the peer wants another member"));
        }
        hmac::verify(&self.key, &signed_text(binding, hello.from), &hello.tag)
            .map_err(|_| NetError::Refused("the peer doesn't have this cluster's key"))
    }
}

/// With the sender in it, a tag can't be sent back as the answer.
fn signed_text(binding: &[u8], sender: MemberId) -> Vec<u8> {
    [b"hello", binding, &sender.0.to_le_bytes()].concat()
}

#[cfg(test)]
ebb_pins::pin! {
    postcard: Hello;
    "a tag": {
        format::commit(2);
        let party = Party::new(ClusterId(1), MemberId(2), BootId(3), "key");
        party.hello(MemberId(4), Channel::Map, Holder::Controller, b"binding").tag.to_vec()
    };
}
