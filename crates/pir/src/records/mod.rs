//! Certified records: what a waiting wallet and the operators share. `docs/records.md` describes the
//! design.
//!
//! A wallet sends one *standing query*, and receives one answer from each new *record table*. An
//! answer holds the wallet's output with its paths, or pseudorandom bytes of the same size.

pub(crate) mod format;
pub(crate) mod messages;
mod reader;

pub use self::{
    format::{MAX_SLOT_COUNT, Record},
    messages::{
        CohortRequest, GatewayProgress, MAX_STREAM_EPOCH_COUNT, RecordReply, RecordRequest,
        RecordUpdate, TableAnswer, TailAnswers, TailRange, TailRequest,
    },
    reader::{RecordProgress, RecordQuery, RecordReader},
};
