//! Reads the financial numerals in which Chinese wage sheets repeat their total.

const DIGITS: &str = "零壹贰叁肆伍陆柒捌玖";
const TRADITIONAL_DIGITS: &str = "零壹貳參肆伍陸柒捌玖";

fn parse_digit(character: char) -> Option<u64> {
    let find_index = |digits: &str| digits.chars().position(|digit| digit == character);
    let index = find_index(DIGITS).or_else(|| find_index(TRADITIONAL_DIGITS))?;
    Some(index as u64)
}

/// Accepts a digit, a unit, and the mark that ends a whole amount.
pub(crate) fn is_financial_numeral(character: char) -> bool {
    parse_digit(character).is_some() || "拾佰仟亿億万萬元圆圓角分整正".contains(character)
}

/// Returns the value in minor units of the first amount such as `贰仟玖佰叁拾元伍角` in `text`.
pub(crate) fn parse_financial_numerals(text: &str) -> Option<u64> {
    let start = text.find(|character| parse_digit(character).is_some() || character == '拾')?;
    let (mut value, mut group, mut digit, mut has_unit) = (0u64, 0u64, 0, false);
    for character in text[start..].chars() {
        let (factor, ends_group) = match character {
            '拾' => (10, false),
            '佰' => (100, false),
            '仟' => (1_000, false),
            '亿' | '億' => (10_000_000_000, true),
            '万' | '萬' => (1_000_000, true),
            '元' | '圆' | '圓' => (100, true),
            '角' => (10, true),
            '分' => (1, true),
            _ => match parse_digit(character) {
                Some(next_digit) => {
                    digit = next_digit;
                    continue;
                }
                None => break,
            },
        };
        if ends_group {
            value = value.saturating_add((group + digit).saturating_mul(factor));
            (group, has_unit) = (0, has_unit || factor <= 100);
        } else {
            group += digit.max(1) * factor;
        }
        digit = 0;
    }
    has_unit.then_some(value)
}
