//! Lets only a confirmed leader answer. `ebb` finds the leader by itself, so a follower just turns it away. `kubectl`,
//! browsers and Prometheus know one address, so a follower relays their requests.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes},
    extract::{Request, State},
    http::{HeaderValue, Method, header, request::Parts},
    middleware::Next,
    response::Response,
};
use ebb_api::{CONTROLLERS_HEADER, ControllerList, Error, ErrorKind, Result};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use super::{App, Front, LARGEST_BODY};
use crate::{
    controller::{Standing, Term},
    replica::not_leader,
};

const ELECTION_PATIENCE: Duration = Duration::from_secs(8);
/// A request is relayed once at most, since two controllers may each take the other for the leader.
const RELAYED_HEADER: &str = "ebb-relayed";

/// Exchanges with the caller what each knows of the controllers.
pub async fn name_controllers(State(front): State<Arc<Front>>, request: Request, next: Next) -> Response {
    let named = request.headers().get(CONTROLLERS_HEADER).and_then(|value| value.to_str().ok());
    front.controller.hear_of(ControllerList::parse(named.unwrap_or_default())).await;
    let mut response = next.run(request).await;
    if let Ok(value) = HeaderValue::try_from(ControllerList::format(&front.controller.standing().addresses)) {
        response.headers_mut().insert(CONTROLLERS_HEADER, value);
    }
    response
}

pub async fn lead_or_refuse(State(front): State<Arc<Front>>, request: Request, next: Next) -> Response {
    let answer = async { answer(&front, front.controller.confirmed_term().await?, request, next).await };
    answer.await.unwrap_or_else(super::rpc::failure)
}

pub async fn lead_or_relay(State(front): State<Arc<Front>>, request: Request, next: Next) -> Response {
    find_leader(&front, request, next).await.unwrap_or_else(super::kube::failure)
}

async fn answer(front: &Front, term: Arc<Term>, mut request: Request, next: Next) -> Result<Response> {
    request.extensions_mut().insert(App {
        service: term.service.clone(),
        controller: front.controller.clone(),
        ui_link: front.ui_link.clone(),
    });
    tokio::select! {
        biased;
        () = term.ended() => Err(Error::lost_lead()),
        response = next.run(request) => Ok(cut_off(response, term.ended())),
    }
}

/// A watch must end with its leader, so that its client starts another.
fn cut_off(response: Response, end: impl Future<Output = ()> + Send + 'static) -> Response {
    if axum::body::HttpBody::size_hint(response.body()).exact().is_some() {
        return response;
    }
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(end)))
}

async fn find_leader(front: &Front, request: Request, next: Next) -> Result<Response> {
    let controller = &front.controller;
    if let Ok(term) = controller.confirmed_term().await {
        return answer(front, term, request, next).await;
    }
    let (head, body) = request.into_parts();
    if head.headers.contains_key(RELAYED_HEADER) {
        return Err(not_leader());
    }
    let body = axum::body::to_bytes(body, LARGEST_BODY).await;
    let body = body.map_err(|error| Error::invalid(format!("cannot read the request: {error}")))?;
    let deadline = Instant::now() + ELECTION_PATIENCE;
    loop {
        if let Ok(term) = controller.confirmed_term().await {
            return answer(front, term, Request::from_parts(head, body.into()), next).await;
        }
        let leader = controller.standing().other_leader;
        let replaced =
            || controller.until(move |now: &Standing| now.other_leader != leader || now.term.is_some());
        if let Some(leader) = leader {
            let outcome = tokio::select! {
                outcome = relay(front, leader, &head, body.clone()) => outcome,
                () = replaced() => Err(Error::lost_lead()),
            };
            match outcome {
                Ok(response) => return Ok(cut_off(response, replaced())),
                Err(error) if error.kind != ErrorKind::NotLeader && head.method != Method::GET => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        let pause = deadline.min(Instant::now() + Duration::from_millis(100));
        if timeout_at(pause, replaced()).await.is_err() && pause == deadline {
            return Err(Error::new(
                ErrorKind::NotLeader,
                "no controller leads; most of them must be running",
            ));
        }
    }
}

/// The leader judges the caller's own key again. Fails with [`ErrorKind::NotLeader`] if the request had no effect.
async fn relay(front: &Front, leader: SocketAddr, head: &Parts, body: Bytes) -> Result<Response> {
    let link = front.controller.link_to(leader)?;
    let mut headers = head.headers.clone();
    for own in [header::HOST, header::CONNECTION, header::TRANSFER_ENCODING] {
        headers.remove(own);
    }
    let path = head.uri.path_and_query().map_or("/", |path| path.as_str());
    let request =
        link.request_for_another(head.method.clone(), path).headers(headers).header(RELAYED_HEADER, "1");
    let response = request.body(body).send().await;
    let response =
        response.map_err(|error| if error.is_connect() { not_leader() } else { link.explain(&error) })?;
    if response.status() == super::http_status(ErrorKind::NotLeader) {
        return Err(not_leader());
    }
    Ok(Response::from(response).map(Body::new))
}
