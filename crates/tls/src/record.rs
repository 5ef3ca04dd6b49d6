//! TLS 1.3's records, in one direction, after the handshake (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3).
//!
//! `rustls` can't rebuild a session in another process, which a gateway's successor must. Only the suite that every
//! implementation must have is offered, TLS_AES_128_GCM_SHA256.

use std::io;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, KeyType, Prk};

use crate::error::invalid;

/// The most plain text that one record holds.
pub const MOST_RECORD_BYTES: usize = 1 << 14;
pub const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;

pub const ALERT: u8 = 21;
pub const HANDSHAKE: u8 = 22;
pub const DATA: u8 = 23;

pub type Secret = [u8; 32];

pub struct Direction {
    pub secret: Secret,
    /// Of the next record.
    pub sequence: u64,
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
}

impl Direction {
    pub fn new(secret: Secret, sequence: u64) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &expand::<16>(&secret, "key")).expect("it has 128 bits");
        Self { secret, sequence, key: LessSafeKey::new(key), iv: expand(&secret, "iv") }
    }

    pub fn update_key(&mut self) {
        *self = Self::new(expand(&self.secret, "traffic upd"), 0);
    }

    /// Appends one record.
    pub fn seal(&mut self, kind: u8, content: &[u8], records: &mut Vec<u8>) {
        assert!(content.len() <= MOST_RECORD_BYTES);
        let [high, low] = ((content.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
        let header = [DATA, 3, 3, high, low];
        records.extend_from_slice(&header);
        let start = records.len();
        records.extend_from_slice(content);
        records.push(kind);
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), &mut records[start..]);
        records.extend_from_slice(tag.expect("a record is short").as_ref());
    }

    /// Returns a whole record's kind, and the length of its content, which it leaves after the header.
    pub fn open(&mut self, record: &mut [u8]) -> io::Result<(u8, usize)> {
        let ((header, body), nonce) = (record.split_at_mut(HEADER_BYTES), self.next_nonce());
        let padded = self.key.open_in_place(nonce, Aad::from(&*header), body);
        let padded = padded.map_err(|_| invalid("a TLS record was changed on its way"))?;
        let length =
            padded.iter().rposition(|&byte| byte != 0).ok_or_else(|| invalid("a TLS record has no kind"))?;
        Ok((padded[length], length))
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[NONCE_LEN - 8..]
            .iter_mut()
            .zip(self.sequence.to_be_bytes())
            .for_each(|(byte, mask)| *byte ^= mask);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The size of the record that these bytes begin, header included, once the header is here.
pub fn size_of_first(bytes: &[u8]) -> io::Result<Option<usize>> {
    let Some(&[kind, _, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes([high, low]));
    if !(20..=DATA).contains(&kind) || length > MOST_RECORD_BYTES + 256 {
        return Err(invalid("the peer doesn't speak TLS"));
    }
    Ok(Some(HEADER_BYTES + length))
}

/// HKDF-Expand-Label, with no context.
fn expand<const BYTES: usize>(secret: &Secret, label: &str) -> [u8; BYTES] {
    struct Length(usize);
    impl KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let (lengths, mut output) = ([0, BYTES as u8, ("tls13 ".len() + label.len()) as u8], [0; BYTES]);
    Prk::new_less_safe(HKDF_SHA256, secret)
        .expand(&[&lengths, b"tls13 ", label.as_bytes(), &[0]], Length(BYTES))
        .and_then(|expanded| expanded.fill(&mut output))
        .expect("it is no longer than a hash");
    output
}
