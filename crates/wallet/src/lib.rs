//! The `shardnote-wallet` crate.
