//! The `shardnote-api` crate.
