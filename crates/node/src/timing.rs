//! Every interval and timeout of a node, as a fraction of the epoch.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    pub epoch: Duration,
    /// The shortest time between two blocks with entries.
    pub block_interval: Duration,
    /// The shortest time before a zone block that only updates shard statuses.
    pub status_block_interval: Duration,
    /// The longest time between two shard blocks. Each epoch's mint makes a block, and the margin
    /// keeps an empty block from preceding it.
    pub heartbeat_interval: Duration,
    /// The longest time between two zone blocks. Only a finalization prunes the vote journal.
    pub zone_heartbeat_interval: Duration,
    /// How long a leader waits for work before it nullifies its own view. The rest of `leader` is
    /// for building and sending the block.
    pub proposal_window: Duration,
    /// The shortest time that voters allow a view once a block is due. They allow more, up to
    /// `certification`, while honest views are slow.
    pub min_view: Duration,
    /// How long voters wait for a proposal while they know of nothing that is due.
    pub leader: Duration,
    /// How long voters wait for a view to be certified.
    pub certification: Duration,
    /// Leaders that were silent this long are skipped.
    pub skip: Duration,
    pub nullify_retry: Duration,
    /// The timeout of one request for a block or certificate.
    pub fetch: Duration,
    pub fetch_retry: Duration,
    /// The timeout of one request for a run of blocks or a snapshot chunk.
    pub bulk_fetch: Duration,
    /// How far a proposed timestamp may be ahead of a voter's clock.
    pub max_timestamp_lead: Duration,
    /// A voter delays its vote until the timestamp is at most this far ahead of its clock.
    pub prompt_timestamp_lead: Duration,
    /// The limit of that delay. It exceeds `min_view`, and leaves time within `certification`, so a
    /// committee with skewed clocks still makes progress.
    pub max_vote_delay: Duration,
    /// How far a proposed timestamp may be behind a voter's clock.
    pub max_timestamp_lag: Duration,
}

impl Timeouts {
    pub fn new(epoch_ms: u64) -> Self {
        let epoch = Duration::from_millis(epoch_ms);
        let scale_epoch = |percent: u32| epoch * percent / 100;
        Self {
            epoch,
            block_interval: scale_epoch(6),
            status_block_interval: scale_epoch(50),
            heartbeat_interval: scale_epoch(110),
            zone_heartbeat_interval: scale_epoch(400),
            proposal_window: scale_epoch(16),
            min_view: scale_epoch(10),
            leader: scale_epoch(22),
            certification: scale_epoch(31),
            skip: scale_epoch(34),
            nullify_retry: scale_epoch(30),
            fetch: scale_epoch(25),
            fetch_retry: scale_epoch(5),
            bulk_fetch: scale_epoch(200),
            max_timestamp_lead: scale_epoch(50),
            prompt_timestamp_lead: scale_epoch(10),
            max_vote_delay: scale_epoch(12),
            max_timestamp_lag: scale_epoch(200),
        }
    }
}
