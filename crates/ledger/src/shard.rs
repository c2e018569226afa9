//! A shard: burns notes, moves clear balances and mints epochs.

use std::sync::Arc;

use shardnote_protocol::{
    block::{Body, MAX_BATCH_OUTPUT_COUNT, MAX_BLOCK_TRANSACTION_COUNT, ShardBody},
    certificate::{CertificateVerifier, HeaderProof},
    chain::{ChainId, ShardId},
    genesis::{BlockTime, Genesis, ShardGenesis},
    header::{BlockVersion, ShardSummary, Summary},
    settlement::{AcceptMask, AnchorOpening, BatchContents, Leaf, compute_outputs_digest},
    signature::PublicKey,
    transaction::{Effects, Transaction},
    tree::BatchTree,
};

use crate::{
    builder::{ExecutedBlock, Slot, check_limit},
    checkpoint::get_checkpoint_hash,
    entries::{AnchorRecord, PendingEntries, StateReader, is_spent, read_account, read_anchor},
    error::LedgerError,
    root::create_genesis_seal,
    state::{ChainState, StateData},
};

pub(crate) struct ShardBuilder<'a> {
    slot: Slot<'a>,
    shard: ShardId,
    summary: ShardSummary,
    /// That of the minted seal. `None` below version 4.
    ledger_offset_ms: Option<u64>,
    data: StateData,
    entries: PendingEntries<'a>,
    body: ShardBody,
    output_count: usize,
    /// Credited to the treasury when the block is finished.
    fee_total: u64,
}

/// Checks every rule but the proof and the signature, for a block of the newest version on top of
/// `state` at `timestamp_ms`. The clear debit is checked last.
pub fn check_transaction(
    genesis: &Genesis,
    state: &ChainState,
    reader: &dyn StateReader,
    timestamp_ms: u64,
    transaction: &Transaction,
) -> Result<(), LedgerError> {
    transaction.check_output_format(BlockVersion::V2)?;
    let header = &state.header;
    let block = BlockTime {
        height: header.height + 1,
        timestamp_ms,
        ledger_time_ms: header.ledger_time_ms(),
    };
    check_rules(genesis, header.chain, block, reader, transaction)
}

fn check_rules(
    genesis: &Genesis,
    chain: ChainId,
    block: BlockTime,
    reader: &dyn StateReader,
    transaction: &Transaction,
) -> Result<(), LedgerError> {
    transaction.check_structure(genesis)?;
    let effects = &transaction.effects;
    if ChainId::Shard(effects.shard) != chain {
        return Err(LedgerError::WrongShard {
            shard: effects.shard,
            chain,
        });
    }
    check_anchor(genesis, block, reader, effects)?;
    check_nullifiers(reader, effects)?;
    check_debit(reader, effects)
}

/// Rules ANCHOR-1 to ANCHOR-3: the anchor is that of an ancestor within the anchor window.
fn check_anchor(
    genesis: &Genesis,
    block: BlockTime,
    reader: &dyn StateReader,
    effects: &Effects,
) -> Result<(), LedgerError> {
    let (anchor_height, height) = (effects.anchor_height, block.height - 1);
    if anchor_height > height {
        return Err(LedgerError::FutureAnchor {
            anchor_height,
            height,
        });
    }
    let record = read_anchor(reader, anchor_height)?
        .filter(|record| !record.has_expired_at(&genesis.timing, anchor_height, block))
        .ok_or(LedgerError::ExpiredAnchor { anchor_height })?;
    if record.anchor != effects.anchor {
        return Err(LedgerError::WrongAnchor { anchor_height });
    }
    Ok(())
}

/// Rule NULL-2: no nullifier is in this block already, in an ancestor or in the store.
fn check_nullifiers(reader: &dyn StateReader, effects: &Effects) -> Result<(), LedgerError> {
    for &nullifier in &effects.nullifiers {
        if is_spent(reader, &nullifier)? {
            return Err(LedgerError::SpentNullifier { nullifier });
        }
    }
    Ok(())
}

/// Rules CLEAR-1 and CLEAR-2: a debit has the account's next nonce and fits its balance.
fn check_debit(reader: &dyn StateReader, effects: &Effects) -> Result<(), LedgerError> {
    let Some(debit) = &effects.debit else {
        return Ok(());
    };
    let account = read_account(reader, &debit.account)?;
    if debit.nonce != account.nonce {
        return Err(LedgerError::WrongNonce {
            nonce: debit.nonce,
            expected_nonce: account.nonce,
        });
    }
    if debit.amount > account.balance {
        return Err(LedgerError::InsufficientBalance {
            amount: debit.amount,
            balance: account.balance,
        });
    }
    Ok(())
}

