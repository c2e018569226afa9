//! The audit of one chain.

use std::{collections::BTreeMap, time::Duration};

use rayon::prelude::*;
use shardnote_ledger::{
    ChainState, Citation, LedgerError, create_checkpoint, create_genesis_block, execute_block,
    execute_pruned_block, list_checkpoint_entries,
};
use shardnote_protocol::{
    block::{Block, Body},
    chain::ChainId,
    header::Header,
    recovery::{RecoveryEntry, RecoveryRecord},
    transaction::Transaction,
};

use crate::{AuditError, ChainReport, Context, StaleChain, Violation, source::Downloader};

/// The number of proofs that one thread verifies together.
const PROOF_BATCH_SIZE: usize = 128;
/// How far the chains may be ahead of the auditor's clock.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(600);

pub(crate) struct ChainAudit<'a> {
    context: &'a Context<'a>,
    downloader: Downloader<'a>,
    pub chain: ChainId,
    /// The state after the last valid block.
    pub state: ChainState,
    /// The greatest height of each other chain that an executed block cites.
    pub cited_heights: BTreeMap<ChainId, u64>,
    pub recovery_records: Vec<RecoveryRecord>,
    transaction_count: u64,
    /// Set by the first extension.
    min_end_height: Option<u64>,
    pruned_block_count: u64,
    failure: Option<Failure>,
}

/// Why a chain is not extended further.
enum Failure {
    Invalid(Violation),
    Stale { cause: String },
}

impl<'a> ChainAudit<'a> {
    pub fn new(
        context: &'a Context<'a>,
        chain: ChainId,
        downloader: Downloader<'a>,
    ) -> Result<Self, AuditError> {
        let failure = load_checkpoint(context, chain)?.map(Failure::Invalid);
        let executed = create_genesis_block(context.genesis, chain);
        context.workspace.save_block(&executed, &[])?;
        Ok(Self {
            context,
            downloader,
            chain,
            state: executed.state,
            cited_heights: BTreeMap::new(),
            recovery_records: Vec::new(),
            transaction_count: 0,
            min_end_height: None,
            pruned_block_count: 0,
            failure,
        })
    }

    /// Verifies blocks up to the first one that is at `min_height` or above and not older than
    /// the audit.
    pub fn extend_to(&mut self, min_height: u64) -> Result<(), AuditError> {
        if self.min_end_height.is_none() && self.failure.is_none() {
            self.min_end_height = Some(self.find_min_end_height()?);
        }
        self.verify_up_to(min_height.max(self.min_end_height.unwrap_or(0)))
    }

    /// Returns the height below which no timestamp can end the audit. An old block may be dated in
    /// the future, and the chain continues after it (rule BLOCK-2).
    fn find_min_end_height(&mut self) -> Result<u64, AuditError> {
        let options = self.context.options;
        let result = self.downloader.find_tip_height(options.stall_timeout);
        let Some(tip_height) = self.record_staleness(result) else {
            return Ok(0);
        };
        if options.covers_tips {
            self.verify_up_to(tip_height)?;
            // Only a later block shows that a chain whose tip is dated ahead has not stopped.
            let is_ahead = self.compute_lead_ms() > self.context.genesis.timing.epoch_ms;
            return Ok(tip_height + u64::from(is_ahead));
        }
        self.verify_up_to(0)?;
        if self.failure.is_some() {
            return Ok(0);
        }
        let result = self.find_uncorrected_height(tip_height);
        Ok(self.record_staleness(result).unwrap_or(0))
    }

    /// Returns the first height from the current one whose block is not older than the audit, and is
    /// followed by no earlier timestamp up to `tip_height`. Without one, it returns `tip_height`.
    fn find_uncorrected_height(&mut self, tip_height: u64) -> Result<u64, String> {
        let options = self.context.options;
        let mut height = self.state.header.height;
        let mut candidate = Some((height, self.state.header.context.timestamp_ms));
        while height < tip_height {
            for block in (self.downloader).download_blocks(height + 1, options.stall_timeout)? {
                let timestamp_ms = block.header.context.timestamp_ms;
                height = block.header.height;
                if candidate.is_none_or(|(_, candidate_ms)| timestamp_ms < candidate_ms) {
                    candidate = (timestamp_ms >= options.start_timestamp_ms)
                        .then_some((height, timestamp_ms));
                }
            }
        }
        Ok(candidate.map_or(tip_height, |(height, _)| height))
    }

