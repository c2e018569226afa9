//! Reads the files of a backup, also those that a restore from the newest snapshots does not need.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use shardnote_ledger::create_genesis_block;
use shardnote_protocol::{chain::ChainId, key_change::KeyChange};

use crate::{
    Backup, BackupError, Manifest, increment::Span, key_changes::select_changes, snapshot::Snapshot,
};

type Increment = (Manifest, BTreeMap<ChainId, Span>);

/// One unit of parallel work.
enum Check {
    /// An increment that the opened one continues, with its predecessor if that is readable.
    Increment(Box<Increment>, Option<Box<Manifest>>),
    /// The sequence number of an increment that no later one continues.
    Abandoned(u64),
    Failed(BackupError),
}

impl Backup {
    /// Returns an error for each damaged or missing file that a restore of the opened increment needs.
    /// With `includes_optional`, it also reads the abandoned increments, the snapshots and their index. A
    /// restore needs no snapshot, because it falls back to an older one or to the genesis.
    pub fn list_damaged_files(&self, includes_optional: bool) -> Vec<BackupError> {
        let checks = self.list_increment_checks(includes_optional).par_bridge();
        let mut damage: Vec<_> = checks
            .filter_map(|check| self.run_check(check).err())
            .collect();
        if !includes_optional {
            return damage;
        }
        damage.extend(self.directory.read_snapshot_index().err());
        let chains = Vec::from_iter(self.manifest().chains.keys().copied());
        damage.par_extend(chains.into_par_iter().flat_map_iter(|chain| {
            (self.list_damaged_snapshots(chain)).unwrap_or_else(|error| vec![error])
        }));
        damage
    }

    /// Fails if `key_changes`, which are those of a network file, lack one that is in effect at the tip of `chain`.
    pub fn check_key_changes(
        &self,
        chain: ChainId,
        key_changes: &[KeyChange],
    ) -> Result<(), BackupError> {
        let effective_changes = self
            .manifest()
            .list_effective_changes(&self.directory, chain);
        match select_changes(key_changes, chain).len() < effective_changes.len() {
            true => Err(BackupError::MissingKeyChange { chain }),
            false => Ok(()),
        }
    }

    /// Reads each manifest once, from the newest one.
    fn list_increment_checks(&self, includes_abandoned: bool) -> impl Iterator<Item = Check> {
        let read_increment = |sequence| (sequence, self.directory.read_increment(sequence));
        let mut next = Some(read_increment(self.manifest().sequence));
        let list_next_checks = move || {
            let (sequence, result) = next.take()?;
            let previous_sequence = (result.as_ref())
                .map_or(sequence.checked_sub(1), |(manifest, _)| {
                    manifest.previous_sequence
                });
            next = previous_sequence.map(read_increment);
            let previous = (next.as_ref()).and_then(|(_, result)| result.as_ref().ok());
            let previous = previous.map(|(manifest, _)| Box::new(manifest.clone()));
            let check = result.map_or_else(Check::Failed, |increment| {
                Check::Increment(Box::new(increment), previous)
            });
            let skipped_sequences = previous_sequence.map_or(0, |previous| previous + 1)..sequence;
            let abandoned = skipped_sequences.filter(move |_| includes_abandoned);
            Some(abandoned.map(Check::Abandoned).chain([check]))
        };
        std::iter::from_fn(list_next_checks).flatten()
    }

    fn run_check(&self, check: Check) -> Result<(), BackupError> {
        match check {
            Check::Increment(increment, previous) => {
                self.verify_increment(&increment, previous.as_deref())
            }
            Check::Abandoned(sequence) => match self.verify_checksums(sequence) {
                Err(error) if error.is_missing_file() => Ok(()),
                result => result.map_err(|error| BackupError::AbandonedIncrement(Box::new(error))),
            },
            Check::Failed(error) => Err(error),
        }
    }

    /// Checks that the blocks of each chain are certified, and lead from its tip in `previous` to its new one.
    fn verify_increment(
        &self,
        (manifest, spans): &Increment,
        previous: Option<&Manifest>,
    ) -> Result<(), BackupError> {
        for (&chain, span) in spans {
            // No restore with this network file reads the chains of a configuration that it undoes.
            if self.committees.genesis().get_committee(chain).is_none() {
                self.directory.read_payloads(span)?;
                continue;
            }
            let segments = self.read_span(chain, span)?;
            let blocks = segments.iter().flat_map(|segment| &segment.blocks);
            let mut headers = blocks.map(|block| &block.header);
            let expected_parent = match span.first_height {
                1 => {
                    let genesis_block =
                        create_genesis_block(self.committees.genesis(), chain).block;
                    Some(genesis_block.header.compute_digest())
                }
                _ => previous.and_then(|previous| Some(previous.chains.get(&chain)?.tip.digest)),
            };
            let parent = headers.clone().next().map(|header| header.parent);
            let tip = headers.next_back().map(|header| header.compute_digest());
            if expected_parent.is_some_and(|digest| Some(digest) != parent)
                || tip != Some(manifest.chains[&chain].tip.digest)
            {
                let path = self.directory.get_increment_path(manifest.sequence);
                let cause =
                    format!("its blocks of chain={chain} do not continue the previous increment");
                return Err(BackupError::from_damage(&path, cause));
            }
        }
        Ok(())
    }

    /// The certificates of abandoned blocks may be those of a configuration or a key that a restore has undone.
    fn verify_checksums(&self, sequence: u64) -> Result<(), BackupError> {
        let (_, spans) = self.directory.read_increment(sequence)?;
        (spans.values()).try_for_each(|span| self.directory.read_segments(span).map(drop))
    }

    fn list_damaged_snapshots(&self, chain: ChainId) -> Result<Vec<BackupError>, BackupError> {
        let list_indexed_heights = || {
            let index = self.directory.read_snapshot_index();
            (index.ok().and_then(|mut index| index.remove(&chain))).unwrap_or_default()
        };
        let mut heights = BTreeSet::from_iter(self.directory.list_snapshot_heights(chain)?);
        heights.extend(list_indexed_heights());
        let find_damage = |height| {
            let result = Snapshot::open(&self.directory, chain, height);
            // A running backup removes a snapshot from the index before it deletes the file.
            (result.and_then(Snapshot::check_entries).err()).filter(|error| {
                !error.is_missing_file() || list_indexed_heights().contains(&height)
            })
        };
        Ok(heights.into_iter().filter_map(find_damage).collect())
    }
}
