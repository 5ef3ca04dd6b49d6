//! The folder that holds an installation's state, and the credentials kept in it.

use std::{
    fs::{self, DirBuilder},
    io,
    net::SocketAddr,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use ebb_protocol::{Lineage, format::Format};

use crate::{Error, ErrorKind, Result};

/// ```text
/// orchestrator.pid
/// stamp-*                 shows whether the home is a copy
/// token                   an admin's token, and the authority's certificate
/// recovery                the key bundle: a copy of it rebuilds a lost control machine
/// identity.json           this controller's key and certificates
/// clients.pem             only if a person put it here: the certificate and key that this machine shows to clients
/// remote                  only after `ebb connect`: the URL of an orchestrator on another machine
/// viewer-key              opens the web page and metrics, and nothing else
/// controller-addresses    only if the orchestrator is replicated: where its controllers were last known to be
/// recover-NAME.json       what the last dry run of `ebb recover` showed, until the command has run
/// orchestrator/
///     address             where the API listens, kept across restarts
///     advertise           the IP address that other machines use for this one
///     store.redb          every object and the ledger, while there is one controller
///     store.headers       spare copies of its first block
///     raft/log            the same, once there are several
///     marks               a link to a folder in memory, by which a controller tells an old copy of that log
///     progress            the bytes that each cluster had copied when it last answered
///     converting          only until `ebb up --convert` has finished
///     old-token  tls.pem  only in a home of an earlier release: its token, and the API's certificate for that
///     lock  orchestrator.log
/// controllers/N/          a home like this one for each further controller on this machine
/// releases/               the programs of the latest upgrade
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

    /// Makes durable what a person may have copied here: the home's own files, its programs, and the folder `also`.
    pub fn sync_found(&self, also: Option<&Path>) -> io::Result<()> {
        ebb_files::sync_found(&self.root, |path| {
            let is_part = path.parent() == Some(&self.root) && !path.is_file();
            is_part && !path.ends_with("releases") && Some(path) != also || path == self.orchestrator_log()
        })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn orchestrator_pid(&self) -> PathBuf {
        self.root.join("orchestrator.pid")
    }

    pub fn shown_recovery(&self, cluster: &str) -> PathBuf {
        self.root.join(format!("recover-{cluster}.json"))
    }

    pub fn token_file(&self) -> PathBuf {
        self.root.join("token")
    }

    pub fn key_bundle(&self) -> PathBuf {
        self.root.join("recovery")
    }

    pub fn old_token_file(&self) -> PathBuf {
        self.orchestrator_dir().join("old-token")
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

    pub fn conversion_note(&self) -> PathBuf {
        self.orchestrator_dir().join("converting")
    }

    /// The format that a controller's keys name, which a finalize raises. `None` if they are missing or unreadable.
    pub fn first_format(&self) -> Option<Format> {
        if self.key_bundle().exists() {
            return Some(ebb_tls::Authority::read(&self.key_bundle()).ok()?.first_format);
        }
        match Credentials::read(&self.token_file()) {
            Ok(token) => token.is_old().then_some(0),
            // A person may have removed the keys, and left the store.
            Err(_) if self.store_file().exists() || self.raft_log().exists() => {
                Some(ebb_tls::Identity::read(&self.root).ok()?.certificates.first_format)
            }
            Err(_) => None,
        }
    }

    fn copy_note(&self) -> PathBuf {
        self.orchestrator_dir().join("from-copy")
    }

    /// A note that can't be read says the most.
    pub fn noted_copy(&self) -> Option<crate::Copied> {
        let read = || serde_json::from_slice(&std::fs::read(self.copy_note()).ok()?).ok();
        self.copy_note().exists().then(|| read().unwrap_or(crate::Copied::Anything))
    }

    pub fn note_copy(&self, copied: Option<crate::Copied>) -> io::Result<()> {
        let note = self.copy_note();
        match copied {
            Some(copied) => ebb_files::replace(&note, &serde_json::to_vec(&copied)?),
            None if note.exists() => {
                std::fs::remove_file(&note).and_then(|()| ebb_files::sync_folder_of(&note))
            }
            None => Ok(()),
        }
    }

    pub fn advertise_file(&self) -> PathBuf {
        self.orchestrator_dir().join("advertise")
    }

    pub fn high_water_link(&self) -> PathBuf {
        self.orchestrator_dir().join("marks")
    }

    pub fn raft_log(&self) -> PathBuf {
        self.orchestrator_dir().join("raft").join("log")
    }

    pub fn controller_list(&self) -> ControllerList {
        ControllerList::in_folder(&self.root)
    }

    pub fn controllers_dir(&self) -> PathBuf {
        self.root.join("controllers")
    }

    /// The home of this machine's controller with that number. The first has this home itself.
    pub fn of_controller(&self, number: usize) -> Home {
        match number {
            1 => self.clone(),
            _ => Home { root: self.controllers_dir().join(number.to_string()) },
        }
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

/// A file with the controllers' addresses, by which a process that starts finds them when its own URL is dead.
#[derive(Clone, Debug)]
pub struct ControllerList {
    path: PathBuf,
    is_read_only: bool,
}

const LINEAGE_MARK: &str = ", lineage ";
const CHECKSUM_MARK: &str = ", checksum ";

/// It comes before the note. Release 0.4.0 wrote none.
fn checksum_of(note: &str) -> String {
    match note {
        "" => String::new(),
        _ => format!("{CHECKSUM_MARK}{:016x}", xxhash_rust::xxh3::xxh3_64(note.as_bytes())),
    }
}

fn lineage_prefix(installation: u64) -> String {
    format!("{LINEAGE_MARK}of {installation:016x} is ")
}

impl ControllerList {
    pub fn in_folder(folder: &Path) -> Self {
        ControllerList { path: folder.join("controller-addresses"), is_read_only: false }
    }

    /// Writes to it then do nothing.
    pub fn read_only(self) -> Self {
        ControllerList { is_read_only: true, ..self }
    }

    pub fn read(&self) -> Vec<SocketAddr> {
        Self::parse(&self.text())
    }

    /// The highest in which a leader of this installation has answered. Another's means nothing here.
    pub fn lineage(&self, installation: u64) -> Lineage {
        let note = self.lineage_note();
        note.strip_prefix(&lineage_prefix(installation)).and_then(|it| it.trim().parse().ok()).unwrap_or(0)
    }

    /// It follows the addresses, once there has been a recovery. A damaged one would depose every controller.
    fn lineage_note(&self) -> String {
        let text = self.text();
        let (before, note) = text.split_at(text.find(LINEAGE_MARK).unwrap_or(text.len()));
        let is_damaged = before.contains(CHECKSUM_MARK) && !before.ends_with(&checksum_of(note));
        if is_damaged { String::new() } else { note.into() }
    }

    fn text(&self) -> String {
        fs::read_to_string(&self.path).unwrap_or_default()
    }

    /// Several processes may call this at once. An empty list removes the file.
    pub fn write(&self, addresses: &[SocketAddr]) -> io::Result<()> {
        self.update(addresses, || None)
    }

    /// The same, and raises the lineage.
    pub fn write_with(
        &self,
        addresses: &[SocketAddr],
        installation: u64,
        lineage: Lineage,
    ) -> io::Result<()> {
        self.update(addresses, || {
            (lineage > self.lineage(installation))
                .then(|| format!("{}{lineage}", lineage_prefix(installation)))
        })
    }

    fn update(&self, addresses: &[SocketAddr], new_note: impl Fn() -> Option<String>) -> io::Result<()> {
        if self.is_read_only {
            return Ok(());
        }
        let folder = fs::File::open(self.path.parent().expect("it is in a folder"))?;
        folder.lock()?;
        let kept = self.lineage_note();
        match (addresses, new_note()) {
            (_, None) if self.read() == addresses && self.text().contains(&checksum_of(&kept)) => Ok(()),
            ([], _) => fs::remove_file(&self.path),
            (_, note) => {
                let note = note.unwrap_or(kept);
                let text = Self::format(addresses) + &checksum_of(&note) + &note;
                ebb_files::replace(&self.path, text.as_bytes())
            }
        }
    }

    pub fn parse(text: &str) -> Vec<SocketAddr> {
        text.split(',').filter_map(|address| address.trim().parse().ok()).collect()
    }

    pub fn format(addresses: &[SocketAddr]) -> String {
        Vec::from_iter(addresses.iter().map(ToString::to_string)).join(", ")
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
    /// What a control machine's `token` has.
    pub fn first_of(authority: &ebb_tls::Authority) -> Credentials {
        Credentials {
            token: crate::RootKey(authority.root_key).first_token(),
            ca_pem: authority.certificate.clone(),
        }
    }

    /// Whether an earlier release made it.
    pub fn is_old(&self) -> bool {
        ebb_tls::installation_of(&self.ca_pem).is_none()
    }

    /// The one for which the API shows a certificate of its authority.
    pub fn server_name(&self) -> &'static str {
        if self.is_old() { ebb_tls::OLD_API_NAME } else { crate::SERVER_NAME }
    }

    /// An upgrade keeps it.
    pub fn installation(&self) -> u64 {
        ebb_tls::installation_of(&self.ca_pem)
            .unwrap_or_else(|| xxhash_rust::xxh3::xxh3_64(self.token.as_bytes()))
    }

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
        ebb_files::replace(path, self.text().as_bytes())
    }

    pub fn text(&self) -> String {
        format!("{TOKEN_PREFIX}{}\n{}", self.token, self.ca_pem)
    }
}
