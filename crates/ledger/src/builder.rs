//! Builds and executes blocks of any tier.

use std::sync::Arc;

use shardnote_protocol::{
    block::{Block, Body, MAX_BLOCK_SIZE, ShardReport},
    certificate::HeaderProof,
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    configuration::{ApprovedConfiguration, ConfigurationError},
    digest::Digest,
    encoding::get_encoded_size,
    genesis::{COMMITTEE_SIZE, Genesis},
    header::{
        BlockContext, BlockVersion, ConfigurationStamp, Header, HeaderExtension, ShardStatus,
        Summary,
    },
    recovery::{RecoveryEntry, RecoveryFields, RecoveryRecord, SignedRecord},
    settlement::BatchHeader,
    transaction::Transaction,
};

use crate::{
    cited::CitedCommitteesBuilder,
    configuration::{StampBuilder, append_zone_children, execute_under_stamp},
    entries::{MemoryState, StateReader, StateWrites},
    error::LedgerError,
    recovery::RecoveryBuilder,
    root::RootBuilder,
    shard::ShardBuilder,
    state::{ChainState, ChildProgress, StateData},
    zone::ZoneBuilder,
};

/// The rest of a block holds the header, and on the root the decisions and statuses.
const MAX_ENTRIES_SIZE: usize = MAX_BLOCK_SIZE - (1 << 20);

/// A record is in a header, which other chains' blocks and wallets' responses repeat.
const MAX_RECORD_SIZE: usize = 64 << 10;

/// A block with its effect on the state.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    pub block: Block,
    pub state: ChainState,
    pub writes: StateWrites,
}

/// The position of the block that is being built.
#[derive(Clone, Copy)]
pub(crate) struct Slot<'a> {
    pub genesis: &'a Genesis,
    pub version: BlockVersion,
    pub chain: ChainId,
    pub height: u64,
    pub parent: Digest,
    pub context: BlockContext,
}

enum TierBuilder<'a> {
    Shard(Box<ShardBuilder<'a>>),
    Zone(Box<ZoneBuilder<'a>>),
    Root(Box<RootBuilder<'a>>),
}

/// Collects the entries of one block.
///
/// A rejected entry changes nothing, so the caller may go on with the next one. After
/// [`LedgerError::Read`] the builder must be dropped.
pub struct BlockBuilder<'a> {
    chain: ChainId,
    /// A shard reaches version 4 only through a mint, so its block can have a lower version.
    max_version: BlockVersion,
    tier: TierBuilder<'a>,
    pub(crate) cited: CitedCommitteesBuilder<'a>,
    pub(crate) recovery: RecoveryBuilder<'a>,
    stamp: StampBuilder,
    entries_size: usize,
    max_entries_size: usize,
}

impl Slot<'_> {
    /// The result has no cited committees, recovery fields or later stamp; [`BlockBuilder::finish`] adds them. Version 4 needs
    /// `ledger_offset_ms` on a shard and the root.
    pub fn assemble_block(
        self,
        summary: Summary,
        ledger_offset_ms: Option<u64>,
        body: Body,
        data: StateData,
        writes: StateWrites,
    ) -> ExecutedBlock {
        let header = Header {
            version: self.version,
            chain: self.chain,
            height: self.height,
            parent: self.parent,
            context: self.context,
            body_digest: body.compute_digest(),
            state_digest: data.compute_digest(),
            summary,
            cited_committees: None,
            uncorrected_clock: None,
            extension: (self.version >= BlockVersion::V4).then(|| {
                Box::new(HeaderExtension {
                    stamp: ConfigurationStamp::from_genesis(self.genesis),
                    ledger_offset_ms: ledger_offset_ms.unwrap_or(0),
                    recovery: RecoveryFields::default(),
                    draining_shards: Vec::new(),
                    configuration: None,
                })
            }),
        };
        ExecutedBlock {
            block: Block {
                header: header.clone(),
                body,
            },
            state: ChainState {
                header,
                data,
                cited: Arc::default(),
            },
            writes,
        }
    }
}

impl<'a> BlockBuilder<'a> {
    /// Starts the child of `parent` in the newest version. `reader` holds the entries after `parent`.
    pub fn new(
        genesis: &'a Genesis,
        parent: &ChainState,
        reader: &'a dyn StateReader,
        context: BlockContext,
    ) -> Result<Self, LedgerError> {
        Self::with_version(BlockVersion::NEWEST, genesis, parent, reader, context)
    }

