//! Reads what earlier releases have stored in the wallet or on the ledger.

pub(crate) mod notices;
pub(crate) mod orders;
pub(crate) mod payment_ids;
