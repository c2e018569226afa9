//! Tells whether a light payee can find a disclosed payment.

use shardnote_pir::list_tag_days;
use shardnote_protocol::{
    genesis::Genesis,
    request::{PaymentUri, get_tag_period},
};
use shardnote_wallet_core::{
    DisclosedPayment,
    error::{Result, WalletError},
};

/// Trying this many counters takes about a second.
const MAX_COUNTER_COUNT: u64 = 1 << 15;

/// Fails unless `payment` has a tag of `request`, with a day on which the payee looks that up.
/// Returns the tag's counter, or `None` if the request needs no tag. The payee finds a counter
/// above 0 only if all lower ones are on the ledger, which a disclosure does not show.
pub fn verify_request_tag(
    genesis: &Genesis,
    request: &PaymentUri,
    payment: &DisclosedPayment,
) -> Result<Option<u64>> {
    let Some(tag_key) = request.tag_key else {
        return Ok(None);
    };
    let reject = |cause| WalletError::InvalidDisclosure { cause };
    let mut tags = (0..MAX_COUNTER_COUNT).flat_map(|counter| {
        list_tag_days(&genesis.timing, payment.save_time_ms).map(move |day| (day, counter))
    });
    let (day, counter) = tags
        .find(|&(day, counter)| {
            Some(tag_key.derive_lookup_key(genesis.id(), day, counter)) == payment.lookup_key
        })
        .ok_or(reject(
            "its output lacks the request's tag, so the payee finds it only by a recovery",
        ))?;
    let earliest_anchor_ms = payment
        .save_time_ms
        .saturating_sub(genesis.timing.anchor_window_ms);
    if request
        .resolve_ledger_expiry_ms()
        .is_some_and(|expiry_ms| earliest_anchor_ms > expiry_ms || day > get_tag_period(expiry_ms))
    {
        return Err(reject(
            "the request had expired, so the payee may find it only by a recovery",
        ));
    }
    Ok(Some(counter))
}
