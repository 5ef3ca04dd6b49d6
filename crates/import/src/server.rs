//! Reads the keys of a Redis or Valkey server, or of every primary of its cluster. It is a scan, not a snapshot.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ebb_protocol::slots::MAX_VALUE_BYTES;
use redis::{Client, Connection, ConnectionAddr, ConnectionInfo, IntoConnectionInfo, from_redis_value};

use crate::collections::read_collections;
use crate::pipelines::{MOST_BYTES, ask, deadline, is_wrong_type};
use crate::{Item, VALUE_TOO_LONG, Value};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(40);

/// A line of `CLUSTER NODES`.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Primary {
    host: String,
    port: u16,
    /// Only the node's own line shows those that are being moved, in brackets.
    slots: Vec<String>,
}

fn connect(client: &Client) -> Result<Connection> {
    let connection = client.get_connection_with_timeout(Duration::from_secs(10))?;
    connection.set_read_timeout(Some(TIMEOUT))?;
    connection.set_write_timeout(Some(TIMEOUT))?;
    Ok(connection)
}

/// Returns the server's other databases that have keys, which it leaves out.
pub fn read_server(url: &str, mut take: impl FnMut(Item) -> Result<()>) -> Result<BTreeSet<i64>> {
    let first =
        url.into_connection_info().context("--from takes redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]")?;
    let before = settled_primaries(&first)?;
    let nodes = before.iter().map(|it| at(&first, &it.host, it.port));
    let mut others = BTreeSet::new();
    for node in nodes.chain(before.is_empty().then(|| first.clone())) {
        scan(&node, &mut take).with_context(|| format!("cannot read from {}", node.addr()))?;
        // The source's user may lack the right to ask, which costs only a warning.
        others.extend(databases_in_use(&node).unwrap_or_default());
    }
    ensure!(
        settled_primaries(&first)? == before,
        "the source's slots have moved, so keys may be missing; import again"
    );
    others.remove(&first.redis_settings().db());
    Ok(others)
}

fn databases_in_use(node: &ConnectionInfo) -> Result<Vec<i64>> {
    let info: String =
        redis::cmd("INFO").arg("keyspace").query(&mut connect(&Client::open(node.clone())?)?)?;
    let number = |line: &str| line.strip_prefix("db")?.split_once(':')?.0.parse().ok();
    Ok(info.lines().filter(|line| !line.contains(":keys=0,")).filter_map(number).collect())
}

/// Those with slots, once every primary agrees on them and is moving none. Empty for a server that is in no cluster.
fn settled_primaries(first: &ConnectionInfo) -> Result<BTreeSet<Primary>> {
    let ask =
        |node: &ConnectionInfo| primaries(node).with_context(|| format!("cannot read from {}", node.addr()));
    let slots = |all: &[Primary]| BTreeSet::from_iter(all.iter().flat_map(|it| it.slots.clone()));
    let all = ask(first)?;
    for node in all.iter().map(|it| at(first, &it.host, it.port)) {
        let own = slots(&ask(&node)?);
        ensure!(
            own == slots(&all) && !own.iter().any(|it| it.starts_with('[')),
            "{} is moving a slot, so keys may be missing; finish that, and import again",
            node.addr()
        );
    }
    Ok(all.into_iter().filter(|it| !it.slots.is_empty()).collect())
}

fn primaries(node: &ConnectionInfo) -> Result<Vec<Primary>> {
    let mut connection = connect(&Client::open(node.clone())?)?;
    let info: String = redis::cmd("INFO").arg("cluster").query(&mut connection)?;
    if !info.contains("cluster_enabled:1") {
        return Ok(Vec::new());
    }
    let ranges: Vec<Vec<redis::Value>> = redis::cmd("CLUSTER").arg("SLOTS").query(&mut connection)?;
    let endpoint =
        |range: &Vec<redis::Value>| from_redis_value(range.get(2)?.as_sequence()?.first()?.clone()).ok();
    let endpoint: Option<String> = ranges.iter().find_map(endpoint);
    let nodes: String = redis::cmd("CLUSTER").arg("NODES").query(&mut connection)?;
    // Only `CLUSTER SLOTS` shows whether clients are to use hostnames.
    let mut names = nodes.split_whitespace().filter_map(hostname);
    parse_primaries(&nodes, names.any(|name| Some(name) == endpoint.as_deref()))
}

