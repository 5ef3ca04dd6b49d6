//! The paths that any controller answers, leading or not.

use std::sync::Arc;

use axum::{
    Extension, Json,
    body::Bytes,
    extract::{DefaultBodyLimit, State, rejection::JsonRejection},
    http::HeaderMap,
    response::Response,
    routing::post,
};
use ebb_api::{
    CONTROLLER_PATH, Caller, ControllerCall, LONG_POLL, Need, PEER_PATH, Result, Right, SALVAGE_PATH,
    VERSION_HEADER,
};
use tokio::time::timeout;

use super::app::Front;
use super::gate::{Routes, by_body};
use super::leader::admit;
use super::replies::{failure, json, unreadable};
use crate::{access::Access, controller::Standing, replica::Amendment};

/// Room for a checkpoint of the whole store.
const LARGEST_PEER_BODY: usize = 1 << 30;

pub fn routes(front: &Arc<Front>) -> Routes {
    let peer = post(peer).layer(DefaultBodyLimit::max(LARGEST_PEER_BODY));
    let control = |_: &str| Need::new(Right::Controller, "control");
    Routes::default()
        .route(CONTROLLER_PATH, by_body, post(call).with_state(front.clone()))
        .route(PEER_PATH, control, peer.with_state(front.clone()))
        .route(SALVAGE_PATH, control, post(salvage).with_state(front.clone()))
}

async fn salvage(State(front): State<Arc<Front>>) -> Response {
    front.controller.clone().salvage().await.map_or_else(failure, json)
}

async fn peer(State(front): State<Arc<Front>>, body: Bytes) -> Response {
    front.controller.receive(&body).await.map_or_else(failure, json)
}

async fn call(
    State(front): State<Arc<Front>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Result<Json<ControllerCall>, JsonRejection>,
) -> Response {
    let version = headers.get(VERSION_HEADER).and_then(|it| it.to_str().ok());
    async { answer(&front, &caller, version, body.map_err(unreadable)?.0).await }
        .await
        .unwrap_or_else(failure)
}

async fn answer(
    front: &Front,
    caller: &Caller,
    version: Option<&str>,
    call: ControllerCall,
) -> Result<Response> {
    let (controller, need) = (&front.controller, call.need());
    if need.is_audited {
        // A follower would record a call that it then turns away.
        controller.confirmed_term().await?;
    }
    let grant = admit(front, caller, &need).await?;
    Ok(match call {
        ControllerCall::AwaitLead { known, lineage } => {
            if grant.vouches_for_controllers() {
                controller.hear_of_lineage(lineage).await;
            } else if grant.may_name_controllers() {
                // The caller hangs up as soon as the true leader has served it.
                let (controller, known) = (controller.clone(), known.clone());
                let _ = tokio::spawn(async move { controller.check_hearsay(&known, lineage).await }).await;
            }
            let has_news =
                |now: &Standing| now.term.is_some() || now.addresses.iter().any(|it| !known.contains(it));
            let _ = timeout(LONG_POLL, controller.until(has_news)).await;
            // Read first, so that the term that is confirmed can't be of an earlier one.
            let lineage = controller.standing().log.lineage;
            json(controller.confirmed_term().await.map(|_| lineage)?)
        }
        ControllerCall::List => json(controller.confirmed_term().await.map(|_| controller.rows())?),
        ControllerCall::Identity | ControllerCall::Share => json(&*controller.issuer.shared()),
        ControllerCall::Add(place) => {
            controller.check_newcomer(place, version).await?;
            json(controller.change(Amendment::Add(place)).await?)
        }
        ControllerCall::Forget(name) => json(controller.change(Amendment::Forget(name)).await?),
        ControllerCall::Inspect => json(controller.log().await?),
        ControllerCall::Recover { highest } => {
            controller.recover(highest).await?;
            // Only now is there a leader to record it.
            let _ = admit(front, caller, &need.audited()).await;
            json(())
        }
        ControllerCall::Admit(caller, need) => {
            let (service, home_tokens) = (&controller.confirmed_term().await?.service, &front.home_tokens);
            json(Access { service, home_tokens, caller: &caller }.admit(&need).await?)
        }
    })
}
