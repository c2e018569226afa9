//! Gives the nodes of a stopped chain every certified block that any source holds.

use std::collections::BTreeMap;

use futures::future::join_all;
use shardnote_api::recovery::RecoveryRequest;
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, encoding::get_encoded_size,
    genesis::QUORUM_SIZE, recovery::Source,
};

use crate::{
    Coordinator, Endpoints,
    seats::{SeatStatuses, get_height},
};

/// The most heights that are held in memory from one source.
const WINDOW_HEIGHT_COUNT: u64 = 64;
/// A request to the nodes ends with the first certified block after this many bytes.
const IMPORT_BYTE_COUNT: usize = 4 << 20;
/// A node that is further behind its peers takes a snapshot from them instead.
const MAX_IMPORTED_LAG: u64 = 4096;

impl<E: Endpoints> Coordinator<'_, E> {
    /// Imports blocks until all nodes that answer have one head that no source can extend, or until
    /// they have made no progress for `max_poll_count` polls. `sources` have their claimed heights.
    pub(crate) async fn synchronize_nodes(
        &self,
        chain: ChainId,
        sources: &[(Source, u64)],
    ) -> SeatStatuses {
        let (mut previous_heights, mut poll_count) = (Vec::new(), 0);
        loop {
            let statuses = self.fetch_statuses(chain).await;
            let heights = Vec::from_iter(
                statuses
                    .list_answers()
                    .map(|(_, status)| get_height(status)),
            );
            let max_height = heights.iter().copied().max().unwrap_or(0);
            let (mut sources, mut groups) = (sources.to_vec(), BTreeMap::<_, Vec<_>>::new());
            for (index, status) in statuses.list_answers() {
                let (node, height) = (Source::Node { chain, index }, get_height(status));
                sources.push((node, status.claimed_height.unwrap_or(0).max(height)));
                if status.has_state && !status.is_voting && max_height - height <= MAX_IMPORTED_LAG
                {
                    groups.entry(height).or_default().push(index);
                }
            }
            let mut has_imported = false;
            for (height, indexes) in groups {
                has_imported |= self.import_blocks(chain, &sources, height, &indexes).await;
            }
            // Waiting helps a node that is behind, but not one that is ahead and cannot serve its blocks.
            let min_height = heights.iter().min();
            let lowest_count = heights
                .iter()
                .filter(|height| Some(*height) == min_height)
                .count();
            let is_settled = statuses.list_answers().all(|(_, status)| status.has_state)
                && (lowest_count == heights.len() || lowest_count >= QUORUM_SIZE && poll_count > 0);
            // A node may claim an import that it does not make, so only verified heights are progress.
            poll_count = if heights > previous_heights {
                0
            } else {
                poll_count + 1
            };
            previous_heights = previous_heights.max(heights);
            let voter_count = statuses
                .list_answers()
                .filter(|(_, status)| status.is_voting)
                .count();
            if is_settled && !has_imported
                || poll_count >= self.max_poll_count
                || voter_count >= QUORUM_SIZE
            {
                return statuses;
            }
            self.endpoints.sleep_one_epoch().await;
        }
    }

    /// Sends the nodes with `indexes` the blocks after `height`, and returns whether any took one.
    async fn import_blocks(
        &self,
        chain: ChainId,
        sources: &[(Source, u64)],
        mut height: u64,
        indexes: &[u8],
    ) -> bool {
        let (mut run, mut has_imported) = (Vec::new(), false);
        loop {
            let mut segments = Vec::new();
            for &(source, max_height) in sources {
                if segments.is_empty() {
                    let end = max_height.min(height + WINDOW_HEIGHT_COUNT) + 1;
                    segments = self.fetch_segments(source, chain, height + 1, end).await;
                }
            }
            if segments.is_empty() {
                return has_imported;
            }
            let last_certified =
                (segments.iter()).rposition(|segment| segment.descendants.is_empty());
            for (index, segment) in segments.into_iter().enumerate() {
                height += segment.blocks.len() as u64;
                let is_certified = segment.descendants.is_empty();
                run.push(segment);
                if is_certified
                    && (Some(index) == last_certified
                        || get_encoded_size(&run) >= IMPORT_BYTE_COUNT)
                {
                    let request = RecoveryRequest::ImportBlocks(std::mem::take(&mut run));
                    let calls = (indexes.iter())
                        .map(|&index| self.call_node(chain, index, request.clone()));
                    if join_all(calls).await.iter().all(Result::is_err) {
                        return has_imported;
                    }
                    tracing::info!(%chain, height, ?indexes, "imported certified blocks");
                    has_imported = true;
                }
            }
        }
    }

    /// Returns verified, whole blocks of `source` from `first_height`, as far as it has them below `end`.
    async fn fetch_segments(
        &self,
        source: Source,
        chain: ChainId,
        first_height: u64,
        mut end: u64,
    ) -> Vec<Segment<Block>> {
        // A frame is a suffix of the requested heights, so this list is newest first.
        let mut segments = Vec::new();
        while end > first_height {
            let Ok(frame) = self
                .endpoints
                .fetch_frame(source, chain, first_height..end)
                .await
            else {
                return Vec::new();
            };
            let first_block = frame.first().and_then(|segment| segment.blocks.first());
            match first_block.map(|block| block.header.height) {
                Some(start) if (first_height..end).contains(&start) => {
                    segments.extend(frame.into_iter().rev());
                    end = start;
                }
                _ => {
                    segments.clear();
                    end = first_height + (end - first_height) / 2;
                }
            }
        }
        let mut height = first_height;
        let verify_segment = |segment: Segment<Block>| {
            let result = segment
                .verify(self.committees, chain, height)
                .inspect_err(|error| {
                    tracing::warn!(%source, height, %error, "cannot import a source's blocks");
                });
            let segment = result.ok()?.into_inner();
            height += segment.blocks.len() as u64;
            Some(segment)
        };
        segments
            .into_iter()
            .rev()
            .map_while(verify_segment)
            .collect()
    }
}
