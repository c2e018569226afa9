//! The `shardnote-protocol` crate.
