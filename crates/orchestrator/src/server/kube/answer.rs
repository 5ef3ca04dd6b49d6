//! Replies and errors in the form that `kubectl` expects.

use axum::Json;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use ebb_api::{Error, ErrorKind};
use serde_json::{Value, json};

use super::render::Kind;
use crate::server::app::http_status;

pub(super) type Answer<T = Json<Value>> = Result<T, Failure>;

/// An object, with the headers that [`warning_headers`] gives.
pub(super) type Warned = (HeaderMap, Json<Value>);

/// `kubectl` prints these on stderr.
pub(super) fn warning_headers<'a>(warnings: impl Iterator<Item = &'a String>) -> HeaderMap {
    let quoted =
        |text: &String| text.replace('\\', "\\\\").replace('"', "\\\"").replace(char::is_control, " ");
    let values =
        warnings.filter_map(|text| HeaderValue::try_from(format!("299 - \"{}\"", quoted(text))).ok());
    values.map(|value| (header::WARNING, value)).collect()
}

/// An error as a Kubernetes `Status`.
pub(super) struct Failure(Error);

pub fn failure(error: Error) -> Response {
    Failure(error).into_response()
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Failure(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Failure(Error { kind, message }) = self;
        let reason = match kind {
            ErrorKind::Invalid => "BadRequest",
            ErrorKind::Refused => "Forbidden",
            ErrorKind::Unauthorized => "Unauthorized",
            ErrorKind::NotFound => "NotFound",
            ErrorKind::Conflict => "Conflict",
            ErrorKind::NotLeader => "ServiceUnavailable",
            _ => "InternalError",
        };
        let code = http_status(kind);
        (code, Json(status(code.as_u16(), reason, &message))).into_response()
    }
}

pub(super) fn status(code: u16, reason: &str, message: &str) -> Value {
    json!({"kind": "Status", "apiVersion": "v1", "status": "Failure", "code": code, "reason": reason, "message": message})
}

pub(super) fn not_found(kind: Kind, name: &str) -> Error {
    Error::not_found(format!("{}s {name:?} not found", kind.name().to_lowercase()))
}