    fn verify_up_to(&mut self, min_height: u64) -> Result<(), AuditError> {
        let options = self.context.options;
        let is_last = |header: &Header| {
            header.height >= min_height && header.context.timestamp_ms >= options.start_timestamp_ms
        };
        while self.failure.is_none() && !is_last(&self.state.header) {
            let start_height = self.state.header.height + 1;
            let result = (self.downloader).download_blocks(start_height, options.stall_timeout);
            if let Some(mut blocks) = self.record_staleness(result) {
                if let Some(index) = blocks.iter().position(|block| is_last(&block.header)) {
                    blocks.truncate(index + 1);
                }
                self.verify_blocks(&blocks)?;
            }
        }
        Ok(())
    }

    fn record_staleness<T>(&mut self, download: Result<T, String>) -> Option<T> {
        let record_failure = |answers| {
            let cause = format!("the chain has stalled or every gateway is stale: {answers}");
            self.failure = Some(Failure::Stale { cause });
        };
        download.map_err(record_failure).ok()
    }

    /// Returns how far the last verified block is dated ahead of the auditor's clock.
    fn compute_lead_ms(&self) -> u64 {
        let options = self.context.options;
        let now_ms = (options.get_time_ms)().max(options.start_timestamp_ms);
        (self.state.header.context.timestamp_ms).saturating_sub(now_ms)
    }

    pub fn get_violation(&self) -> Option<&Violation> {
        match &self.failure {
            Some(Failure::Invalid(violation)) => Some(violation),
            _ => None,
        }
    }

    pub fn get_staleness(&self) -> Option<StaleChain> {
        let lead_ms = self.compute_lead_ms();
        let cause = match &self.failure {
            Some(Failure::Stale { cause }) => cause.clone(),
            // The block may be of any age, so a gateway could be hiding later ones.
            None if u128::from(lead_ms) > MAX_CLOCK_ERROR.as_millis() => format!(
                "that block is dated lead_ms={lead_ms} ahead of the auditor's clock, so it does not show that the chain is current"
            ),
            _ => return None,
        };
        let header = &self.state.header;
        let start_timestamp_ms = self.context.options.start_timestamp_ms;
        Some(StaleChain {
            chain: self.chain,
            height: header.height,
            age_ms: start_timestamp_ms.saturating_sub(header.context.timestamp_ms),
            cause,
        })
    }

    pub fn build_report(&self) -> ChainReport {
        ChainReport {
            chain: self.chain,
            height: self.state.header.height,
            timestamp_ms: self.state.header.context.timestamp_ms,
            transaction_count: self.transaction_count,
            pruned_block_count: self.pruned_block_count,
        }
    }

    fn verify_blocks(&mut self, blocks: &[Block]) -> Result<(), AuditError> {
        let previous = self.build_report();
        let invalid_transaction = self.find_invalid_transaction(blocks);
        let valid_count = invalid_transaction
            .as_ref()
            .map_or(blocks.len(), |(index, _)| *index);
        let violation = self.execute_blocks(&blocks[..valid_count])?;
        self.failure = violation
            .or(invalid_transaction.map(|(_, violation)| violation))
            .map(Failure::Invalid);
        (self.context.options.report_progress)(
            self.state.header.height - previous.height,
            self.transaction_count - previous.transaction_count,
        );
        Ok(())
    }

