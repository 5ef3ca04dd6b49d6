//! Commands that change nothing.

use std::io::IsTerminal;
use std::net::{SocketAddr, UdpSocket};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Result;
use console::Term;
use ebb_api::{Client, ErrorKind, Home, LogPosition, RolloutRow, Selection, Status};
use ebb_host::databases::{self, Database};
use serde::Serialize;
use serde_json::json;
use tokio::time::sleep;

use crate::args::{Kind, Read};
use crate::outage::Outage;
use crate::output::{self, Format};
use crate::view::{self, lists};
use crate::wait;

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const FOLLOW_INTERVAL: Duration = Duration::from_millis(200);
/// A pod that is being recreated has no log for a moment.
const LOG_PATIENCE: Duration = Duration::from_secs(5);

/// Its JSON is the list of clusters, each of which names its rollout.
#[derive(Serialize)]
#[serde(transparent)]
struct Fleet {
    clusters: Vec<Status>,
    #[serde(skip)]
    rollouts: Vec<RolloutRow>,
}

/// Nothing else shows the loss of one, until a second is lost too.
async fn warn_of_controllers(client: &Client) {
    if client.known_controllers().is_empty() {
        return;
    }
    let rows = client.controllers().await.unwrap_or_default();
    if (1..3).contains(&rows.len()) {
        output::note("warning: with under 3 controllers, none can be lost; add more with `ebb up --join`");
    }
    for row in rows.iter().filter(|row| !row.ready) {
        output::note(&format!(
            "warning: {} at {} is not ready; run `ebb up` there, or replace it with `ebb up --join`",
            row.name, row.address
        ));
    }
}

/// Without the orchestrator `status` still fails, but first shows what the clusters themselves say.
pub async fn run(home: &Home, action: Read, format: Format) -> Result<()> {
    let status = match &action {
        Read::Status { name, members, watch: false } => Some((name.clone(), *members)),
        _ => None,
    };
    let result = async { ask(&Client::for_home(home)?, action, format).await }.await;
    let kind = result.as_ref().err().and_then(|error| Some(error.downcast_ref::<ebb_api::Error>()?.kind));
    if let Some((name, every_member)) = status.filter(|_| kind == Some(ErrorKind::Unreachable)) {
        let all = databases::observe(home, name.as_deref()).await;
        let text = |database: &Database| view::database::text(database, every_member);
        match &all[..] {
            _ if all.iter().all(|database| !database.database_up) => {}
            [one] if name.is_some() => format.print(one, text)?,
            all => format.print(all, |all| Vec::from_iter(all.iter().map(text)).join("\n"))?,
        }
    }
    result
}

