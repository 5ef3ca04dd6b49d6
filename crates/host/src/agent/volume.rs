//! Volume folders: creating, labelling and destroying them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_api::{Volume, VolumeLabel};
use ebb_protocol::launch::MemberLaunch;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::Agent;
use super::host::Ended;
use crate::host_dir::{HostDir, LABEL, children};
use crate::{FORMAT, files, off_thread};

/// How soon a label is put back on a disk that was emptied or swapped.
const RECHECK: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(1);

#[derive(PartialEq, Serialize, Deserialize)]
struct LabelFile {
    format: u32,
    #[serde(flatten)]
    label: VolumeLabel,
}

/// Keeps one folder in being, with a current label.
pub(super) struct Folder {
    label: watch::Sender<VolumeLabel>,
    ended: Ended,
}

impl Folder {
    pub fn keep(agent: Arc<Agent>, label: VolumeLabel) -> Folder {
        let path = agent.dir.volumes().join(label.volume.folder_name());
        let (label, mut labels) = watch::channel(label);
        let ended = Ended::spawn(async move {
            loop {
                let turn = agent.labelling.acquire().await;
                let (path, label) = (path.clone(), labels.borrow_and_update().clone());
                if let Err(error) = off_thread(move || write_label(&path, label)).await {
                    warn!("{error:#}");
                }
                drop(turn);
                if let Ok(Err(_stopped)) = timeout(RECHECK, labels.changed()).await {
                    return;
                }
            }
        });
        Folder { label, ended }
    }

    pub fn relabel(&self, label: VolumeLabel) {
        if *self.label.borrow() != label {
            self.label.send_replace(label);
        }
    }

    pub fn stop(self) -> Ended {
        self.ended
    }
}

fn write_label(folder: &Path, label: VolumeLabel) -> Result<()> {
    let (path, wanted) = (folder.join(LABEL), LabelFile { format: FORMAT, label });
    if files::read_json::<LabelFile>(&path).is_ok_and(|present| present == wanted) {
        return Ok(());
    }
    create(folder)?;
    files::save_json(&path, &wanted)
}

/// Durably, or a power cut could take the folder and everything synced inside it.
pub(super) fn create(folder: &Path) -> Result<()> {
    if !folder.join(LABEL).exists() {
        files::create_private_dir(folder)?;
        sync(folder.parent().context("a volume has a parent")?)?;
    }
    Ok(())
}

/// Makes the folder of volumes, and the path to it from the home's parent, durable.
pub(super) fn create_root(host: &HostDir) -> Result<()> {
    if children(&host.volumes()).next().is_none() {
        files::create_private_dir(&host.volumes())?;
        host.0.ancestors().take(3).try_for_each(sync)?;
        // The user may not be allowed to read this one.
        let _ = host.0.ancestors().nth(3).map(sync);
    }
    Ok(())
}

fn sync(folder: &Path) -> Result<()> {
    let synced = File::open(folder).and_then(|folder| folder.sync_all());
    synced.with_context(|| format!("cannot sync {}", folder.display()))
}

/// Every volume on the host's disk that says whose it is.
pub(super) fn labels(host: &HostDir) -> Vec<VolumeLabel> {
    let read = |folder: PathBuf| {
        let file: LabelFile =
            files::read_json(&folder.join(LABEL)).inspect_err(|error| warn!("{error:#}")).ok()?;
        (file.format == FORMAT && folder.ends_with(file.label.volume.folder_name())).then_some(file.label)
    };
    children(&host.volumes()).filter_map(read).collect()
}

/// Removes a tombstone's folder once its `users` have ended.
pub(super) async fn destroy(agent: Arc<Agent>, volume: Volume, users: Vec<Ended>, name_is_free: bool) {
    futures::future::join_all(users.into_iter().map(Ended::wait)).await;
    loop {
        let (agent, volume) = (agent.clone(), volume.clone());
        match off_thread(move || remove(&agent, &volume, name_is_free)).await {
            Ok(()) => break,
            Err(error) => warn!("{error:#}"),
        }
        sleep(RETRY).await;
    }
    info!("removed volume {}", volume.metadata.name);
    agent.reporter.removed(volume.metadata.uid);
}

/// The folder is moved first, so that a half-removed volume is never taken for a whole one.
fn remove(agent: &Agent, volume: &Volume, name_is_free: bool) -> Result<()> {
    let Agent { dir, ports, trash, .. } = agent;
    let folder = dir.volumes().join(volume.folder_name());
    match fs::rename(&folder, trash.place_for(&volume.folder_name())?) {
        Ok(()) => sync(&dir.volumes())?,
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error).context(format!("cannot remove {}", folder.display())),
    }
    trash.empty_soon();
    files::remove_dir(&ports.memory.marks(&dir.0, volume.cluster_id, volume.member)?)?;

    let pod = dir.pod(&volume.metadata.name);
    if let Ok(launch) = files::read_json::<MemberLaunch>(&pod.launch()) {
        ports.memory.release(launch.address.port(), &folder);
    }
    if name_is_free && !pod.record().exists() {
        files::remove_dir(&pod.0)?;
    }
    Ok(())
}
