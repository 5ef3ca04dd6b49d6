//! What a machine's processes may do if they can't write the committed format: fetch a later program, and nothing else.
//!
//! They may fail to parse what others are sent, or drop parts of it. So they are told only of the upgrade, and the store
//! never hears of such a host, which counts as down.

use axum::http::HeaderMap;
use axum::response::Response;
use ebb_api::{
    Caller, Change, Error, FORMAT_HEADER, Filter, Host, OPERATOR_POD, Query, Reply, Request, Result,
    VERSION_HEADER, version_numbers,
};
use ebb_protocol::format::{self, Format};

use super::app::App;
use super::replies::json;

/// The newest format that the caller can write. Releases since 0.6.1 say so, and the earlier ones are known.
fn newest_format(headers: &HeaderMap) -> Format {
    let header = |name| headers.get(name)?.to_str().ok();
    let of_an_earlier_release = || match header(VERSION_HEADER).map(version_numbers) {
        None => 1,
        Some(version) if version < [0, 6, 0] => 2,
        Some(_) => 3,
    };
    header(FORMAT_HEADER).and_then(|it| it.parse().ok()).unwrap_or_else(of_an_earlier_release)
}

pub fn is_retired(app: &App, headers: &HeaderMap) -> bool {
    // This process hears of a finalize a moment after the store.
    let stored = app.service.feed.read().objects.upgrade().map_or(0, |it| it.format);
    newest_format(headers) < stored.max(format::committed())
}

fn refusal() -> Error {
    Error::refused(
        "this host's release can't write the installation's format, so it may only fetch a later one",
    )
}

/// `None` for a request that is answered as anybody's is.
pub fn answer_request(app: &App, request: &Request) -> Option<Result<Reply>> {
    let has_a_program = app.service.feed.read().objects.upgrade().is_some();
    match (&app.caller, request) {
        // A conversion reads the host's records.
        (Caller::Host(_), Request::Join(_)) if !has_a_program => None,
        (Caller::Host(_), Request::Join(_) | Request::Report(_) | Request::Daemon(_)) => {
            Some(Ok(Reply::Version(0)))
        }
        (Caller::Host(_), _) => Some(Err(refusal())),
        _ => None,
    }
}

fn is_about_machines(change: &Change) -> bool {
    matches!(change, Change::Host(..) | Change::Lease(_))
        || matches!(change, Change::Pod(name, _) if name == OPERATOR_POD)
}

/// `None` for a query that is answered as anybody's is.
pub async fn answer_query(app: &App, query: &Query) -> Option<Result<Response>> {
    match (&app.caller, query) {
        (_, Query::Ping | Query::CheckVersion(_)) => None,
        // A gateway asks this of the clusters that it isn't shown, and watches no further until it is answered.
        (Caller::Host(_), Query::Destroyed(_)) => Some(Ok(json([(); 0]))),
        // `ebb up` waits for its agents and the operator, and doesn't change its program when they do.
        (Caller::Host(_), &Query::Changes { filter: Filter::All, after, wait }) => {
            let delta = app.service.changes(&Filter::All, after, wait).await;
            Some(delta.map(|mut delta| {
                delta.changes.retain(is_about_machines);
                json(delta)
            }))
        }
        (Caller::Host(host), &Query::Changes { after, wait, .. }) => {
            let delta = app.service.changes(&Filter::Upgrade, after, wait).await;
            Some(delta.map(|mut delta| {
                // An agent that finds its name in another place stops its pods, and leaves its records alone.
                delta.changes.push(Change::Host(host.clone(), Some(Host::new(host, ""))));
                json(delta)
            }))
        }
        (Caller::Host(_), _) => Some(Err(refusal())),
        // A control machine's endpoint. Its other callers may be people, and its controller watches only the upgrade.
        (Caller::Controller, &Query::Changes { filter: Filter::Endpoints, after, wait }) => {
            Some(app.service.changes(&Filter::Upgrade, after, wait).await.map(json))
        }
        _ => None,
    }
}

#[test]
fn a_callers_format_is_the_one_that_it_names_or_else_that_of_its_release() {
    let format_of = |named: &[(&'static str, &str)]| {
        newest_format(&named.iter().map(|(name, it)| (name.parse().unwrap(), it.parse().unwrap())).collect())
    };
    assert_eq!(format_of(&[]), 1);
    assert_eq!(["0.5.0", "0.6.0"].map(|it| format_of(&[(VERSION_HEADER, it)])), [2, 3]);
    assert_eq!(format_of(&[(VERSION_HEADER, "0.9.0"), (FORMAT_HEADER, "5")]), 5);
}
