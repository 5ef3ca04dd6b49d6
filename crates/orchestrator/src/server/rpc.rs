//! The two paths that `ebb` itself calls.

use std::time::Instant;

use axum::extract::DefaultBodyLimit;
use axum::extract::rejection::JsonRejection;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::routing::post;
use axum::{Extension, Json};
use ebb_api::{
    Change, ClusterRow, Error, Filter, GatewayReport, Join, Need, QUERY_PATH, Query, REQUEST_PATH, Reply,
    Request, Result, Right, Status, VolumeRow, in_member_order,
};
use ebb_protocol::format::{Feature, Features};

use super::app::App;
use super::certified::{Applicant, BySharedToken, Generation};
use super::gate::{Routes, by_body};
use super::replies::{failure, json, unreadable};
use super::retired;
use crate::core::policy;

/// Enough for a gateway's list of 60,000 clients.
const MOST_QUERY_BYTES: usize = 16 << 20;

pub fn routes() -> Routes {
    // A join is as large as the labels on its host's disk, and a host that is refused could never shrink them.
    let request = post(request).layer(DefaultBodyLimit::disable());
    Routes::default().route(REQUEST_PATH, by_body, request).route(
        QUERY_PATH,
        by_body,
        post(query).layer(DefaultBodyLimit::max(MOST_QUERY_BYTES)),
    )
}

async fn request(
    Extension(app): Extension<App>,
    generation: Option<Extension<Generation>>,
    applicant: Option<Extension<Applicant>>,
    shared: Option<Extension<BySharedToken>>,
    headers: HeaderMap,
    body: Result<Json<Request>, JsonRejection>,
) -> Response {
    let reply = async {
        let request = body.map_err(unreadable)?.0;
        if retired::is_retired(&app, &headers)
            && let Some(answer) = retired::answer_request(&app, &request)
        {
            return answer;
        }
        match request {
            Request::User { dry_run, command, .. } => {
                app.access().command(command, dry_run).await.map(Reply::Outcome)
            }
            mut request => {
                if let Request::Join(join) = &mut request {
                    join.generation = generation.map(|Extension(Generation(it))| it);
                }
                let need = request.need(&app.service.feed.read().objects);
                if let Some(applicant) = applicant.as_ref().filter(|_| !matches!(request, Request::Join(_))) {
                    applicant.check(&need)?;
                }
                let work = async {
                    if let (Request::Join(join), Some(Extension(it))) = (&request, shared) {
                        check_shared_token(&app, join, it).await?;
                    }
                    app.service.request(request).await
                };
                let reply = app.access().perform(need, work).await;
                if let (Some(Extension(applicant)), Ok(Reply::Version(_))) = (applicant, &reply) {
                    applicant.admit(&app.service.issuer);
                }
                reply
            }
        }
    };
    reply.await.map_or_else(failure, json)
}

/// In a conversion that token buys a certificate for any name that the store lacks, so the join is judged too.
async fn check_shared_token(app: &App, join: &Join, BySharedToken(source): BySharedToken) -> Result<()> {
    let known = app.service.feed.read().objects.hosts.get(&join.host).map(|it| it.ip);
    if !known.is_some_and(|it| ebb_identity::is_from(source, it)) {
        app.service.request(Request::ShowStranger(join.clone(), source)).await?;
    }
    Ok(())
}

async fn query(
    Extension(app): Extension<App>,
    applicant: Option<Extension<Applicant>>,
    headers: HeaderMap,
    body: Result<Json<Query>, JsonRejection>,
) -> Response {
    let response = async {
        let query = body.map_err(unreadable)?.0;
        let (need, is_change) =
            (query.need(), matches!(query, Query::Recover { .. } | Query::KillClient { .. }));
        // A new host with such a release can join only once it has a later one, so its agent may watch before then.
        let is_an_agents_watch = matches!(query, Query::Changes { filter: Filter::Host(_), .. });
        if retired::is_retired(&app, &headers)
            && (applicant.is_none() || is_an_agents_watch)
            && let Some(answer) = retired::answer_query(&app, &query).await
        {
            return answer;
        }
        applicant.map_or(Ok(()), |it| it.check(&need))?;
        // Before the token is judged, since none that would do can be made yet.
        if matches!(query, Query::LocalGateway(_)) && !Features::of_process().has(Feature::LocalGateways) {
            let why =
                "members of the release before take no such gateway; run `ebb upgrade --finalize` first";
            return Err(Error::refused(why));
        }
        let work = answer(&app, query);
        if is_change {
            app.access().carry_out(need, work).await
        } else {
            app.access().perform(need, work).await
        }
    };
    response.await.unwrap_or_else(failure)
}

