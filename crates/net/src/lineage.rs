//! The highest [lineage](ebb_protocol::lineage) that a process has heard of, and how two processes compare theirs.

use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::{Lineage, MemberId};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::error::NetError;
use crate::search::Contact;
use crate::{Channel, Endpoint, Stream};

const PATIENCE: Duration = Duration::from_secs(3);

/// It only rises. Clones share it.
#[derive(Clone, Default)]
pub struct Highest(Arc<watch::Sender<Lineage>>);

impl Highest {
    pub fn get(&self) -> Lineage {
        *self.0.borrow()
    }

    pub fn raise(&self, lineage: Lineage) {
        self.0.send_if_modified(|highest| std::mem::replace(highest, lineage.max(*highest)) < lineage);
    }

    /// Returns once it is above this one.
    pub async fn passes(&self, lineage: Lineage) {
        let _ = self.0.subscribe().wait_for(|highest| *highest > lineage).await;
    }

    /// Leaves both this process and that member with the higher of their lineages, if it can be reached.
    pub fn compare_with(&self, endpoint: &Endpoint, contact: Contact) {
        tokio::spawn(self.clone().compare(endpoint.clone(), contact));
    }

    /// The same, for a caller that waits for it.
    pub async fn compare(self, endpoint: Endpoint, (member, address): Contact) -> Result<(), NetError> {
        let (_, stream) = endpoint.dial(member, address, Channel::Lineage).await?;
        self.exchange(endpoint, member, stream).await
    }

    /// Either end of [`Channel::Lineage`].
    pub async fn exchange(self, endpoint: Endpoint, peer: MemberId, stream: Stream) -> Result<(), NetError> {
        let (mut reader, mut writer) = endpoint.framed(peer, stream);
        let exchange = async {
            writer.send(&self.get()).await?;
            reader.next().await.map(|theirs| self.raise(theirs))
        };
        timeout(PATIENCE, exchange).await.map_err(|_| NetError::TimedOut)?
    }
}
