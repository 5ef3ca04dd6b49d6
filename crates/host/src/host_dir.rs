//! One agent's own folder.

use std::fs;
use std::path::{Path, PathBuf};

use ebb_files::stamp::{Origin, Stamp};
use ebb_protocol::ClusterId;
use ebb_protocol::launch::DATA;
use ebb_protocol::recovery::SET_ASIDE;

/// Destroyed volumes stay in the folder of volumes under this prefix, since that may be a mount of its own.
pub(crate) const TRASH_PREFIX: &str = ".trash-";

/// ```text
/// agent.json  lock  log
/// identity.json           the host's key and certificates, and whom it trusts
/// volumes/MEMBER.UID/     a member's state, and label.json, which says whose it is
/// volumes/.trash-*/       destroyed volumes, while they are being removed
/// volumes/set-aside/      what is left of destroyed volumes whose copies `ebb recover` passed over
/// volumes-are-mounted     while it is here, the agent waits for a disk at volumes/
/// pods/NAME/              pod.json, launch.json, lock and log
/// clusters/ID.json        where the cluster's members listen
/// destroyed/ID            a cluster that a person destroyed
/// removed/UID             a volume whose member has left
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostDir(pub PathBuf);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PodDir(pub PathBuf);

/// While the host's folder has this file, which `ebb agent --take-over` makes, the next join asks for the name.
pub const TAKE_OVER: &str = "take-over";
pub const LABEL: &str = "label.json";

/// While a host's or a pod's folder has this file, which `ebb chaos down` makes, it isn't started.
pub const HELD_DOWN: &str = "held-down";

impl HostDir {
    pub fn settings(&self) -> PathBuf {
        self.0.join("agent.json")
    }

    pub fn lock(&self) -> PathBuf {
        self.0.join("lock")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("log")
    }

    /// Each has the host's copy of the record of requests.
    pub fn records(&self) -> [PathBuf; 2] {
        ["records.json", "records.spare"].map(|name| self.0.join(name))
    }

    pub fn volumes(&self) -> PathBuf {
        self.0.join("volumes")
    }

    /// Each volume's folder and what its stamp says, where that can be read. None of their members may be running.
    pub fn origins(&self) -> impl Iterator<Item = (PathBuf, Origin)> + use<> {
        children(&self.volumes()).filter(|folder| !crate::agent::is_trash(folder)).filter_map(|folder| {
            let data = folder.join(DATA);
            Some((folder, ebb_storage::origin_of(&data, &Stamp::read(&data).ok()?)))
        })
    }

    pub fn set_aside(&self) -> PathBuf {
        self.volumes().join(SET_ASIDE)
    }

    /// Where earlier releases put destroyed volumes. What they left there is still removed.
    pub fn old_trash(&self) -> PathBuf {
        self.0.join("trash")
    }

    pub fn destroyed(&self) -> PathBuf {
        self.0.join("destroyed")
    }

    pub fn removed(&self) -> PathBuf {
        self.0.join("removed")
    }

    pub fn clusters(&self) -> PathBuf {
        self.0.join("clusters")
    }

    pub fn directory(&self, cluster: ClusterId) -> PathBuf {
        self.clusters().join(format!("{cluster}.json"))
    }

    pub fn pod(&self, name: &str) -> PodDir {
        PodDir(self.0.join("pods").join(name))
    }

    pub fn pods(&self) -> impl Iterator<Item = PodDir> + use<> {
        children(&self.0.join("pods")).map(PodDir)
    }
}

impl PodDir {
    pub fn name(&self) -> &str {
        self.0.file_name().and_then(|name| name.to_str()).unwrap_or_default()
    }

    /// There for as long as the agent is to keep the pod running.
    pub fn record(&self) -> PathBuf {
        self.0.join("pod.json")
    }

    pub fn launch(&self) -> PathBuf {
        self.0.join("launch.json")
    }

    /// Held while the process is started, and by `ebb chaos` while it changes the volume.
    pub fn lock(&self) -> PathBuf {
        self.0.join("lock")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("log")
    }
}

/// In order of name. A missing folder has none.
pub fn children(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    paths.into_iter()
}

pub(crate) fn is_trash(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(TRASH_PREFIX.as_bytes()))
}
