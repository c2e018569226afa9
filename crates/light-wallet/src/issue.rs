//! Rule TAG-4: gives each new request a tag key that every device of the wallet looks up.

use std::ops::Range;

use shardnote_protocol::{
    request::{PaymentUri, RequestKind, get_tag_period},
    text::PaymentId,
};
use shardnote_wallet_core::{
    Direction,
    error::Result,
    order_tag::get_order_tag,
    orders::derive_order_diversifier,
    store::{Store, sql::Blob},
};

use crate::{
    keys::{AddressNonce, KeyId, Series},
    state::{
        LightState, MAX_USED_DAY, is_index_used, read_next_index, read_unused_index,
        write_next_index,
    },
    till,
};

/// Sets the address and the tag key of `request`. An invoice must have an expiry.
pub(crate) fn issue_request(store: &Store, id: &PaymentId, request: &mut PaymentUri) -> Result<()> {
    let diversifier = derive_order_diversifier(store.account, id, request);
    // Rule TILL-3: a till's address depends only on the id and the terms.
    if let (Some(_), Some(expiry_ms)) =
        (&store.account.till_key, request.resolve_ledger_expiry_ms())
    {
        let series = till::select_series(expiry_ms, store.read_cursor()?.ledger_time_ms());
        request.address = store.account.derive_address(diversifier);
        return assign_tag_key(store, request, take_next_key(store, series)?);
    }
    let series = match (request.kind, request.resolve_ledger_expiry_ms()) {
        (RequestKind::Invoice, Some(expiry_ms)) => {
            select_invoice_series(store, get_tag_period(expiry_ms))?
        }
        _ => Series::Standing,
    };
    let nonce = get_order_tag(&diversifier);
    let key = match (series == Series::Standing)
        .then(|| find_paid_key(store, nonce))
        .transpose()?
    {
        Some(Some(key)) => key,
        _ => take_next_key(store, series)?,
    };
    assign_key(store, request, key, nonce)
}

/// Returns the key with which any device has issued the standing request of `nonce`, if that is paid.
/// Of several, every device selects the one that was paid first.
fn find_paid_key(store: &Store, nonce: AddressNonce) -> Result<Option<KeyId>> {
    store.check_restored()?;
    let series = Series::Standing;
    let index_count = read_unused_index(store, series, MAX_USED_DAY)? + series.gap_limit();
    let mut payments = store.list_order_payments(nonce, Direction::Incoming)?;
    payments.sort_by_key(|payment| (payment.timestamp_ms, payment.id.clone()));
    let mut diversifiers = Vec::from_iter(
        payments
            .iter()
            .filter_map(|payment| Some(payment.address()?.diversifier)),
    );
    diversifiers.dedup();
    Ok(diversifiers.into_iter().find_map(|diversifier| {
        let mut keys = (0..index_count).map(|index| KeyId { series, index });
        keys.find(|key| key.derive_diversifier(store.account, nonce) == diversifier)
    }))
}

/// Returns the series of `expiry_day`, or the next one if only that has a free index. Devices look up
/// the next series on every day of the current interval.
fn select_invoice_series(store: &Store, expiry_day: u64) -> Result<Series> {
    let series = Series::from_expiry_day(expiry_day);
    let oldest_day = store.get_oldest_tag_day(store.read_cursor()?.ledger_time_ms());
    let [_, _, next_series] = Series::list_payable(oldest_day);
    let has_free_index = |series| -> Result<bool> {
        Ok(find_free_index(store, series, read_gap(store, series)?)?.is_some())
    };
    let is_next_better =
        next_series > series && !has_free_index(series)? && has_free_index(next_series)?;
    Ok(if is_next_better { next_series } else { series })
}

