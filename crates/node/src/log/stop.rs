//! Rule RESTART-1: the log of a node that has signed a recovery record.

use super::{
    Bounds, JournalFiles, Log,
    votes::{Integrity, RecordPromise},
};
use crate::LogError;
use shardnote_protocol::recovery::{RecoveryRecord, select_first_view};

/// Why a log forbids the signature of a record.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PromiseConflict {
    #[error(
        "it holds or has voted for a block of view={view}, after base_view={base_view}. Propose again"
    )]
    LaterVote { view: u64, base_view: u64 },
    #[error("it has signed another record with first_view={first_view}. Propose again")]
    LaterRecord { first_view: u64 },
    #[error(
        "it has voted for the block of a record with base_view={base_view}, which may be final. Apply that record"
    )]
    CertifiedBase { base_view: u64 },
}

impl Log {
    pub fn record_promise(&self) -> Option<RecordPromise> {
        match self.bounds().integrity {
            Integrity::Stopped(promise) => Some(promise),
            Integrity::Intact | Integrity::Lost => None,
        }
    }

    /// Whether the node has lost votes and has not voted since, even if it has signed a record.
    pub fn has_lost_votes(&self) -> bool {
        self.bounds().integrity.has_lost_votes()
    }

    /// Durably ends all votes below the first view of `record`, unless one of them is after its base.
    /// One lock covers the check and the change, so that no vote is signed between them.
    ///
    /// The record must follow the last signed one, unless that is so far ahead of the Unix time `now_ms` that
    /// proposers ignore it, and the node has not voted for its block (rule RESTART-4).
    pub fn stop_voting(
        &self,
        record: &RecoveryRecord,
        now_ms: u64,
    ) -> Result<Result<(), PromiseConflict>, LogError> {
        let (base_view, first_view) = (record.base_view(), record.first_view());
        let _guard = self.promise_lock.lock();
        let mut state = self.state.lock();
        let votes = &mut state.contents.votes;
        let (view, mut voted_record) = (votes.last_finalize_view(), None);
        if view > base_view {
            return Ok(Err(PromiseConflict::LaterVote { view, base_view }));
        }
        if let Integrity::Stopped(last) = votes.bounds.integrity {
            let is_misdated = (last.voted_record).is_none_or(|(_, view)| view < first_view)
                && select_first_view(base_view, [last.first_view].into_iter(), now_ms)
                    <= last.first_view;
            if first_view <= last.first_view && !is_misdated {
                let first_view = last.first_view;
                return Ok(Err(PromiseConflict::LaterRecord { first_view }));
            }
            voted_record = last.voted_record;
        }
        if let Some((voted_base_view, voted_first_view)) = voted_record
            && base_view != voted_base_view
            && base_view < voted_first_view
        {
            let base_view = voted_base_view;
            return Ok(Err(PromiseConflict::CertifiedBase { base_view }));
        }
        votes.bounds.integrity = Integrity::Stopped(RecordPromise {
            record_digest: record.compute_digest(),
            first_view,
            has_lost_votes: votes.bounds.integrity.has_lost_votes(),
            voted_record,
        });
        drop(state);
        self.start_bound.update(|bound| *bound = None);
        // A lost log may lack a file, and is lost again unless both have a snapshot.
        self.write_changes(true)?;
        self.write_changes(true).map(Ok)
    }

    /// Durably records a vote for the block of `record`. Returns false unless that is the signed one.
    pub fn vote_for_record(&self, record: &RecoveryRecord) -> Result<bool, LogError> {
        let _guard = self.promise_lock.lock();
        match &mut self.state.lock().contents.votes.bounds.integrity {
            Integrity::Stopped(promise) if promise.record_digest == record.compute_digest() => {
                promise.voted_record = Some((record.base_view(), record.first_view()));
            }
            _ => return Ok(false),
        }
        self.sync_changes().map(|()| true)
    }

    /// Ends `promise`, once the synced store shows that the chain has continued, unless it has changed.
    ///
    /// If the chain `has_record`, the node gives up all earlier votes, and starts as if it had last voted
    /// for that block. Otherwise another record or the other nodes have continued the chain, and the log
    /// counts as lost.
    pub fn end_promise(&self, promise: RecordPromise, has_record: bool) -> Result<(), LogError> {
        let _guard = self.promise_lock.lock();
        if self.record_promise() != Some(promise) {
            return Ok(());
        }
        if !has_record {
            return self.mark_lost();
        }
        self.replace_votes(Bounds::new(promise.first_view).into(), JournalFiles::new())?;
        // A bound that was found meanwhile has not counted this log as a witness.
        self.start_bound.update(|bound| *bound = None);
        Ok(())
    }
}