    /// Rules TX-1 to TX-5. Returns the first invalid transaction with the index of its block.
    fn find_invalid_transaction(&self, blocks: &[Block]) -> Option<(usize, Violation)> {
        let Context {
            genesis, verifier, ..
        } = self.context;
        let chain = self.chain;
        let transactions: Vec<(usize, &Transaction)> = (blocks.iter().enumerate())
            .flat_map(|(index, block)| {
                let transactions = block.body.transactions().iter();
                transactions.map(move |transaction| (index, transaction.as_ref()))
            })
            .collect();
        transactions
            .par_chunks(PROOF_BATCH_SIZE)
            .find_map_first(|chunk| {
                let batch: Vec<_> = chunk.iter().map(|&(_, transaction)| transaction).collect();
                let mut results = chunk.iter().zip(verifier.verify_transactions(&batch));
                results.find_map(|(&(block_index, transaction), result)| {
                    let cause = result.err()?;
                    let violation = Violation::InvalidTransaction {
                        chain,
                        height: blocks[block_index].header.height,
                        id: transaction.effects.compute_id(genesis.id()),
                        cause,
                    };
                    Some((block_index, violation))
                })
            })
    }

    /// Applies `blocks` up to the first one that breaks a stateful rule.
    fn execute_blocks(&mut self, blocks: &[Block]) -> Result<Option<Violation>, AuditError> {
        let Context {
            genesis, workspace, ..
        } = self.context;
        let entries = workspace.get_entries(self.chain);
        for block in blocks {
            let result = match &block.body {
                Body::Pruned(body) => {
                    execute_pruned_block(genesis, &self.state, &entries, &block.header, body)
                }
                body => execute_block(genesis, &self.state, &entries, block).map(|executed| {
                    let headers = body
                        .list_cited_proofs()
                        .into_iter()
                        .map(|proof| &proof.header);
                    (executed, headers.map(Citation::from_header).collect())
                }),
            };
            let (executed, citations) = match result {
                Ok(result) => result,
                Err(LedgerError::Read(error)) => return Err(error.into()),
                Err(cause) => {
                    return Ok(Some(Violation::InvalidBlock {
                        chain: self.chain,
                        height: block.header.height,
                        cause,
                    }));
                }
            };
            if let Some(cited) = find_unreported_batch(&executed.state, &citations) {
                return Ok(Some(Violation::Fork {
                    chain: cited.chain,
                    height: cited.height,
                    citing_chain: self.chain,
                }));
            }
            workspace.save_block(&executed, &citations)?;
            // Rules REPORT-1 and MINT-1: the cited heights of each chain increase.
            (self.cited_heights).extend(citations.iter().map(|cited| (cited.chain, cited.height)));
            self.transaction_count += block.body.transactions().len() as u64;
            self.pruned_block_count += u64::from(block.body.is_pruned());
            if let Some(RecoveryEntry::Own(record)) = block.header.recovery_entry() {
                self.recovery_records.push(record.clone());
            }
            self.state = executed.state;
        }
        Ok(None)
    }
}

/// Rule PRUNE-3: returns a citation above its shard's reported height in `state`. The audit might never
/// reach that height, and would then not compare it.
fn find_unreported_batch<'a>(
    state: &ChainState,
    citations: &'a [Citation],
) -> Option<&'a Citation> {
    citations.iter().find(|cited| {
        let mut statuses = state.shard_statuses().iter();
        statuses.any(|status| {
            cited.chain == ChainId::Shard(status.shard) && cited.height > status.height
        })
    })
}

/// Rule GEN-3: loads the opening entries of a benchmark shard and checks their pinned hash.
fn load_checkpoint(context: &Context<'_>, chain: ChainId) -> Result<Option<Violation>, AuditError> {
    let ChainId::Shard(shard) = chain else {
        return Ok(None);
    };
    let Some(pinned) = &context.genesis.shards[usize::from(shard.0)].checkpoint else {
        return Ok(None);
    };
    (context.workspace).load_entries(chain, list_checkpoint_entries(context.genesis, chain))?;
    let expected = create_checkpoint(shard, pinned.nullifier_count, pinned.account_count);
    Ok((expected != *pinned).then_some(Violation::Checkpoint { chain }))
}