/// Tells whether the next request of `kind` may repeat a tag key, unless a sync finds new payments.
pub(crate) fn is_gap_exhausted(store: &Store, kind: RequestKind) -> Result<bool> {
    for series in Series::list_payable(get_tag_period(store.read_ledger_time_ms()?)) {
        if (series == Series::Standing) == (kind == RequestKind::Standing)
            && find_free_index(store, series, get_upper_half(read_gap(store, series)?))?.is_none()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the standing request that the wallet shows as its address. Once that has been paid, it
/// issues the next one, so that two payers do not share a tag key.
pub fn issue_default_request(store: &Store) -> Result<PaymentUri> {
    store.check_restored()?;
    let mut state = LightState::read(store)?;
    let mut key = KeyId {
        series: Series::Standing,
        index: state.address_index,
    };
    if is_index_used(store, key)? {
        key = take_next_key(store, Series::Standing)?;
        state.address_index = key.index;
        state.write(store)?;
    }
    let nonce = AddressNonce::default();
    let mut request = PaymentUri::from_address(key.derive_address(store.account, nonce));
    assign_key(store, &mut request, key, nonce)?;
    Ok(request)
}

/// A restore cannot know the unpaid requests, which have the lowest unused indexes. It leaves them
/// the lower half of each gap, and starts at a random index so that two restores rarely collide.
pub(crate) fn skip_unpaid_indexes(store: &Store) -> Result<()> {
    for series in Series::list_payable(get_tag_period(store.read_ledger_time_ms()?)) {
        let index = rand::random_range(get_upper_half(read_gap(store, series)?));
        write_next_index(store, series, index)?;
    }
    Ok(())
}

fn get_upper_half(gap: Range<u64>) -> Range<u64> {
    gap.start.midpoint(gap.end)..gap.end
}

/// Returns the indexes that may be issued. They follow the highest one that is used under every day
/// that a payer may still use.
fn read_gap(store: &Store, series: Series) -> Result<Range<u64>> {
    let last_day = store.get_oldest_tag_day(store.read_cursor()?.ledger_time_ms());
    let first_index = read_unused_index(store, series, last_day)?;
    Ok(first_index..first_index + series.gap_limit())
}

/// Returns the first of `indexes` that this device has neither issued nor reserved for its address.
fn find_free_index(
    store: &Store,
    series: Series,
    indexes: impl Iterator<Item = u64>,
) -> Result<Option<u64>> {
    let address_index = LightState::read(store)?.address_index;
    for index in indexes.filter(|&index| (series, index) != (Series::Standing, address_index)) {
        let sql = "SELECT 1 FROM light_request_keys WHERE key_id = ?1";
        if !store.sql.has_row(sql, &[&Blob(KeyId { series, index })])? {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

/// Takes a free index of the gap, or else repeats its indexes in turn.
fn take_next_key(store: &Store, series: Series) -> Result<KeyId> {
    store.check_restored()?;
    let gap = read_gap(store, series)?;
    let next_index = read_next_index(store, series)?.max(gap.start);
    let repeated_index = if next_index < gap.end {
        next_index
    } else {
        gap.start
    };
    let candidates = order_indexes(gap, next_index);
    let index = find_free_index(store, series, candidates)?.unwrap_or(repeated_index);
    write_next_index(store, series, index + 1)?;
    Ok(KeyId { series, index })
}

/// Other devices' unpaid requests most likely have the lowest indexes, so those come last.
fn order_indexes(gap: Range<u64>, next_index: u64) -> impl Iterator<Item = u64> {
    let next_index = next_index.clamp(gap.start, gap.end);
    (next_index..gap.end).chain((gap.start..next_index).rev())
}

/// Returns at most `key_count` unissued keys of each series that a new invoice can have, in the order in
/// which invoices get them.
pub(crate) fn list_next_invoice_keys(store: &Store, key_count: usize) -> Result<Vec<KeyId>> {
    let day = get_tag_period(store.read_cursor()?.ledger_time_ms());
    let ([_, invoice_series @ ..], mut keys) = (Series::list_payable(day), Vec::new());
    for series in invoice_series {
        let mut indexes = order_indexes(read_gap(store, series)?, read_next_index(store, series)?);
        for _ in 0..key_count {
            let index = find_free_index(store, series, indexes.by_ref())?;
            keys.extend(index.map(|index| KeyId { series, index }));
        }
    }
    Ok(keys)
}

fn assign_key(
    store: &Store,
    request: &mut PaymentUri,
    key: KeyId,
    nonce: AddressNonce,
) -> Result<()> {
    request.address = key.derive_address(store.account, nonce);
    assign_tag_key(store, request, key)
}

fn assign_tag_key(store: &Store, request: &mut PaymentUri, key: KeyId) -> Result<()> {
    request.tag_key = Some(key.derive_tag_key(store.account));
    let expires_at_ms = request
        .resolve_ledger_expiry_ms()
        .and_then(|expiry_ms| i64::try_from(expiry_ms).ok());
    store.sql.execute_statement(
        "INSERT OR IGNORE INTO light_request_keys VALUES (NULL, ?1, ?2, ?3)",
        &[&Blob(&request.address), &Blob(key), &expires_at_ms],
    )
}
