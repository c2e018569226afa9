//! The `shardnote-store` crate.