impl<'a> ShardBuilder<'a> {
    pub fn new(
        slot: Slot<'a>,
        shard: ShardId,
        parent_summary: ShardSummary,
        ledger_offset_ms: Option<u64>,
        data: StateData,
        reader: &'a dyn StateReader,
    ) -> Self {
        Self {
            slot,
            shard,
            summary: ShardSummary {
                batch: None,
                ..parent_summary
            },
            ledger_offset_ms,
            data,
            entries: PendingEntries::new(reader),
            body: ShardBody::default(),
            output_count: 0,
            fee_total: 0,
        }
    }

    pub fn build_genesis(
        slot: Slot<'a>,
        shard: ShardId,
        data: StateData,
        reader: &'a dyn StateReader,
    ) -> Result<ExecutedBlock, LedgerError> {
        let summary = ShardSummary {
            local_root: data.tree.compute_root(),
            batch_count: 0,
            batch: None,
            minted_epoch: 0,
            minted_seal: create_genesis_seal(),
            clear_total: 0,
            net_shielded: 0,
        };
        let mut builder = Self::new(slot, shard, summary, None, data, reader);
        let shard_genesis = builder.shard_genesis();
        if let Some(checkpoint) = &shard_genesis.checkpoint {
            builder.data.entries_hash = get_checkpoint_hash(checkpoint);
            builder.summary.clear_total = shard_genesis.checkpoint_total();
        }
        for entry in &shard_genesis.accounts {
            builder.credit_account(&entry.account, entry.balance.0)?;
        }
        builder.finish()
    }

    pub fn add_transaction(&mut self, transaction: &Arc<Transaction>) -> Result<(), LedgerError> {
        let Slot { genesis, chain, .. } = self.slot;
        let effects = &transaction.effects;
        transaction.check_output_format(self.slot.version)?;
        check_rules(
            genesis,
            chain,
            self.block_time(),
            &self.entries,
            transaction,
        )?;
        check_limit(
            self.body.transactions.len() + 1,
            MAX_BLOCK_TRANSACTION_COUNT,
            "transactions",
        )?;
        check_limit(
            self.output_count + effects.outputs.len(),
            MAX_BATCH_OUTPUT_COUNT,
            "outputs",
        )?;
        let shielded_amount = i128::from(effects.debit_amount())
            - i128::from(effects.credit_amount())
            - i128::from(genesis.fee.0);
        // Rule SUPPLY-1. It also keeps every balance and total below `i64::MAX`.
        if i128::from(self.summary.clear_total + self.fee_total) - shielded_amount
            > genesis.supply().into()
        {
            return Err(LedgerError::ClearTotalExceedsSupply { shard: self.shard });
        }

        for nullifier in &effects.nullifiers {
            self.entries.insert_nullifier(nullifier);
        }
        if let Some(debit) = &effects.debit {
            let mut account = read_account(&self.entries, &debit.account)?;
            account.balance -= debit.amount;
            account.nonce += 1;
            self.entries.write_account(&debit.account, &account)?;
            self.summary.clear_total -= debit.amount;
        }
        if let Some(credit) = &effects.credit {
            self.credit_account(&credit.account, credit.amount)?;
        }
        self.summary.net_shielded +=
            i64::try_from(shielded_amount).expect("SUPPLY-1 bounds the amount");
        self.fee_total += genesis.fee.0;
        self.output_count += effects.outputs.len();
        self.body.transactions.push(Arc::clone(transaction));
        Ok(())
    }

    /// Rule MINT-1: the minted epoch strictly increases, so a replayed certificate is rejected.
    /// The block then has `version`.
    pub fn set_mint(
        &mut self,
        proof: &Arc<HeaderProof>,
        version: BlockVersion,
        verifier: &impl CertificateVerifier,
    ) -> Result<(), LedgerError> {
        let (epoch, minted_epoch) = (proof.header.height, self.summary.minted_epoch);
        if epoch <= minted_epoch {
            return Err(LedgerError::EpochAlreadyMinted {
                epoch,
                minted_epoch,
            });
        }
        if !self.body.transactions.is_empty() {
            return Err(LedgerError::LateMint { epoch });
        }
        if self.ledger_offset_ms.is_some() && proof.header.extension.is_none() {
            return Err(LedgerError::VersionDecreased {
                version: proof.header.version,
                parent_version: version,
            });
        }
        let header = proof.verify(verifier, ChainId::Root)?;
        self.summary.minted_seal = *header.seal().ok_or(LedgerError::WrongTier {
            chain: header.chain,
        })?;
        self.summary.minted_epoch = epoch;
        self.ledger_offset_ms = header.ledger_offset_ms();
        self.slot.version = version;
        self.body.mint = Some(Arc::clone(proof));
        Ok(())
    }

