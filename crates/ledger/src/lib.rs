//! The `shardnote-ledger` crate.
