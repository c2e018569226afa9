//! Benchmarks and fault tests. Nothing in this crate is linked into `shardnote`.

pub mod checker;
pub mod crypto;
pub mod faults;
pub mod flood;
pub mod latency;
pub mod load;
pub mod network;
pub mod payday;
pub mod privacy;
pub mod report;
pub mod simulation;
pub mod simulator;
pub mod store;
pub mod wallet;
pub mod workload;
