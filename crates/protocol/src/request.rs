//! Payment requests, and the tags that let a light wallet find what they are paid.

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;

use crate::{
    address::{Address, AddressError, TextForm},
    builder::PlannedOutput,
    chain::NetworkId,
    digest::derive_secret,
    encryption::{OutputRole, Tag},
    text::Memo,
};

/// What every request URI starts with, in any letter case.
pub const URI_PREFIX: &str = "shardnote:";
/// Rule TAG-1: the counter of a tag key restarts once a day.
pub const TAG_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

/// How often the payee expects a request to be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestKind {
    /// Once.
    Invoice,
    /// Any number of times.
    Standing,
}

/// The secret that a payer and a light payee derive tags from.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Zeroize,
)]
pub struct TagKey(pub [u8; 16]);

/// A payment request, as a payee hands it to a payer.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentUri {
    pub kind: RequestKind,
    pub address: Address,
    /// In minor units. `None` lets the payer choose.
    pub amount: Option<u64>,
    pub memo: Option<Memo>,
    /// Milliseconds since the Unix epoch. A payer refuses the request after that (rule TAG-3).
    pub expires_at_ms: Option<u64>,
    /// Present if the payee is a light wallet, which finds only tagged payments.
    pub tag_key: Option<TagKey>,
}

crate::impl_redacted_debug!(TagKey, PaymentUri);

impl TagKey {
    /// Rule TAG-1: returns the tag of the payment number `counter` within `period`.
    pub fn derive_tag(&self, period: u64, counter: u64) -> Tag {
        *derive_secret(
            "shardnote 1 request tag",
            &[&self.0, &period.to_le_bytes(), &counter.to_le_bytes()],
        )
    }
}

/// Rule TAG-1: returns the period of a transaction whose anchor block has `timestamp_ms`.
pub fn get_tag_period(timestamp_ms: u64) -> u64 {
    timestamp_ms / TAG_PERIOD_MS
}

impl TextForm for PaymentUri {
    const PREFIX: &'static str = "snreq";
    const KIND: &'static str = "payment request";
}

impl From<Address> for PaymentUri {
    fn from(address: Address) -> Self {
        Self::from_address(address)
    }
}

impl PaymentUri {
    /// Returns the standing request that says no more than `address`.
    pub fn from_address(address: Address) -> Self {
        Self {
            kind: RequestKind::Standing,
            address,
            amount: None,
            memo: None,
            expires_at_ms: None,
            tag_key: None,
        }
    }

    /// Returns the URI: letters, digits and one colon. In upper case it is equally valid, and fits
    /// the alphanumeric mode of a QR code.
    pub fn to_uri(&self, network_id: &NetworkId) -> String {
        format!("{URI_PREFIX}{}", self.to_text(network_id))
    }

    /// Returns the address if the request says no more than that, and otherwise the URI.
    pub fn to_payee_text(&self, network_id: &NetworkId) -> String {
        match *self == Self::from_address(self.address.clone()) {
            true => self.address.to_text(network_id),
            false => self.to_uri(network_id),
        }
    }

    /// Parses a request, with or without [`URI_PREFIX`], or a private address (rule ADDR-1).
    pub fn parse_payee(text: &str, network_id: &NetworkId) -> Result<Self, AddressError> {
        let text = text.trim();
        let text = strip_prefix_ignoring_case(text, URI_PREFIX).unwrap_or(text);
        if strip_prefix_ignoring_case(text, Self::PREFIX).is_some() {
            Self::from_text(text, network_id)
        } else {
            Address::from_text(text, network_id).map(Self::from_address)
        }
    }

    /// Plans a payment of `value` with the request's memo, expiry and tag key.
    pub fn plan_output(&self, value: u64) -> PlannedOutput {
        PlannedOutput {
            memo: self.memo.clone().unwrap_or_default(),
            tag_key: self.tag_key,
            expires_at_ms: self.expires_at_ms,
            is_invoice: self.kind == RequestKind::Invoice,
            ..PlannedOutput::new(self.address.clone(), value, OutputRole::Payment)
        }
    }
}

fn strip_prefix_ignoring_case<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}
