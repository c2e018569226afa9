//! The `shardnote-gateway` crate.
