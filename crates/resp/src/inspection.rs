//! `CLIENT LIST`, `CLIENT KILL` and `SLOWLOG`, which concern all of a gateway's connections for one cluster.

use std::collections::BTreeSet;

use bytes::Bytes;
use ebb_protocol::traffic::{ClientInfo, Findings, Inquiry, SlowRequest, shown_name};
use ebb_protocol::users::{PROXY_USER, Users};

use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, OK, Protocol, Reply, SYNTAX_ERROR, excerpt};
use crate::table::{is, unknown_subcommand};

/// Valkey's `slowlog-log-slower-than` and `slowlog-max-len`.
const SLOW_MICROS: u128 = 10_000;
const MOST_SLOW_REQUESTS: usize = 128;
const MOST_FILTER_WORDS: usize = 1024;
const SLOWLOG_HELP: [&str; 4] =
    ["SLOWLOG <subcommand>. Subcommands are:", "GET [<count>] (default 10, -1 for all)", "LEN", "RESET"];

#[derive(Debug)]
pub struct Inspection {
    /// Its `CLIENT ID`.
    pub asker: u64,
    pub(crate) protocol: Protocol,
    pub(crate) verb: Verb,
}

#[derive(Debug)]
pub(crate) enum Verb {
    List(Vec<Filter>),
    /// The old form names only an address, and replies `OK`.
    Kill {
        filters: Vec<Filter>,
        is_old_form: bool,
    },
    SlowlogGet(usize),
    SlowlogLen,
    SlowlogReset,
}

#[derive(Debug)]
pub(crate) enum Filter {
    Ids(BTreeSet<u64>),
    Text(fn(&ClientInfo) -> String, String),
    AtLeast(fn(&ClientInfo) -> u64, u64),
    Not(Box<Filter>),
}

impl Verb {
    /// `None` for `CLIENT`'s other subcommands.
    pub fn of_client(arguments: &[Bytes], asker: u64, users: &Users) -> Option<Result<Self, Reply>> {
        let (subcommand, rest) = arguments.split_first()?;
        let filters = |words: &[Bytes], skips_asker| filters(words, asker, skips_asker, users);
        Some(match rest {
            _ if is(subcommand, "list") => filters(rest, false).map(Self::List),
            [address] if is(subcommand, "kill") => filters(&["addr".into(), address.clone()], false)
                .map(|filters| Self::Kill { filters, is_old_form: true }),
            [_, ..] if is(subcommand, "kill") => {
                filters(rest, true).map(|filters| Self::Kill { filters, is_old_form: false })
            }
            _ => return None,
        })
    }

    /// `Err` is the whole reply.
    pub fn of_slowlog(arguments: &[Bytes]) -> Result<Self, Reply> {
        match arguments {
            [word] if is(word, "get") => Ok(Self::SlowlogGet(10)),
            [word, count] if is(word, "get") => match parse_integer(count) {
                Some(count @ -1..) => Ok(Self::SlowlogGet(count.try_into().unwrap_or(usize::MAX))),
                _ => Err(Reply::error("ERR count should be greater than or equal to -1")),
            },
            [word] if is(word, "len") => Ok(Self::SlowlogLen),
            [word] if is(word, "reset") => Ok(Self::SlowlogReset),
            [word] if is(word, "help") => Err(Reply::Array(SLOWLOG_HELP.map(Reply::Status).into())),
            _ => Err(unknown_subcommand("SLOWLOG", &arguments[0])),
        }
    }
}

fn filters(
    mut words: &[Bytes],
    asker: u64,
    mut skips_asker: bool,
    users: &Users,
) -> Result<Vec<Filter>, Reply> {
    if words.len() > MOST_FILTER_WORDS {
        return Err(Reply::error("ERR too many filters: they may have 1024 words"));
    }
    let number = |word: &Bytes| parse_integer(word).and_then(|number| u64::try_from(number).ok());
    let mut filters = Vec::new();
    while let [option, rest @ ..] = words {
        let (option, value) = (excerpt(option).to_ascii_lowercase(), rest.first().ok_or(SYNTAX_ERROR)?);
        let (text, mut used) = (|field| Filter::Text(field, shown_name(value)), 1);
        let filter = match option.strip_prefix("not-").unwrap_or(&option) {
            "skipme" if option == "skipme" && (is(value, "yes") || is(value, "no")) => {
                (skips_asker, words) = (is(value, "yes"), &rest[1..]);
                continue;
            }
            "id" => {
                let ids = Vec::from_iter(rest.iter().map_while(number));
                if ids.is_empty() || ids.contains(&0) {
                    return Err(Reply::error("ERR client-id should be greater than 0"));
                }
                used = ids.len();
                Filter::Ids(ids.into_iter().collect())
            }
            "type"
                if ["normal", "primary", "master", "replica", "slave", "pubsub"]
                    .iter()
                    .any(|it| is(value, it)) =>
            {
                Filter::Text(|_| "normal".into(), shown_name(value).to_lowercase())
            }
            "type" => return Err(Reply::error(format!("ERR Unknown client type '{}'", excerpt(value)))),
            "user" if value == PROXY_USER || users.by_name.contains_key(&shown_name(value)) => {
                text(|it| it.user.clone())
            }
            "user" => return Err(Reply::error(format!("ERR No such user '{}'", excerpt(value)))),
            "addr" => text(|it| it.address.to_string()),
            "laddr" => text(|it| it.gateway.to_string()),
            "ip" => text(|it| it.address.ip().to_string()),
            "name" => text(|it| it.name.clone().unwrap_or_default()),
            "lib-name" => text(|it| it.library.clone().unwrap_or_default()),
            "db" => text(|_| "0".into()),
            "maxage" => Filter::AtLeast(|it| it.age_seconds, number(value).ok_or(NOT_AN_INTEGER)?),
            "idle" => Filter::AtLeast(|it| it.idle_seconds, number(value).ok_or(NOT_AN_INTEGER)?),
            _ => return Err(SYNTAX_ERROR),
        };
        if matches!(filter, Filter::AtLeast(_, 0)) {
            return Err(Reply::error(format!("ERR {option} should be greater than 0")));
        }
        filters.push(if option.starts_with("not-") { Filter::Not(Box::new(filter)) } else { filter });
        words = &rest[used..];
    }
    filters.extend(skips_asker.then(|| Filter::Not(Box::new(Filter::Ids([asker].into())))));
    Ok(filters)
}

