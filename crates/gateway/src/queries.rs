//! The reads that only the holder of an archive can answer. Each may block.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_api::ApiError;
use shardnote_api::proto::Payload;
use shardnote_api::server::Priority;
use shardnote_api::service::decode_request;
use shardnote_history::SEGMENT_LIMIT;
use shardnote_pir::PayerCiphertext;
use shardnote_protocol::block::{Block, Body};
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::compact::CompactBlock;
use shardnote_protocol::encoding::encode;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::header::Header;
use shardnote_protocol::settlement::BatchHeader;
use shardnote_protocol::tree::{Group, GroupId};
use shardnote_store::ScanLimit;

use crate::archive::Archive;
use crate::batch_cache::BatchCache;
use crate::feed::{Batch, FeedBlock, FeedBuilder, list_outputs};
use crate::ledger::BatchBlock;
use crate::trees::{Trees, find_first_height};

/// Root blocks are small beside the outputs that they decide, so fewer bytes of them fill a segment.
const ROOT_SEGMENT_LIMIT: ScanLimit = ScanLimit {
    max_bytes: SEGMENT_LIMIT.max_bytes / 4,
    ..SEGMENT_LIMIT
};
/// A restore downloads one segment of headers for each step of its binary search.
const HEADER_SEGMENT_LIMIT: ScanLimit = ScanLimit {
    max_count: 32,
    ..SEGMENT_LIMIT
};

/// Bounds the answer to a [`LocalBatchesQuery`].
const MAX_LOCAL_OUTPUT_COUNT: u64 = 1 << 13;

/// Answers queries in the process that holds the archive.
#[derive(Clone)]
pub struct ArchiveReader {
    pub archive: Arc<Archive>,
    pub trees: Arc<Trees>,
    pub builder: FeedBuilder,
    pub batches: Arc<BatchCache>,
}

/// A read of one chain.
pub trait Query: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// Identifies the type in a request.
    const KIND: u8;
    const PRIORITY: Priority;
    type Answer: BorshSerialize + BorshDeserialize + Send + 'static;

    /// The archive of `reader` follows `chain`.
    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<Self::Answer, ApiError>;
}

/// The block at a height.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BlockQuery(pub u64);

impl Query for BlockQuery {
    const KIND: u8 = 0;
    const PRIORITY: Priority = Priority::Payment;
    type Answer = FeedBlock;

    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<FeedBlock, ApiError> {
        let history = reader.archive.get_history(chain);
        let block = require_record(history.read_block(self.0))?;
        let proof = require_record(history.read_header_proof(self.0))?;
        Ok(reader.builder.build_block(&block, proof))
    }
}

/// Complete groups of the chain's tree.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct GroupsQuery(pub Vec<GroupId>);

impl Query for GroupsQuery {
    const KIND: u8 = 1;
    const PRIORITY: Priority = Priority::Payment;
    type Answer = Vec<Group>;

    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<Vec<Group>, ApiError> {
        reader.trees.read_groups(chain, &self.0)
    }
}

/// The outputs of some batches of a shard.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OutputsQuery(pub Vec<BatchHeader>);

impl Query for OutputsQuery {
    const KIND: u8 = 2;
    const PRIORITY: Priority = Priority::Sync;
    type Answer = Vec<Vec<CompactOutput>>;

    fn answer(self, reader: &ArchiveReader, _: ChainId) -> Result<Self::Answer, ApiError> {
        require_record(
            self.0
                .iter()
                .map(|batch| reader.read_outputs(batch))
                .collect(),
        )
    }
}

/// Like [`OutputsQuery`], with the lookup keys and trees.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BatchesQuery(pub Vec<BatchHeader>);

impl Query for BatchesQuery {
    const KIND: u8 = 3;
    const PRIORITY: Priority = Priority::Wait;
    type Answer = Vec<Arc<Batch>>;

    fn answer(self, reader: &ArchiveReader, _: ChainId) -> Result<Self::Answer, ApiError> {
        let read_batch = |header| {
            reader.batches.get_or_build(header, || {
                let outputs = require_record(reader.read_outputs(header))?;
                Ok(reader.builder.build_batch(outputs, false))
            })
        };
        self.0.iter().map(read_batch).collect()
    }
}

/// The blocks of the first batches at `positions` of a shard's local tree. The answer ends with the batch
/// that exceeds `max_output_count`, or [`MAX_LOCAL_OUTPUT_COUNT`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LocalBatchesQuery {
    pub positions: Range<u64>,
    pub max_output_count: u64,
}

