//! Replaces `protobuf` 2, which `raft` requires with either codec, and which has an advisory that only version 3 fixes.

pub use prost::DecodeError as ProtobufError;

pub trait Message: prost::Message + Default {
    fn compute_size(&self) -> u32 {
        self.encoded_len() as u32
    }

    fn write_to_bytes(&self) -> Result<Vec<u8>, ProtobufError> {
        Ok(self.encode_to_vec())
    }

    fn merge_from_bytes(&mut self, bytes: &[u8]) -> Result<(), ProtobufError> {
        self.merge(bytes)
    }

    fn parse_from_bytes(bytes: &[u8]) -> Result<Self, ProtobufError> {
        Self::decode(bytes)
    }
}

impl<T: prost::Message + Default> Message for T {}
