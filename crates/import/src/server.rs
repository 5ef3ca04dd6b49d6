//! Reads the strings of a Redis or Valkey server, or of every primary of its cluster. It is a scan, not a snapshot.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use ebb_protocol::slots::MAX_VALUE_BYTES;
use redis::{
    Client, Connection, ConnectionAddr, ConnectionInfo, ConnectionLike, IntoConnectionInfo, from_redis_value,
};

use crate::{Item, VALUE_TOO_LONG, Value};

const TIMEOUT: Duration = Duration::from_secs(40);
/// Of the values that are asked for at once.
const MOST_BYTES: usize = 16 << 20;

/// Each range's first and last slot, and its primary's host and port.
type Slots = BTreeSet<(u16, u16, String, u16)>;

pub(crate) fn connect(client: &Client) -> Result<Connection> {
    let connection = client.get_connection_with_timeout(Duration::from_secs(10))?;
    connection.set_read_timeout(Some(TIMEOUT))?;
    connection.set_write_timeout(Some(TIMEOUT))?;
    Ok(connection)
}

pub fn read_server(url: &str, mut take: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let first =
        url.into_connection_info().context("--from takes redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]")?;
    let ask_for_slots = || slots(&first).with_context(|| format!("cannot read from {}", first.addr()));
    let before = ask_for_slots()?;
    let primaries = BTreeSet::from_iter(before.iter().map(|(_, _, host, port)| (host, *port)));
    let nodes = primaries.iter().map(|(host, port)| at(&first, host, *port));
    for node in nodes.chain(primaries.is_empty().then(|| first.clone())) {
        scan(&node, &mut take).with_context(|| format!("cannot read from {}", node.addr()))?;
    }
    ensure!(
        ask_for_slots()? == before,
        "the source's slots have moved, so keys may be missing; import again"
    );
    Ok(())
}

/// Empty for a server that is in no cluster.
fn slots(node: &ConnectionInfo) -> Result<Slots> {
    let mut connection = connect(&Client::open(node.clone())?)?;
    let info: String = redis::cmd("INFO").arg("cluster").query(&mut connection)?;
    if !info.contains("cluster_enabled:1") {
        return Ok(Slots::new());
    }
    let ranges: Vec<Vec<redis::Value>> = redis::cmd("CLUSTER").arg("SLOTS").query(&mut connection)?;
    let range = |range: Vec<redis::Value>| {
        let primary =
            range.get(2).and_then(|it| it.as_sequence()?.get(..2)).context("a slot has no primary")?;
        Ok(from_redis_value(redis::Value::Array([&range[..2], primary].concat()))?)
    };
    ranges.into_iter().map(range).collect()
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
        for (key, length) in keys.into_iter().zip(lengths) {
            if matches!(&length, redis::Value::ServerError(error) if error.code() == "WRONGTYPE") {
                take((key, Err("it is not a string".into())))?;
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
    let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut next = || replies.next().expect("each command has a reply").extract_error();
    for key in keys {
        let (bytes, life): (Option<Vec<u8>>, i64) = (from_redis_value(next()?)?, from_redis_value(next()?)?);
        if let Some(bytes) = bytes.filter(|_| life >= -1) {
            take((key, Ok(Value { bytes, deadline: u64::try_from(life).ok().map(|life| now + life) })))?;
        }
    }
    Ok(())
}

fn ask(connection: &mut Connection, commands: &[&str], keys: &[Vec<u8>]) -> Result<Vec<redis::Value>> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let mut pipeline = redis::pipe();
    for key in keys {
        commands.iter().for_each(|command| _ = pipeline.cmd(command).arg(key));
    }
    Ok(connection.req_packed_commands(&pipeline.get_packed_pipeline(), 0, commands.len() * keys.len())?)
}