    /// Like [`Self::new`], under the rules of `version`.
    ///
    /// Rule BLOCK-2: timestamps strictly increase, except in a correction.
    /// Rule BLOCK-5: a block's version is never below its parent's, and only the root has version 3. A
    /// shard of the genesis keeps version 2 until it mints a seal of version 4.
    pub fn with_version(
        version: BlockVersion,
        genesis: &'a Genesis,
        parent: &ChainState,
        reader: &'a dyn StateReader,
        context: BlockContext,
    ) -> Result<Self, LedgerError> {
        let ChainState {
            header,
            data,
            cited,
        } = parent;
        if version < header.version {
            return Err(LedgerError::VersionDecreased {
                version,
                parent_version: header.version,
            });
        }
        let (timestamp_ms, parent_timestamp_ms) =
            (context.timestamp_ms, header.context.timestamp_ms);
        if !genesis.allows_timestamp(parent_timestamp_ms, timestamp_ms) {
            return Err(LedgerError::TimestampNotIncreasing {
                timestamp_ms,
                parent_timestamp_ms,
            });
        }
        let (chain, max_version) = (header.chain, version);
        let version = match (chain, version) {
            (ChainId::Shard(_) | ChainId::Zone(_), BlockVersion::V3) => {
                return Err(LedgerError::UnexpectedVersion { version, chain });
            }
            (ChainId::Shard(_), BlockVersion::V4) => header.version.max(BlockVersion::V2),
            _ => version,
        };
        let slot = Slot {
            genesis,
            version,
            chain,
            height: header.height + 1,
            parent: header.compute_digest(),
            context,
        };
        let data = data.clone();
        let tier = match (chain, &header.summary) {
            (ChainId::Shard(shard), Summary::Shard(summary)) => {
                TierBuilder::Shard(Box::new(ShardBuilder::new(
                    slot,
                    shard,
                    **summary,
                    header.ledger_offset_ms(),
                    data,
                    reader,
                )))
            }
            (ChainId::Zone(_), Summary::Zone(_)) => {
                TierBuilder::Zone(Box::new(ZoneBuilder::new(slot, data)))
            }
            (ChainId::Root, Summary::Root(seal)) => {
                TierBuilder::Root(Box::new(RootBuilder::new(slot, header, *seal, data)))
            }
            _ => return Err(LedgerError::WrongTier { chain }),
        };
        Ok(Self {
            chain,
            max_version,
            tier,
            cited: CitedCommitteesBuilder::new(slot, cited.clone()),
            recovery: RecoveryBuilder::new(slot, parent),
            stamp: StampBuilder::new(genesis, header),
            entries_size: 0,
            max_entries_size: MAX_ENTRIES_SIZE,
        })
    }

    /// Lets the builder attach the key changes that reports and mints need. A leader passes the
    /// `tracker` that has verified them, and the builder then refuses each entry for which a voter with
    /// the same knowledge would withhold its vote (rule SEAT-8).
    pub fn use_committees(&mut self, tracker: &'a CommitteeTracker) {
        (self.cited.tracker, self.cited.voter) = (Some(tracker), Some(tracker));
    }

    /// Makes the block full at `max_size` bytes of entries. The first entry always fits, as far as
    /// rule BLOCK-3 allows.
    pub fn limit_entries_size(&mut self, max_size: usize) {
        self.max_entries_size = max_size.min(MAX_ENTRIES_SIZE);
    }

    /// Makes a zone block full at `max_size` bytes of reports with their outputs, unless it has a lower
    /// limit. The first report always fits.
    pub fn limit_attached_size(&mut self, max_size: usize) {
        if let TierBuilder::Zone(builder) = &mut self.tier {
            builder.max_attached_size = builder.max_attached_size.min(max_size);
        }
    }

    /// Adds a transaction, whose proof and signature the caller has verified, to a shard block.
    pub fn add_transaction(&mut self, transaction: &Arc<Transaction>) -> Result<(), LedgerError> {
        self.add_entry(get_encoded_size(transaction), |tier| match tier {
            TierBuilder::Shard(builder) => Some(builder.add_transaction(transaction)),
            _ => None,
        })
    }

