//! The `shardnote-protocol` crate.

pub mod poseidon;
