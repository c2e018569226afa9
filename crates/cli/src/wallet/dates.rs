//! Parses the days and time zones of the commands and the HTTP API.

use jiff::{civil::Date, fmt::temporal::DateTimeParser, tz::TimeZone};

/// Parses exactly `YYYY-MM-DD`. The parser of [`Date`] would discard a time of day.
pub(super) fn parse_date(text: &str) -> Result<Date, String> {
    let date = text.parse::<Date>().map_err(|error| error.to_string())?;
    match date.to_string() == text {
        true => Ok(date),
        false => Err(format!(
            "expected a whole day as YYYY-MM-DD, such as {date}"
        )),
    }
}

/// Parses a name of the system's time zone database, or an offset with an optional `UTC` or `GMT` before it.
/// It refuses a POSIX `TZ` string, whose sign is the opposite.
pub(super) fn parse_time_zone(text: &str) -> Result<TimeZone, String> {
    let name = text.to_ascii_uppercase();
    let offset = (name.strip_prefix("UTC").or(name.strip_prefix("GMT"))).unwrap_or(&name);
    let time_zone = match offset.split_at_checked(1) {
        None if name.len() == 3 => Ok(TimeZone::UTC),
        Some((sign @ ("+" | "-"), digits)) => {
            let padding = if digits.find(':').unwrap_or(digits.len()) == 1 {
                "0"
            } else {
                ""
            };
            DateTimeParser::new().parse_time_zone(format!("{sign}{padding}{digits}"))
        }
        _ => TimeZone::get(text),
    };
    time_zone
        .map_err(|_| "expected a name such as Asia/Shanghai, or an offset such as +08:00".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_have_the_sign_that_is_written() {
        for (text, expected_minutes) in [
            ("UTC", Some(0)),
            ("+08:00", Some(480)),
            ("-0330", Some(-210)),
            ("UTC+8", Some(480)),
            ("gmt+8", Some(480)),
            ("UTC+08:00", Some(480)),
            ("UTC+5:30", Some(330)),
            ("UTC-5", Some(-300)),
            ("CST-8", None),
            ("CST8", None),
            ("UTC8", None),
            ("UTC+", None),
            ("", None),
        ] {
            let offset = parse_time_zone(text).map(|zone| zone.to_offset(Default::default()));
            let minutes = offset.ok().map(|offset| offset.seconds() / 60);
            assert_eq!(minutes, expected_minutes, "{text}");
        }
    }

    #[test]
    fn day_with_a_time_is_refused() {
        assert_eq!(parse_date("2027-01-10"), Ok(jiff::civil::date(2027, 1, 10)));
        for text in [
            "2027-01-10T23:59:59",
            "2027-01-10 08:00",
            "2027-01-10T00+08",
        ] {
            assert!(
                parse_date(text).unwrap_err().contains("whole day"),
                "{text}"
            );
        }
    }
}
