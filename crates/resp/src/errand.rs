//! What the endpoint's proxy needs of a session: its client's requests, in a form to send on.

use bytes::{Bytes, BytesMut};
use ebb_protocol::operation::Operation;

use crate::parser::{Parsed, Parser};
use crate::reply::{Protocol, command};
use crate::request::Request;
use crate::table::{Kind, Query, Spec, is};

/// The user name that asks the endpoint to serve a connection itself.
pub(crate) const PROXY_USER: &[u8] = b"proxy";

/// One request, to be run on a member.
#[derive(Debug)]
pub struct Errand {
    pub slot: u16,
    pub keys: Vec<Bytes>,
    pub protocol: Protocol,
    /// Encoded. More than one for a transaction.
    pub commands: Bytes,
    pub count: usize,
    pub may_write: bool,
    /// It is `DBSIZE`, to which every member has a part of the answer.
    pub counts_keys: bool,
}

/// The commands of the request that a session is reading.
#[derive(Default)]
pub(crate) struct Transcript {
    commands: BytesMut,
    count: usize,
    keys: Vec<Bytes>,
    counts_keys: bool,
}

impl Transcript {
    pub fn add(&mut self, spec: &Spec, arguments: &[Bytes]) {
        let words = [spec.name.as_bytes()].into_iter().chain(arguments.iter().map(|word| &word[..]));
        self.commands.extend_from_slice(&command(&Vec::from_iter(words)));
        self.count += 1;
        self.keys.extend(spec.keys(arguments).cloned());
        self.counts_keys = spec.kind == Kind::Query(Query::DbSize);
    }

    pub fn into_errand(self, request: &Request) -> Errand {
        let Self { commands, count, keys, counts_keys } = self;
        let (slot, protocol, may_write) = (request.slot, request.protocol, request.may_write());
        Errand { slot, keys, protocol, commands: commands.freeze(), count, may_write, counts_keys }
    }
}

/// The password, if these first bytes of a connection log in as `proxy`.
pub fn proxy_password(start: &[u8]) -> Option<String> {
    let Ok(Some(Parsed::Request(words))) = Parser::default().next(&mut start.into(), false) else {
        return None;
    };
    let login = words.windows(3).find(|login| is(&login[0], "auth") && login[1] == PROXY_USER)?;
    String::from_utf8(login[2].to_vec()).ok()
}