    pub fn finish(mut self) -> Result<ExecutedBlock, LedgerError> {
        if self.fee_total > 0 {
            self.credit_account(&self.shard_genesis().treasury, self.fee_total)?;
        }
        if self.output_count > 0 {
            self.append_batch()?;
        }
        self.rotate_anchors()?;
        let writes = self.entries.finish(&mut self.data.entries_hash);
        Ok(self.slot.assemble_block(
            Summary::Shard(Box::new(self.summary)),
            self.ledger_offset_ms,
            Body::Shard(self.body),
            self.data,
            writes,
        ))
    }

    fn block_time(&self) -> BlockTime {
        let active_time_ms = self.summary.minted_seal.active_time_ms;
        BlockTime {
            height: self.slot.height,
            timestamp_ms: self.slot.context.timestamp_ms,
            ledger_time_ms: (self.ledger_offset_ms)
                .map(|offset_ms| offset_ms.saturating_add(active_time_ms)),
        }
    }

    fn shard_genesis(&self) -> &'a ShardGenesis {
        self.slot
            .genesis
            .get_shard(self.shard)
            .expect("the state belongs to this genesis")
    }

    fn credit_account(&mut self, key: &PublicKey, amount: u64) -> Result<(), LedgerError> {
        let mut account = read_account(&self.entries, key)?;
        account.balance += amount;
        self.summary.clear_total += amount;
        Ok(self.entries.write_account(key, &account)?)
    }

    /// Rule BURN-1: the block's outputs become the next batch, under a leaf that accepts all.
    fn append_batch(&mut self) -> Result<(), LedgerError> {
        let outputs = self.body.collect_outputs();
        let batch_root =
            BatchTree::new(outputs.iter().map(|output| output.commitment).collect()).root();
        let leaf = Leaf {
            batch_root,
            source_shard: self.shard,
            accept_mask: AcceptMask::ALL,
        };
        self.data.tree.append(leaf.compute_hash(), |_, _| {})?;
        let transfers = self
            .body
            .transactions
            .iter()
            .filter(|transaction| !transaction.effects.outputs.is_empty());
        self.summary.batch = Some(BatchContents {
            root: batch_root,
            outputs_digest: compute_outputs_digest(&outputs),
            output_count: outputs.len() as u32,
            transfer_count: transfers.count() as u32,
        });
        self.summary.local_root = self.data.tree.compute_root();
        self.summary.batch_count = self.data.tree.leaf_count();
        Ok(())
    }

    /// Records this block's anchor and deletes those that no later block can accept. A correction
    /// deletes all others, which would otherwise become valid again as time passes.
    fn rotate_anchors(&mut self) -> Result<(), LedgerError> {
        let (genesis, block) = (self.slot.genesis, self.block_time());
        let BlockTime {
            height,
            timestamp_ms,
            ledger_time_ms,
        } = block;
        let opening = AnchorOpening {
            local_root: self.summary.local_root,
            receipt_root: self.summary.minted_seal.receipt_root,
            shard: self.shard,
            height,
        };
        let record = AnchorRecord {
            anchor: opening.compute_anchor(),
            timestamp_ms,
            ledger_time_ms,
        };
        self.entries.write_anchor(height, Some(&record))?;
        let is_correction = read_anchor(&self.entries, height.saturating_sub(1))?
            .is_some_and(|parent| parent.timestamp_ms > timestamp_ms);
        for oldest_height in self.data.oldest_anchor_height..height {
            let has_expired = |oldest: AnchorRecord| {
                is_correction || oldest.has_expired_at(&genesis.timing, oldest_height, block)
            };
            if !read_anchor(&self.entries, oldest_height)?.is_some_and(has_expired) {
                break;
            }
            self.entries.write_anchor(oldest_height, None)?;
            self.data.oldest_anchor_height += 1;
        }
        Ok(())
    }
}
