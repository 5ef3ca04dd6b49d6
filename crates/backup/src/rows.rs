//! Rows, as a chunk has them before it is compressed. Part of the stored format.

use bytes::Bytes;
use ebb_protocol::backup::{Row, Slots};
use ebb_protocol::value::{Header, Value};

const BATCH_BYTES: usize = 1 << 20;

type Stored<B> = (bool, B, Option<(Header, B)>);

pub struct Batch {
    pub slots: Slots,
    pub encoded: Vec<u8>,
}

/// Takes about a chunk's worth of rows, each after its slot. `None` if there are none left.
pub fn next_batch(rows: &mut impl Iterator<Item = (u16, Row)>) -> Option<Batch> {
    let mut batch = None;
    for (slot, Row { is_token, key, value }) in rows {
        let Batch { slots, encoded } =
            batch.get_or_insert_with(|| Batch { slots: slot..slot, encoded: Vec::new() });
        *slots = slots.start.min(slot)..slots.end.max(slot + 1);
        let stored: Stored<Bytes> = (is_token, key, value.map(|value| (value.header, value.bytes)));
        postcard::to_io(&stored, &mut *encoded).expect("memory takes any row");
        if encoded.len() >= BATCH_BYTES {
            break;
        }
    }
    batch
}

pub fn decode(encoded: &Bytes) -> Option<Vec<Row>> {
    let (mut rest, mut rows) = (&encoded[..], Vec::new());
    while !rest.is_empty() {
        let ((is_token, key, value), after) = postcard::take_from_bytes::<Stored<&[u8]>>(rest).ok()?;
        let value = value.map(|(header, bytes)| Value { header, bytes: encoded.slice_ref(bytes) });
        rows.push(Row { is_token, key: encoded.slice_ref(key), value });
        rest = after;
    }
    Some(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_have_the_stored_form() {
        let value = Some(Value::new("v".into(), 300.try_into().ok()));
        let rows = [
            Row { is_token: false, key: "k".into(), value },
            Row { is_token: true, key: "".into(), value: None },
        ];
        let Batch { slots, encoded } = next_batch(&mut [9, 4].into_iter().zip(rows.clone())).unwrap();
        assert_eq!((slots, &encoded[..]), (4..10, &b"\0\x01k\x01\0\x01\xac\x02\x01v\x01\0\0"[..]));
        assert_eq!(decode(&encoded.into()).unwrap(), rows);
    }
}
