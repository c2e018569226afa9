//! Rule TAG-4: gives each new request a tag key that every device of the wallet looks up.

use std::ops::Range;

use rand::RngExt;
use shardnote_protocol::request::{PaymentUri, RequestKind, TAG_PERIOD_MS, get_tag_period};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    store::{Store, sql::Blob},
};

use crate::{
    keys::{AddressNonce, KeyId, MAX_INVOICE_DAY_COUNT, Series},
    state::{LightState, is_index_used, read_next_index, read_unused_index, write_next_index},
};

/// For this long after midnight, a payer on any shard may still use the previous day's tags.
const DAY_OVERLAP_EPOCH_COUNT: u64 = 300;

/// Sets the address, the tag key and the default expiry of `request`.
pub(crate) fn issue_request(store: &Store, request: &mut PaymentUri) -> Result<()> {
    let series = match request.kind {
        RequestKind::Standing => Series::Standing,
        RequestKind::Invoice => {
            let max_expiry_ms =
                store.read_cursor()?.timestamp_ms() + MAX_INVOICE_DAY_COUNT * TAG_PERIOD_MS;
            let expiry_ms = *request.expires_at_ms.get_or_insert(max_expiry_ms);
            if expiry_ms > max_expiry_ms {
                return Err(WalletError::InvoiceLifetime {
                    max_day_count: MAX_INVOICE_DAY_COUNT,
                });
            }
            Series::from_expiry_day(get_tag_period(expiry_ms))
        }
    };
    let key = take_next_key(store, series)?;
    request.first_tag_day = read_issue_day(store)?;
    assign_key(store, request, key, rand::rng().random())
}

/// Tells whether the next request of `kind` may repeat a tag key, unless a sync finds new payments.
pub(crate) fn is_gap_exhausted(store: &Store, kind: RequestKind) -> Result<bool> {
    for series in Series::list_payable(get_tag_period(store.read_cursor()?.timestamp_ms())) {
        if (series == Series::Standing) == (kind == RequestKind::Standing)
            && find_free_index(store, series)?.is_none()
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
    let (mut state, issue_day) = (LightState::read(store)?, read_issue_day(store)?);
    if is_index_used(store, state.address_key())? || state.address_day > issue_day {
        state.address_index = take_next_key(store, Series::Standing)?.index;
        state.address_day = issue_day;
        state.write(store)?;
    }
    let (key, nonce) = (state.address_key(), AddressNonce::default());
    let mut request = PaymentUri {
        first_tag_day: state.address_day,
        ..key.derive_address(store.account, nonce).into()
    };
    assign_key(store, &mut request, key, nonce)?;
    Ok(request)
}

/// Returns the earliest day whose tags a payer with a correct clock may still use.
fn read_issue_day(store: &Store) -> Result<u16> {
    let timing = &store.account.genesis.timing;
    let overlap_ms = (DAY_OVERLAP_EPOCH_COUNT * timing.epoch_ms).max(2 * timing.anchor_window_ms);
    let timestamp_ms = store.read_cursor()?.timestamp_ms();
    let day = get_tag_period(timestamp_ms.saturating_sub(overlap_ms));
    Ok(u16::try_from(day).unwrap_or(u16::MAX))
}

/// Returns the indexes above the highest used one that every device looks up from the issue day on.
fn read_gap(store: &Store, series: Series) -> Result<Range<u64>> {
    let first_index = read_unused_index(store, series, read_issue_day(store)?.into())?;
    Ok(first_index..first_index + series.gap_limit())
}

/// Returns the next index that this device has neither issued nor seen used.
///
/// Devices learn of each other's requests only when those are paid. So each keeps its own sequence,
/// and a restored device starts at a random index in the third quarter of the gap.
fn find_free_index(store: &Store, series: Series) -> Result<Option<u64>> {
    let (state, gap) = (LightState::read(store)?, read_gap(store, series)?);
    let quarter = series.gap_limit() / 4;
    let next_index = match read_next_index(store, series)? {
        Some(index) => index,
        None if state.is_restored => gap.start + rand::rng().random_range(2 * quarter..3 * quarter),
        None => 0,
    };
    for index in (next_index..gap.end).chain(gap.rev()) {
        let key = KeyId { series, index };
        let sql = "SELECT 1 FROM light_request_keys WHERE key_id = ?1";
        if key != state.address_key()
            && !store.sql.has_row(sql, &[&Blob(key)])?
            && !is_index_used(store, key)?
        {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

fn take_next_key(store: &Store, series: Series) -> Result<KeyId> {
    store.check_restored()?;
    let key = read_next_key(store, series)?;
    write_next_index(store, series, key.index + 1)?;
    Ok(key)
}

/// Returns the key that the next request of `series` gets.
pub(crate) fn read_next_key(store: &Store, series: Series) -> Result<KeyId> {
    let gap = read_gap(store, series)?;
    let repeated_index = read_next_index(store, series)?.filter(|index| gap.contains(index));
    let index = (find_free_index(store, series)?.or(repeated_index)).unwrap_or(gap.start);
    Ok(KeyId { series, index })
}

fn assign_key(
    store: &Store,
    request: &mut PaymentUri,
    key: KeyId,
    nonce: AddressNonce,
) -> Result<()> {
    request.address = key.derive_address(store.account, nonce);
    request.tag_key = Some(key.derive_tag_key(store.account));
    let address = Blob(&request.address);
    // A read-only database refuses even an insertion that changes nothing.
    if store.sql.has_row(
        "SELECT 1 FROM light_request_keys WHERE address = ?1",
        &[&address],
    )? {
        return Ok(());
    }
    let expires_at_ms = request
        .expires_at_ms
        .and_then(|expiry_ms| i64::try_from(expiry_ms).ok());
    store.sql.execute_statement(
        "INSERT INTO light_request_keys VALUES (NULL, ?1, ?2, ?3)",
        &[&address, &Blob(key), &expires_at_ms],
    )
}
