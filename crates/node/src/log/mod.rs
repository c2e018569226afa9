//! The write-ahead log beside the key: the node's votes, simplex's journal, and the blocks that the
//! store has not synced. `docs/protocol.md` has its rules, LOG-1 to LOG-6 and START-1.
//!
//! Changes collect in memory, and [`Log::sync_changes`] writes them as one record.

mod files;
mod legacy;
pub(crate) mod page;
mod record;
mod start;
mod stop;
#[cfg(test)]
mod tests;
mod votes;

pub(crate) use files::KeyLogFiles;
pub use files::{LogFiles, list_log_paths};
pub(crate) use record::JournalFiles;
pub(crate) use start::{EncodedCertificate, StartBound};
pub(crate) use stop::PromiseConflict;
pub(crate) use votes::{Bounds, Integrity, VoteId, VoteKind, Votes};

use crate::{LogError, membership::Membership, watch::Watch};
use commonware_cryptography::Signer;
use commonware_utils::sync::Mutex;
use page::ChecksumKey;
use record::{Contents, LoggedBlock, Record, Writer};
use shardnote_protocol::{
    block::Block,
    digest::Digest,
    encoding::{decode, encode},
};
use std::{collections::BTreeSet, fmt, sync::Arc};

/// An open log. The methods that return a `Result` block on the disk.
pub(crate) struct Log {
    state: Mutex<State>,
    /// Locked before `state`, and held during a write.
    writer: Mutex<Writer>,
    failure: Watch<Option<LogError>>,
    /// Locked before `state`.
    start_bound: Watch<Option<StartBound>>,
    /// The view of the last [`Self::permit_nullify_vote`].
    permitted_view: Watch<u64>,
    /// Orders the start and the end of a promise (rule RESTART-1). Locked first.
    promise_lock: Mutex<()>,
    /// Held by the run of consensus that uses the journal, until its last task has ended.
    pub journal_lock: Arc<tokio::sync::Mutex<()>>,
}

struct State {
    contents: Contents,
    changes: Changes,
    /// The votes that are signed, but not durable yet.
    unsynced_votes: BTreeSet<VoteId>,
    last_synced_vote: Option<VoteId>,
    newest_certificate: Option<EncodedCertificate>,
}

impl State {
    fn has_synced_nullify_vote(&self, view: u64) -> bool {
        let kind = VoteKind::Nullify;
        let vote = VoteId { view, kind };
        self.contents.votes.ids.contains(&vote) && !self.unsynced_votes.contains(&vote)
    }

    /// Rules LOG-4, LOG-6 and START-1. Simplex avoids conflicts among the votes that the log has.
    fn allows_vote(&self, vote: VoteId) -> bool {
        let votes = &self.contents.votes;
        votes.is_view_active(vote.view)
            && (vote.view > votes.bounds.start_view
                || vote.kind == VoteKind::Nullify && self.has_synced_nullify_vote(vote.view))
    }

    fn add_vote(&mut self, vote: VoteId) {
        if self.contents.votes.ids.insert(vote) {
            self.unsynced_votes.insert(vote);
        }
        // Simplex signs a nullify vote again for each retry.
        if !self.changes.votes.contains(&vote) {
            self.changes.votes.push(vote);
        }
    }
}

/// The parts of the contents that no record has yet.
#[derive(Default)]
struct Changes {
    votes: Vec<VoteId>,
    file_names: BTreeSet<Vec<u8>>,
    block_digests: BTreeSet<Digest>,
    has_raised_floor: bool,
}

impl fmt::Debug for Log {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.bounds().fmt(formatter)
    }
}

/// Returns the key of the checksums of the node's log.
pub(crate) fn derive_checksum_key(membership: &Membership) -> ChecksumKey {
    let public_key = membership.private_key.public_key();
    let owner = [&membership.genesis.id().0, &public_key[..]].concat();
    blake3::derive_key("shardnote 1 log checksum", &owner)
}

impl Log {
    /// Reads the log. One that is missing, or that has another `key`, is [`Integrity::Lost`].
    pub fn open(files: Arc<dyn LogFiles>, key: ChecksumKey) -> Result<Self, LogError> {
        let log = Self::open_despite_read_errors(files, key)?;
        log.read_error().map_or(Ok(log), Err)
    }

