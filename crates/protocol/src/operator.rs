//! Gateway operators: the parties that nodes give a share of their resources to, and among which
//! light wallets split their queries.

use std::{collections::BTreeSet, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::signature::{PublicKey, SigningKey};

/// The largest number of operators in a network. Servers reserve resources for each.
pub const MAX_OPERATOR_COUNT: usize = 256;
/// The number of distinct operators among which a light wallet splits each query.
pub const QUERY_OPERATOR_COUNT: usize = 4;
const MAX_NAME_LENGTH: usize = 64;

/// An operator's entry in the network file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// Identifies the operator in logs, metrics and `shardnote status`.
    pub name: String,
    /// The URLs of its gateways, which all have the same key file. An operator without URLs, such
    /// as an auditor, authenticates to nodes and serves no wallet.
    pub urls: Vec<String>,
    /// Authenticates its gateways to nodes and to other gateways.
    pub public_key: PublicKey,
    /// Wallets encrypt query keys to this key with HPKE.
    pub encryption_key: EncryptionKey,
}

/// An X25519 public key, encoded as in RFC 7748.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct EncryptionKey(#[serde(with = "hex")] pub [u8; 32]);

/// The private keys that an operator derives from the seed in its key file.
#[derive(Clone)]
pub struct OperatorKey {
    signing_key: SigningKey,
    decryption_key: Zeroizing<[u8; 32]>,
}

crate::impl_redacted_debug!(OperatorKey);

/// Why a list of operators cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperatorError {
    #[error("operator_count={operator_count} is more than {MAX_OPERATOR_COUNT}")]
    TooMany { operator_count: usize },
    #[error(
        "operator name={name:?} must have 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '-', '_' or '.'"
    )]
    InvalidName { name: String },
    #[error("operator {name:?} has an invalid {field}")]
    InvalidKey { name: String, field: &'static str },
    #[error("operator {name:?} repeats {field}={value}; each must be listed once")]
    Repeated {
        name: String,
        field: &'static str,
        value: String,
    },
}

impl OperatorKey {
    /// Derives both keys from the 32-byte `seed` of a key file.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let derive_key = |context| Zeroizing::new(blake3::derive_key(context, seed));
        Self {
            signing_key: SigningKey::from_seed(&derive_key("shardnote 1 operator signing key")),
            decryption_key: derive_key("shardnote 1 operator decryption key"),
        }
    }

    /// Returns the Ed25519 key of [`Operator::public_key`].
    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// Returns the X25519 private key of [`Operator::encryption_key`], before clamping.
    pub fn decryption_key(&self) -> &[u8; 32] {
        &self.decryption_key
    }

    /// Returns the key that authenticates the operator.
    pub fn public_key(&self) -> PublicKey {
        self.signing_key.public_key()
    }

    /// Returns the key to which wallets encrypt.
    pub fn encryption_key(&self) -> EncryptionKey {
        EncryptionKey(MontgomeryPoint::mul_base_clamped(*self.decryption_key).to_bytes())
    }

    /// Returns the entry that lists this key in a network file.
    pub fn to_operator(&self, name: impl Into<String>, urls: Vec<String>) -> Operator {
        Operator {
            name: name.into(),
            urls,
            public_key: self.public_key(),
            encryption_key: self.encryption_key(),
        }
    }
}

impl EncryptionKey {
    /// A point of small order gives the shared secret zero, which HPKE refuses.
    fn is_valid(&self) -> bool {
        MontgomeryPoint(self.0).mul_clamped([1; 32]).to_bytes() != [0; 32]
    }
}

impl fmt::Debug for EncryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Checks that every name and key is valid, and that no name, key or URL occurs twice. Two entries
/// of one party would give it two shares of a light wallet's query.
pub fn validate_operators(operators: &[Operator]) -> Result<(), OperatorError> {
    let operator_count = operators.len();
    if operator_count > MAX_OPERATOR_COUNT {
        return Err(OperatorError::TooMany { operator_count });
    }
    let mut seen_values = BTreeSet::new();
    for operator in operators {
        let name = operator.name.clone();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(OperatorError::InvalidName { name });
        }
        for (field, is_valid) in [
            ("public_key", operator.public_key.is_valid()),
            ("encryption_key", operator.encryption_key.is_valid()),
        ] {
            if !is_valid {
                return Err(OperatorError::InvalidKey { name, field });
            }
        }
        let urls = (operator.urls.iter())
            .map(|url| ("url", url.trim_end_matches('/').to_ascii_lowercase()));
        let values = [
            ("name", name.clone()),
            ("public_key", format!("{:?}", operator.public_key)),
            ("encryption_key", format!("{:?}", operator.encryption_key)),
        ];
        for (field, value) in values.into_iter().chain(urls) {
            if !seen_values.insert((field, value.clone())) {
                return Err(OperatorError::Repeated { name, field, value });
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_operator(index: u8) -> Operator {
        let url = format!("https://gateway-{index}.example");
        OperatorKey::from_seed(&[index; 32]).to_operator(format!("operator-{index}"), vec![url])
    }

    #[test]
    fn both_sides_derive_the_same_shared_secret() {
        let [first, second] = [1, 2].map(|index| OperatorKey::from_seed(&[index; 32]));
        let derive_secret = |own: &OperatorKey, other: &OperatorKey| {
            MontgomeryPoint(other.encryption_key().0).mul_clamped(*own.decryption_key())
        };
        assert_ne!(first.encryption_key(), second.encryption_key());
        assert_eq!(
            derive_secret(&first, &second),
            derive_secret(&second, &first)
        );
    }

    #[test]
    fn refuses_invalid_and_repeated_values() {
        type Edit = fn(&mut Operator, &Operator);
        let rows: [(Edit, &str); 7] = [
            (|entry, _| entry.name.clear(), "1 to 64"),
            (|entry, _| entry.name.push('"'), "1 to 64"),
            (
                |entry, _| entry.encryption_key.0 = [0; 32],
                "invalid encryption_key",
            ),
            (
                |entry, other| entry.name.clone_from(&other.name),
                "repeats name",
            ),
            (
                |entry, other| entry.public_key = other.public_key,
                "repeats public_key",
            ),
            (
                |entry, other| entry.encryption_key = other.encryption_key,
                "repeats encryption_key",
            ),
            (
                |entry, other| entry.urls.push(other.urls[0].to_uppercase() + "/"),
                "repeats url",
            ),
        ];
        assert_eq!(validate_operators(&[0, 1].map(create_operator)), Ok(()));
        for (edit, expected) in rows {
            let [first, mut second] = [0, 1].map(create_operator);
            edit(&mut second, &first);
            let error = validate_operators(&[first, second]).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
