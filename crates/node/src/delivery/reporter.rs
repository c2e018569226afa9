//! The child's side of the upward path: sends finalized blocks to one node of the parent chain.

use super::message::{
    Cursor, MAX_MESSAGE_REPORT_COUNT, MAX_REPORT_SIZE, Message, Report, TARGET_MESSAGE_SIZE,
    compute_answer_pause, list_recipients,
};
use crate::{
    FinalizedChain, PeerId,
    runtime::{Runtime, run_blocking},
    timing::Timing,
    transport::ChannelSender,
    watch::Watch,
};
use commonware_macros::select;
use shardnote_protocol::{block::Body, certificate::HeaderProof, chain::ChainId};
use std::{collections::BTreeMap, sync::Arc};

/// The finalized blocks of a child chain. The `read_` methods may block.
pub(crate) trait ReportSource: Clone + Send + Sync + 'static {
    fn get_head_cursor(&self) -> Cursor;

    fn wait_for_block(&self, height: u64) -> impl Future<Output = ()> + Send;

    /// Returns `None` if the block at `height` is not stored.
    fn read_cursor(&self, height: u64) -> Option<Cursor>;

    fn read_report(&self, height: u64) -> Option<Arc<Report>>;
}

/// What one parent node has asked for.
pub(crate) struct Demand {
    pub is_subscribed: bool,
    /// The newest request that has not been served.
    pub request: Option<Cursor>,
}

struct Reporter<S> {
    source: S,
    sender: ChannelSender,
    recipient: PeerId,
    demand: Arc<Watch<Demand>>,
    timing: Timing,
}

impl ReportSource for FinalizedChain {
    fn get_head_cursor(&self) -> Cursor {
        Cursor::from_header(&self.head().state.header)
    }

    async fn wait_for_block(&self, height: u64) {
        self.wait_for_height(height).await;
    }

    fn read_cursor(&self, height: u64) -> Option<Cursor> {
        Some(Cursor::from_header(&read_proof(self, height)?.header))
    }

    fn read_report(&self, height: u64) -> Option<Arc<Report>> {
        let proof = read_proof(self, height)?;
        let mut outputs = Vec::new();
        if proof.header.batch_header().is_some() {
            let Body::Shard(body) = self.read_block(height)?.body else {
                return None;
            };
            outputs = body.collect_outputs();
        }
        Some(Arc::new(Report { proof, outputs }))
    }
}

/// Takes the proof of the newest block from memory, because the history decodes the whole block for it.
fn read_proof(chain: &FinalizedChain, height: u64) -> Option<HeaderProof> {
    let head = chain.head();
    match &head.certificate {
        Some(certificate) if head.height() == height => Some(HeaderProof {
            header: head.state.header.clone(),
            descendants: Vec::new(),
            certificate: certificate.clone(),
        }),
        _ => chain.read_header_proof(height),
    }
}

/// Starts a reporter for each node of `parent` that the node at `local_index` serves, and returns their
/// demands.
pub(crate) fn start_reporters(
    context: &impl Runtime,
    source: &impl ReportSource,
    (local_index, parent): (u8, ChainId),
    sender: &ChannelSender,
    timing: &Timing,
) -> BTreeMap<PeerId, Arc<Watch<Demand>>> {
    let start_reporter = |recipient: PeerId| {
        let demand = Arc::new(Watch::new(Demand {
            is_subscribed: recipient.index == local_index,
            request: None,
        }));
        let reporter = Reporter {
            source: source.clone(),
            sender: sender.clone(),
            recipient,
            demand: demand.clone(),
            timing: timing.clone(),
        };
        (context.child("reporter")).spawn(|context| reporter.run(context));
        (recipient, demand)
    };
    list_recipients(local_index, parent)
        .map(start_reporter)
        .collect()
}

impl<S: ReportSource> Reporter<S> {
    /// Pushes or announces each new head and serves requests.
    ///
    /// Pushes pause from a message that ends below the head until one that reaches it. They would
    /// follow a gap, and take the link from the backlog.
    async fn run(self, context: impl Runtime) {
        let mut sent = self.source.get_head_cursor();
        let mut has_backlog = false;
        loop {
            select! {
                _ = self.demand.wait_for(|demand| demand.request) => {},
                _ = self.source.wait_for_block(sent.height + 1) => {},
                _ = context.sleep(self.timing.timeouts().resend_interval) => {},
            }
            let head = self.source.get_head_cursor();
            let (request, is_subscribed) =
                (self.demand).update(|demand| (demand.request.take(), demand.is_subscribed));
            let start = request.or((is_subscribed && !has_backlog).then_some(sent));
            let reports = match start.filter(|start| start.height < head.height) {
                Some(start) => {
                    let source = self.source.clone();
                    run_blocking(&context, move || collect_reports(&source, start, head)).await
                }
                None => Vec::new(),
            };
            if start.is_some() {
                has_backlog =
                    (reports.last()).is_some_and(|last| last.proof.header.height < head.height);
            }
            let size = reports
                .iter()
                .map(|report| report.get_attached_size())
                .sum();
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
}

/// Returns the blocks with batches after `cursor` and then the head, as far as the archive holds
/// them and one message allows.
fn collect_reports(
    source: &impl ReportSource,
    mut cursor: Cursor,
    head: Cursor,
) -> Vec<Arc<Report>> {
    let (mut reports, mut total_size) = (Vec::new(), 0);
    while cursor.height < head.height
        && total_size < TARGET_MESSAGE_SIZE
        && reports.len() < MAX_MESSAGE_REPORT_COUNT
    {
        let height = if cursor.batch_count < head.batch_count {
            find_first_height(cursor.height, head.height, |height| {
                (source.read_cursor(height))
                    .is_some_and(|position| position.batch_count > cursor.batch_count)
            })
        } else {
            head.height
        };
        let Some(report) = source.read_report(height) else {
            break;
        };
        let size = report.get_attached_size();
        if size > MAX_REPORT_SIZE || !cursor.is_continued_by(&report.proof.header) {
            break;
        }
        cursor = Cursor::from_header(&report.proof.header);
        total_size += size;
        reports.push(report);
    }
    reports
}

/// Returns the first height in `low + 1..=high` for which the monotonic `is_match` holds; it must
/// hold for `high`. The number of probes is logarithmic in the result's distance from `low`.
pub(super) fn find_first_height(
    mut low: u64,
    mut high: u64,
    mut is_match: impl FnMut(u64) -> bool,
) -> u64 {
    let mut step = 1u64;
    while high - low > 1 {
        let height = low + step.min((high - low) / 2);
        if is_match(height) {
            high = height;
        } else {
            (low, step) = (height, step.saturating_mul(2));
        }
    }
    high
}
