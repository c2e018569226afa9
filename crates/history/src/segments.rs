//! Cuts, joins and verifies consecutive segments.

use std::ops::Range;

use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{
    CertificateError, Certified, MAX_SEGMENT_HEADER_COUNT, Segment,
};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::encoding::get_encoded_size;
use shardnote_store::ScanLimit;

/// The size of a frame, which also suits one network message.
pub const SEGMENT_LIMIT: ScanLimit = ScanLimit {
    max_count: 256,
    max_bytes: 1 << 20,
};

/// Counts blocks against a limit. The first block always fits.
#[derive(Clone, Copy)]
pub(crate) struct BlockBudget {
    limit: ScanLimit,
    block_count: usize,
    byte_count: usize,
}

impl BlockBudget {
    pub fn new(limit: ScanLimit) -> Self {
        Self {
            limit,
            block_count: 0,
            byte_count: 0,
        }
    }

    /// Counts `block`, and returns whether it fits.
    pub fn add_block(&mut self, block: &Block) -> bool {
        self.block_count += 1;
        self.byte_count += get_encoded_size(block);
        self.block_count == 1
            || self.block_count <= self.limit.max_count && self.byte_count <= self.limit.max_bytes
    }

    pub fn is_used_up(&self) -> bool {
        self.block_count > 0
            && (self.block_count >= self.limit.max_count || self.byte_count >= self.limit.max_bytes)
    }
}

/// Returns the blocks of consecutive `segments`.
pub(crate) fn list_blocks(
    segments: &[Segment<Block>],
) -> impl DoubleEndedIterator<Item = &Block> + Clone {
    segments.iter().flat_map(|segment| &segment.blocks)
}

/// Returns the heights of consecutive `segments`.
pub(crate) fn get_heights(segments: &[Segment<Block>]) -> Range<u64> {
    let mut heights = list_blocks(segments).map(|block| block.header.height);
    let end = (heights.clone().next_back()).map_or(0, |height| height.saturating_add(1));
    heights.next().unwrap_or(0)..end
}

/// Returns the blocks of `segment` at `heights`, if it has any. Its later blocks become descendants.
pub fn slice_segment(segment: &Segment<Block>, heights: &Range<u64>) -> Option<Segment<Block>> {
    let [start, end] = [heights.start, heights.end]
        .map(|height| (segment.blocks).partition_point(|block| block.header.height < height));
    let later_headers = segment.blocks[end..].iter().map(|block| &block.header);
    (start < end).then(|| Segment {
        blocks: segment.blocks[start..end].to_vec(),
        descendants: later_headers.chain(&segment.descendants).cloned().collect(),
        certificate: segment.certificate.clone(),
    })
}

/// Joins consecutive `segments` under the last certificate, as far as rule CERT-4 allows.
pub(crate) fn join_segments(segments: Vec<Segment<Block>>) -> Vec<Segment<Block>> {
    let mut joined: Vec<Segment<Block>> = Vec::new();
    for segment in segments {
        let header_count = segment.blocks.len() + segment.descendants.len();
        match joined.last_mut() {
            Some(last) if last.blocks.len() + header_count <= MAX_SEGMENT_HEADER_COUNT => {
                last.blocks.extend(segment.blocks);
                (last.descendants, last.certificate) = (segment.descendants, segment.certificate);
            }
            _ => joined.push(segment),
        }
    }
    joined
}

/// Rule CERT-4: returns the first height in `segments` whose block is not the next one's parent.
pub(crate) fn find_broken_link(segments: &[Segment<Block>]) -> Option<u64> {
    segments.windows(2).find_map(|pair| {
        let (parent, child) = (
            &pair[0].blocks.last()?.header,
            &pair[1].blocks.first()?.header,
        );
        (child.parent != parent.compute_digest()).then_some(parent.height)
    })
}

/// Checks that `segments` are consecutive final blocks of `chain` from `first_height`, of which only
/// those are pruned that are old enough at the Unix time `now_ms`.
pub fn verify_segments(
    segments: Vec<Segment<Block>>,
    committees: &CommitteeTracker,
    chain: ChainId,
    first_height: u64,
    now_ms: u64,
) -> Result<Vec<Certified<Segment<Block>>>, CertificateError> {
    if let Some(parent_height) = find_broken_link(&segments) {
        let height = parent_height.saturating_add(1);
        return Err(CertificateError::BrokenLink { height });
    }
    let mut height = first_height;
    let verify_segment = |segment: Segment<Block>| {
        let segment = segment.verify_history(committees, chain, height, now_ms)?;
        for block in &segment.blocks {
            if block.header.height != height {
                return Err(CertificateError::BrokenLink { height });
            }
            height += 1;
        }
        Ok(segment)
    };
    segments.into_iter().map(verify_segment).collect()
}
