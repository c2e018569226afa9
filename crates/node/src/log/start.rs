//! Rule START-1: what the log states as a witness, and the bound that each start gives it.

use super::{Log, VoteId, VoteKind};
use crate::LogError;
use std::sync::Arc;

/// What the witnesses and the other sources of one start have shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StartBound {
    /// The node has sent no vote above this view before the start.
    pub view: u64,
    /// The highest view of a finalization, or 0.
    pub final_view: u64,
    pub witness_count: usize,
    /// The node with a lost log is not among the witnesses.
    pub is_log_intact: bool,
}

/// A notarization, nullification or finalization in the encoding of simplex.
#[derive(Clone)]
pub(crate) struct EncodedCertificate {
    pub view: u64,
    pub encoding: Arc<[u8]>,
}

impl Log {
    /// `None` until the node has passed rule START-1, and again once its log is found to be lost.
    pub fn start_bound(&self) -> Option<StartBound> {
        self.start_bound.read(|bound| *bound)
    }

    /// Waits until [`Self::start_bound`] is `Some` if `is_set`, and otherwise until it is `None`.
    pub async fn wait_for_start_bound(&self, is_set: bool) {
        let matches = |bound: &Option<_>| (bound.is_some() == is_set).then_some(());
        self.start_bound.wait_for(matches).await
    }

    /// Makes `bound` durable, and then publishes it, unless the log has been found to be lost meanwhile.
    /// A lost log stays unchanged until the node rejoins.
    pub fn set_start_bound(&self, bound: StartBound) -> Result<(), LogError> {
        if self.is_intact() {
            let mut state = self.state.lock();
            let bounds = &mut state.contents.votes.bounds;
            bounds.start_view = bounds.start_view.max(bound.view);
            bounds.floor_view = bounds.floor_view.max(bound.final_view);
            state.contents.prune_to_bounds();
            drop(state);
            self.sync_changes()?;
        }
        let is_current = |bound: &StartBound| bound.is_log_intact == self.is_intact();
        (self.start_bound).update(|slot| *slot = Some(bound).filter(is_current));
        Ok(())
    }

    /// A view above which the node's key has signed no finalize vote, even before a rollback. `None`
    /// while the log is lost, or the node has not passed rule START-1.
    pub fn last_finalize_view(&self) -> Option<u64> {
        self.start_bound().filter(|_| self.is_intact())?;
        Some(self.read_votes(|votes| votes.last_finalize_view().max(votes.bounds.start_view)))
    }

    /// The certificate of the highest view in simplex's journal.
    pub fn newest_certificate(&self) -> Option<EncodedCertificate> {
        self.state.lock().newest_certificate.clone()
    }

    /// Records that the journal has a certificate of `view`.
    pub fn record_certificate(&self, view: u64, encode: impl FnOnce() -> Arc<[u8]>) {
        let slot = &mut self.state.lock().newest_certificate;
        if slot.as_ref().is_none_or(|newest| newest.view <= view) {
            let encoding = encode();
            *slot = Some(EncodedCertificate { view, encoding });
        }
    }

    /// Tells whether the log has no finalize vote in `view`, and durably prevents one.
    pub fn has_closed_view(&self, view: u64) -> bool {
        let is_barred = self.start_bound().is_some() && view <= self.bounds().start_view;
        let state = self.state.lock();
        state.contents.votes.may_nullify(view) && (is_barred || state.has_synced_nullify_vote(view))
    }

    pub fn has_nullify_vote(&self, view: u64) -> bool {
        self.state.lock().has_synced_nullify_vote(view)
    }

    /// Durably records a nullify vote in a `view` up to the start bound, which lets simplex sign it.
    ///
    /// The sync cannot be left to simplex: after a refused signature, it takes its next attempt for a
    /// repetition and does not sync its journal.
    pub fn permit_nullify_vote(&self, view: u64) -> Result<(), LogError> {
        let mut state = self.state.lock();
        if state.contents.votes.may_nullify(view) {
            let kind = VoteKind::Nullify;
            state.add_vote(VoteId { view, kind });
            drop(state);
            self.sync_changes()?;
            self.permitted_view.update(|slot| *slot = view);
        }
        Ok(())
    }

    /// Waits for [`Self::permit_nullify_vote`] of `view`.
    pub async fn wait_for_nullify_permission(&self, view: u64) {
        let matches = |permitted: &u64| (*permitted == view).then_some(());
        self.permitted_view.wait_for(matches).await
    }
}
