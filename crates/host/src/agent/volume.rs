//! Volume folders: creating, labelling and destroying them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ebb_agent::{Deletion, Step};
use ebb_api::{Home, Place, Reply, Request, Uid, Volume, VolumeLabel};
use ebb_protocol::ClusterId;
use ebb_protocol::launch::{MemberLaunch, TAKEN_OVER};
use ebb_protocol::recovery::SET_ASIDE;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::label;
use super::shared::{Agent, Ended};
use crate::files;
use crate::files::sync;
use crate::host_dir::{HostDir, LABEL, children};
use crate::runtime::off_thread;

/// How soon a label is put back on a disk that was emptied or swapped.
const RECHECK: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(1);
/// Well within the time for which a host whose agent restarts counts as ready.
const SYNC_PATIENCE: Duration = Duration::from_secs(2);
/// Ends the name of a folder whose deletion is still to be confirmed.
const ASIDE: &str = "aside";
/// An empty file in a folder that turned up in place of the one that was being kept, as when a disk is mounted late.
/// Its label is then brought up to date, and no longer shows that it was away.
const RETURNED: &str = "returned";

/// Keeps one folder in being, with a current label.
pub(super) struct Folder {
    label: watch::Sender<VolumeLabel>,
    ended: Ended,
}

impl Folder {
    pub fn keep(agent: Arc<Agent>, label: VolumeLabel, predecessors: Vec<Ended>) -> Folder {
        let path = agent.dir.volumes().join(label.volume.folder_name());
        let (label, mut labels) = watch::channel(label);
        let ended = Ended::spawn(async move {
            Ended::all(predecessors).await;
            let (mut last, mut was_saved) = (None, false);
            loop {
                let turn = agent.labelling.acquire().await;
                let (path, label) = (path.clone(), labels.borrow_and_update().clone());
                let outcome = off_thread(move || write_label(&path, label, was_saved, last)).await;
                last = outcome.as_ref().ok().copied().or(last);
                was_saved = outcome.inspect_err(|error| warn!("{error:#}")).is_ok();
                drop(turn);
                if let Ok(Err(_stopped)) = timeout(RECHECK, labels.changed()).await {
                    return;
                }
            }
        });
        Folder { label, ended }
    }

    pub fn relabel(&self, label: VolumeLabel) {
        self.label.send_replace(label);
    }

    pub fn stop(self) -> Ended {
        self.ended
    }
}

/// Which folder a label is in, and how many recoveries it counts.
#[derive(Clone, Copy)]
struct Labelled {
    inode: (u64, u64),
    recoveries: u32,
}

/// A label that merely reads back may be one whose sync failed, so it counts only if this task's last save worked.
fn write_label(
    folder: &Path,
    label: VolumeLabel,
    was_saved: bool,
    last: Option<Labelled>,
) -> Result<Labelled> {
    create(folder)?;
    let found = fs::metadata(folder).with_context(|| format!("cannot look at {}", folder.display()))?;
    let now = Labelled { inode: (found.dev(), found.ino()), recoveries: label.cluster.requests.recoveries };
    let (path, last) = (folder.join(LABEL), last.unwrap_or(now));
    let is_written = was_saved && label::is_written(&path, label.clone());
    if path.exists() && (now.inode != last.inode || !is_written && has_missed(folder, last.recoveries)) {
        ebb_files::replace(&folder.join(RETURNED), &[])
            .with_context(|| format!("cannot write in {}", folder.display()))?;
    }
    if !is_written {
        label::save(&path, label)?;
    }
    Ok(now)
}

/// Whether the folder may have been away during one of so many recoveries, and have what that went on without.
fn has_missed(folder: &Path, recoveries: u32) -> bool {
    let counted = || label::read(&folder.join(LABEL)).map_or(0, |label| label.cluster.requests.recoveries);
    recoveries > 0 && (folder.join(RETURNED).exists() || counted() < recoveries)
}

/// Durably, or a power cut could take the folder and everything synced inside it.
pub(super) fn create(folder: &Path) -> Result<()> {
    if !folder.join(LABEL).exists() {
        HostDir(folder.ancestors().nth(2).context("a volume is in a host's folder")?.into()).check_mount()?;
        files::create_private_dir(folder)?;
        sync(folder.parent().context("a volume has a parent")?)?;
    }
    Ok(())
}

