//! Formats the values in problems and summaries for people.

/// Returns `duration_ms` in the largest unit of which it has at least two.
pub(crate) fn format_duration(duration_ms: u64) -> String {
    match duration_ms / 1000 {
        0..10 => format!("{:.1} s", duration_ms as f64 / 1000.0),
        seconds @ 10..120 => format!("{seconds} s"),
        seconds @ 120..7200 => format!("{} min", seconds / 60),
        seconds @ 7200..172_800 => format!("{} h", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

/// Returns a possibly negative number of minor units with 2 decimal places.
pub(crate) fn format_amount(minor_units: i128) -> String {
    let (sign, magnitude) = (
        if minor_units < 0 { "-" } else { "" },
        minor_units.unsigned_abs(),
    );
    format!("{sign}{}.{:02}", magnitude / 100, magnitude % 100)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_durations_and_amounts() {
        assert_eq!(
            [5001, 110_027, 120_000, 7_200_000, 172_800_000].map(format_duration),
            ["5.0 s", "110 s", "2 min", "2 h", "2 days"]
        );
        assert_eq!([-1, 0, 1250].map(format_amount), ["-0.01", "0.00", "12.50"]);
    }
}
