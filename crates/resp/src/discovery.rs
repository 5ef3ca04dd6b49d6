//! The commands by which clients learn about the server and the cluster.

use bytes::Bytes;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::slot_of;

use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, OK, Reply};
use crate::table::{self, Query, Spec, is, unknown_subcommand};
use crate::{Readiness, Server, glob, script};

/// The Redis release whose replies Ebb's follow. Clients choose their features by it.
pub(crate) const REDIS_VERSION: &str = "7.2.0";

/// Ebb's behaviour in Redis's terms, for the tools that ask.
const SETTINGS: [(&str, &str); 7] = [
    ("save", ""),
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("cluster-enabled", "yes"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
    ("proto-max-bulk-len", "8388608"),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    Nameless,
    Library,
    /// The connection on which ioredis loads a map for itself.
    IoredisRefresher,
}

pub(crate) fn answer(query: Query, arguments: &[Bytes], asker: Asker, server: &dyn Server) -> Reply {
    match query {
        Query::Info => {
            // Libraries only ask whether the server is ready.
            if asker == Asker::Nameless {
                server.refresh_statistics();
            }
            info(arguments, server)
        }
        Query::Command => command(arguments),
        Query::Cluster => cluster(&arguments[0], &arguments[1..], asker, server),
        Query::Config => config(&arguments[0], &arguments[1..]),
        Query::Script => script::manage(&arguments[0], &arguments[1..], server),
        Query::Ping | Query::Echo | Query::Select | Query::Nothing => answer_alone(query, arguments),
    }
}

/// For those that need no server.
pub(crate) fn answer_alone(query: Query, arguments: &[Bytes]) -> Reply {
    match (query, arguments) {
        (Query::Ping, []) => Reply::Status("PONG"),
        (Query::Ping | Query::Echo, [message]) => Reply::Bulk(message.clone()),
        (Query::Ping | Query::Echo, _) => Reply::wrong_arity("ping"),
        (Query::Select, arguments) => match parse_integer(&arguments[0]) {
            Some(0) => OK,
            Some(_) => Reply::error("ERR DB index is out of range"),
            None => NOT_AN_INTEGER,
        },
        _ => OK,
    }
}

/// `Err` until there is a map.
pub(crate) fn sharding(server: &dyn Server) -> Result<Sharding, Reply> {
    let no_map = || Reply::error("CLUSTERDOWN this gateway has no slot map yet; see `ebb status`");
    Some(server.sharding()).filter(|sharding| sharding.count() > 0).ok_or_else(no_map)
}

fn cluster(subcommand: &[u8], arguments: &[Bytes], asker: Asker, server: &dyn Server) -> Reply {
    let asks_for_map = ["slots", "shards", "nodes", "gateways"].into_iter().any(|name| is(subcommand, name));
    match arguments {
        [] if asks_for_map && let Err(no_map) = sharding(server) => no_map,
        [] if is(subcommand, "slots") && asker == Asker::IoredisRefresher => {
            server.topology().slots_for_ioredis()
        }
        [] if is(subcommand, "slots") => server.topology().slots(),
        [] if is(subcommand, "shards") => server.topology().shards(),
        [] if is(subcommand, "nodes") => server.topology().nodes(asker == Asker::Nameless),
        [] if is(subcommand, "gateways") => {
            Reply::Array(server.gateways().iter().map(|address| Reply::bulk(address.to_string())).collect())
        }
        [] if is(subcommand, "info") => {
            server.topology().info(server.sharding().count(), server.readiness() == Readiness::CutOff)
        }
        [] if is(subcommand, "myid") => Reply::bulk(server.topology().own_name()),
        [key] if is(subcommand, "keyslot") => Reply::Integer(slot_of(key).into()),
        _ => unknown_subcommand("CLUSTER", subcommand),
    }
}

fn command(arguments: &[Bytes]) -> Reply {
    let describe_all = || Reply::Array(table::all().map(Spec::describe).collect());
    let Some((subcommand, arguments)) = arguments.split_first() else { return describe_all() };
    match arguments {
        [] if is(subcommand, "info") => describe_all(),
        names if is(subcommand, "info") && names.len() <= 1000 => Reply::Array(
            names.iter().map(|name| table::find(name).map_or(Reply::Null, Spec::describe)).collect(),
        ),
        [] if is(subcommand, "count") => Reply::Integer(table::all().count() as i64),
        [] if is(subcommand, "list") => {
            Reply::Array(table::all().map(|spec| Reply::bulk(spec.name)).collect())
        }
        [name, arguments @ ..] if is(subcommand, "getkeys") => match table::look_up(name, arguments) {
            Ok(spec) if spec.keys(arguments).next().is_none() && !spec.may_lack_keys() => {
                Reply::error("ERR The command has no key arguments")
            }
            Ok(spec) => Reply::Array(spec.keys(arguments).cloned().map(Reply::Bulk).collect()),
            Err(error) => error,
        },
        _ => unknown_subcommand("COMMAND", subcommand),
    }
}

fn config(subcommand: &[u8], patterns: &[Bytes]) -> Reply {
    if !is(subcommand, "get") || patterns.is_empty() {
        return unknown_subcommand("CONFIG", subcommand);
    }
    if let Err(refusal) = glob::check_size(patterns.iter().map(|pattern| pattern.len().max(1)).sum()) {
        return refusal;
    }
    let wanted = |name: &str| {
        patterns.iter().any(|pattern| is(pattern, name) || glob::matches(pattern, name.as_bytes()))
    };
    let settings = SETTINGS.into_iter().filter(|(name, _)| wanted(name));
    Reply::Map(settings.map(|(name, value)| (name, Reply::bulk(value))).collect())
}

fn info(wanted: &[Bytes], server: &dyn Server) -> Reply {
    let identity = format!(
        "redis_version:{REDIS_VERSION}\r\nredis_mode:cluster\r\nserver_name:ebb\r\nebb_version:{}",
        ebb_protocol::format::build().version,
    );
    let sections = [
        ("Server", identity.as_str()),
        ("Persistence", "loading:0\r\naof_enabled:1"),
        ("Replication", "role:master\r\nconnected_slaves:0"),
        ("Cluster", "cluster_enabled:1"),
    ];
    let statistics = server.statistics();
    let sections =
        sections.into_iter().chain(statistics.iter().map(|(name, fields)| (*name, fields.as_str())));
    let asks_for = |name: &str| wanted.iter().any(|word| is(word, name));
    let everything = wanted.is_empty() || ["all", "default", "everything"].into_iter().any(asks_for);
    let shown = sections.filter(|(name, _)| everything || asks_for(name));
    Reply::Text(
        shown.map(|(name, fields)| format!("# {name}\r\n{fields}\r\n")).collect::<Vec<_>>().join("\r\n"),
    )
}
