//! The one place where a process dials and accepts its peers.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::{BootId, ClusterId, MemberId};
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpStream, UnixStream};

use crate::cuts::CutsFile;
use crate::handshake::Identity;
use crate::link::connect_locally;
use crate::{Channel, FrameReader, FrameWriter, Gate, Handshake, NetError};

/// Stands for whoever holds the peer key but isn't a member.
pub const OPERATOR: MemberId = MemberId(0);
/// Stands for any gateway.
pub const GATEWAY: MemberId = MemberId(u32::MAX);

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Endpoint {
    identity: Arc<Identity>,
    cuts: Option<Arc<CutsFile>>,
    /// Where a member listens.
    own_ip: Option<IpAddr>,
}

impl Endpoint {
    pub fn new(cluster: ClusterId, member: MemberId, boot: BootId, peer_key: &str) -> Self {
        Self { identity: Arc::new(Identity::new(cluster, member, boot, peer_key)), cuts: None, own_ip: None }
    }

    pub fn for_member(launch: &MemberLaunch, boot: BootId) -> Self {
        let endpoint = Self::new(launch.cluster, launch.member, boot, &launch.peer_key);
        endpoint.with_cuts_beside(&launch.directory).only_from(launch.address.ip())
    }

    /// Dials only while this machine has this address. A copy of a running machine has the same boot ids and marks, so
    /// peers can't tell it from the original. It has no connection and can't be dialled, so this shuts it out.
    pub fn only_from(self, ip: IpAddr) -> Self {
        Self { own_ip: Some(ip), ..self }
    }

    pub fn with_cuts_beside(self, directory: &Path) -> Self {
        Self { cuts: Some(Arc::new(CutsFile::beside(directory))), ..self }
    }

    pub fn member(&self) -> MemberId {
        self.identity.member
    }

    /// Connects, and fails unless that very member of this cluster listens there. Gives up in 3 s.
    pub async fn dial(
        &self,
        member: MemberId,
        address: SocketAddr,
        channel: Channel,
    ) -> Result<(Handshake, TcpStream), NetError> {
        in_time(async {
            self.gate(member).opened().await;
            let mut stream = self.connect(address).await?;
            Ok((self.identity.introduce(&mut stream, member, channel).await?, stream))
        })
        .await
    }

    /// The same for a [`LinkSocket`](crate::LinkSocket), which is a Unix socket if the member is on this machine.
    pub async fn dial_link(
        &self,
        member: MemberId,
        address: SocketAddr,
        channel: Channel,
    ) -> Result<(Handshake, OwnedFd), NetError> {
        let dial_locally = || async {
            let mut stream = connect_locally(address).await?;
            self.check_own_address()?;
            let peer = self.identity.introduce(&mut stream, member, channel).await?;
            Ok::<_, NetError>((peer, stream.into_std()?.into()))
        };
        in_time(async {
            self.gate(member).opened().await;
            if let Ok(link) = dial_locally().await {
                return Ok(link);
            }
            let mut stream = self.connect(address).await?;
            let (peer, confirmation) = self.identity.greet(&mut stream, member, channel).await?;
            // The port outlives its member, which may only now have started.
            if let Ok(link) = dial_locally().await {
                return Ok(link);
            }
            stream.write_all(&confirmation).await?;
            Ok((peer, stream.into_std()?.into()))
        })
        .await
    }

    async fn connect(&self, address: SocketAddr) -> Result<TcpStream, NetError> {
        let stream = TcpStream::connect(address).await?;
        self.check_own_address()?;
        stream.set_nodelay(true)?;
        Ok(stream)
    }

    /// After connecting, since the machine could be copied between a check and a connection. A `bind` would show nothing:
    /// with `ip_nonlocal_bind`, any address binds.
    fn check_own_address(&self) -> Result<(), NetError> {
        let Some(ip) = self.own_ip.filter(|ip| !ip.is_loopback()) else { return Ok(()) };
        if if_addrs::get_if_addrs()?.iter().any(|interface| interface.ip() == ip) {
            Ok(())
        } else {
            Err(NetError::Refused("this machine doesn't have the member's address, so it may be a copy"))
        }
    }

    /// Takes a connection whose first byte, still unread, is [`MAGIC`](crate::MAGIC). Reads nothing
    /// past the handshake. Gives up in 3 s.
    pub async fn accept(&self, mut stream: TcpStream) -> Result<(Handshake, TcpStream), NetError> {
        stream.set_nodelay(true)?;
        let peer = in_time(self.identity.receive(&mut stream, |peer| self.gate(peer))).await?;
        Ok((peer, stream))
    }

    /// The same for a connection from a [`LocalListener`](crate::LocalListener).
    pub async fn accept_local(&self, mut stream: UnixStream) -> Result<(Handshake, OwnedFd), NetError> {
        let peer = in_time(self.identity.receive(&mut stream, |peer| self.gate(peer))).await?;
        Ok((peer, stream.into_std()?.into()))
    }

    /// The way from this process to a peer.
    pub fn gate(&self, to: MemberId) -> Gate {
        Gate { file: self.cuts.clone(), from: self.member(), to }
    }

    /// What `ebb chaos slow` adds to each of this member's syncs.
    pub fn disk_drag(&self) -> Duration {
        self.gate(self.member()).disk_drag()
    }

    pub fn framed(
        &self,
        peer: MemberId,
        stream: TcpStream,
    ) -> (FrameReader<OwnedReadHalf>, FrameWriter<OwnedWriteHalf>) {
        let (source, sink) = stream.into_split();
        (FrameReader::new(source), FrameWriter::new(sink, self.gate(peer)))
    }
}

pub(crate) async fn in_time<T>(handshake: impl Future<Output = Result<T, NetError>>) -> Result<T, NetError> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| NetError::TimedOut)?
}
