//! Passes a departing member's client connections to its agent, over the socket that is its standard output.
//!
//! The agent sends [`VERSION`] to ask for them. The member sends one byte with each, and then hangs up.
//!
//! An agent that restarts has lost that socket. It connects to [`SOCKET`] instead, and is first sent the member's
//! listening socket, as if it were a connection.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use tokio::io::Interest;
use tokio::net::UnixStream;

pub const VERSION: u8 = 1;
/// In the member's folder of marks, which is private and has a short path.
pub const SOCKET: &str = "agent";

/// `login` is the client's version of RESP, or 0 if it hasn't logged in.
pub async fn send(agent: &UnixStream, connection: impl AsFd, login: u8) -> io::Result<()> {
    let attempt = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (descriptors, mut control) = ([connection.as_fd()], SendAncillaryBuffer::new(&mut space));
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(sendmsg(agent, &[IoSlice::new(&[login])], &mut control, SendFlags::NOSIGNAL)?)
    };
    agent.async_io(Interest::WRITABLE, attempt).await.map(drop)
}

/// `None` after the last, or if this process has no room for another descriptor.
pub async fn receive(member: &UnixStream) -> io::Result<Option<(OwnedFd, u8)>> {
    let attempt = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut login, mut control) = ([0], RecvAncillaryBuffer::new(&mut space));
        recvmsg(member, &mut [IoSliceMut::new(&mut login)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        let connection = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        Ok(connection.map(|connection| (connection, login[0])))
    };
    member.async_io(Interest::READABLE, attempt).await
}
