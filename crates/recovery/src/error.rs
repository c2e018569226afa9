//! Why a step of a recovery has not succeeded.

use std::fmt::Display;

use shardnote_protocol::{
    certificate::CertificateError,
    chain::ChainId,
    genesis::QUORUM_SIZE,
    recovery::{RecordError, Source, UnknownCause},
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("the network has no chain={chain}")]
    UnknownChain { chain: ChainId },
    #[error("voter_count={voter_count} nodes of chain={chain} vote, so it needs no recovery")]
    ChainIsRunning { chain: ChainId, voter_count: usize },
    #[error(
        "only node_count={node_count} nodes of chain={chain} answer and have its newest block; {QUORUM_SIZE} must. Start them, and wait until they have caught up"
    )]
    TooFewNodes { chain: ChainId, node_count: usize },
    #[error(
        "no source supplies the first blocks of chain={chain}. Restore a node's data directory, or pass a backup"
    )]
    NoBlock { chain: ChainId },
    #[error("chain={citing_chain} refuses the record: {cause}")]
    Unacceptable {
        citing_chain: ChainId,
        cause: RecordError,
    },
    #[error(
        "the block at height={height} cites a branch that a record of applied_chain={applied_chain} has abandoned, so an earlier record has abandoned that block too. Empty the data directories that hold it, and propose again"
    )]
    AbandonedCitation { applied_chain: ChainId, height: u64 },
    #[error(
        "the proposal and the sources differ in the last record of applied_chain={applied_chain}. Propose again"
    )]
    OtherInheritance { applied_chain: ChainId },
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(
        "a source has a later block at height={height}, above base_height={base_height} or on another branch. Propose again"
    )]
    LaterBlock { height: u64, base_height: u64 },
    #[error(
        "these sources may hold saved payments that the record would undo: {}. Repair them and propose again, or accept that loss for each cause",
        join_items(sources.iter().map(|(source, cause)| format!("{source} ({})", cause.name())))
    )]
    UnknownSources {
        sources: Vec<(Source, UnknownCause)>,
    },
    #[error(
        "a record of chain={chain} cannot follow that of record_chain={record_chain}; only that of a zone or a shard follows the root's signed one"
    )]
    NoRootRecord {
        chain: ChainId,
        record_chain: ChainId,
    },
    #[error("the key has no seat in chain={chain}")]
    NoSeat { chain: ChainId },
    #[error("node={node} refuses: {cause}")]
    Refused { node: Source, cause: String },
    #[error(
        "only the seats with signer_indexes={signer_indexes:?} have signed this record and answer; {QUORUM_SIZE} must"
    )]
    TooFewSigners { signer_indexes: Vec<u8> },
    #[error(
        "the seats with signer_indexes={signer_indexes:?} have signed this record; those with silent_indexes={silent_indexes:?} do not answer, and may have signed or applied it. Keep the proposal, start them or let other nodes sign, and repeat the command"
    )]
    SilentSeats {
        signer_indexes: Vec<u8>,
        silent_indexes: Vec<u8>,
    },
    #[error(
        "these chains have not accepted the record yet: {}. Each of them and its zone must be running, or for the root's record have signed one that follows it; repeat the command then",
        join_items(chains)
    )]
    NotAccepted { chains: Vec<ChainId> },
    #[error(
        "only vote_count={vote_count} signers have voted for the record's block; {QUORUM_SIZE} must: {}",
        join_items(refusals)
    )]
    TooFewVotes {
        vote_count: usize,
        refusals: Vec<String>,
    },
    #[error(
        "chain={chain} makes no new block. {QUORUM_SIZE} nodes with intact logs, such as the signers of its record, must run"
    )]
    NotResumed { chain: ChainId },
    #[error(
        "chain={chain} is stopped, because lost_log_count={lost_log_count} nodes have lost their logs since its last record. Propose again"
    )]
    LostLogs {
        chain: ChainId,
        lost_log_count: usize,
    },
}

fn join_items(items: impl IntoIterator<Item = impl Display>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}
