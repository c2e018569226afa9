//! The audit of one chain.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use rayon::prelude::*;
use shardnote_ledger::{
    ChainState, Citation, ExecutedBlock, LedgerError, create_checkpoint, create_genesis_block,
    execute_block, execute_pruned_block, list_checkpoint_entries,
};
use shardnote_protocol::{
    block::{Block, Body},
    chain::ChainId,
    header::Header,
    recovery::{RecordSummary, RecoveryEntry},
    transaction::Transaction,
};

use crate::{
    AppliedRecord, AuditError, AuditOptions, Context, Violation,
    source::{Downloader, POLL_INTERVAL},
    workspace::{PendingCitation, VerifiedChain},
};

/// The number of proofs that one thread verifies together.
const PROOF_BATCH_SIZE: usize = 128;

pub(crate) struct ChainAudit<'a> {
    context: &'a Context<'a>,
    downloader: Downloader<'a>,
    pub chain: ChainId,
    progress: ChainProgress,
    /// Whether an extension has reached the audit's start time or failed to.
    has_started: bool,
}

/// What the audit of one chain has verified and found.
#[derive(Clone)]
pub(crate) struct ChainProgress {
    pub verified: VerifiedChain,
    pub new_transaction_count: u64,
    /// Of the block after `verified`.
    pub violation: Option<Violation>,
    /// What the sources have answered instead of the next block.
    pub download_failure: Option<String>,
    /// The record with which the chain continues on another branch than `verified`.
    pub abandoning_record: Option<RecordSummary>,
}

impl ChainProgress {
    pub fn header(&self) -> &Header {
        &self.verified.state.header
    }

    /// Returns the greatest height of each other chain that the verified blocks have recorded or minted.
    pub fn list_cited_heights(&self) -> impl Iterator<Item = (ChainId, u64)> {
        let state = &self.verified.state;
        let children = (state.children().iter()).map(|child| (child.chain, child.height));
        let shards = (state.shard_statuses().iter())
            .map(|status| (ChainId::Shard(status.shard), status.height));
        let root = (state.header.shard_status()).map(|status| (ChainId::Root, status.minted_epoch));
        children.chain(shards).chain(root)
    }

    /// Returns how far the last verified block is dated ahead of the auditor's clock.
    pub fn compute_lead_ms(&self, options: &AuditOptions<'_>) -> u64 {
        let now_ms = (options.get_time_ms)().max(options.start_timestamp_ms);
        self.header().context.timestamp_ms.saturating_sub(now_ms)
    }
}

impl<'a> ChainAudit<'a> {
    /// Resumes `chain` from the workspace, or starts it at block 0.
    pub fn open(
        context: &'a Context<'a>,
        chain: ChainId,
        chain_index: usize,
    ) -> Result<Self, AuditError> {
        let (verified, violation) = match context.workspace.read_chain(chain)? {
            Some(verified) => (verified, None),
            None => start_chain(context, chain)?,
        };
        let audit = Self {
            context,
            downloader: Downloader::new(
                context.committees,
                chain,
                context.sources,
                chain_index,
                context.options.get_time_ms,
            ),
            chain,
            progress: ChainProgress {
                verified,
                new_transaction_count: 0,
                violation,
                download_failure: None,
                abandoning_record: None,
            },
            has_started: false,
        };
        audit.publish_progress();
        Ok(audit)
    }

    /// Tells whether [`Self::extend_chain`] has anything to do.
    pub fn needs_extension(&self, cited_height: u64) -> bool {
        self.can_extend() && (!self.has_started || self.progress.header().height < cited_height)
    }

    /// The first call verifies blocks up to the audit's start time, or follows the chain. Each later one
    /// verifies one segment towards `cited_height`, which a faulty chain may have invented.
    pub fn extend_chain(&mut self, cited_height: u64) -> Result<(), AuditError> {
        if std::mem::replace(&mut self.has_started, true) {
            self.verify_segment(cited_height)
        } else if self.context.is_following {
            self.follow_chain()
        } else {
            let min_end_height = self.find_min_end_height()?;
            self.verify_up_to(min_end_height)
        }
    }

    fn can_extend(&self) -> bool {
        let progress = &self.progress;
        progress.violation.is_none()
            && progress.abandoning_record.is_none()
            && (self.context.is_following || progress.download_failure.is_none())
            && !self.context.is_stopping.load(Ordering::Relaxed)
    }

    fn publish_progress(&self) {
        let progress = self.progress.clone();
        self.context.lock_progress().insert(self.chain, progress);
    }