async fn ask(client: &Client, action: Read, format: Format) -> Result<()> {
    match action {
        Read::Wait { hosts, timeout, .. } if !hosts.is_empty() => format.print(
            &wait::safe_to_stop(client, &hosts, timeout.map(|limit| limit.0)).await?[..],
            lists::hosts,
        ),
        Read::Wait { clusters, timeout, .. } => wait::run(client, clusters.into(), timeout, format).await,
        Read::Status { name: Some(name), watch, .. } if rollout_named(client, &name).await?.is_some() => {
            let fetch = async || {
                let rollouts = Vec::from_iter(rollout_named(client, &name).await?);
                let mut clusters = client.fleet().await?;
                clusters.retain(|it| {
                    rollouts.iter().flat_map(|it| &it.clusters).any(|step| step.name == it.name)
                });
                Ok(Fleet { clusters, rollouts })
            };
            show(format, watch, fetch, |fleet| view::status::fleet(&fleet.clusters, &fleet.rollouts)).await
        }
        Read::Status { name: Some(name), watch, members } => {
            let as_text = |status: &_| view::status::cluster(status, members);
            show(format, watch, async || client.status(&name).await, as_text).await?;
            warn_of_controllers(client).await;
            Ok(())
        }
        Read::Status { name: None, watch, .. } => {
            let fetch =
                async || Ok(Fleet { clusters: client.fleet().await?, rollouts: client.rollouts().await? });
            show(format, watch, fetch, |fleet| view::status::fleet(&fleet.clusters, &fleet.rollouts)).await?;
            warn_of_controllers(client).await;
            Ok(())
        }
        Read::Ledger { name } => {
            let mut records = client.ledger(&name).await?;
            let text = view::ledger::audit_trail(&records);
            // A record's JSON never changes once it is written.
            records.iter_mut().for_each(|record| record.folder_remains_on = None);
            format.print(&records, |_| text.clone())
        }
        Read::Plan { names: given, selector, .. } => {
            let mut names = Vec::new();
            for name in given {
                match rollout_named(client, &name).await? {
                    Some(rollout) => names.extend(rollout.clusters.into_iter().map(|step| step.name)),
                    None => names.push(name),
                }
            }
            let named = if names.is_empty() { Selection::All } else { Selection::Named(names) };
            format.print(
                &client.plan(selector.map_or(named, Selection::Labelled)).await?[..],
                view::advice::list,
            )
        }
        Read::History { name: Some(name) } if rollout_named(client, &name).await?.is_some() => {
            let mut changes = client.history(None).await?;
            changes.retain(|it| it.rollout.as_ref() == Some(&name));
            format.print(&changes[..], view::history::list)
        }
        Read::History { name } => format.print(&client.history(name).await?[..], view::history::list),
        Read::Compare { name } => crate::compare::run(client, &name, format).await,
        Read::Shards { name } => {
            let rows = client.shards(&name).await?;
            let shown = rows.iter().map(|row| ShownShard { row, epoch_text: row.epoch.to_string() });
            format.print(&Vec::from_iter(shown), |_| lists::shards(&rows))
        }
        Read::Events { name, follow: true } => follow_events(client, name.as_deref(), format).await,
        Read::Events { name, .. } => {
            format.print(&client.events(name.as_deref(), 0).await?[..], lists::events)
        }
        Read::Logs { pod, follow, tail } => logs(client, &pod, follow, tail, format).await,
        Read::Get { kind: Kind::Pods } => format.print(&client.pods().await?[..], lists::pods),
        Read::Get { kind: Kind::Volumes } => format.print(&client.volumes().await?[..], lists::volumes),
        Read::Get { kind: Kind::Hosts } => format.print(&client.hosts().await?[..], lists::hosts),
        Read::Get { kind: Kind::Controllers } => {
            format.print(&client.controllers().await?[..], lists::controllers)
        }
        Read::Get { kind: Kind::Tokens } => format.print(&client.tokens().await?[..], view::access::tokens),
        Read::Get { kind: Kind::Rollouts } => {
            format.print(&client.rollouts().await?[..], view::rollout::list)
        }
        Read::Get { kind: Kind::Clusters } if format == Format::Yaml => client
            .clusters()
            .await?
            .iter()
            .try_for_each(|row| format.print(&row.manifest(), |_| String::new())),
        Read::Get { kind: Kind::Clusters } => format.print(&client.clusters().await?[..], lists::clusters),
        Read::Endpoint { name, all, tls } => {
            let url = client.endpoint(&name).await?;
            let url = if tls { url.replacen("redis://", "rediss://", 1) } else { url };
            if all { print_all_urls(client, url, format).await } else { print_url(&url, format) }
        }
        Read::Ui { no_open } => {
            let link = client.ui_link().await?;
            // Plain HTTP is answered only from the orchestrator's own machine.
            let address = link.split('/').nth(2).and_then(|it| it.parse::<SocketAddr>().ok());
            if let Some(far) = address.filter(|it| UdpSocket::bind((it.ip(), 0)).is_err()) {
                let (ip, port) = (far.ip(), far.port());
                output::note(&format!(
                    "warning: this link works only on {ip}; from here, run `ssh -L {port}:{far} {ip}`, and put localhost in the link"
                ));
            } else if !no_open && std::io::stdout().is_terminal() {
                open_in_browser(&link);
            }
            print_url(&link, format)
        }
    }
}

/// A cluster of that name comes first, as in every command.
async fn rollout_named(client: &Client, name: &str) -> ebb_api::Result<Option<RolloutRow>> {
    if !name.starts_with("rollout-") || client.clusters().await?.iter().any(|it| it.name == name) {
        return Ok(None);
    }
    Ok(client.rollouts().await?.into_iter().find(|it| it.summary.name == name))
}

fn print_url(url: &str, format: Format) -> Result<()> {
    format.print(&json!({ "url": url }), |_| format!("{url}\n"))
}

async fn print_all_urls(client: &Client, url: String, format: Format) -> Result<()> {
    let dialler = ebb_check::Dialler::over_tls(&url, &client.authority().await?)?;
    let (first, login) = (dialler.endpoint.address, url.rsplit_once('@').unwrap_or_default().0);
    let twins = client.endpoint_ips().await?.into_iter().map(|ip| SocketAddr::new(ip, first.port()));
    let addresses = [first].into_iter().chain(twins.filter(|it| *it != first)).chain(dialler.gateways()?);
    let urls = Vec::from_iter(addresses.map(|address| format!("{login}@{address}")));
    format.print(&json!({ "url": url, "urls": urls }), |_| urls.join("\n") + "\n")
}

