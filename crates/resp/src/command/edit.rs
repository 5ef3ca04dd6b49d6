//! The commands that make a key's new value from its old one. They keep its deadline.

use bytes::Bytes;
use ebb_protocol::slots::MAX_VALUE_BYTES;

use super::draft::{SHORT_VALUE_BYTES, Text};
use super::{Draft, Stop, float};
use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Reply};

pub(super) fn add(keys: &mut Draft, key: &Bytes, amount: i64) -> Result<Reply, Stop> {
    let Text { deadline, bytes } = keys.head(key, SHORT_VALUE_BYTES)?.unwrap_or(Text::lasting("0"));
    let sum = parse_integer(&bytes).ok_or(NOT_AN_INTEGER)?.checked_add(amount);
    let sum = sum.ok_or(Reply::error("ERR increment or decrement would overflow"))?;
    let bytes = Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes());
    keys.put_string(key.clone(), Text { deadline, bytes });
    Ok(Reply::Integer(sum))
}

pub(super) fn add_float(keys: &mut Draft, key: &Bytes, amount: &[u8]) -> Result<Reply, Stop> {
    let Text { deadline, bytes } = keys.head(key, float::LONGEST_TEXT)?.unwrap_or(Text::lasting("0"));
    keys.count_read(float::cost_bytes(&bytes) + float::cost_bytes(amount))?;
    let bytes = Bytes::from(float::sum(&bytes, amount)?);
    keys.put_string(key.clone(), Text { deadline, bytes: bytes.clone() });
    keys.reply_with(Some(bytes))
}

/// With no offset, it appends.
pub(super) fn set_range(
    keys: &mut Draft,
    key: &Bytes,
    offset: Option<usize>,
    part: &[u8],
) -> Result<Reply, Stop> {
    if offset.is_some() && part.is_empty() {
        return Ok(Reply::Integer(keys.string_length(key)? as i64));
    }
    let Text { deadline, bytes: old } = keys.string(key)?.unwrap_or_default();
    let start = offset.unwrap_or(old.len());
    let end = Some(start + part.len()).filter(|end| *end <= MAX_VALUE_BYTES);
    let end = end.ok_or(Reply::error("ERR string exceeds maximum allowed size (proto-max-bulk-len)"))?;
    let length = end.max(old.len());
    keys.count_read(length)?;
    let mut bytes = vec![0; length];
    bytes[..old.len()].copy_from_slice(&old);
    bytes[start..end].copy_from_slice(part);
    keys.rewrite_string(key, Text { deadline, bytes: bytes.into() })?;
    Ok(Reply::Integer(length as i64))
}