    /// Makes a shard block adopt the receipt tree and the ledger time of a root block. It must be
    /// the first entry, because it can expire anchors and raise the block's version.
    pub fn set_mint(&mut self, proof: &Arc<HeaderProof>) -> Result<(), LedgerError> {
        let (chain, version) = (self.chain, self.cited.slot.version);
        if proof.header.version >= BlockVersion::V4 {
            if self.max_version < BlockVersion::V4 {
                return Err(LedgerError::UnexpectedVersion { version, chain });
            }
            self.cited.slot.version = self.max_version;
        }
        self.add_mint(proof)
            .inspect_err(|_| self.cited.slot.version = version)
    }

    fn add_mint(&mut self, proof: &Arc<HeaderProof>) -> Result<(), LedgerError> {
        let version = self.cited.slot.version;
        self.recovery.check_proof(proof)?;
        let mut cited = self.cited.prepare_proof(proof)?;
        let proof = &cited
            .rewritten
            .take()
            .map_or_else(|| proof.clone(), Arc::new);
        self.add_entry(get_encoded_size(proof), |tier| match tier {
            TierBuilder::Shard(builder) => Some(builder.set_mint(proof, version, &cited)),
            _ => None,
        })?;
        self.cited.record_proof(cited);
        self.recovery.record_proof(proof);
        // Rule CONFIG-3.
        self.stamp.stamp = (proof.header.stamp().copied()).unwrap_or(self.stamp.stamp);
        Ok(())
    }

    /// Rule CONFIG-1: makes a root block record the next configuration. It must precede the block's
    /// reports. Its approvals are a voting condition, which the caller checks.
    pub fn record_configuration(
        &mut self,
        approved: &ApprovedConfiguration,
    ) -> Result<(), LedgerError> {
        let Slot {
            genesis,
            version,
            chain,
            ..
        } = self.cited.slot;
        let TierBuilder::Root(builder) = &mut self.tier else {
            return Err(LedgerError::WrongTier { chain });
        };
        if version < BlockVersion::V4 {
            return Err(LedgerError::UnexpectedVersion { version, chain });
        }
        check_limit(self.stamp.recorded.iter().len() + 1, 1, "configuration")?;
        check_limit(approved.approvals.len(), COMMITTEE_SIZE, "approvals")?;
        Ok((self.stamp).record_configuration(genesis, &mut builder.data, approved)?)
    }

    /// Rule CONFIG-3: makes a zone block adopt the known configuration with `number`, and with it the
    /// zone's new shards. It must precede the block's reports.
    pub fn adopt_configuration(&mut self, number: u64) -> Result<(), LedgerError> {
        let Slot {
            genesis,
            version,
            chain,
            ..
        } = self.cited.slot;
        let TierBuilder::Zone(builder) = &mut self.tier else {
            return Err(LedgerError::WrongTier { chain });
        };
        let previous_number = self.stamp.stamp.number;
        if version < BlockVersion::V4 {
            return Err(LedgerError::UnexpectedVersion { version, chain });
        } else if number <= previous_number {
            return Err(LedgerError::from(ConfigurationError::NotNext {
                number,
                previous_number,
            }));
        }
        self.stamp.stamp = append_zone_children(genesis, chain, &mut builder.data, number)?;
        Ok(())
    }

    /// Adds a shard's block with its outputs to a zone block.
    pub fn add_shard_report(&mut self, report: &Arc<ShardReport>) -> Result<(), LedgerError> {
        self.add_report(report, false)
    }

    /// Adds a shard's block without its outputs to a zone block of version 4. The caller must check and
    /// store them before it votes (rule REPORT-5).
    pub fn add_detached_report(&mut self, report: &Arc<ShardReport>) -> Result<(), LedgerError> {
        self.add_report(report, true)
    }

    fn add_report(
        &mut self,
        report: &Arc<ShardReport>,
        is_detached: bool,
    ) -> Result<(), LedgerError> {
        self.recovery.check_proof(&report.proof)?;
        let mut cited = self.cited.prepare_proof(&report.proof)?;
        let report = &match cited.rewritten.take() {
            None => report.clone(),
            Some(proof) => Arc::new(ShardReport {
                proof,
                outputs: report.outputs.clone(),
            }),
        };
        let size = match self.cited.slot.version >= BlockVersion::V4 {
            true => report.get_detached_size(),
            false => get_encoded_size(report),
        };
        self.add_entry(size, |tier| match tier {
            TierBuilder::Zone(builder) => Some(builder.add_report(report, is_detached, &cited)),
            _ => None,
        })?;
        self.cited.record_proof(cited);
        self.recovery.record_proof(&report.proof);
        Ok(())
    }

