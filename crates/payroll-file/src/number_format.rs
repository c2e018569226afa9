//! The number formats of a workbook, as far as they decide what a clerk sees in a cell.

use crate::number::is_currency;

/// What a format adds to the digits of a positive number, or changes of them.
#[derive(Clone)]
pub(crate) struct CellFormat {
    pub number_format: NumberFormat,
    /// Empty if the format names none.
    pub currency: String,
    /// Whether the format adds any text, such as a currency.
    pub has_unit: bool,
    /// Zeros pad the integer part to this length.
    pub min_digit_count: usize,
}

impl From<NumberFormat> for CellFormat {
    fn from(number_format: NumberFormat) -> Self {
        Self {
            number_format,
            currency: String::new(),
            has_unit: false,
            min_digit_count: 1,
        }
    }
}

/// How a format displays a positive number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NumberFormat {
    /// As it is.
    General,
    /// Rounded to this many decimal places.
    Fixed(usize),
    /// As a date, a time or a percentage.
    NonMonetary,
    /// As a fraction, a scaled or negative number, with other digits, or not at all.
    Other,
}

const PLACEHOLDERS: [char; 3] = ['0', '#', '?'];
/// Stands in `Section::symbols` for one character of `Section::literals`.
const LITERAL: char = '"';
/// Literals that state a multiple, as in `0"k"`.
const MULTIPLIERS: [&str; 13] = [
    "k", "K", "m", "M", "T", "Tsd", "Mio", "千", "万", "萬", "百万", "亿", "億",
];

/// The part of a format's code between two semicolons.
#[derive(Default)]
struct Section {
    symbols: String,
    literals: Vec<char>,
    /// The symbol of an option such as `[$€-407]`.
    currency: String,
    has_condition: bool,
}

impl NumberFormat {
    /// Returns a format that workbooks use without defining it.
    pub fn from_builtin_id(id: u32) -> Self {
        match id {
            0 | 49 => Self::General,
            1 | 3 | 5 | 6 | 37 | 38 | 41 | 42 => Self::Fixed(0),
            2 | 4 | 7 | 8 | 39 | 40 | 43 | 44 => Self::Fixed(2),
            9 | 10 | 14..=22 | 27..=36 | 45..=47 | 50..=58 => Self::NonMonetary,
            _ => Self::Other,
        }
    }
}

impl CellFormat {
    /// Reads the first section of a code such as `#,##0.00 "EUR";[Red]-#,##0.00`. If conditions
    /// select the section, all that they can select must agree.
    pub fn from_code(code: &str) -> Self {
        let sections = parse_sections(code);
        let last_index = (sections.iter().rposition(|section| section.has_condition))
            .map_or(0, |index| index + 1);
        let format = sections[0].classify();
        let mut selectable = sections.iter().take(last_index + 1);
        if !selectable.all(|section| section.classify() == format) {
            return NumberFormat::Other.into();
        }
        let units = sections[0].symbols.split('.').next().unwrap_or_default();
        Self {
            number_format: format,
            currency: Some(sections[0].read_unit())
                .filter(|unit| is_currency(unit))
                .unwrap_or_default(),
            has_unit: !sections[0].read_unit().is_empty(),
            min_digit_count: units.matches('0').count(),
        }
    }
}

fn parse_sections(code: &str) -> Vec<Section> {
    let (mut sections, mut section) = (Vec::new(), Section::default());
    let mut characters = code.chars();
    while let Some(character) = characters.next() {
        match character {
            ';' => sections.push(std::mem::take(&mut section)),
            '"' => section.push_literals(characters.by_ref().take_while(|&next| next != '"')),
            '\\' => section.push_literals(characters.next()),
            '_' | '*' => drop(characters.next()),
            // A colour, a currency or a locale changes no digit. A condition selects a section.
            '[' => {
                let option: String =
                    (characters.by_ref().take_while(|&next| next != ']')).collect();
                section.has_condition |= option.starts_with(['<', '>', '=']);
                if let Some(currency) = option.strip_prefix('$') {
                    section.currency = currency.split('-').take(1).collect();
                }
            }
            '0' | '#' | '?' | '.' | ',' | '%' | '/' | '@' | 'a'..='z' | 'A'..='Z' => {
                section.symbols.push(character.to_ascii_lowercase());
            }
            _ => section.push_literals([character]),
        }
    }
    sections.push(section);
    sections
}

impl Section {
    fn push_literals(&mut self, literals: impl IntoIterator<Item = char>) {
        for literal in literals {
            self.symbols.push(LITERAL);
            self.literals.push(literal);
        }
    }

    /// Returns the text around the digits, without spaces and punctuation.
    fn read_unit(&self) -> String {
        (self.literals.iter().copied().chain(self.currency.chars()))
            .filter(|character| !character.is_whitespace() && !".,'’+-−–()".contains(*character))
            .collect()
    }

    fn classify(&self) -> NumberFormat {
        let symbols = self.symbols.replace("general", "@");
        if symbols.contains(['d', 'm', 'y', 'h', 's', '%']) {
            return NumberFormat::NonMonetary;
        }
        let is_digit = |symbol| PLACEHOLDERS.contains(&symbol) || symbol == '@';
        let (Some(start), Some(last)) = (symbols.find(is_digit), symbols.rfind(is_digit)) else {
            return NumberFormat::Other;
        };
        let (digits, suffix) = (&symbols[start..=last], &symbols[last + 1..]);
        let (prefix_literals, rest) =
            (self.literals).split_at(symbols[..start].matches(LITERAL).count());
        let (inner_literals, suffix_literals) = rest.split_at(digits.matches(LITERAL).count());
        let [prefix_text, suffix_text] = [prefix_literals, suffix_literals].map(String::from_iter);
        let (units, fraction) = symbols[..=last].split_once('.').unwrap_or((digits, ""));
        // A literal between digits may only group thousands.
        let is_grouping = inner_literals
            .iter()
            .all(|literal| ", '’\u{a0}\u{202f}".contains(*literal))
            && !fraction.contains(LITERAL)
            && (inner_literals.is_empty() || units.rsplit(LITERAL).next().map(str::len) == Some(3));
        // The dash of `1250,-` stands for no cents.
        let has_dash_for_cents = !digits.contains('.')
            && (suffix.starts_with('.') || suffix_text.starts_with(['.', ',']));
        let is_sign = |literal| "-−–(".contains(literal);
        let is_negative = prefix_text.contains(is_sign)
            || !has_dash_for_cents && suffix_text.trim().starts_with(['-', '−', '–']);
        // A comma after the last digit divides by 1,000.
        let is_multiple = |text: &str| {
            let is_national_dollar = (text.strip_suffix('$'))
                .is_some_and(|country| country.len() > 1 && !country.contains(char::is_lowercase));
            !is_national_dollar
                && (MULTIPLIERS
                    .iter()
                    .filter_map(|multiplier| text.strip_prefix(multiplier)))
                .any(|rest| rest.is_empty() || is_currency(rest))
        };
        // A `K` before the digits is the kwacha.
        let unit = self.read_unit();
        let is_scaled = suffix.starts_with(',')
            || is_multiple(suffix_text.trim())
            || !MULTIPLIERS.contains(&unit.as_str()) && is_multiple(&unit);
        let adds_digits = self.literals.iter().any(char::is_ascii_digit);
        if !is_grouping || is_negative || is_scaled || adds_digits || symbols.contains(['e', '/']) {
            NumberFormat::Other
        } else if digits == "@" {
            NumberFormat::General
        } else {
            NumberFormat::Fixed(fraction.matches(PLACEHOLDERS).count())
        }
    }
}
