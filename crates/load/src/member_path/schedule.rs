//! The times of a payment's steps. Its due time is the moment at which the payer presses Pay.

use std::ops::Range;

/// How long a payee waits for its invoice, paid or not.
pub(super) const WAIT_MS: u64 = 30_000;
/// A payee creates its invoice this long before Pay.
pub(super) const INVOICE_LEAD_MS: Range<u64> = 4000..5000;
/// The payer reads the confirmation for this long before Pay. Its wallet connects and proves meanwhile.
pub(crate) const CONFIRMATION_MS: u64 = 2000;
/// The load starts this long before the first payment. Until the first invoice, the gateways
/// only follow the ledger, which gives their cost for each transfer.
pub(crate) const LEAD_IN_MS: u64 = 17_000;
/// The load lasts this long after the last payment, so that every wait reads full tables.
pub(crate) const LEAD_OUT_MS: u64 = WAIT_MS - INVOICE_LEAD_MS.end;
/// An operation fails if it has not ended this long after it was due, so that a run also ends
/// while its gateways are overloaded.
pub(super) const TIMEOUT_MS: u64 = 2 * WAIT_MS;

/// Returns the offsets of evenly spaced events within `duration_ms`. Their phase is random, so the
/// events of several generators do not coincide.
pub(super) fn list_offsets_ms(per_second: f64, duration_ms: u64) -> impl Iterator<Item = u64> {
    let phase = rand::random::<f64>();
    (0u64..)
        .map(move |index| ((index as f64 + phase) * 1000.0 / per_second) as u64)
        .take_while(move |&offset_ms| offset_ms < duration_ms)
}
