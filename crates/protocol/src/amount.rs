//! The decimal text form of money. Everywhere else a value is a `u64` of minor units.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

const MINOR_UNITS_PER_UNIT: u64 = 100;

/// A value in minor units that parses from and prints as a decimal with 2 places.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
#[cfg_attr(
    feature = "openapi",
    derive(utoipa::ToSchema),
    schema(
        value_type = String,
        pattern = r"^[0-9]+(\.[0-9]{1,2})?$",
        description = "A decimal; never a JSON number"
    )
)]
pub struct Amount(pub u64);

crate::impl_redacted_debug!(Amount);

/// Why a text is not an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("amount={0:?} is negative")]
    Negative(String),
    #[error("amount={0:?} has more than 2 decimal places")]
    TooPrecise(String),
    #[error("amount={0:?} is larger than the maximum, {max}", max = Amount(u64::MAX))]
    TooLarge(String),
    #[error("amount={0:?} is not a decimal number such as 12.50")]
    Malformed(String),
}

impl FromStr for Amount {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let magnitude = text.strip_prefix('-').unwrap_or(text);
        let (units, fraction) = magnitude.split_once('.').unwrap_or((magnitude, "0"));
        let is_digits =
            |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        if !is_digits(units) || !is_digits(fraction) {
            return Err(AmountError::Malformed(text.into()));
        }
        if text.starts_with('-') {
            return Err(AmountError::Negative(text.into()));
        }
        if fraction.len() > 2 {
            return Err(AmountError::TooPrecise(text.into()));
        }
        format!("{units}{fraction:0<2}")
            .parse()
            .map(Self)
            .map_err(|_| AmountError::TooLarge(text.into()))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (units, fraction) = (self.0 / MINOR_UNITS_PER_UNIT, self.0 % MINOR_UNITS_PER_UNIT);
        formatter.pad(&format!("{units}.{fraction:02}"))
    }
}

impl TryFrom<String> for Amount {
    type Error = AmountError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        amount.to_string()
    }
}
