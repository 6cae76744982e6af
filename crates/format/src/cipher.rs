//! Encryption, so that data can be erased by forgetting its key, wherever its bytes lie.
//!
//! It gives no secrecy from whoever can read the bucket, since every key is in a record there.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::Damage;

/// What encryption adds to the length of a piece.
pub const TAG_BYTES: usize = 16;

/// 256 random bits.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    pub fn drawn(mut random: impl FnMut() -> u64) -> Self {
        let mut bytes = [0; 32];
        bytes.as_chunks_mut().0.fill_with(|| random().to_le_bytes());
        Self(bytes)
    }

    /// The piece that lies at `offset` in a section or a layer, from exactly its stored bytes.
    pub fn decrypt(&self, offset: u64, stored: &[u8]) -> Result<Vec<u8>, Damage> {
        Cipher::new(self).decrypt(offset, stored)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// AES-256-GCM under one secret. No two different pieces may be given the same number under it.
#[derive(Debug)]
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(secret: &Secret) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &secret.0).expect("it has 256 bits")))
    }

    /// Adds the encrypted piece to the end of `out`.
    pub fn encrypt(&self, number: u64, plain: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(plain);
        self.encrypt_from(number, start, out);
    }

    /// Encrypts in place the piece that fills `out` from `start` on.
    pub fn encrypt_from(&self, number: u64, start: usize, out: &mut Vec<u8>) {
        let tag = self.0.seal_in_place_separate_tag(nonce(number), Aad::empty(), &mut out[start..]);
        out.extend_from_slice(tag.expect("a piece is far below 64 GB").as_ref());
    }

    /// Fails unless these are the very bytes that this secret gave for a piece of this number.
    pub fn decrypt(&self, number: u64, stored: &[u8]) -> Result<Vec<u8>, Damage> {
        let mut bytes = stored.to_vec();
        let plain = self.0.open_in_place(nonce(number), Aad::empty(), &mut bytes);
        let length = plain.map_err(|_| Damage::Checksum)?.len();
        bytes.truncate(length);
        Ok(bytes)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
