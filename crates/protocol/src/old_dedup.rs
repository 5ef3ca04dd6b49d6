//! The keys in which the first release kept the outcomes of proxied writes. They are none of the user's.
//!
//! Each shard had one in its first slot for each *lane*, and lanes were numbered from 1.

use std::sync::LazyLock;

use crate::slots::{SLOTS, slot_of};

const PREFIX: &[u8] = b"\0\xffebb-receipt\x01";

/// The hash tag that it used for each slot.
static TAGS: LazyLock<Vec<[u8; 2]>> = LazyLock::new(|| {
    let mut tags = vec![[0; 2]; SLOTS];
    for tag in (0..=u16::MAX).map(u16::to_be_bytes).filter(|tag| !tag.contains(&b'}')) {
        tags[usize::from(slot_of(&tag))] = tag;
    }
    tags
});

/// A hash tag that puts a key in this slot.
pub fn tag_of(slot: u16) -> &'static [u8] {
    &TAGS[usize::from(slot)]
}

pub fn is_old_dedup_record(key: &[u8]) -> bool {
    let Some([b'{', tag @ .., b'}', _, _, _, _]) = key.strip_prefix(PREFIX) else { return false };
    tag == tag_of(slot_of(tag))
}

pub fn old_dedup_key(slot: u16, lane: u32) -> Vec<u8> {
    [PREFIX, b"{", tag_of(slot), b"}", &lane.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_only_begins_like_a_dedup_record_is_the_users() {
        assert!((0..SLOTS as u16).all(|slot| is_old_dedup_record(&old_dedup_key(slot, 1))));
        assert!(!is_old_dedup_record(&[PREFIX, b"{orders}1234"].concat()));
        assert!(!is_old_dedup_record(&[PREFIX, b"mine"].concat()));
    }
}
