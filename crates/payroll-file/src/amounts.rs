//! Reads the cells of one column as amounts with one decimal separator and one currency.

use shardnote_protocol::amount::AmountError;

use crate::{
    error::RowError,
    number::{DecimalSeparator, Number, is_currency_label},
    table::Cell,
};

#[derive(Clone)]
pub(crate) struct AmountParser {
    separator: Option<DecimalSeparator>,
    /// Whether the user or a cell has shown that `1.250` can be a number with 3 decimal places.
    allows_three_decimals: bool,
    currency: String,
}

impl AmountParser {
    /// `separator` is the one that the user has named.
    pub fn new(separator: Option<DecimalSeparator>) -> Self {
        Self {
            separator,
            allows_three_decimals: separator.is_some(),
            currency: String::new(),
        }
    }

    /// Records what `cell` shows of the column's notation. Call it for all cells before parsing any.
    pub fn observe_cell(&mut self, cell: &Cell) {
        if let Some(number) = Number::from_cell(cell)
            && let Some(separator) = number.implied_separator()
        {
            self.separator.get_or_insert(separator);
            self.allows_three_decimals |= number.count_decimals(separator) == 3;
        }
    }

    /// Returns the value of `cell` in minor units.
    pub fn parse_amount(&mut self, cell: &Cell) -> Result<u64, RowError> {
        if cell.text.is_empty() {
            return Err(RowError::ZeroAmount);
        }
        let number = Number::from_cell(cell)
            .filter(|number| number.currency.is_empty() || is_currency_label(&number.currency))
            .ok_or_else(|| AmountError::Malformed(cell.text.clone()))?;
        if self.currency.is_empty() {
            self.currency.clone_from(&number.currency);
        } else if !number.currency.is_empty() && number.currency != self.currency {
            return Err(RowError::MixedCurrencies(
                number.currency,
                self.currency.clone(),
            ));
        }
        let amount = number.parse(self.separator)?;
        // From 1,000 on, the digits before the mark show that it does not group thousands.
        match self
            .separator
            .filter(|_| !self.allows_three_decimals && amount < 100_000)
        {
            Some(separator) if number.count_decimals(separator) == 3 => number.parse(None),
            _ => Ok(amount),
        }
    }
}
