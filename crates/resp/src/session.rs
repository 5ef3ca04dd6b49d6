//! One connection's state: its place in the stream, its login, its protocol version and its open transaction.

use bytes::{Bytes, BytesMut};
use ebb_protocol::slots::{MAX_KEY_BYTES, slot_of};
use ebb_protocol::users::{DEFAULT_USER, PROXY_USER};
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::discovery::{self, Asker, REDIS_VERSION};
use crate::inspection::{Inspection, Verb};
use crate::login::Login;
use crate::once::Once;
use crate::parser::{self, Parsed, Parser, ProtocolError, Sender, Size};
use crate::reply::{CROSS_SLOT, OK, Protocol, Reply, SYNTAX_ERROR, excerpt};
use crate::request::{Call, Request, Work};
use crate::scan::Page;
use crate::table::{self, Control, Data, Kind, Query, Spec, is, unknown_subcommand};
use crate::transaction::Transaction;
use crate::watch::{KeyState, Watches};
use crate::{Server, script};

const MAX_CLIENT_NAME_BYTES: usize = 1024;
const EXEC_ABORT: &str = "EXECABORT Transaction discarded because of previous errors.";

/// What to do about one request. Each step yields exactly one reply.
#[derive(Debug)]
pub enum Step {
    Reply(Bytes),
    Run(Request),
    /// `DBSIZE`, whose reply is an integer.
    CountKeys,
    Inspect(Inspection),
    /// Send this after all earlier replies, then close the connection.
    Close(Bytes),
}

/// What a client takes the node for, as it says with `READONLY` and `READWRITE`.
pub enum Role {
    Replica,
    Primary,
}

/// A gateway passes it to its successor, so its fields' names and meanings are part of the format.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Session {
    id: u64,
    parser: Parser,
    login: Option<Login>,
    /// Of the users among whom the login was last found.
    users_version: u64,
    closed: bool,
    protocol: Protocol,
    name: Option<Bytes>,
    transaction: Option<Transaction>,
    watches: Watches,
    is_proxied: bool,
    library: Option<Bytes>,
    has_asked_for_notices: bool,
    has_no_timeout: bool,
    logs_in_in_lower_case: bool,
    /// It sent a bare `info` right after it had logged in.
    checks_readiness: bool,
    has_run_a_request: bool,
    #[serde(skip)]
    role_change: Option<Role>,
    #[serde(default)]
    reads_from_replicas: bool,
    #[serde(skip)]
    last_command: Option<&'static str>,
    #[serde(skip)]
    refusal: Option<&'static str>,
}