impl Filter {
    fn passes(&self, client: &ClientInfo) -> bool {
        match self {
            Self::Ids(ids) => ids.contains(&client.number),
            Self::Text(field, wanted) => field(client) == *wanted,
            Self::AtLeast(field, least) => field(client) >= *least,
            Self::Not(filter) => !filter.passes(client),
        }
    }
}

fn chosen<'a>(clients: &'a [ClientInfo], filters: &'a [Filter]) -> impl Iterator<Item = &'a ClientInfo> {
    clients.iter().filter(|client| filters.iter().all(|filter| filter.passes(client)))
}

impl Inspection {
    pub fn inquiry(&self) -> Inquiry {
        match self.verb {
            Verb::List(_) | Verb::Kill { .. } => Inquiry::Clients,
            Verb::SlowlogGet(_) | Verb::SlowlogLen => Inquiry::Slowlog,
            Verb::SlowlogReset => Inquiry::ResetSlowlog,
        }
    }

    /// For `CLIENT KILL`, the connections to close. Its reply then needs the list of those that were.
    pub fn victims(&self, findings: &Findings) -> Option<BTreeSet<u64>> {
        let Verb::Kill { filters, .. } = &self.verb else { return None };
        Some(chosen(&findings.clients, filters).map(|client| client.number).collect())
    }

    pub fn reply(&self, Findings { mut clients, mut slowlog, .. }: Findings) -> Bytes {
        clients.sort_by_key(|client| client.number);
        slowlog.retain(|request| request.times.total().as_micros() >= SLOW_MICROS);
        slowlog.sort_by_key(|request| std::cmp::Reverse(request.unix_micros));
        slowlog.truncate(MOST_SLOW_REQUESTS);
        let reply = match &self.verb {
            Verb::List(filters) => Reply::Text(chosen(&clients, filters).map(line).collect()),
            Verb::Kill { is_old_form: false, .. } => Reply::Integer(clients.len() as i64),
            Verb::Kill { .. } if clients.is_empty() => Reply::error("ERR No such client"),
            Verb::Kill { .. } | Verb::SlowlogReset => OK,
            Verb::SlowlogGet(count) => Reply::Array(slowlog.into_iter().take(*count).map(entry).collect()),
            Verb::SlowlogLen => Reply::Integer(slowlog.len() as i64),
        };
        reply.to_bytes(self.protocol)
    }
}

fn line(client: &ClientInfo) -> String {
    let ClientInfo { number, address, gateway, user, resp, age_seconds, idle_seconds, .. } = client;
    let [name, library] = [&client.name, &client.library].map(|text| text.as_deref().unwrap_or(""));
    let (unread, buffered) = (client.unread_bytes, client.buffered_bytes);
    format!(
        "id={number} addr={address} laddr={gateway} name={name} age={age_seconds} idle={idle_seconds} flags=N db=0 \
         sub=0 psub=0 ssub=0 omem={unread} tot-mem={buffered} cmd={} user={user} resp={resp} lib-name={library}\n",
        client.last_command.as_deref().unwrap_or("NULL"),
    )
}

/// Its id is its time, which rises as an id must.
fn entry(request: SlowRequest) -> Reply {
    Reply::Array(vec![
        Reply::Integer(request.unix_micros as i64),
        Reply::Integer(request.unix_micros as i64 / 1_000_000),
        Reply::Integer(request.times.total().as_micros() as i64),
        Reply::Array([request.command].into_iter().chain(request.key).map(Reply::bulk).collect()),
        Reply::bulk(request.client),
        Reply::bulk(request.client_name.unwrap_or_default()),
    ])
}
