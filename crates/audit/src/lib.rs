//! The `shardnote-audit` crate.