impl Query for LocalBatchesQuery {
    const KIND: u8 = 20;
    const PRIORITY: Priority = Priority::Sync;
    type Answer = Vec<BatchBlock>;

    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<Self::Answer, ApiError> {
        let (history, state) = (
            reader.archive.get_history(chain),
            reader.archive.get_state(chain),
        );
        require_record((self.positions.end <= state.frontier.leaf_count()).then_some(()))?;
        let read_block = |height| require_record(history.read_block(height));
        let (mut batches, mut output_count, mut next_height) = (Vec::new(), 0, None);
        for position in self.positions {
            let has_batch = |block: &Block| {
                (block.header.shard_summary())
                    .is_some_and(|(_, summary)| summary.batch_count > position)
            };
            // Under load, every block has a batch.
            let block = match next_height.map(read_block).transpose()?.filter(has_batch) {
                Some(block) => block,
                None => read_block(find_first_height(
                    next_height.unwrap_or(1)..state.height() + 1,
                    |height| read_block(height).map(|block| has_batch(&block)),
                )?)?,
            };
            let proof = require_record(history.read_header_proof(block.header.height))?;
            let outputs = require_record(list_outputs(&block))?;
            output_count += outputs.len() as u64;
            next_height = Some(block.header.height + 1);
            let header = require_record(block.header.batch_header())?;
            let build_batch = || Ok(reader.builder.build_batch(outputs, false));
            batches.push((
                Arc::new(reader.builder.build_block(&block, proof)),
                reader.batches.get_or_build(&header, build_batch)?,
            ));
            if output_count > self.max_output_count.min(MAX_LOCAL_OUTPUT_COUNT) {
                break;
            }
        }
        Ok(batches)
    }
}

/// The payer ciphertexts of the shard blocks at some heights.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PayerCiphertextsQuery(pub Vec<u64>);

impl Query for PayerCiphertextsQuery {
    const KIND: u8 = 4;
    const PRIORITY: Priority = Priority::Sync;
    type Answer = Vec<Vec<PayerCiphertext>>;

    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<Self::Answer, ApiError> {
        let read_ciphertexts = |height| {
            let block = require_record(reader.archive.get_history(chain).read_block(height))?;
            let transactions = block.body.transactions().iter();
            let outputs = transactions.flat_map(|transaction| &transaction.effects.outputs);
            Ok(outputs.map(|output| output.payer_ciphertext).collect())
        };
        self.0.into_iter().map(read_ciphertexts).collect()
    }
}

/// The root blocks from a height, for their conversion to compact epochs.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RootSegmentQuery(pub u64);

impl Query for RootSegmentQuery {
    const KIND: u8 = 5;
    const PRIORITY: Priority = Priority::Sync;
    type Answer = Segment<Block>;

    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<Self::Answer, ApiError> {
        require_record((reader.archive.get_history(chain)).read_segment(self.0, ROOT_SEGMENT_LIMIT))
    }
}

/// What a segment of one chain holds of each block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum SegmentForm {
    Blocks,
    Headers,
    CompactBlocks,
}

/// The encoded segment from a height, with its block count.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SegmentQuery(pub SegmentForm, pub u64);

impl Query for SegmentQuery {
    const KIND: u8 = 6;
    const PRIORITY: Priority = Priority::Sync;
    type Answer = (Vec<u8>, u64);

    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<Self::Answer, ApiError> {
        fn encode_segment<T: BorshSerialize>(segment: &Segment<T>) -> (Vec<u8>, u64) {
            (encode(segment), segment.blocks.len() as u64)
        }
        let (history, Self(form, start_height)) = (reader.archive.get_history(chain), self);
        let read_blocks = || require_record(history.read_segment(start_height, SEGMENT_LIMIT));
        Ok(match form {
            SegmentForm::Blocks => encode_segment(&read_blocks()?),
            SegmentForm::Headers => encode_segment(&require_record(
                history.read_headers(start_height, HEADER_SEGMENT_LIMIT),
            )?),
            SegmentForm::CompactBlocks => {
                let Segment {
                    blocks,
                    descendants,
                    certificate,
                } = read_blocks()?;
                let blocks = blocks.iter().filter_map(CompactBlock::from_block).collect();
                encode_segment(&Segment {
                    blocks,
                    descendants,
                    certificate,
                })
            }
        })
    }
}

