//! Replies and errors in the form that `kubectl` expects.

use axum::Json;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use ebb_api::{Error, ErrorKind};
use serde_json::{Value, json};

use crate::render::Kind;

pub type Answer<T = Json<Value>> = Result<T, Failure>;

/// An object, with the headers that [`warning_headers`] gives.
pub type Warned = (HeaderMap, Json<Value>);

/// `kubectl` prints these on stderr.
pub fn warning_headers<'a>(warnings: impl Iterator<Item = &'a String>) -> HeaderMap {
    let quoted =
        |text: &String| text.replace('\\', "\\\\").replace('"', "\\\"").replace(char::is_control, " ");
    let values =
        warnings.filter_map(|text| HeaderValue::try_from(format!("299 - \"{}\"", quoted(text))).ok());
    values.map(|value| (header::WARNING, value)).collect()
}

/// An error as a Kubernetes `Status`.
pub struct Failure(Error);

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
        let code = kind.http_status();
        (code, Json(status(code.as_u16(), reason, &message))).into_response()
    }
}

pub fn status(code: u16, reason: &str, message: &str) -> Value {
    json!({"kind": "Status", "apiVersion": "v1", "status": "Failure", "code": code, "reason": reason, "message": message})
}

pub fn not_found(kind: Kind, name: &str) -> Error {
    Error::not_found(format!("{}s {name:?} not found", kind.name().to_lowercase()))
}

pub async fn no_such_path() -> Response {
    failure(Error::not_found("Ebb has only pods (in namespace default), nodes, volumes and clusters"))
}