/// From `IP:PORT@BUS,HOSTNAME`.
fn hostname(address: &str) -> Option<&str> {
    address.split_once('@')?.1.split(',').nth(1).filter(|it| !it.is_empty())
}

fn parse_primaries(nodes: &str, by_name: bool) -> Result<Vec<Primary>> {
    let mut all = Vec::new();
    for line in nodes.lines() {
        let (words, unknown) =
            (Vec::from_iter(line.split_whitespace()), || format!("it lists the node {line:?}"));
        let ([_, address, flags, _, _, _, _, _], slots) = words.split_first_chunk().with_context(unknown)?;
        let has = |flag| flags.split(',').any(|it| it == flag);
        // A primary that failed stays listed after a replica has taken its slots.
        if has("master") && !(slots.is_empty() && (has("fail") || has("noaddr"))) {
            let name = hostname(address).filter(|_| by_name);
            let address = address.split('@').next().and_then(|it| it.rsplit_once(':'));
            let (host, port) = address.with_context(unknown)?;
            let slots = slots.iter().map(|it| it.to_string()).collect();
            all.push(Primary {
                host: name.unwrap_or(host).into(),
                port: port.parse().with_context(unknown)?,
                slots,
            });
        }
    }
    Ok(all)
}

fn at(first: &ConnectionInfo, other_host: &str, other_port: u16) -> ConnectionInfo {
    let mut address = first.addr().clone();
    if let ConnectionAddr::Tcp(host, port) | ConnectionAddr::TcpTls { host, port, .. } = &mut address {
        *port = other_port;
        // A lone node doesn't know its own address.
        if !other_host.is_empty() {
            *host = other_host.into();
        }
    }
    first.clone().set_addr(address)
}

fn scan(node: &ConnectionInfo, take: &mut impl FnMut(Item) -> Result<()>) -> Result<()> {
    let (mut connection, mut cursor) = (connect(&Client::open(node.clone())?)?, 0_u64);
    loop {
        let keys: Vec<Vec<u8>>;
        (cursor, keys) = redis::cmd("SCAN").arg(cursor).arg("COUNT").arg(1000).query(&mut connection)?;
        let (lengths, mut strings, mut bytes) = (ask(&mut connection, &["STRLEN"], &keys)?, Vec::new(), 0);
        let mut others = Vec::new();
        for (key, length) in keys.into_iter().zip(lengths) {
            if is_wrong_type(&length) {
                others.push(key);
                continue;
            }
            let length: usize = from_redis_value(length.extract_error()?)?;
            if length > MAX_VALUE_BYTES {
                take((key, Err(VALUE_TOO_LONG.into())))?;
                continue;
            }
            strings.push(key);
            bytes += length;
            if bytes >= MOST_BYTES {
                read_strings(&mut connection, std::mem::take(&mut strings), take)?;
                bytes = 0;
            }
        }
        read_strings(&mut connection, strings, take)?;
        read_collections(&mut connection, others, take)?;
        if cursor == 0 {
            return Ok(());
        }
    }
}

fn read_strings(
    connection: &mut Connection,
    keys: Vec<Vec<u8>>,
    take: &mut impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    let mut replies = ask(connection, &["GET", "PTTL"], &keys)?.into_iter();
    // After the replies, so that no key's life is cut short.
    let now = Instant::now();
    let mut next = || replies.next().expect("each command has a reply").extract_error();
    for key in keys {
        let (bytes, life): (Option<Vec<u8>>, i64) = (from_redis_value(next()?)?, from_redis_value(next()?)?);
        if let Some(bytes) = bytes.filter(|_| life >= -1) {
            take((key, Ok(Value::string(bytes, deadline(now, life)))))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_primary_with_no_slot_is_asked_unless_it_has_failed() {
        let nodes = "a :1@11 myself,master - 0 0 1 connected 0-9 [5->-b]\n\
                     b ::1:2@12,name master - 0 0 0 connected\n\
                     c ::1:3@13 master,fail - 0 0 2 disconnected\n\
                     d ::1:4@14 slave a 0 0 1 connected\n";
        assert_eq!(parse_primaries(nodes, true).unwrap()[1].host, "name");
        let found = parse_primaries(nodes, false).unwrap();
        let found = Vec::from_iter(found.iter().map(|it| (&it.host[..], it.port, it.slots.len())));
        assert_eq!(found, [("", 1, 2), ("::1", 2, 0)]);
    }
}
