//! Reads a backup, and executes one chain up to its restore point.
//!
//! The files are not trusted. A snapshot must have the header of a certified block in the increments.

use std::{collections::BTreeMap, fs, ops::Range};

use shardnote_history::{slice_segment, verify_segments};
use shardnote_ledger::{
    ChainState, LedgerError, ReadError, StateReader, StateWrites, create_genesis_block,
    execute_block, execute_pruned_block, list_checkpoint_entries,
};
use shardnote_protocol::{
    block::{Block, Body},
    certificate::{Certificate, Segment},
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    key_change::MAX_KEY_CHANGE_PAGE_SIZE,
};
use shardnote_store::{Durability, FjallStore, Store, StoreError, Table, WriteBatch};

use crate::{
    BackupDirectory, BackupError, Manifest, Point,
    cut::{add_cited_heights, list_certified_reports},
    increment::Span,
    snapshot::{Snapshot, SnapshotIndex, write_snapshot},
    spans::SpanIndex,
};

/// Receives consecutive verified segments.
pub type SegmentSink<'a> = &'a mut dyn FnMut(&[Segment<Block>]) -> Result<(), StoreError>;

/// A backup as of one increment.
pub struct Backup {
    pub(crate) directory: BackupDirectory,
    pub(crate) committees: CommitteeTracker,
    manifest: Manifest,
    /// Those of all chains, as far back as a call has needed them.
    spans: SpanIndex,
    /// The Unix time, which decides how young a pruned block may be.
    pub(crate) now_ms: u64,
}

/// A chain at its restore point.
pub struct RestoredChain {
    pub state: ChainState,
    /// `None` at block 0 of an added chain.
    pub certificate: Option<Certificate>,
    /// The height of the snapshot from which the execution started, or 0.
    pub start_height: u64,
    /// The files that the execution did without. The history lacks the blocks of such an increment.
    pub damage: Vec<BackupError>,
}

struct StoreEntries<'a>(&'a dyn Store);

impl StateReader for StoreEntries<'_> {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        (self.0.get(Table::State, key)).map_err(|error| ReadError(error.to_string()))
    }
}

impl Manifest {
    /// Checks the network, and gives `committees` the key changes of its chains, whose approvals it verifies.
    pub(crate) fn load_key_changes(
        &self,
        directory: &BackupDirectory,
        committees: &CommitteeTracker,
    ) -> Result<(), BackupError> {
        if self.network_id != *committees.genesis().id() {
            let network_id = self.network_id;
            return Err(BackupError::OtherNetwork { network_id });
        }
        let path = directory.get_increment_path(self.sequence);
        let chain_changes =
            (self.key_changes.chunk_by(|a, b| a.chain == b.chain)).filter(|changes| {
                committees
                    .genesis()
                    .get_committee(changes[0].chain)
                    .is_some()
            });
        for changes in chain_changes {
            (changes.chunks(MAX_KEY_CHANGE_PAGE_SIZE))
                .try_fold(None, |previous, page| {
                    committees.add_candidates(page[0].chain, previous, page)
                })
                .map_err(|error| BackupError::from_damage(&path, error))?;
        }
        Ok(())
    }
}

