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
            let key = xxh3_64_with_seed(&row.key, row.rank ^ row.deadline().unwrap_or(0));
            digest.wrapping_add(xxh3_128_with_seed(&value.bytes, key))
        }
        _ => digest,
    }
}
