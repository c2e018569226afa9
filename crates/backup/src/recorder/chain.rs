//! The stored tip of one chain, and the blocks that the next increment adds to it.

use std::collections::BTreeMap;

use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, genesis::Genesis, header::Header,
};

use crate::{
    ChainEntry, Point,
    cut::{BatchBlock, CutFinder, add_cited_heights},
    increment::NewFrames,
    source::Frame,
};

/// A chain's part of an increment ends with the first window after this many bytes.
const MAX_CHAIN_BYTE_COUNT: usize = 8 << 20;

pub(crate) struct RecordedChain {
    /// Its tip is the last of `new_frames`.
    pub entry: ChainEntry,
    /// `None` until the tip is read from its increment.
    pub tip_header: Option<Header>,
    new_frames: NewFrames,
    /// The newest one up to the tip.
    last_batch: Option<BatchBlock>,
}

impl RecordedChain {
    /// `header` is that of block 0.
    pub fn start(header: Header, cut_finder: &mut CutFinder) -> Self {
        let point = Point::new(&header, BTreeMap::new());
        let entry = ChainEntry {
            tip: point.clone(),
            has_certified_tip: false,
            restore_point: point,
            frames: None,
        };
        let mut recorded = Self::resume(header.chain, entry, cut_finder);
        recorded.tip_header = Some(header);
        recorded
    }

    pub fn resume(chain: ChainId, entry: ChainEntry, cut_finder: &mut CutFinder) -> Self {
        let (tip, has_later_tip) = (&entry.tip, entry.tip != entry.restore_point);
        // A manifest does not say which blocks after the restore point have a batch.
        let last_batch =
            (has_later_tip && matches!(chain, ChainId::Shard(_))).then_some(BatchBlock {
                height: tip.height,
                timestamp_ms: tip.timestamp_ms,
            });
        cut_finder.add_point(chain, entry.restore_point.clone(), None, true);
        // A stalled chain brings no later candidate, and would hold back the chains that cite its tip.
        if has_later_tip && entry.has_certified_tip {
            cut_finder.add_point(chain, tip.clone(), last_batch, true);
        }
        Self {
            new_frames: NewFrames {
                first_height: tip.height + 1,
                payloads: Vec::new(),
            },
            entry,
            tip_header: None,
            last_batch,
        }
    }

    pub fn tip(&self) -> &Point {
        &self.entry.tip
    }

    /// Returns the height of the tip in the last increment.
    pub fn stored_height(&self) -> u64 {
        self.new_frames.first_height - 1
    }

    pub fn count_new_blocks(&self) -> u64 {
        self.tip().height - self.stored_height()
    }

    /// Tells whether a manifest lists `chain`. One that a configuration has added may have no block for long.
    pub fn is_listed(&self, genesis: &Genesis, chain: ChainId) -> bool {
        self.tip().height > 0 || genesis.find_first_configuration(chain) == Some(0)
    }

    pub fn is_full(&self) -> bool {
        self.new_frames.payloads.iter().map(Vec::len).sum::<usize>() >= MAX_CHAIN_BYTE_COUNT
    }

    /// `frame` must follow the tip.
    pub fn add_frame(&mut self, frame: Frame, cut_finder: &mut CutFinder) {
        for segment in &frame.segments {
            self.advance_tip(segment, cut_finder);
        }
        self.tip_header = Some(frame.last_header().clone());
        self.new_frames.payloads.push(frame.payload);
    }

    /// Gives `cut_finder` the restore point, and the blocks of the stored `segments` after it up to their first gap. If
    /// that is before the tip, the tip follows as in [`Self::resume`].
    pub fn add_stored_candidates(
        &self,
        chain: ChainId,
        segments: impl Iterator<Item = Segment<Block>>,
        cut_finder: &mut CutFinder,
    ) {
        let mut entry = self.entry.clone();
        (entry.tip, entry.has_certified_tip) = (entry.restore_point.clone(), true);
        let mut replayed = Self::resume(chain, entry, cut_finder);
        for segment in segments {
            if segment.blocks[0].header.parent != replayed.tip().digest {
                break;
            }
            replayed.advance_tip(&segment, cut_finder);
        }
        if replayed.tip().height < self.tip().height && self.entry.has_certified_tip {
            cut_finder.add_point(chain, self.tip().clone(), self.last_batch, true);
        }
    }

    fn advance_tip(&mut self, segment: &Segment<Block>, cut_finder: &mut CutFinder) {
        // Otherwise an earlier segment needs a certificate that a restore within this one would abandon.
        let is_divisible = self.entry.has_certified_tip || self.tip().height == 0;
        for (index, block) in segment.blocks.iter().enumerate() {
            let header = &block.header;
            if (header.shard_summary()).is_some_and(|(_, summary)| summary.batch.is_some()) {
                self.last_batch = Some(BatchBlock {
                    height: header.height,
                    timestamp_ms: header.context.timestamp_ms,
                });
            }
            let mut cited_heights = std::mem::take(&mut self.entry.tip.cited_heights);
            add_cited_heights(&mut cited_heights, std::slice::from_ref(block));
            self.entry.tip = Point::new(header, cited_heights);
            let has_certificate =
                index + 1 == segment.blocks.len() && segment.descendants.is_empty();
            self.entry.has_certified_tip = has_certificate;
            if has_certificate || is_divisible && header.chain != ChainId::Root {
                let point = self.entry.tip.clone();
                cut_finder.add_point(header.chain, point, self.last_batch, has_certificate);
            }
            cut_finder.add_reports(block);
        }
    }

    pub fn take_new_frames(&mut self) -> NewFrames {
        let next_frames = NewFrames {
            first_height: self.tip().height + 1,
            payloads: Vec::new(),
        };
        std::mem::replace(&mut self.new_frames, next_frames)
    }
}
