//! One request's view of its keys. It holds the request to its limits, and changes nothing until the request has ended.

use std::collections::HashMap;

use bytes::Bytes;
use ebb_protocol::operation::Keys;
use ebb_protocol::store::Damage;
use ebb_protocol::token::Token;

use crate::reply::Reply;

/// A short request can name a large value many times, so the values in one reply have their own cap.
const MAX_REPLY_BYTES: usize = 64 << 20;
/// A member does nothing else while it reads, and a value is read whole even to see that it exists.
const MAX_READ_BYTES: usize = 1 << 30;
/// Values are read once, however often they are named, until the request has read this much. Short ones always are.
const REMEMBERED_BYTES: usize = 32 << 20;
const SHORT_VALUE_BYTES: usize = 64;
/// The replies that one request keeps with tokens. Any one value fits.
const MAX_KEPT_BYTES: usize = 9 << 20;

/// Why a request ends early.
pub(crate) enum Stop {
    Damage(Damage),
    Limit(&'static str),
}

pub(crate) struct Draft<'a> {
    keys: &'a mut dyn Keys,
    written: HashMap<Bytes, Option<Bytes>>,
    read: HashMap<Bytes, Option<Bytes>>,
    tokens: HashMap<Token, Bytes>,
    kept_bytes: usize,
    read_bytes: usize,
    reply_bytes: usize,
}

impl<'a> Draft<'a> {
    /// A request that meets a limit gets only that error.
    pub fn run(
        keys: &'a mut dyn Keys,
        request: impl FnOnce(&mut Self) -> Result<Reply, Stop>,
    ) -> Result<Reply, Damage> {
        let mut draft = Self {
            keys,
            written: HashMap::new(),
            read: HashMap::new(),
            tokens: HashMap::new(),
            kept_bytes: 0,
            read_bytes: 0,
            reply_bytes: 0,
        };
        match request(&mut draft) {
            Ok(reply) => {
                draft.tokens.into_iter().try_for_each(|(token, kept)| draft.keys.keep_token(&token, kept))?;
                draft.written.into_iter().for_each(|(key, value)| draft.keys.set(key, value));
                Ok(reply)
            }
            Err(Stop::Limit(error)) => Ok(Reply::error(error)),
            Err(Stop::Damage(damage)) => Err(damage),
        }
    }

    pub fn get(&mut self, key: &Bytes) -> Result<Option<Bytes>, Stop> {
        if let Some(value) = self.written.get(key).or_else(|| self.read.get(key)) {
            return Ok(value.clone());
        }
        let value = self.keys.get(key).map_err(Stop::Damage)?;
        let bytes = value.as_ref().map_or(0, Bytes::len);
        self.count_read(bytes)?;
        if bytes <= SHORT_VALUE_BYTES || self.read_bytes <= REMEMBERED_BYTES {
            self.read.insert(key.clone(), value.clone());
        }
        Ok(value)
    }

    /// `None` deletes.
    pub fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        self.written.insert(key, value);
    }

    pub fn token(&mut self, token: &Token) -> Result<Option<Bytes>, Stop> {
        if let Some(kept) = self.tokens.get(token) {
            return Ok(Some(kept.clone()));
        }
        let kept = self.keys.token(token).map_err(Stop::Damage)?;
        self.count_read(kept.as_ref().map_or(0, Bytes::len))?;
        Ok(kept)
    }

    pub fn keep_token(&mut self, token: Token, kept: Bytes) -> Result<(), Stop> {
        self.kept_bytes += kept.len();
        if self.kept_bytes > MAX_KEPT_BYTES {
            return Err(Stop::Limit("ERR reply is too large for ONCE to remember: it may have 9 MiB"));
        }
        self.tokens.insert(token, kept);
        Ok(())
    }

    pub fn reply_with(&mut self, value: Option<Bytes>) -> Result<Reply, Stop> {
        self.count_reply(value.as_ref().map_or(0, Bytes::len))?;
        Ok(Reply::optional(value))
    }

    fn count_read(&mut self, bytes: usize) -> Result<(), Stop> {
        self.read_bytes += bytes;
        if self.read_bytes > MAX_READ_BYTES {
            return Err(Stop::Limit("ERR request reads too much: name at most 1 GiB of values at once"));
        }
        Ok(())
    }

    pub fn count_reply(&mut self, bytes: usize) -> Result<(), Stop> {
        self.reply_bytes += bytes;
        if self.reply_bytes > MAX_REPLY_BYTES {
            return Err(Stop::Limit("ERR reply is too large: ask for at most 64 MiB of values at once"));
        }
        Ok(())
    }
}
