//! A member's keys, all derived from one BIP-39 mnemonic (rule KEY-1).

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint};
use rand::{CryptoRng, RngExt};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::{
    address::Address, chain::ShardId, digest::derive_secret, encryption::multiply_point,
    field::FieldElement, poseidon::Domain, signature::SigningKey,
};

/// The recovery phrase of a wallet.
#[derive(Clone)]
pub struct Mnemonic(bip39::Mnemonic);

/// Why a text is not a mnemonic. The message never repeats a word.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MnemonicError {
    #[error("the mnemonic has {word_count} words; expected 12, 15, 18, 21 or 24")]
    WordCount { word_count: usize },
    #[error("word {word_number} of the mnemonic is not in the BIP-39 English word list")]
    UnknownWord { word_number: usize },
    #[error("the mnemonic's checksum does not match: a word is wrong or the order is")]
    Checksum,
}

/// Makes one key's addresses unlinkable.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Zeroize,
)]
pub struct Diversifier(pub [u8; 16]);

/// Authorizes spends of notes and debits of the clear account.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SpendingKey {
    spend_authority_secret: FieldElement,
    clear_seed: [u8; 32],
    viewing_key: ViewingKey,
}

/// Reveals a member's incoming and outgoing payments. It cannot spend (rule KEY-2).
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize, ZeroizeOnDrop)]
pub struct ViewingKey {
    /// `ak`, the hash of the spend authority secret.
    pub authority_key: FieldElement,
    /// `nk`, which derives nullifiers.
    pub nullifier_key: FieldElement,
    /// The X25519 scalar that opens payee ciphertexts.
    pub incoming_key: [u8; 32],
    /// Opens payer ciphertexts.
    pub outgoing_key: [u8; 32],
    /// Derives the diversifier of each address index.
    pub diversifier_key: [u8; 32],
}

crate::impl_redacted_debug!(Mnemonic, Diversifier, SpendingKey, ViewingKey);

impl Mnemonic {
    /// Draws a mnemonic of 24 words.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let entropy = Zeroizing::new(rng.random::<[u8; 32]>());
        Self(bip39::Mnemonic::from_entropy(entropy.as_slice()).expect("256 bits are valid entropy"))
    }

    /// Parses words in any letter case, separated by any white space.
    pub fn parse(phrase: &str) -> Result<Self, MnemonicError> {
        let phrase = Zeroizing::new(phrase.to_lowercase());
        bip39::Mnemonic::parse_in(bip39::Language::English, phrase.as_str())
            .map(Self)
            .map_err(|error| match error {
                bip39::Error::BadWordCount(word_count) => MnemonicError::WordCount { word_count },
                bip39::Error::UnknownWord(index) => MnemonicError::UnknownWord {
                    word_number: index + 1,
                },
                _ => MnemonicError::Checksum,
            })
    }

    /// Returns the words, separated by spaces.
    pub fn to_phrase(&self) -> Zeroizing<String> {
        Zeroizing::new(self.0.words().collect::<Vec<_>>().join(" "))
    }

    /// Returns the BIP-39 seed under an empty passphrase.
    pub fn to_seed(&self) -> Zeroizing<[u8; 64]> {
        Zeroizing::new(self.0.to_seed_normalized(""))
    }
}

impl Diversifier {
    /// Returns the X25519 base point of the addresses with this diversifier.
    pub(crate) fn derive_base_point(&self) -> MontgomeryPoint {
        EdwardsPoint::hash_to_curve::<sha2::Sha512>(&[&self.0], &[b"shardnote 1 diversified base"])
            .to_montgomery()
    }
}

impl From<Diversifier> for FieldElement {
    fn from(diversifier: Diversifier) -> Self {
        u128::from_le_bytes(diversifier.0).into()
    }
}

impl SpendingKey {
    /// Rule KEY-1: every key is an independent function of `seed`.
    pub fn from_seed(seed: &[u8; 64]) -> Self {
        let parts: &[&[u8]] = &[seed];
        let spend_authority_secret =
            FieldElement::derive("shardnote 1 spend authority secret", parts);
        Self {
            spend_authority_secret,
            clear_seed: *derive_secret("shardnote 1 clear signing key", parts),
            viewing_key: ViewingKey {
                authority_key: FieldElement::hash_elements(
                    Domain::SpendAuthority,
                    [spend_authority_secret],
                ),
                nullifier_key: FieldElement::derive("shardnote 1 nullifier key", parts),
                incoming_key: *derive_secret("shardnote 1 incoming key", parts),
                outgoing_key: *derive_secret("shardnote 1 outgoing key", parts),
                diversifier_key: *derive_secret("shardnote 1 diversifier key", parts),
            },
        }
    }

    /// Returns `ask`, whose knowledge the circuit proves.
    pub fn spend_authority_secret(&self) -> FieldElement {
        self.spend_authority_secret
    }

    /// Returns the key that signs debits of the clear account.
    pub fn derive_clear_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.clear_seed)
    }

    /// Returns the viewing key.
    pub fn viewing_key(&self) -> &ViewingKey {
        &self.viewing_key
    }
}

impl ViewingKey {
    /// Rule KEY-2: `owner = H(ak, nk, diversifier)` binds a note to one nullifier key.
    pub fn derive_owner(&self, diversifier: Diversifier) -> FieldElement {
        FieldElement::hash_elements(
            Domain::Owner,
            [self.authority_key, self.nullifier_key, diversifier.into()],
        )
    }

    /// Returns the diversifier of the address with `address_index`.
    pub fn derive_diversifier(&self, address_index: u64) -> Diversifier {
        Diversifier(*derive_secret(
            "shardnote 1 diversifier",
            &[&self.diversifier_key, &address_index.to_le_bytes()],
        ))
    }

    /// Returns an address on `shard`. Scanning finds payments to any `diversifier`.
    pub fn derive_address(&self, shard: ShardId, diversifier: Diversifier) -> Address {
        Address {
            shard,
            diversifier,
            owner: self.derive_owner(diversifier),
            transmission_key: multiply_point(diversifier.derive_base_point(), &self.incoming_key),
        }
    }
}
