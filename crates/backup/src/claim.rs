//! Whether a cluster may write to a place.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::{ClusterId, Lineage};
use object_store::PutMode;

use crate::Archive;
use crate::error::{Error, Result};
use crate::format::{HEAD, Head, Step};
use crate::newest::Newest;

/// Another lineage of the cluster that still runs would rewrite the head within this time.
const TWIN_SHOWS_WITHIN: Duration = Duration::from_secs(15);

/// What a cluster knows of itself and a place.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Claim {
    pub cluster: ClusterId,
    pub name: String,
    pub lineage: Lineage,
    /// Those in which it has written there, if that is recorded. Empty for a place of a copy's original.
    pub wrote_in: Option<BTreeSet<Lineage>>,
    pub is_copy: bool,
    /// An admin has told it to write there, whatever the place holds of this cluster.
    pub takes_over: bool,
}

impl Claim {
    /// A missing folder is made only for a new place, since its file system may have yet to be mounted.
    pub async fn connect(&self, url: &str) -> Result<Archive> {
        match self.wrote_in.as_ref().filter(|_| !self.takes_over) {
            None => Archive::create(url).await,
            Some(lineages) if lineages.is_empty() => Err(self.refusal(
                url,
                "this cluster is a copy, and the place is its original's. If that is gone for good",
            )),
            Some(_) => Archive::open(url).await.map_err(|error| match error {
                Error::Missing(_) => self.emptied(url),
                error => error,
            }),
        }
    }

    /// Returns the head, and the step to go on from.
    pub(crate) async fn assert(&self, archive: &Archive, is_asked: bool) -> Result<(Head, Step)> {
        let (url, cluster) = (archive.url(), self.cluster);
        if archive.is_unused().await? {
            if self.wrote_in.is_some() && !self.takes_over {
                return Err(self.emptied(url));
            }
            let head = Head { cluster, name: self.name.clone(), step: 0, unchanged_at: None };
            archive.put_sealed(HEAD, &head, PutMode::Create).await?;
        }
        let Newest { mut head, mut last, highest, bad_head, .. } = Newest::read(archive).await?;
        if head.cluster != cluster {
            return Err(Error::Refused(format!(
                "{url} holds the backups of another cluster, {:?} ({}); give each its own place",
                head.name, head.cluster
            )));
        }
        let is_own = last.moment.step == 0 || self.has_written_in(last.lineage);
        if !is_own && !self.takes_over {
            return Err(
                self.refusal(url, "another copy of this cluster wrote there last. If that is gone for good")
            );
        }
        match bad_head {
            // The place may be in the midst of being emptied.
            Some(error @ Error::Missing(_)) if !is_asked => return Err(error),
            Some(_) => {
                head.name.clone_from(&self.name);
                archive.put_sealed(HEAD, &head, PutMode::Overwrite).await?;
            }
            None => {}
        }
        match archive.put_sealed(HEAD, &head, PutMode::Create).await {
            Err(Error::Taken(_)) => {}
            Err(error) => return Err(error),
            Ok(()) => {
                return Err(Error::Refused(format!(
                    "{url} ignores If-None-Match, so it can't keep out a second writer"
                )));
            }
        }
        if last.lineage != self.lineage && last.moment.step > 0 {
            tokio::time::sleep(TWIN_SHOWS_WITHIN).await;
            if archive.head().await? != head {
                return Err(Error::Refused(format!("another copy of this cluster still writes to {url}")));
            }
        }
        if !is_own || highest > last.moment.step {
            (last.moment.step, last.is_unbroken, last.unfinished) = (highest, false, None);
        }
        Ok((head, last))
    }

    fn has_written_in(&self, lineage: Lineage) -> bool {
        let unrecorded = lineage < self.lineage && !self.is_copy;
        let is_earlier = self.wrote_in.as_ref().map_or(unrecorded, |it| it.contains(&lineage));
        lineage == self.lineage || is_earlier
    }

    fn emptied(&self, url: &str) -> Error {
        self.refusal(
            url,
            "the earlier backups are missing. Mount them or put them back. To begin again without them",
        )
    }

    fn refusal(&self, url: &str, why: &str) -> Error {
        Error::Refused(format!("{why}, run `ebb backup create {} --to {url} --take-over`", self.name))
    }
}
