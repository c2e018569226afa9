//! What ingest derives once from each verified block, and sends to all of its operator's processes.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_api::proto::Payload;
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{HeaderProof, Segment};
use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_protocol::compact::NetworkStatus;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::settlement::Decision;
use shardnote_protocol::tag::LookupKey;
use shardnote_protocol::transaction::{Effects, Transaction, TransactionId};
use shardnote_protocol::tree::{BatchTree, Group, GroupId};

use crate::archive::ChainState;
use crate::lookup_keys::LookupKeyCache;

/// An update has at most this many of a segment's blocks, because the header proofs of a segment
/// grow with the square of its length. Readers fetch the others when they need them. A full segment of
/// a shard at the peak has fewer, so a late ingest process causes no query.
const MAX_UPDATE_BLOCK_COUNT: usize = 32;

/// The news of one chain. It does not depend on earlier updates, so a receiver may skip any.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FeedUpdate {
    pub chain: ChainId,
    /// The chain after the update.
    pub state: Arc<ChainState>,
    pub contents: UpdateContents,
    /// The tree groups that the new blocks complete.
    pub groups: Vec<(GroupId, Group)>,
}

/// Precedes each encoded update, so that a receiver decodes only the first copy.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct UpdateHeader {
    pub chain: ChainId,
    /// Unlike the height, it also grows across a recovery.
    pub view: u64,
    pub timestamp_ms: u64,
}

/// The part of an update that depends only on its blocks.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct UpdateContents {
    /// The newest of the new blocks, each with its batch.
    pub blocks: Vec<(Arc<FeedBlock>, Option<Arc<Batch>>)>,
    /// One for each new block.
    pub records: Vec<BlockRecord>,
}

/// A block without its proofs and outputs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct FeedBlock {
    pub proof: HeaderProof,
    /// Empty unless it is a shard block.
    pub transactions: Vec<TransactionEntry>,
    /// `None` unless it is a root block.
    pub status: Option<NetworkStatus>,
    /// Empty unless it is a root block.
    pub decisions: Vec<Decision>,
}

/// Identifies a transaction and locates its outputs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct TransactionEntry {
    /// See [`compute_fingerprint`].
    pub fingerprint: Option<u64>,
    pub id: TransactionId,
    pub output_count: u16,
}

/// What the statistics need of a block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    pub height: u64,
    pub timestamp_ms: u64,
    pub transaction_count: u64,
    pub minted_epoch: u64,
    pub decisions: Vec<Decision>,
}

/// The outputs of one shard block.
#[derive(Clone, Default)]
pub struct Batch {
    pub outputs: Vec<CompactOutput>,
    /// One for each output. It is empty on a gateway that serves no light wallet.
    pub lookup_keys: Vec<Option<LookupKey>>,
    tree: OnceLock<BatchTree>,
}

/// Converts blocks. Its methods may block.
#[derive(Clone)]
pub struct FeedBuilder {
    pub network_id: NetworkId,
    /// Tag recovery takes much of the time, and only an operator needs it.
    pub lookup_keys: Option<Arc<LookupKeyCache>>,
}

impl FeedBuilder {
    /// Converts the blocks of `segment` above `known_height`.
    pub fn build_contents(&self, segment: &Segment<Block>, known_height: u64) -> UpdateContents {
        let blocks = segment.blocks.iter().enumerate();
        let new_blocks =
            Vec::from_iter(blocks.filter(|(_, block)| block.header.height > known_height));
        let convert_block = |&(index, block): &(usize, &Block)| {
            let proof = segment.get_header_proof(index)?;
            let batch =
                list_outputs(block).map(|outputs| Arc::new(self.build_batch(outputs, true)));
            Some((Arc::new(self.build_block(block, proof)), batch))
        };
        let skipped_count = new_blocks.len().saturating_sub(MAX_UPDATE_BLOCK_COUNT);
        UpdateContents {
            blocks: Vec::from_iter(new_blocks[skipped_count..].iter().filter_map(convert_block)),
            records: Vec::from_iter(new_blocks.iter().map(|(_, block)| BlockRecord::new(block))),
        }
    }

