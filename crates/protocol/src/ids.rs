//! Identities, none of which is ever reused, and the clock that deterministic code is handed.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::guard::Guard;

macro_rules! identity {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

identity!(
    /// Random for each cluster. Keep it below 2^53, so that JSON tools carry it unchanged.
    ClusterId(u64), "{:014x}"
);
identity!(
    /// Counts up from 1 within a cluster.
    MemberId(u32), "{}"
);
identity!(
    /// Random for each process start.
    BootId(u64), "{:016x}"
);
identity!(
    /// Random, and written on a volume when a member first finds it empty.
    DiskId(u64), "{:016x}"
);
identity!(
    /// Tells one `ebb forget` of a host from another.
    ForgetId(u64), "{}"
);
identity!(
    /// Counts from 0. [`Sharding`](crate::sharding::Sharding) says which slots each has.
    ShardId(u16), "{}"
);

impl MemberId {
    /// Where numbering goes on after records were lost. The members that they named may have left no trace, so
    /// many ids are passed over.
    pub fn past_lost_ids(self) -> Self {
        Self(self.0.saturating_add(if Guard::IdsPassedOver.holds() { 10_000 } else { 1 }))
    }
}

/// Rises with each proposed epoch of a shard. The first is 1.
pub type EpochNumber = u64;

/// Time since an arbitrary instant on one process's monotonic clock. Only liveness depends on it.
pub type Time = Duration;
