//! A value with its length, format version and checksum: the identity file, the mark, a copy's messages.

use std::io::{self, Read};

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Covers every file in a volume, and the stream that carries a copy.
pub const FORMAT: u32 = 1;
const HEADER_BYTES: usize = 16;
const MAX_BYTES: usize = 32 << 20;

pub fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("memory takes any value");
    let (header, body) = bytes.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&FORMAT.to_le_bytes());
    header[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[8..].copy_from_slice(&xxh3_64_with_seed(body, FORMAT.into()).to_le_bytes());
    bytes
}

pub fn read<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let format = u32::from_le_bytes(read_array(input)?);
    if format != FORMAT {
        return Err(invalid(format!(
            "it is in storage format {format}, and this build reads format {FORMAT}"
        )));
    }
    let length = u32::from_le_bytes(read_array(input)?) as usize;
    let checksum = u64::from_le_bytes(read_array(input)?);
    if length > MAX_BYTES {
        return Err(invalid(format!("it claims to be {length} bytes long")));
    }
    let mut body = vec![0; length];
    input.read_exact(&mut body)?;
    if xxh3_64_with_seed(&body, FORMAT.into()) != checksum {
        return Err(invalid("it fails its checksum"));
    }
    postcard::from_bytes(&body).map_err(|error| invalid(error.to_string()))
}

pub fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}
