//! Lets only a confirmed leader answer. `ebb` finds the leader by itself, so a follower just turns it away. `kubectl`,
//! browsers and Prometheus know one address, so a follower relays their requests. Only the leader knows which tokens are valid.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Extension,
    body::{Body, Bytes},
    extract::{Request, State},
    http::{HeaderValue, Method, header, request::Parts},
    middleware::Next,
    response::Response,
};
use ebb_api::{CONTROLLERS_HEADER, Caller, ControllerList, Error, ErrorKind, Grant, Need, Result};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use super::app::{App, Front, LARGEST_BODY};
use crate::{
    access::Access,
    controller::{Standing, Term},
    core::policy::check_right,
    replica::not_leader,
};

const ELECTION_PATIENCE: Duration = Duration::from_secs(8);
const RETRY: Duration = Duration::from_millis(100);
pub const ADMISSIONS_AT_ONCE: usize = 16;
/// A request is relayed once at most, since two controllers may each take the other for the leader.
const RELAYED_HEADER: &str = "ebb-relayed";

pub fn is_relayed(head: &Parts) -> bool {
    head.headers.contains_key(RELAYED_HEADER)
}

fn no_leader() -> Error {
    Error::new(ErrorKind::NotLeader, "no controller leads; most of them must be running")
}

/// Machines need no leader for this, since they must be able to elect and find one.
pub async fn admit(front: &Front, caller: &Caller, need: &Need) -> Result<Grant> {
    if let Some(grant) = caller.machine_grant().filter(|it| !need.is_audited && check_right(it, need).is_ok())
    {
        return Ok(grant);
    }
    let (controller, deadline) = (&front.controller, Instant::now() + ELECTION_PATIENCE);
    loop {
        match controller.confirmed_term().await {
            Ok(term) => {
                return Access { service: &term.service, home_tokens: &front.home_tokens, caller }
                    .admit(need)
                    .await;
            }
            Err(error) if error.kind != ErrorKind::NotLeader => return Err(error),
            Err(_) if Instant::now() >= deadline => return Err(no_leader()),
            Err(_) => {}
        }
        let leader = controller.standing().other_leader;
        let ask = async {
            if let Some(leader) = leader {
                let _turn = front.admissions.acquire().await;
                let verdict = async { controller.link_to(leader)?.admit(caller, need).await }.await;
                if !matches!(verdict, Err(Error { kind: ErrorKind::NotLeader | ErrorKind::Unreachable, .. }))
                {
                    return Some(verdict);
                }
            }
            tokio::time::sleep(RETRY).await;
            None
        };
        let verdict = tokio::select! {
            verdict = ask => verdict,
            () = controller.until(move |now: &Standing| now.other_leader != leader) => None,
        };
        if let Some(verdict) = verdict {
            return verdict;
        }
    }
}

/// Exchanges with the caller what each knows of the controllers.
pub async fn name_controllers(
    State(front): State<Arc<Front>>,
    Extension(grant): Extension<Grant>,
    request: Request,
    next: Next,
) -> Response {
    let named = request.headers().get(CONTROLLERS_HEADER).and_then(|value| value.to_str().ok());
    let named = named.filter(|_| grant.vouches_for_controllers());
    front.controller.hear_of(ControllerList::parse(named.unwrap_or_default())).await;
    let mut response = next.run(request).await;
    if let Ok(value) = HeaderValue::try_from(ControllerList::format(&front.controller.standing().addresses)) {
        response.headers_mut().insert(CONTROLLERS_HEADER, value);
    }
    response
}

pub async fn lead_or_refuse(State(front): State<Arc<Front>>, request: Request, next: Next) -> Response {
    let answer = async { answer(&front, front.controller.confirmed_term().await?, request, next).await };
    answer.await.unwrap_or_else(super::replies::failure)
}

pub async fn lead_or_relay(State(front): State<Arc<Front>>, request: Request, next: Next) -> Response {
    find_leader(&front, request, next).await.unwrap_or_else(ebb_kube::failure)
}

async fn answer(front: &Arc<Front>, term: Arc<Term>, mut request: Request, next: Next) -> Result<Response> {
    let admitted = request.extensions().get().cloned().zip(request.extensions().get().cloned());
    let (caller, grant) = admitted.expect("it has passed the gate");
    let (service, controller) = (term.service.clone(), front.controller.clone());
    let app = App { service, controller, front: front.clone(), caller, grant };
    request.extensions_mut().insert(app.clone());
    let term_ended = term.ended();
    let end = async move {
        tokio::select! {
            () = term_ended => {}
            () = async { app.access().until_invalid().await } => {}
        }
    };
    tokio::select! {
        biased;
        () = term.ended() => Err(Error::lost_lead()),
        response = next.run(request) => Ok(cut_off(response, end)),
    }
}

/// A watch must end with its leader, so that its client starts another, and with its token.
fn cut_off(response: Response, end: impl Future<Output = ()> + Send + 'static) -> Response {
    if axum::body::HttpBody::size_hint(response.body()).exact().is_some() {
        return response;
    }
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(end)))
}

async fn find_leader(front: &Arc<Front>, request: Request, next: Next) -> Result<Response> {
    let controller = &front.controller;
    if let Ok(term) = controller.confirmed_term().await {
        return answer(front, term, request, next).await;
    }
    let (head, body) = request.into_parts();
    if is_relayed(&head) {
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
        let pause = deadline.min(Instant::now() + RETRY);
        if timeout_at(pause, replaced()).await.is_err() && pause == deadline {
            return Err(no_leader());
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
    if response.status() == ErrorKind::NotLeader.http_status() {
        return Err(not_leader());
    }
    Ok(Response::from(response).map(Body::new))
}
