//! The path at which hosts get their certificates.

use std::{net::IpAddr, sync::Arc};

use axum::{Extension, Json, extract::rejection::JsonRejection, response::Response, routing::post};
use ebb_api::{
    Caller, CallerRole, Error, ErrorKind, IDENTITY_PATH, IdentityCall, Need, Result, validate_name,
};
use ebb_identity::{Leader, is_from};

use super::app::App;
use super::certified::{Applicant, BySharedToken, Expired, Shown};
use super::gate::{Routes, by_body};
use super::replies::{failure, json, unreadable};

pub fn routes() -> Routes {
    Routes::default().route(IDENTITY_PATH, by_body, post(call))
}

async fn call(
    Extension(app): Extension<App>,
    Extension(shown): Extension<Arc<Shown>>,
    expired: Option<Extension<Expired>>,
    applicant: Option<Extension<Applicant>>,
    shared: Option<Extension<BySharedToken>>,
    body: Result<Json<IdentityCall>, JsonRejection>,
) -> Response {
    let response = async {
        let call = body.map_err(unreadable)?.0;
        // Nobody asked for the hosts that `ebb up` starts one by one.
        let is_local = app.caller == Caller::Controller && matches!(call, IdentityCall::Enrol { .. });
        let need = Need { is_audited: call.need().is_audited && !is_local, ..call.need() };
        // An agent whose join was turned away tries the token that it has now only if its renewal is, too.
        if shared.is_some() && matches!(call, IdentityCall::Renew { .. }) {
            return Err(Error::new(ErrorKind::Unauthorized, crate::core::ADDS_NO_HOST));
        }
        applicant.map_or(Ok(()), |it| it.check(&need))?;
        let is_change = matches!(call, IdentityCall::Rotate { .. });
        let work = answer(&app, call, shown.source, expired.is_some());
        if is_change {
            app.access().carry_out(need, work).await
        } else {
            app.access().perform(need, work).await
        }
    };
    response.await.unwrap_or_else(failure)
}

async fn answer(app: &App, call: IdentityCall, source: IpAddr, is_expired: bool) -> Result<Response> {
    let (service, issuer) = (&*app.service, &app.service.issuer);
    let sponsor = if let Caller::Bearer(token) = &app.caller { Some(token) } else { None };
    let (host, application, must_be_silent) = match call {
        IdentityCall::Authority => return Ok(json(issuer.shared().authority.trusted())),
        IdentityCall::Rotate { dry_run } => {
            return issuer.rotate(service, app.controller.ballot(), dry_run).await.map(json);
        }
        // A host that was away comes back with an expired certificate. While it is here, that is an old copy of its files.
        IdentityCall::Renew { host, application } => (host, application, is_expired),
        IdentityCall::Enrol { host, application } => (host, application, app.grant.role == CallerRole::Join),
    };
    validate_name("host", &host)?;
    let (known, trust) = {
        let objects = &service.feed.read().objects;
        (objects.hosts.get(&host).cloned(), issuer.trust(objects))
    };
    if must_be_silent && known.as_ref().is_some_and(|it| it.ready) {
        return Err(Error::conflict(format!(
            "another agent is running as host {host}; stop that one, or give this one another --name"
        )));
    }
    // An agent gives its version when it first joins with an identity.
    // A lost store can't know which hosts there were, so such a host's join waits for a person to confirm it.
    let is_old = known.map_or(ebb_release::is_converting(&app.controller.home), |it| {
        it.version.is_none() && !it.forgotten && is_from(source, it.ip)
    });
    if app.grant.role == CallerRole::Shared && !(is_old && trust.generation_of(&host) == 0) {
        return Err(Error::refused(crate::core::ADDS_NO_HOST));
    }
    issuer.issue(&host, sponsor, &application, trust, service.clock()).map(json)
}
