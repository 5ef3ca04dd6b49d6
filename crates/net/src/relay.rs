//! A gateway's way round one cut link: a third member carries its bytes to the member that it can't reach.
//!
//! The gateway names the member, and gets one byte back once the relay has logged in there. From then on it is an
//! ordinary link, only longer. The relay parses none of it, and dials nothing but its own cluster's members.

use std::net::SocketAddr;

use ebb_protocol::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};

use crate::endpoint::in_time;
use crate::error::NetError;
use crate::{Channel, Endpoint, Socket, Stream};

/// A link to `target`, by way of the member `relay` at this address.
pub async fn dial(
    endpoint: &Endpoint,
    (relay, address): (MemberId, SocketAddr),
    target: MemberId,
) -> Result<Socket, NetError> {
    in_time(async {
        let (_, mut stream) = endpoint.dial(relay, address, Channel::Relay).await?;
        stream.write_u32_le(target.0).await?;
        stream.read_u8().await?;
        Ok(stream.into_socket())
    })
    .await
}

/// Returns when either end hangs up, since the other may never.
pub async fn serve(
    endpoint: &Endpoint,
    mut gateway: Stream,
    address_of: impl FnOnce(MemberId) -> Option<SocketAddr>,
) -> Result<(), NetError> {
    let target = MemberId(in_time(async { Ok(gateway.read_u32_le().await?) }).await?);
    let address = address_of(target).ok_or(NetError::Refused("no such member is known"))?;
    let (_, mut member) = endpoint.dial(target, address, Channel::Gateway).await?;
    gateway.write_u8(0).await?;
    let (mut requests, mut answers) = (gateway.clone(), member.clone());
    tokio::select! {
        ended = copy(&mut requests, &mut member) => ended?,
        ended = copy(&mut answers, &mut gateway) => ended?,
    };
    Ok(())
}
