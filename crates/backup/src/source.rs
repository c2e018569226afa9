//! Verified blocks from one untrusted source.

use std::{collections::BTreeMap, ops::Range};

use shardnote_history::{compress_frame, verify_segments};
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
    header::Header,
};

/// What a source says about its newest block of a chain.
#[derive(Clone, Copy, Debug)]
pub struct ClaimedTip {
    pub height: u64,
    pub timestamp_ms: u64,
}

/// An untrusted copy of the chains. A call may take any time, and must fail if the source is silent.
pub trait FrameSource: Send + Sync {
    /// Returns the name that error messages use.
    fn name(&self) -> &str;

    /// Tells whether the source is a directory, whose calls need no timeout.
    fn is_local(&self) -> bool {
        false
    }

    /// Returns the newest block of each chain.
    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String>;

    /// Returns the newest blocks of `heights` with all their certificates, or none without the last one.
    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String>;
}

/// Consecutive certified blocks, at least one.
pub(crate) struct Frame {
    pub segments: Vec<Segment<Block>>,
    /// The compressed `segments`.
    pub payload: Vec<u8>,
}

impl Frame {
    fn new(segments: Vec<Segment<Block>>) -> Result<Self, String> {
        let payload = compress_frame(&segments).map_err(|error| error.to_string())?;
        Ok(Self { segments, payload })
    }

    pub fn list_headers(&self) -> impl DoubleEndedIterator<Item = &Header> {
        let blocks = self.segments.iter().flat_map(|segment| &segment.blocks);
        blocks.map(|block| &block.header)
    }

    pub fn first_header(&self) -> &Header {
        self.list_headers().next().expect("a frame has a block")
    }

    pub fn last_header(&self) -> &Header {
        self.list_headers()
            .next_back()
            .expect("a frame has a block")
    }

    /// Returns the frame of the blocks after `height`, if there are any.
    pub fn select_blocks_after(mut self, height: u64) -> Result<Option<Self>, String> {
        if self.first_header().height > height {
            return Ok(Some(self));
        }
        self.segments.retain_mut(|segment| {
            segment.blocks.retain(|block| block.header.height > height);
            !segment.blocks.is_empty()
        });
        (!self.segments.is_empty())
            .then(|| Self::new(self.segments))
            .transpose()
    }
}

/// Returns certified frames with exactly the blocks of `heights`, oldest first. `now_ms` is the Unix time.
pub(crate) fn download_frames(
    source: &dyn FrameSource,
    committees: &CommitteeTracker,
    chain: ChainId,
    mut heights: Range<u64>,
    now_ms: u64,
) -> Result<Vec<Frame>, String> {
    let mut frames = Vec::new();
    while let Some(last_height) = heights.clone().last() {
        let segments = source.fetch_frame(chain, heights.clone())?;
        let blocks = segments.iter().flat_map(|segment| &segment.blocks);
        let mut block_heights = blocks.map(|block| block.header.height);
        let first_height = (block_heights.clone().next())
            .filter(|height| {
                heights.contains(height) && block_heights.next_back() == Some(last_height)
            })
            .ok_or_else(|| format!("it lacks the block at height={last_height}"))?;
        let verified = verify_segments(segments, committees, chain, first_height, now_ms);
        let verified = verified.map_err(|error| error.to_string())?.into_iter();
        frames.push(Frame::new(
            verified.map(|segment| segment.into_inner()).collect(),
        )?);
        heights.end = first_height;
    }
    frames.reverse();
    Ok(frames)
}

/// Like [`download_frames`], but a local source that fails supplies some of the first blocks, because its damage may
/// be later. Another attempt at a gateway could cost a timeout.
pub(crate) fn download_first_frames(
    source: &dyn FrameSource,
    committees: &CommitteeTracker,
    chain: ChainId,
    mut heights: Range<u64>,
    now_ms: u64,
) -> Result<Vec<Frame>, String> {
    loop {
        let result = download_frames(source, committees, chain, heights.clone(), now_ms);
        heights.end = heights.start.midpoint(heights.end);
        if result.is_ok() || !source.is_local() || heights.is_empty() {
            return result;
        }
    }
}
