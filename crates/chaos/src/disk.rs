//! Old, empty and damaged disks.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ebb_files::stamp::Stamp;
use ebb_host::host_dir::{LABEL, children};
use ebb_host::{files, process};
use ebb_protocol::launch::{COORDINATOR, DATA};
use rand::seq::IndexedRandom;
use rustix::process::Signal;

use super::target::{Member, Selection};

/// A bit is flipped in at most this much of the start of a file, since a log's end may be spare room.
const REACH: usize = 16 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum FileKind {
    /// A table of one of its shards
    #[default]
    Table,
    /// The log that its shards share
    Log,
    /// Its coordinator's files
    Coordinator,
}

fn snapshot_of(member: &Member) -> PathBuf {
    member.pod.0.join("snapshot")
}

/// The member is frozen meanwhile, so the copy is what a crash at that instant would leave.
pub(super) fn snapshot(member: &Member) -> Result<String> {
    let _lock = files::lock(&member.pod.lock())?;
    let (launch, copy) = (member.pod.launch(), snapshot_of(member));
    let mut running = process::find(|_, path| path == launch)?;
    running.retain(|found| !found.process.is_frozen());
    process::freeze(&running)?;
    // Lets its threads finish the system calls that they are in.
    std::thread::sleep(Duration::from_millis(50));
    let copied = files::remove_dir(&copy).and_then(|()| copy_state(&member.launch.volume, &copy));
    running.iter().try_for_each(|found| found.process.signal(Signal::CONT))?;
    copied.inspect_err(|_| drop(files::remove_dir(&copy)))?;
    Ok(format!("copied the volume of {} to {}", member.pod.name(), copy.display()))
}

pub(super) fn restore(selection: &Selection, as_files: bool) -> Result<String> {
    for member in selection.members()? {
        let name = member.pod.name();
        ensure!(
            snapshot_of(&member).exists(),
            "{name} has no snapshot; run `ebb chaos snapshot {name}` first"
        );
    }
    super::restart_with(selection, "an old disk", |member| {
        wipe(member)?;
        copy_state(&snapshot_of(member), &member.launch.volume)?;
        let mut stamped = [DATA, COORDINATOR].into_iter().filter(|_| !as_files);
        Ok(stamped.try_for_each(|folder| Stamp::imitate_snapshot(&member.launch.volume.join(folder)))?)
    })
}

/// Everything but the label, which is the agent's.
fn state_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    children(folder).filter(|path| !path.ends_with(LABEL))
}

pub(super) fn wipe(member: &Member) -> Result<()> {
    state_in(&member.launch.volume).try_for_each(|path| match path.is_dir() {
        true => files::remove_dir(&path),
        false => Ok(fs::remove_file(path)?),
    })
}

pub(super) fn drop_high_water(member: &Member) -> Result<()> {
    files::remove_dir(&member.launch.high_water_dir)
}

fn copy_state(from: &Path, to: &Path) -> Result<()> {
    files::create_private_dir(to)?;
    for source in state_in(from) {
        let target = to.join(source.strip_prefix(from)?);
        if source.is_dir() {
            copy_state(&source, &target)?;
        } else {
            fs::copy(&source, target).with_context(|| format!("cannot copy {}", source.display()))?;
        }
    }
    Ok(())
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    children(folder).flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

pub(super) fn flip_bit(member: &Member, kind: FileKind) -> Result<String> {
    let (name, volume) = (member.pod.name(), &member.launch.volume);
    let is_data = |path: &Path, extension| {
        path.starts_with(volume.join(DATA)) && path.extension().is_some_and(|found| found == extension)
    };
    let mut candidates = files_under(volume);
    candidates.retain(|path| match kind {
        FileKind::Table => is_data(path, "table"),
        FileKind::Log => is_data(path, "log"),
        FileKind::Coordinator => path.starts_with(volume.join(COORDINATOR)),
    });
    let written = |path: &PathBuf| written_length(path).unwrap_or(0);
    let path = candidates.choose_weighted(&mut rand::rng(), written).ok();
    let path =
        path.with_context(|| format!("{name} has no such file yet; write more data, or try --in log"))?;

    let (file, offset) = (OpenOptions::new().read(true).write(true).open(path)?, (written(path) / 2) as u64);
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1], offset)?;
    Ok(format!("flipped a bit at byte {offset} of {}", path.display()))
}

/// Up to the last byte that isn't zero, within reach.
fn written_length(path: &Path) -> Option<usize> {
    let file = fs::File::open(path).ok()?;
    let mut start = vec![0; REACH.min(file.metadata().ok()?.len() as usize)];
    let read = file.read_at(&mut start, 0).ok()?;
    start[..read].iter().rposition(|&byte| byte != 0)
}

/// Kills the members together, and keeps their agents from starting them until all have been changed.
pub(crate) fn restart_with(
    selection: &Selection,
    what: &str,
    change: impl Fn(&Member) -> Result<()>,
) -> Result<String> {
    let members = selection.members()?;
    let _locks = members.iter().map(|member| files::lock(&member.pod.lock())).collect::<Result<Vec<_>>>()?;
    let launches: Vec<_> = members.iter().map(|member| member.pod.launch()).collect();
    process::kill_all(|| process::find(|_, path| launches.iter().any(|launch| launch == path)))?;
    members.iter().try_for_each(change)?;
    let names: Vec<_> = members.iter().map(|member| member.pod.name()).collect();
    Ok(format!("killed {}, to start again with {what}", names.join(", ")))
}
