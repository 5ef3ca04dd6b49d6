//! Which machine a request is from. A connection may outlast its certificate, so each request is judged by itself.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};

use axum::{
    Extension,
    extract::{Request, State},
    http::header,
    middleware::Next,
    response::Response,
};
use ebb_api::{
    AuditOutcome, CONTROLLER_PATH, Caller, Error, ErrorKind, IDENTITY_PATH, Need, Right, SHARED_TOKEN,
};
use ebb_identity::Issuer;
use ebb_protocol::users::Verifier;
use ebb_tls::rustls::pki_types::CertificateDer;
use ebb_tls::{Configs, Holder, Refusal};

use crate::controller::Controller;

/// What a connection showed in its handshake.
pub struct Shown {
    pub source: IpAddr,
    chain: Vec<CertificateDer<'static>>,
    sponsor: Option<Verifier>,
    /// The last verdict on the chain, and the configs by which it was reached.
    verdict: Mutex<(Weak<Configs>, Result<Holder, Refusal>)>,
}

/// Marks a request whose certificate is good only for getting another.
#[derive(Clone, Copy)]
pub struct Expired;

/// Marks an [`Applicant`] whose token is the shared one, with the address that it calls from.
#[derive(Clone, Copy)]
pub struct BySharedToken(pub IpAddr);

/// Of a host's certificate.
#[derive(Clone, Copy)]
pub struct Generation(pub u64);

/// Marks a request from a machine that has traded a token for a certificate, and has yet to be let in with it. Until then the
/// certificate is good only for joining and for fetching a program that can, and only while the token is.
#[derive(Clone)]
pub struct Applicant {
    host: String,
    pub token: Verifier,
    certificate: Verifier,
}

impl Applicant {
    fn of(shown: &Shown, host: &str, issuer: &Issuer) -> Option<Self> {
        let (token, certificate) = (shown.sponsor.clone()?, Verifier::of(shown.chain.first()?));
        let admitted = issuer.admitted.lock().expect("a panic ends the process");
        (admitted.get(host) != Some(&certificate)).then(|| Self { host: host.into(), token, certificate })
    }

    pub fn admit(self, issuer: &Issuer) {
        issuer.admitted.lock().expect("a panic ends the process").insert(self.host, self.certificate);
    }

    /// For any call but a join.
    pub fn check(&self, need: &Need) -> Result<(), Error> {
        let is_allowed = need.right == Right::Connect || *need == super::programs::need_to_fetch();
        if is_allowed { Ok(()) } else { Err(crate::core::not_joined(&self.host)) }
    }
}

impl Shown {
    pub fn new(source: IpAddr, chain: &[CertificateDer<'static>]) -> Self {
        let sponsor = chain.first().and_then(ebb_tls::sponsor_of).map(Verifier::from_hex);
        Self {
            source,
            chain: chain.into(),
            sponsor,
            verdict: Mutex::new((Weak::new(), Err(Refusal::Unknown))),
        }
    }

    fn holder(&self, issuer: &Issuer) -> Result<Holder, Refusal> {
        let (configs, mut last) =
            (issuer.keyring.last(), self.verdict.lock().expect("a panic ends the process"));
        if last.0.as_ptr() != Arc::as_ptr(&configs) {
            *last = (Arc::downgrade(&configs), configs.judge(&self.chain));
            if let Ok(Holder::Host { name, .. }) = &last.1
                && self.sponsor.is_none()
                && configs.is_by_newest_key(&self.chain)
            {
                issuer.note_renewed(configs.identity.certificates.issuer, Some(name));
            }
        }
        let holder = last.1.clone()?;
        let is_superseded = issuer.shared().authority.is_rotating()
            && issuer.has_renewed(configs.identity.certificates.issuer, &holder)
            && !configs.is_by_newest_key(&self.chain);
        if is_superseded { Err(Refusal::Unknown) } else { Ok(holder) }
    }
}

/// Adds a machine's [`Caller`] to the request. The gate judges a request that has none by its token.
pub async fn identify(
    State(controller): State<Arc<Controller>>,
    Extension(shown): Extension<Arc<Shown>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (issuer, path) = (&controller.issuer, request.uri().path());
    let (holder, is_expired) = match (!shown.chain.is_empty()).then(|| shown.holder(issuer)) {
        None if path == CONTROLLER_PATH
            && issuer.is_latecomer(shown.source)
            && has_old_token(&request, issuer)
            && controller.service().is_none_or(|it| it.feed.read().objects.token(SHARED_TOKEN).is_none()) =>
        {
            (Holder::Controller, false)
        }
        None => return next.run(request).await,
        Some(Ok(holder)) => (holder, false),
        // It must be able to find the leader.
        Some(Err(Refusal::Expired(holder))) if [IDENTITY_PATH, CONTROLLER_PATH].contains(&path) => {
            (holder, true)
        }
        Some(Err(refusal)) => return refuse(&controller, refusal).await,
    };
    let caller = match holder {
        Holder::Controller => Caller::Controller,
        // The controller's own file follows the store only after a moment.
        Holder::Host { name, generation } => match controller.service() {
            Some(service) if generation < service.feed.read().objects.generation_of(&name) => {
                return refuse(&controller, Refusal::Forgotten(name)).await;
            }
            _ => {
                request.extensions_mut().insert(Generation(generation));
                if let Some(applicant) = Applicant::of(&shown, &name, issuer) {
                    request.extensions_mut().insert(applicant);
                }
                Caller::Host(name)
            }
        },
    };
    request.extensions_mut().insert(caller);
    if is_expired {
        request.extensions_mut().insert(Expired);
    }
    next.run(request).await
}

fn has_old_token(request: &Request, issuer: &Issuer) -> bool {
    let bearer =
        request.headers().get(header::AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    bearer
        .zip(issuer.shared().old.as_ref())
        .is_some_and(|(given, old)| Verifier::of(given) == Verifier::of(&old.token))
}

async fn refuse(controller: &Controller, refusal: Refusal) -> Response {
    if let Refusal::Forgotten(name) | Refusal::Expired(Holder::Host { name, .. }) = &refusal
        && let Some(service) = controller.service()
        && controller.issuer.is_denial_news(name)
    {
        let need = Need::new(Right::AnyHost, "connect").of(&refusal);
        let _ = service
            .request(ebb_api::Request::Audit { who: name.clone(), need, outcome: AuditOutcome::Denied })
            .await;
    }
    let advice = match refusal {
        Refusal::Expired(_) => "",
        Refusal::Unknown | Refusal::Forgotten(_) => "; to join again, give `ebb agent` a new token",
    };
    super::replies::failure(Error::new(ErrorKind::Unauthorized, format!("{refusal}{advice}")))
}
