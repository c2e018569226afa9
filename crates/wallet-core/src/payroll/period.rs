//! The month that a payroll's id names, as in `2027-01`, `202701`, `wages-jan-2027` and `January`.

use std::ops::RangeInclusive;

use shardnote_protocol::text::{Memo, PaymentId};

const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const MIN_ABBREVIATION_LENGTH: usize = 3;
const YEARS: RangeInclusive<u32> = 2000..=2199;

/// A month, and the rest of the id that names it.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Period {
    year: Option<u32>,
    /// From 1.
    month: u32,
    other_words: Vec<String>,
}

/// Returns the runs of letters, in lowercase, and those of digits, without leading zeros.
fn list_words(text: &str) -> Vec<String> {
    let characters: Vec<_> = text.to_lowercase().chars().collect();
    let classify = |character: &char| (character.is_alphabetic(), character.is_numeric());
    (characters.chunk_by(|left, right| classify(left) == classify(right)))
        .filter(|run| run[0].is_alphanumeric())
        .map(|run| String::from_iter(run).trim_start_matches('0').to_owned())
        .collect()
}

fn parse_month_name(word: &str) -> Option<u32> {
    let is_match = |name: &&str| word.len() >= MIN_ABBREVIATION_LENGTH && name.starts_with(word);
    (MONTH_NAMES.iter().position(is_match)).map(|index| index as u32 + 1)
}

/// Removes the first of `words` that `parse` accepts, and returns its value.
fn take_word<T>(words: &mut Vec<String>, parse: impl Fn(&str) -> Option<T>) -> Option<T> {
    let index = words.iter().position(|word| parse(word).is_some())?;
    parse(&words.remove(index))
}

impl Period {
    /// Returns `None` if `id` names no month. A number names one if it follows a year, or else if it is the
    /// only one up to 12 in an id with a year.
    pub fn from_id(id: &PaymentId) -> Option<Self> {
        Self::from_text(&id.to_string())
    }

    fn from_text(text: &str) -> Option<Self> {
        let mut words = list_words(text);
        let parse_month = |word: &str| word.parse().ok().filter(|month| (1..=12).contains(month));
        let parse_year = |word: &str| word.parse().ok().filter(|year| YEARS.contains(year));
        let parse_both = |word: &str| {
            let (year, month) = word.split_at_checked(4).filter(|_| word.len() == 6)?;
            Some((Some(parse_year(year)?), parse_month(month)?))
        };
        let (year, month) = take_word(&mut words, parse_both).or_else(|| {
            let year_index = words.iter().position(|word| parse_year(word).is_some());
            let year = take_word(&mut words, parse_year);
            if let Some(month) = take_word(&mut words, parse_month_name) {
                return Some((year, month));
            }
            let is_month =
                |index: &usize| (words.get(*index)).is_some_and(|word| parse_month(word).is_some());
            let month_index = match Vec::from_iter((0..words.len()).filter(is_month))[..] {
                _ if is_month(&year_index?) => year_index?,
                [index] => index,
                // Either number of `05.01.2027` can be the day.
                _ => return None,
            };
            Some((year, parse_month(&words.remove(month_index))?))
        })?;
        Some(Self {
            year,
            month,
            other_words: words,
        })
    }

    /// Tells whether the id differs from that of `earlier` only by naming the next month.
    pub fn follows(&self, earlier: &Self) -> bool {
        let next_year = earlier.year.map(|year| year + earlier.month / 12);
        (self.year, self.month) == (next_year, earlier.month % 12 + 1)
            && self.other_words == earlier.other_words
    }

    /// Tells whether the id has the month and every other word of `earlier`, as `2027-01-retry` has.
    pub fn extends(&self, earlier: &Self) -> bool {
        (self.year, self.month) == (earlier.year, earlier.month)
            && (earlier.other_words.iter()).all(|word| self.other_words.contains(word))
    }

    pub fn has_same_month(&self, other: &Self) -> bool {
        self.month == other.month
    }

    pub fn is_named_in(&self, memo: &Memo) -> bool {
        Self::from_text(&memo.to_string()).is_some_and(|period| period.has_same_month(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_name_the_next_or_the_same_month() {
        for (earlier_id, id, expected) in [
            ("2027-01", "2027-02", (true, false)),
            ("202712", "2028-1", (true, false)),
            ("wages-dec", "Wages January", (true, false)),
            ("01/2027", "feb2027", (true, false)),
            ("2027-01", "2027-10", (false, false)),
            ("2027-01", "2028-02", (false, false)),
            ("2027-01-31", "2027-02-01", (false, false)),
            ("2027-01-08", "2027-01-15", (false, false)),
            ("run1-2027-01", "run2-2027-01", (false, false)),
            ("28.01.2027", "28.02.2027", (true, false)),
            ("2027-01", "2027-01-2", (false, true)),
            ("2027-01", "jan-2027", (false, true)),
            ("january", "january-again", (false, true)),
            ("january", "january-2028", (false, false)),
        ] {
            let [earlier, period] = [earlier_id, id].map(|id| Period::from_text(id).unwrap());
            let actual = (period.follows(&earlier), period.extends(&earlier));
            assert_eq!(actual, expected, "{earlier_id} {id}");
        }
        for id in ["week-2", "2027", "2027-13", "工资", "06.01.2027"] {
            assert_eq!(Period::from_text(id), None, "{id}");
        }
    }
}
