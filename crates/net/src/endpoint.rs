//! The one place where a process dials and accepts its peers.

pub(crate) mod guests;

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::guests::TokenId;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::{BootId, ClusterId, MemberId};
use ebb_tls::{Established, Holder, Keyring};
use rustix::net::SendFlags;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};

use crate::cuts::CutsFile;
use crate::error::NetError;
use crate::hello::{Hello, Party};
use crate::link::connect_locally;
use crate::liveness::{Monitor, Paths};
use crate::{Channel, FrameReader, FrameWriter, Gate, Handshake, Socket, Stream};

/// The first byte of a peer's connection, before TLS. No client begins with it.
pub const MAGIC: u8 = 0xEB;
/// Stands for whoever holds the peer key but isn't a member.
pub const OPERATOR: MemberId = MemberId(0);
/// Stands for any gateway.
pub const GATEWAY: MemberId = MemberId(u32::MAX);

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Endpoint {
    party: Arc<Party>,
    keyring: Keyring,
    cuts: Option<Arc<CutsFile>>,
    /// Where a member listens.
    own_ip: Option<IpAddr>,
    paths: Arc<Paths>,
    /// It is a guest, and its key is this token's.
    token: Option<TokenId>,
}

/// A connection whose ends have yet to say hello.
struct Opening {
    stream: Stream,
    /// Whom the other end's certificate names. `None` on a Unix socket.
    certified: Option<Holder>,
    binding: [u8; 32],
}

impl Opening {
    fn local(stream: UnixStream) -> Result<Self, NetError> {
        Ok(Self {
            stream: Stream::new(Socket::plain(stream.into_std()?))?,
            certified: None,
            binding: [0; 32],
        })
    }

    fn secure(
        stream: TcpStream,
        Established { session, binding }: Established,
        monitor: Monitor,
    ) -> Result<Self, NetError> {
        let certified = Some(session.peer.clone().ok_or(ebb_tls::Refusal::Unknown)?);
        let socket = Socket { monitor: Some(Arc::new(monitor)), ..Socket::plain(stream.into_std()?) };
        Ok(Self { stream: Stream::new(socket.under(session))?, certified, binding })
    }

    fn into_stream(self, channel: Channel) -> Result<Stream, NetError> {
        if let Socket { monitor: Some(monitor), descriptor, .. } = self.stream.socket() {
            monitor.limit_silence(descriptor, channel)?;
        }
        Ok(self.stream)
    }
}

impl Endpoint {
    pub fn new(
        cluster: ClusterId,
        member: MemberId,
        boot: BootId,
        peer_key: &str,
        keyring: &Keyring,
    ) -> Self {
        let party = Arc::new(Party::new(cluster, member, boot, peer_key));
        Self { party, keyring: keyring.clone(), cuts: None, own_ip: None, paths: Arc::default(), token: None }
    }

    pub fn for_member(launch: &MemberLaunch, boot: BootId, keyring: &Keyring) -> Self {
        let endpoint = Self::new(launch.cluster, launch.member, boot, &launch.peer_key, keyring);
        endpoint.with_cuts_beside(&launch.directory).only_from(launch.address.ip())
    }

    /// Dials only while this machine has this address. A copy of a running machine has the same boot ids and high-water
    /// marks, so peers can't tell it from the original. It has no connection and can't be dialled, so this shuts it
    /// out.
    pub fn only_from(self, ip: IpAddr) -> Self {
        Self { own_ip: Some(ip), ..self }
    }

    pub fn with_cuts_beside(self, directory: &Path) -> Self {
        Self { cuts: Some(CutsFile::beside(directory)), ..self }
    }

