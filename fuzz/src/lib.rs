//! What the targets share.
//!
//! A fuzzer never guesses a checksum. So an input for a checksummed format is a row of bodies, which the target
//! frames as Ebb would, and then a tail that it leaves as it is.

#[cfg(feature = "formats")]
mod formats;

#[cfg(feature = "formats")]
pub use formats::*;

pub const SEPARATOR: &[u8] = b"\xfe|\xfe";

/// Calls `frame` with each body and the offset at which it will lie.
pub fn framed(input: &[u8], frame: impl Fn(&[u8], usize) -> Vec<u8>) -> Vec<u8> {
    let (mut bytes, mut start) = (Vec::new(), 0);
    for end in memchr::memmem::find_iter(input, SEPARATOR) {
        bytes.extend(frame(&input[start..end], bytes.len()));
        start = end + SEPARATOR.len();
    }
    [&bytes, &input[start..]].concat()
}
