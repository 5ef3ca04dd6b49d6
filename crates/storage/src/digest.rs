//! The hash by which replicas are compared.

use ebb_protocol::comparison::Marker;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::row::Row;

/// Adds a key's newest row. The order of rows doesn't matter.
pub fn add(digest: u128, row: &Row, first_rank: u64, marker: Marker) -> u128 {
    match &row.value {
        Some(value)
            if (first_rank..marker.end_rank).contains(&row.rank) && !value.has_expired(marker.millis) =>
        {
            let key = xxh3_64_with_seed(&row.key, row.rank ^ value.header.seed());
            digest.wrapping_add(xxh3_128_with_seed(&value.bytes, key))
        }
        _ => digest,
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::value::{Header, Value, ValueType};

    use super::*;

    #[test]
    fn each_type_has_its_own_digest_and_a_strings_is_as_in_earlier_releases() {
        let digests = ValueType::ALL.map(|value_type| {
            let value =
                Value { header: Header { value_type, deadline: 7.try_into().ok() }, bytes: "v".into() };
            add(0, &Row::new(9, "k".into(), Some(value)), 0, Marker { index: 0, millis: 0, end_rank: 10 })
        });
        assert_eq!(digests[0], xxh3_128_with_seed(b"v", xxh3_64_with_seed(b"k", 9 ^ 7)));
        assert_eq!(std::collections::BTreeSet::from(digests).len(), digests.len());
    }
}
