//! The operators' side of certified records, without I/O or a clock.
//!
//! | Module | Job |
//! |---|---|
//! | `ticks`, `table` | Group seals into ticks, and build the tables of each |
//! | `bands` | Store what neighboring records share only once |
//! | `nodes`, `recent` | Keep the recent tables, tree nodes and shard headers |
//! | `shares` | Answer many standing queries in one pass over a table |
//! | `conditions` | Rank the gateways of the other operators by their progress |
//! | `checkpoints` | Serve the waits of a shard that has stopped minting |
//! | `cohort` | Combine the 4 answers of each query, and decide when its wallet gets what |
//! | `tail` | Answer the waits of a stalled shard from tables of its own batches |

mod bands;
mod checkpoints;
mod cohort;
mod conditions;
mod nodes;
mod recent;
mod shares;
mod table;
mod tail;
mod ticks;

pub use self::{
    checkpoints::CheckpointStream,
    cohort::{Cohort, CohortSources, EntryFailure, MemberReply, OWN_SOURCE_INDEX},
    conditions::{
        Admission, Condition, DOWN_EPOCH_PERCENTAGE, GatewayStatus, PeerConditions, PeerTracker,
        STALL_EPOCH_PERCENTAGE,
    },
    recent::RecentLedger,
    shares::{CohortShares, MAX_COHORT_SLOT_COUNT, answer_cohorts},
    table::RecordTable,
    tail::{
        BatchOutputs, TailAnswerer, TailBatch, TailLeaf, TailLedger, TailPlan, TailWait, TailWaits,
    },
    ticks::{PreparedSeal, SealedBatch, TableBuilder, is_batch_omitted},
};
