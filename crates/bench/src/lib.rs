//! Benchmarks. Nothing in this crate is linked into `shardnote`.

pub mod catch_up;
pub mod crypto;
pub mod history;
pub mod latency;
pub mod parents;
pub mod payday;
mod replay;
pub mod report;
pub mod statement;
pub mod store;
pub mod wallet;
