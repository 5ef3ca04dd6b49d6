//! The secret that only control machines have. With it, hosts can keep records that they can neither read nor forge.

use ebb_protocol::users::Verifier;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};

/// It stays the same for the life of an installation.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootKey(pub [u8; 32]);

impl RootKey {
    pub fn derive(&self, label: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), label.as_bytes());
        tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// 128 bits that need no quoting anywhere.
    pub fn word(&self, label: &str) -> String {
        hex::encode(&self.derive(label)[..16])
    }

    /// The secret of [`super::FIRST_TOKEN`].
    pub fn first_token(&self) -> String {
        self.word("first token")
    }

    /// Opens the web page for as long as that token is valid.
    pub fn page_key(&self, token: &Verifier) -> String {
        self.word(&format!("page key {}", token.as_str()))
    }

    /// Shows that an admin chose this program.
    pub fn sign_program(&self, hash: &str) -> String {
        self.word(&format!("program {hash}"))
    }

    pub(crate) fn sign_record(&self, json: &str) -> String {
        hex::encode(hmac::sign(&self.record_key(), json.as_bytes()))
    }

    pub(crate) fn has_signed_record(&self, json: &str, signature: &str) -> bool {
        hex::decode(signature)
            .is_ok_and(|tag| hmac::verify(&self.record_key(), json.as_bytes(), &tag).is_ok())
    }

    fn record_key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.derive("records"))
    }

    pub fn encrypt(&self, password: &str) -> String {
        let ((key, nonce), mut bytes) = (self.cipher(&Verifier::of(password)), Vec::from(password));
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("a password is short");
        hex::encode(bytes)
    }

    /// `None` if another installation encrypted it.
    pub fn decrypt(&self, encrypted: &str, password: &Verifier) -> Option<String> {
        let ((key, nonce), mut bytes) = (self.cipher(password), hex::decode(encrypted).ok()?);
        String::from_utf8(key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.into()).ok()
    }

    /// Each password has a key of its own, so the nonce needn't vary.
    fn cipher(&self, password: &Verifier) -> (LessSafeKey, Nonce) {
        let key = self.derive(&format!("cipher {}", password.as_str()));
        let key = UnboundKey::new(&CHACHA20_POLY1305, &key).expect("it takes 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

impl std::fmt::Debug for RootKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("RootKey(..)")
    }
}

#[test]
fn only_the_key_that_encrypted_a_password_reads_it() {
    let (own, other, verifier) = (RootKey([1; 32]), RootKey([2; 32]), Verifier::of("secret"));
    assert_eq!(own.decrypt(&own.encrypt("secret"), &verifier).as_deref(), Some("secret"));
    assert_eq!(other.decrypt(&own.encrypt("secret"), &verifier), None);
}