/// The link is printed anyway, so a machine without a browser is no error.
fn open_in_browser(link: &str) {
    let mut opener = std::process::Command::new("xdg-open");
    let _ = opener.arg(link).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
}

/// Prints a value once or, with `watch`, for ever: redrawn on a terminal, and appended in a pipe.
async fn show<T: Serialize>(
    format: Format,
    watch: bool,
    fetch: impl AsyncFn() -> ebb_api::Result<T>,
    as_text: impl Fn(&T) -> String,
) -> Result<()> {
    if !watch {
        return format.print(&fetch().await?, as_text);
    }
    let terminal = Some(Term::stdout()).filter(|terminal| terminal.is_term() && format == Format::Text);
    let mut outage = Outage::default();
    loop {
        if let Some(value) = outage.ride_out(fetch().await)? {
            let mut text = as_text(&value) + "\n";
            if let Some(terminal) = &terminal {
                terminal.clear_screen()?;
                text = top_of(&text, terminal.size()).collect();
            }
            format.print_next(&value, |_| text)?;
        }
        sleep(WATCH_INTERVAL).await;
    }
}

/// The lines that fit a screen once they have wrapped, so that the first ones don't scroll away.
fn top_of(text: &str, (rows, columns): (u16, u16)) -> impl Iterator<Item = &str> {
    let mut used = 0;
    text.split_inclusive('\n').take_while(move |line| {
        used += console::measure_text_width(line.trim_end()).div_ceil(columns.max(1).into()).max(1);
        used < usize::from(rows)
    })
}

async fn follow_events(client: &Client, cluster: Option<&str>, format: Format) -> Result<()> {
    let (mut last, mut shown, mut outage) = (None, std::collections::HashSet::new(), Outage::default());
    let id = |event: &ebb_api::Event| (event.sequence, event.at);
    loop {
        // The last one is asked for again. If it has gone, the store was lost or put back, and uses numbers anew.
        let after = last.map_or(0, |(sequence, _): (u64, _)| sequence - 1);
        if let Some(events) = outage.ride_out(client.events(cluster, after).await)? {
            if last.take().is_some_and(|last| events.first().map(id) != Some(last)) {
                continue;
            }
            for event in events.iter().filter(|event| shown.insert(id(event))) {
                format.print_next(event, lists::event_line)?;
            }
            last = events.last().map(id);
        }
        sleep(FOLLOW_INTERVAL).await;
    }
}

async fn logs(client: &Client, pod: &str, follow: bool, tail: Option<usize>, format: Format) -> Result<()> {
    let mut chunk = client.log(pod, tail.map_or(LogPosition::Offset(0), LogPosition::LastLines)).await?;
    let mut lines = Vec::new();
    let mut unfinished = String::new();
    let (mut outage, mut failing_since) = (Outage::default(), None);
    loop {
        unfinished += &chunk.text;
        let at_end = chunk.text.is_empty();
        let whole = unfinished.rfind('\n').map_or(0, |last| last + 1);
        let whole = if at_end && !follow { unfinished.len() } else { whole };
        lines.extend(unfinished.drain(..whole).as_str().lines().map(String::from));
        if follow || format == Format::Text {
            lines.drain(..).try_for_each(|line| format.print_next(&line, |line| format!("{line}\n")))?;
        }
        if at_end && !follow {
            return format.print(&lines, |_| String::new());
        }
        if at_end {
            sleep(FOLLOW_INTERVAL).await;
        }
        let next = client.log(pod, LogPosition::Offset(chunk.next)).await;
        chunk.text.clear();
        match if follow { outage.ride_out(next) } else { Ok(Some(next?)) } {
            Ok(next) => (chunk, failing_since) = (next.unwrap_or(chunk), None),
            Err(_) if failing_since.get_or_insert_with(Instant::now).elapsed() < LOG_PATIENCE => {}
            Err(error) => return Err(error),
        }
    }
}

#[test]
fn a_watch_counts_the_rows_that_long_lines_wrap_into() {
    assert_eq!(String::from_iter(top_of("123456789\n\n1234\nlast\n", (6, 4))), "123456789\n\n1234\n");
}

#[derive(serde::Serialize)]
#[serde(rename_all = "camelCase")]
struct ShownShard<'a> {
    #[serde(flatten)]
    row: &'a ebb_api::ShardRow,
    /// After a recovery an epoch is near 2^60, which tools that read numbers as doubles round.
    epoch_text: String,
}
