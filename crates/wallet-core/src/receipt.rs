//! The number under which payer and payee both list a payment, and the ids of its refunds.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};
use shardnote_protocol::{digest::Digest, field::FieldElement, text::PaymentId};
use utoipa::ToSchema;

use crate::{error::WalletError, payment::Payment, status::PaymentStatus};

const REFUND_ID_PREFIX: &str = "refund-";
const RECEIPT_LENGTH: usize = 8;
/// The number of bytes that tell the refunds of one sale apart.
const REFUND_KEY_LENGTH: usize = 8;
/// The number of digits between two hyphens of a receipt number.
const GROUP_LENGTH: usize = 4;

/// The first 8 bytes of the commitment of a payment's note, such as `R-3F9A-12C4-77B0-91DE`.
/// The id of an incoming payment, and that of a disclosure, start with the same digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, ToSchema)]
#[schema(value_type = String, pattern = "^R(-[0-9A-F]{4}){4}$")]
pub struct ReceiptNumber([u8; RECEIPT_LENGTH]);

shardnote_protocol::impl_redacted_debug!(ReceiptNumber);

/// What identifies one refund of a sale on every copy of the shop's wallet.
#[derive(BorshSerialize)]
pub(crate) enum RefundKey<'a> {
    Chosen(&'a PaymentId),
    /// The first refund of an amount.
    Amount(u64),
    /// A further refund of `amount`. `index` starts at 1.
    Repetition {
        amount: u64,
        index: u32,
    },
}

impl ReceiptNumber {
    pub fn from_commitment(commitment: FieldElement) -> Self {
        let bytes = commitment.to_bytes();
        Self(*bytes.first_chunk().expect("a commitment has 32 bytes"))
    }

    /// Returns the digits with which the id of the incoming payment starts.
    pub(crate) fn to_id_prefix(self) -> String {
        hex::encode(self.0)
    }

    /// Rule RETURN-3: returns the id whose locks order the refunds of this sale. Their ids start with it.
    pub(crate) fn to_lock_id(self) -> PaymentId {
        let id = format!("{REFUND_ID_PREFIX}{}", self.to_id_prefix());
        id.parse().expect("23 ASCII characters are a payment id")
    }

    pub(crate) fn derive_refund_id(self, key: &RefundKey) -> PaymentId {
        let digest = Digest::from_value("shardnote 4 refund key", key);
        let suffix = hex::encode(&digest.0[..REFUND_KEY_LENGTH]);
        let id = format!("{}-{suffix}", self.to_lock_id());
        id.parse().expect("40 ASCII characters are a payment id")
    }

    /// Returns the sale that the outgoing payment `id` refunds, if it has the id of a refund.
    pub fn from_refund_id(id: &PaymentId) -> Option<Self> {
        let digits = id.as_bytes().strip_prefix(REFUND_ID_PREFIX.as_bytes())?;
        let (receipt_digits, key_digits) = digits
            .split(|&byte| byte == 0)
            .next()?
            .split_at_checked(2 * RECEIPT_LENGTH)?;
        let key = hex::decode(key_digits.strip_prefix(b"-")?).ok()?;
        let receipt = Self(hex::decode(receipt_digits).ok()?.try_into().ok()?);
        (key.len() == REFUND_KEY_LENGTH && receipt.to_id_prefix().as_bytes() == receipt_digits)
            .then_some(receipt)
    }
}

impl Payment {
    /// Returns the receipt number of a private payment that a block has saved and the root has not
    /// refused. Another attempt of the same id has another number.
    pub fn receipt(&self) -> Option<ReceiptNumber> {
        let (commitment, _) = self.output?;
        matches!(self.status, PaymentStatus::Saved | PaymentStatus::Settled)
            .then(|| ReceiptNumber::from_commitment(commitment))
    }
}

impl fmt::Display for ReceiptNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = self.0.chunks(GROUP_LENGTH / 2).map(hex::encode_upper);
        formatter.pad(&format!("R-{}", Vec::from_iter(groups).join("-")))
    }
}

/// Accepts any letter case, with or without the `R`, hyphens and spaces.
impl FromStr for ReceiptNumber {
    type Err = WalletError;

    fn from_str(text: &str) -> Result<Self, WalletError> {
        let digits = text.replace(
            |character: char| character == '-' || character.is_whitespace(),
            "",
        );
        let digits = digits.strip_prefix(['R', 'r']).unwrap_or(&digits);
        let bytes = hex::decode(digits).ok();
        (bytes.and_then(|bytes| bytes.try_into().ok()).map(Self)).ok_or_else(|| {
            WalletError::from_invalid_argument(
                "a receipt number has 16 hexadecimal digits, such as R-3F9A-12C4-77B0-91DE",
            )
        })
    }
}

impl Serialize for ReceiptNumber {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECEIPT: ReceiptNumber = ReceiptNumber([0x3f, 0x9a, 0x12, 0xc4, 0x77, 0xb0, 0x91, 0xde]);

    #[test]
    fn parses_typed_forms() {
        assert_eq!(RECEIPT.to_string(), "R-3F9A-12C4-77B0-91DE");
        for (text, expected) in [
            ("R-3F9A-12C4-77B0-91DE", Some(RECEIPT)),
            (" r 3f9a 12c4 77b0 91de\n", Some(RECEIPT)),
            ("3f9a12c477b091de", Some(RECEIPT)),
            ("R-3F9A-12C4-77B0-91D", None),
            ("R-3F9A-12C4-77B0-91DE-00", None),
            ("R-3F9A-12C4-77B0-91Dé", None),
            ("", None),
        ] {
            assert_eq!(text.parse().ok(), expected, "text={text:?}");
        }
    }

    #[test]
    fn only_the_id_of_a_refund_names_a_sale() {
        let id = RECEIPT.derive_refund_id(&RefundKey::Amount(5));
        assert_eq!(ReceiptNumber::from_refund_id(&id), Some(RECEIPT));
        for text in [
            "refund-17",
            "refund-3f9a12c477b091de",
            "refund-3f9a12c477b091de-00",
            "refund-3F9A12C477B091DE-0000000000000000",
        ] {
            let receipt = ReceiptNumber::from_refund_id(&text.parse().unwrap());
            assert_eq!(receipt, None, "text={text}");
        }
    }
}
