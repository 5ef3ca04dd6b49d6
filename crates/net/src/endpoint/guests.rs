//! The handshake of a [guest](ebb_protocol::guests), which is apart from that of peers from its first byte on.
//!
//! Only the member shows a certificate. The guest names its token, and both then prove that they have the token's key.
//! So a guest has nothing that another port or another handshake would take.

use std::net::SocketAddr;
use std::sync::Arc;

use ebb_protocol::MemberId;
use ebb_protocol::guests::{GuestKeys, TokenId};
use ebb_tls::Established;
use rustix::net::SendFlags;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Endpoint, GATEWAY, Opening, in_time};
use crate::hello::Hello;
use crate::liveness::Monitor;
use crate::{Channel, Handshake, NetError, Socket, Stream};

/// The first byte of a guest's connection. No client begins with it.
pub const GUEST_MAGIC: u8 = 0xEC;

/// All that a guest may open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestChannel {
    Requests,
    Map,
}

impl Endpoint {
    /// Names the token whose key it was made with, if that isn't the cluster's.
    pub fn as_guest(self, token: Option<TokenId>) -> Self {
        Self { token, ..self }
    }

    pub(super) async fn dial_as_guest(
        &self,
        token: TokenId,
        member: MemberId,
        address: SocketAddr,
        channel: Channel,
    ) -> Result<(Handshake, Stream), NetError> {
        let (mut stream, monitor) = self.connect(address).await?;
        rustix::net::send(&stream, &[GUEST_MAGIC], SendFlags::MORE | SendFlags::NOSIGNAL)
            .map_err(std::io::Error::from)?;
        let established = ebb_tls::connect(&mut stream, &self.keyring.current().to_peers).await?;
        let mut opening = Opening::secure(stream, established, monitor)?;
        opening.stream.write_u64_le(token.0).await?;
        self.introduce(opening, member, channel).await
    }

    /// Takes a connection whose first byte, still unread, is [`GUEST_MAGIC`]. `admit` judges a token whose key has been
    /// proved. Gives up in 3 s.
    pub async fn accept_guest<T>(
        &self,
        mut stream: TcpStream,
        keys: &GuestKeys,
        admit: impl FnOnce(TokenId) -> Result<T, NetError>,
    ) -> Result<(T, GuestChannel, Stream), NetError> {
        in_time(async {
            stream.set_nodelay(true)?;
            stream.read_u8().await?;
            let Established { session, binding } =
                ebb_tls::accept(&mut stream, &self.keyring.current().for_guests).await?;
            let monitor = Some(Arc::new(Monitor::accepted()));
            let stream = Stream::new(Socket { monitor, ..Socket::plain(stream.into_std()?) }.under(session))?;
            let mut opening = Opening { stream, certified: None, binding };

            let token = TokenId(opening.stream.read_u64_le().await?);
            let host = Self { party: self.party.with_key(&keys.key_of(token)).into(), ..self.clone() };
            let hello = Hello::receive(&mut opening.stream).await?;
            host.party.check(&hello, &binding)?;
            let Handshake { member, channel, .. } = hello.sender();
            let opened = match (member, channel) {
                (GATEWAY, Channel::Gateway) => GuestChannel::Requests,
                (GATEWAY, Channel::Map) => GuestChannel::Map,
                _ => return Err(NetError::Refused("a gateway's token opens only requests and the map")),
            };
            let admitted = admit(token)?;
            host.say_hello(&mut opening, GATEWAY, channel).await?;
            Ok((admitted, opened, opening.into_stream(channel)?))
        })
        .await
    }
}
