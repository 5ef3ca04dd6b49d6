//! A value with its length, format version and checksum: the identity file, the high-water mark, a copy's messages.

use std::io::{self, Read};

use ebb_files::{BlockFormat, Broken};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Of high-water marks, and of the stream that carries a copy.
pub const FORMAT: u32 = 1;
/// A copy sends each row whole, and a deduplication record may hold a reply with 64 MiB of values.
const MAX_BYTES: usize = 128 << 20;

pub fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

fn block_of(format: u32) -> BlockFormat {
    BlockFormat { tag: format.to_le_bytes(), seed: format.into() }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(FORMAT, value)
}

pub fn encode_as(format: u32, value: &impl Serialize) -> Vec<u8> {
    block_of(format).encode(value)
}

pub fn read<T: DeserializeOwned>(input: &mut (impl Read + ?Sized)) -> io::Result<T> {
    read_as(FORMAT, input)
}

pub fn read_as<T: DeserializeOwned>(format: u32, mut input: &mut (impl Read + ?Sized)) -> io::Result<T> {
    let body = block_of(format).read_body(&mut input, MAX_BYTES).map_err(|broken| match broken {
        Broken::Io(error) => error,
        Broken::Tag(tag) => {
            let found = u32::from_le_bytes(tag);
            invalid(format!("it is in storage format {found}, and this build reads format {format}"))
        }
        other => invalid(other.to_string()),
    })?;
    postcard::from_bytes(&body).map_err(|error| invalid(error.to_string()))
}

pub fn read_array<const N: usize>(input: &mut (impl Read + ?Sized)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}
