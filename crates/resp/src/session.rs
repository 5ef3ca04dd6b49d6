//! One connection's state: its place in the stream, its login, its protocol version and its open transaction.

use bytes::{Bytes, BytesMut};
use ebb_protocol::operation::Operation;
use ebb_protocol::slots::{MAX_KEY_BYTES, slot_of};
use subtle::ConstantTimeEq;

use crate::command::Command;
use crate::discovery::{self, REDIS_VERSION};
use crate::errand::{Errand, PROXY_USER, Transcript};
use crate::parser::{self, MAX_REQUEST_BYTES, Parsed, Parser, ProtocolError, REQUEST_TOO_LARGE};
use crate::receipt::{ONCE, Receipt, VOID};
use crate::reply::{CROSS_SLOT, OK, Protocol, Reply, SYNTAX_ERROR, excerpt};
use crate::request::{Request, Work};
use crate::scan::{PAGE, Page, Reach};
use crate::table::{self, Control, Kind, Query, Spec, is, unknown_subcommand};
use crate::{CUT_OFF, PROBE, Server};

const MAX_CLIENT_NAME_BYTES: usize = 1024;

/// What to do about one request. Each step yields exactly one reply.
#[derive(Debug)]
pub enum Step {
    Reply(Bytes),
    Run(Request),
    /// Send this after all earlier replies, then close the connection.
    Close(Bytes),
}

#[derive(Default)]
pub struct Session {
    id: u64,
    parser: Parser,
    authenticated: bool,
    closed: bool,
    protocol: Protocol,
    name: Option<Bytes>,
    transaction: Option<Transaction>,
    reach: Reach,
    redirected_slot: Option<u16>,
    /// For the next command or transaction.
    receipt: Option<Receipt>,
    /// Only the proxy's sessions keep one.
    transcript: Option<Transcript>,
}

#[derive(Default)]
struct Transaction {
    commands: Vec<Command>,
    bytes: usize,
    slot: Option<u16>,
    crosses_slots: bool,
    /// A command was refused, so `EXEC` will be too.
    aborted: bool,
}

impl Session {
    /// `id` is what `CLIENT ID` reports.
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// A session whose requests are run elsewhere, as [`Errand`]s.
    pub fn for_proxy() -> Self {
        Self { transcript: Some(Transcript::default()), ..Self::default() }
    }

    /// `request` is that of the last step.
    pub fn errand_for(&mut self, request: &Request) -> Errand {
        self.transcript
            .replace(Transcript::default())
            .expect("this is the proxy's session")
            .into_errand(request)
    }

    /// The slot for which the last step told a transaction to go elsewhere.
    pub fn take_redirected_slot(&mut self) -> Option<u16> {
        self.redirected_slot.take()
    }

    /// The version of RESP, or 0 before `AUTH`. `None` in the middle of a request or a transaction.
    pub fn login(&self) -> Option<u8> {
        let is_at_rest = self.parser.is_between_requests() && self.transaction.is_none();
        is_at_rest.then(|| if self.authenticated { self.protocol_number() as u8 } else { 0 })
    }

    pub fn is_relayed(&self) -> bool {
        self.reach == Reach::Cluster
    }

    pub fn is_authenticated(&self) -> bool {
        self.authenticated
    }

    /// Takes the next request out of `input`. `None` asks for more bytes, and leaves less than 64 KiB there.
    pub fn next(&mut self, input: &mut BytesMut, server: &dyn Server) -> Option<Step> {
        if self.closed {
            input.clear();
            return None;
        }
        let parsed = self.parser.next(input, self.authenticated).transpose()?;
        let receipt = self.receipt.take();
        let step = match parsed {
            Ok(Parsed::Request(words)) => {
                self.dispatch(words, server).and_then(|step| attach(receipt, step, server))
            }
            Ok(Parsed::TooLarge(reason)) => Err(Reply::error(reason)),
            Err(ProtocolError(cause)) => Ok(self.close(Reply::error(format!("ERR Protocol error: {cause}")))),
        };
        if self.transaction.is_some() {
            self.receipt = receipt;
        }
        Some(step.unwrap_or_else(|refusal| {
            if let Some(transaction) = &mut self.transaction {
                *transaction = Transaction { aborted: true, ..Transaction::default() };
            }
            self.reply(refusal)
        }))
    }

