//! Checks the reports of a child chain before they enter the buffer.

use super::{
    BatchStore,
    buffer::ReportBuffer,
    error::InvalidMessage,
    message::{MAX_MESSAGE_REPORT_COUNT, MAX_REPORT_SIZE, Report},
};
use shardnote_protocol::{
    chain::ChainId, committee_tracker::CommitteeTracker, encryption::COMPACT_OUTPUT_SIZE,
};
use std::sync::Arc;

pub(super) struct ReportVerifier<'a> {
    pub committees: &'a CommitteeTracker,
    pub batches: &'a BatchStore,
}

impl ReportVerifier<'_> {
    /// Verifies and buffers the reports that continue the buffer of `child`. Returns their number.
    /// A report with a shorter proof replaces a buffered one, and does not count.
    pub fn append_reports(
        &self,
        buffer: &ReportBuffer,
        child: ChainId,
        reports: Vec<Arc<Report>>,
        now_ms: u64,
    ) -> Result<u64, InvalidMessage> {
        if reports.len() > MAX_MESSAGE_REPORT_COUNT {
            return Err(InvalidMessage::Oversized);
        }
        let mut new_count = 0;
        for report in reports {
            let cursor = buffer.get_open_cursor(child);
            if cursor.is_some_and(|cursor| cursor.is_continued_by(&report.proof.header)) {
                let report = self.verify_report(child, report)?;
                new_count += u64::from(buffer.append_report(report, now_ms));
            } else if buffer.has_longer_report(child, &report) {
                buffer.replace_report(self.verify_report(child, report)?);
            }
        }
        Ok(new_count)
    }

    /// Rules CERT-1 to CERT-4, SEAT-4 to SEAT-6, REPORT-3 and REPORT-4. Moves the outputs of `report` to the
    /// batch store, and returns the rest.
    fn verify_report(
        &self,
        child: ChainId,
        report: Arc<Report>,
    ) -> Result<Arc<Report>, InvalidMessage> {
        let mut report = Arc::unwrap_or_clone(report);
        if report.get_detached_size() + report.outputs.len() * COMPACT_OUTPUT_SIZE > MAX_REPORT_SIZE
        {
            return Err(InvalidMessage::Oversized);
        }
        let outputs = std::mem::take(&mut report.outputs);
        let header = report.proof.verify(self.committees, child)?;
        match header.batch_header() {
            Some(batch) => self.batches.insert_batch(&batch, Arc::new(outputs))?,
            None if outputs.is_empty() => {}
            None => {
                let height = header.height;
                return Err(InvalidMessage::UnexpectedOutputs { height });
            }
        }
        Ok(Arc::new(report))
    }
}
