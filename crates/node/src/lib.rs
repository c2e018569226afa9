//! The `shardnote-node` crate.