/// Makes durable the host's identity, settings and records, which a person may have copied here. Each member sees to
/// its own volume. On a hung or full disk the agent goes on, since it must still join and report that.
fn sync_found(host: &HostDir) {
    let (host, (done, ended)) = (host.clone(), std::sync::mpsc::channel::<()>());
    let sync = move || {
        let skipped = [host.volumes(), host.old_trash(), host.log(), host.0.join("pods")];
        let own = ebb_files::sync_found(&host.0, |path| skipped.iter().any(|it| it == path));
        let home = host.0.ancestors().nth(2).map_or(Ok(()), |root| Home::new(root)?.sync_found(None));
        let _ = own.and(home).inspect_err(|error| warn!("{error}"));
        drop(done);
    };
    let _ = std::thread::Builder::new()
        .spawn(sync)
        .inspect_err(|error| warn!("cannot sync this host's files: {error}"));
    let _ = ended.recv_timeout(SYNC_PATIENCE);
}

/// Makes the folder of volumes, and the path to it from the home's parent, durable. A deletion that an earlier agent
/// left unconfirmed is undone.
pub(super) fn prepare_root(host: &HostDir) -> Result<()> {
    sync_found(host);
    for aside in children(&host.volumes()).filter(|folder| folder.extension() == Some(ASIDE.as_ref())) {
        let _ = rename(&aside, &aside.with_extension("")).inspect_err(|error| warn!("{error:#}"));
    }
    if children(&host.volumes()).next().is_none() {
        files::create_private_dir(&host.volumes())?;
        host.0.ancestors().take(3).try_for_each(sync)?;
        // The user may not be allowed to read this one.
        let _ = host.0.ancestors().nth(3).map(sync);
    }
    Ok(())
}

/// Tells each member whose volume was labelled on another machine, before it can start on this one.
pub(super) fn note_take_over(host: &HostDir, place: &Place, labels: &[VolumeLabel]) -> Result<()> {
    for label in labels.iter().filter(|label| !label.was_written_in(place)) {
        let file = host.volumes().join(label.volume.folder_name()).join(TAKEN_OVER);
        ebb_files::replace(&file, &[]).with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(())
}

/// Every volume on the host's disk that says whose it is.
pub(super) fn labels(host: &HostDir) -> Vec<VolumeLabel> {
    let read = |folder: PathBuf| {
        let label = label::read(&folder.join(LABEL)).inspect_err(|error| warn!("{error:#}")).ok()?;
        folder.ends_with(label.volume.folder_name()).then_some(label)
    };
    children(&host.volumes())
        .filter(|folder| !crate::host_dir::is_trash(folder) && *folder != host.set_aside())
        .filter_map(read)
        .collect()
}

/// For [`ebb_api::Join::destroyed`].
pub(super) fn destroyed(host: &HostDir) -> BTreeSet<ClusterId> {
    notes(&host.destroyed()).map(ClusterId).collect()
}

/// For [`ebb_api::Join::removed`].
pub(super) fn removed(host: &HostDir) -> BTreeSet<Uid> {
    notes(&host.removed()).map(Uid).collect()
}

fn notes(folder: &Path) -> impl Iterator<Item = u64> {
    children(folder).filter_map(|path| u64::from_str_radix(path.file_name()?.to_str()?, 16).ok())
}

/// Deletes a tombstone's folder once its `users` have ended, unless `wanted` is dropped first. Its cluster has had so
/// many `recoveries`.
pub(super) async fn delete(
    agent: Arc<Agent>,
    volume: Volume,
    recoveries: u32,
    users: Vec<Ended>,
    name_is_free: bool,
    mut wanted: watch::Receiver<()>,
) {
    Ended::all(users).await;
    let (uid, folder) = (volume.metadata.uid, agent.dir.volumes().join(volume.folder_name()));
    let mut deletion = Deletion::default();
    loop {
        let (step, folder, host) = (deletion.step(), folder.clone(), agent.dir.clone());
        let succeeded = match step {
            Step::Ask { is_reversible } => {
                let question =
                    Request::MayDelete { host: agent.settings.name.clone(), volume: uid, is_reversible };
                matches!(agent.client.request(question).await, Ok(Reply::MayDelete(true)))
            }
            Step::MoveAside => {
                attempt(move || host.check_mount().and_then(|()| displace(&host, &folder, &aside(&folder))))
                    .await
            }
            Step::MoveBack => attempt(move || displace(&host, &aside(&folder), &folder)).await,
            Step::Wait(pause) => match timeout(pause, wanted.changed()).await {
                Ok(_) => return,
                Err(_elapsed) => true,
            },
            Step::Discard => {
                let (agent, volume) = (agent.clone(), volume.clone());
                attempt(move || discard(&agent, &volume, recoveries, name_is_free)).await
            }
        };
        if succeeded && step == Step::Discard {
            info!("removed volume {}", volume.metadata.name);
            return agent.reporter.removed(uid);
        }
        deletion.advance(succeeded);
    }
}

async fn attempt(work: impl FnOnce() -> Result<()> + Send + 'static) -> bool {
    let Err(error) = off_thread(work).await else { return true };
    warn!("{error:#}");
    sleep(RETRY).await;
    false
}

fn aside(folder: &Path) -> PathBuf {
    folder.with_added_extension(ASIDE)
}

/// A folder that isn't there is no error.
fn rename(from: &Path, to: &Path) -> Result<()> {
    match fs::rename(from, to) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("cannot move {}", from.display())),
    }
}

