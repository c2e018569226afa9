//! Amounts as spreadsheets display them.

use shardnote_protocol::amount::{Amount, AmountError};
use unicode_normalization::UnicodeNormalization;

use crate::{error::RowError, table::Cell};

/// What may stand before or after the digits, beside a three-letter code.
const CURRENCY_SYMBOLS: [&str; 9] = ["", "$", "€", "£", "¥", "元", "₹", "₩", "kr"];

/// The character before the decimal places. The other one may group thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

/// A cell that is written like an amount, before the file's decimal separator is known.
pub(crate) struct Number<'a> {
    cell: &'a Cell,
    /// The digits with their separators.
    magnitude: String,
    is_negative: bool,
    /// Empty if the cell names none.
    pub currency: String,
}

impl<'a> Number<'a> {
    /// Returns `None` for text, dates and codes.
    pub fn from_cell(cell: &'a Cell) -> Option<Self> {
        let text: String = cell.text.nfkc().collect();
        let is_magnitude_edge =
            |character: char| character.is_ascii_digit() || ".,".contains(character);
        let (start, end) = (
            text.find(is_magnitude_edge)?,
            text.rfind(is_magnitude_edge)? + 1,
        );
        let affixes = [&text[..start], &text[end..]].concat();
        let is_sign = |character| "-−–()".contains(character);
        let currency = affixes.replace(
            |character: char| {
                character.is_whitespace() || is_sign(character) || "+'".contains(character)
            },
            "",
        );
        let is_code = currency.len() == 3 && currency.bytes().all(|byte| byte.is_ascii_uppercase());
        let number = Self {
            cell,
            magnitude: text[start..end].into(),
            is_negative: affixes.contains(is_sign),
            currency,
        };
        ((is_code || CURRENCY_SYMBOLS.contains(&number.currency.as_str()))
            && number.list_readings() != [None, None])
        .then_some(number)
    }

    /// Returns the only separator with which the text is well formed, if there is just one.
    pub fn implied_separator(&self) -> Option<DecimalSeparator> {
        match self.list_readings() {
            [Some(_), None] => Some(DecimalSeparator::Point),
            [None, Some(_)] => Some(DecimalSeparator::Comma),
            _ => None,
        }
    }

    /// Returns the value in minor units.
    pub fn parse(&self, separator: Option<DecimalSeparator>) -> Result<u64, RowError> {
        let text = || self.cell.text.clone();
        if self.is_negative {
            return Err(AmountError::Negative(text()).into());
        }
        let reading = match (separator, self.list_readings()) {
            (Some(DecimalSeparator::Point), [reading, _])
            | (Some(DecimalSeparator::Comma), [_, reading]) => reading,
            (None, [point, comma]) if point == comma => point,
            (None, _) => return Err(RowError::AmbiguousAmount(text())),
        };
        let amount: Amount = reading
            .ok_or_else(|| RowError::ConflictingSeparator(text()))?
            .parse()?;
        Ok(amount.0)
    }

    /// Returns the plain decimal under a decimal point and under a decimal comma.
    fn list_readings(&self) -> [Option<String>; 2] {
        if self.cell.is_number {
            return [Some(self.magnitude.clone()), Some(self.magnitude.clone())];
        }
        [('.', ','), (',', '.')]
            .map(|(decimal, grouping)| read_decimal(&self.magnitude, decimal, grouping))
    }
}

fn read_decimal(magnitude: &str, decimal_separator: char, group_separator: char) -> Option<String> {
    let (units, fraction) = magnitude
        .split_once(decimal_separator)
        .unwrap_or((magnitude, "0"));
    let units = if units.is_empty() { "0" } else { units };
    let groups: Vec<_> = units.split([group_separator, ' ', '\'', '’']).collect();
    let is_grouped = match groups.as_slice() {
        // Indian grouping has 2 digits in the middle groups.
        [first, middle @ .., last] => {
            first.len() <= 3
                && !first.starts_with('0')
                && last.len() == 3
                && middle.iter().all(|group| matches!(group.len(), 2 | 3))
        }
        _ => true,
    };
    let is_digits =
        |part: &&str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    (is_grouped && groups.iter().chain([&fraction]).all(is_digits))
        .then(|| format!("{}.{:0<1}", groups.concat(), fraction.trim_end_matches('0')))
}