    pub fn member(&self) -> MemberId {
        self.party.member
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// Connects, and fails unless that very member of this cluster listens there. Gives up in 3 s.
    pub async fn dial(
        &self,
        member: MemberId,
        address: SocketAddr,
        channel: Channel,
    ) -> Result<(Handshake, Stream), NetError> {
        in_time(async {
            self.gate(member).opened().await;
            if let Some(token) = self.token {
                return self.dial_as_guest(token, member, address, channel).await;
            }
            if let Some(link) = self.dial_locally(member, address, channel).await {
                return Ok(link);
            }
            let (mut stream, mut monitor) = self.connect(address).await?;
            if channel.may_be_local()
                && (address.ip().is_loopback() || address.ip() == stream.local_addr()?.ip())
            {
                // The port outlives its member, which may not have started yet. Once it has, it closes this connection.
                stream.shutdown().await?;
                monitor.note_read(&stream.read(&mut [0]).await);
                if let Some(link) = self.dial_locally(member, address, channel).await {
                    return Ok(link);
                }
                (stream, monitor) = self.connect(address).await?;
            }
            rustix::net::send(&stream, &[MAGIC], SendFlags::MORE | SendFlags::NOSIGNAL)
                .map_err(std::io::Error::from)?;
            let established = ebb_tls::connect(&mut stream, &self.keyring.current().to_peers).await?;
            self.introduce(Opening::secure(stream, established, monitor)?, member, channel).await
        })
        .await
    }

    /// The same, for a caller that watches the socket itself.
    pub async fn dial_link(
        &self,
        member: MemberId,
        address: SocketAddr,
        channel: Channel,
    ) -> Result<(Handshake, Socket), NetError> {
        self.dial(member, address, channel).await.map(|(peer, stream)| (peer, stream.into_socket()))
    }

    async fn dial_locally(
        &self,
        member: MemberId,
        address: SocketAddr,
        channel: Channel,
    ) -> Option<(Handshake, Stream)> {
        let stream = channel.may_be_local().then(|| connect_locally(address))?.await.ok()?;
        self.check_own_address().ok()?;
        self.keyring.current();
        self.introduce(Opening::local(stream).ok()?, member, channel).await.ok()
    }

    async fn introduce(
        &self,
        mut opening: Opening,
        member: MemberId,
        channel: Channel,
    ) -> Result<(Handshake, Stream), NetError> {
        self.say_hello(&mut opening, member, channel).await?;
        match self.hear_hello(&mut opening).await? {
            peer if peer.member == member => Ok((peer, opening.into_stream(channel)?)),
            _ => Err(NetError::Refused("the peer is another member")),
        }
    }

    async fn welcome(&self, mut opening: Opening) -> Result<(Handshake, Stream), NetError> {
        let peer = self.hear_hello(&mut opening).await?;
        let gate = self.gate(peer.member);
        gate.reversed().opened().await;
        gate.opened().await;
        self.say_hello(&mut opening, peer.member, peer.channel).await?;
        Ok((peer, opening.into_stream(peer.channel)?))
    }

    async fn say_hello(&self, opening: &mut Opening, to: MemberId, channel: Channel) -> Result<(), NetError> {
        let holder = self.keyring.last().identity.certificates.holder.clone();
        self.party.hello(to, channel, holder, &opening.binding).send(&mut opening.stream).await
    }

    async fn hear_hello(&self, opening: &mut Opening) -> Result<Handshake, NetError> {
        let hello = Hello::receive(&mut opening.stream).await?;
        self.party.check(&hello, &opening.binding)?;
        let holder = opening.certified.as_ref().unwrap_or(&hello.holder).clone();
        self.keyring.admit(holder, &opening.stream.clone().into_socket().descriptor)?;
        Ok(hello.sender())
    }

    /// Connects to another gateway, at its clients' port.
    pub async fn dial_gateway(&self, address: SocketAddr) -> Result<Stream, NetError> {
        let ((mut stream, monitor), configs) = (self.connect(address).await?, self.keyring.current());
        let established = ebb_tls::connect(&mut stream, &configs.to_peers).await?;
        established.session.peer.iter().try_for_each(|holder| configs.identity.trust.check(holder))?;
        Opening::secure(stream, established, monitor)?.into_stream(Channel::Gateway)
    }

    async fn connect(&self, address: SocketAddr) -> Result<(TcpStream, Monitor), NetError> {
        let (stream, monitor) = self.paths.connect(address).await?;
        self.check_own_address()?;
        stream.set_nodelay(true)?;
        Ok((stream, monitor))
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

    /// Takes a connection whose first byte, still unread, is [`MAGIC`]. Gives up in 3 s.
    pub async fn accept(&self, mut stream: TcpStream) -> Result<(Handshake, Stream), NetError> {
        in_time(async {
            stream.set_nodelay(true)?;
            stream.read_u8().await?;
            let established = ebb_tls::accept(&mut stream, &self.keyring.current().for_peers).await?;
            self.welcome(Opening::secure(stream, established, Monitor::accepted())?).await
        })
        .await
    }

    /// The same for a connection from a [`LocalListener`](crate::LocalListener).
    pub async fn accept_local(&self, stream: UnixStream) -> Result<(Handshake, Stream), NetError> {
        in_time(self.welcome(Opening::local(stream)?)).await
    }

    /// The way from this process to a peer.
    pub fn gate(&self, to: MemberId) -> Gate {
        Gate { file: self.cuts.clone(), from: self.member(), to }
    }

    /// What `ebb chaos slow` adds to each of this member's syncs.
    pub fn disk_drag(&self) -> Duration {
        self.gate(self.member()).disk_drag()
    }

    pub fn framed(&self, peer: MemberId, stream: Stream) -> (FrameReader<Stream>, FrameWriter<Stream>) {
        (FrameReader::new(stream.clone()), FrameWriter::new(stream, self.gate(peer)))
    }
}

/// A handshake's state has several kilobytes. In a box, it doesn't stay in the task of a link that lasts.
pub(crate) fn in_time<T>(
    handshake: impl Future<Output = Result<T, NetError>>,
) -> impl Future<Output = Result<T, NetError>> {
    let handshake = Box::pin(handshake);
    async { tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| NetError::TimedOut)? }
}
