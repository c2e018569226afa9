//! The operators' side of rule RESTART-1: proposes, signs and applies a recovery record.
//!
//! Nothing here is trusted. Nodes and ledgers verify each step, and every step can be repeated after
//! an interruption. All I/O goes through [`Endpoints`], so the simulation runs the same code as the
//! command line. `docs/recovery.md` is the guide.

mod apply;
mod blocks;
mod error;
mod inheritance;
mod propose;
mod seats;
mod sign;

use std::ops::Range;

use shardnote_api::{
    ApiError, ChainTip,
    recovery::{RecoveryRequest, RecoveryResponse},
};
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
    recovery::Source,
};

pub use error::RecoveryError;

/// The nodes, gateways and backups that a coordinator can reach. Every call must have a timeout.
pub trait Endpoints {
    fn call_node(
        &self,
        chain: ChainId,
        index: u8,
        request: RecoveryRequest,
    ) -> impl Future<Output = Result<RecoveryResponse, ApiError>>;

    /// Returns the gateways and the backups.
    fn list_archives(&self) -> Vec<Source>;

    /// Returns `None` if `archive` does not hold `chain`.
    fn fetch_tip(
        &self,
        archive: Source,
        chain: ChainId,
    ) -> impl Future<Output = Result<Option<ChainTip>, ApiError>>;

    /// Returns the newest blocks of `heights` that a node or an archive holds, or none if it lacks the
    /// last one.
    fn fetch_frame(
        &self,
        source: Source,
        chain: ChainId,
        heights: Range<u64>,
    ) -> impl Future<Output = Result<Vec<Segment<Block>>, ApiError>>;

    fn sleep_one_epoch(&self) -> impl Future<Output = ()>;

    /// Returns the Unix time.
    fn get_time_ms(&self) -> u64;
}

/// Runs the steps of a recovery.
pub struct Coordinator<'a, E> {
    pub endpoints: &'a E,
    pub committees: &'a CommitteeTracker,
    /// A step fails after this many polls without progress. Polls are one epoch apart.
    pub max_poll_count: u32,
}
