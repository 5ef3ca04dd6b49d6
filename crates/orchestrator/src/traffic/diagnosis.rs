//! `ebb top`, `ebb clients` and `ebb slowlog`: asks a cluster's gateways, and joins their answers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{ClientRow, Error, GatewayName, Gathered, Result, SlowRow, TopRow, member_name};
use ebb_protocol::MemberId;
use ebb_protocol::format::{Feature, Features};
use ebb_protocol::metrics::RequestTimes;
use ebb_protocol::traffic::{Findings, Grouping, Inquiry, SlowRequest};
use futures::future::join_all;
use jiff::Timestamp;

use crate::lookup;
use crate::service::Service;

const MOST_ROWS: usize = 1000;

impl Service {
    async fn gather(
        &self,
        cluster: &str,
        inquiry: Inquiry,
        is_asked: impl Fn(&GatewayName) -> bool,
    ) -> Result<Gathered<(GatewayName, Findings)>> {
        lookup::running_cluster(&self.feed.read().objects, cluster)?;
        let mut silent = self.gateways_of(cluster);
        let mut asked = Vec::from_iter(self.collector.gateways(cluster).into_iter().map(|(name, _)| name));
        // One whose token has ended can't answer.
        asked.retain(|it| !matches!(it, GatewayName::Local(_)) || silent.contains(it));
        if self.collector.is_new() {
            asked = Vec::from_iter(&silent | &asked.into_iter().collect());
        }
        silent.extend(asked.iter().cloned());
        asked.retain(&is_asked);
        silent.retain(&is_asked);
        let answers =
            join_all(asked.iter().map(|name| self.inquiries.ask(name.clone(), cluster, inquiry.clone())))
                .await;
        let rows =
            Vec::from_iter(asked.into_iter().zip(answers).filter_map(|(name, answer)| Some((name, answer?))));
        rows.iter().for_each(|(name, _)| _ = silent.remove(name));
        Ok(Gathered { rows, silent: silent.iter().map(GatewayName::to_string).collect() })
    }

    pub async fn top(&self, cluster: &str, by: Grouping) -> Result<Gathered<TopRow>> {
        if by == Grouping::Tag && !Features::of_process().has(Feature::TopByTag) {
            return Err(Error::refused(
                "gateways of the release before count no hash tags; run `ebb upgrade --finalize` first",
            ));
        }
        let Gathered { rows, silent } = self.gather(cluster, Inquiry::Top(by), |_| true).await?;
        let mut all = Findings::default();
        rows.into_iter().for_each(|(_, findings)| all.add(findings));
        let primaries = if by == Grouping::Tag { take_primaries(&mut all) } else { BTreeMap::new() };
        let total = all.top_total() as f64;
        let row = |(name, count): (String, u64)| TopRow {
            member: primaries.get(&name).map(|member| member_name(cluster, *member)),
            name: match name.parse() {
                Ok(member) if by == Grouping::Member => member_name(cluster, MemberId(member)),
                _ => name,
            },
            requests_per_second: (100.0 * count as f64 / all.top_span.as_secs_f64().max(1.0)).round() / 100.0,
            share: count as f64 / total.max(1.0),
        };
        Ok(Gathered { rows: all.busiest(MOST_ROWS).into_iter().map(row).collect(), silent })
    }

    pub async fn clients(&self, cluster: &str) -> Result<Gathered<ClientRow>> {
        Ok(client_rows(self.gather(cluster, Inquiry::Clients, |_| true).await?))
    }

    pub async fn kill_client(&self, cluster: &str, id: &str) -> Result<ClientRow> {
        let unknown =
            || Error::failed(format!("{cluster} has no client {id}; `ebb clients {cluster}` lists them"));
        let (gateway, number) = id.rsplit_once('/').ok_or_else(unknown)?;
        let kill = Inquiry::Kill([number.parse().map_err(|_| unknown())?].into());
        let mut killed = client_rows(self.gather(cluster, kill, |name| id_prefix(name) == gateway).await?);
        match killed.silent.pop() {
            Some(host) => Err(Error::failed(format!(
                "the gateway of {host} does not answer, so {id} may still be open"
            ))),
            None => killed.rows.pop().ok_or_else(unknown),
        }
    }

    pub async fn slowlog(&self, cluster: &str, since: Option<Duration>) -> Result<Gathered<SlowRow>> {
        let Gathered { rows: answers, silent } = self.gather(cluster, Inquiry::Slowlog, |_| true).await?;
        let mut rows = Vec::new();
        for (gateway, findings) in answers {
            rows.extend(findings.slowlog.into_iter().map(|request| slow_row(cluster, &gateway, request)));
        }
        let start = since.and_then(|it| self.feed.now().checked_sub(it).ok());
        rows.retain(|row| Some(row.at) >= start);
        rows.sort_by_key(|row| Reverse(row.micros));
        rows.truncate(MOST_ROWS);
        Ok(Gathered { rows, silent })
    }
}

/// Leaves only the tags as the groups' names. While a shard moves, gateways may name different primaries for one.
fn take_primaries(findings: &mut Findings) -> BTreeMap<String, MemberId> {
    let mut primaries = BTreeMap::new();
    for (name, count) in std::mem::take(&mut findings.top) {
        let (primary, tag) = name.split_once(' ').unwrap_or(("", &name));
        primaries.extend(primary.parse().map(|id| (tag.to_owned(), MemberId(id))));
        *findings.top.entry(tag.into()).or_default() += count;
    }
    primaries
}

/// It has no space, so that an id needs no quoting.
fn id_prefix(gateway: &GatewayName) -> String {
    match gateway {
        GatewayName::Host(name) | GatewayName::Local(name) => name.clone(),
        GatewayName::Endpoint(ip) => format!("endpoint@{ip}"),
    }
}

fn client_rows(Gathered { rows: answers, silent }: Gathered<(GatewayName, Findings)>) -> Gathered<ClientRow> {
    let mut rows = Vec::new();
    for (gateway, mut findings) in answers {
        findings.clients.sort_by_key(|info| info.number);
        for info in findings.clients {
            rows.push(ClientRow {
                id: format!("{}/{}", id_prefix(&gateway), info.number),
                host: gateway.to_string(),
                info,
            });
        }
    }
    Gathered { rows, silent }
}

fn slow_row(cluster: &str, gateway: &GatewayName, request: SlowRequest) -> SlowRow {
    let RequestTimes { at_gateway, retrying, queued, replicating } = request.times;
    let parts = [at_gateway, retrying, queued, replicating].map(|part| part.as_micros() as u64);
    let longest = parts.iter().zip(["gateway", "retries", "queue", "replication"]).max();
    let [gateway_micros, retries_micros, queue_micros, replication_micros] = parts;
    SlowRow {
        at: Timestamp::from_microsecond(request.unix_micros as i64).unwrap_or_default(),
        command: request.command,
        key: request.key,
        client: request.client,
        host: gateway.to_string(),
        member: request.primary.map(|member| member_name(cluster, member)),
        served: request.is_served,
        micros: request.times.total().as_micros() as u64,
        waited: longest.map_or("", |(_, name)| name).into(),
        gateway_micros,
        retries_micros,
        queue_micros,
        replication_micros,
    }
}
