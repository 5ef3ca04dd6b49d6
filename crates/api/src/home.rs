//! The folder that holds an installation's state, and the credentials kept in it.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use crate::{Error, ErrorKind, Result};

/// ```text
/// orchestrator.pid
/// token                   the API token and the CA; copy it to other machines for `ebb agent --join`
/// remote                  only after `ebb connect`: the URL of an orchestrator on another machine
/// viewer-key              opens the web page and metrics, and nothing else
/// orchestrator/
///     address             where the API listens, kept across restarts
///     store.redb          every object and the ledger
///     tls.pem             the API's certificate and key
///     lock  orchestrator.log
/// hosts/NAME/             one agent's own folder: its volumes, pods and logs
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Home {
    root: PathBuf,
}

impl Home {
    /// Makes the path absolute, and touches nothing on disk.
    pub fn new(root: impl AsRef<Path>) -> io::Result<Home> {
        Ok(Home { root: std::path::absolute(root)? })
    }

    /// The given folder, else `$EBB_HOME`, else `~/.ebb`.
    pub fn locate(given: Option<PathBuf>) -> io::Result<Home> {
        let from_env = || std::env::var_os("EBB_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
        let root = given.or_else(from_env).or_else(|| Some(std::env::home_dir()?.join(".ebb")));
        Home::new(
            root.ok_or_else(|| io::Error::other("there is no home folder; set EBB_HOME or pass --home"))?,
        )
    }

    /// Creates the folders that are missing, for their owner only.
    pub fn create(&self) -> io::Result<()> {
        let mut builder = DirBuilder::new();
        builder.recursive(true).mode(0o700);
        builder.create(self.orchestrator_dir())?;
        builder.create(self.hosts_dir())
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn orchestrator_pid(&self) -> PathBuf {
        self.root.join("orchestrator.pid")
    }

    pub fn token_file(&self) -> PathBuf {
        self.root.join("token")
    }

    pub fn remote_file(&self) -> PathBuf {
        self.root.join("remote")
    }

    pub fn viewer_key_file(&self) -> PathBuf {
        self.root.join("viewer-key")
    }

    pub fn orchestrator_dir(&self) -> PathBuf {
        self.root.join("orchestrator")
    }

    /// Holds `IP:PORT`.
    pub fn address_file(&self) -> PathBuf {
        self.orchestrator_dir().join("address")
    }

    pub fn store_file(&self) -> PathBuf {
        self.orchestrator_dir().join("store.redb")
    }

    pub fn tls_file(&self) -> PathBuf {
        self.orchestrator_dir().join("tls.pem")
    }

    /// Locked (`flock`) for as long as the orchestrator runs, which tells a live one from a stale pid file.
    pub fn orchestrator_lock(&self) -> PathBuf {
        self.orchestrator_dir().join("lock")
    }

    pub fn orchestrator_log(&self) -> PathBuf {
        self.orchestrator_dir().join("orchestrator.log")
    }

    pub fn hosts_dir(&self) -> PathBuf {
        self.root.join("hosts")
    }

    /// `host` must have passed [`crate::validate_name`].
    pub fn host_dir(&self, host: &str) -> PathBuf {
        self.hosts_dir().join(host)
    }
}

/// What a client needs to trust the orchestrator and be trusted by it.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    pub token: String,
    pub ca_pem: String,
}

const TOKEN_PREFIX: &str = "ebb-token-v1 ";

impl Credentials {
    pub fn read(path: &Path) -> Result<Credentials> {
        let text = fs::read_to_string(path).map_err(|error| {
            let message =
                format!("cannot read the token file {}: {error}; `ebb up` creates it", path.display());
            Error::new(ErrorKind::Unreachable, message)
        })?;
        let parts = text.strip_prefix(TOKEN_PREFIX).and_then(|rest| rest.split_once('\n'));
        let (token, ca_pem) = parts.ok_or_else(|| {
            let shown = path.display();
            let message =
                format!("{shown} is not an Ebb token file; copy `token` from the orchestrator's home");
            Error::new(ErrorKind::Unauthorized, message)
        })?;
        Ok(Credentials { token: token.trim().into(), ca_pem: ca_pem.into() })
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        ebb_files::replace(path, format!("{TOKEN_PREFIX}{}\n{}", self.token, self.ca_pem).as_bytes())
    }
}