impl Session {
    /// `id` is what `CLIENT ID` reports.
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn last_command(&self) -> Option<&'static str> {
        self.last_command
    }

    /// What the client has said it is with `CLIENT SETINFO`. It is empty for one that gave no name, but has sent what
    /// only libraries do when they connect.
    pub fn library(&self) -> Option<&[u8]> {
        self.library.as_deref()
    }

    /// Whether it has sent `CLIENT MAINT_NOTIFICATIONS`.
    pub fn has_asked_for_notices(&self) -> bool {
        self.has_asked_for_notices
    }

    /// As given with `CLIENT SETNAME`.
    pub fn name(&self) -> Option<&[u8]> {
        self.name.as_deref()
    }

    /// Whether it has said so with `CLIENT NO-TIMEOUT`.
    pub fn has_no_timeout(&self) -> bool {
        self.has_no_timeout
    }

    /// Whether it has said so with `READONLY`.
    pub fn reads_from_replicas(&self) -> bool {
        self.reads_from_replicas
    }

    pub fn take_role_change(&mut self) -> Option<Role> {
        self.role_change.take()
    }

    pub fn speaks_resp3(&self) -> bool {
        self.protocol == Protocol::Resp3
    }

    /// Whether it wrote `auth` or `hello` so, as ioredis does.
    pub fn logs_in_in_lower_case(&self) -> bool {
        self.logs_in_in_lower_case
    }

    /// One that gives no name is known by its greeting, or by what it calls the connections on which it loads maps.
    pub fn seems_to_be_ioredis(&self) -> bool {
        let library = self.library().filter(|name| !name.is_empty());
        library.or(self.name()).is_some_and(|name| name.starts_with(b"ioredis"))
            || library.is_none() && !self.is_proxied && self.logs_in_in_lower_case && self.checks_readiness
    }

    fn asker(&self) -> Asker {
        match self.library {
            _ if self.name().is_some_and(|it| it.starts_with(b"ioredis-cluster(refresher)")) => {
                Asker::IoredisRefresher
            }
            Some(_) => Asker::Library,
            None => Asker::Nameless,
        }
    }

    /// Whether it is in the middle of neither a request nor a transaction.
    pub fn is_at_rest(&self) -> bool {
        self.parser.is_between_requests() && self.transaction.is_none()
    }

    pub fn is_watching(&self) -> bool {
        !self.watches.is_empty()
    }

    /// Undoes the `WATCH` that was just parsed, since its client is to send it elsewhere.
    pub fn take_back(&mut self, watch: &Request) {
        if let Work::Watch(_, states) = &watch.work {
            self.watches.take_back(states);
        }
    }

    /// Makes the next transaction abort.
    pub fn fail_watch(&mut self) {
        self.watches.fail();
    }

    pub fn watched_slots(&self) -> impl Iterator<Item = u16> {
        self.watches.slots()
    }

    /// `None` if a `WATCH` has failed.
    pub fn watched_states(&self, slot: u16) -> Option<Vec<KeyState>> {
        self.watches.states(slot)
    }

    pub fn is_in_a_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    pub fn is_between_requests(&self) -> bool {
        self.parser.is_between_requests()
    }

    /// The memory that an unfinished request or transaction holds.
    pub fn held_bytes(&self) -> usize {
        self.parser.held_bytes()
            + self.watches.size.memory()
            + self.transaction.as_ref().map_or(0, |transaction| transaction.size.memory())
    }

    /// Whether it logged in as the user `proxy`.
    pub fn is_proxied(&self) -> bool {
        self.is_proxied
    }

    pub fn is_authenticated(&self) -> bool {
        self.login.is_some()
    }

    /// As `CLIENT LIST` shows it.
    pub fn user(&self) -> &str {
        match self.login.as_ref().map_or(DEFAULT_USER, Login::user) {
            DEFAULT_USER if self.is_proxied => PROXY_USER,
            user => user,
        }
    }

    pub fn login(&self) -> Option<&Login> {
        self.login.as_ref()
    }

    /// Takes the next request out of `input`. `None` asks for more bytes, and leaves less than 64 KiB there.
    pub fn next(&mut self, input: &mut BytesMut, server: &dyn Server) -> Option<Step> {
        if self.closed {
            input.clear();
            return None;
        }
        let parsed = self.parser.next(input, self.sender()).transpose()?;
        let is_watch = match &parsed {
            Ok(Parsed::Request(words)) => words.len() > 1 && is(&words[0], "watch"),
            _ => self.parser.may_have_skipped_a_watch,
        };
        let step = match parsed {
            Ok(_) if let Some(error) = self.refusal => Err(Reply::error(error)),
            Ok(Parsed::Request(words)) => self.dispatch(words, server),
            Ok(Parsed::TooLarge(reason)) => Err(Reply::error(reason)),
            Err(ProtocolError(cause)) => Ok(self.close(Reply::error(format!("ERR Protocol error: {cause}")))),
        };
        self.has_run_a_request |= matches!(step, Ok(Step::Run(_)));
        Some(step.unwrap_or_else(|refusal| {
            self.abort_transaction(EXEC_ABORT);
            if is_watch {
                self.watches.fail();
            }
            self.reply(refusal)
        }))
    }

    /// Every further request gets this error, and has no effect.
    pub fn refuse_all(&mut self, error: &'static str) {
        (self.refusal, self.transaction) = (Some(error), None);
    }

    /// Undoes [`Self::refuse_all`], for a caller that must see which requests it refuses.
    pub fn end_refusal(&mut self) {
        self.refusal = None;
    }

    fn sender(&self) -> Sender {
        if self.login.is_none() {
            Sender::Stranger
        } else if self.library.is_some() || self.has_run_a_request {
            Sender::MayResend
        } else {
            Sender::Newcomer
        }
    }

    /// Frees the transaction if [`Self::held_bytes`] is over `most`, and has its `EXEC` get the error. Returns whether
    /// it dropped a request too, which is then owed one. A short request stays, since it may end the transaction.
    pub fn drop_unfinished(&mut self, most: usize, error: &'static str) -> bool {
        if self.held_bytes() > most {
            self.abort_transaction(error);
            self.watches.spoil();
        }
        let is_dropped = self.parser.held_bytes() > most && self.parser.skip_request();
        if is_dropped && self.parser.may_have_skipped_a_watch {
            self.watches.fail();
        }
        is_dropped
    }

    fn abort_transaction(&mut self, error: &'static str) {
        if let Some(transaction) = &mut self.transaction {
            transaction.abort(error);
        }
    }

    /// `Err` is a refusal, which also aborts an open transaction.
    fn dispatch(&mut self, mut arguments: Vec<Bytes>, server: &dyn Server) -> Result<Step, Reply> {
        let size = Size::of(&arguments);
        let name = arguments.remove(0);
        let spec = table::look_up(&name, &arguments)?;
        let previous = self.last_command.replace(spec.name);
        self.checks_readiness |=
            arguments.is_empty() && name == "info" && matches!(previous, Some("auth" | "hello" | "readonly"));
        if let Some(login) = &self.login {
            let users = server.users();
            if std::mem::replace(&mut self.users_version, users.version) < users.version
                && login.is_revoked(users)
            {
                return Ok(self.close(Reply::error("NOAUTH this connection's password has been revoked")));
            }
            login.check(spec, &arguments)?;
        } else if spec.needs_auth() {
            return Err(Reply::error(server.readiness().refusal()));
        }
        spec.check_is_on(server.features())?;
        let may_write = self.login.as_ref().is_some_and(Login::may_write);
        let script = script::resolve(spec, &mut arguments, may_write, server)?;
        let (spec, size) = script.map_or((spec, size), |spec| (spec, Size::of(&arguments)));
        self.logs_in_in_lower_case |= self.login.is_none() && matches!(&name[..], b"auth" | b"hello");
        let slot = match (common_slot(spec, &arguments), spec.kind) {
            (Err(refusal), Kind::Data(data @ (Data::MGet | Data::Del | Data::Exists)))
                if refusal == CROSS_SLOT && self.is_proxied && self.transaction.is_none() =>
            {
                let slot = slot_of(&arguments[0]);
                return Ok(self.run(slot, size, Work::AcrossSlots(Command::parse(data, arguments)?)));
            }
            (slot, _) => slot?,
        };
        if let Some(transaction) =
            self.transaction.as_mut().filter(|_| !matches!(spec.kind, Kind::Control(_)))
        {
            transaction.cover(spec.name, &arguments);
        }
        let call = match spec.kind {
            Kind::Query(Query::Nothing) if matches!(spec.name, "readonly" | "readwrite") => {
                self.reads_from_replicas = spec.name == "readonly";
                self.role_change = Some(if self.reads_from_replicas { Role::Replica } else { Role::Primary });
                Command::Answered(OK.to_bytes(self.protocol)).into()
            }
            Kind::Data(data) => Command::parse(data, arguments)?.into(),
            Kind::Once => self.once(arguments, server)?,
            Kind::Unwatch => {
                if self.transaction.is_none() {
                    self.watches = Watches::default();
                }
                Command::Answered(OK.to_bytes(self.protocol)).into()
            }
            // Their replies are far larger than the requests, so a transaction could hoard memory.
            Kind::Query(Query::Cluster | Query::Command | Query::Info | Query::Config)
                if self.transaction.is_some() =>
            {
                return Err(not_in_a_transaction(spec));
            }
            Kind::Query(Query::Script) if self.transaction.is_some() && is(&arguments[0], "show") => {
                return Err(not_in_a_transaction(spec));
            }
            Kind::Query(query) => Command::Answered(
                discovery::answer(query, &arguments, self.asker(), server).to_bytes(self.protocol),
            )
            .into(),
            Kind::Control(control) => return self.control(control, spec, &arguments, server),
        };
        if let Some(transaction) = &mut self.transaction {
            transaction.queue(call, slot, size)?;
            return Ok(Step::Reply(Bytes::from_static(b"+QUEUED\r\n")));
        }
        Ok(match (call, slot) {
            (Call { command: Command::Answered(reply), .. }, _) => Step::Reply(reply),
            // A script with no keys may run anywhere.
            (call, slot) => self.run(slot.unwrap_or(0), size, Work::One(call)),
        })
    }

    /// `arguments` are a key, a token and perhaps a command.
    fn once(&mut self, mut arguments: Vec<Bytes>, server: &dyn Server) -> Result<Call, Reply> {
        let mut once = Once::new(&arguments[0], &arguments[1]);
        if arguments[1].is_empty() {
            return Err(Reply::error("ERR the token of ONCE is empty"));
        }
        let Some(name) = arguments.get(2) else {
            let transaction = self.transaction.as_mut().filter(|transaction| transaction.is_empty());
            let misplaced = "ERR ONCE needs a command after its token, unless it comes first in a MULTI";
            return Ok(transaction.ok_or(Reply::error(misplaced))?.guard(once));
        };
        let spec = table::look_up(name, &arguments[3..])?;
        let Kind::Data(data) = spec.kind else {
            return Err(Reply::error(format!("ERR ONCE takes a command on keys, not '{}'", spec.name)));
        };
        spec.check_is_on(server.features())?;
        arguments.drain(..3);
        if common_slot(spec, &arguments)?.is_some_and(|slot| slot != once.token.slot) {
            return Err(CROSS_SLOT);
        }
        once.cover(spec.name, &arguments);
        let command = Command::parse(data, arguments)?;
        // A mistake in its words runs nothing, so it doesn't use the token up.
        let once = (!matches!(command, Command::Answered(_))).then(|| Box::new(once));
        Ok(Call { once, command })
    }

    fn control(
        &mut self,
        control: Control,
        spec: &Spec,
        arguments: &[Bytes],
        server: &dyn Server,
    ) -> Result<Step, Reply> {
        let reply = match control {
            Control::Quit => return Ok(self.close(OK)),
            Control::Reset => {
                *self = Self::new(self.id);
                Reply::Status("RESET")
            }
            Control::Exec => match self.transaction.take() {
                Some(transaction) => return Ok(self.execute(transaction)),
                None => Reply::error("ERR EXEC without MULTI"),
            },
            Control::Discard if self.transaction.is_none() => Reply::error("ERR DISCARD without MULTI"),
            Control::Discard => {
                (self.transaction, self.watches) = Default::default();
                OK
            }
            Control::Watch | Control::Multi if self.transaction.is_some() => {
                return Err(Reply::error(format!(
                    "ERR Command '{}' not allowed inside a transaction",
                    spec.name
                )));
            }
            Control::Watch => {
                let slot = slot_of(&arguments[0]);
                let states = self.watches.add(slot, arguments)?;
                return Ok(self.run(slot, Size::of(arguments), Work::Watch(arguments.into(), states)));
            }
            _ if self.transaction.is_some() => return Err(not_in_a_transaction(spec)),
            Control::Multi => {
                self.transaction = Some(Transaction::default());
                OK
            }
            Control::Auth => match arguments {
                [password] => self.log_in(b"default", password, server)?,
                [user, password] => self.log_in(user, password, server)?,
                _ => SYNTAX_ERROR,
            },
            Control::Hello => self.hello(arguments, server)?,
            Control::Client if let Some(verb) = Verb::of_client(arguments, self.id, server.users()) => {
                return Ok(self.inspect(verb?));
            }
            Control::Slowlog => return Ok(self.inspect(Verb::of_slowlog(arguments)?)),
            Control::Client => self.client(&arguments[0], &arguments[1..], server)?,
            Control::DbSize => return Ok(Step::CountKeys),
            Control::Scan => {
                let (slot, page) = Page::plan(arguments, server)?;
                return Ok(self.run(slot, Size::of(arguments), page));
            }
        };
        Ok(self.reply(reply))
    }

    fn execute(&mut self, transaction: Transaction) -> Step {
        let size = transaction.size.plus(self.watches.size);
        let finished = transaction.finish(std::mem::take(&mut self.watches));
        finished.map_or_else(|reply| self.reply(reply), |(slot, work)| self.run(slot, size, work))
    }

    fn log_in(&mut self, user: &[u8], password: &[u8], server: &dyn Server) -> Result<Reply, Reply> {
        let wrong = || Reply::error("WRONGPASS invalid username-password pair or user is disabled.");
        self.login = Some(Login::attempt(user, password, server).ok_or_else(wrong)?);
        (self.is_proxied, self.users_version) = (user == PROXY_USER.as_bytes(), server.users().version);
        Ok(OK)
    }

    fn hello(&mut self, arguments: &[Bytes], server: &dyn Server) -> Result<Reply, Reply> {
        let protocol = match arguments.first().map(|version| parser::parse_integer(version)) {
            None => self.protocol,
            Some(Some(2)) => Protocol::Resp2,
            Some(Some(3)) => Protocol::Resp3,
            Some(Some(_)) => return Err(Reply::error("NOPROTO unsupported protocol version")),
            Some(None) => return Err(Reply::error("ERR Protocol version is not an integer or out of range")),
        };
        let mut options = arguments.get(1..).unwrap_or_default();
        let mut new_name = None;
        while let [option, rest @ ..] = options {
            options = match rest {
                [user, password, rest @ ..] if is(option, "auth") => {
                    self.log_in(user, password, server)?;
                    rest
                }
                [name, rest @ ..] if is(option, "setname") => {
                    new_name = Some(name);
                    rest
                }
                _ => {
                    return Err(Reply::error(format!(
                        "ERR Syntax error in HELLO option '{}'",
                        excerpt(option)
                    )));
                }
            };
        }
        if self.login.is_none() {
            return Err(Reply::error("NOAUTH send AUTH first, or HELLO <version> AUTH default <password>"));
        }
        if let Some(name) = new_name {
            self.set_name(name)?;
        }
        self.protocol = protocol;
        Ok(Reply::Map(vec![
            ("server", Reply::bulk("redis")),
            ("version", Reply::bulk(REDIS_VERSION)),
            ("proto", Reply::Integer(self.protocol_number())),
            ("id", Reply::Integer(self.id as i64)),
            ("mode", Reply::bulk("cluster")),
            ("role", Reply::bulk("master")),
            ("modules", Reply::Array(Vec::new())),
        ]))
    }

    fn client(
        &mut self,
        subcommand: &[u8],
        arguments: &[Bytes],
        server: &dyn Server,
    ) -> Result<Reply, Reply> {
        if is(subcommand, "setinfo") || is(subcommand, "maint_notifications") {
            self.library.get_or_insert_default();
        }
        if is(subcommand, "maint_notifications") {
            self.has_asked_for_notices = arguments.first().is_some_and(|state| is(state, "on"));
        }
        Ok(match arguments {
            [] if is(subcommand, "id") => Reply::Integer(self.id as i64),
            [] if is(subcommand, "getname") => Reply::optional(self.name.clone()),
            [] if is(subcommand, "info") => {
                let name = String::from_utf8_lossy(self.name.as_deref().unwrap_or_default());
                let (id, resp) = (self.id, self.protocol_number());
                let user = self.user();
                Reply::Text(format!("id={id} name={name} db=0 user={user} resp={resp}\n"))
            }
            [name] if is(subcommand, "setname") => self.set_name(name)?,
            [field, name] if is(subcommand, "setinfo") && is(field, "lib-name") => {
                self.library = Some(Bytes::copy_from_slice(&name[..name.len().min(MAX_CLIENT_NAME_BYTES)]));
                OK
            }
            [_, _] if is(subcommand, "setinfo") => OK,
            [state] if is(subcommand, "no-timeout") => {
                if !is(state, "on") && !is(state, "off") {
                    return Err(SYNTAX_ERROR);
                }
                self.has_no_timeout = is(state, "on");
                OK
            }
            [_, ..] if is(subcommand, "maint_notifications") => OK,
            [text, signature] if is(subcommand, "letter") => match server.take_letter(text, signature) {
                true => OK,
                false => Reply::error("ERR only a gateway of this cluster may send a letter"),
            },
            [_] if is(subcommand, "no-evict") || is(subcommand, "no-touch") => OK,
            _ => unknown_subcommand("CLIENT", subcommand),
        })
    }

    fn set_name(&mut self, name: &Bytes) -> Result<Reply, Reply> {
        if !name.iter().all(u8::is_ascii_graphic) {
            return Err(Reply::error(
                "ERR Client names cannot contain spaces, newlines or special characters.",
            ));
        }
        if name.len() > MAX_CLIENT_NAME_BYTES {
            return Err(Reply::error("ERR client name is too large: it may have 1 KiB"));
        }
        self.name = (!name.is_empty()).then(|| name.clone());
        Ok(OK)
    }

    fn protocol_number(&self) -> i64 {
        if self.speaks_resp3() { 3 } else { 2 }
    }

    fn reply(&self, reply: Reply) -> Step {
        Step::Reply(reply.to_bytes(self.protocol))
    }

    fn run(&self, slot: u16, size: Size, work: Work) -> Step {
        Step::Run(Request {
            name: self.last_command.unwrap_or_default(),
            slot,
            protocol: self.protocol,
            seed: 0,
            spending: Default::default(),
            bytes: size.memory() + work.padding_bytes(),
            work,
        })
    }

    fn inspect(&self, verb: Verb) -> Step {
        Step::Inspect(Inspection { asker: self.id, protocol: self.protocol, verb })
    }

    fn close(&mut self, reply: Reply) -> Step {
        self.closed = true;
        Step::Close(reply.to_bytes(self.protocol))
    }
}

/// The slot of all of a command's keys, or `None` if it has no key.
fn common_slot(spec: &Spec, arguments: &[Bytes]) -> Result<Option<u16>, Reply> {
    let (mut common, mut crosses) = (None, false);
    for key in spec.keys(arguments) {
        if key.len() > MAX_KEY_BYTES {
            return Err(Reply::error("ERR key is too large: a key may have 16 KiB"));
        }
        let slot = slot_of(key);
        crosses |= *common.get_or_insert(slot) != slot;
    }
    if crosses { Err(CROSS_SLOT) } else { Ok(common) }
}

fn not_in_a_transaction(spec: &Spec) -> Reply {
    Reply::error(format!("ERR Ebb does not support '{}' inside a transaction", spec.name))
}
