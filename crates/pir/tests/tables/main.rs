//! Reads synthetic ledgers through the client API and operators in memory.

#[path = "../../../bench/tests/fuzz/allocator.rs"]
mod allocator;
mod faults;
mod fixture;
mod measurement;
mod queries;
mod records;
mod storage;
mod syncs;
mod tails;
