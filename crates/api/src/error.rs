//! The one error type that crosses the API.

use reqwest::StatusCode;
use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed request. The message is written for the person who made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The request or spec is malformed.
    Invalid,
    /// Well formed, but unsafe or impossible. Nothing changed.
    Refused,
    NotFound,
    /// A compare-and-set lost. Nothing changed; read again and retry.
    Conflict,
    /// A newer operator holds the lease, so the caller must stop.
    Fenced,
    /// The orchestrator restarted since this agent joined, so the agent must join again.
    NotJoined,
    /// This controller doesn't lead, and did nothing. A [`crate::Client`] tries the others.
    NotLeader,
    Unauthorized,
    /// No answer came. A write may or may not have happened.
    Unreachable,
    Failed,
}

impl ErrorKind {
    pub fn http_status(self) -> StatusCode {
        match self {
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Refused => StatusCode::FORBIDDEN,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Conflict | ErrorKind::Fenced | ErrorKind::NotJoined => StatusCode::CONFLICT,
            ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorKind::NotLeader => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Unreachable | ErrorKind::Failed => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Error { kind, message: message.into() }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::Invalid, message)
    }

    pub fn refused(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::Refused, message)
    }

    pub fn not_found(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::NotFound, message)
    }

    pub fn conflict(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::Conflict, message)
    }

    pub fn failed(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::Failed, message)
    }

    pub fn lost_lead() -> Self {
        let message =
            "the leading controller changed before it answered; see whether the request took effect";
        Error::new(ErrorKind::Unreachable, message)
    }

    /// The exit code of a command that ends with this error.
    pub fn exit_code(&self) -> u8 {
        match self.kind {
            ErrorKind::Invalid => 2,
            ErrorKind::Refused | ErrorKind::Conflict => 3,
            _ => 1,
        }
    }
}
