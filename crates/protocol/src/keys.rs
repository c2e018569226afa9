//! A member's keys, all derived from one BIP-39 mnemonic (rule KEY-1).

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint};
use rand::{CryptoRng, RngExt};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::{
    address::Address, chain::ShardId, digest::derive_secret, encryption::multiply_point,
    field::FieldElement, poseidon::Domain, signature::SigningKey,
};

/// Rule KEY-3: the entropy of a mnemonic has this many random bytes before its profile.
const RANDOM_BYTE_COUNT: usize = 24;
/// The index of the profile's checksum in the entropy.
const PROFILE_CHECKSUM_INDEX: usize = RANDOM_BYTE_COUNT + 3;
const LIGHT_KIND_BIT: u8 = 0x80;
/// Rule KEY-4: every diversifier of a light wallet starts with these bytes.
const LIGHT_DIVERSIFIER_PREFIX: [u8; 6] = *b"snlite";

/// How a wallet finds its payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WalletKind {
    /// By trial decryption of every output.
    Scan,
    /// By private lookups of tags.
    Light,
}

/// What a restore needs besides the keys. A mnemonic and a viewing key carry it (rule KEY-3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletProfile {
    pub kind: WalletKind,
    pub shard: ShardId,
    /// In days since the Unix epoch. No block of an earlier day concerns the wallet.
    pub first_day: u16,
}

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
    /// Draws a mnemonic of 24 words without a profile, for an account of a future genesis.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_entropy(&Zeroizing::new(rng.random()))
    }

    /// Rule KEY-3: draws 24 words that encode 192 random bits, `profile` and a 40-bit checksum.
    ///
    /// # Panics
    /// If `profile.shard` is 128 or more, which no genesis allows.
    pub fn generate_with_profile(profile: WalletProfile, rng: &mut impl CryptoRng) -> Self {
        Self::from_profile(profile, Zeroizing::new(rng.random()))
    }

    /// Like [`Self::generate_with_profile`], with the first 192 bits of `entropy`.
    pub fn from_profile(profile: WalletProfile, mut entropy: Zeroizing<[u8; 32]>) -> Self {
        assert!(profile.shard.0 < LIGHT_KIND_BIT, "a shard index has 7 bits");
        let kind_bit = match profile.kind {
            WalletKind::Scan => 0,
            WalletKind::Light => LIGHT_KIND_BIT,
        };
        let (fields, checksum) = entropy.split_at_mut(PROFILE_CHECKSUM_INDEX);
        fields[RANDOM_BYTE_COUNT] = kind_bit | profile.shard.0;
        fields[RANDOM_BYTE_COUNT + 1..].copy_from_slice(&profile.first_day.to_be_bytes());
        checksum.copy_from_slice(&compute_profile_checksum(fields));
        Self::from_entropy(&entropy)
    }

    fn from_entropy(entropy: &[u8; 32]) -> Self {
        Self(bip39::Mnemonic::from_entropy(entropy).expect("256 bits are valid entropy"))
    }

    /// Returns `None` for a mnemonic without a profile, which belongs to a scan wallet.
    pub fn decode_profile(&self) -> Option<WalletProfile> {
        let entropy = Zeroizing::new(self.0.to_entropy());
        let (fields, checksum) = entropy.split_at_checked(PROFILE_CHECKSUM_INDEX)?;
        let &[kind_and_shard, high_byte, low_byte] = fields.last_chunk()?;
        (checksum == compute_profile_checksum(fields)).then_some(WalletProfile {
            kind: if kind_and_shard & LIGHT_KIND_BIT == 0 {
                WalletKind::Scan
            } else {
                WalletKind::Light
            },
            shard: ShardId(kind_and_shard & !LIGHT_KIND_BIT),
            first_day: u16::from_be_bytes([high_byte, low_byte]),
        })
    }

    /// Returns the spending key for the wallet kind of the mnemonic's profile.
    pub fn derive_spending_key(&self) -> SpendingKey {
        let kind = self
            .decode_profile()
            .map_or(WalletKind::Scan, |profile| profile.kind);
        SpendingKey::from_kind_and_seed(kind, &self.to_seed())
    }

    /// Splits `phrase` at white space, commas and semicolons. Numbering, quotation marks and
    /// invisible characters around a word are dropped.
    pub fn split_words(phrase: &str) -> impl Iterator<Item = &str> {
        phrase
            .split(|character: char| character.is_whitespace() || ",;，、".contains(character))
            .map(|word| word.trim_matches(|character: char| !character.is_alphabetic()))
            .filter(|word| !word.is_empty())
    }

    /// Parses the words of [`Self::split_words`], in any letter case.
    pub fn parse(phrase: &str) -> Result<Self, MnemonicError> {
        let mut phrase = Zeroizing::new(Self::split_words(phrase).collect::<Vec<_>>().join(" "));
        phrase.make_ascii_lowercase();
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

fn compute_profile_checksum(fields: &[u8]) -> [u8; 5] {
    *derive_secret("shardnote 1 mnemonic profile", &[fields])
}

impl Diversifier {
    /// Returns the diversifier of a light wallet that ends with `suffix`.
    pub fn from_light_suffix(suffix: [u8; 10]) -> Self {
        let mut bytes = [0; 16];
        let (start, end) = bytes.split_at_mut(LIGHT_DIVERSIFIER_PREFIX.len());
        start.copy_from_slice(&LIGHT_DIVERSIFIER_PREFIX);
        end.copy_from_slice(&suffix);
        Self(bytes)
    }

    /// Rule KEY-4: tells whether the address belongs to a light wallet, which finds only tagged
    /// payments.
    pub fn is_light(&self) -> bool {
        self.0.starts_with(&LIGHT_DIVERSIFIER_PREFIX)
    }

    /// Returns the X25519 base point of the addresses with this diversifier.
    pub(crate) fn derive_base_point(&self) -> MontgomeryPoint {
        self.derive_edwards_base_point().to_montgomery()
    }

    pub(crate) fn derive_edwards_base_point(&self) -> EdwardsPoint {
        EdwardsPoint::hash_to_curve::<sha2::Sha512>(&[&self.0], &[b"shardnote 1 diversified base"])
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

    /// Returns the key of a wallet of `kind`. A light wallet's key is independent of
    /// [`Self::from_seed`], so no scan wallet spends its notes without extending its head.
    pub fn from_kind_and_seed(kind: WalletKind, seed: &[u8; 64]) -> Self {
        match kind {
            WalletKind::Scan => Self::from_seed(seed),
            WalletKind::Light => Self::from_seed(&derive_secret("shardnote 1 light seed", &[seed])),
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
            transmission_key: self.derive_transmission_key(diversifier),
        }
    }

    pub(crate) fn derive_transmission_key(&self, diversifier: Diversifier) -> [u8; 32] {
        multiply_point(diversifier.derive_base_point(), &self.incoming_key)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    /// Rule KEY-3.
    #[test]
    fn mnemonic_carries_its_profile() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        for kind in [WalletKind::Scan, WalletKind::Light] {
            for (shard, first_day) in [(0, 0), (63, 20_826), (127, u16::MAX)] {
                let shard = ShardId(shard);
                let profile = WalletProfile {
                    kind,
                    shard,
                    first_day,
                };
                let phrase = Mnemonic::generate_with_profile(profile, &mut rng).to_phrase();
                let mnemonic = Mnemonic::parse(&phrase).unwrap();
                assert_eq!(mnemonic.decode_profile(), Some(profile));
                let scan_key = SpendingKey::from_seed(&mnemonic.to_seed());
                assert_eq!(
                    mnemonic.derive_spending_key().viewing_key() == scan_key.viewing_key(),
                    kind == WalletKind::Scan
                );
            }
        }
    }

    #[test]
    fn random_mnemonic_has_no_profile() {
        let mut rng = ChaCha20Rng::seed_from_u64(2);
        for byte_count in [16, 20, 24, 28, 32].repeat(200) {
            let entropy: [u8; 32] = rng.random();
            let mnemonic = Mnemonic(bip39::Mnemonic::from_entropy(&entropy[..byte_count]).unwrap());
            assert_eq!(mnemonic.decode_profile(), None);
        }
    }

    #[test]
    fn parses_pasted_forms() {
        let phrase = Mnemonic::generate(&mut ChaCha20Rng::seed_from_u64(3)).to_phrase();
        let numbered_words = phrase.split(' ').zip(1..);
        let forms = [
            phrase.replace(' ', ","),
            phrase.replace(' ', ", ").to_uppercase(),
            format!("\u{feff}\"{}\"\u{200b}\r\n", *phrase),
            numbered_words
                .map(|(word, number)| format!("{number}. {word}\n"))
                .collect(),
        ];
        for form in forms {
            assert_eq!(Mnemonic::parse(&form).unwrap().to_phrase(), phrase);
        }
    }
}
