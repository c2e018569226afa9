//! The `shardnote-bench` crate.
