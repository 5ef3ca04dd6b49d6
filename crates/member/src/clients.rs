//! Redis clients that come to the member's own port. Their gateway starts with the first of them.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use ebb_coordinator::DirectoryFile;
use ebb_gateway::server::{Access, Entrance, Gateway, Limits, Members, Role, Service};
use ebb_protocol::countdowns::Countdowns;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::traffic::{ClientInfo, Inquiry};
use ebb_protocol::users::Verifier;
use ebb_tls::Keyring;
use procfs::sys::kernel::random::boot_id;
use procfs::{Current, Uptime};
use tokio::net::TcpStream;

const USERS_POLL: Duration = Duration::from_millis(500);

pub struct Clients {
    service: Service,
    members: Members,
    directory: RefCell<DirectoryFile>,
    overlaps: RefCell<(Countdowns<Verifier>, Instant)>,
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
        let overlaps = RefCell::new((Countdowns::default(), Instant::now()));
        let clients =
            Rc::new(Clients { service, members, overlaps, directory: DirectoryFile::new(launch).into() });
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
        // A countdown begins only as the file is read.
        let mut wall = UNIX_EPOCH.elapsed().unwrap_or_default();
        if let Some(directory) = self.directory.borrow_mut().read_if_changed() {
            wall = directory.booted.and_then(orchestrators_time).unwrap_or(wall);
            self.service.set_members(Members { users: directory.users, ..self.members.clone() });
        }
        let (meter, (countdowns, began)) = (self.service.meter(), &mut *self.overlaps.borrow_mut());
        meter.end_passwords(|users| countdowns.passwords_due([users], wall, began.elapsed()));
    }
}

fn orchestrators_time((boot, booted): (String, Duration)) -> Option<Duration> {
    (boot == boot_id().ok()?).then_some(booted.checked_add(Uptime::current().ok()?.uptime_duration())?)
}
