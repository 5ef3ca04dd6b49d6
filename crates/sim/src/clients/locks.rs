//! Beside each key there can be a *lock*, which expires. Some writes take it if it is free, and leave their name in a row that stays.

use bytes::{Buf, Bytes};
use ebb_protocol::Time;
use ebb_protocol::operation::Keys;
use ebb_protocol::store::ReadError;
use ebb_protocol::value::Value;
use ebb_replication::Cookie;
use serde::{Deserialize, Serialize};

use crate::verdict::require;

/// As a request found it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub last_taker: Option<Cookie>,
    pub is_held: bool,
    /// What `WATCH` gave for the key itself.
    pub version: u64,
}

pub fn life_of(taker: Cookie) -> Time {
    Time::from_millis(50 << (taker / 3 % 8))
}

pub fn try_lock(keys: &mut dyn Keys, key: &[u8], writer: Option<Cookie>) -> Result<Lock, ReadError> {
    let [lock, taker] = [&b"}lock"[..], b"}taker"].map(|name| Bytes::from([b"{", key, name].concat()));
    let (holder, last_taker) = (keys.get(&lock)?, keys.get(&taker)?);
    require!(Linearizable, holder.is_none() || holder == last_taker, "an earlier value of {lock:?} is back");
    if let Some(writer) = writer.filter(|writer| holder.is_none() && writer.is_multiple_of(3)) {
        let name = Bytes::copy_from_slice(&writer.to_be_bytes());
        let deadline = keys.now()?.millis + life_of(writer).as_millis() as u64;
        keys.put(lock, Some(Value::new(name.clone(), deadline.try_into().ok())));
        keys.set(taker, Some(name));
    }
    let last_taker = last_taker.map(|mut name| name.get_u64());
    Ok(Lock { last_taker, is_held: holder.is_some(), version: keys.watch(key) })
}
