//! Reads synthetic ledgers through the client API and operators in memory.

mod faults;
mod fixture;
mod queries;
mod standing;
mod storage;
mod syncs;
