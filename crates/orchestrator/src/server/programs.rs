//! The paths at which any controller takes programs, and gives them out.

use axum::{
    Extension,
    body::{Body, Bytes},
    extract::{DefaultBodyLimit, Path, State},
    http::Method,
    response::Response,
    routing::{get, put},
};
use bytes::BytesMut;
use ebb_api::{Error, LARGEST_PROGRAM, Need, PROGRAMS_PATH, Right};
use ebb_release::Programs;
use tokio::io::AsyncReadExt;

use super::app::App;
use super::gate::Routes;
use super::replies::{failure, json};

/// Thousands of machines may be fetching at once.
const CHUNK_BYTES: usize = 32 << 10;

pub fn need_to_fetch() -> Need {
    Need::new(Right::AnyHost, "fetch a program")
}

pub fn routes(programs: Programs) -> Routes {
    let take =
        put(take).post(take).layer(DefaultBodyLimit::max(LARGEST_PROGRAM)).with_state(programs.clone());
    let (one, give) = (format!("{PROGRAMS_PATH}/{{hash}}"), get(give).with_state(programs));
    Routes::default()
        .route(PROGRAMS_PATH, |_| Need::new(Right::Entrust, "upgrade").of("a program").audited(), take)
        .route(&one, |_| need_to_fetch(), give)
}

/// For a leader, to which a host gives back a program that it has lost.
pub fn leaders_routes() -> Routes {
    let take_back = put(take_back).layer(DefaultBodyLimit::max(LARGEST_PROGRAM));
    let need = |_: &str| Need::new(Right::AnyHost, "return a program");
    Routes::default().route(&format!("{PROGRAMS_PATH}/{{hash}}"), need, take_back)
}

/// Only the very bytes that the upgrade names.
async fn take_back(Extension(app): Extension<App>, Path(hash): Path<String>, program: Bytes) -> Response {
    let signature = app.controller.settings.root_key.sign_program(&hash);
    let upgrade =
        app.service.feed.read().objects.upgrade().filter(|it| it.signatures.contains(&signature)).cloned();
    let named = upgrade.and_then(|it| it.releases().find(|it| it.hash == hash).cloned());
    let Some(release) = named else { return failure(Error::refused("the upgrade names no such program")) };
    let add = move || Programs::of(&app.controller.home).add(&release, &program);
    let added = async { tokio::task::spawn_blocking(add).await? }.await;
    added.map_or_else(|error| failure(Error::failed(format!("{error:#}"))), json)
}

/// A `POST` only checks it.
async fn take(State(programs): State<Programs>, method: Method, program: Bytes) -> Response {
    let explain =
        |error: anyhow::Error| error.downcast().unwrap_or_else(|it| Error::failed(format!("{it:#}")));
    programs.receive(program, method == Method::PUT).await.map_err(explain).map_or_else(failure, json)
}

async fn give(State(programs): State<Programs>, Path(hash): Path<String>) -> Response {
    let open = move || std::fs::File::open(programs.file(&hash)?).ok();
    let Ok(Some(file)) = tokio::task::spawn_blocking(open).await else {
        return failure(Error::not_found("this controller doesn't have that program"));
    };
    let read = |mut file: tokio::fs::File| async move {
        let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
        std::io::Result::Ok((file.read_buf(&mut chunk).await? > 0).then(|| (chunk.freeze(), file)))
    };
    Response::new(Body::from_stream(futures::stream::try_unfold(file.into(), read)))
}
