//! Addresses, and the Bech32m text form that binds them to a network (rule ADDR-1).

use bech32::{
    Bech32m, Hrp,
    primitives::decode::{CheckedHrpstring, CheckedHrpstringError},
};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use zeroize::Zeroize;

use crate::{
    chain::{NetworkId, ShardId},
    encoding::{DecodeError, decode, encode},
    field::FieldElement,
    keys::Diversifier,
    signature::PublicKey,
    x25519::AgreementKey,
};

/// The leading bytes of the network id, which a text form carries.
type NetworkPrefix = [u8; 6];

/// Where a private payment goes.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Zeroize)]
pub struct Address {
    /// The one shard on which the payee can spend.
    pub shard: ShardId,
    pub diversifier: Diversifier,
    pub owner: FieldElement,
    /// The X25519 public key over the diversifier's base point.
    pub transmission_key: [u8; 32],
}

crate::impl_redacted_debug!(Address);

/// Where a clear payment goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClearAddress {
    pub shard: ShardId,
    pub account: PublicKey,
}

/// Why a text is not the expected kind of address or key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("ADDR-1: the {kind} is mistyped or incomplete: its checksum does not match")]
    Checksum { kind: &'static str },
    #[error("ADDR-1: the {kind} is mistyped: {cause}")]
    Syntax { kind: &'static str, cause: String },
    #[error(
        "ADDR-1: expected a {kind}, which starts with \"{expected_prefix}1\", but the text starts with \"{prefix}1\""
    )]
    WrongKind {
        kind: &'static str,
        expected_prefix: &'static str,
        prefix: String,
    },
    #[error(
        "ADDR-1: the {kind} belongs to another network: its network id starts with {network_prefix}, and this one's with {expected_network_prefix}"
    )]
    WrongNetwork {
        kind: &'static str,
        network_prefix: String,
        expected_network_prefix: String,
    },
    #[error("ADDR-1: the {kind} is malformed: {cause}")]
    Payload {
        kind: &'static str,
        cause: DecodeError,
    },
    #[error("ADDR-2: the {kind} cannot be paid: {cause}")]
    Unpayable {
        kind: &'static str,
        cause: &'static str,
    },
}

/// A value that people copy as text.
pub trait TextForm: BorshSerialize + BorshDeserialize {
    /// The Bech32m human-readable part.
    const PREFIX: &'static str;
    /// What error messages call the value.
    const KIND: &'static str;

    /// Checks what the encoding does not. [`Self::from_text`] calls it.
    fn check_value(&self) -> Result<(), AddressError> {
        Ok(())
    }

    /// Returns the text form for `network_id`.
    fn to_text(&self, network_id: &NetworkId) -> String {
        let payload = encode(&(get_network_prefix(network_id), self));
        bech32::encode::<Bech32m>(Hrp::parse_unchecked(Self::PREFIX), &payload)
            .expect("the payload is within the Bech32m length limit")
    }

    /// Rule ADDR-1: the checksum, the kind and the network must all match.
    fn from_text(text: &str, network_id: &NetworkId) -> Result<Self, AddressError> {
        let kind = Self::KIND;
        let text = remove_invisible_characters(text);
        let checked = CheckedHrpstring::new::<Bech32m>(&text).map_err(|error| match error {
            CheckedHrpstringError::Parse(error) => AddressError::Syntax {
                kind,
                cause: get_root_cause(&error),
            },
            _ => AddressError::Checksum { kind },
        })?;
        let prefix = checked.hrp().to_lowercase();
        if prefix != Self::PREFIX {
            return Err(AddressError::WrongKind {
                kind,
                expected_prefix: Self::PREFIX,
                prefix,
            });
        }
        // At most 4 padding bits, all zero, so that a value has one text form.
        checked
            .validate_segwit_padding()
            .map_err(|error| AddressError::Syntax {
                kind,
                cause: error.to_string(),
            })?;
        let payload: Vec<u8> = checked.byte_iter().collect();
        let (network_prefix, value): (NetworkPrefix, Self) =
            decode(&payload).map_err(|cause| AddressError::Payload { kind, cause })?;
        let expected_network_prefix = get_network_prefix(network_id);
        if network_prefix != expected_network_prefix {
            return Err(AddressError::WrongNetwork {
                kind,
                network_prefix: hex::encode(network_prefix),
                expected_network_prefix: hex::encode(expected_network_prefix),
            });
        }
        value.check_value()?;
        Ok(value)
    }
}

impl TextForm for Address {
    const PREFIX: &'static str = "sn";
    const KIND: &'static str = "private address";

    /// Rule ADDR-2. Every clamped scalar maps exactly the points of small order to zero.
    fn check_value(&self) -> Result<(), AddressError> {
        let point = MontgomeryPoint(self.transmission_key);
        let product = AgreementKey::new(&[0; 32]).multiply_point(point);
        product.map(drop).ok_or(AddressError::Unpayable {
            kind: Self::KIND,
            cause: "its transmission key has small order, so anyone could decrypt the payment",
        })
    }
}

impl TextForm for ClearAddress {
    const PREFIX: &'static str = "snclear";
    const KIND: &'static str = "clear address";

    /// Rule ADDR-2.
    fn check_value(&self) -> Result<(), AddressError> {
        (self.account.is_valid().then_some(())).ok_or(AddressError::Unpayable {
            kind: Self::KIND,
            cause: "its account is not a curve point or has small order",
        })
    }
}

/// Removes white space, soft hyphens, and zero-width and direction marks, which mail clients, chat
/// programs and spreadsheets insert into long words.
pub(crate) fn remove_invisible_characters(text: &str) -> String {
    let is_invisible = |character: char| {
        character.is_whitespace()
            || matches!(character, '\u{ad}' | '\u{61c}' | '\u{feff}')
            || matches!(character, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}')
    };
    text.replace(is_invisible, "")
}

fn get_network_prefix(network_id: &NetworkId) -> NetworkPrefix {
    *network_id
        .0
        .first_chunk()
        .expect("a network id is longer than its prefix")
}

fn get_root_cause(error: &dyn std::error::Error) -> String {
    error
        .source()
        .map_or_else(|| error.to_string(), get_root_cause)
}
