//! Connections between coordinators. Each carries messages one way, after the sender's address.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_director::ClusterMap;
use ebb_net::acknowledgements::{self, Acknowledger};
use ebb_net::{Channel, FrameReader, NetError, Stream};
use ebb_protocol::MemberId;
use ebb_protocol::launch::Directory;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::directory::DirectoryFile;
use super::events::{Event, Events};
use super::shared::{Shared, Task};
use crate::quorum::{Input, PeerMessage, RaftInput};

/// Raft sends again what is dropped beyond this.
const QUEUED_MESSAGES: usize = 1024;
/// A machine that loses power closes nothing, so a connection that brings no answer is replaced.
const UNANSWERED: Duration = Duration::from_secs(3);

struct Outbound {
    queue: mpsc::Sender<PeerMessage>,
    unanswered_since: Option<Instant>,
    _task: Task,
}

pub(super) struct Peers {
    shared: Arc<Shared>,
    events: Events,
    outbound: BTreeMap<MemberId, Outbound>,
    inbound: BTreeMap<MemberId, Task>,
    file: DirectoryFile,
    directory: Directory,
    /// What peers said of themselves, which holds even while the directory is out of date.
    announced: BTreeMap<MemberId, SocketAddr>,
}

impl Peers {
    pub fn new(shared: Arc<Shared>, events: Events) -> Self {
        let mut file = DirectoryFile::new(&shared.launch);
        Self {
            directory: file.read_if_changed().unwrap_or_default(),
            announced: [(shared.launch.member, shared.launch.address)].into(),
            outbound: BTreeMap::new(),
            inbound: BTreeMap::new(),
            shared,
            events,
            file,
        }
    }

    /// The likeliest first.
    pub fn addresses(&self, member: MemberId, map: &ClusterMap) -> Vec<SocketAddr> {
        let hinted =
            self.shared.belief.borrow().known.coordinators.iter().find(|(id, _)| *id == member).copied();
        let sources = [
            self.announced.get(&member).copied(),
            self.directory.members.get(&member).copied(),
            map.address(member),
            hinted.map(|(_, address)| address),
        ];
        let mut addresses = Vec::new();
        for address in sources.into_iter().flatten() {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    /// The same, with the directory read again.
    pub fn current_addresses(&mut self, member: MemberId, map: &ClusterMap) -> Vec<SocketAddr> {
        self.directory();
        self.addresses(member, map)
    }

    pub fn announce(&mut self, member: MemberId, address: SocketAddr) {
        self.announced.insert(member, address);
    }

    pub fn heard_from(&mut self, member: MemberId) {
        if let Some(outbound) = self.outbound.get_mut(&member) {
            outbound.unanswered_since = None;
        }
    }

    pub fn send(&mut self, to: MemberId, message: PeerMessage, map: &ClusterMap) {
        let is_usable = |outbound: &Outbound| {
            !outbound.queue.is_closed()
                && outbound.unanswered_since.is_none_or(|since| since.elapsed() < UNANSWERED)
        };
        if !self.outbound.get(&to).is_some_and(is_usable) {
            self.dial(to, map);
        }
        let outbound = self.outbound.get_mut(&to).expect("it was just dialled");
        outbound.unanswered_since.get_or_insert_with(Instant::now);
        let _ = outbound.queue.try_send(message);
    }

    pub fn directory(&mut self) -> &Directory {
        if let Some(directory) = self.file.read_if_changed() {
            self.directory = directory;
        }
        &self.directory
    }

    fn dial(&mut self, member: MemberId, map: &ClusterMap) {
        let addresses = self.current_addresses(member, map);
        let (queue, messages) = mpsc::channel(QUEUED_MESSAGES);
        let task = Task::spawn(transmit(self.shared.clone(), member, addresses, messages));
        self.outbound.insert(member, Outbound { queue, unanswered_since: None, _task: task });
    }

    pub fn accept(&mut self, from: MemberId, stream: Stream) {
        let events = self.events.clone();
        let task = Task::spawn(async move {
            let source = Acknowledger::new(stream);
            tokio::select! {
                _ = receive(from, FrameReader::new(&source), &events) => {}
                _ = source.run() => {}
            }
            events.send(Event::Input(Input::Raft(RaftInput::PeerLost(from))));
        });
        self.inbound.insert(from, task);
    }
}

async fn receive(
    from: MemberId,
    mut reader: FrameReader<&Acknowledger>,
    events: &Events,
) -> Result<(), NetError> {
    events.send(Event::Announced(from, reader.next().await?));
    loop {
        events.send(Event::Input(Input::Raft(RaftInput::Peer { from, message: reader.next().await? })));
    }
}

async fn transmit(
    shared: Arc<Shared>,
    member: MemberId,
    addresses: Vec<SocketAddr>,
    mut messages: mpsc::Receiver<PeerMessage>,
) -> Result<(), NetError> {
    let channel = Channel::AcknowledgedRaft;
    let dials = addresses.into_iter().map(|address| Box::pin(shared.endpoint.dial(member, address, channel)));
    let dials: Vec<_> = dials.collect();
    if dials.is_empty() {
        return Ok(());
    }
    let ((_, stream), _) = futures::future::select_ok(dials).await?;
    let mut writer = ebb_net::FrameWriter::new(stream.clone(), shared.endpoint.gate(member));
    writer.push(&shared.launch.address)?;
    let (sending, sent) = watch::channel(());
    let send = async {
        let mut batch = Vec::new();
        while messages.recv_many(&mut batch, QUEUED_MESSAGES).await > 0 {
            batch.drain(..).try_for_each(|message| writer.push(&message))?;
            sending.send_replace(());
            writer.flush().await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = acknowledgements::expect(stream, sent) => ended,
        ended = send => ended,
    }
}