    /// `Err` is a refusal, which also aborts an open transaction.
    fn dispatch(&mut self, mut arguments: Vec<Bytes>, server: &dyn Server) -> Result<Step, Reply> {
        let bytes = parser::weight(&arguments);
        let name = arguments.remove(0);
        if name.starts_with(b"EBB.")
            && let Some(step) = self.internal(&name, &arguments, server)?
        {
            return Ok(step);
        }
        let spec = table::look_up(&name, &arguments)?;
        if !self.authenticated && spec.needs_auth() {
            return Err(Reply::error("NOAUTH Authentication required."));
        }
        let slot = common_slot(spec, &arguments)?;
        if let Some(step) = self.transcribe(spec, &arguments)? {
            return Ok(step);
        }
        let command = match spec.kind {
            Kind::Data(data) => Command::parse(data, arguments)?,
            // Their replies are far larger than the requests, so a transaction could hoard memory.
            Kind::Query(Query::Cluster | Query::Command | Query::Info | Query::Config)
                if self.transaction.is_some() =>
            {
                return Err(not_in_a_transaction(spec));
            }
            Kind::Query(query) => {
                Command::Answered(discovery::answer(query, &arguments, server).to_bytes(self.protocol))
            }
            Kind::Control(control) => return self.control(control, spec, &arguments, server),
        };
        if let Some(transaction) = &mut self.transaction {
            if let Some((slot, to)) = slot.and_then(|slot| Some((slot, server.redirect(slot)?))) {
                self.redirected_slot = Some(slot);
                return Err(Reply::moved(slot, to));
            }
            transaction.queue(command, slot, bytes)?;
            return Ok(Step::Reply(Bytes::from_static(b"+QUEUED\r\n")));
        }
        Ok(match (command, slot) {
            (Command::Answered(reply), _) => Step::Reply(reply),
            (command, Some(slot)) => self.run(slot, bytes, Work::One(command)),
            (command, None) => unreachable!("{command:?} has a key"),
        })
    }

    /// The commands that Ebb's own processes send to a member.
    fn internal(
        &mut self,
        name: &[u8],
        arguments: &[Bytes],
        server: &dyn Server,
    ) -> Result<Option<Step>, Reply> {
        if self.transaction.is_some() || self.transcript.is_some() {
            return Ok(None);
        }
        Ok(if name == PROBE.as_bytes() && arguments.is_empty() {
            self.reach = Reach::Cluster;
            Some(self.reply(if server.is_cut_off() { Reply::Status(CUT_OFF) } else { OK }))
        } else if name == PAGE.as_bytes() && self.authenticated {
            let page = Page::from_command(arguments)?;
            Some(self.run(page.slot, parser::weight(arguments), Work::Page(page)))
        } else if name == ONCE.as_bytes() && self.authenticated {
            self.receipt = Some(Receipt::parse(arguments)?);
            Some(self.reply(OK))
        } else if name == VOID.as_bytes() && self.authenticated {
            let receipt = Receipt::parse(arguments)?;
            Some(attach(
                Some(receipt),
                self.run(receipt.slot, parser::weight(arguments), Work::Void),
                server,
            )?)
        } else {
            None
        })
    }

