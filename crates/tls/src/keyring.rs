//! A process's view of its machine's identity, which another process renews.

use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;
use std::{fs, io};

use rustix::net::{Shutdown, shutdown};
use rustls::sign::CertifiedKey;
use tracing::warn;

use crate::configs::certified;
use crate::{Configs, Holder, Identity, Refusal};

/// In a home: a certificate and its key, which a person supplies for that machine's clients.
pub const SUPPLIED: &str = "clients.pem";
/// A copy of the last one that was good, for a process that starts while the file is wrong.
const LAST_GOOD: &str = "clients.pem.good";
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Keeps the copy of a home's supplied certificate. Fails if that is there and wrong, or can't be copied.
pub fn keep_supplied(home: &Path) -> io::Result<()> {
    let copy = home.join(LAST_GOOD);
    let pem = match fs::read_to_string(home.join(SUPPLIED)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let _ = fs::remove_file(copy);
            return Ok(());
        }
        pem => pem?,
    };
    if fs::read_to_string(&copy).is_ok_and(|kept| kept == pem) {
        return Ok(());
    }
    certified(&pem)?;
    // A home may have several gateways.
    let turn = ebb_files::open_private(&copy.with_extension("lock"))?;
    turn.lock()?;
    ebb_files::replace(&copy, pem.as_bytes())
}

/// Clones share it.
#[derive(Clone)]
pub struct Keyring(Arc<Mutex<State>>);

struct State {
    configs: Arc<Configs>,
    files: Option<Files>,
    supplied: Option<Arc<CertifiedKey>>,
    /// To be cut when their holders are forgotten.
    connections: Vec<(Holder, Weak<OwnedFd>)>,
}

struct Files {
    identity: Watched,
    supplied: Watched,
}

struct Watched {
    path: PathBuf,
    /// Its inode, size and time of change, when it was last read.
    seen: Option<(u64, u64, i64, i64)>,
}

impl Watched {
    fn has_changed(&mut self) -> bool {
        let found =
            fs::metadata(&self.path).ok().map(|it| (it.ino(), it.size(), it.ctime(), it.ctime_nsec()));
        std::mem::replace(&mut self.seen, found) != found
    }

    /// A file that is wrong is tried again when it changes. One that can't be opened, say for lack of descriptors, is
    /// tried at the next look.
    fn read<T>(&mut self, parse: impl FnOnce(&Path) -> io::Result<T>) -> Option<T> {
        let note = |error: io::Error| match error.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof | io::ErrorKind::PermissionDenied => {
                warn!("going on without the new {}: {error}", self.path.display())
            }
            _ => self.seen = None,
        };
        parse(&self.path).map_err(note).ok()
    }
}

impl Keyring {
    /// `folder` is `hosts/NAME` in a home.
    pub fn of_host(folder: &Path) -> io::Result<Self> {
        Self::open(folder, folder.ancestors().nth(2).unwrap_or(folder))
    }

    pub fn of_controller(home: &Path) -> io::Result<Self> {
        Self::open(home, home)
    }

    /// `folder` has the identity, and `home` may have a certificate for clients.
    pub fn open(folder: &Path, home: &Path) -> io::Result<Self> {
        let [mut identity, supplied] =
            [Identity::file_in(folder), home.join(SUPPLIED)].map(|path| Watched { path, seen: None });
        identity.has_changed();
        let keyring = Self::fixed(Identity::read(folder)?)?;
        keyring.state().files = Some(Files { identity, supplied });
        Ok(keyring)
    }

    /// One that follows no file.
    pub fn fixed(identity: Identity) -> io::Result<Self> {
        let configs = Configs::new(identity, None)?.into();
        Ok(Self(Arc::new(Mutex::new(State {
            configs,
            files: None,
            supplied: None,
            connections: Vec::new(),
        }))))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// As of the last look at the files.
    pub fn last(&self) -> Arc<Configs> {
        self.state().configs.clone()
    }

    /// Looks at the files first.
    pub fn current(&self) -> Arc<Configs> {
        let mut state = self.state();
        state.reload();
        state.configs.clone()
    }

    /// Notices forgotten hosts even while no connection is made.
    pub async fn keep_current(self) -> ! {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.current();
        }
    }

    /// Refuses a host that was forgotten. If it is forgotten later, the socket is shut down.
    pub fn admit(&self, peer: Holder, socket: &Arc<OwnedFd>) -> Result<(), Refusal> {
        let State { configs, connections, .. } = &mut *self.state();
        configs.identity.trust.check(&peer)?;
        if connections.len() == connections.capacity() {
            connections.retain(|(_, socket)| socket.strong_count() > 0);
            connections.reserve(connections.len());
        }
        connections.push((peer, Arc::downgrade(socket)));
        Ok(())
    }
}

impl State {
    fn reload(&mut self) {
        let Some(Files { identity, supplied }) = &mut self.files else { return };
        let (is_renewed, is_resupplied) = (identity.has_changed(), supplied.has_changed());
        if is_resupplied {
            let parse = |path: &Path| certified(&fs::read_to_string(path)?);
            let was = self.supplied.take().or_else(|| parse(&supplied.path.with_file_name(LAST_GOOD)).ok());
            let was = was.filter(|_| supplied.seen.is_some());
            self.supplied = supplied.read(parse).or(was);
            self.configs = Configs::new(self.configs.identity.clone(), self.supplied.clone())
                .expect("this identity was taken before")
                .into();
        }
        let take = |path: &Path| Configs::new(crate::json_file::read_json(path)?, self.supplied.clone());
        let Some(configs) = is_renewed.then(|| identity.read(take)).flatten() else { return };
        for (_, socket) in
            self.connections.extract_if(.., |(peer, _)| configs.identity.trust.check(peer).is_err())
        {
            let _ = socket.upgrade().map(|socket| shutdown(socket, Shutdown::Both));
        }
        self.configs = configs.into();
    }
}
