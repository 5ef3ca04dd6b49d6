//! What can go wrong with a backup.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("{0} is missing")]
    Missing(String),
    #[error("{0} is damaged")]
    Damaged(String),
    #[error("another writer has written {0}")]
    Taken(String),
    /// Trying again won't help.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Store(String),
    #[error("{0}")]
    Cluster(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Tells an object that is missing or damaged, which is the inner error, from a store that fails.
pub(crate) fn unless_bad<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Ok(_) | Err(Error::Missing(_) | Error::Damaged(_)) => Ok(result),
        Err(error) => Err(error),
    }
}
