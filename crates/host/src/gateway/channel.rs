//! A Unix socket from a gateway to its successor. Each message is a descriptor, a cluster's name and some bytes, after
//! a head with the format and the two lengths. All calls block.

use std::io::{IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut};
use ebb_protocol::format;
use rustix::io::retry_on_intr;
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recv, recvmsg, sendmsg,
};
use rustix::process::{Signal, kill_process};

const HEAD_BYTES: usize = 1 + 4 + 4;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(1));
/// Set in the byte with which a successor says that it is ready, unless it is of release 0.6.0 or before.
const TAKES_BLOCKED_SIGNALS: u8 = 0x80;
/// A receiver that reads nothing for this long has hung.
const SENT_WITHIN: Duration = Duration::from_secs(60);

pub(super) struct Channel(UnixStream);

impl From<OwnedFd> for Channel {
    fn from(end: OwnedFd) -> Self {
        Channel(end.into())
    }
}

impl From<Channel> for OwnedFd {
    fn from(channel: Channel) -> Self {
        channel.0.into()
    }
}

impl Channel {
    pub fn pair() -> Result<(Channel, OwnedFd)> {
        let (own, other) = UnixStream::pair()?;
        [&own, &other].iter().try_for_each(|end| end.set_write_timeout(Some(SENT_WITHIN)))?;
        Ok((Channel(own), other.into()))
    }

    pub fn send(&self, descriptor: &OwnedFd, cluster: &str, body: &[u8]) -> Result<()> {
        let mut message = vec![format::committed()];
        message.put_u32_le(cluster.len().try_into()?);
        message.put_u32_le(body.len().try_into()?);
        message.extend(cluster.as_bytes().iter().chain(body));

        let (descriptors, mut space) = ([descriptor.as_fd()], [MaybeUninit::uninit(); CONTROL_BYTES]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let sent =
            retry_on_intr(|| sendmsg(&self.0, &[IoSlice::new(&message)], &mut control, SendFlags::NOSIGNAL))?;
        Ok((&self.0).write_all(&message[sent..])?)
    }

    /// Kills a sender whose format is too old, and returns whether it did. Such a gateway can reach no member any more,
    /// and would hold its ports for good.
    pub fn end_if_too_old(&self) -> Result<bool> {
        let mut written = [0];
        let (count, _) = retry_on_intr(|| recv(&self.0, &mut written, RecvFlags::PEEK))?;
        if count == 0 || written[0] >= *format::build().formats.start() {
            return Ok(false);
        }
        kill_process(socket_peercred(&self.0)?.pid, Signal::KILL)?;
        // Its lock and its listeners stay open for as long as they lie in the socket.
        std::io::copy(&mut &self.0, &mut std::io::sink())?;
        Ok(true)
    }

    /// `None` once the sender has ended.
    pub fn receive(&self) -> Result<Option<(OwnedFd, String, Vec<u8>)>> {
        let (mut head, mut space) = ([0; HEAD_BYTES], [MaybeUninit::uninit(); CONTROL_BYTES]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let read =
            || recvmsg(&self.0, &mut [IoSliceMut::new(&mut head)], &mut control, RecvFlags::CMSG_CLOEXEC);
        let count = retry_on_intr(read)?.bytes;
        if count == 0 {
            return Ok(None);
        }
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        (&self.0).read_exact(&mut head[count..])?;
        let mut head = &head[..];
        ensure!(format::build().formats.contains(&head.get_u8()), "the gateway before writes another format");
        let [mut cluster, mut body] = [(); 2].map(|()| vec![0; head.get_u32_le() as usize]);
        (&self.0).read_exact(&mut cluster)?;
        (&self.0).read_exact(&mut body)?;
        Ok(Some((descriptor.context("too many files are open")?, String::from_utf8(cluster)?, body)))
    }

    pub fn say_ready(&self) -> Result<()> {
        Ok((&self.0).write_all(&[format::committed() | TAKES_BLOCKED_SIGNALS])?)
    }

    /// Returns whether the successor's program, as a local gateway, obeys signals that are blocked as it starts.
    pub fn await_ready(&self) -> Result<bool> {
        let mut said = [0];
        (&self.0).read_exact(&mut said)?;
        Ok(said[0] & TAKES_BLOCKED_SIGNALS != 0)
    }
}
