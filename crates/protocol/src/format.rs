//! Which formats this process may read, and which it must write.
//!
//! One number covers every message and file. A release reads its own format and the one before, and writes the
//! *committed* one, which rises only when a person finalizes an upgrade. Until then the release before can read all
//! that this one leaves behind. So whatever writes something new first asks [`Features`] for it by name, and marks
//! what it writes, since processes learn of the rise at different times. A new installation begins with its release's
//! newest format.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

pub type Format = u8;

/// Something that this release adds to disks, logs or messages, and that the release before can't read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// A cluster whose coordinators were never seated is founded again, whichever release its members report.
    SeatedCoordinators,

    /// A person's choice among differing replicas names the shards that it is for.
    ChoicesByShard,

    /// A shard's clock record has the size of a jump in the time of day.
    ClockJumps,

    /// A shard notes in a hidden row that the first release's deduplication records are gone.
    SweptDedupRecords,

    /// A table's footer names the log entries that bound it.
    TablesNameEntries,

    /// A gateway tells its successor what to fence, and asks it whether a redirect has been followed.
    RedirectFences,

    /// A gateway tells another which keys its closed connections were watching.
    LeftKeys,

    /// A copy's source is compared with one other replica while the copy runs.
    ComparedSources,

    /// The exclusion of a drained leaver is dated anew once the leaver is no longer held.
    RenewedExclusions,

    /// A copy's receiver asks the shard's replicas for its hot keys.
    HotKeys,

    /// A spec has `headroom: none`.
    WaivedHeadroom,

    /// A spec or a request has the keys for planned changes, and the store has each cluster's history.
    Planning,

    /// The coordinators place client addresses at gateways, in a table that they publish.
    ClientTable,

    /// Members of any cluster may have their sessions relayed, since the leader lets in only those that it needs.
    NeededRelays,

    /// Tokens have the role `gateway`, and members take links from their holders.
    LocalGateways,

    /// A session's raised generation has a row of its own, in a slot with many sessions.
    RenewalRows,

    /// Hashes, sets, sorted sets and lists, and the commands that move a key.
    Collections,

    /// Lua scripts.
    Scripts,

    /// Gateways count requests by hash tag.
    TopByTag,

    /// Members report what each shard's requests cost.
    ShardCosts,

    /// A backup has the names, rights and password hashes of the cluster's users.
    UsersInBackups,
}

impl Feature {
    /// The format that has all these features.
    pub const FORMAT: Format = 3;
}

/// The committed format, as one process knows it. Each core is handed one, so the simulator can run an upgrade.
/// Clones rise together.
#[derive(Clone, Debug)]
pub struct Features(Arc<AtomicU8>);

impl Features {
    /// The features of this process, for the edge that makes a core, and for code that only real processes run.
    pub fn of_process() -> &'static Features {
        static OF_PROCESS: LazyLock<Features> = LazyLock::new(|| Features(Arc::default()));
        &OF_PROCESS
    }

    pub fn at(format: Format) -> Features {
        let features = Features(Arc::default());
        features.commit(format);
        features
    }

    /// The features of an upgrade that isn't finalized.
    pub fn unfinalized() -> Features {
        Features::at(*build().formats.start())
    }

    pub fn has(&self, _: Feature) -> bool {
        self.committed() >= Feature::FORMAT
    }

    /// The newest, if none was committed. `ebb` begins by committing the oldest, until it has read its home.
    pub fn committed(&self) -> Format {
        match self.0.load(Relaxed) {
            0 => *build().formats.end(),
            format => format,
        }
    }

    pub fn commit(&self, format: Format) {
        let formats = &build().formats;
        self.0.fetch_max(format.clamp(*formats.start(), *formats.end()), Relaxed);
    }
}

/// The default is the features of a new installation.
impl Default for Features {
    fn default() -> Features {
        Features::at(*build().formats.end())
    }
}

#[derive(Debug)]
pub struct Build {
    pub version: &'static str,
    /// The formats that the build can write. It also opens the files of any earlier one.
    pub formats: RangeInclusive<Format>,
}

pub static THIS_RELEASE: Build = Build { version: "0.6.1", formats: 2..=3 };
static DECLARED: OnceLock<Build> = OnceLock::new();

pub fn build() -> &'static Build {
    DECLARED.get().unwrap_or(&THIS_RELEASE)
}

/// Replaces the build's description, in the programs that tests upgrade to. Call it before anything else.
pub fn declare(build: Build) {
    DECLARED.set(build).expect("a program is one build");
}

/// This process's format.
pub fn committed() -> Format {
    Features::of_process().committed()
}

pub fn commit(format: Format) {
    Features::of_process().commit(format);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feature_waits_for_the_finalize_and_never_goes_off_again() {
        let (features, other) = (Features::unfinalized(), Features::unfinalized());
        let in_a_core = features.clone();
        assert!(!in_a_core.has(Feature::ClockJumps));
        features.commit(Feature::FORMAT);
        features.commit(Feature::FORMAT - 1);
        assert!(in_a_core.has(Feature::ClockJumps));
        assert!(!other.has(Feature::ClockJumps));
    }
}