    /// Adds a zone's block to a root block.
    pub fn add_zone_report(&mut self, proof: &Arc<HeaderProof>) -> Result<(), LedgerError> {
        self.recovery.check_proof(proof)?;
        let mut cited = self.cited.prepare_proof(proof)?;
        let proof = &cited
            .rewritten
            .take()
            .map_or_else(|| proof.clone(), Arc::new);
        self.add_entry(get_encoded_size(proof), |tier| match tier {
            TierBuilder::Root(builder) => Some(builder.add_report(proof, &cited)),
            _ => None,
        })?;
        self.cited.record_proof(cited);
        self.recovery.record_proof(proof);
        Ok(())
    }

    /// Rule RESTART-1: accepts the record of a cited chain. It must precede the block's other entries.
    pub fn accept_record(&mut self, signed: &SignedRecord) -> Result<(), LedgerError> {
        let signed = self.cited.verify_record(signed)?;
        check_limit(
            get_encoded_size(&signed),
            MAX_RECORD_SIZE,
            "bytes of a record",
        )?;
        Ok(self.recovery.accept_record(signed)?)
    }

    /// Rule RESTART-1: makes the block the first one of the chain's own `record`.
    pub fn apply_record(&mut self, record: &RecoveryRecord) -> Result<(), LedgerError> {
        Ok(self.recovery.apply_record(record)?)
    }

    /// Adds all entries of `body`, and stops at the first that is rejected.
    pub fn add_entries(&mut self, body: &Body) -> Result<(), LedgerError> {
        match body {
            Body::Shard(body) => {
                body.mint
                    .iter()
                    .try_for_each(|proof| self.set_mint(proof))?;
                (body.transactions.iter())
                    .try_for_each(|transaction| self.add_transaction(transaction))
            }
            Body::Zone(reports) => (reports.iter())
                .try_for_each(|report| self.add_report(report, report.outputs.is_empty())),
            Body::LegacyZone(reports) => {
                (reports.iter()).try_for_each(|report| self.add_shard_report(report))
            }
            Body::Root(body) => {
                (body.reports.iter()).try_for_each(|proof| self.add_zone_report(proof))
            }
            Body::Pruned(_) => Err(LedgerError::WrongTier { chain: self.chain }),
        }
    }

    /// Gives a zone or root block the batches of pruned reports, which its parent state already counts.
    pub(crate) fn adopt_batches(&mut self, batches: Vec<BatchHeader>) {
        match &mut self.tier {
            TierBuilder::Zone(builder) => builder.batches = batches,
            TierBuilder::Root(builder) => builder.batches = batches,
            TierBuilder::Shard(_) => {}
        }
    }

    /// Completes the block. On the root it fails if rule SEAL-1 makes its batches wait.
    pub fn finish(self) -> Result<ExecutedBlock, LedgerError> {
        let mut executed = match self.tier {
            TierBuilder::Shard(builder) => builder.finish(),
            TierBuilder::Zone(builder) => Ok(builder.finish()),
            TierBuilder::Root(builder) => builder.finish(),
        }?;
        let digest = self.cited.state.compute_digest();
        executed.block.header.cited_committees = digest;
        executed.state.header.cited_committees = digest;
        if let Some(extension) = &mut executed.block.header.extension {
            extension.recovery = self.recovery.fields;
            // Rule BLOCK-6.
            (extension.stamp, extension.configuration) = (self.stamp.stamp, self.stamp.recorded);
            executed.state.header.extension = Some(extension.clone());
        }
        executed.state.cited = self.cited.state;
        Ok(executed)
    }