    fn follow_chain(&mut self) -> Result<(), AuditError> {
        // The tips show which sources have an abandoned branch. Without any, the first poll fails too.
        let tips = (self.downloader).list_tips(self.progress.header(), Duration::ZERO);
        (tips.iter().flatten()).for_each(|tip| self.check_branch(tip, false));
        while self.can_extend() {
            let start_time = Instant::now();
            let result = (self.downloader).poll_blocks(self.progress.header());
            let blocks = self.record_download(result);
            if let Some(blocks) = &blocks {
                self.verify_blocks(blocks)?;
            } else if let Some(tip) = self.downloader.poll_tip(self.progress.header()) {
                self.check_branch(&tip, false);
            }
            let age_ms = ((self.context.options.get_time_ms)())
                .saturating_sub(self.progress.header().context.timestamp_ms);
            // At the tip, a pause collects proofs for full batches, and spares the gateways.
            if blocks.is_none() || age_ms < self.context.genesis.timing.epoch_ms {
                std::thread::sleep(POLL_INTERVAL.saturating_sub(start_time.elapsed()));
            }
        }
        Ok(())
    }

    /// Returns the height below which no timestamp can end the audit. An old block may be dated in
    /// the future, and the chain continues after it (rule BLOCK-2).
    fn find_min_end_height(&mut self) -> Result<u64, AuditError> {
        let options = self.context.options;
        let result = (self.downloader).list_tips(self.progress.header(), options.stall_timeout);
        let Some(tips) = self.record_download(result) else {
            return Ok(0);
        };
        tips.iter().for_each(|tip| self.check_branch(tip, false));
        let tip_height = tips.iter().map(|tip| tip.height).fold(0, u64::max);
        if options.covers_tips {
            self.verify_up_to(tip_height)?;
            // Only a later block shows that a chain whose tip is dated ahead has not stopped.
            let is_ahead =
                self.progress.compute_lead_ms(options) > self.context.genesis.timing.epoch_ms;
            return Ok(tip_height + u64::from(is_ahead));
        }
        self.verify_up_to(0)?;
        if !self.can_extend() {
            return Ok(0);
        }
        let result = self.find_uncorrected_height(tip_height);
        Ok(self.record_download(result).unwrap_or(0))
    }