    /// Rule LOG-6: like [`Self::open`], but a log with unreadable pages is [`Integrity::Lost`] too. Its
    /// files stay unchanged until the node rejoins; see [`Self::retry_reads`].
    pub fn open_despite_read_errors(
        files: Arc<dyn LogFiles>,
        key: ChecksumKey,
    ) -> Result<Self, LogError> {
        let (writer, contents) = Writer::open(files, key)?;
        Ok(Self {
            state: Mutex::new(State {
                last_synced_vote: contents.votes.ids.last().copied(),
                contents,
                changes: Changes::default(),
                unsynced_votes: BTreeSet::new(),
                newest_certificate: None,
            }),
            writer: Mutex::new(writer),
            failure: Watch::default(),
            start_bound: Watch::default(),
            permitted_view: Watch::default(),
            promise_lock: Mutex::default(),
            journal_lock: Arc::default(),
        })
    }

    /// Why the files could not be read, until they are rewritten.
    pub fn read_error(&self) -> Option<LogError> {
        self.writer.lock().read_error.clone()
    }

    /// Returns whether the files are still unreadable. If the errors were transient, it makes the log
    /// fail, so that the node restarts with its votes.
    pub fn retry_reads(&self) -> bool {
        let writer = self.writer.lock();
        let Some(error) = writer.read_error.clone() else {
            return false;
        };
        if !writer.are_files_readable() {
            return true;
        }
        tracing::info!("LOG-6: the log is readable again");
        self.failure.update(|slot| *slot = Some(error));
        false
    }

    pub fn read_votes<T>(&self, reader: impl FnOnce(&Votes) -> T) -> T {
        reader(&self.state.lock().contents.votes)
    }

    pub fn bounds(&self) -> Bounds {
        self.read_votes(|votes| votes.bounds)
    }

    pub fn is_intact(&self) -> bool {
        self.bounds().integrity == Integrity::Intact
    }

    /// Whether the log had not been completely created when it was opened.
    pub fn is_unwritten(&self) -> bool {
        self.writer.lock().is_unwritten
    }

    /// The newest durable vote of an intact log. Rule LOG-6 compares the store's copy with the log.
    pub fn last_synced_vote(&self) -> Option<VoteId> {
        let is_intact = self.is_intact();
        self.state.lock().last_synced_vote.filter(|_| is_intact)
    }

    /// Returns whether the node may sign `vote`, and records it if so. `payload` is the digest of the
    /// block that the vote is for.
    ///
    /// Rule LOG-3: a finalize vote needs its block in the log, so one sync makes both durable.
    pub fn record_vote(&self, vote: VoteId, payload: Option<Digest>) -> bool {
        let mut state = self.state.lock();
        let has_block = payload.is_some_and(|digest| state.contents.blocks.contains_key(&digest));
        let is_allowed = state.allows_vote(vote) && (vote.kind != VoteKind::Finalize || has_block);
        if is_allowed {
            state.add_vote(vote);
        }
        is_allowed
    }

    /// Rule LOG-2: whether a vote was signed since the last record.
    pub fn needs_sync(&self) -> bool {
        let state = self.state.lock();
        !(state.changes.votes.is_empty() && state.unsynced_votes.is_empty())
    }

    pub fn is_vote_unsynced(&self, vote: VoteId) -> bool {
        self.state.lock().unsynced_votes.contains(&vote)
    }

    pub fn copy_journal(&self) -> JournalFiles {
        self.state.lock().contents.journal.clone()
    }

    /// Replaces one file of the journal. `None` removes it.
    pub fn set_journal_file(&self, name: &[u8], contents: Option<Vec<u8>>) {
        let mut state = self.state.lock();
        match contents {
            Some(contents) => state.contents.journal.insert(name.to_vec(), contents),
            None => state.contents.journal.remove(name),
        };
        state.changes.file_names.insert(name.to_vec());
    }

    /// Rule LOG-3: adds a block unless the log or the synced store has it.
    pub fn add_block(&self, block: &Block) {
        let (digest, view) = (block.header.compute_digest(), block.header.context.view);
        if !self.state.lock().contents.blocks.contains_key(&digest) {
            let encoding = encode(block).into();
            self.add_encoded_block(digest, LoggedBlock { view, encoding });
        }
    }

    fn add_encoded_block(&self, digest: Digest, block: LoggedBlock) {
        let mut state = self.state.lock();
        if block.view > state.contents.votes.bounds.stored_view
            && state.contents.blocks.insert(digest, block).is_none()
        {
            state.changes.block_digests.insert(digest);
        }
    }

