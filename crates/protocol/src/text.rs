//! Fixed-size text fields of the encrypted part of an output.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;

/// UTF-8 text of at most `N` bytes, padded with zeros so that its length stays hidden.
#[derive(
    Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Zeroize,
)]
pub struct PaddedText<const N: usize>([u8; N]);

/// A message from the payer to the payee.
pub type Memo = PaddedText<64>;

/// The payer's idempotency key. Only the payer can read it, also after a restore.
pub type PaymentId = PaddedText<48>;

/// Why a text does not fit a [`PaddedText`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    #[error("the text has {byte_count} bytes of UTF-8; the limit is {max_byte_count}")]
    TooLong {
        byte_count: usize,
        max_byte_count: usize,
    },
    #[error("the text contains a control character")]
    ControlCharacter,
}

impl<const N: usize> PaddedText<N> {
    /// Wraps bytes that need not be text, such as a record that a wallet writes for itself.
    pub fn from_bytes(bytes: [u8; N]) -> Self {
        Self(bytes)
    }

    /// Returns the bytes with their padding.
    pub fn as_bytes(&self) -> &[u8; N] {
        &self.0
    }
}

impl<const N: usize> Default for PaddedText<N> {
    fn default() -> Self {
        Self([0; N])
    }
}

impl<const N: usize> FromStr for PaddedText<N> {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.chars().any(char::is_control) {
            return Err(TextError::ControlCharacter);
        }
        let mut bytes = [0; N];
        bytes
            .get_mut(..text.len())
            .ok_or(TextError::TooLong {
                byte_count: text.len(),
                max_byte_count: N,
            })?
            .copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

/// A payer can encrypt any bytes, so invalid UTF-8 and control characters print as U+FFFD.
impl<const N: usize> fmt::Display for PaddedText<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = String::from_utf8_lossy(&self.0);
        formatter.pad(
            &text
                .trim_end_matches('\0')
                .replace(char::is_control, "\u{fffd}"),
        )
    }
}

impl<const N: usize> fmt::Debug for PaddedText<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PaddedText").finish_non_exhaustive()
    }
}
