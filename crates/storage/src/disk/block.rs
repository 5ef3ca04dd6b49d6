//! A value with its length, format version and checksum: the identity file, the mark, a copy's messages.

use std::io::{self, Read};

use ebb_files::{BlockFormat, Broken};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Covers every file in a volume, and the stream that carries a copy.
pub const FORMAT: u32 = 1;
const BLOCK: BlockFormat = BlockFormat { tag: FORMAT.to_le_bytes(), seed: FORMAT as u64 };
/// A copy sends each row whole, and a receipt may hold a reply with 64 MiB of values.
const MAX_BYTES: usize = 128 << 20;

pub fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    BLOCK.encode(value)
}

pub fn read<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let body = BLOCK.read_body(input, MAX_BYTES).map_err(|broken| match broken {
        Broken::Io(error) => error,
        Broken::Tag(tag) => {
            let format = u32::from_le_bytes(tag);
            invalid(format!("it is in storage format {format}, and this build reads format {FORMAT}"))
        }
        other => invalid(other.to_string()),
    })?;
    postcard::from_bytes(&body).map_err(|error| invalid(error.to_string()))
}

pub fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}