    /// Returns the first height from the current one whose block is not older than the audit, and is
    /// followed by no earlier timestamp up to `tip_height`. Without one, it returns `tip_height`.
    fn find_uncorrected_height(&mut self, tip_height: u64) -> Result<u64, String> {
        let options = self.context.options;
        let mut height = self.progress.header().height;
        let mut candidate = Some((height, self.progress.header().context.timestamp_ms));
        while height < tip_height {
            for block in (self.downloader).download_blocks(
                self.progress.header(),
                height + 1,
                options.stall_timeout,
            )? {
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

    /// Verifies blocks up to the first one that is at `min_height` or above and not older than the audit.
    fn verify_up_to(&mut self, min_height: u64) -> Result<(), AuditError> {
        while self.can_extend() && !self.is_last(self.progress.header(), min_height) {
            self.verify_segment(min_height)?;
        }
        Ok(())
    }

    fn is_last(&self, header: &Header, min_height: u64) -> bool {
        header.height >= min_height
            && header.context.timestamp_ms >= self.context.options.start_timestamp_ms
    }

    fn verify_segment(&mut self, min_height: u64) -> Result<(), AuditError> {
        let start_height = self.progress.header().height + 1;
        let timeout = self.context.options.stall_timeout;
        let result = self
            .downloader
            .download_blocks(self.progress.header(), start_height, timeout);
        let Some(blocks) = self.record_download(result) else {
            return Ok(());
        };
        let last_index = (blocks.iter()).position(|block| self.is_last(&block.header, min_height));
        self.verify_blocks(&blocks[..last_index.map_or(blocks.len(), |index| index + 1)])
    }

    fn record_download<T>(&mut self, download: Result<T, String>) -> Option<T> {
        self.progress.download_failure = download.as_ref().err().cloned();
        if download.is_err() {
            self.publish_progress();
        }
        download.ok()
    }

    /// Rules RESTART-2 and RESTART-4: ends the audit of this branch if that of the certified `header` replaces it.
    /// If the audit has already restarted for a record that abandons the head, a conflict is a violation.
    fn check_branch(&mut self, header: &Header, has_conflict: bool) {
        let (head, now_ms) = (self.progress.header(), (self.context.options.get_time_ms)());
        if header.replaces_branch(head, has_conflict, now_ms)
            && !(self.context.committees).is_abandoned(self.chain, head.context.view)
        {
            self.progress.abandoning_record = header.last_record().cloned();
            self.publish_progress();
        }
    }

    fn verify_blocks(&mut self, blocks: &[Block]) -> Result<(), AuditError> {
        let head = self.progress.header();
        let (previous_height, previous_count) = (head.height, self.progress.new_transaction_count);
        if let Some(block) =
            (blocks.first()).filter(|block| block.header.parent != head.compute_digest())
        {
            self.check_branch(&block.header, true);
        }
        if self.progress.abandoning_record.is_none() {
            let (valid_count, invalid_transaction) = self.find_invalid_transaction(blocks).unzip();
            let valid_blocks = &blocks[..valid_count.unwrap_or(blocks.len())];
            self.progress.violation = self.execute_blocks(valid_blocks)?.or(invalid_transaction);
        }
        self.publish_progress();
        (self.context.options.report_progress)(
            self.progress.header().height - previous_height,
            self.progress.new_transaction_count - previous_count,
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
            if let Err(error) = self.context.wait_for_configuration(&block.header) {
                self.progress.download_failure = Some(error.to_string());
                return Ok(None);
            }
            let parent = &self.progress.verified.state;
            let result = match &block.body {
                Body::Pruned(body) => {
                    execute_pruned_block(genesis, parent, &entries, &block.header, body)
                }
                body => execute_block(genesis, parent, &entries, block).map(|executed| {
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
            self.context.adopt_configuration(&block.header)?;
            let citations = self.list_pending_citations(block, &citations);
            let transaction_count = block.body.transactions().len() as u64;
            self.progress.new_transaction_count += transaction_count;
            let verified = &mut self.progress.verified;
            let parent = std::mem::replace(&mut verified.state, executed.state);
            verified.transaction_count += transaction_count;
            verified.pruned_block_count += u64::from(block.body.is_pruned());
            if let Some(RecoveryEntry::Own(record)) = block.header.recovery_entry() {
                verified.recovery_records.push(AppliedRecord {
                    record: record.clone(),
                    base_timestamp_ms: parent.header.context.timestamp_ms,
                });
            }
            workspace.save_block(verified, &executed.writes, &citations)?;
        }
        Ok(None)
    }

    /// Returns the `citations` of `block` and the batches that it decides, as far as they are audited.
    ///
    /// A zone can withhold a block with an invented batch, whose header the root has accepted. Only the
    /// comparison of the root's decision with the shard's block finds that.
    fn list_pending_citations(
        &self,
        block: &Block,
        citations: &[Citation],
    ) -> Vec<PendingCitation> {
        let claims = citations.iter().map(|&citation| (self.chain, citation));
        let zone_headers = (block.body.list_cited_proofs().into_iter()).map(|proof| &proof.header);
        let zone_claims = zone_headers.flat_map(|header| {
            let batches = (header.zone_summary().into_iter()).flat_map(|summary| &summary.batches);
            batches.map(|batch| (header.chain, Citation::from_batch(batch)))
        });
        (claims.chain(zone_claims))
            .filter(|(_, citation)| self.context.is_selected(citation.chain))
            .map(|(claiming_chain, citation)| PendingCitation {
                chain: citation.chain,
                height: citation.height,
                digest: citation.digest,
                claiming_chain,
                citing_height: block.header.height,
            })
            .collect()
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

/// Returns block 0 of `chain`, and saves it unless its opening entries are invalid.
fn start_chain(
    context: &Context<'_>,
    chain: ChainId,
) -> Result<(VerifiedChain, Option<Violation>), AuditError> {
    let violation = load_checkpoint(context, chain)?;
    let ExecutedBlock { state, writes, .. } = create_genesis_block(context.genesis, chain);
    let verified = VerifiedChain {
        state,
        transaction_count: 0,
        pruned_block_count: 0,
        recovery_records: Vec::new(),
    };
    if violation.is_none() {
        context.workspace.save_block(&verified, &writes, &[])?;
    }
    Ok((verified, violation))
}

/// Rule GEN-3: loads the opening entries of a benchmark shard and checks their pinned hash.
fn load_checkpoint(context: &Context<'_>, chain: ChainId) -> Result<Option<Violation>, AuditError> {
    let ChainId::Shard(shard) = chain else {
        return Ok(None);
    };
    let opening = context.genesis.get_shard(shard);
    let Some(pinned) = opening.and_then(|opening| opening.checkpoint.as_ref()) else {
        return Ok(None);
    };
    (context.workspace).load_entries(chain, list_checkpoint_entries(context.genesis, chain))?;
    let expected = create_checkpoint(shard, pinned.nullifier_count, pinned.account_count);
    Ok((expected != *pinned).then_some(Violation::Checkpoint { chain }))
}
