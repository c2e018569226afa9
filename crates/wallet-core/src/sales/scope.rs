//! The days and the till that a list of sales or a statement covers.

use std::ops::Range;

use jiff::{
    Timestamp,
    civil::{Date, DateTime},
    tz::TimeZone,
};
use shardnote_protocol::text::Memo;

use crate::{
    error::{Result, WalletError},
    store::Store,
};

/// The default covers everything, in days of UTC.
#[derive(Clone)]
pub struct SalesScope {
    pub first_date: Option<Date>,
    /// The scope includes this day.
    pub last_date: Option<Date>,
    /// Decides when a day starts.
    pub time_zone: TimeZone,
    /// Selects every till that has had this name.
    pub till: Option<Memo>,
}

impl Default for SalesScope {
    fn default() -> Self {
        Self {
            first_date: None,
            last_date: None,
            time_zone: TimeZone::UTC,
            till: None,
        }
    }
}

impl SalesScope {
    /// Returns `timestamp_ms` in the scope's time zone, such as `2027-01-31 23:59:59`.
    pub fn format_time(&self, timestamp_ms: u64) -> String {
        self.get_datetime(timestamp_ms)
            .strftime("%F %T")
            .to_string()
    }

    fn get_datetime(&self, timestamp_ms: u64) -> DateTime {
        let time = Timestamp::from_millisecond(timestamp_ms.try_into().unwrap_or(i64::MAX));
        self.time_zone.to_datetime(time.unwrap_or(Timestamp::MAX))
    }

    pub(super) fn get_date(&self, timestamp_ms: u64) -> Date {
        self.get_datetime(timestamp_ms).date()
    }

    /// Returns the first millisecond of `date`, or the nearest one that a block can have.
    fn get_start_ms(&self, date: Date) -> u64 {
        match self.time_zone.to_timestamp(date.into()) {
            Ok(start) => u64::try_from(start.as_millisecond()).unwrap_or(0),
            Err(_) if date.year() < 0 => 0,
            Err(_) => u64::MAX,
        }
    }

    /// Returns the first millisecond after `date`.
    pub(super) fn get_end_ms(&self, date: Date) -> u64 {
        (date.tomorrow()).map_or(u64::MAX, |date| self.get_start_ms(date))
    }

    pub(super) fn compute_times_ms(&self) -> Result<Range<u64>> {
        if let (Some(first_date), Some(last_date)) = (self.first_date, self.last_date)
            && first_date > last_date
        {
            return Err(WalletError::from_invalid_argument(format!(
                "from={first_date} is after to={last_date}"
            )));
        }
        let start_ms = self.first_date.map_or(0, |date| self.get_start_ms(date));
        Ok(start_ms
            ..self
                .last_date
                .map_or(u64::MAX, |date| self.get_end_ms(date)))
    }

    /// Returns `None` if the scope covers the whole wallet.
    pub(super) fn list_till_indexes(&self, store: &Store) -> Result<Option<Vec<u32>>> {
        let Some(name) = &self.till else {
            return Ok(None);
        };
        let tills = store
            .list_tills()?
            .into_iter()
            .filter(|till| till.name == *name);
        match Vec::from_iter(tills.map(|till| till.index)) {
            // Rule FENCE-4.
            indexes if indexes.is_empty() => {
                store.check_current().and(Err(WalletError::UnknownTill))
            }
            indexes => Ok(Some(indexes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    #[test]
    fn days_follow_the_time_zone() {
        const HOUR_MS: u64 = 3_600_000;
        let time_zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        for (day, hour_count) in [
            (date(2027, 3, 27), 24),
            (date(2027, 3, 28), 23),
            (date(2027, 10, 31), 25),
        ] {
            let scope = SalesScope {
                first_date: Some(day),
                last_date: Some(day),
                time_zone: time_zone.clone(),
                till: None,
            };
            let Range { start, end } = scope.compute_times_ms().unwrap();
            assert_eq!(end - start, hour_count * HOUR_MS);
            let dates = [start - 1, start, end - 1, end].map(|time_ms| scope.get_date(time_ms));
            assert_eq!(
                dates,
                [day.yesterday().unwrap(), day, day, day.tomorrow().unwrap()]
            );
        }
        let scope = SalesScope {
            first_date: Some(Date::MIN),
            last_date: Some(Date::MAX),
            ..SalesScope::default()
        };
        assert_eq!(scope.compute_times_ms().unwrap(), 0..u64::MAX);
    }
}
