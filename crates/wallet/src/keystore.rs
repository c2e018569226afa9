//! Encrypts the wallet's seed under a passphrase: Argon2id, then ChaCha20-Poly1305.

use argon2::{Algorithm, Argon2, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce};
use rand::RngExt;
use zeroize::Zeroizing;

use crate::error::{Result, WalletError};

/// The cost of deriving the encryption key from the passphrase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyDerivation {
    /// 64 MiB, 3 passes and 4 lanes.
    #[default]
    Standard,
    /// Does not slow down guessing. Only for wallets of development networks and tests.
    Minimal,
}

/// A seed at rest. The salt is fresh, so the key encrypts one message and the nonce is zero.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EncryptedSeed {
    key_derivation: KeyDerivation,
    salt: [u8; 16],
    ciphertext: [u8; 64],
    authenticator: [u8; 16],
}

impl KeyDerivation {
    fn derive_cipher(self, passphrase: &str, salt: &[u8; 16]) -> ChaCha20Poly1305 {
        let (memory_kib, pass_count, lane_count) = match self {
            Self::Standard => (64 * 1024, 3, 4),
            Self::Minimal => (8, 1, 1),
        };
        let parameters = Params::new(memory_kib, pass_count, lane_count, None)
            .expect("the costs are within Argon2's ranges");
        let mut key = Zeroizing::new([0; 32]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
            .hash_password_into(passphrase.as_bytes(), salt, key.as_mut_slice())
            .expect("the salt, key and passphrase lengths are within Argon2's ranges");
        ChaCha20Poly1305::new((&*key).into())
    }
}

impl EncryptedSeed {
    pub fn encrypt(seed: &[u8; 64], passphrase: &str, key_derivation: KeyDerivation) -> Self {
        let salt = rand::rng().random();
        let mut ciphertext = *seed;
        let authenticator = key_derivation
            .derive_cipher(passphrase, &salt)
            .encrypt_inout_detached(&Nonce::default(), &[], ciphertext.as_mut_slice().into())
            .expect("a seed is within the cipher's length limit");
        Self {
            key_derivation,
            salt,
            ciphertext,
            authenticator: authenticator.into(),
        }
    }

    pub fn decrypt(&self, passphrase: &str) -> Result<Zeroizing<[u8; 64]>> {
        let mut seed = Zeroizing::new(self.ciphertext);
        self.key_derivation
            .derive_cipher(passphrase, &self.salt)
            .decrypt_inout_detached(
                &Nonce::default(),
                &[],
                seed.as_mut_slice().into(),
                (&self.authenticator).into(),
            )
            .map_err(|_| WalletError::WrongPassphrase)?;
        Ok(seed)
    }
}
