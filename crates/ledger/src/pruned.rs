//! Executes a block whose reports or mint an archive has pruned.

use shardnote_protocol::{
    block::{Block, Body},
    chain::ChainId,
    digest::Digest,
    genesis::Genesis,
    header::{ChildProgress, Header, Seal, ShardStatus, Summary},
    pruning::{PrunedBody, PrunedRootBody},
    settlement::BatchHeader,
};

use crate::{
    BlockBuilder, ChainState, ExecutedBlock, LedgerError, StateReader,
    configuration::{StampBuilder, append_zone_children, execute_under_stamp},
    root::check_private_pool,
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
            Summary::Root(seal) => Some(Self::from_seal(header.height, seal, header)),
        }
    }

    /// Returns the citation that a pruned zone or root block makes of one of its batches.
    pub fn from_batch(batch: &BatchHeader) -> Self {
        Self {
            chain: ChainId::Shard(batch.source_shard),
            height: batch.height,
            digest: Digest::from_value("shardnote 1 cited batch", batch),
        }
    }

    fn from_status(status: &ShardStatus) -> Self {
        Self {
            chain: ChainId::Shard(status.shard),
            height: status.height,
            digest: Digest::from_value("shardnote 1 cited status", status),
        }
    }

    /// Omits an added shard without a report, because the root lists it before its zone does (rule CONFIG-3).
    fn from_zone(progress: &ChildProgress, shards: &[ShardStatus]) -> Self {
        let is_reported =
            |status: &&ShardStatus| **status != ShardStatus::create_unreported(status.shard);
        let shards = Vec::from_iter(shards.iter().filter(is_reported));
        Self {
            chain: progress.chain,
            height: progress.height,
            digest: Digest::from_value("shardnote 1 cited zone", &(progress, shards)),
        }
    }

    /// `header` is that of the seal or of a block that mints it, and has its stamp and offset.
    fn from_seal(epoch: u64, seal: &Seal, header: &Header) -> Self {
        let extension =
            (header.extension.as_ref()).map(|fields| (fields.stamp, fields.ledger_offset_ms));
        Self {
            chain: ChainId::Root,
            height: epoch,
            digest: match extension {
                None => Digest::from_value("shardnote 1 cited seal", seal),
                Some(fields) => Digest::from_value("shardnote 4 cited seal", &(seal, fields)),
            },
        }
    }
}

/// Rule PRUNE-3: `header` must be that of a block without entries on `parent`, after the batches,
/// the statuses or the seal that it claims are adopted. Masks and trees are computed again.
///
/// No certificate backs those claims, so the caller must compare each returned citation with
/// [`Citation::from_summary`] or [`Citation::from_batch`] of the block that it names.
pub fn execute_pruned_block(
    genesis: &Genesis,
    parent: &ChainState,
    reader: &dyn StateReader,
    header: &Header,
    body: &PrunedBody,
) -> Result<(ExecutedBlock, Vec<Citation>), LedgerError> {
    let rebuild = || rebuild_pruned_block(genesis, parent, reader, header, body);
    execute_under_stamp(genesis, &parent.header, rebuild)
}

fn rebuild_pruned_block(
    genesis: &Genesis,
    parent: &ChainState,
    reader: &dyn StateReader,
    header: &Header,
    body: &PrunedBody,
) -> Result<(ExecutedBlock, Vec<Citation>), LedgerError> {
    let mut state = parent.clone();
    let adopted_number = StampBuilder::new(genesis, &parent.header).find_adopted_number(header);
    if let Some(number) = adopted_number {
        append_zone_children(genesis, parent.header.chain, &mut state.data, number)?;
    }
    let previous_statuses = state.data.shards.clone();
    let block = Block {
        header: header.clone(),
        body: Body::Pruned(body.clone()),
    };
    let decisions = block.body.decisions();
    let batches = match header.zone_summary() {
        Some(summary) => summary.batches.clone(),
        None => decisions.iter().map(|decision| decision.batch).collect(),
    };
    let adopted_citations = match (body, &header.summary) {
        (PrunedBody::Shard { .. }, Summary::Shard(summary)) => Vec::from_iter(adopt_seal(
            &mut state,
            header,
            summary.minted_epoch,
            summary.minted_seal,
        )?),
        (PrunedBody::Zone { .. }, Summary::Zone(summary)) => {
            adopt_shard_statuses(genesis, &mut state, &summary.shards, &batches)?
        }
        (PrunedBody::Root(body) | PrunedBody::DecidedRoot(body, _), Summary::Root(_)) => {
            adopt_zones(genesis, &mut state, body, &batches)?
        }
        _ => {
            return Err(LedgerError::WrongTier {
                chain: header.chain,
            });
        }
    };
    check_batch_order(&previous_statuses, &state, &batches)?;
    let batch_citations = batches.iter().map(Citation::from_batch);
    let citations = batch_citations.chain(adopted_citations).collect();
    let mut builder =
        BlockBuilder::with_version(header.version, genesis, &state, reader, header.context)?;
    if let Some(number) = adopted_number {
        builder.adopt_configuration(number)?;
    }
    builder.adopt_batches(batches);
    builder
        .recovery
        .adopt_cited_branches(&parent.header, header);
    let mut executed = builder.finish()?;
    if header.chain == ChainId::Root {
        check_private_pool(header.version, state.shard_statuses())?;
    }
    let has_same_decisions = executed.block.body.decisions() == decisions;
    // `adopt_seal` has changed the header of `state`, and the pruned entries are unknown.
    executed.state.header.parent = parent.header.compute_digest();
    executed.state.header.body_digest = header.body_digest;
    if executed.state.header != *header || !has_same_decisions || !body.matches_header(header) {
        return Err(LedgerError::BlockMismatch {
            height: header.height,
        });
    }
    executed.block = block;
    Ok((executed, citations))
}

