//! Rule TAG-4: gives each new request a tag key that every device of the wallet looks up.

use shardnote_protocol::{
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS, get_tag_period},
    text::PaymentId,
};
use shardnote_wallet_core::{
    error::{Result, WalletError},
    orders::{derive_order_diversifier, get_order_tag},
    store::{Store, sql::Blob},
};

use crate::{
    keys::{AddressNonce, KeyId, MAX_INVOICE_DAY_COUNT, Series},
    state::{LightState, is_index_used, read_next_index, read_unused_index, write_next_index},
};

/// For this long after midnight, a payer on any shard may still use the previous day's tags.
const DAY_OVERLAP_EPOCH_COUNT: u64 = 300;

/// Sets the address, the tag key and the default expiry of `request`.
pub(crate) fn issue_request(store: &Store, id: &PaymentId, request: &mut PaymentUri) -> Result<()> {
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
    let nonce = get_order_tag(&derive_order_diversifier(store.account, id, request));
    assign_key(store, request, take_next_key(store, series)?, nonce)
}

/// Tells whether the next request of `kind` may repeat a tag key, unless a sync finds new payments.
pub(crate) fn is_gap_exhausted(store: &Store, kind: RequestKind) -> Result<bool> {
    for series in Series::list_payable(get_tag_period(store.read_cursor()?.timestamp_ms())) {
        if (series == Series::Standing) == (kind == RequestKind::Standing)
            && read_next_index(store, series)?
                >= read_first_index(store, series)? + series.gap_limit()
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
/// the lower half of each gap, so that its first requests do not repeat their tag keys.
pub(crate) fn skip_unpaid_indexes(store: &Store) -> Result<()> {
    for series in Series::list_payable(get_tag_period(store.read_cursor()?.timestamp_ms())) {
        write_next_index(
            store,
            series,
            read_first_index(store, series)? + series.gap_limit() / 2,
        )?;
    }
    Ok(())
}

/// Returns the index after the highest one that is used under every day that a payer may still use.
fn read_first_index(store: &Store, series: Series) -> Result<u64> {
    let timing = &store.account.genesis.timing;
    let overlap_ms = (DAY_OVERLAP_EPOCH_COUNT * timing.epoch_ms).max(2 * timing.anchor_window_ms);
    let last_day = get_tag_period(
        store
            .read_cursor()?
            .timestamp_ms()
            .saturating_sub(overlap_ms),
    );
    read_unused_index(store, series, last_day)
}

fn take_next_key(store: &Store, series: Series) -> Result<KeyId> {
    store.check_restored()?;
    let first_index = read_first_index(store, series)?;
    let mut index = read_next_index(store, series)?;
    if !(first_index..first_index + series.gap_limit()).contains(&index) {
        index = first_index;
    }
    write_next_index(store, series, index + 1)?;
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
    let expires_at_ms = request
        .expires_at_ms
        .and_then(|expiry_ms| i64::try_from(expiry_ms).ok());
    store.sql.execute_statement(
        "INSERT OR IGNORE INTO light_request_keys VALUES (NULL, ?1, ?2, ?3)",
        &[&Blob(&request.address), &Blob(key), &expires_at_ms],
    )
}
