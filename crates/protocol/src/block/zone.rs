//! The two forms of a zone block from version 4 (rule REPORT-3).
//!
//! The body's digest covers only the cited headers, and each of those commits to its outputs. So both
//! forms have one digest. Consensus orders the *detached* form, which has no output. Archives hold and
//! serve the *attached* form, which has all.

use std::sync::Arc;

use super::{Block, Body, ShardReport};
use crate::{
    digest::Digest,
    encoding::get_encoded_size,
    encryption::{COMPACT_OUTPUT_SIZE, CompactOutput},
    settlement::BatchHeader,
};

pub(super) fn compute_zone_body_digest(reports: &[Arc<ShardReport>]) -> Digest {
    let proofs = Vec::from_iter(reports.iter().map(|report| &report.proof));
    Digest::from_value("shardnote 4 zone body", &proofs)
}

impl ShardReport {
    /// Returns the batch if the report has one, but none of its outputs.
    pub fn get_detached_batch(&self) -> Option<BatchHeader> {
        (self.proof.header.batch_header()).filter(|_| self.outputs.is_empty())
    }

    /// Tells whether the report has exactly the outputs that its header commits to.
    pub fn matches_outputs(&self) -> bool {
        match self.proof.header.batch_header() {
            Some(batch) => batch.contents.matches(&self.outputs),
            None => self.outputs.is_empty(),
        }
    }

    /// Returns the size of the detached form.
    pub fn get_detached_size(&self) -> usize {
        get_encoded_size(&(&self.proof, Vec::<CompactOutput>::new()))
    }

    /// Returns an upper bound of the size of the attached form. Both forms give the same.
    pub fn get_attached_size(&self) -> usize {
        let batch = self.proof.header.batch_header();
        let output_count = batch.map_or(0, |batch| batch.contents.output_count as usize);
        (self.get_detached_size()).saturating_add(output_count.saturating_mul(COMPACT_OUTPUT_SIZE))
    }
}

impl Body {
    /// Returns the reports of a whole zone block of any version; other blocks have none.
    pub fn zone_reports(&self) -> &[Arc<ShardReport>] {
        match self {
            Self::Zone(reports) | Self::LegacyZone(reports) => reports,
            _ => &[],
        }
    }

    /// Returns the reports whose outputs the body's digest does not cover.
    pub(super) fn detachable_reports(&self) -> &[Arc<ShardReport>] {
        match self {
            Self::Zone(reports) => reports,
            _ => &[],
        }
    }
}

impl Block {
    /// Returns the batches whose outputs the block lacks.
    pub fn list_detached_batches(&self) -> impl Iterator<Item = BatchHeader> {
        (self.body.detachable_reports().iter()).filter_map(|report| report.get_detached_batch())
    }

    /// Tells whether the block differs from its detached form.
    pub fn has_attached_outputs(&self) -> bool {
        (self.body.detachable_reports().iter()).any(|report| !report.outputs.is_empty())
    }

    /// Rule BLOCK-1 in consensus: tells whether the block is whole and detached, and its header commits to it.
    pub fn matches_detached_header(&self) -> bool {
        !self.has_attached_outputs() && self.matches_body_digest()
    }

    /// Returns the form that consensus orders. Any other block than a zone's has only one form.
    pub fn detach_outputs(mut self) -> Self {
        if let Body::Zone(reports) = &mut self.body {
            for report in reports
                .iter_mut()
                .filter(|report| !report.outputs.is_empty())
            {
                let (proof, outputs) = (report.proof.clone(), Vec::new());
                *report = Arc::new(ShardReport { proof, outputs });
            }
        }
        self
    }

    /// Returns the form that archives hold, or `None` if `find_outputs` lacks a batch. It checks no output.
    pub fn attach_outputs(
        mut self,
        mut find_outputs: impl FnMut(&BatchHeader) -> Option<Vec<CompactOutput>>,
    ) -> Option<Self> {
        if let Body::Zone(reports) = &mut self.body {
            for report in reports {
                if let Some(batch) = report.get_detached_batch() {
                    Arc::make_mut(report).outputs = find_outputs(&batch)?;
                }
            }
        }
        Some(self)
    }
}