/// The compressed frame with the newest blocks of some heights.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FrameQuery(pub Range<u64>);

impl Query for FrameQuery {
    const KIND: u8 = 7;
    const PRIORITY: Priority = Priority::Sync;
    type Answer = Vec<u8>;

    fn answer(self, reader: &ArchiveReader, chain: ChainId) -> Result<Vec<u8>, ApiError> {
        let frame = reader.archive.get_history(chain).read_frame(self.0);
        Ok(Payload::from_frame(&frame).data.into())
    }
}

/// Answers an encoded request of one kind. It may block.
type QueryHandler = fn(&ArchiveReader, &Payload) -> Result<Payload, ApiError>;

/// Returns the priority and the handler of the encoding of a [`Query::KIND`], a chain and a query.
pub fn find_query_handler(request: &Payload) -> Result<(Priority, QueryHandler), ApiError> {
    fn get_handler<Q: Query>() -> (Priority, QueryHandler) {
        (Q::PRIORITY, ArchiveReader::answer_query::<Q>)
    }
    // The first byte is the format version.
    Ok(match request.data.get(1).copied() {
        Some(BlockQuery::KIND) => get_handler::<BlockQuery>(),
        Some(GroupsQuery::KIND) => get_handler::<GroupsQuery>(),
        Some(OutputsQuery::KIND) => get_handler::<OutputsQuery>(),
        Some(BatchesQuery::KIND) => get_handler::<BatchesQuery>(),
        Some(LocalBatchesQuery::KIND) => get_handler::<LocalBatchesQuery>(),
        Some(PayerCiphertextsQuery::KIND) => get_handler::<PayerCiphertextsQuery>(),
        Some(RootSegmentQuery::KIND) => get_handler::<RootSegmentQuery>(),
        Some(SegmentQuery::KIND) => get_handler::<SegmentQuery>(),
        Some(FrameQuery::KIND) => get_handler::<FrameQuery>(),
        kind => {
            let detail = format!("no query has kind={kind:?}");
            return Err(ApiError::Rejected { detail });
        }
    })
}

impl ArchiveReader {
    fn answer_query<Q: Query>(&self, request: &Payload) -> Result<Payload, ApiError> {
        let (_, chain, query): (u8, ChainId, Q) = decode_request(request)?;
        require_record(self.archive.list_chains().find(|&other| other == chain))?;
        Ok(Payload::from_value(&query.answer(self, chain)?))
    }

    /// Reads the outputs of `batch` from its shard, or from its zone if the shard is cut off.
    fn read_outputs(&self, batch: &BatchHeader) -> Option<Vec<CompactOutput>> {
        let history = self.archive.get_history(ChainId::Shard(batch.source_shard));
        (history
            .read_block(batch.height)
            .as_ref()
            .and_then(list_outputs))
        .or_else(|| self.read_zone_outputs(batch))
    }

    fn read_zone_outputs(&self, batch: &BatchHeader) -> Option<Vec<CompactOutput>> {
        let shard = batch.source_shard;
        let zone = self.archive.genesis.get_parent(ChainId::Shard(shard))?;
        let history = self.archive.get_history(zone);
        let has_batch = |header: &Header| {
            let mut statuses = header.zone_summary()?.shards.iter();
            Some(statuses.any(|status| status.shard == shard && status.batch_count > batch.index))
        };
        // A process that is behind is asked again and again, so it must fail without reading a block.
        let state = self.archive.get_state(zone);
        has_batch(state.header.as_ref()?)?.then_some(())?;
        let check_height = |height| {
            (history
                .read_block(height)
                .and_then(|block| has_batch(&block.header)))
            .ok_or(())
        };
        let zone_height = find_first_height(1..state.height() + 1, check_height).ok()?;
        let (Body::Zone(reports) | Body::LegacyZone(reports)) =
            history.read_block(zone_height)?.body
        else {
            return None;
        };
        let source = (ChainId::Shard(shard), batch.height);
        let report = (reports.iter())
            .find(|report| (report.proof.header.chain, report.proof.header.height) == source)?;
        Some(report.outputs.clone())
    }
}

/// Unwraps a record below the newest height. A failure sends the client to another gateway.
pub fn require_record<T>(record: Option<T>) -> Result<T, ApiError> {
    record.ok_or_else(|| ApiError::NotFound {
        detail: "the gateway is still fetching a block that the answer needs".into(),
    })
}
