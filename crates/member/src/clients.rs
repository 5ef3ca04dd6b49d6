//! Redis clients that come to the member's own port. Their gateway starts with the first of them.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use ebb_coordinator::DirectoryFile;
use ebb_gateway::server::{Access, Entrance, Gateway, Limits, Members, Role, Service};
use ebb_net::Stopwatch;
use ebb_protocol::countdowns::Overlaps;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::traffic::{ClientInfo, Inquiry};
use ebb_tls::Keyring;
use procfs::sys::kernel::random::boot_id;
use tokio::net::TcpStream;

const USERS_POLL: Duration = Duration::from_millis(500);

pub struct Clients {
    service: Service,
    members: Members,
    directory: RefCell<DirectoryFile>,
    /// When the machine booted, by the orchestrator's clock. The agent notes that while passwords overlap.
    booted: Cell<Option<Duration>>,
    overlaps: RefCell<Overlaps>,
}

impl Clients {
    pub fn start(launch: &MemberLaunch, keyring: &Keyring) -> std::io::Result<Rc<Clients>> {
        let access = Access { cluster: launch.cluster, peer_key: launch.peer_key.clone() };
        let members = Members {
            addresses: [(launch.member, launch.address)].into(),
            local: [launch.member].into(),
            ..Members::default()
        };
        let mut gateway =
            Gateway::start(Role::Member(launch.member), Limits::inside_member(), &launch.volume, keyring)?;
        let service = gateway.serve(access, Entrance::adopting(launch.address), members.clone());
        let (booted, overlaps) = Default::default();
        let clients = Rc::new(Clients {
            service,
            members,
            booted,
            overlaps,
            directory: DirectoryFile::new(launch).into(),
        });
        tokio::task::spawn_local(clients.clone().follow_users());
        Ok(clients)
    }

    pub async fn adopt(&self, stream: TcpStream, from: SocketAddr) -> std::io::Result<()> {
        self.read_users();
        self.service.adopt(stream, from).await
    }

    /// Returns once every connection is judged by the users that the agent has published.
    pub async fn catch_up(&self) {
        self.read_users();
        self.service.meter().read().await;
    }

    pub async fn list(&self) -> Vec<ClientInfo> {
        self.service.meter().inquire(&Inquiry::Clients).await.unwrap_or_default().clients
    }

    async fn follow_users(self: Rc<Self>) {
        loop {
            tokio::time::sleep(USERS_POLL).await;
            self.read_users();
        }
    }

    fn read_users(&self) {
        if let Some(directory) = self.directory.borrow_mut().read_if_changed() {
            let of_this_boot = directory.booted.filter(|(boot, _)| boot_id().is_ok_and(|own| own == *boot));
            self.booted.set(of_this_boot.map(|(_, booted)| booted));
            self.service.set_members(Members { users: directory.users, ..self.members.clone() });
        }
        let uptime = Stopwatch::start().started_at();
        let wall = self.booted.get().map(|booted| booted.saturating_add(uptime));
        self.service
            .meter()
            .end_passwords(|users| self.overlaps.borrow_mut().ended(users, wall, uptime, true));
    }
}
