//! `ONCE key token`: a command or a transaction that its client has named, so that a repeat gets the first reply.

use bytes::{Bytes, BytesMut};
use ebb_protocol::slots::slot_of;
use ebb_protocol::token::Token;
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use crate::command::{Draft, Stop};
use crate::kept::Kept;
use crate::reply::Reply;

const DIGEST_BYTES: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Once {
    pub token: Token,
    /// Of the words that it guards. It is stored before the reply.
    digest: [u8; DIGEST_BYTES],
}

const MAY_BE_LOST: &str =
    "ERR this token may have been used: a recovery gave up tokens of its slot within the onceWindow";

impl Once {
    /// Tokens often come from an application's own users, who mustn't be able to make two alike.
    pub fn new(key: &[u8], token: &[u8]) -> Self {
        Self { token: Token { slot: slot_of(key), name: hash([key, token]) }, digest: [0; DIGEST_BYTES] }
    }

    /// Adds a command to what a repeat must have. `name` is in lower case.
    pub fn cover(&mut self, name: &str, arguments: &[Bytes]) {
        let arguments = arguments.iter().map(|argument| &argument[..]);
        self.digest = hash([&self.digest[..], name.as_bytes()].into_iter().chain(arguments));
    }

    pub fn run(
        &self,
        keys: &mut Draft,
        work: impl FnOnce(&mut Draft) -> Result<Reply, Stop>,
    ) -> Result<Reply, Stop> {
        let kept = match keys.token(&self.token)? {
            Some(kept) if kept.starts_with(&self.digest) => {
                keys.count_reply(kept.len())?;
                kept
            }
            Some(kept) if kept.is_empty() => return Ok(Reply::error(MAY_BE_LOST)),
            Some(_) => return Ok(Reply::error("ERR this token of ONCE was used with another command")),
            None => {
                let mut kept = BytesMut::from(&self.digest[..]);
                Kept::encode(&work(keys)?, &mut kept);
                let kept = kept.freeze();
                keys.keep_token(self.token, kept.clone())?;
                kept
            }
        };
        Ok(Reply::Kept(Kept(kept.slice(DIGEST_BYTES..))))
    }
}

/// Part of the stored format.
fn hash<'a, const BYTES: usize>(words: impl IntoIterator<Item = &'a [u8]>) -> [u8; BYTES] {
    let mut context = Context::new(&SHA256);
    for word in words {
        context.update(&(word.len() as u32).to_be_bytes());
        context.update(word);
    }
    *context.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}