    /// `add` returns `None` if the entry belongs to another tier.
    fn add_entry(
        &mut self,
        size: usize,
        add: impl FnOnce(&mut TierBuilder<'a>) -> Option<Result<(), LedgerError>>,
    ) -> Result<(), LedgerError> {
        let limit = match self.entries_size {
            0 => MAX_ENTRIES_SIZE,
            _ => self.max_entries_size,
        };
        check_limit(self.entries_size + size, limit, "bytes of entries")?;
        add(&mut self.tier).ok_or(LedgerError::WrongTier { chain: self.chain })??;
        self.entries_size += size;
        Ok(())
    }
}

/// Rule BLOCK-3.
pub(crate) fn check_limit(
    count: usize,
    limit: usize,
    unit: &'static str,
) -> Result<(), LedgerError> {
    if count > limit {
        return Err(LedgerError::BlockFull { limit, unit });
    }
    Ok(())
}

/// Rule BLOCK-1: `block` must equal the block that its entries and context build on `parent`.
pub fn execute_block(
    genesis: &Genesis,
    parent: &ChainState,
    reader: &dyn StateReader,
    block: &Block,
) -> Result<ExecutedBlock, LedgerError> {
    let rebuild = || rebuild_block(genesis, parent, reader, block);
    execute_under_stamp(genesis, &parent.header, rebuild)
}

fn rebuild_block(
    genesis: &Genesis,
    parent: &ChainState,
    reader: &dyn StateReader,
    block: &Block,
) -> Result<ExecutedBlock, LedgerError> {
    let (version, context) = (block.header.version, block.header.context);
    let mut builder = BlockBuilder::with_version(version, genesis, parent, reader, context)?;
    match block.header.recovery_entry() {
        Some(RecoveryEntry::Own(record)) => builder.apply_record(record)?,
        Some(RecoveryEntry::Accepted(signed)) => builder.accept_record(signed)?,
        None => {}
    }
    if let Some(approved) = block.header.recorded_configuration() {
        builder.record_configuration(approved)?;
    } else if let Some(number) = builder.stamp.find_adopted_number(&block.header) {
        builder.adopt_configuration(number)?;
    }
    builder.add_entries(&block.body)?;
    let executed = builder.finish()?;
    if executed.block != *block {
        return Err(LedgerError::BlockMismatch {
            height: block.header.height,
        });
    }
    Ok(executed)
}

/// Returns block 0 of `chain`. The opening entries are its `writes` and
/// [`crate::list_checkpoint_entries`].
///
/// # Panics
/// If `chain` is not in `genesis`.
pub fn create_genesis_block(genesis: &Genesis, chain: ChainId) -> ExecutedBlock {
    let committee = genesis
        .get_committee(chain)
        .expect("the chain is in the genesis");
    let context = BlockContext {
        timestamp_ms: genesis.timestamp_ms,
        committee_version: committee.version,
        ..BlockContext::default()
    };
    // Rule BLOCK-5: an added chain can accept and apply a recovery record before its first mint.
    let version = match genesis.find_first_configuration(chain) {
        Some(0) => BlockVersion::V1,
        _ => BlockVersion::V4,
    };
    let slot = Slot {
        genesis,
        version,
        chain,
        height: 0,
        parent: *genesis.id(),
        context,
    };
    let is_below =
        |shard| chain == ChainId::Root || genesis.get_parent(ChainId::Shard(shard)) == Some(chain);
    let shards = genesis
        .list_shards()
        .zip(&genesis.shards)
        .filter(|(shard, _)| is_below(*shard));
    let mut data = StateData {
        children: (genesis.list_chains_at(0))
            .filter(|child| genesis.get_parent(*child) == Some(chain))
            .map(ChildProgress::at_genesis)
            .collect(),
        shards: shards
            .map(|(shard, shard_genesis)| ShardStatus {
                shard,
                height: 0,
                timestamp_ms: genesis.timestamp_ms,
                batch_count: 0,
                minted_epoch: 0,
                minted_active_time_ms: 0,
                clear_total: shard_genesis.opening_total(),
                net_shielded: 0,
            })
            .collect(),
        ..StateData::default()
    };
    match chain {
        ChainId::Shard(shard) => {
            ShardBuilder::build_genesis(slot, shard, data, &MemoryState::default())
        }
        ChainId::Zone(_) => {
            let number = genesis.find_first_configuration(chain);
            append_zone_children(genesis, chain, &mut data, number.unwrap_or(0))
                .map(|_| ZoneBuilder::new(slot, data).finish())
                .map_err(LedgerError::from)
        }
        ChainId::Root => RootBuilder::build_genesis(slot, data),
    }
    .expect("a valid genesis breaks no rule")
}