    /// Returns the blocks of the views above `view`, oldest first.
    pub fn list_blocks_after(&self, view: u64) -> Vec<Block> {
        let mut blocks = Vec::from_iter(self.state.lock().contents.blocks.values().cloned());
        blocks.retain(|block| block.view > view);
        blocks.sort_by_key(|block| block.view);
        (blocks
            .iter()
            .filter_map(|block| decode(&block.encoding).ok()))
        .collect()
    }

    /// The encoded size of all blocks in the log.
    pub fn block_byte_count(&self) -> usize {
        let state = self.state.lock();
        (state
            .contents
            .blocks
            .values()
            .map(|block| block.encoding.len()))
        .sum()
    }

    /// Rule LOG-4: forgets the votes and blocks up to `stored_view`, which the store has synced.
    pub fn raise_floor(&self, stored_view: u64) {
        let mut state = self.state.lock();
        let bounds = &mut state.contents.votes.bounds;
        if stored_view > bounds.stored_view {
            bounds.stored_view = stored_view;
            bounds.floor_view = bounds.floor_view.max(stored_view);
            state.contents.prune_to_bounds();
            state.changes.has_raised_floor = true;
        }
    }

    /// Rule LOG-6: durably marks the log as lost unless it covers `vote`, which this key has signed.
    /// Returns whether it did so now. The evidence may be gone at the next start.
    pub fn reject_unless_covered(&self, vote: VoteId) -> Result<bool, LogError> {
        let is_rejected = self.is_intact() && !self.read_votes(|votes| votes.covers_vote(vote));
        if is_rejected {
            self.mark_lost()?;
        }
        Ok(is_rejected)
    }

    /// Durably marks the log as lost. Its start bound counted it as a witness, and so ends too.
    pub fn mark_lost(&self) -> Result<(), LogError> {
        self.state.lock().contents.votes.bounds.integrity = Integrity::Lost;
        self.start_bound.update(|bound| *bound = None);
        self.sync_changes()
    }

    /// Durably replaces the votes and the journal, and keeps the blocks above `votes.bounds`.
    pub fn replace_votes(&self, votes: Votes, journal: JournalFiles) -> Result<(), LogError> {
        {
            let mut state = self.state.lock();
            (state.contents.votes, state.contents.journal) = (votes, journal);
            state.contents.prune_to_bounds();
            state.unsynced_votes.clear();
            state.changes = Changes::default();
            (state.last_synced_vote, state.newest_certificate) = (None, None);
        }
        // Both files get a snapshot, so that an empty file is always a missing one.
        self.write_changes(true)?;
        self.write_changes(true)
    }

    /// Makes all changes durable.
    pub fn sync_changes(&self) -> Result<(), LogError> {
        self.write_changes(false)
    }

    /// Rule LOG-5: after one failure, no write is attempted again.
    fn write_changes(&self, forces_snapshot: bool) -> Result<(), LogError> {
        let mut writer = self.writer.lock();
        self.failure.read(Option::clone).map_or(Ok(()), Err)?;
        let mut state = self.state.lock();
        let changes = std::mem::take(&mut state.changes);
        let is_snapshot = forces_snapshot || writer.needs_snapshot(changes.has_raised_floor);
        let Contents {
            votes,
            journal,
            blocks,
        } = &state.contents;
        let (vote_ids, file_names) = match is_snapshot {
            true => (
                votes.ids.iter().copied().collect(),
                journal.keys().cloned().collect(),
            ),
            false => (changes.votes.clone(), changes.file_names),
        };
        let read_file = |name: Vec<u8>| {
            let contents = journal.get(&name).cloned();
            (name, contents)
        };
        let record = Record {
            is_snapshot,
            bounds: votes.bounds,
            votes: vote_ids,
            files: file_names.into_iter().map(read_file).collect(),
        };
        let blocks = (blocks.iter())
            .filter(|(digest, _)| is_snapshot || changes.block_digests.contains(digest))
            .map(|(digest, block)| (*digest, block.clone()))
            .collect();
        drop(state);
        if let Err(error) = writer.write_record(record, blocks) {
            self.failure.update(|slot| *slot = Some(error.clone()));
            return Err(error);
        }
        let mut state = self.state.lock();
        (state.unsynced_votes).retain(|vote| !changes.votes.contains(vote));
        state.last_synced_vote = changes.votes.last().copied().or(state.last_synced_vote);
        Ok(())
    }

    pub async fn wait_for_failure(&self) -> LogError {
        self.failure.wait_for(Option::clone).await
    }
}
