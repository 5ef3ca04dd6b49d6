//! What the processes of a host that still runs release 0.4.0 may do: fetch a later program, and nothing else.
//!
//! They write a format that this release doesn't, and drop the signatures of the records that they keep. So the store
//! never hears of such a host, which counts as down. It is told only of the upgrade.

use axum::http::HeaderMap;
use axum::response::Response;
use ebb_api::{Caller, Change, Error, Filter, Host, Query, Reply, Request, Result, VERSION_HEADER};

use super::app::App;
use super::replies::json;

/// The caller's host, if it runs that release, which is the only one with certificates that names no version.
pub fn host_of(app: &App, headers: &HeaderMap) -> Option<String> {
    match &app.caller {
        Caller::Host(name) if !headers.contains_key(VERSION_HEADER) => Some(name.clone()),
        _ => None,
    }
}

fn refusal() -> Error {
    Error::refused("this host runs ebb 0.4.0, which may only fetch the installation's program")
}

/// `None` for a join that the store must see, since a conversion reads its records.
pub fn answer_request(app: &App, request: &Request) -> Option<Result<Reply>> {
    let has_a_program = app.service.feed.read().objects.upgrade().is_some();
    match request {
        Request::Join(_) if !has_a_program => None,
        Request::Join(_) | Request::Report(_) | Request::Daemon(_) => Some(Ok(Reply::Version(0))),
        _ => Some(Err(refusal())),
    }
}

/// `None` for a query that is answered as any host's is.
pub async fn answer_query(app: &App, host: &str, query: &Query) -> Option<Result<Response>> {
    match *query {
        Query::Ping | Query::CheckVersion(_) => None,
        // A gateway asks this of the clusters that it isn't shown, and watches no further until it is answered.
        Query::Destroyed(_) => Some(Ok(json([(); 0]))),
        Query::Changes { after, wait, .. } => {
            let delta = app.service.changes(&Filter::Upgrade, after, wait).await;
            Some(delta.map(|mut delta| {
                // An agent that finds its name in another place stops its pods, and leaves its records alone.
                delta.changes.push(Change::Host(host.into(), Some(Host::new(host, ""))));
                json(delta)
            }))
        }
        _ => Some(Err(refusal())),
    }
}
