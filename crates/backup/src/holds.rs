//! Keeps a consistent snapshot from being pruned while it is restored, by this installation or any other.
//!
//! A restore writes its hold, and then checks that no step has given the snapshot up. The writer gives snapshots up in
//! a step, and then lists the holds before it deletes anything. So one of the two sees the other.

use object_store::PutMode;

use crate::Archive;
use crate::error::{Error, Result};
use crate::format::{HOLDS, step_in};
use crate::newest::Newest;

impl Archive {
    /// `id` tells the restores of one snapshot apart.
    pub async fn hold(&self, step: u64, id: u64) -> Result<()> {
        self.put(&path(step, id), Vec::new(), PutMode::Overwrite).await
    }

    /// Whether no step has given this snapshot up.
    pub async fn still_keeps(&self, step: u64) -> Result<bool> {
        Ok(Newest::read(self).await?.last.first_series <= step)
    }

    pub async fn release(&self, step: u64, id: u64) -> Result<()> {
        self.delete(path(step, id).into()).await
    }

    pub(crate) async fn check_none_held_before(&self, step: u64) -> Result<()> {
        let holds = self.list(HOLDS).await?;
        holds.iter().find(|it| step_in(it).is_some_and(|held| held < step)).map_or(Ok(()), |hold| {
            let url = self.url();
            Err(Error::Refused(format!("a restore holds them; if it was given up, delete {url}/{hold}")))
        })
    }
}

fn path(step: u64, id: u64) -> String {
    format!("{HOLDS}/{step:010}-{id:016x}")
}
