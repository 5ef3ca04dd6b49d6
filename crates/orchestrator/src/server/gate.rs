//! The one way to a handler. A route is added with what it asks of its caller, and that is checked before any of the
//! body is read. A route whose body says what is wanted checks that too, through [`Access`](crate::access::Access).

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    extract::{FromRequestParts, Path, Request, State},
    http::{header, request::Parts},
    middleware::{self, Next},
    response::Response,
    routing::MethodRouter,
};
use ebb_api::{Caller, CallerRole, Error, ErrorKind, Need, Result, Right};
use ebb_protocol::users::Verifier;

use super::app::{Front, LARGEST_BODY};
use super::certified::{Applicant, BySharedToken, Shown};
use super::{leader, listen};

/// Of the `{name}` in a route's path, which is empty if it has none.
pub type NeedOf = fn(&str) -> Need;
type Failure = fn(Error) -> Response;

#[derive(Default)]
pub struct Routes(Vec<(String, NeedOf, MethodRouter)>);

impl Routes {
    pub fn route(mut self, path: &str, need: NeedOf, methods: MethodRouter) -> Routes {
        self.0.push((path.into(), need, methods));
        self
    }

    pub fn merge(mut self, others: Routes) -> Routes {
        self.0.extend(others.0);
        self
    }

    /// For a layer between the gate and each handler.
    pub fn map(self, wrap: impl Fn(MethodRouter) -> MethodRouter) -> Routes {
        Routes(self.0.into_iter().map(|(path, need, methods)| (path, need, wrap(methods))).collect())
    }

    pub fn guarded(self, front: &Arc<Front>, failure: Failure) -> Router {
        self.0.into_iter().fold(Router::new(), |router, (path, need, methods)| {
            let gate = middleware::from_fn_with_state((front.clone(), need, failure), pass);
            router.route(&path, methods.route_layer(gate))
        })
    }
}

/// For a route whose body says what is wanted.
pub fn by_body(_: &str) -> Need {
    Need::new(Right::Connect, "connect").filtered()
}

/// Adds the [`Caller`] and its [`Grant`](ebb_api::Grant) to the request.
async fn pass(
    State((front, need, failure)): State<(Arc<Front>, NeedOf, Failure)>,
    request: Request,
    next: Next,
) -> Response {
    let (mut head, mut body) = request.into_parts();
    let name = Path::<String>::from_request_parts(&mut head, &()).await;
    let need = need(name.as_ref().map_or("", |name| name));
    let admit = async {
        let (caller, mut is_by_shared_token) = (caller_of(&head)?, false);
        if let Some(applicant) = head.extensions.get::<Applicant>() {
            let sponsor = leader::admit(&front, &Caller::Bearer(applicant.token.clone()), &by_body("")).await;
            // Its agent then tries the token that it has now.
            let sponsor = sponsor.map_err(|error| match error.kind {
                ErrorKind::Refused => Error::new(ErrorKind::Unauthorized, error.message),
                _ => error,
            })?;
            is_by_shared_token = sponsor.role == CallerRole::Shared;
            applicant.check(&need)?;
        }
        Ok((leader::admit(&front, &caller, &need).await?, caller, is_by_shared_token))
    };
    let (grant, caller, is_by_shared_token) = match admit.await {
        Ok(admitted) => admitted,
        Err(error) => return failure(error),
    };
    if let Some(connection) = head
        .extensions
        .get::<Arc<listen::Connection>>()
        .filter(|_| grant.has(&Right::AnyHost) || grant.has(&Right::Operate))
    {
        connection.take_a_seat();
    }
    if need.right == Right::Connect && !grant.has(&Right::AnyHost) {
        body = Body::new(http_body_util::Limited::new(body, LARGEST_BODY));
    }
    if let Some(shown) = head.extensions.get::<Arc<Shown>>().filter(|_| is_by_shared_token) {
        head.extensions.insert(BySharedToken(shown.source));
    }
    head.extensions.insert(caller);
    head.extensions.insert(grant);
    next.run(Request::from_parts(head, body)).await
}

/// A controller that relays a request doesn't lend it its certificate. A link can't carry a header, so a token may also
/// be the query.
fn caller_of(head: &Parts) -> Result<Caller> {
    if let Some(certified) = head.extensions.get::<Caller>().filter(|_| !leader::is_relayed(head)) {
        return Ok(certified.clone());
    }
    let bearer =
        head.headers.get(header::AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    let token = bearer.or_else(|| head.uri.query()?.as_bytes().strip_prefix(b"key="));
    let advice = "this needs a token; `ebb token create` makes one, and `ebb ui` a link to the web page";
    let token = Verifier::of(token.ok_or_else(|| Error::new(ErrorKind::Unauthorized, advice))?);
    Ok(Caller::Bearer(token))
}
