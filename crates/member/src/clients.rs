//! Redis clients that come to the member's own port. Their gateway starts with the first of them.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use ebb_coordinator::DirectoryFile;
use ebb_gateway::server::{Access, Entrance, Gateway, Limits, Members, Role, Service};
use ebb_protocol::countdowns::Credential;
use ebb_protocol::launch::{Directory, MemberLaunch};
use ebb_protocol::traffic::{ClientInfo, Inquiry};
use ebb_tls::Keyring;
use tokio::net::TcpStream;

use crate::guests::ended_by_now;

const USERS_POLL: Duration = Duration::from_millis(500);

pub struct Clients {
    pub service: Service,
    members: Members,
    directory: RefCell<DirectoryFile>,
    listed: RefCell<Directory>,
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
        let clients = Rc::new(Clients {
            service,
            members,
            listed: RefCell::default(),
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
            self.service.set_members(Members { users: directory.users.clone(), ..self.members.clone() });
            self.listed.replace(directory);
        }
        let ended = ended_by_now(&self.listed.borrow()).into_iter();
        let passwords =
            ended.filter_map(|it| if let Credential::OldPassword(old) = it { Some(old) } else { None });
        self.service.meter().end_passwords(|_| passwords.collect());
    }
}