    /// In the proxy, notes the command. Returns a step if it has no key, and yet needs a member.
    fn transcribe(&mut self, spec: &Spec, arguments: &[Bytes]) -> Result<Option<Step>, Reply> {
        let Some(transcript) = &mut self.transcript else { return Ok(None) };
        let needs_member =
            matches!(spec.kind, Kind::Control(Control::Scan) | Kind::Query(Query::DbSize | Query::Info));
        match &self.transaction {
            None => *transcript = Transcript::default(),
            Some(_) if needs_member => return Err(not_in_a_transaction(spec)),
            Some(open) if open.aborted || spec.kind == Kind::Control(Control::Multi) => return Ok(None),
            Some(_) => {}
        }
        transcript.add(spec, arguments);
        Ok(needs_member.then(|| self.run(0, 0, Work::One(Command::Answered(Bytes::new())))))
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
                *self = Self { reach: self.reach, transcript: self.transcript.take(), ..Self::new(self.id) };
                Reply::Status("RESET")
            }
            Control::Exec => match self.transaction.take() {
                Some(transaction) => return Ok(self.execute(transaction)),
                None => Reply::error("ERR EXEC without MULTI"),
            },
            Control::Discard => {
                self.transaction.take().map_or(Reply::error("ERR DISCARD without MULTI"), |_| OK)
            }
            Control::Multi if self.transaction.is_some() => Reply::error("ERR MULTI calls can not be nested"),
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
            Control::Client => self.client(&arguments[0], &arguments[1..])?,
            Control::Scan => {
                let page = Page::plan(arguments, &server.topology(), self.reach)?;
                return Ok(self.run(page.slot, parser::weight(arguments), Work::Scan(page)));
            }
        };
        Ok(self.reply(reply))
    }

    fn execute(&self, transaction: Transaction) -> Step {
        if transaction.aborted {
            return self.reply(Reply::error("EXECABORT Transaction discarded because of previous errors."));
        }
        if transaction.crosses_slots {
            return self.reply(CROSS_SLOT);
        }
        if let Some(slot) = transaction.slot {
            return self.run(slot, transaction.bytes, Work::Transaction(transaction.commands));
        }
        let replies = transaction.commands.into_iter().map(|command| match command {
            Command::Answered(reply) => Reply::Encoded(reply),
            command => unreachable!("{command:?} has a key"),
        });
        self.reply(Reply::Array(replies.collect()))
    }

    fn log_in(&mut self, user: &[u8], password: &[u8], server: &dyn Server) -> Result<Reply, Reply> {
        // Given `redis://:PASSWORD@HOST`, redis-cli sends an empty user name.
        if !matches!(user, b"default" | b"" | PROXY_USER)
            || !is_same_secret(password, server.password().as_bytes())
        {
            return Err(Reply::error("WRONGPASS invalid username-password pair or user is disabled."));
        }
        self.authenticated = true;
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
        if !self.authenticated {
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

    fn client(&mut self, subcommand: &[u8], arguments: &[Bytes]) -> Result<Reply, Reply> {
        Ok(match arguments {
            [] if is(subcommand, "id") => Reply::Integer(self.id as i64),
            [] if is(subcommand, "getname") => Reply::optional(self.name.clone()),
            [] if is(subcommand, "info") => {
                let name = String::from_utf8_lossy(self.name.as_deref().unwrap_or_default());
                let (id, resp) = (self.id, self.protocol_number());
                Reply::Text(format!("id={id} name={name} db=0 user=default resp={resp}\n"))
            }
            [name] if is(subcommand, "setname") => self.set_name(name)?,
            [_, _] if is(subcommand, "setinfo") => OK,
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
        if self.protocol == Protocol::Resp3 { 3 } else { 2 }
    }

    fn reply(&self, reply: Reply) -> Step {
        Step::Reply(reply.to_bytes(self.protocol))
    }

    fn run(&self, slot: u16, bytes: usize, work: Work) -> Step {
        Step::Run(Request { slot, protocol: self.protocol, bytes, work, receipt: None })
    }

    fn close(&mut self, reply: Reply) -> Step {
        self.closed = true;
        Step::Close(reply.to_bytes(self.protocol))
    }
}

impl Transaction {
    fn queue(&mut self, command: Command, slot: Option<u16>, bytes: usize) -> Result<(), Reply> {
        if self.aborted {
            return Ok(());
        }
        self.bytes += bytes;
        if self.bytes > MAX_REQUEST_BYTES {
            return Err(Reply::error(REQUEST_TOO_LARGE));
        }
        if let Some(slot) = slot {
            self.crosses_slots |= *self.slot.get_or_insert(slot) != slot;
        }
        self.commands.push(command);
        Ok(())
    }
}

/// Takes the same time wherever they differ.
pub fn is_same_secret(one: &[u8], other: &[u8]) -> bool {
    one.ct_eq(other).into()
}

fn attach(receipt: Option<Receipt>, mut step: Step, server: &dyn Server) -> Result<Step, Reply> {
    if let (Some(receipt), Step::Run(request)) = (receipt, &mut step) {
        let topology = server.topology();
        if topology.shard_of(receipt.slot)? != topology.shard_of(request.slot)? || !request.may_write() {
            return Err(Reply::error("ERR a receipt is for a write to its own shard"));
        }
        request.receipt = Some(receipt);
    }
    Ok(step)
}

/// The slot of all of a command's keys, or `None` if it has no key.
fn common_slot(spec: &Spec, arguments: &[Bytes]) -> Result<Option<u16>, Reply> {
    let mut common = None;
    for key in spec.keys(arguments) {
        if key.len() > MAX_KEY_BYTES {
            return Err(Reply::error("ERR key is too large: a key may have 16 KiB"));
        }
        let slot = slot_of(key);
        if *common.get_or_insert(slot) != slot {
            return Err(CROSS_SLOT);
        }
    }
    Ok(common)
}

fn not_in_a_transaction(spec: &Spec) -> Reply {
    Reply::error(format!("ERR Ebb does not support '{}' inside a transaction", spec.name))
}
