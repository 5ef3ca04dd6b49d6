//! The hash by which gateways know a request again. All releases must agree on it.

use std::io::{self, Write};

use ebb_net::frame;
use serde::Serialize;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// A longer frame is hashed as it is encoded, since no budget would count its copy.
const MOST_COPIED_BYTES: usize = 16 << 10;
const FITS: &str = "a request is smaller than a frame";

pub fn of_frame(request: &impl Serialize) -> u64 {
    let head = frame::head(request).expect(FITS);
    let length = u32::from_le_bytes(*head.first_chunk().expect("it starts with a length")) as usize;
    if length <= MOST_COPIED_BYTES {
        let mut bytes = Vec::with_capacity(frame::LENGTH_BYTES + length);
        frame::encode(request, &mut bytes).expect(FITS);
        return xxh3_64(&bytes);
    }
    let mut hasher = Hasher(Xxh3::new());
    hasher.0.update(&head);
    postcard::to_io(request, &mut hasher).expect(FITS);
    hasher.0.digest()
}

struct Hasher(Xxh3);

impl Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_of_any_size_has_the_hash_of_its_whole_frame() {
        for size in [0, 100, MOST_COPIED_BYTES, 1 << 20] {
            let (request, mut bytes) =
                (ebb_resp::Request::set("key".into(), vec![7; size].into()), Vec::new());
            frame::encode(&request, &mut bytes).unwrap();
            assert_eq!(of_frame(&request), xxh3_64(&bytes));
        }
    }
}
