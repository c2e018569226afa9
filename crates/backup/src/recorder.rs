//! Collects the new blocks of every chain, and writes them as one increment.

mod chain;
mod continuation;
mod tip_search;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    sync::Arc,
    time::{Duration, Instant},
};

use shardnote_ledger::create_genesis_block;
use shardnote_protocol::{
    chain::ChainId, committee_tracker::CommitteeTracker, configuration::ConfigurationError,
    digest::Digest, header::Header, key_change::KeyChange, network::Network,
};

use crate::{
    BackupDirectory, BackupError, FrameSource, Manifest,
    branch::{Branch, list_records},
    cut::CutFinder,
    key_changes::select_changes,
    network_file::NetworkFile,
    requests::{Event, HEDGE_DELAY, Requests, Response},
    source::Frame,
};
pub(crate) use chain::RecordedChain;

/// The only writer of a backup's increments and network file.
pub struct Recorder {
    directory: BackupDirectory,
    /// It knows no record, because `branches` may have to give one up.
    committees: CommitteeTracker,
    network_file: NetworkFile,
    requests: Requests,
    /// The increment that the next one continues.
    manifest: Option<Manifest>,
    next_sequence: u64,
    /// The key changes that were in effect at the tips when the recorder resumed them.
    resumed_changes: Vec<KeyChange>,
    /// Those of `manifest`, and of the configurations that the root's tip has recorded.
    chains: BTreeMap<ChainId, RecordedChain>,
    branches: BTreeMap<ChainId, Branch>,
    cut_finder: CutFinder,
    /// The Unix time of the first round.
    start_time_ms: Option<u64>,
    _lock: File,
}

/// The result of [`Recorder::record_increment`].
#[derive(Debug, Default)]
pub struct Round {
    pub block_count: u64,
    /// Whether the next round should follow at once, because more blocks are waiting.
    pub is_truncated: bool,
    /// Whether the backup has returned to an earlier block of some chain.
    pub has_abandoned_blocks: bool,
    /// Whether a source is still sending blocks, or its first tips.
    pub has_open_offer: bool,
    /// The chains of which the backup has the tip of a source, and every block that any source had in the first round.
    pub current_chains: Vec<ChainId>,
    /// What has failed at each source.
    pub failures: Vec<String>,
}

/// A round in progress.
#[derive(Default)]
struct RoundState {
    now_ms: u64,
    failures: Vec<String>,
    /// The chains of which the backup has the tip of a source.
    reached_chains: BTreeSet<ChainId>,
    /// The chains of which a source has proved a newer block than the backup can get.
    lagging_chains: BTreeSet<ChainId>,
    /// Whether the tip of a source has changed the record of a chain, whose blocks may have been refused before.
    has_new_record: bool,
    /// By chain, the view from which its stored blocks cannot be continued, although no record abandons them.
    first_lost_views: BTreeMap<ChainId, u64>,
}

impl Recorder {
    /// Continues the backup in `directory` from its newest readable increment, or starts one. `committees`
    /// must have the genesis of `network`.
    pub fn open(
        directory: BackupDirectory,
        network: Network,
        committees: &CommitteeTracker,
        sources: Vec<Arc<dyn FrameSource>>,
    ) -> Result<Self, BackupError> {
        let lock = directory.lock_for_writing()?;
        let (last_sequence, committees) = (
            directory.find_last_sequence()?,
            committees.without_records(),
        );
        let mut recorder = Self {
            network_file: NetworkFile::open(directory.clone(), network)?,
            requests: Requests::new(sources, committees.clone()),
            directory,
            committees,
            manifest: None,
            next_sequence: last_sequence.map_or(0, |sequence| sequence + 1),
            resumed_changes: Vec::new(),
            chains: BTreeMap::new(),
            branches: BTreeMap::new(),
            cut_finder: CutFinder::default(),
            start_time_ms: None,
            _lock: lock,
        };
        recorder.continue_increment(last_sequence, BTreeMap::new())?;
        recorder.save_network(&recorder.list_key_changes())?;
        Ok(recorder)
    }

