//! One request to one controller, and its answer.

use std::net::SocketAddr;
use std::time::Duration;

use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::link::Link;
use crate::{CONTROLLERS_HEADER, ControllerList, Error, ErrorKind, Result};

pub(super) struct Answer {
    pub body: Result<Vec<u8>>,
    /// As in [`CONTROLLERS_HEADER`].
    pub controllers: Vec<SocketAddr>,
    pub reached: Reached,
}

impl Answer {
    pub fn is(&self, kind: ErrorKind) -> bool {
        self.body.as_ref().is_err_and(|error| error.kind == kind)
    }

    pub fn had_no_effect(&self) -> bool {
        self.reached == Reached::Unsent || self.is(ErrorKind::NotLeader)
    }

    pub fn shows_no_leader(&self) -> bool {
        self.had_no_effect() || self.is(ErrorKind::Unreachable)
    }
}

/// How far a call got.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reached {
    Unsent,
    Sent,
    Answered,
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| {
        Error::failed(format!(
            "the orchestrator's answer makes no sense: {error}; is it the same version of ebb?"
        ))
    })
}

pub(super) async fn exchange(
    link: &Link,
    known: &[SocketAddr],
    path: &str,
    body: &impl Serialize,
    limit: Duration,
) -> Answer {
    let request = link.request(Method::POST, path).header(CONTROLLERS_HEADER, ControllerList::format(known));
    let build = ebb_protocol::format::build();
    let request = request
        .header(crate::VERSION_HEADER, build.version)
        .header(crate::FORMAT_HEADER, build.formats.end().to_string());
    let response = match request.json(body).timeout(limit).send().await {
        Ok(response) => response,
        Err(error) if error.is_connect() => return unanswered(link.explain(&error), Reached::Unsent),
        Err(error) => return unanswered(link.explain(&error), Reached::Sent),
    };
    let listed = response.headers().get(CONTROLLERS_HEADER).and_then(|value| value.to_str().ok());
    let (controllers, is_success) =
        (ControllerList::parse(listed.unwrap_or_default()), response.status().is_success());
    let body = match response.bytes().await {
        Ok(bytes) if is_success => Ok(bytes.into()),
        Ok(bytes) => Err(decode(&bytes).unwrap_or_else(|garbled| garbled)),
        Err(error) => return Answer { controllers, ..unanswered(link.explain(&error), Reached::Sent) },
    };
    Answer { body, controllers, reached: Reached::Answered }
}

pub(super) fn unanswered(error: Error, reached: Reached) -> Answer {
    Answer { body: Err(error), controllers: Vec::new(), reached }
}
