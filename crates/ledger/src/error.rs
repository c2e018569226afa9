//! Why an entry or a block is rejected.

use shardnote_protocol::{
    certificate::CertificateError,
    chain::{ChainId, ShardId},
    configuration::ConfigurationError,
    header::BlockVersion,
    note::Nullifier,
    transaction::TransactionError,
    tree::TreeFull,
};

use crate::entries::ReadError;

/// A broken rule of `docs/protocol.md`, or a failed read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    /// Not a verdict: the local store failed, so the caller must neither accept nor reject.
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Transaction(#[from] TransactionError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    TreeFull(#[from] TreeFull),
    /// [`ConfigurationError::Unknown`] is not a verdict either.
    #[error(transparent)]
    Configuration(#[from] ConfigurationError),
    #[error(
        "BLOCK-1: the block at height={height} differs from the result of executing its entries"
    )]
    BlockMismatch { height: u64 },
    #[error("BLOCK-1: this kind of entry does not belong on chain={chain}")]
    WrongTier { chain: ChainId },
    #[error(
        "BLOCK-2: timestamp_ms={timestamp_ms} is not after parent_timestamp_ms={parent_timestamp_ms}"
    )]
    TimestampNotIncreasing {
        timestamp_ms: u64,
        parent_timestamp_ms: u64,
    },
    #[error("BLOCK-3: the block has reached its limit of {limit} {unit}")]
    BlockFull { limit: usize, unit: &'static str },
    #[error("BLOCK-5: block_version={version} is below parent_version={parent_version}")]
    VersionDecreased {
        version: BlockVersion,
        parent_version: BlockVersion,
    },
    #[error("BLOCK-5: block_version={version} is not valid for this block of chain={chain}")]
    UnexpectedVersion {
        version: BlockVersion,
        chain: ChainId,
    },
    #[error("TX-6: the transaction is for shard={shard}, not for chain={chain}")]
    WrongShard { shard: ShardId, chain: ChainId },
    #[error("ANCHOR-1: anchor_height={anchor_height} is above the shard's height={height}")]
    FutureAnchor { anchor_height: u64, height: u64 },
    #[error(
        "ANCHOR-1: the anchor is not that of this shard's block at anchor_height={anchor_height}"
    )]
    WrongAnchor { anchor_height: u64 },
    #[error("ANCHOR-2: the anchor at anchor_height={anchor_height} has expired")]
    ExpiredAnchor { anchor_height: u64 },
    #[error("NULL-2: nullifier={nullifier:?} is already spent")]
    SpentNullifier { nullifier: Nullifier },
    #[error("CLEAR-1: nonce={nonce} is not the account's expected_nonce={expected_nonce}")]
    WrongNonce { nonce: u64, expected_nonce: u64 },
    #[error("CLEAR-2: the debit of amount={amount} exceeds the clear balance={balance}")]
    InsufficientBalance { amount: u64, balance: u64 },
    #[error(transparent)]
    Record(#[from] shardnote_protocol::recovery::RecordError),
    #[error("MINT-1: epoch={epoch} is not greater than minted_epoch={minted_epoch}")]
    EpochAlreadyMinted { epoch: u64, minted_epoch: u64 },
    #[error("MINT-1: the mint of epoch={epoch} is not the first entry of its block")]
    LateMint { epoch: u64 },
    #[error("REPORT-1: chain={child} is not a child of chain={chain}")]
    NotAChild { child: ChainId, chain: ChainId },
    #[error(
        "REPORT-1: height={height} of chain={child} is not above reported_height={reported_height}"
    )]
    StaleReport {
        child: ChainId,
        height: u64,
        reported_height: u64,
    },
    #[error(
        "REPORT-2: the batches of chain={child} do not continue at expected_index={expected_index}"
    )]
    BatchOutOfOrder { child: ChainId, expected_index: u64 },
    #[error("REPORT-3: the outputs are not those of the block of shard={shard} at height={height}")]
    OutputsMismatch { shard: ShardId, height: u64 },
    #[error("REPORT-4: the batch of shard={shard} at height={height} has an invalid {field}")]
    InvalidBatch {
        shard: ShardId,
        height: u64,
        field: &'static str,
    },
    #[error(
        "SEAL-1: elapsed_ms={elapsed_ms} is less than an epoch, and transfer_count={transfer_count} is too low for a seal before due_ms={due_ms}"
    )]
    SealNotDue {
        elapsed_ms: u64,
        transfer_count: u64,
        due_ms: u64,
    },
    #[error("SUPPLY-1: the clear balances of shard={shard} would exceed the supply")]
    ClearTotalExceedsSupply { shard: ShardId },
    #[error(
        "SUPPLY-2: clear_total={clear_total} and net_shielded={net_shielded} of shard={shard} do not sum to its opening total"
    )]
    ShardSupplyChanged {
        shard: ShardId,
        clear_total: u64,
        net_shielded: i64,
    },
    #[error("SUPPLY-3: the private pool would be negative: pool={pool}")]
    NegativePool { pool: i128 },
}