    /// Returns the manifest that the next increment continues.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref()
    }

    /// Stores the blocks after the last increment that the sources supply within `timeout`. Later answers
    /// go to the next round. `now_ms` is the Unix time. After an error, the recorder must be opened again.
    pub fn record_increment(
        &mut self,
        timeout: Duration,
        now_ms: u64,
    ) -> Result<Round, BackupError> {
        let start_time_ms = *self.start_time_ms.get_or_insert(now_ms);
        let mut state = RoundState {
            now_ms,
            ..RoundState::default()
        };
        self.download_blocks(&mut state, Instant::now() + timeout)?;
        let mut round = Round {
            is_truncated: state.has_new_record,
            has_open_offer: !self.requests.has_all_tips(),
            failures: state.failures,
            ..Round::default()
        };
        if self.has_lost_tip(&state.first_lost_views) {
            let sequence = self.manifest().map(|manifest| manifest.sequence);
            self.requests.discard_running_requests();
            self.continue_increment(sequence, state.first_lost_views)?;
            let kept_sequence = self.manifest().map(|manifest| manifest.sequence);
            if kept_sequence != sequence {
                tracing::warn!(
                    sequence = kept_sequence,
                    "RESTART-2: a recovery record has abandoned blocks, so the backup continues after an earlier increment"
                );
                // The newest increment is the default of a restore, so it must not stay the abandoned one.
                self.write_increment(true)?;
            }
            (round.is_truncated, round.has_abandoned_blocks) = (true, true);
            return Ok(round);
        }
        for (&chain, recorded) in &self.chains {
            let block_count = recorded.count_new_blocks();
            let has_open_offer = self.requests.has_open_offer(chain, recorded.tip().height);
            round.block_count += block_count;
            round.is_truncated |= recorded.is_full();
            round.has_open_offer |= has_open_offer;
            let is_lagging = state.lagging_chains.contains(&chain);
            if is_lagging && block_count == 0 && !has_open_offer {
                // A source that mixes two branches can make a record of the current one look undone.
                self.branches
                    .entry(chain)
                    .or_default()
                    .forget_undone_records();
            }
            let has_all_blocks = !has_open_offer && self.requests.has_all_tips() && !is_lagging;
            let is_reached = state.reached_chains.contains(&chain);
            round.is_truncated |= block_count > 0 && has_open_offer && !is_reached;
            // A block from after the start shows that a slow or boasting source has nothing from before it.
            if is_reached && (has_all_blocks || recorded.tip().timestamp_ms >= start_time_ms) {
                round.current_chains.push(chain);
            }
        }
        // Every reader opens the newest increment, so that must not stay an unreadable one.
        let has_skipped_increment =
            (self.manifest()).is_some_and(|manifest| manifest.sequence + 1 < self.next_sequence);
        self.write_increment(round.block_count > 0 || has_skipped_increment)?;
        Ok(round)
    }

    /// Returns at `deadline`, or once no request is running or a stored block cannot be continued.
    fn download_blocks(
        &mut self,
        state: &mut RoundState,
        deadline: Instant,
    ) -> Result<(), BackupError> {
        while let Some(event) = self.requests.receive_event(Duration::ZERO) {
            self.handle_event(state, event)?;
        }
        self.requests.list_tips();
        while !self.has_lost_tip(&state.first_lost_views) {
            self.open_recorded_chains();
            for (&chain, recorded) in &self.chains {
                let tips = (recorded.stored_height(), recorded.tip());
                if self.committees.genesis().get_committee(chain).is_some()
                    && (self.requests).schedule_chain(chain, tips, recorded.is_full(), state.now_ms)
                {
                    state.reached_chains.insert(chain);
                }
            }
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            if remaining_time.is_zero() || !self.requests.has_running_request() {
                break;
            }
            if let Some(event) = self
                .requests
                .receive_event(remaining_time.min(HEDGE_DELAY / 4))
            {
                self.handle_event(state, event)?;
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, state: &mut RoundState, event: Event) -> Result<(), BackupError> {
        let (source_index, failure) = match event {
            Event::Handled => return Ok(()),
            Event::TipsFailed {
                source_index,
                cause,
            } => (source_index, Some(cause)),
            Event::Chain {
                source_index,
                chain,
                response,
            } => {
                let failure = match response {
                    Response::Frames {
                        offered_height,
                        result,
                    } => {
                        let refusal = match result {
                            Ok(frames) => self.add_frames(chain, frames, state.now_ms)?,
                            Err(cause) => Some((cause, None)),
                        };
                        // The source's tip shows whether a record explains the refusal.
                        refusal.map(|(cause, conflict_digest)| {
                            (self.requests).request_tip(
                                source_index,
                                chain,
                                offered_height,
                                conflict_digest,
                                state.now_ms,
                            );
                            cause
                        })
                    }
                    Response::Tip {
                        conflict_digest,
                        result: Ok(tip),
                    } => self.examine_tip(state, source_index, tip, conflict_digest)?,
                    Response::StoredTip {
                        tip,
                        conflict_digest,
                        result,
                    } => {
                        let recorded = (self.chains.get_mut(&chain))
                            .expect("only listed chains have requests");
                        // A download may have extended the chain during the search.
                        match (recorded.tip_header.clone())
                            .map_or(result, |header| Ok(Some(Box::new(header))))
                        {
                            Ok(Some(header)) => {
                                recorded.tip_header = Some(*header);
                                self.examine_tip(state, source_index, tip, conflict_digest)?
                            }
                            Ok(None) => {
                                state.first_lost_views.insert(chain, recorded.tip().view);
                                None
                            }
                            // The other chains continue, and the scrub reports the damage.
                            Err(cause) => Some(cause),
                        }
                    }
                    Response::Tip {
                        result: Err(cause), ..
                    } => Some(cause),
                };
                (
                    source_index,
                    failure.map(|cause| format!("chain={chain}: {cause}")),
                )
            }
        };
        let name = self.requests.get_source_name(source_index);
        (state.failures).extend(failure.map(|cause| format!("{name}: {cause}")));
        Ok(())
    }

    /// Appends the blocks of `frames` that are after the tip. If it refuses some, it returns the cause, and
    /// the digest of the tip if they are on another branch.
    fn add_frames(
        &mut self,
        chain: ChainId,
        frames: Vec<Frame>,
        now_ms: u64,
    ) -> Result<Option<(String, Option<Digest>)>, BackupError> {
        let recorded = self
            .chains
            .get_mut(&chain)
            .expect("only listed chains have requests");
        for frame in frames {
            let tip = recorded.tip();
            let frame = match frame.select_blocks_after(tip.height) {
                Ok(None) => continue,
                Ok(Some(frame)) => frame,
                Err(cause) => return Ok(Some((cause, None))),
            };
            let (first, branch) = (
                frame.first_header(),
                self.branches.entry(chain).or_default(),
            );
            let has_conflict = first.parent != tip.digest;
            if has_conflict
                || frame
                    .list_headers()
                    .any(|header| branch.excludes_header(header, now_ms))
            {
                let cause = format!(
                    "the certified blocks from height={} are on another branch than the backup",
                    first.height
                );
                return Ok(Some((cause, has_conflict.then_some(tip.digest))));
            }
            for header in frame.list_headers() {
                match self
                    .committees
                    .genesis()
                    .adopt_recorded_configuration(header)
                {
                    Err(ConfigurationError::Conflict { number }) => {
                        return Err(BackupError::UndoneConfiguration { number });
                    }
                    Err(error) => return Ok(Some((error.to_string(), None))),
                    Ok(()) => {}
                }
            }
            for record in list_records(frame.last_header()) {
                let branch = self.branches.entry(record.chain).or_default();
                branch.observe_record(record, frame.last_header(), now_ms);
            }
            recorded.add_frame(frame, &mut self.cut_finder);
        }
        Ok(None)
    }

    /// Compares the stored tip with the certified `tip` of a source that has not extended it. Returns why
    /// the backup cannot follow that source, if that is a fault.
    fn examine_tip(
        &mut self,
        state: &mut RoundState,
        source_index: usize,
        tip: Box<Header>,
        conflict_digest: Option<Digest>,
    ) -> Result<Option<String>, BackupError> {
        let (chain, now_ms) = (tip.chain, state.now_ms);
        if tip.compute_digest() == self.chains[&chain].tip().digest {
            state.reached_chains.insert(chain);
            return Ok(None);
        }
        let stored = match self.read_tip_header(chain)? {
            Ok(stored) => stored,
            Err(search) => {
                (self.requests).request_stored_tip(source_index, tip, conflict_digest, || {
                    search.fetch_header()
                });
                return Ok(None);
            }
        };
        let tip = &*tip;
        let has_conflict = conflict_digest == Some(stored.compute_digest());
        let is_replacement = tip.replaces_branch(&stored, has_conflict, now_ms);
        let is_newer = tip.get_recency(now_ms) > stored.get_recency(now_ms);
        let branch = self.branches.entry(chain).or_default();
        let earlier_record = branch.record().cloned();
        if is_replacement || is_newer {
            branch.observe_tip(tip, now_ms);
        }
        state.has_new_record |= branch.record() != earlier_record.as_ref();
        let is_current = branch.record() == tip.last_record();
        if is_replacement && is_current {
            if let Some(record) =
                (stored.last_record()).filter(|_| !tip.abandons_view(stored.context.view))
            {
                branch.add_undone_record(record);
                state.first_lost_views.insert(chain, record.first_view());
            }
        } else if branch.excludes_header(tip, now_ms)
            || is_newer && !is_current && tip.last_record().is_some()
        {
            return Ok(Some("it has only an abandoned branch".to_owned()));
        } else if is_newer {
            state.lagging_chains.insert(chain);
            let height = tip.height;
            return Ok((height <= stored.height).then(|| {
                format!(
                    "the certified block at height={height} is on another branch than the backup"
                )
            }));
        } else if tip.height <= stored.height {
            state.reached_chains.insert(chain);
        }
        Ok(None)
    }

    /// Returns the number of the last configuration that the root's tip has recorded.
    fn get_configuration_number(&self) -> u64 {
        let header = (self.chains.get(&ChainId::Root)).and_then(|root| root.tip_header.as_ref());
        header.map_or(0, Header::configuration_number)
    }

    /// Starts each new chain of the recorded configurations at block 0.
    fn open_recorded_chains(&mut self) {
        let genesis = self.committees.genesis();
        for chain in genesis.list_chains_at(self.get_configuration_number()) {
            self.chains.entry(chain).or_insert_with(|| {
                let header = create_genesis_block(genesis, chain).block.header;
                RecordedChain::start(header, &mut self.cut_finder)
            });
        }
    }

    /// Returns the changes that certificates have named. Any other one can still be withdrawn. After a restart,
    /// the tracker has a stored change in effect only once a new certificate has named it.
    fn list_key_changes(&self) -> Vec<KeyChange> {
        let select_longer = |&chain: &ChainId| {
            let fixed = (self.committees.get_fixed_change(chain))
                .and_then(|id| self.committees.list_changes_up_to(chain, 0, id).ok());
            std::cmp::max_by_key(
                select_changes(&self.resumed_changes, chain),
                fixed.unwrap_or_default(),
                Vec::len,
            )
        };
        self.chains.keys().flat_map(select_longer).collect()
    }

    /// Returns `effective_changes`, and the stored changes that follow them. An older certificate can name those, if
    /// the nodes were restored with a network file that lacks them.
    fn list_manifest_changes(&self, effective_changes: &[KeyChange]) -> Vec<KeyChange> {
        let stored = (self.manifest()).map_or(&[][..], |manifest| &manifest.key_changes);
        let extend_changes = |&chain: &ChainId| {
            let [mut changes, stored] =
                [effective_changes, stored].map(|changes| select_changes(changes, chain));
            if (changes.iter().zip(&stored)).all(|(change, stored)| change.has_same_terms(stored)) {
                changes.extend(stored.into_iter().skip(changes.len()));
            }
            changes
        };
        self.chains.keys().flat_map(extend_changes).collect()
    }

    fn save_network(&mut self, key_changes: &[KeyChange]) -> Result<(), BackupError> {
        (self.network_file).save(self.get_configuration_number(), key_changes)
    }

    /// Returns the shards whose tip has not accepted the root's last record. That record may have abandoned the seals of
    /// their batches, and their own records may abandon the batches.
    fn list_stopped_shards(&mut self) -> Result<Vec<ChainId>, BackupError> {
        let root = (self.chains.get(&ChainId::Root)).and_then(|root| root.tip_header.as_ref());
        let Some(record) = root.and_then(Header::last_record).cloned() else {
            return Ok(Vec::new());
        };
        let mut stopped_shards = Vec::new();
        for chain in Vec::from_iter(self.chains.keys().copied()) {
            if matches!(chain, ChainId::Shard(_))
                && let Ok(tip) = self.read_tip_header(chain)?
                && !tip.get_cited_branch(ChainId::Root).has_accepted(&record)
            {
                stopped_shards.push(chain);
            }
        }
        Ok(stopped_shards)
    }

    /// Writes the new blocks, if the increment `is_required` or a restore point advances.
    fn write_increment(&mut self, is_required: bool) -> Result<(), BackupError> {
        let genesis = self.committees.genesis().clone();
        let (mut chains, mut frames, mut has_advanced) = (BTreeMap::new(), BTreeMap::new(), false);
        let stopped_shards = self.list_stopped_shards()?;
        for (chain, point) in self
            .cut_finder
            .advance_cut(genesis.timing.epoch_ms, &stopped_shards)
        {
            let recorded = self
                .chains
                .get_mut(&chain)
                .expect("the cut has the same chains");
            has_advanced |= recorded.entry.restore_point != point;
            recorded.entry.restore_point = point;
            if recorded.is_listed(&genesis, chain) {
                chains.insert(chain, recorded.entry.clone());
                frames.insert(chain, recorded.take_new_frames());
            }
        }
        if !is_required && !has_advanced {
            return Ok(());
        }
        let effective_changes = self.list_key_changes();
        let mut manifest = Manifest {
            network_id: *genesis.id(),
            sequence: self.next_sequence,
            previous_sequence: self.manifest().map(|manifest| manifest.sequence),
            chains,
            key_changes: self.list_manifest_changes(&effective_changes),
        };
        self.save_network(&effective_changes)?;
        self.directory.write_increment(&mut manifest, &frames)?;
        (self.manifest, self.next_sequence) = (Some(manifest), self.next_sequence + 1);
        Ok(())
    }
}
