//! The way round one cut link: a third member carries a gateway's link to a member, or a session to the leader.
//!
//! The gateway names the member, and gets one byte back once the relay has logged in there. From then on it is an
//! ordinary link, only longer. The relay parses none of it, and dials nothing but its own cluster's members.

use std::net::SocketAddr;

use ebb_protocol::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};

use crate::endpoint::in_time;
use crate::error::NetError;
use crate::search::Contact;
use crate::{Channel, Endpoint, FrameWriter, Socket, Stream};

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

/// Returns when either end hangs up.
pub async fn carry_session(
    endpoint: Endpoint,
    (member, near): (MemberId, Stream),
    (leader, address): Contact,
) -> Result<(), NetError> {
    let (_, far) = endpoint.dial(leader, address, Channel::RelayedSession).await?;
    let mut to_leader = FrameWriter::new(far.clone(), endpoint.gate(leader));
    to_leader.send(&member).await?;
    tokio::select! {
        ended = pass_on(near.clone(), to_leader) => ended,
        ended = pass_on(far, FrameWriter::new(near, endpoint.gate(member))) => ended,
    }
}

async fn pass_on(mut from: Stream, mut to: FrameWriter<Stream>) -> Result<(), NetError> {
    let mut bytes = vec![0; 16 << 10];
    while let count @ 1.. = from.read(&mut bytes).await? {
        to.push_encoded(&bytes[..count]);
        to.flush().await?;
    }
    Ok(())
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
