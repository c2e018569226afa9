//! Executes a block whose reports or mint an archive has pruned.

use shardnote_protocol::{
    block::{Block, Body},
    chain::ChainId,
    digest::Digest,
    genesis::Genesis,
    header::{ChildProgress, Header, Seal, ShardStatus, Summary},
    pruning::{PrunedBody, PrunedRootBody},
};

use crate::{
    BlockBuilder, ChainState, ExecutedBlock, LedgerError, StateReader, root::check_private_pool,
    zone::check_shard_supply,
};

/// What a block claims about one block of another chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Citation {
    pub chain: ChainId,
    pub height: u64,
    /// The digest of the cited header, or of the part of it that a pruned block keeps.
    pub digest: Digest,
}

impl Citation {
    /// Returns the citation that a report or a mint of `header` makes.
    pub fn from_header(header: &Header) -> Self {
        Self {
            chain: header.chain,
            height: header.height,
            digest: header.compute_digest(),
        }
    }

    /// Returns that citation after the citing block is pruned. `None` if `header` is malformed.
    pub fn from_summary(header: &Header) -> Option<Self> {
        match &header.summary {
            Summary::Shard(_) => header.shard_status().as_ref().map(Self::from_status),
            Summary::Zone(summary) => {
                let progress = ChildProgress {
                    chain: header.chain,
                    height: header.height,
                    batch_count: summary.batch_count,
                };
                Some(Self::from_zone(&progress, &summary.shards))
            }
            Summary::Root(seal) => Some(Self::from_seal(header.height, seal)),
        }
    }

    fn from_status(status: &ShardStatus) -> Self {
        Self {
            chain: ChainId::Shard(status.shard),
            height: status.height,
            digest: Digest::from_value("shardnote 1 cited status", status),
        }
    }

    fn from_zone(progress: &ChildProgress, shards: &[ShardStatus]) -> Self {
        Self {
            chain: progress.chain,
            height: progress.height,
            digest: Digest::from_value("shardnote 1 cited zone", &(progress, shards)),
        }
    }

    fn from_seal(epoch: u64, seal: &Seal) -> Self {
        Self {
            chain: ChainId::Root,
            height: epoch,
            digest: Digest::from_value("shardnote 1 cited seal", seal),
        }
    }
}

/// Rule PRUNE-3: `header` must be that of an empty block on `parent`, after the statuses or the
/// seal that it claims are adopted.
///
/// No certificate backs those claims, so the caller must compare each returned citation with
/// [`Citation::from_summary`] of the block that it names.
pub fn execute_pruned_block(
    genesis: &Genesis,
    parent: &ChainState,
    reader: &dyn StateReader,
    header: &Header,
    body: &PrunedBody,
) -> Result<(ExecutedBlock, Vec<Citation>), LedgerError> {
    let mut state = parent.clone();
    let citations = match (body, &header.summary) {
        (PrunedBody::Shard { .. }, Summary::Shard(summary)) => Vec::from_iter(adopt_seal(
            &mut state,
            summary.minted_epoch,
            summary.minted_seal,
        )?),
        (PrunedBody::Zone { .. }, Summary::Zone(summary)) => {
            adopt_shard_statuses(genesis, &mut state, &summary.shards)?
        }
        (PrunedBody::Root(body), Summary::Root(_)) => adopt_zones(genesis, &mut state, body)?,
        _ => {
            return Err(LedgerError::WrongTier {
                chain: header.chain,
            });
        }
    };
    let mut executed =
        BlockBuilder::with_version(header.version, genesis, &state, reader, header.context)?
            .finish()?;
    if header.chain == ChainId::Root {
        check_private_pool(header.version, state.shard_statuses())?;
    }
    // `adopt_seal` has changed the header of `state`, and the pruned entries are unknown.
    executed.state.header.parent = parent.header.compute_digest();
    executed.state.header.body_digest = header.body_digest;
    if executed.state.header != *header || !body.matches_header(header) {
        return Err(LedgerError::BlockMismatch {
            height: header.height,
        });
    }
    executed.block = Block {
        header: header.clone(),
        body: Body::Pruned(body.clone()),
    };
    Ok((executed, citations))
}

/// Rule MINT-1.
fn adopt_seal(
    state: &mut ChainState,
    epoch: u64,
    seal: Seal,
) -> Result<Option<Citation>, LedgerError> {
    let chain = state.header.chain;
    let Summary::Shard(summary) = &mut state.header.summary else {
        return Err(LedgerError::WrongTier { chain });
    };
    let minted_epoch = summary.minted_epoch;
    if epoch < minted_epoch {
        return Err(LedgerError::EpochAlreadyMinted {
            epoch,
            minted_epoch,
        });
    }
    Ok((epoch > minted_epoch).then(|| {
        (summary.minted_epoch, summary.minted_seal) = (epoch, seal);
        Citation::from_seal(epoch, &seal)
    }))
}

/// Rules REPORT-1, REPORT-2 and SUPPLY-2 on a zone.
fn adopt_shard_statuses(
    genesis: &Genesis,
    state: &mut ChainState,
    statuses: &[ShardStatus],
) -> Result<Vec<Citation>, LedgerError> {
    let (chain, data) = (state.header.chain, &mut state.data);
    let mut citations = Vec::new();
    for status in statuses {
        if data.shards.contains(status) {
            continue;
        }
        let progress = status.progress();
        let child_index = data.check_progress(chain, &progress, 0)?;
        check_shard_supply(genesis, status)?;
        (data.children[child_index], data.shards[child_index]) = (progress, *status);
        citations.push(Citation::from_status(status));
    }
    Ok(citations)
}

/// Rules REPORT-1, REPORT-2 and SUPPLY-2 on the root.
fn adopt_zones(
    genesis: &Genesis,
    state: &mut ChainState,
    body: &PrunedRootBody,
) -> Result<Vec<Citation>, LedgerError> {
    let (chain, data) = (state.header.chain, &mut state.data);
    let mut citations = Vec::new();
    for progress in &body.zones {
        if data.children.contains(progress) {
            continue;
        }
        let child_index = data.check_progress(chain, progress, 0)?;
        data.children[child_index] = *progress;
        let mut statuses = Vec::new();
        for (recorded, reported) in data.shards.iter_mut().zip(&body.shards) {
            let child = ChainId::Shard(recorded.shard);
            if genesis.get_parent(child) != Some(progress.chain) {
                continue;
            }
            if (reported.shard, reported.batch_count) != (recorded.shard, recorded.batch_count) {
                return Err(LedgerError::BatchOutOfOrder {
                    child,
                    expected_index: recorded.batch_count,
                });
            }
            check_shard_supply(genesis, reported)?;
            *recorded = *reported;
            statuses.push(*reported);
        }
        citations.push(Citation::from_zone(progress, &statuses));
    }
    Ok(citations)
}
