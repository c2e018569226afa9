//! The number formats of a workbook, as far as they decide what a clerk sees in a cell.

/// How a format displays a positive number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NumberFormat {
    /// As it is.
    General,
    /// Rounded to this many decimal places.
    Fixed(usize),
    /// As a date, a time, a percentage, a fraction, a scaled number or not at all.
    Other,
}

impl NumberFormat {
    /// Returns a format that workbooks use without defining it.
    pub fn from_builtin_id(id: u32) -> Self {
        match id {
            0 | 49 => Self::General,
            1 | 3 | 5 | 6 | 37 | 38 | 41 | 42 => Self::Fixed(0),
            2 | 4 | 7 | 8 | 39 | 40 | 43 | 44 => Self::Fixed(2),
            _ => Self::Other,
        }
    }

    /// Reads the first section of a code such as `#,##0.00 "EUR";[Red]-#,##0.00`.
    pub fn from_code(code: &str) -> Self {
        let (mut symbols, mut literals) = (String::new(), String::new());
        let mut characters = code.chars();
        while let Some(character) = characters.next() {
            match character {
                ';' => break,
                '"' => literals.extend(characters.by_ref().take_while(|&next| next != '"')),
                '\\' => literals.extend(characters.next()),
                '_' | '*' => drop(characters.next()),
                // A colour, a currency or a locale changes no digit. A condition selects a section.
                '[' => {
                    let option: String = characters
                        .by_ref()
                        .take_while(|&next| next != ']')
                        .collect();
                    if option.starts_with(['<', '>', '=']) {
                        return Self::Other;
                    }
                }
                _ => symbols.push(character.to_ascii_lowercase()),
            }
        }
        if literals.contains(|character: char| character.is_ascii_digit()) {
            return Self::Other;
        }
        if symbols.contains("general") || symbols == "@" {
            return Self::General;
        }
        const PLACEHOLDERS: [char; 3] = ['0', '#', '?'];
        match symbols.rsplit_once(PLACEHOLDERS) {
            // A comma after the last digit divides by 1,000.
            Some((_, suffix))
                if !suffix.starts_with(',')
                    && !symbols.contains(['d', 'm', 'y', 'h', 's', 'e', '%', '/']) =>
            {
                let fraction = symbols.split_once('.').map_or("", |(_, fraction)| fraction);
                Self::Fixed(fraction.matches(PLACEHOLDERS).count())
            }
            _ => Self::Other,
        }
    }
}