async fn answer(app: &App, query: Query) -> Result<Response> {
    let service = &app.service;
    let view = || service.feed.read();
    let warned = |mut status: Status| {
        status.warnings.extend(app.access().shared_token_warning());
        status
    };
    Ok(match query {
        Query::Ping => json(std::process::id()),
        Query::Hosts => json(service.hosts().await),
        Query::Pods => json(app.covered(service.pods().await, |it| Vec::from_iter(it.cluster.as_deref()))),
        Query::Volumes => {
            let rows = in_member_order(&view().objects.volumes).map(VolumeRow::from).collect();
            json(app.covered(rows, |it| vec![&it.cluster]))
        }
        Query::Clusters => {
            let rows = view()
                .objects
                .clusters
                .values()
                .filter(|it| !it.requests.deleted)
                .map(ClusterRow::from)
                .collect();
            json(app.covered(rows, |it| vec![&it.name]))
        }
        Query::Rollouts => json(app.rollouts()),
        Query::Users { cluster } => json(service.users(&cluster).await?),
        Query::Viewers => json(app.access().viewers()?),
        Query::Tokens => json(app.access().tokens()),
        Query::Audit { since } => json(app.audit(since)),
        Query::Upgrade => json(service.advance_upgrade(app.controller.rows()).await?),
        Query::CheckVersion(version) => json(crate::core::check_host_version(
            &view().objects,
            &app.controller.settings.release,
            &version,
        )?),
        Query::WantsProgram(hash) => json(service.wants_program(&app.controller.home, hash).await),
        Query::Select(clusters) => {
            let names = crate::select(&view().objects, &clusters)?;
            json(app.covered(names, |name| vec![name]))
        }
        Query::Destroyed(mut clusters) => {
            clusters.retain(|id| view().graves.contains_key(id));
            json(clusters)
        }
        Query::Ledger { cluster } => {
            let id = view().last_cluster_named(&cluster)?;
            json(service.feed.ledger(id)?)
        }
        Query::Changes { filter, after, wait } => {
            let mut delta = service.changes(&filter, after, wait).await?;
            // Judged after the wait. The watch of everything has every cluster's key.
            let right = if filter == Filter::All { Right::OperatorHost } else { Right::AnyHost };
            if policy::check(&app.grant, &Need::new(right, "watch"), &view().objects).is_err() {
                delta.changes.retain(|change| !matches!(change, Change::Secret(..) | Change::Request(..)));
            }
            json(delta)
        }
        Query::Status { cluster } => {
            json(warned(service.note_promises(service.prompt_status(&cluster).await?).await))
        }
        Query::NextStatus { cluster, after, patience } => {
            json(service.note_promises(service.next_status(&cluster, after, patience).await?).await)
        }
        Query::Fleet => {
            let noted = app.fleet().await.into_iter().map(|status| service.note_promises(status));
            json(Vec::from_iter(futures::future::join_all(noted).await.into_iter().map(warned)))
        }
        Query::Compare { cluster } => json(service.compare(&cluster).await?),
        Query::History { cluster } => {
            json(app.covered(service.past_changes(cluster.as_deref())?, |it| vec![&it.cluster]))
        }
        Query::Plan(clusters) => json(app.covered(service.plan(&clusters).await?, |it| vec![&it.name])),
        Query::Shards { cluster } => json(service.shards(&cluster).await?),
        Query::Events { cluster, after } => json(app.events(cluster.as_deref(), after)?),
        Query::Endpoint { cluster } => {
            json(service.endpoint(&cluster, &app.controller.settings.root_key).await?)
        }
        Query::Recover { cluster, request } => {
            json(service.recover(&cluster, request, &app.access().author(&app.grant)).await?)
        }
        Query::Export { cluster, pattern } => json(service.begin_export(&cluster, pattern).await?),
        Query::ExportPage { cluster, id, page } => json(service.export_page(cluster, id, page).await?),
        Query::Log { pod, from } => json(service.log(&pod, from).await?),
        Query::LogRequests { host } => json(service.relay.collect_log_requests(&host).await),
        Query::LogAnswer { id, chunk } => {
            service.relay.answer_log(id, chunk);
            json(())
        }
        Query::Metrics(metrics) => {
            service.note_operator(metrics).await;
            json(())
        }
        Query::GatewayMetrics(report) => {
            let inquiries = service.inquiries.collect(&report.from);
            note_gateway(app, report);
            json(inquiries)
        }
        Query::LocalGateway(call) => {
            let (answer, report) = app.access().answer_local_gateway(&app.grant, *call)?;
            report
                .into_iter()
                .filter(|it| service.collector.has_room_for(&it.from))
                .for_each(|it| note_gateway(app, it));
            json(answer)
        }
        Query::Findings { id, findings } => {
            service.inquiries.answer(id, findings);
            json(())
        }
        Query::Top { cluster, by } => json(service.top(&cluster, by).await?),
        Query::Clients { cluster } => json(service.clients(&cluster).await?),
        Query::KillClient { cluster, id } => json(service.kill_client(&cluster, &id).await?),
        Query::Diagnose { cluster, names_tags } => {
            json(service.diagnose(&cluster, names_tags && app.grant.has(&Right::Operate)).await?)
        }
        Query::Slowlog { cluster, since } => {
            let mut slowlog = service.slowlog(&cluster, since).await?;
            if !app.grant.has(&Right::Operate) {
                slowlog.rows.iter_mut().for_each(|row| row.key = None);
            }
            json(slowlog)
        }
        Query::EndpointIps => json(app.controller.standing().endpoint_ips),
        Query::UiLink => json(format!("http://{}/?key={}", app.front.page_address, app.access().page_key()?)),
    })
}

fn note_gateway(App { service, .. }: &App, report: GatewayReport) {
    for cluster in service.history.note_report(&report, Instant::now(), service.feed.now()) {
        let service = service.clone();
        tokio::spawn(async move { service.sample_drain(&cluster).await });
    }
    service.collector.note_gateway(report);
}