    pub fn build_block(&self, block: &Block, proof: HeaderProof) -> FeedBlock {
        let build_entry = |transaction: &Arc<Transaction>| TransactionEntry {
            fingerprint: compute_fingerprint(&transaction.effects),
            id: transaction.effects.compute_id(&self.network_id),
            output_count: transaction.effects.outputs.len() as u16,
        };
        let is_root = proof.header.chain == ChainId::Root;
        FeedBlock {
            transactions: block.body.transactions().iter().map(build_entry).collect(),
            status: is_root
                .then(|| NetworkStatus::from_body(proof.clone(), &block.body))
                .flatten(),
            decisions: block.body.decisions().to_vec(),
            proof,
        }
    }

    /// `outputs` are those of a certified batch.
    pub fn build_batch(&self, mut outputs: Vec<CompactOutput>, is_new_block: bool) -> Batch {
        outputs.shrink_to_fit();
        Batch {
            lookup_keys: (self.lookup_keys.as_ref()).map_or_else(Vec::new, |cache| {
                cache.recover_keys(&outputs, is_new_block).to_vec()
            }),
            outputs,
            tree: OnceLock::new(),
        }
    }
}

/// Returns the outputs of a shard block, unless it has none.
pub fn list_outputs(block: &Block) -> Option<Vec<CompactOutput>> {
    let transactions = block.body.transactions().iter();
    let outputs = transactions.flat_map(|transaction| &transaction.effects.outputs);
    Some(Vec::from_iter(outputs.map(|output| output.compact.clone())))
        .filter(|outputs| !outputs.is_empty())
}

/// Returns 8 bytes of the first nullifier of `effects`, if it has one.
pub fn compute_fingerprint(effects: &Effects) -> Option<u64> {
    let bytes = effects.nullifiers.first()?.0.to_bytes();
    bytes.first_chunk().copied().map(u64::from_le_bytes)
}

impl FeedUpdate {
    /// Returns an update with only the `state` of `chain`.
    pub fn from_state(chain: ChainId, state: Arc<ChainState>) -> Self {
        Self {
            chain,
            state,
            contents: UpdateContents::default(),
            groups: Vec::new(),
        }
    }

    /// Encodes an [`UpdateHeader`] and the update. It hashes the batch trees, so it may block.
    pub fn to_payload(&self) -> Payload {
        let context = self.state.header.as_ref().map(|header| &header.context);
        let (view, timestamp_ms) =
            context.map_or((0, 0), |context| (context.view, context.timestamp_ms));
        Payload::from_value(&(
            UpdateHeader {
                chain: self.chain,
                view,
                timestamp_ms,
            },
            self,
        ))
    }
}

impl BlockRecord {
    pub fn new(Block { header, body }: &Block) -> Self {
        Self {
            height: header.height,
            timestamp_ms: header.context.timestamp_ms,
            transaction_count: body.transactions().len() as u64,
            minted_epoch: (header.shard_summary()).map_or(0, |(_, summary)| summary.minted_epoch),
            decisions: body.decisions().to_vec(),
        }
    }
}

impl Batch {
    /// Returns its memory, with that of its tree.
    pub fn estimate_byte_count(&self) -> usize {
        const SMALLEST_TREE_BYTE_COUNT: usize = 768;
        /// An output's tree nodes take less than 48 bytes.
        const OUTPUT_BYTE_COUNT: usize = size_of::<(CompactOutput, Option<LookupKey>)>() + 48;
        SMALLEST_TREE_BYTE_COUNT + self.outputs.len() * OUTPUT_BYTE_COUNT
    }

    /// Tells whether [`Self::tree`] returns without hashing.
    pub fn has_tree(&self) -> bool {
        self.tree.get().is_some()
    }

    /// Returns the tree over the commitments. The first call in the ingest process hashes it.
    pub fn tree(&self) -> &BatchTree {
        let list_commitments = || {
            self.outputs
                .iter()
                .map(|output| output.commitment)
                .collect()
        };
        self.tree.get_or_init(|| BatchTree::new(list_commitments()))
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (&self.outputs, &self.lookup_keys, self.tree()).serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (mut outputs, lookup_keys, tree) =
            <(Vec<_>, _, BatchTree)>::deserialize_reader(reader)?;
        // Borsh distrusts the length, so the vector has grown by doubling.
        outputs.shrink_to_fit();
        let tree = OnceLock::from(tree);
        Ok(Self {
            outputs,
            lookup_keys,
            tree,
        })
    }
}
