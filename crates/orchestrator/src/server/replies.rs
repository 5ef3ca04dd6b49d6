//! Replies and errors in the form that `ebb` expects.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::response::{IntoResponse, Response};
use ebb_api::Error;
use serde::Serialize;

pub fn failure(error: Error) -> Response {
    (error.kind.http_status(), Json(error)).into_response()
}

pub fn unreadable(rejection: JsonRejection) -> Error {
    Error::invalid(format!("the orchestrator cannot read the request: {}", rejection.body_text()))
}

pub fn json(value: impl Serialize) -> Response {
    Json(value).into_response()
}
