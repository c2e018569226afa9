//! The key of a till, which issues a shop's invoices and reads only their payments.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::{
    address::{Address, TextForm},
    chain::ShardId,
    digest::derive_secret,
    encoding::{deserialize_trailing, serialize_trailing},
    encryption::OutputScanner,
    field::FieldElement,
    keys::{Diversifier, SpendingKey, ViewingKey},
    note::Nullifier,
    request::TagKey,
};

/// Rule TILL-2: derives a till's addresses and opens their payments. Only the shop can spend those.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize, ZeroizeOnDrop)]
pub struct TillSecret {
    seed: [u8; 32],
    /// The `owner` of all the till's addresses.
    pub owner: FieldElement,
}

/// Rule TILL-1: everything that a till knows of its shop.
#[derive(Clone, PartialEq, Eq)]
pub struct TillKey {
    pub shard: ShardId,
    pub secret: TillSecret,
    /// No block with an earlier ledger time concerns the till (rule KEY-3).
    pub start_timestamp_ms: u64,
    /// The shop publishes it to retire the till.
    pub retirement_nullifier: Nullifier,
    /// `None` if the till's invoices have no tag key, so that only a scan finds their payments.
    pub tag_scheme: Option<TagScheme>,
    /// `None` in a key of release 0.4.0 or earlier.
    pub addition: Option<TillAddition>,
}

/// Rule TILL-4: the block that has added a till, and the lock that it spends.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TillAddition {
    pub height: u64,
    pub nullifier: Nullifier,
}

/// The optional end of a key's encoding.
#[derive(BorshSerialize, BorshDeserialize)]
enum KeySuffix {
    HourlySeries,
    Addition(Option<TagScheme>, TillAddition),
}

impl BorshSerialize for TillKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let suffix = match (self.addition, self.tag_scheme) {
            (Some(addition), tag_scheme) => Some(KeySuffix::Addition(tag_scheme, addition)),
            (None, tag_scheme) => tag_scheme.map(|TagScheme::HourlySeries| KeySuffix::HourlySeries),
        };
        (
            self.shard,
            &self.secret,
            self.start_timestamp_ms,
            self.retirement_nullifier,
        )
            .serialize(writer)?;
        serialize_trailing(&suffix, writer)
    }
}

impl BorshDeserialize for TillKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (shard, secret, start_timestamp_ms, retirement_nullifier) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (tag_scheme, addition) = match deserialize_trailing(reader)? {
            None => (None, None),
            Some(KeySuffix::HourlySeries) => (Some(TagScheme::HourlySeries), None),
            Some(KeySuffix::Addition(tag_scheme, addition)) => (tag_scheme, Some(addition)),
        };
        Ok(Self {
            shard,
            secret,
            start_timestamp_ms,
            retirement_nullifier,
            tag_scheme,
            addition,
        })
    }
}

/// How a till derives the tag keys of its invoices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TagScheme {
    /// Rule TILL-6.
    HourlySeries,
}

crate::impl_redacted_debug!(TillSecret, TillKey);

impl TextForm for TillKey {
    const PREFIX: &'static str = "sntill";
    const KIND: &'static str = "till key";
}

/// Returns the diversifier with which `shop` spends the notes of the till with `till_index`.
pub fn derive_owner_diversifier(shop: &ViewingKey, till_index: u32) -> Diversifier {
    Diversifier(*derive_secret(
        "shardnote 2 till owner diversifier",
        &[&shop.outgoing_key, &till_index.to_le_bytes()],
    ))
}

impl TillSecret {
    /// Returns the secret of the till with `till_index`.
    pub fn derive(shop: &ViewingKey, till_index: u32) -> Self {
        Self {
            seed: *derive_secret(
                "shardnote 2 till secret",
                &[&shop.outgoing_key, &till_index.to_le_bytes()],
            ),
            owner: shop.derive_owner(derive_owner_diversifier(shop, till_index)),
        }
    }

    /// Returns keys that are independent of the shop's. The till uses their incoming key and their
    /// diversifier key. They own nothing, because every address has [`Self::owner`] instead.
    pub fn derive_local_keys(&self) -> SpendingKey {
        SpendingKey::from_seed(&derive_secret("shardnote 2 till seed", &[&self.seed]))
    }

    /// Returns the till's address with `diversifier`.
    pub fn derive_address(&self, shard: ShardId, diversifier: Diversifier) -> Address {
        Address {
            owner: self.owner,
            ..self
                .derive_local_keys()
                .viewing_key()
                .derive_address(shard, diversifier)
        }
    }

    /// Rule TILL-6: returns the tag key of the output that shows the till its retirement.
    pub fn derive_retirement_tag_key(&self) -> TagKey {
        TagKey(*derive_secret(
            "shardnote 4 till retirement tag key",
            &[&self.seed],
        ))
    }

    /// Rule TILL-8: returns the tag key of the output that shows the till a refund of the sale with `receipt`.
    pub fn derive_refund_tag_key(&self, receipt: &[u8]) -> TagKey {
        TagKey(*derive_secret(
            "shardnote 5 till refund tag key",
            &[&self.seed, receipt],
        ))
    }

    /// Returns the scanner that opens the payments to the till's addresses.
    pub fn create_scanner(&self) -> OutputScanner {
        OutputScanner::with_fixed_owner(self.derive_local_keys().viewing_key(), self.owner)
    }
}
