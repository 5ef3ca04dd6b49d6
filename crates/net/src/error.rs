//! What can go wrong with a connection.

use crate::frame::FrameError;

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer didn't answer in time")]
    TimedOut,
    #[error(
        "the peer hung up in the handshake: it may be another member or version, or this host was forgotten"
    )]
    Declined,
    #[error("handshake refused: {0}")]
    Refused(&'static str),
    #[error(transparent)]
    Distrusted(#[from] ebb_tls::Refusal),
}
