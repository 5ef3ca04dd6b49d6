//! A memory cgroup for each member, of either version, in a folder that the user has handed over.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

pub struct Cap {
    parent: PathBuf,
    /// Each member's, page cache included.
    bytes: u64,
    /// The file that holds the limit, and what it holds for none.
    limit: (&'static str, &'static str),
    groups: RefCell<BTreeSet<PathBuf>>,
}

impl Cap {
    pub fn under(parent: &Path, bytes: u64) -> Result<Cap> {
        ensure!(parent.join("cgroup.procs").exists(), "{} is not a cgroup", parent.display());
        let is_first_version = parent.join("memory.limit_in_bytes").exists();
        let limit = if is_first_version { ("memory.limit_in_bytes", "-1") } else { ("memory.max", "max") };
        Ok(Cap { parent: parent.into(), bytes, limit, groups: Default::default() })
    }

    pub fn hold(&self, member: &str, pid: u32) -> Result<()> {
        let group = self.parent.join(format!("ebb-{}-{member}", std::process::id()));
        let failed = || format!("cannot cap {}; it needs the memory controller", group.display());
        if self.groups.borrow_mut().insert(group.clone()) {
            fs::create_dir(&group).with_context(failed)?;
            fs::write(group.join(self.limit.0), self.bytes.to_string()).with_context(failed)?;
        }
        let (processes, pid) = (group.join("cgroup.procs"), pid.to_string());
        if fs::read_to_string(&processes)?.lines().any(|held| held == pid) {
            return Ok(());
        }
        match fs::write(&processes, pid) {
            Err(error) if error.raw_os_error() == Some(rustix::io::Errno::SRCH.raw_os_error()) => Ok(()),
            result => result.with_context(failed),
        }
    }

    pub fn lift(&self) -> Result<()> {
        Ok(self
            .groups
            .borrow()
            .iter()
            .try_for_each(|group| fs::write(group.join(self.limit.0), self.limit.1))?)
    }
}

impl Drop for Cap {
    fn drop(&mut self) {
        self.groups.get_mut().iter().for_each(|group| drop(fs::remove_dir(group)));
    }
}
