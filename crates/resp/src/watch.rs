//! `WATCH`. A shard's primary gives each key a version, which the connection keeps and its `EXEC` brings back.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::command::{Draft, Stop};
use crate::parser::Size;
use crate::reply::Reply;
use crate::request::{Request, Work};

/// A version, and whether the key had a deadline.
const STATE_BYTES: usize = 9;
/// Of a `WATCH` that was refused before its slot was known.
const NO_SLOT: u16 = u16::MAX;

/// Takes the states of one `WATCH`'s keys when its reply arrives. It stays empty if the command fails.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Option<Bytes>", into = "Option<Bytes>")]
pub(crate) struct States(pub Arc<OnceLock<Bytes>>);

impl From<Option<Bytes>> for States {
    fn from(states: Option<Bytes>) -> Self {
        Self(Arc::new(states.map(OnceLock::from).unwrap_or_default()))
    }
}

impl From<States> for Option<Bytes> {
    fn from(states: States) -> Self {
        states.0.get().cloned()
    }
}

/// A connection's `WATCH` commands since its last transaction.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Watches {
    each: Vec<(u16, Vec<Bytes>, States)>,
    pub size: Size,
}

/// The keys of one `WATCH`, and how it found them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Watched {
    pub keys: Vec<Bytes>,
    states: Bytes,
}

/// How a `WATCH` found one key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyState {
    key: Vec<u8>,
    state: [u8; STATE_BYTES],
}

impl KeyState {
    pub fn new(key: &[u8], state: [u8; STATE_BYTES]) -> Self {
        Self { key: key.into(), state }
    }

    pub fn bytes(&self) -> usize {
        self.key.len() + size_of::<Self>()
    }
}

impl Request {
    /// Has a transaction depend on these keys of its slot too, but for those that it has watched itself.
    /// Returns whether there were any.
    pub fn take_watches_over(&mut self, mut others: BTreeSet<KeyState>) -> bool {
        let Work::Transaction(.., watched) = &mut self.work else { return false };
        if others.is_empty() {
            return false;
        }
        let own = BTreeSet::from_iter(watched.iter().flat_map(|it| &it.keys).map(|key| &key[..]));
        others.retain(|it| !own.contains(&it.key[..]));
        self.bytes += others.iter().map(KeyState::bytes).sum::<usize>();
        let states = others.iter().flat_map(|it| it.state).collect();
        let keys = Vec::from_iter(others.into_iter().map(|it| Bytes::from(it.key)));
        let has_any = !keys.is_empty();
        watched.extend(has_any.then_some(Watched { keys, states }));
        has_any
    }
}

impl Watches {
    pub fn add(&mut self, slot: u16, keys: &[Bytes]) -> Result<States, Reply> {
        let (size, states) = (self.size.plus(Size::of(keys)), States::default());
        if size.is_too_large() {
            return Err(Reply::error("ERR too many keys are watched: they may have 32 MiB, in 650,000 keys"));
        }
        self.size = size;
        self.each.push((slot, keys.into(), states.clone()));
        Ok(states)
    }

    pub fn take_back(&mut self, last: &States) {
        self.each.pop_if(|(.., states)| Arc::ptr_eq(&states.0, &last.0));
        if self.is_empty() {
            self.size = Size::default();
        }
    }

    /// Frees the keys. If there were any, the next transaction aborts.
    pub fn spoil(&mut self) {
        let slots = self.each.iter().map(|(slot, ..)| *slot);
        let slot = slots.reduce(|one, other| if one == other { one } else { NO_SLOT });
        let failed = slot.map(|slot| (slot, Vec::new(), States::default()));
        *self = Self { each: Vec::from_iter(failed), size: Size::default() };
    }

    /// A `WATCH` was refused, so the next transaction aborts.
    pub fn fail(&mut self) {
        self.each.push((NO_SLOT, Vec::new(), States::default()));
        self.spoil();
    }

    /// No transaction can depend on a watch of another slot. A failed one was left by a pool's earlier caller.
    pub fn drop_failed_outside(&mut self, slot: u16) {
        self.each.retain(|(own, _, states)| [slot, NO_SLOT].contains(own) || states.0.get().is_some());
    }

    pub fn has_failed(&self) -> bool {
        self.each.iter().any(|(.., states)| states.0.get().is_none())
    }

    pub fn is_empty(&self) -> bool {
        self.each.is_empty()
    }

    pub fn slots(&self) -> impl Iterator<Item = u16> {
        self.each.iter().map(|(slot, ..)| *slot).filter(|slot| *slot != NO_SLOT)
    }

    pub fn states(&self, slot: u16) -> Option<Vec<KeyState>> {
        let mut all = Vec::new();
        for (_, keys, states) in self.each.iter().filter(|(own, ..)| [slot, NO_SLOT].contains(own)) {
            let (states, _) = states.0.get()?.as_chunks::<STATE_BYTES>();
            all.extend(keys.iter().zip(states).map(|(key, state)| KeyState::new(key, *state)));
        }
        Some(all)
    }

    pub fn finish(self) -> Vec<Watched> {
        let watched = |(_, keys, states): (_, _, States)| match states.into() {
            Some(states) => Watched { keys, states },
            // A state with no key counts as a change.
            None => Watched { keys: Vec::new(), states: Bytes::from_static(&[0; STATE_BYTES]) },
        };
        self.each.into_iter().map(watched).collect()
    }
}

pub(crate) fn watch(keys: &mut Draft, names: &[Bytes]) -> Result<Reply, Stop> {
    let mut states = Vec::with_capacity(names.len() * STATE_BYTES);
    for key in names {
        let (version, (has_deadline, fields)) = (keys.watch(key), keys.ageing(key)?);
        states.put_u64(with_fields(version, fields));
        states.put_u8(has_deadline.into());
    }
    Ok(Reply::bulk(states))
}

/// A field that expires changes its hash's version too.
fn with_fields(version: u64, fields: usize) -> u64 {
    version ^ (fields as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Watched {
    pub fn has_changed(&self, keys: &mut Draft) -> Result<bool, Stop> {
        let (states, _) = self.states.as_chunks::<STATE_BYTES>();
        for (key, [version @ .., had_deadline]) in self.keys.iter().zip(states) {
            let (has_deadline, fields) = if *had_deadline == 1 { keys.ageing(key)? } else { (false, 0) };
            if (with_fields(keys.watch(key), fields), has_deadline.into())
                != (u64::from_be_bytes(*version), *had_deadline)
            {
                return Ok(true);
            }
        }
        Ok(states.len() != self.keys.len())
    }
}
