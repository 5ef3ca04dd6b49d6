//! Gateways on applications' machines. Each link lasts for as long as the agent lists its token as valid.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::OnceLock;
use std::time::Duration;

use ebb_coordinator::DirectoryFile;
use ebb_gateway::wire::Forward;
use ebb_net::{GuestChannel, NetError, Place, Stopwatch, open_file_limit};
use ebb_protocol::countdowns::Credential;
use ebb_protocol::guests::{GuestKeys, Rights, TokenId};
use ebb_protocol::launch::{Directory, MemberLaunch};
use ebb_resp::Request;
use procfs::sys::kernel::random::boot_id;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_local;
use tracing::debug;

use crate::clients::Clients;
use crate::core::{Guest, LinkId, Malformed};
use crate::member::{Core, Member};
use crate::{gateways, map_feed};

const TOKENS_POLL: Duration = Duration::from_millis(500);
const ENDED: NetError = NetError::Refused("the gateway's token is not valid here");

/// The old passwords and the tokens that the member must refuse.
pub fn ended_by_now(directory: &Directory) -> BTreeSet<Credential> {
    // A look that fails for lack of descriptors is tried again.
    static BOOT: OnceLock<String> = OnceLock::new();
    let boot = BOOT.get().or_else(|| boot_id().ok().map(|id| BOOT.get_or_init(|| id)));
    directory.ended(boot.map_or("", String::as_str), Stopwatch::start().started_at())
}

pub struct Guests {
    keys: GuestKeys,
    directory: RefCell<DirectoryFile>,
    listed: RefCell<Directory>,
    /// As of the last look.
    ended: RefCell<BTreeSet<Credential>>,
    /// The tokens that have been used, and are still valid.
    in_use: RefCell<BTreeMap<TokenId, watch::Sender<Option<Rights>>>>,
    is_following: Cell<bool>,
    /// Guests get half of the descriptors at most.
    links: Semaphore,
}

/// What lets one link's requests in.
pub struct Pass {
    guest: Guest,
    rights: watch::Receiver<Option<Rights>>,
}

impl Pass {
    pub fn submit(
        &mut self,
        core: &mut Core,
        link: LinkId,
        forward: Forward<Request>,
    ) -> Result<(), NetError> {
        let rights = self.rights.borrow().ok_or(ENDED)?;
        core.take_from_guest(link, (&mut self.guest, rights), forward)
            .map_err(|Malformed| NetError::Refused("the request breaks a limit"))
    }
}

impl Guests {
    pub fn new(launch: &MemberLaunch) -> Rc<Self> {
        let (listed, ended, in_use, is_following) = Default::default();
        Rc::new(Self {
            keys: GuestKeys::new(&launch.peer_key),
            directory: DirectoryFile::new(launch).into(),
            links: Semaphore::new((open_file_limit() / 2).min(Semaphore::MAX_PERMITS)),
            listed,
            ended,
            in_use,
            is_following,
        })
    }

    /// Reads the agent's list again. Once this returns, no request is taken by a token that the agent has struck out.
    pub fn catch_up(&self) {
        if let Some(directory) = self.directory.borrow_mut().read_if_changed() {
            self.listed.replace(directory);
        }
        self.ended.replace(ended_by_now(&self.listed.borrow()));
        self.in_use.borrow_mut().retain(|token, told| {
            let rights = self.rights_of(*token);
            told.send_if_modified(|known| std::mem::replace(known, rights) != rights);
            rights.is_some()
        });
    }

    fn rights_of(&self, id: TokenId) -> Option<Rights> {
        let users = &self.listed.borrow().users;
        users.rights_of(users.gateway_tokens.values().find(|token| token.id == id)?, &self.ended.borrow())
    }

    fn admit(self: &Rc<Self>, token: TokenId) -> Result<Pass, NetError> {
        self.catch_up();
        let rights = self.rights_of(token).ok_or(ENDED)?;
        if !self.is_following.replace(true) {
            spawn_local(self.clone().follow());
        }
        let told =
            self.in_use.borrow_mut().entry(token).or_insert(watch::Sender::new(Some(rights))).subscribe();
        Ok(Pass { guest: Guest::new(self.keys.clone(), token), rights: told })
    }

    async fn follow(self: Rc<Self>) {
        loop {
            tokio::time::sleep(TOKENS_POLL).await;
            self.catch_up();
        }
    }

    pub async fn serve(
        self: &Rc<Self>,
        member: &Rc<Member>,
        stream: TcpStream,
        place: Place,
        clients: impl Fn() -> std::io::Result<Rc<Clients>>,
    ) {
        let admit = |token| {
            let full = |_| NetError::Refused("gateways have half of this member's descriptors");
            Ok((token, self.admit(token)?, self.links.try_acquire().map_err(full)?))
        };
        let ((token, pass, _link), channel, stream) =
            match place.hold(member.endpoint.accept_guest(stream, &self.keys, admit)).await {
                Some(Ok(accepted)) => accepted,
                Some(Err(error)) => return debug!("refused a gateway: {error}"),
                None => return,
            };
        drop(place);
        let mut rights = pass.rights.clone();
        let until_ended = async move { drop(rights.wait_for(Option::is_none).await) };
        match channel {
            GuestChannel::Requests => {
                gateways::serve(member.clone(), stream.into_socket(), Some(pass), until_ended).await
            }
            GuestChannel::Map => tokio::select! {
                biased;
                () = until_ended => {}
                _ = Box::pin(map_feed::serve_guest(member, token, stream, clients)) => {}
            },
        }
    }
}
