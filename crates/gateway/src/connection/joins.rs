//! A connection's commands whose replies are being put together from those of their parts.

use std::collections::BTreeMap;

use bytes::Bytes;
use ebb_resp::Join;

use crate::forward::Tag;

#[derive(Default)]
pub struct Joins {
    /// By the tag of the first part, with the number of parts.
    open: BTreeMap<Tag, (usize, Join)>,
    held_bytes: usize,
}

impl Joins {
    pub fn add(&mut self, first: Tag, parts: usize, join: Join) {
        self.open.insert(first, (parts, join));
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn hold_up_the_next(&self) -> bool {
        self.open.last_key_value().is_some_and(|(_, (_, join))| join.holds_up_the_next())
    }

    pub fn bytes_to_join(&self, tag: Tag, bytes: usize) -> usize {
        let latest = self.open.range(..=tag).next_back();
        let own = latest.filter(|(first, (parts, _))| tag < **first + *parts as Tag);
        own.map_or(0, |(_, (_, join))| join.bytes_to_copy(bytes))
    }

    /// What the client gets in this reply's place. For a part that is nothing, or the whole if it is the last to come.
    pub fn pass(&mut self, tag: Tag, reply: Bytes) -> Bytes {
        let latest = self.open.range_mut(..=tag).next_back();
        let Some((&first, (_, join))) = latest.filter(|(first, (parts, _))| tag < **first + *parts as Tag)
        else {
            return reply;
        };
        self.held_bytes -= join.held_bytes();
        let whole = join.add((tag - first) as usize, reply);
        match whole {
            Some(_) => drop(self.open.remove(&first)),
            None => self.held_bytes += join.held_bytes(),
        }
        whole.unwrap_or_default()
    }
}
