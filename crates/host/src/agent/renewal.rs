//! What an agent's tasks share about the renewal of its identity.

use std::sync::atomic::AtomicBool;

use ebb_api::Objects;
use ebb_tls::Trust;
use tokio::sync::{Mutex, watch};

#[derive(Default)]
pub(super) struct Renewal {
    /// The authority's id and its trust, while the agent follows the orchestrator.
    pub published: watch::Sender<Option<(u64, Trust)>>,
    /// Held while the file is replaced.
    pub turn: Mutex<()>,
    pub is_token_spent: AtomicBool,
}

impl Renewal {
    pub fn follow(&self, objects: Option<&Objects>) {
        let news = objects.map(|objects| (objects.authority().id, objects.trust()));
        self.published.send_if_modified(|known| std::mem::replace(known, news) != *known);
    }
}
