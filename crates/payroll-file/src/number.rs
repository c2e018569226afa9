//! Amounts as spreadsheets display them.

use iso_currency::Currency;
use rust_decimal::Decimal;
use shardnote_protocol::amount::{Amount, AmountError};
use unicode_normalization::UnicodeNormalization;

use crate::{
    error::RowError,
    table::{Cell, CellKind},
};

/// The currency names that are neither a sign nor a three-letter code.
const CURRENCY_ABBREVIATIONS: [&str; 14] = [
    "元",
    "円",
    "人民币",
    "kr",
    "Kr",
    "Fr",
    "Rs",
    "Rp",
    "RM",
    "KSh",
    "zł",
    "Kč",
    "Ft",
    "руб",
];

/// Common codes that ISO 4217 lacks.
const INFORMAL_CODES: [&str; 8] = ["RMB", "CNH", "NTD", "NIS", "CFA", "KSH", "TSH", "USH"];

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
        if !matches!(
            cell.kind,
            CellKind::Text | CellKind::Number | CellKind::RoundedNumber | CellKind::PaddedNumber
        ) {
            return None;
        }
        // Normalization would turn the footnote of `1250¹` into a digit.
        let is_other_numeral = |character: char| {
            character.is_numeric() && !matches!(character, '0'..='9' | '０'..='９')
        };
        if !cell.text.contains(char::is_numeric) || cell.text.contains(is_other_numeral) {
            return None;
        }
        let text = match cell.text.is_ascii() {
            true => remove_abbreviation_points(&cell.text)?,
            false => remove_abbreviation_points(&cell.text.nfkc().collect::<String>())?,
        };
        let text = expand_exponent(&text).unwrap_or(text);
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
        let number = Self {
            cell,
            magnitude: text[start..end].into(),
            is_negative: affixes.contains(is_sign),
            currency,
        };
        ((number.currency.is_empty() || is_currency(&number.currency))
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

    /// Counts the digits after `separator` as the cell has them.
    pub fn count_decimals(&self, separator: DecimalSeparator) -> usize {
        let mark = match separator {
            DecimalSeparator::Point => '.',
            DecimalSeparator::Comma => ',',
        };
        let fraction = self
            .cell
            .text
            .nfkc()
            .skip_while(|&character| character != mark)
            .skip(1);
        fraction.take_while(char::is_ascii_digit).count()
    }

    /// Returns the value in minor units.
    pub fn parse(&self, separator: Option<DecimalSeparator>) -> Result<u64, RowError> {
        let text = || self.cell.text.clone();
        if self.is_negative {
            return Err(AmountError::Negative(text()).into());
        }
        if self.cell.kind == CellKind::RoundedNumber {
            return Err(RowError::RoundedAmount(text()));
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
        if self.cell.kind != CellKind::Text {
            return [Some(self.magnitude.clone()), Some(self.magnitude.clone())];
        }
        [('.', ','), (',', '.')]
            .map(|(decimal, grouping)| read_decimal(&self.magnitude, decimal, grouping))
    }
}

/// Tells whether a cell may hold money, even if it cannot be read, such as `1170,-`.
pub(crate) fn may_hold_money(cell: &Cell) -> bool {
    match cell.kind {
        CellKind::NonMonetaryNumber => false,
        CellKind::Text => {
            let text = cell.text.to_uppercase();
            let mantissa = text
                .split_once("E+")
                .map_or(&*text, |(mantissa, _)| mantissa);
            let is_mark = |character: char| {
                !character.is_ascii_digit() && !character.is_alphabetic() && character != '%'
            };
            let unmarked = Cell::from_text(mantissa.trim_matches(is_mark));
            [cell, &unmarked]
                .into_iter()
                .any(|cell| Number::from_cell(cell).is_some())
        }
        _ => true,
    }
}

/// Tells whether `text` is a code such as `CNY`, a sign such as `₦` or `HK$`, or an abbreviation.
pub(crate) fn is_currency(text: &str) -> bool {
    let is_sign = |character| {
        matches!(
            character,
            '$' | '£' | '¥' | '￥' | '฿' | '৳' | '\u{20a0}'..='\u{20cf}'
        )
    };
    let (letters, lengths) = text
        .strip_suffix(is_sign)
        .map_or((text, 3..=3), |country| (country, 0..=2));
    CURRENCY_ABBREVIATIONS.contains(&text)
        || lengths.contains(&letters.len()) && letters.bytes().all(|byte| byte.is_ascii_uppercase())
}

/// In a label, three capitals are more often an abbreviation such as `YTD`, so a code must exist.
pub(crate) fn is_currency_label(text: &str) -> bool {
    let is_code = text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase());
    is_currency(text)
        && (!is_code || INFORMAL_CODES.contains(&text) || Currency::from_code(text).is_some())
}

/// Turns `kr.150` into `kr150`. Returns `None` if a point follows other letters, as in `USD.50`.
fn remove_abbreviation_points(text: &str) -> Option<String> {
    let parts = text
        .split_inclusive('.')
        .map(|part| match part.strip_suffix('.') {
            Some(word) if word.ends_with(char::is_alphabetic) => CURRENCY_ABBREVIATIONS
                .iter()
                .any(|name| word.ends_with(name))
                .then_some(word),
            _ => Some(part),
        });
    parts.collect()
}

/// Expands `1.25000E+03`, but not `1.25E+03`, whose last digits may have been rounded away.
fn expand_exponent(text: &str) -> Option<String> {
    let (mantissa, exponent) = text.split_once("E+")?;
    let mut number = Decimal::from_str_exact(mantissa).ok()?;
    let scale = number
        .scale()
        .checked_sub(exponent.parse().ok()?)
        .filter(|&scale| scale >= 2)?;
    number.set_scale(scale).ok()?;
    Some(number.to_string())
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