impl Backup {
    /// Opens the increment with `sequence`, or else the newest one. It omits the chains of an unknown configuration
    /// if the root's restore point precedes that, because a restore then undoes it.
    pub fn open(
        directory: BackupDirectory,
        committees: &CommitteeTracker,
        sequence: Option<u64>,
        now_ms: u64,
    ) -> Result<Self, BackupError> {
        let Some(sequence) = sequence.or(directory.find_last_sequence()?) else {
            let directory = directory.0;
            return Err(BackupError::NoIncrement { directory });
        };
        let manifest = directory.read_manifest(sequence)?;
        manifest.load_key_changes(&directory, committees)?;
        let mut backup = Self {
            spans: SpanIndex::new(directory.clone(), sequence, None),
            directory,
            // An earlier increment may hold blocks that a record has abandoned.
            committees: committees.without_records(),
            manifest,
            now_ms,
        };
        let genesis = committees.genesis();
        let is_known = |chain: &ChainId| genesis.get_committee(*chain).is_some();
        if let Some(&chain) = backup.manifest.chains.keys().find(|chain| !is_known(chain)) {
            let known_number = genesis.newest_stamp().number;
            if !(backup.read_configuration_number()).is_ok_and(|number| number <= known_number) {
                return Err(BackupError::UnknownChain { chain });
            }
            backup.manifest.chains.retain(|chain, _| is_known(chain));
        }
        Ok(backup)
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the chains that a known configuration has added, and whose restore point is block 0.
    pub fn list_pending_chains(&self) -> Vec<ChainId> {
        let genesis = self.committees.genesis();
        let is_pending = |chain: &ChainId| {
            genesis.find_first_configuration(*chain) > Some(0)
                && (self.manifest.chains.get(chain))
                    .is_none_or(|entry| entry.restore_point.height == 0)
        };
        genesis.list_chains().filter(is_pending).collect()
    }

    /// Fails if nodes cannot continue from this backup with the known configurations. A node stores
    /// them, and the root's recovery would wait for the chains of one that the restore undoes.
    pub fn check_configurations(&self) -> Result<(), BackupError> {
        let known_number = self.committees.genesis().newest_stamp().number;
        if known_number > 0 {
            let number = self.read_configuration_number()?;
            if known_number > number {
                return Err(BackupError::LaterConfiguration { number });
            }
        }
        Ok(())
    }

    /// Returns the number in the stamp of the root's restore point.
    fn read_configuration_number(&self) -> Result<u64, BackupError> {
        let chain = ChainId::Root;
        let height =
            (self.manifest.chains.get(&chain)).map_or(0, |entry| entry.restore_point.height);
        if height == 0 {
            return Err(BackupError::NoBlock { chain });
        }
        let span = self.spans.find_span(chain, height)?;
        let segments = self.read_span(chain, &span)?;
        (segments.iter().flat_map(|segment| &segment.blocks))
            .find(|block| block.header.height == height)
            .map(|block| block.header.configuration_number())
            .ok_or(BackupError::MissingBlock { chain, height })
    }

    /// Returns the blocks of `heights` that are in one increment with the last of them, as far as the
    /// chain's tip. The result is empty if the backup has never had that block.
    pub fn read_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, BackupError> {
        let tip_height = (self.manifest.chains.get(&chain)).map_or(0, |entry| entry.tip.height);
        let Some(height) =
            (heights.clone().last()).filter(|height| (1..=tip_height).contains(height))
        else {
            return Ok(Vec::new());
        };
        let segments = self.read_span(chain, &self.spans.find_span(chain, height)?)?;
        let slices = segments
            .iter()
            .map(|segment| slice_segment(segment, &heights));
        Ok(slices.flatten().collect())
    }

    /// Fills the empty `store` with the entries of `chain` at its restore point. A `history` receives all
    /// blocks up to it. Without one, the increments before the snapshot are not read, and the result omits
    /// skipped snapshots, which [`Self::list_damaged_files`] reports as optional files.
    pub fn restore_chain(
        &self,
        chain: ChainId,
        store: &dyn Store,
        mut history: Option<SegmentSink<'_>>,
    ) -> Result<RestoredChain, BackupError> {
        if self.list_pending_chains().contains(&chain) {
            return Ok(RestoredChain {
                state: self.load_genesis_state(chain, store)?,
                certificate: None,
                start_height: 0,
                damage: Vec::new(),
            });
        }
        let point = (self
            .manifest
            .chains
            .get(&chain)
            .map(|entry| &entry.restore_point))
        .filter(|point| point.height > 0)
        .ok_or(BackupError::NoBlock { chain })?;
        let mut damage = Vec::new();
        let own_index = SpanIndex::new(self.directory.clone(), self.manifest.sequence, Some(chain));
        // The spans of all chains since the genesis would not fit in memory.
        let index = history.as_ref().map_or(&self.spans, |_| &own_index);
        let mut state = self.load_start_state(chain, index, store, &mut damage)?;
        if history.is_none() {
            damage.clear();
        }
        let (start_height, mut certificate) = (state.header.height, None);
        let first_height = history.as_ref().map_or(start_height, |_| 0);
        let spans = index.list_spans(chain, first_height, &mut damage);
        for span in spans
            .iter()
            .filter(|span| span.first_height <= point.height)
        {
            let is_needed = span.last_height >= start_height;
            if !is_needed && history.is_none() {
                continue;
            }
            let mut segments = match self.read_span(chain, span) {
                Err(error) if !is_needed => {
                    damage.push(error);
                    continue;
                }
                result => result?,
            };
            segments.retain(|segment| segment.blocks[0].header.height <= point.height);
            if let Some(last) = segments.last_mut() {
                self.end_segment_at(chain, last, point)?;
            }
            for block in segments.iter().flat_map(|segment| &segment.blocks) {
                if block.header.height > state.header.height + 1 {
                    let height = state.header.height + 1;
                    return Err(
                        (damage.pop()).unwrap_or(BackupError::MissingBlock { chain, height })
                    );
                }
                if block.header.height > state.header.height {
                    state = self.apply_block(store, &state, block)?;
                }
            }
            if let Some(write_segments) = &mut history {
                write_segments(&segments)?;
            }
            certificate = (segments.pop())
                .filter(|segment| segment.descendants.is_empty())
                .map(|segment| segment.certificate);
        }
        let height = point.height;
        let certificate = (certificate.filter(|_| state.header.compute_digest() == point.digest))
            .ok_or(BackupError::MissingBlock { chain, height })?;
        Ok(RestoredChain {
            state,
            certificate: Some(certificate),
            start_height,
            damage,
        })
    }

    /// Writes a snapshot of `chain` at its restore point, unless the newest one or the genesis is less
    /// than `interval_ms` older. Deletes the snapshots that this replaces. A [`crate::Recorder`] must be open.
    pub fn update_snapshot(&self, chain: ChainId, interval_ms: u64) -> Result<(), BackupError> {
        let point = &self.manifest.chains[&chain].restore_point;
        let mut index = match self.directory.read_snapshot_index() {
            Err(error) if error.is_lost_file() => SnapshotIndex::new(),
            result => result?,
        };
        let mut heights = self.directory.list_snapshot_heights(chain)?;
        if let std::collections::btree_map::Entry::Vacant(entry) = index.entry(chain) {
            entry.insert(heights.clone());
            self.directory.write_snapshot_index(&index)?;
        }
        heights.retain(|&height| height <= point.height);
        let newest = (heights.last())
            .and_then(|&height| Snapshot::open(&self.directory, chain, height).ok());
        let newest_ms = (newest.map(|snapshot| snapshot.state.header.context.timestamp_ms))
            .unwrap_or(self.committees.genesis().timestamp_ms);
        if point.timestamp_ms.abs_diff(newest_ms) < interval_ms.max(1) {
            return Ok(());
        }
        let work_directory = self.directory.create_temporary_directory()?;
        let store = FjallStore::open(work_directory.path())?;
        let restored = self.restore_chain(chain, &store, None)?;
        write_snapshot(&self.directory, &restored.state, &store)?;
        // The older one stands in for the new one if that is damaged.
        let mut kept_heights = vec![restored.start_height, point.height];
        kept_heights.retain(|&height| height > 0);
        index.insert(chain, kept_heights.clone());
        self.directory.write_snapshot_index(&index)?;
        for height in self.directory.list_snapshot_heights(chain)? {
            let path = self.directory.get_snapshot_path(chain, height);
            if !kept_heights.contains(&height) {
                fs::remove_file(&path).map_err(BackupError::from_io(&path))?;
            }
        }
        Ok(())
    }

    /// Ends `segment` with `point` and its certificate, if it has that block and a later certificate.
    fn end_segment_at(
        &self,
        chain: ChainId,
        segment: &mut Segment<Block>,
        point: &Point,
    ) -> Result<(), BackupError> {
        let first_height = segment.blocks[0].header.height;
        let block_count = (point.height + 1 - first_height) as usize;
        if block_count > segment.blocks.len()
            || block_count == segment.blocks.len() + segment.descendants.len()
        {
            return Ok(());
        }
        segment.blocks.truncate(block_count);
        segment.descendants.clear();
        segment.certificate = self.find_reported_certificate(chain, point)?;
        Ok(())
    }

    /// Returns the verified certificate of `point` from the parent's block that reports it.
    fn find_reported_certificate(
        &self,
        chain: ChainId,
        point: &Point,
    ) -> Result<Certificate, BackupError> {
        let missing = BackupError::MissingBlock {
            chain,
            height: point.height,
        };
        let parent = self.committees.genesis().get_parent(chain);
        let Some((&parent, entry)) =
            parent.and_then(|parent| self.manifest.chains.get_key_value(&parent))
        else {
            return Err(missing);
        };
        let mut height = entry.tip.height;
        while height > 0 {
            let span = self.spans.find_span(parent, height)?;
            let segments = self.read_span(parent, &span)?;
            let blocks = segments.iter().flat_map(|segment| &segment.blocks);
            let report = (blocks.flat_map(list_certified_reports))
                .filter(|proof| proof.header.chain == chain && proof.header.height <= point.height)
                .last();
            if let Some(report) = report {
                let mut proof = report.clone();
                // They belong to the parent's state, and no signature covers them.
                proof.certificate.key_changes.clear();
                let is_valid = proof.header.compute_digest() == point.digest
                    && proof.verify(&self.committees, chain).is_ok();
                return is_valid.then_some(proof.certificate).ok_or(missing);
            }
            height = span.first_height - 1;
        }
        Err(missing)
    }

    pub(crate) fn read_span(
        &self,
        chain: ChainId,
        span: &Span,
    ) -> Result<Vec<Segment<Block>>, BackupError> {
        let segments = self.directory.read_segments(span)?;
        let path = self.directory.get_increment_path(span.sequence);
        let verified = verify_segments(
            segments,
            &self.committees,
            chain,
            span.first_height,
            self.now_ms,
        )
        .map_err(|error| BackupError::from_damage(&path, error))?;
        Ok(verified
            .into_iter()
            .map(|segment| segment.into_inner())
            .collect())
    }

    /// Loads the newest usable snapshot into `store`, or else the opening entries.
    fn load_start_state(
        &self,
        chain: ChainId,
        spans: &SpanIndex,
        store: &dyn Store,
        damage: &mut Vec<BackupError>,
    ) -> Result<ChainState, BackupError> {
        let max_height = self.manifest.chains[&chain].restore_point.height;
        let heights = self.directory.list_snapshot_heights(chain)?.into_iter();
        for height in heights.rev().filter(|&height| height <= max_height) {
            match self.load_snapshot(chain, height, spans, store) {
                Ok(Some(state)) => return Ok(state),
                Ok(None) => {}
                Err(error @ BackupError::Store(_)) => return Err(error),
                // A running backup has replaced the snapshot.
                Err(_) if !self.directory.get_snapshot_path(chain, height).exists() => {}
                Err(error) => {
                    damage.push(error);
                    store.clear_table(Table::State)?;
                }
            }
        }
        self.load_genesis_state(chain, store)
    }

    fn load_genesis_state(
        &self,
        chain: ChainId,
        store: &dyn Store,
    ) -> Result<ChainState, BackupError> {
        let genesis = self.committees.genesis();
        store.ingest(Table::State, &mut list_checkpoint_entries(genesis, chain))?;
        let executed = create_genesis_block(genesis, chain);
        write_entries(store, executed.writes)?;
        Ok(executed.state)
    }

    /// Returns `None` for the snapshot of an abandoned block.
    fn load_snapshot(
        &self,
        chain: ChainId,
        height: u64,
        spans: &SpanIndex,
        store: &dyn Store,
    ) -> Result<Option<ChainState>, BackupError> {
        let snapshot = Snapshot::open(&self.directory, chain, height)?;
        let segments = self.read_span(chain, &spans.find_span(chain, height)?)?;
        let mut blocks = segments.iter().flat_map(|segment| &segment.blocks);
        let is_certified = blocks.any(|block| block.header == snapshot.state.header);
        is_certified
            .then(|| snapshot.load_entries(store))
            .transpose()
    }

    /// Executes `block` like a node that catches up: its certificate stands for its proofs.
    fn apply_block(
        &self,
        store: &dyn Store,
        parent: &ChainState,
        block: &Block,
    ) -> Result<ChainState, BackupError> {
        let (genesis, entries) = (self.committees.genesis(), StoreEntries(store));
        let (chain, height) = (block.header.chain, block.header.height);
        let mut cited_heights = BTreeMap::new();
        add_cited_heights(&mut cited_heights, std::slice::from_ref(block));
        let find_point = |chain| Some(&self.manifest.chains.get(&chain)?.restore_point);
        if let Some(cited_chain) =
            Point::new(&block.header, cited_heights).find_missing_citation(find_point)
        {
            return Err(BackupError::InconsistentCut {
                chain,
                height,
                cited_chain,
            });
        }
        let result = match &block.body {
            Body::Pruned(body) => {
                execute_pruned_block(genesis, parent, &entries, &block.header, body)
                    .map(|(executed, _)| executed)
            }
            _ => execute_block(genesis, parent, &entries, block),
        };
        let result = result.and_then(|executed| {
            genesis.adopt_recorded_configuration(&block.header)?;
            Ok(executed)
        });
        let executed = result.map_err(|cause| match cause {
            LedgerError::Read(ReadError(detail)) => StoreError::Io { detail }.into(),
            cause => BackupError::InvalidBlock {
                chain,
                height,
                cause,
            },
        })?;
        write_entries(store, executed.writes)?;
        Ok(executed.state)
    }
}

fn write_entries(store: &dyn Store, writes: StateWrites) -> Result<(), StoreError> {
    let mut batch = WriteBatch::new();
    for (key, value) in writes {
        match value {
            Some(value) => batch.put(Table::State, key, value),
            None => batch.delete(Table::State, key),
        }
    }
    store.write(batch, Durability::Buffered)
}
