//! The checker and the workload, on the in-memory ledger.

mod checker;
mod progress;
mod scenario;
mod workload;