/// Renames a folder. Another that has taken the new name, such as a backup that was restored meanwhile, is kept.
fn displace(host: &HostDir, from: &Path, to: &Path) -> Result<()> {
    if from.exists() && children(to).next().is_some() {
        keep(host, to, &to.file_name().context("a volume has a name")?.to_string_lossy())?;
    }
    rename(from, to)
}

/// Moves what may be the last copy of something out of the way of a deletion.
fn keep(host: &HostDir, folder: &Path, name: &str) -> Result<()> {
    if !folder.try_exists().with_context(|| format!("cannot look for {}", folder.display()))? {
        return Ok(());
    }
    // The volumes may be a file system of their own, so it stays among them.
    let mut place = host.set_aside().join(name);
    while place.exists() {
        place.add_extension("again");
    }
    files::create_private_dir(&host.set_aside())?;
    rename(folder, &place)?;
    warn!("kept {}, which may hold writes that are nowhere else", place.display());
    sync(&host.set_aside())
}

/// Whether the host has another folder of its cluster. One that is moved aside may yet be moved back.
fn has_sibling(host: &HostDir, volume: &Volume) -> bool {
    children(&host.volumes())
        .filter(|folder| !crate::host_dir::is_trash(folder))
        .filter_map(|folder| label::read(&folder.join(LABEL)).ok())
        .any(|it| it.volume.cluster_id == volume.cluster_id && it.volume.metadata.uid != volume.metadata.uid)
}

/// The folder is moved first, so that a half-removed volume is never taken for a whole one.
fn discard(agent: &Agent, volume: &Volume, recoveries: u32, name_is_free: bool) -> Result<()> {
    let Agent { dir, ports, trash, .. } = agent;
    let folder = dir.volumes().join(volume.folder_name());
    let (notes, name) = match volume.cluster_destroyed {
        true => (dir.destroyed(), volume.cluster_id.to_string()),
        false => (dir.removed(), volume.metadata.uid.to_string()),
    };
    // A folder beside its cluster's note passes for a restored one, so only the last to go leaves that note.
    static ONE_BY_ONE: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let turn = ONE_BY_ONE.lock().expect("a panic ends the process");
    if !volume.cluster_destroyed || !has_sibling(dir, volume) {
        // A full disk must not keep its own space from being freed.
        let _ = files::create_private_dir(&notes).and_then(|()| Ok(File::create(notes.join(name))?));
    }
    if volume.is_kept || has_missed(&aside(&folder), recoveries) {
        keep(dir, &aside(&folder), &volume.folder_name())?;
    } else if !volume.cluster_destroyed {
        keep(dir, &aside(&folder).join(SET_ASIDE), &volume.folder_name())?;
    }
    if aside(&folder).exists() {
        rename(&aside(&folder), &trash.place_for(&volume.folder_name()))?;
    }
    drop(turn);
    sync(&dir.volumes())?;
    trash.empty_soon();
    // A removed member's high-water marks stay, to expose a backup of its folder.
    if volume.cluster_destroyed {
        ports.memory.forget_cluster(&dir.0, volume.cluster_id)?;
    }

    let pod = dir.pod(&volume.metadata.name);
    if let Ok(launch) = files::read_json::<MemberLaunch>(&pod.launch()) {
        ports.memory.release(launch.address.port(), &folder);
    }
    if name_is_free && !pod.record().exists() {
        files::remove_dir(&pod.0)?;
    }
    Ok(())
}

#[test]
fn a_folder_that_turns_up_while_the_volume_is_aside_is_kept_and_stops_no_move() {
    let root = tempfile::tempdir().unwrap();
    let host = HostDir(root.path().into());
    let folder = host.volumes().join("db-1.0");
    for (folder, file) in [(&aside(&folder), "own"), (&folder, "restored")] {
        fs::create_dir_all(folder).unwrap();
        File::create(folder.join(file)).unwrap();
    }
    // A step may be repeated.
    (0..2).for_each(|_| displace(&host, &aside(&folder), &folder).unwrap());
    assert!(folder.join("own").exists() && !aside(&folder).exists());
    assert!(host.set_aside().join("db-1.0/restored").exists());
}
