//! The `shardnote` crate.
