//! The paths that any controller answers, leading or not.

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, State, rejection::JsonRejection},
    response::Response,
    routing::post,
};
use ebb_api::{CONTROLLER_PATH, ControllerCall, LONG_POLL, PEER_PATH, Result};
use tokio::time::timeout;

use super::{
    Front,
    rpc::{failure, json, unreadable},
};
use crate::{controller::Standing, replica::Amendment};

/// Room for a checkpoint of the whole store.
const LARGEST_PEER_BODY: usize = 1 << 30;

pub fn routes(front: Arc<Front>) -> Router {
    Router::new()
        .route(CONTROLLER_PATH, post(call))
        .route(PEER_PATH, post(peer).layer(DefaultBodyLimit::max(LARGEST_PEER_BODY)))
        .with_state(front)
}

async fn peer(State(front): State<Arc<Front>>, body: Bytes) -> Response {
    front.controller.receive(&body).await.map_or_else(failure, json)
}

async fn call(
    State(front): State<Arc<Front>>,
    body: Result<Json<ControllerCall>, JsonRejection>,
) -> Response {
    async { answer(&front, body.map_err(unreadable)?.0).await }.await.unwrap_or_else(failure)
}

async fn answer(front: &Front, call: ControllerCall) -> Result<Response> {
    let controller = &front.controller;
    Ok(match call {
        ControllerCall::AwaitLead { known, lineage } => {
            controller.hear_of_lineage(lineage).await;
            let has_news =
                |now: &Standing| now.term.is_some() || now.addresses.iter().any(|it| !known.contains(it));
            let _ = timeout(LONG_POLL, controller.until(has_news)).await;
            // Read first, so that the term that is confirmed can't be of an earlier one.
            let lineage = controller.standing().log.lineage;
            json(controller.confirmed_term().await.map(|_| lineage)?)
        }
        ControllerCall::List => json(controller.confirmed_term().await.map(|_| controller.rows())?),
        ControllerCall::Identity => json(&front.shared_identity),
        ControllerCall::Add(place) => json(controller.change(Amendment::Add(place)).await?),
        ControllerCall::Forget(name) => json(controller.change(Amendment::Forget(name)).await?),
        ControllerCall::Inspect => json(controller.log().await?),
        ControllerCall::Recover { highest } => json(controller.recover(highest).await?),
    })
}
