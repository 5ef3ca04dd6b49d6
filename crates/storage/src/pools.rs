//! Which folders draw on the same free space.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use procfs::process::{MountInfo, Process};
use rustix::fs::{AtFlags, CWD, StatxFlags, statvfs, statx};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Names a folder's file system, or its subvolume or dataset. A new mount may get the device number of one that has
/// just gone, so that alone won't do.
pub fn device_of(folder: &Path) -> io::Result<u64> {
    Ok(xxh3_64_with_seed(&folder.metadata()?.dev().to_le_bytes(), statvfs(folder)?.f_fsid))
}

/// Names the btrfs or the ZFS pool that a folder is in, where each subvolume or dataset is a device of its own.
pub fn pool_of(folder: &Path) -> Option<u64> {
    pool_of_mount(&mount_of(folder)?).map(|pool| xxh3_64(pool.as_bytes()))
}

/// Whether the folder is on ZFS, whose cache may answer even direct reads, and isn't known to keep data out of that.
pub fn caches_reads(folder: &Path) -> bool {
    mount_of(folder).filter(|mount| ["zfs", "fuse.zfs"].contains(&&*mount.fs_type)).is_some_and(|mount| {
        let words = ["get", "-H", "-o", "value", "primarycache"];
        let setting = Command::new("zfs").args(words).args(mount.mount_source).output();
        !setting.is_ok_and(|it| matches!(it.stdout.trim_ascii(), b"metadata" | b"none"))
    })
}

fn mount_of(folder: &Path) -> Option<MountInfo> {
    let mount = statx(CWD, folder, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id;
    Process::myself().ok()?.mountinfo().ok()?.into_iter().find(|it| it.mnt_id as u64 == mount)
}

fn pool_of_mount(mount: &MountInfo) -> Option<&str> {
    match mount.fs_type.as_str() {
        // The superblock's device number.
        "btrfs" => Some(&mount.majmin),
        "zfs" => mount.mount_source.as_ref()?.split('/').next(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subvolumes_and_datasets_are_known_by_what_they_share() {
        let mounts = "\
            30 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n\
            3 30 0:45 /a /srv/a rw shared:2 - btrfs /dev/sdb rw,subvolid=256,subvol=/a\n\
            4 30 0:45 /b /srv/b rw - btrfs /dev/sdb rw,subvolid=257,subvol=/b\n\
            5 30 0:46 / /srv/d rw - btrfs /dev/sdc rw,subvolid=5,subvol=/\n\
            6 30 0:50 / /tank rw - zfs tank rw\n\
            7 6 0:51 / /tank/ebb rw - zfs tank/ebb rw\n";
        let mounts = Vec::from_iter(mounts.lines().map(|line| MountInfo::from_line(line).unwrap()));
        assert_eq!(
            Vec::from_iter(mounts.iter().map(pool_of_mount)),
            [None, Some("0:45"), Some("0:45"), Some("0:46"), Some("tank"), Some("tank")]
        );
    }
}
