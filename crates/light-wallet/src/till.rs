//! Rule TILL-6: the series of tag keys that a till issues and looks up.
//!
//! A device looks up every used index of a series. A till makes hundreds of sales a day, so its short
//! invoices have a series for each hour, which it stops looking up once no payment of it can arrive.

use std::ops::RangeInclusive;

use shardnote_protocol::{
    genesis::Timing,
    request::{TAG_PERIOD_MS, get_tag_period},
};

use crate::keys::Series;

const HOUR_MS: u64 = 60 * 60 * 1000;
/// An invoice that expires later than this after the till's newest block has a light wallet's series.
const MAX_SALE_LIFETIME_MS: u64 = 10 * 60 * 1000;

/// The hours of ledger time in which an invoice with an unread payment can expire.
#[derive(Clone)]
pub(crate) struct SaleHours {
    hours: RangeInclusive<u64>,
    /// The longest time from the anchor of a payment to its settlement.
    max_delay_ms: u64,
}

/// Returns the series of an invoice with the ledger expiry `expiry_ms`, if the till's newest block has
/// the ledger time `cursor_ms`.
pub(crate) fn select_series(expiry_ms: u64, cursor_ms: u64) -> Series {
    match expiry_ms.saturating_sub(cursor_ms) <= MAX_SALE_LIFETIME_MS {
        true => Series::Sale {
            hour: expiry_ms / HOUR_MS,
        },
        false => Series::from_expiry_day(get_tag_period(expiry_ms)),
    }
}

impl SaleHours {
    /// Rule REQ-2: a till that has read everything up to `synced_ms` has all payments of earlier hours.
    pub fn new(timing: &Timing, synced_ms: u64) -> Self {
        let max_delay_ms = timing.anchor_window_ms + timing.refund_timeout_ms;
        Self {
            hours: synced_ms.saturating_sub(max_delay_ms) / HOUR_MS..=u64::MAX,
            max_delay_ms,
        }
    }

    /// Omits the hours that no invoice had when the home shard reached the ledger time `checkpoint_ms`.
    pub fn limit_to_checkpoint(&mut self, checkpoint_ms: u64) {
        self.hours =
            *self.hours.start()..=checkpoint_ms.saturating_add(MAX_SALE_LIFETIME_MS) / HOUR_MS;
    }

    /// Returns the series in which an unread output can have a tag of `day`.
    pub fn list_series(&self, day: u64) -> Vec<Series> {
        let start_ms = day.saturating_mul(TAG_PERIOD_MS);
        let end_ms =
            start_ms.saturating_add(TAG_PERIOD_MS + MAX_SALE_LIFETIME_MS + self.max_delay_ms);
        let hours =
            (start_ms / HOUR_MS..=end_ms / HOUR_MS).filter(|hour| self.hours.contains(hour));
        let invoices =
            (Series::list_payable(day).into_iter()).filter(|&series| series != Series::Standing);
        (hours.map(|hour| Series::Sale { hour }))
            .chain(invoices)
            .chain([Series::Retirement])
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_till_looks_up_only_the_hours_with_possible_payments() {
        let timing = Timing::from_epoch_ms(1000);
        // The minute of the last sync and of the checkpoint, the day, and the expected hours.
        for (synced_minute, checkpoint_minute, day, expected_hours) in [
            (630, 631, 0, 10..=10),
            (601, 602, 0, 9..=10),
            (651, 652, 0, 10..=11),
            (1435, 1436, 0, 23..=24),
            (0, 5000, 1, 24..=48),
        ] {
            let mut hours = SaleHours::new(&timing, synced_minute * 60_000);
            hours.limit_to_checkpoint(checkpoint_minute * 60_000);
            let mut series = hours.list_series(day);
            series.retain(|series| matches!(series, Series::Sale { .. }));
            let expected_series = Vec::from_iter(expected_hours.map(|hour| Series::Sale { hour }));
            assert_eq!(series, expected_series, "synced_minute={synced_minute}");
        }
    }
}