/// Rule REPORT-2: `batches` are exactly those that each shard has added from `previous_statuses` to `state`.
fn check_batch_order(
    previous_statuses: &[ShardStatus],
    state: &ChainState,
    batches: &[BatchHeader],
) -> Result<(), LedgerError> {
    let statuses = state.shard_statuses();
    let is_foreign =
        |batch: &&BatchHeader| (statuses.iter()).all(|status| status.shard != batch.source_shard);
    if let Some(batch) = batches.iter().find(is_foreign) {
        let (child, chain) = (ChainId::Shard(batch.source_shard), state.header.chain);
        return Err(LedgerError::NotAChild { child, chain });
    }
    for (previous, status) in previous_statuses.iter().zip(statuses) {
        let own_batches = (batches.iter()).filter(|batch| batch.source_shard == status.shard);
        let indexes = own_batches.map(|batch| batch.index);
        if status.batch_count < previous.batch_count
            || !indexes.eq(previous.batch_count..status.batch_count)
        {
            return Err(LedgerError::BatchOutOfOrder {
                child: ChainId::Shard(status.shard),
                expected_index: previous.batch_count,
            });
        }
    }
    Ok(())
}

/// Rule MINT-1, for the block with `header`.
fn adopt_seal(
    state: &mut ChainState,
    header: &Header,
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
    if epoch == minted_epoch {
        return Ok(None);
    }
    (summary.minted_epoch, summary.minted_seal) = (epoch, seal);
    if header.extension.is_some() {
        state.header.version = header.version;
        state.header.extension.clone_from(&header.extension);
    }
    Ok(Some(Citation::from_seal(epoch, &seal, header)))
}

/// Rules REPORT-1, REPORT-2 and SUPPLY-2 on a zone.
fn adopt_shard_statuses(
    genesis: &Genesis,
    state: &mut ChainState,
    statuses: &[ShardStatus],
    batches: &[BatchHeader],
) -> Result<Vec<Citation>, LedgerError> {
    let (chain, data) = (state.header.chain, &mut state.data);
    let mut citations = Vec::new();
    for status in statuses {
        if data.shards.contains(status) {
            continue;
        }
        let progress = status.progress();
        let own_batches = (batches.iter()).filter(|batch| batch.source_shard == status.shard);
        let child_index = data.check_progress(chain, &progress, own_batches.count())?;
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
    batches: &[BatchHeader],
) -> Result<Vec<Citation>, LedgerError> {
    let (chain, data) = (state.header.chain, &mut state.data);
    let mut citations = Vec::new();
    for progress in &body.zones {
        if data.children.contains(progress) {
            continue;
        }
        let own_batches = batches.iter().filter(|batch| {
            genesis.get_parent(ChainId::Shard(batch.source_shard)) == Some(progress.chain)
        });
        let child_index = data.check_progress(chain, progress, own_batches.count())?;
        data.children[child_index] = *progress;
        let mut statuses = Vec::new();
        for (recorded, reported) in data.shards.iter_mut().zip(&body.shards) {
            let child = ChainId::Shard(recorded.shard);
            if genesis.get_parent(child) != Some(progress.chain) {
                continue;
            }
            if reported.shard != recorded.shard {
                let (child, chain) = (ChainId::Shard(reported.shard), progress.chain);
                return Err(LedgerError::NotAChild { child, chain });
            }
            check_shard_supply(genesis, reported)?;
            *recorded = *reported;
            statuses.push(*reported);
        }
        citations.push(Citation::from_zone(progress, &statuses));
    }
    Ok(citations)
}
