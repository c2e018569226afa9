//! Payment requests, and the tags that let a light wallet find what they are paid.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;

use crate::{
    address::{Address, AddressError, TextForm, remove_invisible_characters},
    builder::{BuildError, PlannedOutput},
    chain::NetworkId,
    encryption::OutputRole,
    header::Header,
    order_reference::OrderReference,
    tag::{LookupKey, TagSigningKey},
    text::Memo,
};

/// What every request URI starts with, in any letter case.
pub const URI_PREFIX: &str = "shardnote:";
/// Rule TAG-1: the counter of a tag key restarts once a day.
pub const TAG_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;
/// Rule TAG-4: the longest lifetime of a light wallet's invoice, in days.
pub const MAX_INVOICE_DAY_COUNT: u64 = 7;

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
#[derive(Clone, PartialEq, Eq)]
pub struct PaymentUri {
    pub kind: RequestKind,
    pub address: Address,
    /// In minor units. `None` lets the payer choose.
    pub amount: Option<u64>,
    pub memo: Option<Memo>,
    /// Milliseconds since the Unix epoch. A payer refuses the request after that (rule TAG-3).
    pub expires_at_ms: Option<u64>,
    /// The ledger time after which a payer refuses the request too. Without it, `expires_at_ms`
    /// counts as that.
    pub ledger_expiry_ms: Option<u64>,
    /// Present if the payee is a light wallet, which finds only tagged payments.
    pub tag_key: Option<TagKey>,
    /// The tag key of a request of release 0.1.0, whose payee now scans. It is kept only so that
    /// the request keeps its encoding, and is ignored if `tag_key` is present.
    pub unsigned_tag_key: Option<TagKey>,
    /// Present in a till's request. The payer appends it to the memo (rule TILL-7).
    pub order_reference: Option<OrderReference>,
}

/// The last field of an encoded request. A payer refuses a variant that it does not know.
#[derive(BorshSerialize, BorshDeserialize)]
enum Tagging {
    None,
    Unsigned(TagKey),
    Signed(TagKey),
    /// Only for a request that no other variant can hold.
    Extended(RequestExtension),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RequestExtension {
    tag_key: Option<TagKey>,
    order_reference: Option<OrderReference>,
    ledger_expiry_ms: Option<u64>,
}

impl RequestExtension {
    fn is_required(&self) -> bool {
        self.ledger_expiry_ms.is_some() || self.order_reference.is_some()
    }
}

crate::impl_redacted_debug!(TagKey, PaymentUri);

impl TagKey {
    /// Rule TAG-1: returns the one-time key of the payment number `counter` within `day`.
    pub fn derive_signing_key(
        &self,
        network_id: &NetworkId,
        day: u64,
        counter: u64,
    ) -> TagSigningKey {
        TagSigningKey::derive(
            "shardnote 2 request tag signing key",
            &[
                &self.0,
                &network_id.0,
                &day.to_le_bytes(),
                &counter.to_le_bytes(),
            ],
        )
    }

    /// Returns the lookup key of that payment.
    pub fn derive_lookup_key(&self, network_id: &NetworkId, day: u64, counter: u64) -> LookupKey {
        (self.derive_signing_key(network_id, day, counter)).compute_lookup_key()
    }
}

impl BorshSerialize for PaymentUri {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let extension = RequestExtension {
            tag_key: self.tag_key,
            order_reference: self.order_reference.clone(),
            ledger_expiry_ms: self.ledger_expiry_ms,
        };
        let tagging = match (self.tag_key, self.unsigned_tag_key) {
            _ if extension.is_required() => Tagging::Extended(extension),
            (Some(key), _) => Tagging::Signed(key),
            (None, Some(key)) => Tagging::Unsigned(key),
            (None, None) => Tagging::None,
        };
        let terms = (self.kind, &self.address, self.amount, &self.memo);
        (terms, self.expires_at_ms, tagging).serialize(writer)
    }
}

impl BorshDeserialize for PaymentUri {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (kind, address, amount, memo, expires_at_ms, tagging) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut request = Self {
            kind,
            amount,
            memo,
            expires_at_ms,
            ..Self::from_address(address)
        };
        match tagging {
            Tagging::None => {}
            Tagging::Unsigned(key) => request.unsigned_tag_key = Some(key),
            Tagging::Signed(key) => request.tag_key = Some(key),
            Tagging::Extended(extension) if extension.is_required() => {
                request.tag_key = extension.tag_key;
                request.order_reference = extension.order_reference;
                request.ledger_expiry_ms = extension.ledger_expiry_ms;
            }
            // Rule ENC-2: a request has one encoding.
            Tagging::Extended(_) => {
                let message = "the request has variant 3 without any of its fields";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(request)
    }
}

/// Rule TAG-1: returns the day of the tags of a transaction whose anchor block has `header`.
/// A block without a ledger time is refused.
pub fn get_anchor_day(header: &Header) -> Result<u64, BuildError> {
    let anchor_height = header.height;
    let time_ms = header.ledger_time_ms();
    time_ms
        .map(get_tag_period)
        .ok_or(BuildError::OldAnchor { anchor_height })
}

/// Returns the day of a ledger time or a timestamp.
pub fn get_tag_period(time_ms: u64) -> u64 {
    time_ms / TAG_PERIOD_MS
}

/// Rule TAG-4: returns the interval of `day`. Under the tags of a day, a light wallet looks up the
/// invoices that expire in its interval or in the next one.
pub fn get_expiry_interval(day: u64) -> u64 {
    day / (MAX_INVOICE_DAY_COUNT + 1)
}

impl TextForm for PaymentUri {
    const PREFIX: &'static str = "snreq";
    const KIND: &'static str = "payment request";

    fn check_value(&self) -> Result<(), AddressError> {
        self.address.check_value()
    }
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
            ledger_expiry_ms: None,
            tag_key: None,
            unsigned_tag_key: None,
            order_reference: None,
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
        let text = &remove_invisible_characters(text);
        let text = strip_prefix_ignoring_case(text, URI_PREFIX).unwrap_or(text);
        let request = if strip_prefix_ignoring_case(text, Self::PREFIX).is_some() {
            Self::from_text(text, network_id)?
        } else {
            Address::from_text(text, network_id)?.into()
        };
        if request.address.diversifier.is_light() && request.tag_key.is_none() {
            return Err(AddressError::Unpayable {
                kind: Address::KIND,
                cause: "it belongs to a light wallet, which finds only payments to its requests; ask the payee for a request",
            });
        }
        Ok(request)
    }

    /// Rule REQ-2: returns the ledger time after which no payer pays the request.
    pub fn resolve_ledger_expiry_ms(&self) -> Option<u64> {
        self.ledger_expiry_ms.or(self.expires_at_ms)
    }

    /// Plans a payment of `value` with the request's memo, expiry and tag key.
    pub fn plan_output(&self, value: u64) -> PlannedOutput {
        PlannedOutput {
            memo: self.memo.clone().unwrap_or_default(),
            tag_key: self.tag_key,
            expires_at_ms: self.expires_at_ms,
            ledger_expiry_ms: self.resolve_ledger_expiry_ms(),
            order_reference: self.order_reference.clone(),
            is_invoice: self.kind == RequestKind::Invoice,
            ..PlannedOutput::new(self.address.clone(), value, OutputRole::Payment)
        }
    }
}

fn strip_prefix_ignoring_case<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}
