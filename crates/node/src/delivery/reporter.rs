//! The child's side of the upward path: sends finalized blocks to one node of the parent chain.

use super::message::{
    Cursor, MAX_MESSAGE_REPORT_COUNT, MAX_REPORT_SIZE, Message, Report, TARGET_MESSAGE_SIZE,
    compute_answer_pause,
};
use crate::{
    FinalizedChain, PeerId,
    runtime::{Runtime, run_blocking},
    timing::Timing,
    transport::ChannelSender,
    watch::Watch,
};
use commonware_macros::select;
use shardnote_protocol::{block::Body, encoding::get_encoded_size};
use shardnote_store::StoreError;
use std::sync::Arc;

/// What one parent node has asked for.
pub(super) struct Demand {
    pub is_subscribed: bool,
    /// The newest request that has not been served.
    pub request: Option<Cursor>,
}

pub(super) struct Reporter {
    pub chain: FinalizedChain,
    pub sender: ChannelSender,
    pub recipient: PeerId,
    pub demand: Arc<Watch<Demand>>,
    pub timing: Timing,
}

impl Reporter {
    /// Pushes or announces each new head and serves requests.
    ///
    /// Pushes pause from a message that ends below the head until one that reaches it. They would
    /// follow a gap, and take the link from the backlog.
    pub async fn run(self, context: impl Runtime) {
        let mut sent = Cursor::from_header(&self.chain.head().state.header);
        let mut has_backlog = false;
        loop {
            select! {
                _ = self.demand.wait_for(|demand| demand.request) => {},
                _ = self.chain.wait_for_height(sent.height + 1) => {},
                _ = context.sleep(self.timing.timeouts().resend_interval) => {},
            }
            let head = Cursor::from_header(&self.chain.head().state.header);
            let (request, is_subscribed) =
                (self.demand).update(|demand| (demand.request.take(), demand.is_subscribed));
            let start = request.or((is_subscribed && !has_backlog).then_some(sent));
            let reports = match start.filter(|start| start.height < head.height) {
                Some(start) => self.read_reports(&context, start, head).await,
                None => Vec::new(),
            };
            if start.is_some() {
                has_backlog =
                    (reports.last()).is_some_and(|last| last.proof.header.height < head.height);
            }
            let size = get_encoded_size(&reports);
            let head_height = head.height;
            let message = Message::Reports {
                head_height,
                reports,
            };
            message.send(&self.sender, &[self.recipient]);
            sent = head;
            if request.is_some() {
                (context.sleep(compute_answer_pause(size, &self.timing.timeouts()))).await;
            }
        }
    }

    async fn read_reports(
        &self,
        context: &impl Runtime,
        start: Cursor,
        head: Cursor,
    ) -> Vec<Arc<Report>> {
        let chain = self.chain.clone();
        let result = run_blocking(context, move || collect_reports(&chain, start, head)).await;
        result.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read reports for the parent chain");
            Vec::new()
        })
    }
}

/// Returns the blocks with batches after `cursor` and then the head, as far as the archive holds
/// them and one message allows.
fn collect_reports(
    chain: &FinalizedChain,
    mut cursor: Cursor,
    head: Cursor,
) -> Result<Vec<Arc<Report>>, StoreError> {
    let (mut reports, mut total_size) = (Vec::new(), 0);
    while cursor.height < head.height
        && total_size < TARGET_MESSAGE_SIZE
        && reports.len() < MAX_MESSAGE_REPORT_COUNT
    {
        let height = if cursor.batch_count < head.batch_count {
            find_first_height(cursor.height, head.height, |height| {
                let proof = chain.read_header_proof(height);
                let position = proof.map(|proof| Cursor::from_header(&proof.header));
                Ok(position.is_some_and(|position| position.batch_count > cursor.batch_count))
            })?
        } else {
            head.height
        };
        let Some(report) = read_report(chain, height)? else {
            break;
        };
        let size = get_encoded_size(&report);
        if size > MAX_REPORT_SIZE || !cursor.is_continued_by(&report.proof.header) {
            break;
        }
        cursor = Cursor::from_header(&report.proof.header);
        total_size += size;
        reports.push(Arc::new(report));
    }
    Ok(reports)
}

pub(super) fn read_report(
    chain: &FinalizedChain,
    height: u64,
) -> Result<Option<Report>, StoreError> {
    let Some(proof) = chain.read_header_proof(height) else {
        return Ok(None);
    };
    let mut outputs = Vec::new();
    if proof.header.batch_header().is_some() {
        let Some(Body::Shard(body)) = chain.read_block(height).map(|block| block.body) else {
            return Ok(None);
        };
        outputs = body.collect_outputs();
    }
    Ok(Some(Report { proof, outputs }))
}

/// Returns the first height in `low + 1..=high` for which the monotonic `is_match` holds; it must
/// hold for `high`. The number of probes is logarithmic in the result's distance from `low`.
pub(super) fn find_first_height(
    mut low: u64,
    mut high: u64,
    mut is_match: impl FnMut(u64) -> Result<bool, StoreError>,
) -> Result<u64, StoreError> {
    let mut step = 1u64;
    while high - low > 1 {
        let height = low + step.min((high - low) / 2);
        if is_match(height)? {
            high = height;
        } else {
            (low, step) = (height, step.saturating_mul(2));
        }
    }
    Ok(high)
}
