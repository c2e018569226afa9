//! The blocks that a Byzantine leader sends instead of the one that its node has built.
//!
//! Each invalid block breaks one rule and is otherwise consistent, as far as the ledger's public
//! interface allows, so that a voter that skipped this rule would accept it.

use std::sync::Arc;

use rand::{Rng, RngExt, seq::IndexedRandom};
use shardnote_ledger::{BlockBuilder, ChainState, LedgerError, ReadError, StateReader};
use shardnote_node::{FinalizedChain, Head};
use shardnote_protocol::{
    block::{Block, Body},
    field::FieldElement,
    genesis::Genesis,
    header::{BlockContext, Summary},
    note::Nullifier,
};

/// How far back a leader looks for an entry to replay.
const REPLAY_BLOCK_COUNT: u64 = 30;

/// What a Byzantine leader does in one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attack {
    /// Sends two valid blocks, each to a part of the committee.
    Equivocation,
    /// Votes for its block, but sends it to at most four nodes.
    WithheldBlock,
    /// Rule BLOCK-2.
    FalseTimestamp,
    /// Rule TX-5.
    InvalidProof,
    /// Rule NULL-2.
    ReplayedTransaction,
    /// Rule MINT-1.
    ReplayedMint,
    /// Rules REPORT-1 and REPORT-2.
    ReplayedBatch,
}

/// A state in which no nullifier is recorded. Only nullifiers have empty values.
struct WithoutNullifiers<'a>(&'a Head);

impl StateReader for WithoutNullifiers<'_> {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        Ok(self.0.read_entry(key)?.filter(|value| !value.is_empty()))
    }
}

/// Builds variants of `block`.
pub struct Forger<'a> {
    pub genesis: &'a Genesis,
    pub chain: &'a FinalizedChain,
    pub block: &'a Block,
}

impl Attack {
    pub fn name(self) -> &'static str {
        match self {
            Self::Equivocation => "equivocation",
            Self::WithheldBlock => "withheld_block",
            Self::FalseTimestamp => "false_timestamp",
            Self::InvalidProof => "invalid_proof",
            Self::ReplayedTransaction => "replayed_transaction",
            Self::ReplayedMint => "replayed_mint",
            Self::ReplayedBatch => "replayed_batch",
        }
    }

    /// Returns the attacks that apply to the tier of `block`.
    pub fn list_applicable(block: &Block) -> Vec<Self> {
        let mut attacks = vec![
            Self::Equivocation,
            Self::WithheldBlock,
            Self::FalseTimestamp,
        ];
        attacks.extend_from_slice(match block.body {
            Body::Shard(_) => &[
                Self::InvalidProof,
                Self::ReplayedTransaction,
                Self::ReplayedMint,
            ],
            _ => &[Self::ReplayedBatch],
        });
        attacks
    }
}

impl Forger<'_> {
    /// Returns the variant for `attack`, or `None` if the leader lacks the parent's state or an
    /// entry to replay.
    pub fn forge_block(&self, attack: Attack, rng: &mut impl Rng) -> Option<Block> {
        let head = self.chain.head();
        if head.digest != self.block.header.parent {
            return None;
        }
        let (mut context, mut body) = (self.block.header.context, self.block.body.clone());
        let mut state = (*head.state).clone();
        let first_height = head.height().saturating_sub(REPLAY_BLOCK_COUNT).max(1);
        let old_bodies: Vec<_> = (first_height..=head.height())
            .filter_map(|height| Some(self.chain.read_block(height)?.body))
            .collect();
        match (attack, &mut body) {
            (Attack::Equivocation, _) => context.timestamp_ms += 1,
            (Attack::FalseTimestamp, _) => {
                context.timestamp_ms += self.genesis.timing.epoch_ms * rng.random_range(5..200);
            }
            (Attack::InvalidProof | Attack::ReplayedTransaction, Body::Shard(body)) => {
                let transactions = old_bodies.iter().flat_map(Body::transactions);
                let private: Vec<_> = transactions.filter(|t| t.effects.debit.is_none()).collect();
                let mut transaction = (***private.choose(rng)?).clone();
                if attack == Attack::InvalidProof {
                    (transaction.effects.nullifiers)
                        .fill_with(|| Nullifier(FieldElement::from(rng.random::<u64>())));
                }
                body.transactions.push(Arc::new(transaction));
            }
            (Attack::ReplayedMint, Body::Shard(body)) => {
                let get_mint = |old: &Body| match old {
                    Body::Shard(old) => old.mint.clone(),
                    _ => None,
                };
                let mints: Vec<_> = old_bodies.iter().filter_map(get_mint).collect();
                body.mint = Some(mints.choose(rng)?.clone());
                if let Summary::Shard(summary) = &mut state.header.summary {
                    summary.minted_epoch = 0;
                }
            }
            (Attack::ReplayedBatch, _) => return self.replay_report(old_bodies.choose(rng)?),
            _ => return None,
        }
        let mut block =
            (self.build_block(&state, &WithoutNullifiers(&head), context, &body)).ok()?;
        block.header.parent = head.digest;
        Some(block)
    }

    /// Returns a valid block without entries that is stamped `lead_ms` later, or `None` if the
    /// leader has not finalized the parent.
    pub fn forge_empty_block(&self, lead_ms: u64) -> Option<Block> {
        let head = Some(self.chain.head()).filter(|h| h.digest == self.block.header.parent)?;
        let mut context = self.block.header.context;
        context.timestamp_ms += lead_ms;
        let builder = BlockBuilder::new(self.genesis, &head.state, &*head, context).ok()?;
        Some(builder.finish().ok()?.block)
    }

    fn build_block(
        &self,
        state: &ChainState,
        reader: &dyn StateReader,
        context: BlockContext,
        body: &Body,
    ) -> Result<Block, LedgerError> {
        let mut builder = BlockBuilder::new(self.genesis, state, reader, context)?;
        builder.add_entries(body)?;
        Ok(builder.finish()?.block)
    }

    /// Adds the reports of `old_body` again, with their batches and decisions.
    fn replay_report(&self, old_body: &Body) -> Option<Block> {
        let mut block = self.block.clone();
        match (&mut block.body, &mut block.header.summary, old_body) {
            (Body::Zone(reports), Summary::Zone(summary), Body::Zone(old)) => {
                let report = old.iter().find(|report| !report.outputs.is_empty())?;
                reports.push(report.clone());
                summary.batches.extend(report.proof.header.batch_header());
            }
            (Body::Root(body), _, Body::Root(old)) if !old.decisions.is_empty() => {
                body.reports.extend(old.reports.iter().cloned());
                body.decisions.extend(&old.decisions);
            }
            _ => return None,
        }
        block.header.body_digest = block.body.compute_digest();
        Some(block.detach_outputs())
    }
}
