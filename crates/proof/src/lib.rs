//! The `shardnote-proof` crate.
