//! Benchmarks. Nothing in this crate is linked into `shardnote`.

pub mod crypto;
pub mod latency;
pub mod payday;
pub mod report;
pub mod store;
pub mod wallet;
