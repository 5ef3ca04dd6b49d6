//! The writes of closed connections, for as long as they may still take effect.

use std::sync::{Arc, Weak};

use ebb_protocol::Time;
use rustc_hash::FxHashMap;

use super::ids::RequestId;
use crate::wire::Verdict;

/// It is alive until each of a connection's strays is settled, or at least until they have expired.
pub type Unsettled = Weak<()>;

pub(super) struct Stray {
    pub copies: u32,
    pub expired_at: Time,
    pub _count: Arc<()>,
}

#[derive(Default)]
pub(super) struct Strays(FxHashMap<RequestId, Stray>);

impl Strays {
    pub fn add(&mut self, strays: impl Iterator<Item = (RequestId, Stray)>, now: Time) {
        self.0.retain(|_, stray| now < stray.expired_at);
        self.0.extend(strays);
    }

    pub fn note_answer(&mut self, id: RequestId, verdict: &Verdict) {
        let Some(stray) = self.0.get_mut(&id) else { return };
        stray.copies -= u32::from(!matches!(verdict, Verdict::Uncertain));
        if stray.copies == 0 || matches!(verdict, Verdict::Done(_)) {
            self.0.remove(&id);
        }
    }
}
