//! Rules RECORD-9 and RECORD-10: the records of final payments that no table of the seals shows soon.
//!
//! The entry gateway names ranges of leaves, and each operator builds their *tail tables* on demand. So
//! the operators need not agree on whether a shard is stalled, and a peer keeps no state for a wait.
//!
//! | Module | Job |
//! |---|---|
//! | `ledger` | Keep the recent batches, and decide which ranges are due |
//! | `answers` | Build and cache the tables, and compute one operator's answers |
//! | `waits` | Keep the position of each stream, and add the answers to its updates |
//! | `rounds` | Batch the queries of many streams, and combine the 4 answers of each |

mod answers;
mod ledger;
mod rounds;
mod waits;

pub use self::{
    answers::TailAnswerer,
    ledger::{BatchOutputs, TailLeaf, TailLedger, TailPlan},
    rounds::{TailBatch, TailWaits},
    waits::TailWait,
};
